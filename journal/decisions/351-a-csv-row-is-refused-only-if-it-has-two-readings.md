# 351: A CSV row is refused only if it has two readings

## Problem
`meridian batch` paid 2 for `2,500`, and 25 for a file that was cut off inside `2500`. Both files are valid CSV, and sound files can look the same.

## An amount with a comma
| Option | Result |
|---|---|
| Refuse whenever the next cell looks like the amount's end | It refuses the sound row `ID,12,25,34` under `id,debit,amount,credit`, whose other reading lacks a credit account |
| **Refuse if the row is also valid with the amount joined, and a later optional cell left out** | Chosen. The reader parses that second reading. Quotes around either cell, or another delimiter, settle it |

That needs each cell's quoting, which the crate `csv` drops. Its parser, `csv-core`, shows how many bytes each cell took.

## No last line end
| Option | Result |
|---|---|
| Accept, as before | A transfer cannot be undone, and the whole file then gets `conflict` for that row |
| An option for an expected total | Whoever does not know of it is not protected |
| Refuse every such file | Editors and `"\n".join` write complete files like that |
| **Refuse only if the file ends in a cell that more characters would change for good** | Chosen |

So a file is taken if it ends in a quoted cell, an ignored column, a UUID or `0`. It is also taken if it ends in an overdraft limit, as the documented file of accounts does:
a limit that is too low spends nothing, and can be changed. A complete file of payments that ends in an unquoted amount is refused, with the command that mends it.

## What remains
At first a cell of one digit was not taken for decimals, because such codes are likelier than `25,5`. That paid wrong amounts, and is [clients-460](../bugs/clients-460-an-amount-with-one-decimal.md).
A cell of four digits or more still counts as a reference.
