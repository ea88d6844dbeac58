# liveness-264: A change of policy froze a witness whose disk hung

**Status:** Fixed.

**Found by:** A model that tested 45a28ac3 from outside.

**How it showed.** With site B dead and the witness's syncs taking 8 s, `limits set` stopped the ledger.

**Cause.** The witness saved the statement on its event loop, so no pong left.

**Fix.** It passes the statement on from memory, and saves it on another thread, before the policy. It adopts no topology from a heartbeat until then. An exchange in a handshake still waits for the disk.

**Test.** `the_witness_passes_a_statement_on_without_touching_its_disk`, which needs the new `save` and so was not run on the old code. The finder's script fails there, and passes now.

**Cost.** None measured.
