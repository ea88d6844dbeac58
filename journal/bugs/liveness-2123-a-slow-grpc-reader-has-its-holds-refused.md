# liveness-2123: A slow reader with a stock gRPC library has its incoming holds refused for some seconds

**Status:** Open. No answer is wrong, and no release had it.

**Found by:** A model that tested [2121](../decisions/2121-no-hold-that-its-payee-would-see-too-late.md) on real processes.

**How it showed.** A bank with a backlog followed its feed with grpcio's defaults, and took 100 postings a second. Its holds got `overloaded` for 2 to 3 s of each stream. Server-Sent Events and `meridian feed --follow` caused no refusal.

**Cause.** The library opens a window of many megabytes, whatever the program reads. The connection is not blocked while that fills, and a new stream counts as slow for only a second.

**To try.** Count a new stream as slow until it has also taken more bytes than a buffer hides. That delays the protection of a feed that has just reconnected, so measure `drill site-loss --confirmed` on 16 cores again.

**Test.** `testing/known_issues/a_slow_grpc_reader_has_its_holds_refused.py`, which is expected to fail.
