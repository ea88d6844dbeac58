# clients-15: The guide's feed reader lost its cursor on an empty answer

**Status:** Fixed.

**Found by:** A model, in the work that followed the review of `eb8aab4`. Its role was not recorded.

## How it showed
With an empty body, such as a proxy may give with a 4xx, `read_feed` reported success.

## Cause
On empty input, `jq --exit-status` of version 1.6 exits with 0 whatever its filter is.

## Fix
The check uses `--slurp`, so that its filter always runs.

## Tests
`test_an_answer_that_is_no_page_leaves_the_feed_readers_books_alone` failed without the fix.

## Cost
None.

## Review
A second model read the filter for an empty, a truncated and an erroneous body, and for an empty cursor, and found nothing.
