# 211 Declines are listed for every member

**Status:** Current.

## The problem

[156](156-a-members-day-and-the-houses.md) kept a member's list of declines only if an operator had asked for it, so that a plain transfer kept its records. But a bank
wants the list on the day that something went wrong, and a list cannot be begun in the past.

| Option | Archive at the contract's load | Verdict |
|---|---|---|
| On request, by a change | No more | The default fails the user, and it is one more thing for an operator to know |
| **For everyone, from the switch** | About 50 bytes for each decline. That is 1.7% when 5% are declined (calculated) | Chosen |
| For everyone, with a change that turns it off | The same | A list with gaps cannot say what it lacks |

A member that is declined on purpose gains little. A declined transfer with its list item still writes less than a settled one with its two postings.

The change `ListDeclines` was removed before any ledger could log it. A page says when the switch was, since nothing earlier is listed.
