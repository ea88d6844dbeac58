# storage-243: Full disks refused the replay of an opening

**Status:** Fixed.

**Found by:** a model that tested 45a28ac3 from outside.

## How it showed
The replays of a transfer and of a funding were answered. That of an opening got `disk_full`, so a caller whose answer was lost had none until space was freed.

## Cause
Openings were refused by their kind, before any lookup.

## Fix
While it is out of space, the gateway holds an opening or an unblock back, and reads its accounts. It logs the command if that can change nothing, and the ledger gives the answer as ever.

## Tests
`full_disks_answer_the_replay_of_an_opening`.

## Cost
On full disks such a call takes one further commit.
