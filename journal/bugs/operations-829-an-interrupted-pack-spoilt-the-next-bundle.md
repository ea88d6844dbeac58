# operations-829: After an interrupted `pack`, that node's next replacement or rotation failed

**Status:** Fixed.

**Found by:** A model acting as a tester of `4702c5b8`, on installed nodes.

**How it showed.** `pack` was killed after it had deleted a node's key, and before its data directory was gone. That node's next bundle had the rest of the data. `install` refused it after a rotation, and a replacement exited when it started.

**Cause.** Nothing told data that had been packed from data that was waiting for its first bundle.

**Fix.** Before it deletes the key, `pack` writes `data.packed`, with the certificate. A later run deletes the data if that key is gone or replaced. Deleting the data first would have let a repeat pack the key with half of it.

**Test.** `data_that_an_interrupted_pack_has_left_goes_into_no_later_keys_bundle` starts from the files that a kill leaves. The tester's script kills a real `pack`.

**Cost.** A few more syncs for each first bundle.
