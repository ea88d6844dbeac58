# 99 The simulator is a separate program, so the shipped one cannot switch a safety rule off

**Status:** Current. It reverses the choice in [79](../reports/79-first-code-clean-up.md) to keep the simulator in `meridian`.

- `meridian simulate` needed the Cargo feature `simulation`, so every real node contained a switch for each safety rule that the simulator can remove.
- The simulator is now `meridian-sim`, with the same options and output, and `meridian` is built without the feature.
- A test asks Cargo which features the shipped build has, and fails if this one is among them.

## The problem

The simulator removes one safety rule at a time to prove that its checks notice ([31](../reports/31-simulator-against-removed-rules.md)).
No file, flag or message could reach that switch in a real node. But a reviewing model had to read the code to be sure of that, and one wrong
assignment would have made it false. Without the feature, the field does not exist and each check of it is the constant `true`.

## The options

We argued these, and built only the last.

| Option | What it costs |
|---|---|
| Keep one program, and rely on the assertion as a node starts | The switches still ship |
| Keep `meridian simulate`, and have it start the other program | A deployed machine has only `meridian`, so the command would fail there |
| Put the simulator in a Cargo workspace of its own | A second lock file and a second build of the core, which could come to use other versions of its dependencies |
| **A separate program in the same workspace** | The simulated build is no longer the deployed one, and replaying a script needs the source |

That last cost was the reason in 79. We accept it because the feature only adds the switch and the simulator's access to a node's state.
The drills and the Go checker can still run against the deployed build.

## Cargo's feature unification

Removing the dependency is not enough. Cargo unifies features over all the packages that one command builds, and a plain `cargo build`
built the whole workspace. So `meridian` is now the workspace's only default member. `crates/meridian/tests/features.rs` guards that, and
CI lints `meridian` alone, since no other step compiles it without the feature.

Two things follow. A plain `cargo test` now tests only that package. And a command with `--workspace` still turns the feature on in
`meridian`. `./test.sh` uses such a build so that it compiles once, and that is why the assertion at a node's start stays.

## What we checked

We compared the old command with the new program on the list of scripts, two traces, a failing script and an error, as text and as JSON.
The output and the exit status were identical, except for the program's name in messages and in the replay command.
