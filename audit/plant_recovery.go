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
	{freesLostIDs, func(p *Plot) { // A lost ID turns up with content that nobody sent.
		lost := p.lostTransfer()
		c := p.edit("survey lookup", func(c *Call) bool { return c.Ask.ID == lost.Ask.ID && c.HTTP == 404 })
		c.HTTP, c.Got = 200, Got{ID: lost.Ask.ID, Outcome: "settled", Debit: lost.Ask.Debit, Credit: lost.Ask.Credit, Amount: 1}
	}},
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
	return p.edit("transfer", func(c *Call) bool { return isBaton(c) && !c.Got.Replayed && c.Ledger < p.fate(c).Ledger })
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
