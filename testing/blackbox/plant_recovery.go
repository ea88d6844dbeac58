package main

// The errors that are planted in a record that contains recoveries, each with the rule that must catch it.

import (
	"slices"
	"time"
)

var settlementInThePause = Planting{waitsForBlocks, func(p *EditedRecord) {
	p.recovery(func(c *Call) bool { return c.Recovery.PausedUntil != 0 }).PausedUntil = never
}}

var recoveryPlantings = []Planting{
	settlementInThePause,
	{namesItsLedger, func(p *EditedRecord) { p.edit("read", status(503)).Ledger = "" }},
	{changesOnlyByRecovery, func(p *EditedRecord) { c := p.edit("read", status(200)); c.Named, c.Ledger = c.Named+"0", c.Ledger+"0" }},
	{changesOnlyByRecovery, func(p *EditedRecord) { p.recovery(isAny).Old = newestLedger }},
	{refusesOthers, func(p *EditedRecord) { p.edit("transfer", status(412)).HTTP = 200 }},
	{refusesOthers, func(p *EditedRecord) { p.edit("transfer", status(200)).HTTP = 412 }},
	{tellsTheLoss, func(p *EditedRecord) { p.edit("transfer", tellsOfALoss).Got.Loss = "nothing" }},
	{tellsTheLoss, func(p *EditedRecord) { p.edit("transfer", tellsOfALoss).Got.ResendSince = "2100-01-01T00:00:00Z" }},
	// A transfer that was refused with 412 takes effect.
	{"lookup: it returns the real transfer and outcome", func(p *EditedRecord) {
		p.edit("lookup", func(c *Call) bool { return c.HTTP == 404 && c.Who == operator }).HTTP = 200
	}},
	// An order is missing that had to be kept. Either the command said that nothing can be lost, or it named too late a
	// time, or the audit knows that nothing may be lost.
	{keepsWhatItPromised, func(p *EditedRecord) { p.lossyRecovery().Loss = "nothing" }},
	{keepsWhatItPromised, func(p *EditedRecord) {
		p.lossyRecovery().ResendSince = time.Unix(0, p.lostTransfer().Answered+1).Format(time.RFC3339Nano)
	}},
	{keepsWhatItPromised, func(p *EditedRecord) { p.lossyRecovery().IsHarmless = true }},
	{keepsWhatItPromised, func(p *EditedRecord) { p.edit("survey lookup", p.wasPromised).HTTP = 404 }},
	{keepsWhatItPromised, func(p *EditedRecord) {
		entries := p.edit("survey log", logsAnOrder).Got.Entries
		entries[slices.IndexFunc(entries, isOrder)].ID = ""
	}},
	{keepsOutcomes, func(p *EditedRecord) { p.edit("survey lookup", p.wasPromised).Got.Outcome = "declined" }},
	// The last payment that a survivor acknowledged before the cut is missing, or has another outcome.
	{keepsWhatBothSaved, func(p *EditedRecord) { p.lastSavedInBothSites().HTTP = 404 }},
	{keepsWhatBothSaved, func(p *EditedRecord) { p.lastSavedInBothSites().Got.Outcome = "declined" }},
	// The new ledger has a lost ID, with content that nobody sent.
	{holdsWhatWasSent, func(p *EditedRecord) { p.findLost("settled", "").Got.Amount = 1 }},
	// A lost ID is found to be declined and later settles, or is found to be settled and is then executed again.
	{decidesOnce, func(p *EditedRecord) { p.findLost("declined", "insufficient_funds") }},
	{decidesOnce, func(p *EditedRecord) { p.findLost("settled", "") }},
	// A transfer that the lost site had declined is found to be settled.
	{paysNoDecline, func(p *EditedRecord) {
		found := p.findLost("settled", "")
		for i, c := range p.calls {
			if c.kind() == "transfer" && c.Ask.ID == found.Ask.ID && c.HTTP == 200 && c.Ledger < found.Ledger {
				p.own(i).Got.Outcome = "declined"
			}
		}
	}},
	// A lost ID is found with an outcome that never changes, but that the new ledger's history cannot explain.
	{"API: a decline's reason is justified", func(p *EditedRecord) {
		found := p.findLost("declined", "account_closed")
		for i, c := range p.calls {
			if c.Ask.ID == found.Ask.ID && c.HTTP == 200 && c.Named >= found.Named {
				c = p.own(i)
				c.Got.Outcome, c.Got.Reason, c.Got.Replayed = found.Got.Outcome, found.Got.Reason, true
			}
		}
	}},
	{cancellationIsAnswered, func(p *EditedRecord) { p.edit("transfer", cancels(200)).Got.Outcome = "settled" }},
	{cancellationIsAnswered, func(p *EditedRecord) { c := p.edit("transfer", cancels(200)); c.HTTP, c.Got.Outcome = 403, "forbidden" }},
	// A cancelled transfer settles when it is resent. In the second error, it has settled although no answer says so.
	{cancellationIsFinal, func(p *EditedRecord) {
		cancelled := p.edit("transfer", cancels(200))
		c := p.edit("transfer", func(c *Call) bool { return c.Ask.ID == cancelled.Ask.ID && c.HTTP == 409 && c.Named == cancelled.Named })
		c.HTTP, c.Got.Outcome, c.Got.Reason = 200, "settled", ""
	}},
	{"P1, P3: every node ends with the exact balances", func(p *EditedRecord) {
		cancelled := p.edit("transfer", cancels(200)).Ask
		p.edit("read", func(c *Call) bool {
			return c.Label == "last" && c.HTTP == 200 && c.Ask.Account == cancelled.Debit
		}).Got.Balance -= cancelled.Amount
	}},
	{conflictHasAnOutcome, func(p *EditedRecord) { p.edit("lookup", cancels(200)).HTTP = 404 }},
	{conflictHasAnOutcome, func(p *EditedRecord) {
		p.edit("lookup", func(c *Call) bool { return cancels(200)(c) && c.Got.Outcome == "settled" }).HTTP = 403
	}},
	{decidesAnew, func(p *EditedRecord) {
		lost := p.lostTransfer()
		for i, c := range p.calls {
			if c.kind() == "transfer" && c.Ask.ID == lost.Ask.ID && c.Named > lost.Named {
				p.own(i).HTTP = 0
			}
		}
	}},
	// A kept transfer takes effect again when it is resent. In the second error, a lost transfer takes effect twice.
	{"P1: an acknowledged request is never executed again", func(p *EditedRecord) {
		p.edit("transfer", func(c *Call) bool { return isRingPayment(c) && c.Ledger > p.fate(c).Ledger }).Got.Replayed = false
	}},
	{"P1: an acknowledged request is never executed again", func(p *EditedRecord) {
		id := p.lostTransfer().Ask.ID
		p.edit("transfer", func(c *Call) bool { return c.Ask.ID == id && p.isRepeat(c) }).Got.Replayed = false
	}},
	// The next two errors are in answers that the recovery lost, so no other rule sees them.
	{oldLedgerWasSound, func(p *EditedRecord) {
		c := p.lostTransfer()
		c.Got.Outcome, c.Got.Reason = "declined", "account_closed"
	}},
	{oldLedgerWasSound, func(p *EditedRecord) {
		lost := p.lostTransfer()
		p.edit("read", func(c *Call) bool { return isOfTheSink(c) && c.Ledger == lost.Ledger && c.Sent > lost.Sent }).Got.Balance = 0
	}},
	{oldMachinesDoNotServe, func(p *EditedRecord) { p.edit("old machine transfer", status(503)).HTTP = 200 }},
	{oldMachinesDoNotServe, func(p *EditedRecord) { p.edit("old machine read", status(503)).HTTP = 200 }},
	{oldMachinesStayOld, func(p *EditedRecord) { p.edit("old machine read", status(503)).Ledger = p.lastLedger() }},
	// A reader's cursor is refused although it had read nothing since the named time. In the second error, a cursor is
	// accepted although its reader had read a lost posting.
	{feedCursorGoesOn, func(p *EditedRecord) {
		first := p.clean.byKind["recover"][0].Recovery
		c := p.edit("feed", func(c *Call) bool { return c.Label == "afterwards" && c.Ask.Cursor != "" && c.HTTP == 200 })
		c.HTTP, c.Got.Reason, c.Named, c.Ledger = 409, "cursor_lost", first.New, first.New
	}},
	{"feed: no duplicate", func(p *EditedRecord) {
		p.calls = slices.DeleteFunc(p.calls, func(c *Call) bool { return c.kind() == "feed" && c.Got.Reason == "cursor_lost" })
	}},
	{statementCursorEnds, func(p *EditedRecord) { p.edit("old cursor statement", status(409)).HTTP = 200 }},
}

