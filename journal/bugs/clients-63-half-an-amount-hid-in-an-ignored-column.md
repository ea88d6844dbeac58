# clients-63: The end of an amount could hide in an ignored column

**Status:** Fixed.

**Found by:** A model's review ([report 166](../reports/166-review-of-the-fixes-to-answers.md)).

## How it showed
Under the header `id,debit,credit,amount,note`, a row with no note and an unquoted `2,500` paid 2.

## Fix
A row is refused if its amount and the ignored cell after it could be one number.

## Tests
Two cases among the import's malformed files, in `clients/rust/tests/client/import.rs`.

## Cost
A sound file is refused if two-digit codes follow its amounts, or three-digit codes follow amounts under 1,000. The message says to move that column.
