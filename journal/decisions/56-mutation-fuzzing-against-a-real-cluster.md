# 56 Fuzz a real cluster by mutation, and check its answers against the OpenAPI document

**Status:** Current.

- The fuzzer mutates valid requests, sends them to a real cluster, and keeps those that produce a new kind of result.
- The OpenAPI document supplies the first inputs and the check of each answer. The fuzzer found no fault in the system.
- Its tests assert how deep it gets, because it turned out three times to be too shallow.

## Options
| | For | Against |
|---|---|---|
| libFuzzer | follows coverage | needs a nightly compiler, and sees a decoder alone |
| Property tests | stable Rust | each type needs a generator, which knows only the cases that we thought of |
| **Spoil good inputs, and keep those with a new kind of result** | stable; can be aimed at a running cluster | blind to branches that give the same result |

Our decoders are serde, prost and hyper, which others have fuzzed. What is ours is what happens to a well-formed but absurd
number three crates later, where a panic stops the node. So the members' inputs go to a real cluster. The OpenAPI document supplies
the first inputs and judges every answer, so a new operation is fuzzed once it is described, and a test fails until it is. The
peers' hello, frames and policy are only decoded: a peer that lies in good grammar is not defended against.

## What it found
No fault in the system, in the short run or in longer ones from fresh seeds (20 to 25 s a target: about 400,000 inputs at the
cluster, and 28 million at the decoders alone). Holding the server to its document found one route that was not in it.

That says little unless the fuzzer can find things, so its tests assert how deep it got. It was too shallow three times:
1. It never reached `insufficient_funds`. Nearly every spoiled transfer reused its ID, and was a conflict. Most now get a new one.
2. It never made a `Claim`. First its corpus filled with 20,000 results that were only new mixtures of old ones; then it could not
   guess an ID's length. It now keeps an input only for a new pair of names, and starts from guesses at every tag.
3. We planted an overflow in a page's `limit`, and **it passed**. Edge values were spliced into text, and in a protocol buffer
   they broke the enclosing lengths. It now replaces whole values and mends the lengths, and the short run finds the bug.

The other tests were checked the same way. An undocumented field, a link that swaps no policy, and a revocation that leaves a member's
or a peer's connection open each failed the test that guards it.
