# promises-2167: A test waited for a cut that it had asked for only once

**Status:** Fixed in the test. The cause is not proved.

**Found by:** `every_operation_answers_as_documented_whoever_asks_and_whatever_is_wrong`, once in five runs, on a busy machine.

**How it showed.** An example got 503 until the test gave up. The node's last log line says that an operator is copying the ledger, so the example was probably the snapshot.

**Likely cause.** The API says that a request for a cut may be lost, and the test sent it once. The logs show no election at that time, so why it would have been lost is unknown. A planned move has also failed once under load with "the ledger has made no cut in time".

**Fix.** The test asks again while a snapshot is missing. The failure has not been reproduced, so this has not been seen to cure it.
