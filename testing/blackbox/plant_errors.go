package main

// The errors that are planted, each beside the rule that must catch it.

import (
	"math"
	"slices"
)

type Planting struct {
	rule  string
	plant func(*Plot)
}

var plantings = []Planting{
	{"API: an answer has its status and its fields", func(p *Plot) { p.edit("read", status(429)).RetryAfter = "" }},
	{"API: a malformed transfer is invalid", func(p *Plot) { p.edit("transfer", status(400)).HTTP = 200 }},
	{"API: a decline's reason is true", func(p *Plot) { p.rule("transfer", isBaton, "declined", "account_blocked") }},
	{"API: a decline's reason is true", func(p *Plot) { p.rule("transfer", isBaton, "declined", "overflow") }},
	{"P1: nothing acknowledged is done anew", func(p *Plot) {
		p.edit("transfer", func(c *Call) bool { return p.isRepeat(c) && isBaton(c) }).Got.Replayed = false
	}},
	{"P1, P3: every node ends with the exact balances", func(p *Plot) {
		p.edit("read", func(c *Call) bool { return c.Label == "last" && c.HTTP == 200 }).Got.Balance++
	}},
	{"P2: a retry gets the first outcome", func(p *Plot) { p.edit("transfer", p.isRepeat).Got.Outcome = "declined" }},
	{"P2: a retry gets the first outcome", func(p *Plot) { p.edit("transfer", status(409)).HTTP = 200 }},
	{"P2: a retry gets the first outcome", func(p *Plot) { p.edit("change", says("done")).Got.Outcome = "refused" }},
	{"P2: a conflict is true", func(p *Plot) { p.edit("transfer", p.isRepeat).HTTP = 409 }},
	{"P3: no balance passes its limit", func(p *Plot) { p.edit("read", p.isExact).Got.Balance = -math.MaxInt64 - 1 }},
	{"P3: no balance passes its limit", func(p *Plot) { p.rule("transfer", p.isPassedOn, "declined", "insufficient_funds") }},
	{"P3: a cut-off adds up to zero", func(p *Plot) { p.firstCutoff().Got.Issuer += "0" }},
	{"P4: a read reflects all that was acknowledged", func(p *Plot) { p.edit("read", p.isExact).Got.Balance-- }},
	{"P4: a read never goes back in time", func(p *Plot) {
		earlier := p.edit("read", func(c *Call) bool { return isOfTheSink(c) && c.Label == "" })
		later := p.edit("read", func(c *Call) bool { return isOfTheSink(c) && c.Sent > earlier.Answered })
		later.Got.Balance = earlier.Got.Balance - 1
	}},
	{"P5: one site serves during a cut", func(p *Plot) { p.cuts = []Cut{{To: never, Site: "any"}} }},
	{"P6: no false decline", func(p *Plot) { p.rule("transfer", isBaton, "declined", "insufficient_funds") }},
	{"P7: every ID gets a final answer", func(p *Plot) { c := p.edit("transfer", isBaton); c.Ask.ID, c.HTTP = "", 0 }},
	{"P7: every node serves at the end", func(p *Plot) {
		p.edit("read", func(c *Call) bool { return c.Label == "last" && c.HTTP == 200 }).HTTP = 503
	}},
	{"access: a stranger is forbidden", func(p *Plot) { p.edit("transfer", status(403)).HTTP = 200 }},
	{"access: a stranger is forbidden", func(p *Plot) { p.edit("lookup", status(403)).HTTP = 200 }},
	{"access: an owner is served", func(p *Plot) { p.edit("transfer", p.isRepeat).HTTP = 403 }},
	{"lookup: it finds all that was acknowledged", func(p *Plot) {
		p.edit("lookup", func(c *Call) bool { return c.Got.Amount == baton }).HTTP = 404
	}},
	{"lookup: it tells the truth", func(p *Plot) { p.edit("lookup", says("declined")).Got.Outcome = "settled" }},
	{"feed: no gap", func(p *Plot) { page, _ := p.posting(); page.Got.Postings = page.Got.Postings[1:] }},
	{"feed: no gap", func(p *Plot) {
		p.edit("feed", func(c *Call) bool { return c.Label == "stream" && len(c.Got.Postings) > 0 }).Got.Postings = nil
	}},
	{"feed: no repeat", func(p *Plot) { page, first := p.posting(); page.Got.Postings[1] = *first }},
	{"feed: a posting is true", func(p *Plot) { _, it := p.posting(); it.Counterparty++ }},
	{"feed: balances run on", func(p *Plot) { _, it := p.posting(); it.Balance-- }},
	{"feed: complete_through is true", func(p *Plot) {
		page, it := p.posting()
		before := p.edit("feed", func(c *Call) bool { return isLive(c) && c.Got.Next == page.Ask.Cursor && c.Who == page.Who })
		before.Got.CompleteThrough = it.Cutoff
	}},
	{"feed: every reader gets the same", func(p *Plot) { _, it := p.posting(); it.Cutoff++ }},
	{"statement: a period is exact", func(p *Plot) { p.edit("statement", isPeriod).Got.Opening-- }},
	{"statement: it agrees with the feed", func(p *Plot) { p.edit("statement", isNewest).Got.Postings[1].Amount++ }},
	{"statement: it has all that was acknowledged", func(p *Plot) { p.edit("statement", isNewest).Got.Postings = nil }},
	{"cut-off: it holds all that was acknowledged before", func(p *Plot) {
		_, it := p.posting()
		it.Cutoff = slices.Min(p.cutoffs(func(f *Fate) bool { return f.sent > p.clean.fateOf(*it).acked })) + 1
	}},
	{"cut-off: it holds nothing sent afterwards", func(p *Plot) {
		_, it := p.posting()
		it.Cutoff = slices.Max(p.cutoffs(func(f *Fate) bool { return f.acked < p.clean.fateOf(*it).sent }))
	}},
	{"cut-off: a transfer is wholly in or out", func(p *Plot) { p.batonPosting().Cutoff++ }},
	{"cut-off: a debit is in only with the credits that it spent", func(p *Plot) { p.batonPosting().Cutoff = never }},
	{"cut-off: postings add up to the position", func(p *Plot) { p.batonPosting().Cutoff++ }},
	{"cut-off: it holds the right openings", func(p *Plot) {
		p.edit("open", func(c *Call) bool { return c.HTTP == 200 && c.Ask.Opening > 0 && p.followsACutoff(c.Sent) }).Answered = 1
	}},
	{"cut-off: it never changes", func(p *Plot) {
		p.edit("positions", func(c *Call) bool { return len(c.Got.Positions) > 0 }).Got.Positions[0].Balance += "0"
	}},
	{"change: only open accounts move money", func(p *Plot) { p.rule("transfer", p.followsAClosing, "settled", "") }},
	{"change: a read shows the terms in force", func(p *Plot) { p.edit("read", says("closed")).Got.Status = "blocked" }},
	{"change: a frozen balance stands still", func(p *Plot) { p.edit("read", says("closed")).Got.Balance++ }},
	{"change: a closed account is empty", func(p *Plot) { p.edit("read", says("closed")).Got.Balance++ }},
	{"change: its outcome is true", func(p *Plot) { p.rule("change", says("account_blocked"), "done", "") }},
	{"audit log: it has each order once", func(p *Plot) {
		entries := p.edit("log", logsAnOrder).Got.Entries
		entries[slices.IndexFunc(entries, isOrder)].ID = ""
	}},
	{"audit log: it is whole and in order", func(p *Plot) { slices.Reverse(p.edit("log", logsAnOrder).Got.Entries) }},
	{"policy: every node takes it", func(p *Plot) { p.edit("policy", isAny).HTTP = 503 }},
	{"policy: a revoked certificate is not served", func(p *Plot) {
		p.edit("read", func(c *Call) bool { return c.Who == revokedMember && p.followsACutoff(c.Sent) }).HTTP = 200
	}},
	{"policy: a rate limit holds", func(p *Plot) {
		for i, c := range p.calls {
			if c.Who == limitedMember && c.HTTP == 429 {
				p.own(i).HTTP = 200
			}
		}
	}},
	{"batch: each transfer sees those before it", func(p *Plot) {
		p.rule("transfer", func(c *Call) bool { return c.Ask.Amount == batchedBaton }, "declined", "insufficient_funds")
	}},
	{linearizable, func(p *Plot) { p.edit("read", p.meetsTheBaton).Got.Balance = baton / 2 }},
	{"upkeep: what is drained or evicted takes no calls", func(p *Plot) { p.cuts = []Cut{{To: never, Out: "b"}} }},
	{"machines: one that has gone serves nobody", func(p *Plot) { p.edit("read", status(200)).Node += gone }},
	{"verify: it finds no fault in a sound cluster", func(p *Plot) { p.edit("verify", isAny).Got.Outcome = "unsound" }},
	{"verify: a calm cluster is proved sound", func(p *Plot) {
		p.edit("verify", func(c *Call) bool { return c.Label == "last" }).Got.Outcome = "incomplete"
	}},
	{"restore: every backup can be restored", func(p *Plot) { p.edit("restored restore", isAny).Got.Outcome = "failed" }},
	{"restore: it has all that was acknowledged before", func(p *Plot) { p.restoredBackup().Sent = never - 1 }},
	{"restore: it has all that was acknowledged before", func(p *Plot) { p.edit("restored lookup", p.isBackedUp).HTTP = 404 }},
	{"restore: it has nothing sent afterwards", func(p *Plot) { p.restoredBackup().Answered = 1 }},
	{"restore: an ID keeps its outcome", func(p *Plot) { p.edit("restored lookup", says("settled")).Got.Outcome = "declined" }},
	{"restore: an ID keeps its outcome", func(p *Plot) { p.edit("restored transfer", p.isBackedUp).Got.Replayed = false }},
	{"restore: an ID keeps its outcome", func(p *Plot) { p.edit("restored change", says("done")).Got.Outcome = "refused" }},
	{"restore: a transfer is wholly in or out", func(p *Plot) {
		page := p.edit("restored feed", func(c *Call) bool {
			return c.Label == "afterwards" && len(c.Got.Postings) > 0 && !c.Got.Postings[0].Funding
		})
		page.Got.Postings = page.Got.Postings[1:]
	}},
	{"restore: the books add up", func(p *Plot) { p.edit("restored read", status(200)).Got.Balance++ }},
	{"restore: accounts keep their terms", func(p *Plot) { p.edit("restored read", p.isInARelay).Got.Limit++ }},
	{"restore: a cursor goes on, or is refused if it is past the cut", func(p *Plot) { p.edit("restored feed", p.isPastTheCut).HTTP = 200 }},
	{"restore: a statement's cursor is refused", func(p *Plot) { p.edit("restored statement", isAny).HTTP = 200 }},
	{"restore: a lost ID is free", func(p *Plot) { p.edit("restored transfer", p.isPastTheBackup).HTTP = 409 }},
	{"restore: a revocation stands", func(p *Plot) {
		p.edit("restored read", func(c *Call) bool { return c.Who == revokedMember }).HTTP = 200
	}},
	{"restore: an old node cannot join", func(p *Plot) { p.edit("restored intruder", isAny).Got.Outcome = "joined" }},
}
