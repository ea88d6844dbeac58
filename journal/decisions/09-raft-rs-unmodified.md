# 09 Use raft-rs, unmodified

**Status:** Current. [15](15-drive-raft-rs-below-rawnode.md) says which layer of the library we use.

- We use raft-rs 0.7.0 without changes, because it does no I/O and lets us see every message, as the witness and the simulator require.
- Our own failure detector starts elections, with pre-vote on. We use neither the library's election timer nor its leases.
- The entry lists the library's traps, and one security advisory that we accept.

## The problem
Consensus is not our idea, and should not be our code. But the witness (02) and the silence after a start (03) need us to
see, drop and sometimes write any message, and the simulator needs the library to have no clock, thread or socket.
This choice came from reading the sources, and then from building two experiments on the winner. We did not race the libraries.

| Option | For | Against |
|---|---|---|
| **raft-rs 0.7** | TiKV's. No I/O: we hand it each message and take each one from it. Learners, joint changes, ReadIndex, asynchronous writes. | Last released in March 2023. Uses protobuf 2. Many traps. |
| openraft | Active, with a fuzzer and Jepsen tests. | Its pure engine is private, and its API runs async tasks. No witness, private quorum rules, and an API declared unstable. |
| dragonboat | It has a witness. | Go; and its witness can strand a group (02). |
| Our own | Exactly what we need. | Elections and changes of voters to get right anew, on top of what is really new here. |

We use raft-rs **unmodified**, pinned to 0.7.0. The experiments showed that this is enough: the whole two-site scheme ran
deterministically on it, and six groups carried 250,000 transfers a second on about 7 cores. Its log, raft-engine, syncs
within 0.3 ms of a bare file at p99 (07). Both build with only Rust and a C compiler.

## What looked useful, and was not
- **Group commit**, which TiKV uses to require two sites. Any two labels satisfy it, so the witness would count as a site;
  and three of four data voters span both sites anyway.
- **Priorities**, to keep the witness from leading. A longer log overrides them.
- **`LeaseBased` reads** (04).
- **Its election timer and `check_quorum`.** The timer is its one source of randomness, and a witness that is never ticked
  stays loyal to a dead leader for ever. Our own failure detector calls the elections, with pre-vote on.

## Traps
- Learners and strangers answer requests for votes, and `campaign()` works on a non-voter.
- `MsgTimeoutNow` makes the witness campaign. Left unfiltered, 53 of 500 schedules panicked.
- A leader never lowers its idea of a follower's log within a term, and a follower with a shorter one panics. Unless a
  peer's progress is reset when it reboots, 150 of 200 runs panicked.
- A leader that is demoted does not step down.
- A refused change of voters returns `Ok`, and becomes an empty entry. So we steer by the applied configuration alone.
- A read before the leader's first commit is dropped without a word.
- To stop its appends to the witness, we tell it that a snapshot is pending at `u64::MAX / 2`. `u64::MAX` overflows.
- In raft-engine 0.4.2, `Engine::sync()` does nothing: only a write that is not empty syncs. And a read that races with a
  purge can panic.

## The risk that we accept
protobuf 2 has an open advisory (RUSTSEC-2024-0437): hostile input can overflow the stack. Only bytes from authenticated
peers may reach it. The build also runs a bundled `protoc`, of which there is none for Apple Silicon.
