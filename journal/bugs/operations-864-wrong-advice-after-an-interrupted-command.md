# operations-864: An interrupted `install` advised deleting its bundle

**Status:** Fixed.

**Found by:** A model acting as a tester of `4702c5b8`, by reading. It was then reproduced on installed nodes.

**How it showed.** `install` was killed while it moved the data into place. Its repeat refused, and its only advice was to delete the bundle, which had the only whole copy.

**Cause.** One message served for every directory that was not empty.

**Fix.** If there is an `unpacking` and no `identity`, it says to keep the bundle, move the contents away and install again. It still deletes no data itself, so the cost is that step.

The store's advice for a full disk was wrong in the same way: it told `migrate`, `restore` and `recover` to start the node again. It now names the command too.

**Test.** `an_install_that_was_killed_while_it_moved_the_data_says_to_keep_the_bundle`.

A tester then showed that an install which ends with a disk error still got the old advice. Any directory without an identity now gets the new one, and the test has that case too.