func tellsOfALoss(c *Call) bool { return c.HTTP == 412 && c.Got.Loss == "since" }

func cancels(status int) func(*Call) bool {
	return func(c *Call) bool { return c.Label == cancellation && c.HTTP == status && !c.Got.Replayed }
}

// findLost changes a survey's lookup so that it finds a transfer that was lost, and returns that lookup.
func (p *EditedRecord) findLost(outcome, reason string) *Call {
	lost := p.lostTransfer().Ask
	c := p.edit("survey lookup", func(c *Call) bool { return c.Ask.ID == lost.ID && c.HTTP == 404 })
	c.HTTP, c.Got = 200, Got{ID: lost.ID, Outcome: outcome, Reason: reason, Debit: lost.Debit, Credit: lost.Credit, Amount: lost.Amount}
	return c
}

// lastSavedInBothSites returns the survey's lookup of the last transfer that a survivor settled before the link was cut.
func (p *EditedRecord) lastSavedInBothSites() *Call {
	said := p.recovery(func(c *Call) bool { return c.Recovery.WasNormalUntilCut })
	var id string
	for _, c := range p.calls {
		if c.kind() == "transfer" && c.Got.Outcome == "settled" && !c.Got.Replayed && c.Ledger == said.Old && !slices.Contains(said.Lost, c.Node) {
			id = c.Ask.ID
		}
	}
	return p.edit("survey lookup", func(c *Call) bool { return c.Ask.ID == id && c.Named == said.New && c.HTTP == 200 })
}

