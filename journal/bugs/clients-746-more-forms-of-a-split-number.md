# clients-746: `batch` misread more forms of a number with a comma in it

**Status:** Fixed. The third row is now refused, and so is the sound file with the same bytes: see [decision 1121](../decisions/1121-a-row-with-two-readings-is-refused.md).

**Found by:** Models acting as testers.

## How it showed
Each row was typed by hand, with an unquoted comma in a number and one optional cell too few.

| Columns | Cells | Paid |
|---|---|---|
| `name,amount` | `2,500` | 500 |
| `amount,note` | `25,500.00 (inv 12)`, or `25,5E-02` | 25 |
| `credit,amount,note` | `1,234,5000` | 234 to account 1 |

## Cause
The check of [clients-512](clients-512-an-amount-with-two-commas.md) looked only after an amount, and took further digits there for a date or a code.

## The first fix
It also looks at an optional cell before the amount, passes over a remark in brackets or after three digits, and knows a negative exponent.

The third row has the very bytes that a spreadsheet saves for 234 to account 1, with the note 5000. Refusing it would refuse each file that has a short account, an amount of three digits and an invoice number.
We tried that ([the patch](../experiments/split-account-numbers/refuse.patch)), and it refused 500 to account 34 for invoice 20270117.
People write commas in sums, and hardly ever in account numbers, so that would stop many sound files for one such row. A file with semicolons or quotes has only one reading.

## Why no reader can do better
This prints `True`, so a program that pays 234 to account 1 writes the same file as a person who means 5,000 to account 1234:

```python
import csv, io

out = io.StringIO()
csv.writer(out).writerows([["credit", "amount", "note"], [1, 234, 5000]])
print(out.getvalue() == "credit,amount,note\r\n" + f"{1234:,},5000\r\n")
```

Let both accounts be open, and let the same bank send either file with the same command. Then every input of the command is the same, the ledger's answers included.
So it pays account 1 in both cases, or refuses the program's sound file.

## Tests
The rows are in `clients/rust/tests/client/csv.rs`. The command took the first two kinds before the fix. The third is in `a_row_that_could_be_read_in_two_ways_is_refused`.

## Cost
An amount of up to three digits needs quotes if it directly follows a reference or an ignored cell of up to three digits.
