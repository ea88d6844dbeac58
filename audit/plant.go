package main

// Shows that the checker can fail. Each error is planted alone in a clean record, and must break the rule named.

import (
	"fmt"
	"math"
	"slices"
	"sync"
)

// Plot is a copy of a record, with the verdict on the original.
type Plot struct {
	calls []*Call
	cuts  []Cut
	clean *Verdict
}

// edit returns a private copy of a fitting call, from the middle of the record if it can.
func (p *Plot) edit(kind string, fits func(*Call) bool) *Call {
	for n := range p.calls {
		if i := (len(p.calls)/2 + n) % len(p.calls); p.calls[i].kind() == kind && fits(p.calls[i]) {
			return p.own(i)
		}
	}
	panic("the record has no " + kind + " to plant this on")
}

func (p *Plot) own(i int) *Call {
	c := *p.calls[i]
	c.Got.Postings, c.Got.Positions = slices.Clone(c.Got.Postings), slices.Clone(c.Got.Positions)
	c.Got.Entries, p.calls[i] = slices.Clone(c.Got.Entries), &c
	return &c
}

// rule changes an ID's outcome in every answer, so that P2 alone cannot tell.
func (p *Plot) rule(kind string, fits func(*Call) bool, outcome, reason string) {
	id := p.edit(kind, fits).Ask.ID
	for i, c := range p.calls {
		if c.kind() == kind && c.Ask.ID == id && c.HTTP == 200 {
			c = p.own(i)
			c.Got.Outcome, c.Got.Reason = outcome, reason
		}
	}
}

// posting returns a page of a feed, and its first posting.
func (p *Plot) posting() (*Call, *Posting) {
	page := p.edit("feed", func(c *Call) bool { return c.Label == "live" && len(c.Got.Postings) > 1 })
	return page, &page.Got.Postings[0]
}

func (p *Plot) isExact(c *Call) bool {
	book := p.clean.books[c.Ask.Account]
	return c.HTTP == 200 && book.lowest(c.Sent, c.Answered).Cmp(book.highest(c.Sent, c.Answered)) == 0
}

func status(code int) func(*Call) bool { return func(c *Call) bool { return c.HTTP == code } }

func says(text string) func(*Call) bool {
	return func(c *Call) bool {
		return c.HTTP == 200 && slices.Contains([]string{c.Got.Outcome, c.Got.Reason, c.Got.Status}, text)
	}
}

func isBaton(c *Call) bool  { return c.Got.Outcome == "settled" && c.Ask.Amount == baton }
func isRepeat(c *Call) bool { return c.Got.Replayed && c.Got.Outcome == "settled" }
func isPeriod(c *Call) bool { return c.Ask.Through > 0 && len(c.Got.Postings) > 0 }
func isNewest(c *Call) bool { return c.Ask.Through == 0 && len(c.Got.Postings) > 1 }

