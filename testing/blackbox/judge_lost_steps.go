package main

// Payments across a disaster recovery or a restore. An answer that may be lost counts as never given, and its step as
// still in flight. Every step is resent, and what results must satisfy all the rules on payments as a single history.

import (
	"maps"
	"slices"
)

const (
	restoredPaymentsAreSound = "restore: the payments from before a backup, and the restored ledger's, are one valid history"

	lostSteps = "recoveries: answers to steps that were lost, as the command had warned"
)

// doubt returns a call without its answer.
func (v *Verdict) doubt(c *Call) *Call {
	if c.isStep() {
		v.doubted[c.Ask.ID] = append(v.doubted[c.Ask.ID], c)
	}
	return &Call{Kind: c.Kind, Who: c.Who, Node: c.Node, Sent: c.Sent, Answered: c.Answered, Ask: c.Ask, Terms: c.Terms}
}

// doubtSteps returns the history without the answers that a recovery warned of.
func (v *Verdict) doubtSteps(recovery Recovery, history []*Call) []*Call {
	since := recovery.riskBegins()
	for i, c := range history {
		if c.Ledger != recovery.Old || c.Answered < since || c.Kind == "feed" {
			continue
		}
		wasSavedInBothSites := recovery.WasNormalUntilCut && !slices.Contains(recovery.Lost, c.Node)
		if isKept := c.isStep() && (c.isDatedBefore(since) || c.HTTP == 200 && wasSavedInBothSites); !isKept {
			history[i] = v.doubt(c)
		}
	}
	return v.judgeFeedCursors(recovery, since, history)
}

// mayLackAnEarlierStep reports whether a call was refused for want of a step that had not been acknowledged again.
func (p *Payment) mayLackAnEarlierStep(c *Call) bool {
	hadSettled := slices.ContainsFunc(p.steps, func(s *TakenStep) bool { return s.Outcome == "settled" && s.acked < c.Sent })
	return map[string]bool{
		"unknown_transfer": c.Kind != "transfer" && p.steps[0].acked >= c.Sent,
		"not_settled":      c.Kind == "return" && c.Who == callerFor(p.ask.Credit) && p.steps[0].Outcome == "held" && !hadSettled,
	}[c.Got.Reason]
}

func (v *Verdict) judgePaymentsAfterLosses() *Verdict {
	for id, p := range v.payments {
		for _, c := range v.doubted[id] {
			if s := p.stepFor(c); c.HTTP == 200 && (s == nil || s.Time != c.Got.Time) {
				v.counts[lostSteps]++
			}
		}
	}
	for _, restore := range v.byKind["restored restore"] {
		if v.require(restore.Got.Outcome == "done", "restore: every backup can be restored", restore) {
			v.judgeRestoredPayments(v.backup(restore.Backup))
		}
	}
	return v
}

func (v *Verdict) judgeRestoredPayments(backup *Call) {
	restored := newVerdict()
	restored.isScenario, restored.doubted = true, maps.Clone(v.doubted)
	for _, calls := range v.byKind {
		for _, c := range calls {
			if c.Backup == backup.Backup || c.Backup == 0 && c.Kind != "feed" && c.Answered < backup.Sent {
				restored.byKind[c.Kind] = append(restored.byKind[c.Kind], c)
			} else if c.Backup == 0 && c.isStep() && c.Sent < backup.Answered {
				restored.byKind[c.Kind] = append(restored.byKind[c.Kind], restored.doubt(c))
			}
		}
	}
	restored.judgePayments(nil, "afterwards")
	for rule := range restored.judged {
		v.require(restored.misses[rule] == 0, restoredPaymentsAreSound, "backup", backup.Backup, rule, restored.broken[rule])
	}
	for id, p := range restored.payments {
		for _, s := range p.steps {
			if millis(s.Time) > backup.Answered/1e6 {
				v.counts["restores: steps that were decided anew, or expired afterwards"]++
			} else if original := v.payments[id]; original != nil {
				v.require(original.step(s.Number) != nil && original.step(s.Number).Step == s.Step, keepsOutcome, backup.Backup, s, original.last)
			}
		}
	}
}
