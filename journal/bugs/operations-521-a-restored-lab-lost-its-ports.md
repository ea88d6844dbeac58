# operations-521: A lab lost its ports during a restore

**Status:** Fixed.

**Found by:** CI, twice.

**How it showed.** `meridian lab restore` failed, because its new relay got `Address already in use`.

**Cause.** By reading: only the relay reserves a lab's ports, and a restore stops it. Another test's new lab could then choose them. We did not see who had the port.

**Fix.** The command that takes a lab down claims its ports until it exits. Between `lab down` and a later `lab up` they are still free.

**Test.** `the_program_that_takes_a_lab_down_keeps_its_ports_from_new_labs`. It shows that this gap is closed, and not that it was the one that CI met.
