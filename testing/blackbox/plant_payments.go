package main

// The errors that are planted in a record of payments, each with the rule that must catch it.

import (
	"slices"
	"time"
)

var paymentPlantings = []Planting{
	{stepWasRequested, func(p *EditedRecord) { p.editStep(is("post", "settled"), func(it *Step) { it.Kind = "void" }) }},
	{stepKeepsItsOutcome, func(p *EditedRecord) { p.edit("void", says("voided")).Got.Outcome = "settled" }},
	{stepRunsOnce, func(p *EditedRecord) { p.edit("return", isLast).Got.Replayed = false }},
	{refusalIsTrue, func(p *EditedRecord) {
		p.edit("return", func(c *Call) bool { return c.Got.Reason == "exceeds_original" }).Ask.Amount = 0
	}},
	{declineIsTrue, func(p *EditedRecord) {
		p.editStep(is("return", "insufficient_funds"), func(it *Step) { it.Reason = "account_blocked" })
	}},
	{lookupIsFresh, func(p *EditedRecord) { // It misses the end of a hold.
		told := p.edit("lookup", func(c *Call) bool {
			return c.HTTP == 200 && c.Label == "" && c.Details.State == "voided" && p.clean.payments[c.Ask.ID].step(1).acked < c.Sent
		}).Details
		told.State, told.Steps = "held", told.Steps[:1]
	}},
	{onlyPartiesSee, func(p *EditedRecord) { c := p.edit("post", status(200)); c.Who = c.Who%4 + 1 }},
	{onlyPartiesSee, func(p *EditedRecord) { p.edit("lookup", status(403)).HTTP = 200 }},
	{stepHasOneTime, func(p *EditedRecord) { shift(time.Millisecond)(p.edit("post", isLast)) }},
	{stepHasOneTime, func(p *EditedRecord) { p.notice().Time = longAgo }},
	{stepsGoForward, func(p *EditedRecord) { p.editStep(is("return", "settled"), func(it *Step) { it.Time = longAgo }) }},
	{heldIsSpent, func(p *EditedRecord) { // A hold has an earlier time than the funds that it took.
		p.editStep(func(s *TakenStep) bool { return isOfALoner(s) && s.Kind == "hold" }, func(it *Step) { it.Time = "1969-01-01T00:00:00.000Z" })
	}},
	{heldIsSpent, func(p *EditedRecord) { // Held funds are spent.
		p.editStep(func(s *TakenStep) bool { return isOfALoner(s) && s.Outcome == "declined" }, func(it *Step) { it.Outcome, it.Reason = "settled", "" })
	}},
	{noFalseDecline, func(p *EditedRecord) { // The funds that a void or a post has released are not seen.
		p.editStep(func(s *TakenStep) bool { return s.Kind == "pay" && s.of.terms.Reference == "the rest" }, decline)
	}},
	{referenceIsExact, func(p *EditedRecord) { p.notice().Reference += " " }},
	{referenceIsExact, func(p *EditedRecord) { p.linkedPosting().Reference += " " }},
	{referenceIsExact, func(p *EditedRecord) { p.edit("lookup", status(200)).Details.Reference += " " }},
	{holdEndsOnce, func(p *EditedRecord) {
		told := p.lastLookup(is("void", "voided")).Details
		told.Steps = append(told.Steps, told.Steps[1])
	}},
	{postIsCovered, func(p *EditedRecord) { p.editStep(is("post", "settled"), func(it *Step) { it.Amount += 1000 }) }},
	{postIsCovered, func(p *EditedRecord) { p.editStep(is("post", "settled"), decline) }},
	{expiryIsKept, func(p *EditedRecord) {
		told := p.lastLookup(is("post", "settled")).Details
		told.Steps[1].Time = told.Expires
	}},
	{expiryIsKept, func(p *EditedRecord) {
		told := p.lastLookup(is("expire", "expired")).Details
		told.Steps[1].Time = told.Steps[0].Time
	}},
	{holdEnds, func(p *EditedRecord) {
		told := p.lastLookup(is("expire", "expired")).Details
		told.Steps = told.Steps[:1]
	}},
	{returnsAreBounded, func(p *EditedRecord) { p.editStep(is("return", "settled"), func(it *Step) { it.Amount += 1000 }) }},
	{returnRunsOnce, func(p *EditedRecord) {
		told := p.lastLookup(is("return", "settled")).Details
		again := told.Steps[len(told.Steps)-1]
		again.Number++
		told.Steps = append(told.Steps, again)
	}},
	{legsSettleAsOne, func(p *EditedRecord) {
		page := &p.edit("feed", hasALinkedLeg).Got
		page.Postings = slices.DeleteFunc(page.Postings, isLinked)
	}},
	{legsShareACutoff, func(p *EditedRecord) { p.linkedPosting().Cutoff++ }},
	{stepHasOneTime, func(p *EditedRecord) { p.linkedPosting().Time = longAgo }},
	{deadlineIsKept, func(p *EditedRecord) {
		c := p.lastLookup(func(s *TakenStep) bool { return s.Kind == "pay" && s.succeeded() && s.of.terms.Deadline != "" })
		c.Details.Steps[0].Time = c.Details.Deadline
	}},
	{fundsAreFresh, func(p *EditedRecord) { // A read misses a hold.
		told := p.edit("read", func(c *Call) bool {
			return c.HTTP == 200 && p.clean.purses[c.Ask.Account].held.lowest(c.Sent, c.Answered) > 0
		}).Details
		told.Held, told.Available = 0, told.Available+told.Held
	}},
	{fundsAreFresh, func(p *EditedRecord) { c := p.edit("position", isLast); c.Got.Balance++; c.Details.Available++ }},
	{partiesAreTold, func(p *EditedRecord) { page := p.edit("feed", hasANotice).Details; page.Notices = page.Notices[1:] }},
	{partiesAreTold, func(p *EditedRecord) {
		p.edit("feed", func(c *Call) bool { return c.Label == "stream" && hasANotice(c) }).Details.Notices = nil
	}},
	{"feed: complete_through is true", func(p *EditedRecord) {
		p.editAll("feed", func(c *Call) bool { return c.Label == "stream" }, func(c *Call) { c.Got.CompleteThrough++ })
	}},
	{balancesRun, func(p *EditedRecord) { p.linkedPosting().Balance++ }},
	{cutoffHasItsSteps, func(p *EditedRecord) { p.edit("cutoff", status(200)).Got.Cutoff += 5 }},
	{totalsAddUp, func(p *EditedRecord) { p.edit("cutoff", status(200)).Details.Totals[0].Held++ }},
	{declinesAreListed, func(p *EditedRecord) {
		page := p.edit("declines", func(c *Call) bool { return c.HTTP == 200 && len(c.Details.Declines) > 0 }).Details
		page.Declines = page.Declines[1:]
	}},
	{holdsAreListed, func(p *EditedRecord) { // A list lacks the holds that never end.
		p.edit("holds", func(c *Call) bool {
			return c.HTTP == 200 && slices.ContainsFunc(c.Details.Holds, func(it OpenHold) bool {
				hold := p.clean.payments[it.Transfer]
				return hold.step(1) == nil && hold.steps[0].acked < c.Sent
			})
		}).Details.Holds = nil
	}},
	{holdsAreListed, func(p *EditedRecord) { // It has a hold that was opened only afterwards.
		c := p.edit("holds", func(c *Call) bool { return c.HTTP == 200 && len(c.Details.Holds) > 0 })
		c.Sent, c.Answered = 0, 0
	}},
	{waitsForTheSwitch, func(p *EditedRecord) { c := p.edit("return", isLast); c.HTTP, c.Got.Reason = 400, "not_enabled" }},
}

