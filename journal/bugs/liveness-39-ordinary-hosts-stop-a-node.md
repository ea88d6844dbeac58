# liveness-39: Ordinary signals and limits stop a node

**Status:** Fixed.

**Found by:** A model that used `d1827beb` as a new user would.

## How it showed

SIGHUP killed a node, and systemd left it down. 976 connections stopped one under a limit of 1,024 files. Fifty reads that timed out in a stall broke their connection. An abstract `NOTIFY_SOCKET` got nothing.

## Cause

We had kept the defaults of the kernel, of hyper and of `sd-notify`.

## Fix

SIGHUP, SIGUSR1 and SIGUSR2 are logged. The limit on connections follows from the limit on files, and a node refuses to start below 4,096. A connection may have 1,024 cancelled requests waiting; more still close it, which bounds their memory.
`libsystemd` replaces `sd-notify`, whose 0.5.1 still takes `@name` for a path. The error for too many headers names the limit.

## Tests

`processes/hosts.rs` and `api/cancelled.rs`.
