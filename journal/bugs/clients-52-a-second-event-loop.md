# clients-52: In a second event loop, the clients blamed healthy nodes

**Status:** Fixed.

**Found by:** A model's review.

## How it showed
A Python program that called `asyncio.run` for each payment got `Unknown` from the second on.

## Cause
The links' tasks had ended with the first loop. The Rust client's did the same with their Tokio runtime.

## Fix
Both start the tasks again, and keep the ledger ID and the attempts in doubt. Python raises an error if the first loop is still open.
Rust cannot tell a runtime that is alive but idle from a busy one, and at first stalled while that one idled. Each runtime now has its own tasks, which costs a connection to each node.

## Tests
`test_a_synchronous_program_may_run_each_call_in_a_new_event_loop` and `a_client_outlives_the_runtime_of_its_first_call`.
`a_client_works_while_the_runtime_of_its_first_call_idles` got no answer in 30 s without the second fix.
