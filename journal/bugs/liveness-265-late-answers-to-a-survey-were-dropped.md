# liveness-265: Restarted nodes never connected over a slow or thin link

**Status:** Fixed.

**Found by:** A model that tested 45a28ac3 from outside.

**How it showed.** After a power loss nothing settled, with a link of 300 ms and a dead learner, or with 2,000 revocations and a witness behind 10 Mbit/s.

**Cause.** A survey ended after 400 ms, and dropped later answers. The next asked again, which also kept a thin link full.

**Fix.** Each node has one open question. An answer that took over 400 ms serves the surveys of the next 3 s. The status also names a refused peer whose own answer is missing.

**Test.** The two tests in `slow_links.rs`, and those of `questions.rs`. A full stop waits for every data node, so the first demands only contact until the learner is back.

**Cost.** A node that is out of touch may act on a slow peer's opinion that is 3 s old. A question to a silent machine can delay the next by 2 s. Each answer is still the whole policy, and tens of thousands of revocations over a thin link were not tried.
