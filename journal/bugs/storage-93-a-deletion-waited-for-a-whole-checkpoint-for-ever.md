# storage-93: A deletion waited for a whole checkpoint that never came

**Status:** Fixed, before any release had it. [Decision 307](../decisions/307-a-deletion-needs-only-the-newest-checkpoint.md) has since replaced the fix.

**Found by:** The first run of `testing/faultdisk/test_old_history.py`, which timed out.

## How it showed
A replica kept segments that every object store had for up to twelve more checkpoints, and in an idle ledger for ever. Nothing was lost.

## Cause
A deletion waits until the checkpoint's lowest file reaches the watermark. Only a whole image replaces that file, and nothing asked for one.

## Fix
The deletion asks for a whole image, if that writes at most half of what the archive has gained since the last.

## Test
That one, and `a_segment_stays_while_the_disk_could_go_back_to_an_earlier_checkpoint`.

## Cost
With a small `keep_local`, checkpoints may write half as much as the archive does.