func (p *EditedRecord) lastLedger() string {
	recoveries := p.clean.byKind["recover"]
	return recoveries[len(recoveries)-1].Recovery.New
}

// recovery returns a copy of a recovery that `fits`, which the caller may change.
func (p *EditedRecord) recovery(fits func(*Call) bool) *Recovery {
	c := p.edit("recover", fits)
	recovery := *c.Recovery
	c.Recovery = &recovery
	return c.Recovery
}

// lostTransfer returns the answer that settled a payment in a ring, in a ledger that then lost the payment.
func (p *EditedRecord) lostTransfer() *Call {
	wasMissing := map[string]bool{}
	for _, c := range p.clean.byKind["survey lookup"] {
		wasMissing[c.Ask.ID] = wasMissing[c.Ask.ID] || c.HTTP == 404
	}
	return p.edit("transfer", func(c *Call) bool {
		return isRingPayment(c) && !c.Got.Replayed && wasMissing[c.Ask.ID] && c.Ledger < p.fate(c).Ledger
	})
}

func (p *EditedRecord) lossyRecovery() *Recovery {
	ledger := p.lostTransfer().Ledger
	return p.recovery(func(c *Call) bool { return c.Recovery.Old == ledger })
}

// wasPromised reports whether a survey found a settled transfer that the recovery had promised to keep.
func (p *EditedRecord) wasPromised(c *Call) bool {
	return c.Got.Outcome == "settled" && c.Got.Amount == ringAmount && slices.ContainsFunc(p.clean.byKind["recover"], func(it *Call) bool {
		said, fate := it.Recovery, p.fate(c)
		return said.New == c.Ledger && fate.Ledger < said.New && fate.acked < riskBegins(said.Loss, said.ResendSince)
	})
}
