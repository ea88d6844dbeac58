# storage-2102: A full relay can neither erase nor start

**Status:** Fixed.

**Found by:** A model that tested the connector on real processes.

**How it showed.** A relay's disk filled. It erased nothing, a restart exited with 2, and the gateways' `/readyz` stayed green.

**Cause.** In SQLite's WAL mode a deletion needs room, and so does the checkpoint at the start. Nothing kept a reserve.

**Fix.** A relay refuses messages at a reserve, counts erased pages as room, and starts even if its checkpoint fails. Its status says whether it takes messages, and `/readyz` asks that.

**Tests.** `a_relay_stops_at_its_reserve_and_erased_messages_make_room`. The run on a file system of 10 MB was repeated.

**Cost.** 256 MiB of each disk. A disk that release 9 has filled needs a few free kilobytes for the new format.
