# 315 The OpenAPI document is generated

**Status:** Current.

## The problem

`proto/openapi.json` was 2,787 lines, kept by hand. A test compared real answers with it, but saw only the fields that a lab happens to send.
A certificate's `roles` was missing, and a sentence on the two-person rule described a member's quota.

| Option | Verdict |
|---|---|
| utoipa | Not built. It wants the path repeated above each handler, beside [the one table](208-one-table-of-calls.md) |
| **schemars for the types, and the table for the routes** | Chosen. It adds four packages, to the Rust client too, because the status and the policy are in shared crates |
| The routes' prose in the table | Not built. Over 500 lines of words would bury the permissions, so they are in `http/openapi.toml` |
| Infer an answer's type from its handler | Not built. Feeds and statements choose their form as they run. The table names the types, and the process test `openapi` checks them against real answers |
| Generate it in the node | No gain. A node serves the committed file, and a test fails when that is stale |

A field is now written once, and its doc comment is its description. 403 and `out_of_touch` follow from the table of permissions. By hand there remain about 590 lines of
words and examples, a generator of 270, and the lists of names for fields that are strings in Rust, such as an audit entry's `action`.

## The wire

`json!` sorts its keys, and a struct does not. So the converted answers go through `sorted`, which builds a `Value` as before. Notices, steps and legs
declare their fields in that order, and no longer build one. The types that read and answer a transfer only gained attributes. Speed was not measured.

One cluster ran the old program on `a1` and the new on `b1`. Of 130 pairs of answers, with 26 kinds of audit entry, 128 were the same bytes. The other two were positions, which carry the time of the read.

We compared the two documents with every `$ref` resolved. The status, the policy and the verification now have the Rust comments' wording. More fields of answers are `required`,
and a request's optional fields allow null, as the server always did.

**A wrong guess:** that a field which may be absent is never null. Three are both, and that comparison found them. They are marked `nullable`.
