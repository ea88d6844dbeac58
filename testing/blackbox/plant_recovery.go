package main

// The errors that are planted in a record with recoveries, each beside the rule that must catch it.

import (
	"slices"
	"time"
)

var recoveryPlantings = []Planting{
	{namesItsLedger, func(p *Plot) { p.edit("read", status(503)).Ledger = "" }},
	{changesOnlyByOrder, func(p *Plot) { c := p.edit("read", status(200)); c.Named, c.Ledger = c.Named+"0", c.Ledger+"0" }},
	{changesOnlyByOrder, func(p *Plot) { p.recovery(isAny).Old = newestLedger }},
	{refusesOthers, func(p *Plot) { p.edit("transfer", status(412)).HTTP = 200 }},
	{refusesOthers, func(p *Plot) { p.edit("transfer", status(200)).HTTP = 412 }},
	{tellsTheLoss, func(p *Plot) { p.edit("transfer", tellsOfALoss).Got.Loss = "nothing" }},
	{tellsTheLoss, func(p *Plot) { p.edit("transfer", tellsOfALoss).Got.ResendSince = "2100-01-01T00:00:00Z" }},
	// A transfer that was refused with 412 takes effect.
	{"lookup: it tells the truth", func(p *Plot) {
		p.edit("lookup", func(c *Call) bool { return c.HTTP == 404 && c.Who == operator }).HTTP = 200
	}},
	// The command says that nothing can be lost, or names too late a time, or the audit knows that nothing may be.
	{keepsWhatItPromised, func(p *Plot) { p.lossyRecovery().Loss = "nothing" }},
	{keepsWhatItPromised, func(p *Plot) {
		p.lossyRecovery().ResendSince = time.Unix(0, p.lostTransfer().Answered+1).Format(time.RFC3339Nano)
	}},
	{keepsWhatItPromised, func(p *Plot) { p.lossyRecovery().IsHarmless = true }},
	{keepsWhatItPromised, func(p *Plot) { p.edit("survey lookup", p.wasPromised).HTTP = 404 }},
	{keepsWhatItPromised, func(p *Plot) {
		entries := p.edit("survey log", logsAnOrder).Got.Entries
		entries[slices.IndexFunc(entries, isOrder)].ID = ""
	}},
	{keepsOutcomes, func(p *Plot) { p.edit("survey lookup", p.wasPromised).Got.Outcome = "declined" }},
	// The last payment that a survivor acknowledged before the cut is missing, or has another outcome.
	{keepsWhatBothSaved, func(p *Plot) { p.lastSavedInBothSites().HTTP = 404 }},
	{keepsWhatBothSaved, func(p *Plot) { p.lastSavedInBothSites().Got.Outcome = "declined" }},
	// A lost ID turns up with content that nobody sent.
	{holdsWhatWasSent, func(p *Plot) { p.findLost("settled", "").Got.Amount = 1 }},
	// It turns up as declined and later settles, or it turns up as settled and is then done anew.
	{decidesOnce, func(p *Plot) { p.findLost("declined", "insufficient_funds") }},
	{decidesOnce, func(p *Plot) { p.findLost("settled", "") }},
	// It turns up with an outcome that never changes, but which the history of the new ledger cannot explain.
	{"API: a decline's reason is true", func(p *Plot) {
		found := p.findLost("declined", "account_closed")
		for i, c := range p.calls {
			if c.Ask.ID == found.Ask.ID && c.HTTP == 200 && c.Named >= found.Named {
				c = p.own(i)
				c.Got.Outcome, c.Got.Reason, c.Got.Replayed = found.Got.Outcome, found.Got.Reason, true
			}
		}
	}},
	{cancellationIsAnswered, func(p *Plot) { p.edit("transfer", cancels(200)).Got.Outcome = "settled" }},
	{cancellationIsAnswered, func(p *Plot) { c := p.edit("transfer", cancels(200)); c.HTTP, c.Got.Outcome = 403, "forbidden" }},
	// A cancelled transfer settles as it is sent again, and then one has settled although no answer says so.
	{cancellationIsFinal, func(p *Plot) {
		cancelled := p.edit("transfer", cancels(200))
		c := p.edit("transfer", func(c *Call) bool { return c.Ask.ID == cancelled.Ask.ID && c.HTTP == 409 && c.Named == cancelled.Named })
		c.HTTP, c.Got.Outcome, c.Got.Reason = 200, "settled", ""
	}},
	{"P1, P3: every node ends with the exact balances", func(p *Plot) {
		cancelled := p.edit("transfer", cancels(200)).Ask
		p.edit("read", func(c *Call) bool {
			return c.Label == "last" && c.HTTP == 200 && c.Ask.Account == cancelled.Debit
		}).Got.Balance -= cancelled.Amount
	}},
	{conflictHasAnOutcome, func(p *Plot) { p.edit("lookup", cancels(200)).HTTP = 404 }},
	{decidesAnew, func(p *Plot) {
		lost := p.lostTransfer()
		for i, c := range p.calls {
			if c.kind() == "transfer" && c.Ask.ID == lost.Ask.ID && c.Named > lost.Named {
				p.own(i).HTTP = 0
			}
		}
	}},
	// A kept transfer takes effect again as it is sent again, and a lost one takes effect twice.
	{"P1: nothing acknowledged is done anew", func(p *Plot) {
		p.edit("transfer", func(c *Call) bool { return isBaton(c) && c.Ledger > p.fate(c).Ledger }).Got.Replayed = false
	}},
	{"P1: nothing acknowledged is done anew", func(p *Plot) {
		id := p.lostTransfer().Ask.ID
		p.edit("transfer", func(c *Call) bool { return c.Ask.ID == id && p.isRepeat(c) }).Got.Replayed = false
	}},
	// Both errors are in answers that the recovery gave up, so no other rule looks at them.
	{oldLedgerWasSound, func(p *Plot) { c := p.lostTransfer(); c.Got.Outcome, c.Got.Reason = "declined", "account_closed" }},
	{oldLedgerWasSound, func(p *Plot) {
		lost := p.lostTransfer()
		p.edit("read", func(c *Call) bool { return isOfTheSink(c) && c.Ledger == lost.Ledger && c.Sent > lost.Sent }).Got.Balance = 0
	}},
	{oldMachinesAreMute, func(p *Plot) { p.edit("old machine transfer", status(503)).HTTP = 200 }},
	{oldMachinesAreMute, func(p *Plot) { p.edit("old machine read", status(503)).HTTP = 200 }},
	{oldMachinesStayOld, func(p *Plot) { p.edit("old machine read", status(503)).Ledger = p.lastLedger() }},
	// A reader is sent back though it had read nothing since the time, and one is not though it read a lost posting.
	{feedCursorGoesOn, func(p *Plot) {
		first := p.clean.byKind["recover"][0].Recovery
		c := p.edit("feed", func(c *Call) bool { return c.Label == "afterwards" && c.Ask.Cursor != "" && c.HTTP == 200 })
		c.HTTP, c.Got.Reason, c.Named, c.Ledger = 409, "cursor_lost", first.New, first.New
	}},
	{"feed: no repeat", func(p *Plot) {
		p.calls = slices.DeleteFunc(p.calls, func(c *Call) bool { return c.kind() == "feed" && c.Got.Reason == "cursor_lost" })
	}},
	{statementCursorEnds, func(p *Plot) { p.edit("old cursor statement", status(409)).HTTP = 200 }},
}

