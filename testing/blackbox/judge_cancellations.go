package main

// The rules on cancellations. After a recovery, a member may no longer want a transfer paid. docs/integration.md tells
// it to use up the ID in the new ledger, by sending it with a credit account that does not exist. These rules check
// that `declined` and `conflict` then mean what the guide says. If a cancelled transfer moved money and no answer
// showed that, the rules on balances and feeds would catch it.

import (
	"fmt"
	"slices"
)

const (
	cancellationIsAnswered = "cancellation: it is declined, or it is a conflict"
	cancellationIsFinal    = "cancellation: once it is declined, the transfer never settles"
	conflictHasAnOutcome   = "cancellation: after a conflict, a lookup gives the outcome"
)

func (c *Call) isCancellationIn(recovery Recovery) bool {
	return c.Kind == "transfer" && c.Label == cancellation && c.Named == recovery.New
}

// hasLostItsAccount reports whether a transfer was forbidden because the recovery lost the opening of its debit
// account.
func (c *Call) hasLostItsAccount(isMissing map[key]bool) bool {
	return c.HTTP == 403 && isMissing[key{false, fmt.Sprint(c.Ask.Debit)}]
}

// lostItsIDTo reports whether an answer shows that the ID belongs to a declined transfer from another account. Only its
// payer may look that up, which judgeLookups checks.
func (c *Call) lostItsIDTo(other *Call) bool {
	return other.HTTP == 200 && other.Got.Outcome == "declined" && other.content().Debit != c.Ask.Debit
}

func (v *Verdict) judgeCancellations(recovery Recovery, history []*Call, oldAnswers map[key]*Call, isMissing map[key]bool) {
	answers, later := map[key]*Call{}, map[key][]*Call{} // answers prefers each cancellation's first final answer
	for _, c := range history {
		if first := answers[c.subject()]; c.isCancellationIn(recovery) && (first == nil || !first.final()) {
			answers[c.subject()] = c
		}
	}
	for _, c := range history {
		if answers[c.subject()] != nil && c.Named == recovery.New && c.Backup == 0 && c.final() {
			later[c.subject()] = append(later[c.subject()], c)
		}
	}
	for id, answer := range answers {
		if answer.hasLostItsAccount(isMissing) {
			v.counts["cancellations that were forbidden, because their account was lost"]++
			continue
		}
		if !v.require(answer.Got.Outcome == "declined" || answer.HTTP == 409, cancellationIsAnswered, answer) {
			continue
		}
		if oldAnswers[id] == nil {
			v.counts["cancellations of transfers that had no answer: "+answer.Got.Outcome]++
		} else {
			v.counts["cancellations of transfers that had an answer: "+answer.Got.Outcome]++
		}
		wasLookedUp := false
		for _, c := range later[id] {
			switch {
			case answer.HTTP == 200 && c.HTTP == 200:
				v.require(haveOneResult(c, answer), cancellationIsFinal, c, answer)
			case answer.HTTP == 200 && c.Sent > answer.Answered:
				v.require(c.HTTP != 404, cancellationIsFinal, c, answer)
			case c.Kind == "lookup" && c.Label == cancellation:
				isDecided := c.Got.Outcome == "settled" || c.Got.Outcome == "declined"
				isHidden := c.HTTP == 403 && slices.ContainsFunc(later[id], answer.lostItsIDTo)
				v.require(isHidden || c.HTTP == 200 && isDecided && c.content() != answer.Ask, conflictHasAnOutcome, c, answer)
				wasLookedUp = true
			}
		}
		if answer.HTTP == 409 {
			v.require(wasLookedUp, conflictHasAnOutcome, answer)
		}
	}
}
