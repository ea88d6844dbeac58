# liveness-248: A full link dropped commands in silence

**Status:** Fixed.

**Found by:** a model that read 45a28ac3.

## How it showed
It was not seen on processes. A link drops messages while 32 MiB are unsent, and a transfer whose command was among them waited for its deadline.

## Cause
A gateway logs a transfer again only on news of a loss, and the link gave none.

## Fix
Once such a link has room again, it reports a possible loss, as a new connection does.

## Tests
`a_drop_is_reported_once_when_there_is_room_again`, and `a_slow_transfer_is_logged_again_only_if_it_may_have_been_lost` for the gateway's part. No test joins the two.

## Cost
None.
