# 98 The client shares a `wire` crate with the API, and links no server code

**Status:** Current.

- A bank's Rust client depended on `api` for the protocol buffers and errors, and so linked axum, Prometheus and the console.
- What both ends share is now the `wire` crate, and certificate generation is behind the `authority` feature.
- The client pulled in 168 packages and now pulls in 127. A test fails if it depends on a server crate again.

## The problem
A bank must review whatever it links into a program that holds its key. The client used only the generated gRPC types, their conversions,
`Problem`, the text parsers and three constants from `api`, but it got the whole API server with them. Through `cluster` it also got the code
that signs certificates.

Both counts come from this command. They include our own crates and procedural macros, and leave out what only build scripts use.

```sh
cargo tree -p meridian-client -e normal --prefix none | sed 's/ (\*)//' | sort -u | wc -l
```

## The options
| Option | For and against |
|---|---|
| Give the client its own copy of the conversions | It needs no new crate, but the two ends could then disagree |
| Put the server half of `api` behind a feature | It moves no files, but the tree would not show what is shared |
| **Move what is shared into `wire`** | The compiler keeps the boundary. Rust's orphan rule stops `api` from implementing axum's `IntoResponse` for `Problem`, so handlers return the wrapper `ErrorResponse` |
| Move certificate generation into its own crate | It is the firmer boundary, but creating a cluster and issuing certificates are methods of `Cluster` that use its private helpers |
| **Put certificate generation behind a feature** | Callers do not change. Cargo turns the feature on for a whole workspace build, so CI also checks the client alone |

`client/tests/client/dependencies.rs` lists the five crates of ours that the client may link, and forbids `raft`, `axum`, `prometheus`
and `rcgen`.

## What is left
- The client still links `ledger`, for the types of money, accounts and transfers. That crate also holds the partition's state machine.
- It still links `cluster`, for the cluster file and TLS, and with it the X.509 parser and the server's TLS settings.
- The operator's other calls, such as backup, verification and policy, are still in the client.
