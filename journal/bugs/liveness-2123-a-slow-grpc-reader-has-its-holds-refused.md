# liveness-2123: A slow reader with a stock gRPC library has its incoming holds refused for some seconds

**Status:** Open. No answer is wrong, and no release had it.

**Found by:** A model that tested [2121](../decisions/2121-no-hold-that-its-payee-would-see-too-late.md) on real processes.

**How it showed.** A bank with a backlog followed its feed with grpcio's defaults, and took 100 postings a second. Its holds got `overloaded` for 2 to 3 s of each stream. Server-Sent Events and `meridian feed --follow` caused no refusal.

**Cause.** The library opens a window of many megabytes, whatever the program reads. The connection is not blocked while that fills, and a new stream counts as slow for only a second.

**To try.** Count a new stream as slow until it has also taken more bytes than a buffer hides. That delays the protection of a feed that has just reconnected, so measure `drill site-loss --confirmed` on 16 cores again.

**Test.** None yet. It showed in two of four streams on a busy machine, where the buffer fills slowly. A shorter script, whose reader took one page and stopped, did not show it in two runs.
