# 1121 A row with two readings is refused

**Status:** Current.

## The problem
Under `credit,amount,note`, the cells `1,234,5000` paid 234 to account 1, where 5000 to account 1,234 was meant ([clients-746](../bugs/clients-746-more-forms-of-a-split-number.md)).
The reader had one guess for the cells after an amount and another for the cell before it, and none for accounts. `batch` also paid outright a row whose columns `hold_seconds` and `deadline` asked otherwise.

## The options
| Option | Result |
|---|---|
| Demand a control total, and drop the guesses | Breaks every script. And a total that is copied from a dry run, or from a spreadsheet that has misread the same row, fits the wrong reading |
| Let a total that fits excuse a doubtful row | The same objection |
| Refuse every comma-separated file that has an optional column | Stops most sound files |
| **Search for a second valid reading,** and take an optional total besides | Chosen |

The search joins cells into a number and leaves as many optional cells out, in every way, and gives each result to the row's own parser. It replaces both guesses. What may end a sum, such as `50 EUR`, is judged as before.

## What it costs
A sound row is refused if it has an account of up to three digits, then an amount of exactly three, then a number. So is an amount under 100 directly after a number in an optional column. Quotes or semicolons settle both.

## Two exceptions
- Taken literally, the rule refuses nearly every file of holds, since `500,30` under `amount,hold_seconds` is also 500.30 without a hold. We first thought of making that cell compulsory, but an empty column worked before.
  So seconds count as optional only in a file in which some row leaves them empty.
- `20270117,500` under `invoice,amount` is not read as one number, or no file with invoice numbers could pay under 1,000. Someone who types 1250,125 for a currency with three decimals, and also leaves out the cell before it, is caught only by `--total`.

## Columns
A column that is named like a term is refused, by an edit distance on its name and on each word in it. `reference` stays an exception: without `--references` it is ignored with a remark, as the manual has always said.
It changes no payment, and sending it unasked would publish a column that its owner may have kept for itself.
