# clients-62: A row that was paid could be reported as `batch_stopped`

**Status:** Fixed.

**Found by:** A model's review, on real processes ([report 166](../reports/166-review-of-the-fixes-to-answers.md)).

## How it showed
A file with one unopened debit account was sent, and then sent again with `--ordered`. The rows after that one were paid, but reported as not started. Giving them new IDs would have paid twice.

## Cause
The stop gave its answer without looking at the IDs.

## Fix
The node, and each client for the parts that it holds back, looks each stopped ID up. A used one gets its stored answer.

## Tests
`a_stopped_batch_gives_the_stored_answers_of_used_ids`, and one test in each client.

## Cost
One lookup for each stopped row.
