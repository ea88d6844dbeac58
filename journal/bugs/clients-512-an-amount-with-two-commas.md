# clients-512: `batch` paid 2 to account 500 for a row that meant 2,500,000 to account 34

**Status:** Fixed.

**Found by:** A model acting as a tester. `45a28ac3` has it too.

## How it showed
Under `id,debit,amount,credit,reference,note`, the row `ID,12,2,500,000,34` was paid, with exit status 0.

## Cause
The check for a split amount tried only one comma. That reading has the invalid credit `000`, so the row passed.

## Fix
It tries as many commas as there are optional columns after the amount.

That fix took only digits for an amount's end, so `25,50 EUR` under `amount,reference` still paid 25, with the reference `50 EUR`. So did a spreadsheet's `2,5E+06`.
Now one to three digits count whatever words or signs follow them, and any digits count before a currency or an exponent. A list of currencies would miss `50 francs` and `5k`.

A cell with further digits, such as a date or a sort code, is no amount's end. Nor are four digits alone: no currency in use has four decimals, and most invoice numbers look like that.

## Tests
That row is among the bad files in `clients/rust/tests/client/csv.rs`. It was not run without the fix. The tester's script showed that failure, on real processes.
`the_end_of_an_amount_is_known_whatever_unit_follows_it` failed without the second fix.

## Cost
A few more rows that have two readings need quotes, such as one with `12 High Street` directly after its amount.
