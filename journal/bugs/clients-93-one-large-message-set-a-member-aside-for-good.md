# clients-93: One large message on a stream set its member aside for good

**Status:** Fixed. It was in no release.

**Found by:** [A model's review](../reports/333-a-review-of-payments-and-the-api.md).

## How it showed
After one message of over 64 KiB on an `Exchange` stream, all of that member's connections to the node ran on one helper thread, a job at a time, for as long as the stream was busy.
A backlog of smaller messages could do the same. No answer was wrong.

## Cause
`Exchange::input_bytes` gave the buffer's high-water mark, which never falls below the longest message. So the check every five seconds never cleared `has_large_input`.

## Fix
It gives what waits to be decoded. A large message is now noticed once 64 KiB of it have come, as a JSON body is, and no longer by its announced length.

## Test
`one_large_message_on_a_stream_does_not_set_its_member_aside_for_good`. Without the fix, no call in 60 s ran on the API's own thread.
