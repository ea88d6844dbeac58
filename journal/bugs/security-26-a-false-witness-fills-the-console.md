# security-26: A false witness could give the console a false status, and false balances and outcomes

**Status:** Fixed.

**Found by:** A model, in the work that followed the review of `eb8aab4`. Its role was not recorded.

## How it showed
It was found by reading. The page's model was given two views that said `unavailable`, and one from the witness that said `normal`, with a higher grant number. If that
view named itself a1, or put the witness in site A, the page chose it. In the second case the page also sends its lookups to the witness, and the proxy passed on the balance that came back.

## Cause
The proxy asked the witness like any other node. The page goes by the name and the site that each view gives itself.

## Fix
The proxy sends the witness no read. It takes the witness's view only under the witness's name and site, and without its traffic and hottest accounts.

The witness's view is still shown if the operator chooses it, or if no data node answers. Its events still reach the timeline.

## Tests
`console::the_console_shows_no_balance_from_the_witness` and `console::the_console_does_not_take_the_witness_for_a_data_node`, in the API's tests, both failed without the fix.
`the_witness_has_a_view_only_under_its_own_name_and_without_traffic` tests the new check alone.

## Cost
The calls that the witness refuses are no longer in the console's charts.

## Review
A second model ran the browser's tests, which passed, and found nothing by reading the proxy.
