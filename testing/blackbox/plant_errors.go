package main

// The errors that are planted, each with the rule that must catch it.

import (
	"math"
	"slices"
	"time"
)

type Planting struct {
	rule  string
	plant func(*EditedRecord)
}

var plantings = []Planting{
	{"API: an answer has its status and its fields", func(p *EditedRecord) { p.edit("read", status(429)).RetryAfter = "" }},
	{"API: a malformed transfer is invalid", func(p *EditedRecord) { p.edit("transfer", status(400)).HTTP = 200 }},
	{"API: a decline's reason is justified", func(p *EditedRecord) { p.rule("transfer", isRingPayment, "declined", "account_blocked") }},
	{"API: a decline's reason is justified", func(p *EditedRecord) { p.rule("transfer", isRingPayment, "declined", "overflow") }},
	{"API: a decline's reason is justified", func(p *EditedRecord) { p.rule("transfer", p.refillsAtOnce, "declined", "overflow") }},
	{"P1: an acknowledged request is never executed again", func(p *EditedRecord) {
		p.edit("transfer", func(c *Call) bool { return p.isRepeat(c) && isRingPayment(c) }).Got.Replayed = false
	}},
	{"P1, P3: every node ends with the exact balances", func(p *EditedRecord) {
		p.edit("read", func(c *Call) bool { return c.Label == "last" && c.HTTP == 200 }).Got.Balance++
	}},
	{"P2: a retry gets the first outcome", func(p *EditedRecord) { p.edit("transfer", p.isRepeat).Got.Outcome = "declined" }},
	{"P2: a retry gets the first outcome", func(p *EditedRecord) {
		p.edit("transfer", func(c *Call) bool { return c.HTTP == 409 && !p.hasATwin(c) }).HTTP = 200
	}},
	{sharesNoID, func(p *EditedRecord) { p.edit("change", status(409)).HTTP = 200 }},
	{sharesNoID, func(p *EditedRecord) { p.edit("transfer", p.hasATwin).HTTP = 200 }},
	{sharesNoID, func(p *EditedRecord) { // Each is a conflict.
		p.editAll("change", hasID(p.edit("transfer", p.hasATwin).Ask.ID), func(c *Call) { c.HTTP = 409 })
	}},
	{hidesDeclines, (*EditedRecord).showADeclineToItsPayee},
	{showsThePreviousBalance, func(p *EditedRecord) { p.edit("positions", p.followsAKnownCutoff).Got.Positions[0].Previous += "1" }},
	{stopsAtAnUnopened, func(p *EditedRecord) { p.edit(pastTheStop+" transfer", status(403)).HTTP = 200 }},
	{"P2: a retry gets the first outcome", func(p *EditedRecord) { p.edit("change", says("done")).Got.Outcome = "refused" }},
	{"P2: a conflict is reported only for different content", func(p *EditedRecord) { p.edit("transfer", p.isRepeat).HTTP = 409 }},
	{"P3: no account exceeds its overdraft limit", func(p *EditedRecord) { p.edit("read", p.isExact).Got.Balance = -math.MaxInt64 - 1 }},
	{"P3: no account exceeds its overdraft limit", func(p *EditedRecord) { p.rule("transfer", p.isPassedOn, "declined", "insufficient_funds") }},
	{"P3: a cut-off adds up to zero", func(p *EditedRecord) { p.firstCutoff().Got.Issuer += "0" }},
	{"P4: a read reflects all that was acknowledged", func(p *EditedRecord) { p.edit("read", p.isExact).Got.Balance-- }},
	{"P4: a read never goes back in time", func(p *EditedRecord) {
		earlier := p.edit("read", func(c *Call) bool { return isOfTheSink(c) && c.Label == "" })
		later := p.edit("read", func(c *Call) bool { return isOfTheSink(c) && c.Sent > earlier.Answered })
		later.Got.Balance = earlier.Got.Balance - 1
	}},
	{"P5: one site serves during a cut", func(p *EditedRecord) { p.cuts = []Cut{{To: never, Site: "any"}} }},
	{"P5: one site serves during a cut", func(p *EditedRecord) {
		read := p.edit("read", status(200))
		p.cuts = []Cut{{From: read.Sent - 1, To: read.Answered + 1, Site: otherSite(read.Node)}}
	}},
	{"P6: no false decline", func(p *EditedRecord) { p.rule("transfer", isRingPayment, "declined", "insufficient_funds") }},
	{"P7: every ID gets a final answer", func(p *EditedRecord) { c := p.edit("transfer", isRingPayment); c.Ask.ID, c.HTTP = "", 0 }},
	{"P7: every node serves at the end", func(p *EditedRecord) {
		p.edit("read", func(c *Call) bool { return c.Label == "last" && c.HTTP == 200 }).HTTP = 503
	}},
	{hasATime, func(p *EditedRecord) { p.edit("transfer", says("declined")).Got.Time = "" }},
	{hasOneTime, func(p *EditedRecord) { p.edit("transfer", p.isRepeat).Got.Time = longAgo }},
	{hasOneTime, func(p *EditedRecord) { p.edit("lookup", status(200)).Got.Time = longAgo }},
	{hasOneTime, func(p *EditedRecord) { p.ringPosting().Time = longAgo }},
	{postingsAreInTime, func(p *EditedRecord) { p.ringPosting().Time = longAgo }},
	{timeNeverGoesBack, func(p *EditedRecord) { p.redate(p.edit("transfer", says("declined")).Ask.ID, longAgo) }},
	{hasATime, func(p *EditedRecord) { p.redate(p.edit("transfer", says("declined")).Ask.ID, "2001-01-01T00:00:00Z") }},
	{timeIsAccurate, func(p *EditedRecord) { p.shiftAllTimes(500 * time.Millisecond) }},
	{timeIsAccurate, func(p *EditedRecord) { p.shiftAllTimes(-500 * time.Millisecond) }},
	{timeIsRestored, func(p *EditedRecord) { p.edit("restored transfer", p.isBackedUp).Got.Time = longAgo }},
	{timeIsRestored, func(p *EditedRecord) {
		p.edit("restored feed", func(c *Call) bool { return len(c.Got.Postings) > 0 }).Got.Postings[0].Time = longAgo
	}},
	{resumesByItself, func(p *EditedRecord) { p.stallService("transfer") }},
	{resumesByItself, func(p *EditedRecord) { p.stallService("read") }},
	{waitsForVoters, func(p *EditedRecord) {
		settled := p.edit("transfer", isRingPayment)
		p.cuts = []Cut{{From: settled.Sent - 1, To: settled.Answered + 1, MustRefuse: "planted"}}
	}},
	{"access: anyone but the owner is forbidden", func(p *EditedRecord) { p.edit("transfer", status(403)).HTTP = 200 }},
	{"access: anyone but the owner is forbidden", func(p *EditedRecord) { p.edit("lookup", status(403)).HTTP = 200 }},
	{"access: an owner is served", func(p *EditedRecord) { p.edit("transfer", p.isRepeat).HTTP = 403 }},
	{"lookup: it finds all that was acknowledged", func(p *EditedRecord) {
		p.edit("lookup", func(c *Call) bool { return c.Got.Amount == ringAmount }).HTTP = 404
	}},
	{"lookup: it returns the real transfer and outcome", func(p *EditedRecord) { p.edit("lookup", says("declined")).Got.Outcome = "settled" }},
	{"feed: no gap", func(p *EditedRecord) { page, _ := p.posting(); page.Got.Postings = page.Got.Postings[1:] }},
	{"feed: no gap", func(p *EditedRecord) {
		p.edit("feed", func(c *Call) bool { return c.Label == "stream" && len(c.Got.Postings) > 0 }).Got.Postings = nil
	}},
	{concludesInTime, func(p *EditedRecord) { p.editAll("feed", isLabelled("afterwards"), func(c *Call) { c.HTTP = 0 }) }},
	{"feed: no duplicate", func(p *EditedRecord) { page, first := p.posting(); page.Got.Postings[1] = *first }},
	{"feed: a posting matches its transfer", func(p *EditedRecord) { _, it := p.posting(); it.Counterparty++ }},
	{"feed: the running balances are right", func(p *EditedRecord) { _, it := p.posting(); it.Balance-- }},
	{"feed: complete_through is true", func(p *EditedRecord) {
		page, it := p.posting()
		before := p.edit("feed", func(c *Call) bool { return isLive(c) && c.Got.Next == page.Ask.Cursor && c.Who == page.Who })
		before.Got.CompleteThrough = it.Cutoff
	}},
	{"feed: every reader gets the same postings", func(p *EditedRecord) { _, it := p.posting(); it.Cutoff++ }},
	{"statement: a period between cut-offs matches the feed exactly", func(p *EditedRecord) { p.edit("statement", isPeriod).Got.Opening-- }},
	{"statement: it agrees with the feed", func(p *EditedRecord) { p.edit("statement", isNewest).Got.Postings[1].Amount++ }},
	{"statement: it has all that was acknowledged", func(p *EditedRecord) { p.edit("statement", isNewest).Got.Postings = nil }},
	{"cut-off: it holds all that was acknowledged before", func(p *EditedRecord) {
		_, it := p.posting()
		it.Cutoff = slices.Min(p.cutoffs(func(f *Fate) bool { return f.sent > p.clean.fateOf(*it).acked })) + 1
	}},
	{"cut-off: it holds nothing sent afterwards", func(p *EditedRecord) {
		_, it := p.posting()
		it.Cutoff = slices.Max(p.cutoffs(func(f *Fate) bool { return f.acked < p.clean.fateOf(*it).sent }))
	}},
	{"cut-off: a transfer is wholly in or out", func(p *EditedRecord) { p.ringPosting().Cutoff++ }},
	{"cut-off: a debit is in only with the credits that it spent", func(p *EditedRecord) { p.ringPosting().Cutoff = never }},
	{"cut-off: postings add up to the position", func(p *EditedRecord) { p.ringPosting().Cutoff++ }},
	{"cut-off: it holds the right openings", func(p *EditedRecord) {
		p.edit("open", func(c *Call) bool { return c.HTTP == 200 && c.Ask.Opening > 0 && p.followsACutoff(c.Sent) }).Answered = 1
	}},
	{"cut-off: it never changes", func(p *EditedRecord) {
		p.edit("positions", func(c *Call) bool { return len(c.Got.Positions) > 0 }).Got.Positions[0].Balance += "0"
	}},
	{"change: only open accounts move money", func(p *EditedRecord) { p.rule("transfer", p.followsAClosing, "settled", "") }},
	{"change: a read shows the current limit and status", func(p *EditedRecord) { p.edit("read", says("closed")).Got.Status = "blocked" }},
	{"change: the balance of a blocked, closed or suspended account does not change", func(p *EditedRecord) { p.edit("read", says("closed")).Got.Balance++ }},
	{"change: a closed account is empty", func(p *EditedRecord) { p.edit("read", says("closed")).Got.Balance++ }},
	{"change: its outcome is justified", func(p *EditedRecord) { p.rule("change", says("account_blocked"), "done", "") }},
	{"audit log: it has each admin operation once", func(p *EditedRecord) {
		entries := p.edit("log", logsAnOrder).Got.Entries
		entries[slices.IndexFunc(entries, isOrder)].ID = ""
	}},
	{"audit log: it is complete and in order", func(p *EditedRecord) { slices.Reverse(p.edit("log", logsAnOrder).Got.Entries) }},
	{logsOperatorsPayments, func(p *EditedRecord) {
		p.editAll("log", isAny, func(c *Call) {
			c.Got.Entries = slices.DeleteFunc(c.Got.Entries, func(it Entry) bool { return it.subject().isTransfer })
		})
	}},
	{"policy: every node accepts it", func(p *EditedRecord) { p.edit("policy", isAny).HTTP = 503 }},
	{"policy: a revoked certificate is not served", func(p *EditedRecord) {
		p.edit("read", func(c *Call) bool { return c.Who == revokedMember && p.followsACutoff(c.Sent) }).HTTP = 200
	}},
	{"policy: a rate limit holds", func(p *EditedRecord) {
		for i, c := range p.calls {
			if c.Who == limitedMember && c.HTTP == 429 {
				p.own(i).HTTP = 200
			}
		}
	}},
	{"batch: each transfer sees those before it", func(p *EditedRecord) {
		p.rule("transfer", func(c *Call) bool { return c.Ask.Amount == batchedRingAmount }, "declined", "insufficient_funds")
	}},
	{"batch: ordered debits of one account keep their order", func(p *EditedRecord) {
		p.rule("transfer", func(c *Call) bool { return c.Ask.Amount == fundedSalary && c.HTTP == 200 }, "declined", "insufficient_funds")
	}},
	{actsOneAfterAnother, func(p *EditedRecord) {
		p.rule("transfer", isOrdered(says("settled")), "declined", "insufficient_funds")
	}},
	{actsOneAfterAnother, func(p *EditedRecord) { p.rule("transfer", isOrdered(says("insufficient_funds")), "settled", "") }},
	{isPostedInOrder, (*EditedRecord).swapOrderedPostings},
	{firstUseOfAnIDWins, func(p *EditedRecord) {
		id := p.edit("transfer", isOrdered(status(409))).Ask.ID
		for i, c := range p.calls {
			if c.kind() == "transfer" && c.Ask.ID == id {
				p.own(i).Ask.Amount ^= 1 // The two requests exchange their amounts.
			}
		}
	}},
	{isDecidedTogether, (*EditedRecord).spreadAPayroll},
	{linearizable, func(p *EditedRecord) { p.edit("read", p.overlapsRingPayment).Got.Balance = ringAmount / 2 }},
	{"upkeep: a drained or evicted node serves no calls", func(p *EditedRecord) { p.cuts = []Cut{{To: never, Out: "b"}} }},
	{"machines: a replaced or removed machine serves nobody", func(p *EditedRecord) { p.edit("read", status(200)).Node += gone }},
	{"verify: it reports no corruption in an intact cluster", func(p *EditedRecord) { p.edit("verify", isAny).Got.Outcome = "unsound" }},
	{"verify: it says sound once the faults have ended", func(p *EditedRecord) {
		p.edit("verify", func(c *Call) bool { return c.Label == "last" }).Got.Outcome = "incomplete"
	}},
	{"restore: every backup can be restored", func(p *EditedRecord) { p.edit("restored restore", isAny).Got.Outcome = "failed" }},
	{"restore: it has all that was acknowledged before", func(p *EditedRecord) { p.restoredBackup().Sent = never - 1 }},
	{"restore: it has all that was acknowledged before", func(p *EditedRecord) { p.edit("restored lookup", p.isBackedUp).HTTP = 404 }},
	{"restore: it has nothing sent afterwards", func(p *EditedRecord) { p.restoredBackup().Answered = 1 }},
	{"restore: an ID keeps its outcome", func(p *EditedRecord) { p.edit("restored lookup", says("settled")).Got.Outcome = "declined" }},
	{"restore: an ID keeps its outcome", func(p *EditedRecord) { p.edit("restored transfer", p.isBackedUp).Got.Replayed = false }},
	{"restore: an ID keeps its outcome", func(p *EditedRecord) { p.edit("restored change", says("done")).Got.Outcome = "refused" }},
	{"restore: a transfer is wholly in or out", func(p *EditedRecord) {
		page := p.edit("restored feed", func(c *Call) bool {
			return c.Label == "afterwards" && len(c.Got.Postings) > 0 && !c.Got.Postings[0].Funding
		})
		page.Got.Postings = page.Got.Postings[1:]
	}},
	{"restore: the books add up", func(p *EditedRecord) { p.edit("restored read", status(200)).Got.Balance++ }},
	{"restore: accounts keep their owner, limit and status", func(p *EditedRecord) { p.edit("restored read", p.isInARing).Got.Limit++ }},
	{"restore: a feed cursor continues, or is refused if it is past the backup cut", func(p *EditedRecord) { p.edit("restored feed", p.isPastTheCut).HTTP = 200 }},
	{"restore: a statement's cursor is refused", func(p *EditedRecord) { p.edit("restored statement", isAny).HTTP = 200 }},
	{"restore: a lost ID can be used again", func(p *EditedRecord) { p.edit("restored transfer", p.isPastTheBackup).HTTP = 409 }},
	{"restore: a revoked certificate stays revoked", func(p *EditedRecord) {
		p.edit("restored read", func(c *Call) bool { return c.Who == revokedMember }).HTTP = 200
	}},
	{"restore: an old node cannot join", func(p *EditedRecord) { p.edit("restored intruder", isAny).Got.Outcome = "joined" }},
}
