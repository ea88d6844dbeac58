# liveness-37: Short stalls of the witness kept a healthy site from voting again

**Status:** Fixed.

**Found by:** A testing model of the promises, on real processes.

## How it showed
Three cuts had raised the hold-down to 8 s. The witness was then frozen for 200 ms every 3 s. In 2 of 2 runs, the mode was still `recovering` after 53 s, so transfers were saved in one site only. The status blamed site B, which was caught up.
A random run on a starved machine showed the same for over 100 s.

## Cause
The hold-down began again whenever the leader lost the witness. It is meant to show that the link and the returning site are steady, and the witness says nothing about either.

## Fix
Only the returning site restarts the hold-down. The witness must still be caught up when the votes go back.

## Tests
`short_stalls_of_the_witness_do_not_keep_a_healthy_site_from_voting` fails without the fix.

## Cost
A site can get its votes back as soon as a witness has returned. If that witness fails again at once, the grant is released only when it is back.

## Review
A testing model who did not write the fix reran its case on real processes. With a hold-down of 8 s, the mode was `normal` after 10 s with the stalls, and after 9 s without them.
By reading, the step that gives the votes back still needs the witness to be caught up, and so does the `Close`.
