# storage-2100: A relay never copies back what a wrong clock made it erase

**Status:** Fixed.

**Found by:** A model that tested the connector on real processes.

**How it showed.** A relay's clock was 100 days ahead for a minute. It erased everything, copied nothing back, and reported a small `behind_ms`. The manual then allowed replacing the other disk.

**Cause.** "Level" was only a stored position in the list of the peer.

**Fix.** A relay walks each peer's whole list again and again, and reports `behind_ms` only after a walk since its start and since any loss. A clock that goes back counts as a loss.

**Tests.** `a_relay_copies_back_what_it_has_lost_unnoticed_or_erased_too_early`. The run with a false clock was repeated on real processes.

**Cost.** The walks take up to a twentieth of the time, and half of it after a start.
