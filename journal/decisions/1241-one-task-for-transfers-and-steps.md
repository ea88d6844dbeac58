# 1241 One task runs transfers and steps

**Status:** Current.

A chain of transfers and a post had a task each, and each had its own copy of the rights, the lookups, the doubt about clocks and the undecided epoch.
`gateway/payment` is now one task. Only the derivation of a later step from the earlier ones is apart, and is made only if its offer is declined.
Plain transfers are no slower.

## Options

| Option | Gateway's µs for a transfer at 100,000 a second, on the leader's API thread | Verdict |
|---|---|---|
| Two tasks, and a small third for an [offer](1240-the-gateway-is-a-third-stage.md), which turns into either | 1.25 | The first form. It had a third copy of what makes a reply |
| **One task, whose first stage is the offer** | 1.12 | Chosen. The check values also became faster between the two builds, so this shows no gain, but no loss either |
| One type of request for both | | Not built. A step is four times the size of a transfer, and needs a box |

An operator's call no longer asks for the account's owner, since any answer permitted it.

## Posts and voids skip the router

Over HTTP and in unary gRPC calls, a transfer took a shortcut past the router and a post did not. Holds, posts and voids now take it too. Its own gain is not known: two pairs of runs on a busy machine gave the API's threads more CPU in one and less in the other, and other changes lay between the builds.