// These are for a record of `payments-disasters`.
var lostPaymentPlantings = []Planting{
	settlementInThePause,
	{stepRunsOnce, func(p *EditedRecord) { // A recovery loses a post from before the time that it names.
		p.edit("post", func(c *Call) bool {
			return isLast(c) && c.Got.Outcome == "settled" && p.clean.fates[key{true, c.Ask.ID + "/1"}].Ledger < c.Ledger
		}).Got.Replayed = false
	}},
	{refusalIsTrue, func(p *EditedRecord) { // A new ledger does not know a hold that it has acknowledged.
		c := p.edit("post", func(c *Call) bool { return isLast(c) && p.clean.doubted[c.Ask.ID] != nil })
		c.HTTP, c.Got.Reason = 400, "unknown_transfer"
	}},
	{restoredPaymentsAreSound, func(p *EditedRecord) { // The backup lacks a return that was acknowledged before it.
		p.edit("restored return", func(c *Call) bool {
			s := p.clean.payments[c.Ask.ID].stepFor(c)
			return c.HTTP == 200 && s != nil && s.acked < p.clean.backup(c.Backup).Sent
		}).Got.Replayed = false
	}},
	{restoredPaymentsAreSound, func(p *EditedRecord) { // The restored ledger has released the holds that were open.
		told := p.edit("restored position", func(c *Call) bool { return c.HTTP == 200 && c.Details.Held > 0 }).Details
		told.Held, told.Available = 0, told.Available+told.Held
	}},
	{keepsOutcome, func(p *EditedRecord) { p.edit("restored lookup", isLast).Details.Steps[0].Time = longAgo }},
}

func (d *Details) clone() *Details {
	if d == nil {
		return nil
	}
	c := *d
	c.Steps, c.Notices, c.Totals = slices.Clone(c.Steps), slices.Clone(c.Notices), slices.Clone(c.Totals)
	return &c
}

// is selects the steps of one kind that have this outcome or reason.
func is(kind, result string) func(*TakenStep) bool {
	return func(s *TakenStep) bool { return s.Kind == kind && (s.Outcome == result || s.Reason == result) }
}

func decline(it *Step)             { it.Outcome, it.Reason = "declined", "insufficient_funds" }
func isOfALoner(s *TakenStep) bool { return s.of.ask.Debit%span == firstLoner }
func isLinked(it Posting) bool     { return it.Leg > 0 }
func hasALinkedLeg(c *Call) bool   { return slices.ContainsFunc(c.Got.Postings, isLinked) }
func hasANotice(c *Call) bool      { return c.HTTP == 200 && len(c.Details.Notices) > 0 }

// lastLookup returns the lookup that claims a payment's steps, of which one must fit.
func (p *EditedRecord) lastLookup(fits func(*TakenStep) bool) *Call {
	return p.edit("lookup", func(c *Call) bool {
		it := p.clean.payments[c.Ask.ID]
		return it != nil && it.last == c && slices.ContainsFunc(it.steps, fits)
	})
}

func (p *EditedRecord) editStep(fits func(*TakenStep) bool, change func(*Step)) {
	c := p.lastLookup(fits)
	change(&c.Details.Steps[slices.IndexFunc(p.clean.payments[c.Ask.ID].steps, fits)])
}

func (p *EditedRecord) notice() *Notice { return &p.edit("feed", hasANotice).Details.Notices[0] }

func (p *EditedRecord) linkedPosting() *Posting {
	postings := p.edit("feed", hasALinkedLeg).Got.Postings
	return &postings[slices.IndexFunc(postings, isLinked)]
}