var plantings = []struct {
	rule  string
	plant func(*Plot)
}{
	{"API: an answer has its status and its fields", func(p *Plot) { p.edit("read", status(429)).RetryAfter = "" }},
	{"API: a malformed transfer is invalid", func(p *Plot) { p.edit("transfer", status(400)).HTTP = 200 }},
	{"API: a decline's reason is true", func(p *Plot) { p.rule("transfer", isBaton, "declined", "account_blocked") }},
	{"API: a decline's reason is true", func(p *Plot) { p.rule("transfer", isBaton, "declined", "overflow") }},
	{"P1: nothing acknowledged is done anew", func(p *Plot) {
		p.edit("transfer", func(c *Call) bool { return isRepeat(c) && isBaton(c) }).Got.Replayed = false
	}},
	{"P1, P3: every node ends with the exact balances", func(p *Plot) {
		p.edit("read", func(c *Call) bool { return c.Label == "last" && c.HTTP == 200 }).Got.Balance++
	}},
	{"P2: a retry gets the first outcome", func(p *Plot) { p.edit("transfer", isRepeat).Got.Outcome = "declined" }},
	{"P2: a retry gets the first outcome", func(p *Plot) { p.edit("transfer", status(409)).HTTP = 200 }},
	{"P2: a retry gets the first outcome", func(p *Plot) { p.edit("change", says("done")).Got.Outcome = "refused" }},
	{"P2: a conflict is true", func(p *Plot) { p.edit("transfer", isRepeat).HTTP = 409 }},
	{"P3: no balance passes its limit", func(p *Plot) { p.edit("read", says("open")).Got.Balance = -math.MaxInt64 - 1 }},
	{"P3: no balance passes its limit", func(p *Plot) { p.rule("transfer", isBaton, "declined", "insufficient_funds") }},
	{"P3: a cut-off adds up to zero", func(p *Plot) { p.firstCutoff().Got.Issuer += "0" }},
	{"P4: a read reflects all that was acknowledged", func(p *Plot) { p.edit("read", p.isExact).Got.Balance-- }},
	{"P4: a read never goes back in time", func(p *Plot) {
		p.edit("read", func(c *Call) bool { return c.Got.Balance>>55 == 1 }).Got.Balance = 1 << 55
	}},
	{"P5: one site serves during a cut", func(p *Plot) { p.cuts = []Cut{{To: never, Site: "any"}} }},
	{"P6: no false decline", func(p *Plot) { p.rule("transfer", isBaton, "declined", "insufficient_funds") }},
	{"P7: every ID gets a final answer", func(p *Plot) { c := p.edit("transfer", isBaton); c.Ask.ID, c.HTTP = "", 0 }},
	{"P7: every node serves at the end", func(p *Plot) {
		p.edit("read", func(c *Call) bool { return c.Label == "last" && c.HTTP == 200 }).HTTP = 503
	}},
	{"access: a stranger is forbidden", func(p *Plot) { p.edit("transfer", status(403)).HTTP = 200 }},
	{"access: a stranger is forbidden", func(p *Plot) { p.edit("lookup", status(403)).HTTP = 200 }},
	{"access: an owner is served", func(p *Plot) { p.edit("transfer", isRepeat).HTTP = 403 }},
	{"lookup: it finds all that was acknowledged", func(p *Plot) {
		p.edit("lookup", func(c *Call) bool { return c.Got.Amount == baton }).HTTP = 404
	}},
	{"lookup: it tells the truth", func(p *Plot) { p.edit("lookup", says("declined")).Got.Outcome = "settled" }},
	{"feed: no gap", func(p *Plot) { page, _ := p.posting(); page.Got.Postings = page.Got.Postings[1:] }},
	{"feed: no repeat", func(p *Plot) { page, first := p.posting(); page.Got.Postings[1] = *first }},
	{"feed: a posting is true", func(p *Plot) { _, it := p.posting(); it.Counterparty++ }},
	{"feed: balances run on", func(p *Plot) { _, it := p.posting(); it.Balance-- }},
	{"feed: complete_through is true", func(p *Plot) { page, it := p.posting(); page.Got.CompleteThrough = it.Cutoff + 9 }},
	{"feed: every reader gets the same", func(p *Plot) { _, it := p.posting(); it.Cutoff++ }},
	{"statement: a period is exact", func(p *Plot) { p.edit("statement", isPeriod).Got.Opening-- }},
	{"statement: it agrees with the feed", func(p *Plot) { p.edit("statement", isNewest).Got.Postings[1].Amount++ }},
	{"statement: it has all that was acknowledged", func(p *Plot) { p.edit("statement", isNewest).Got.Postings = nil }},
	{"cut-off: it holds all that was acknowledged before", func(p *Plot) { _, it := p.posting(); it.Cutoff += 9 }},
	{"cut-off: it holds nothing sent afterwards", func(p *Plot) { _, it := p.posting(); it.Cutoff = 1 }},
	{"cut-off: a transfer is wholly in or out", func(p *Plot) { p.batonPosting().Cutoff++ }},
	{"cut-off: a debit is in only with the credits that it spent", func(p *Plot) { p.batonPosting().Cutoff = never }},
	{"cut-off: postings add up to the position", func(p *Plot) { p.batonPosting().Cutoff++ }},
	{"cut-off: it holds the right openings", func(p *Plot) {
		p.edit("open", func(c *Call) bool { return c.HTTP == 200 && c.Ask.Opening > 0 }).Answered = 1
	}},
	{"cut-off: it never changes", func(p *Plot) { p.edit("positions", status(200)).Got.Positions[0].Balance += "0" }},
	{"change: only open accounts move money", func(p *Plot) { p.rule("transfer", says("account_closed"), "settled", "") }},
	{"change: a read shows the terms in force", func(p *Plot) { p.edit("read", says("closed")).Got.Status = "blocked" }},
	{"change: a frozen balance stands still", func(p *Plot) { p.edit("read", says("closed")).Got.Balance++ }},
	{"change: a closed account is empty", func(p *Plot) { p.edit("read", says("closed")).Got.Balance++ }},
	{"change: its outcome is true", func(p *Plot) { p.rule("change", says("account_blocked"), "done", "") }},
	{"audit log: it has each order once", func(p *Plot) {
		entries := p.edit("log", status(200)).Got.Entries
		entries[slices.IndexFunc(entries, func(it Entry) bool { return it.ID != "" })].ID = ""
	}},
	{"audit log: it is whole and in order", func(p *Plot) { slices.Reverse(p.edit("log", status(200)).Got.Entries) }},
	{"policy: a revoked certificate is not served", func(p *Plot) {
		p.edit("read", func(c *Call) bool { return c.Who == revokedMember }).HTTP = 200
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
		page := p.edit("restored feed", func(c *Call) bool { return c.Label == "afterwards" && len(c.Got.Postings) > 9 })
		page.Got.Postings = page.Got.Postings[9:]
	}},
	{"restore: the books add up", func(p *Plot) { p.edit("restored read", status(200)).Got.Balance++ }},
	{"restore: accounts keep their terms", func(p *Plot) { p.edit("restored read", says("open")).Got.Limit++ }},
	{"restore: a cursor goes on, or is refused if it is past the cut", func(p *Plot) {
		p.edit("restored feed", func(c *Call) bool { return c.Got.Reason == "cursor_lost" }).HTTP = 200
	}},
	{"restore: a revocation stands", func(p *Plot) {
		p.edit("restored read", func(c *Call) bool { return c.Who == revokedMember }).HTTP = 200
	}},
	{"restore: an old node cannot join", func(p *Plot) { p.edit("restored intruder", isAny).Got.Outcome = "joined" }},
}

