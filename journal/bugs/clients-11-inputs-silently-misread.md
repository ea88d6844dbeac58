# clients-11: Four inputs were silently misread, and two of them paid a wrong amount

**Status:** Fixed.

**Found by:** The reviewing models of `eb8aab4`.

## How it showed
`meridian batch` paid 50 for a file that ended in `"50`, and paid account 1 for the row `ID,12,"1,500"`. An empty `Last-Event-ID` sent the whole feed
again. `?ordered=true` ran a batch in any order.

## Cause
The CSV reader trimmed any quote from either end of a field. The empty header counted as a cursor. Most routes never looked at their query string.

## Fix
A field loses its quotes only if it has both. An empty header is ignored. Every route that has a body refuses a query string with `invalid_parameter`,
and so do the reads of an account, a transfer and a cut-off. The Python example reads its file strictly too.

A file that is cut off inside an amount without quotes is still valid CSV, but it lacks its last line end. Such a file was later refused too
([decision 351](../decisions/351-a-csv-row-is-refused-only-if-it-has-two-readings.md)), which `a_row_that_could_be_read_in_two_ways_is_refused` tests. A file that is cut off exactly between two rows still passes for whole.

## Tests
`a_row_with_an_unclosed_quote_is_malformed_and_nothing_is_sent`, `an_empty_last_event_id_does_not_override_the_cursor` and
`a_query_parameter_is_refused_by_a_route_that_would_ignore_it`. Each failed without its fix. The reproduction passes.

## Cost
A caller that adds a query parameter of its own to those routes now gets 400.

## Review
A second model read the command's CSV reader and the check for parameters, and found no gap.
