# clients-2217: A Python client is dead once its tasks are cancelled

**Status:** Open. No fix has been tried.

**Found by:** A model that tested release 9 from outside, on real processes.

**How it shows.** A program cancels the other tasks of its event loop, and keeps the client. Every later transfer is `Unknown` after 10 s, with a message that blames a healthy node.

**Cause.** `send` and `probe` in `_link.py` keep a task that has ended.

**The fix to try.** Start a new task when the old one is done.

**Test.** [`a_python_client_is_dead_once_its_tasks_are_cancelled.py`](../../testing/known_issues/a_python_client_is_dead_once_its_tasks_are_cancelled.py) is expected to fail.