func isAny(*Call) bool { return true }

// meetsTheBaton is whether a read in a relay had two right answers. Any between them is within the bounds of P4.
func (p *Plot) meetsTheBaton(c *Call) bool {
	book := p.clean.books[c.Ask.Account]
	return c.HTTP == 200 && c.Got.Balance == baton && book.lowest(c.Sent, c.Answered).Sign() == 0
}

func (p *Plot) restoredBackup() *Call {
	number := p.edit("restored restore", isAny).Backup
	return p.edit("backup", func(c *Call) bool { return c.Backup == number })
}

func (p *Plot) isBackedUp(c *Call) bool {
	return c.HTTP == 200 && p.clean.fates[key{true, c.Ask.ID}].acked < p.clean.backup(c.Backup).Sent
}

func (p *Plot) firstCutoff() *Call {
	return p.edit("cutoff", func(c *Call) bool { return p.clean.fates[key{false, c.Ask.ID}].Call == c })
}

// batonPosting returns a credit in a relay.
func (p *Plot) batonPosting() *Posting {
	isCredit := func(it Posting) bool { return it.Amount == baton }
	page := p.edit("feed", func(c *Call) bool { return c.Label == "live" && slices.ContainsFunc(c.Got.Postings, isCredit) })
	return &page.Got.Postings[slices.IndexFunc(page.Got.Postings, isCredit)]
}

func plant(calls []*Call, cuts []Cut) bool {
	clean := judgeQuickly(calls, cuts)
	if len(clean.broken) > 0 {
		return clean.print()
	}
	caught, turns := make([]bool, len(plantings)), make(chan struct{}, 3)
	var all sync.WaitGroup
	for i, planting := range plantings {
		turns <- struct{}{}
		plot := &Plot{slices.Clone(calls), cuts, clean}
		planting.plant(plot)
		all.Go(func() {
			verdict := judgeQuickly(plot.calls, plot.cuts)
			if planting.rule == linearizable {
				verdict.judgeLinearizability()
			}
			caught[i] = verdict.misses[planting.rule] > 0
			fmt.Printf("planted, and caught: %-5v  %s\n", caught[i], planting.rule)
			<-turns
		})
	}
	all.Wait()
	if slices.Contains(caught, false) {
		fmt.Println("The checker missed a planted error.")
		return false
	}
	fmt.Printf("All %d planted errors were caught.\n", len(plantings))
	return true
}
