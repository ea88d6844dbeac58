# 550 The leader that chooses an entry's time also judges the doubt

**Status:** Current. It amends [357](357-which-clocks-to-believe.md) and [411](411-the-witness-breaks-ties-between-clocks.md).

## The problem
A leader chose the time, and a gateway decided whether a step depended on it. They hear other clocks at other moments, so each patch left a gap
([ledger-444](../bugs/ledger-444-a-gateway-that-hears-too-few-clocks-has-no-doubt.md), [ledger-523](../bugs/ledger-523-one-heard-clock-hides-a-slow-site.md)).
Each threshold of a second left another, for errors just below it ([ledger-551](../bugs/ledger-551-errors-of-under-a-second-were-believed.md)).

## The options
Only the last was built, and none was timed.

| Option | Verdict |
|---|---|
| A gateway must hear every clock | One dead machine would stop every hold, and a delayed step would still pass |
| Leaders report their doubt to the gateways | It is as late as the report, and needs a new protocol |
| Log the doubt, and let execution leave the step undecided | It is exact, but needs new rules and a new format of entries, and protects no ledger until it has switched |
| **The leader leaves the step out of the entry** | Chosen. It is as exact, since an epoch's time is never before its entry's |

## The rules
- The doubt reaches from the earlier site's time to the later one's, however close they are. Of a site's clocks, the one nearest to the median counts.
- A leader drops a step whose deadline or expiry lies in it, with the rest of its call's chain. Holds wait if it is over 1.1 s long. The first 50 ms after the entry's time are no doubt, or right clocks would cause some.
- A gateway applies the same test, only to answer at once and with a reason. It no longer refuses for lack of clocks, and has no margin.
- A step of over 200 ms is a jump, in either direction. One of up to 2 s is followed at 1 ms a second, unless the witness or two peers have stayed behind.
- A clock confirms another only within 200 ms.
- Nodes always ask the witness, 2.5 times a second. It remembers the last confirmed clock, and confirms those that agree with that.

## Wrong guesses
We took picking one call's steps out of a batch for hard. Check values add up and each command names its call, so it takes ten lines.

## What remains
This left approvals out, so they lasted longer while the time was early: see [ledger-701](../bugs/ledger-701-an-approval-outlasts-its-term.md).