func tellsOfALoss(c *Call) bool { return c.HTTP == 412 && c.Got.Loss == "since" }

func cancels(status int) func(*Call) bool {
	return func(c *Call) bool { return c.Label == cancellation && c.HTTP == status && !c.Got.Replayed }
}

// findLost makes a survey find a transfer that was lost, and returns that lookup.
func (p *Plot) findLost(outcome, reason string) *Call {
	lost := p.lostTransfer().Ask
	c := p.edit("survey lookup", func(c *Call) bool { return c.Ask.ID == lost.ID && c.HTTP == 404 })
	c.HTTP, c.Got = 200, Got{ID: lost.ID, Outcome: outcome, Reason: reason, Debit: lost.Debit, Credit: lost.Credit, Amount: lost.Amount}
	return c
}

// lastSavedInBothSites returns the survey's lookup of the last transfer that a survivor settled before the link was cut.
func (p *Plot) lastSavedInBothSites() *Call {
	said := p.recovery(func(c *Call) bool { return c.Recovery.WasNormalUntilCut })
	var id string
	for _, c := range p.calls {
		if c.kind() == "transfer" && c.Got.Outcome == "settled" && !c.Got.Replayed && c.Ledger == said.Old && !slices.Contains(said.Lost, c.Node) {
			id = c.Ask.ID
		}
	}
	return p.edit("survey lookup", func(c *Call) bool { return c.Ask.ID == id && c.Named == said.New && c.HTTP == 200 })
}

func (p *Plot) lastLedger() string {
	recoveries := p.clean.byKind["recover"]
	return recoveries[len(recoveries)-1].Recovery.New
}

// recovery returns a private copy of what a fitting recovery said.
func (p *Plot) recovery(fits func(*Call) bool) *Recovery {
	c := p.edit("recover", fits)
	recovery := *c.Recovery
	c.Recovery = &recovery
	return c.Recovery
}

// lostTransfer returns the answer that settled a relay's payment in a ledger that then lost it.
func (p *Plot) lostTransfer() *Call {
	wasMissing := map[string]bool{}
	for _, c := range p.clean.byKind["survey lookup"] {
		wasMissing[c.Ask.ID] = wasMissing[c.Ask.ID] || c.HTTP == 404
	}
	return p.edit("transfer", func(c *Call) bool {
		return isBaton(c) && !c.Got.Replayed && wasMissing[c.Ask.ID] && c.Ledger < p.fate(c).Ledger
	})
}

func (p *Plot) lossyRecovery() *Recovery {
	ledger := p.lostTransfer().Ledger
	return p.recovery(func(c *Call) bool { return c.Recovery.Old == ledger })
}

// wasPromised is whether a survey found a settled transfer that its recovery was bound to keep.
func (p *Plot) wasPromised(c *Call) bool {
	return c.Got.Outcome == "settled" && c.Got.Amount == baton && slices.ContainsFunc(p.clean.byKind["recover"], func(it *Call) bool {
		said, fate := it.Recovery, p.fate(c)
		return said.New == c.Ledger && fate.Ledger < said.New && fate.acked < riskBegins(said.Loss, said.ResendSince)
	})
}
