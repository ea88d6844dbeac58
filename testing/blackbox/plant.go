package main

// Shows that the checker can fail. Each error is planted alone in a clean record, and must break the rule named.
// A call that meets another has two right answers, so each error goes where the record leaves only one.

import (
	"fmt"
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

// plant uses the errors of recoveries on a record in which a recovery lost something, and the others on any other.
func plant(calls []*Call, cuts []Cut) bool {
	clean := judgeQuickly(calls, cuts)
	if len(clean.broken) > 0 {
		return clean.print()
	}
	for rule := range clean.judged {
		if !slices.ContainsFunc(slices.Concat(plantings, recoveryPlantings), func(it Planting) bool { return it.rule == rule }) {
			fmt.Println("No error is planted for the rule", rule)
			return false
		}
	}
	plantings := plantings
	if clean.counts[lostAndAcknowledged] > 0 {
		plantings = recoveryPlantings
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

// posting returns a page of a feed, and its first posting, whose transfer lies between two cut-offs.
func (p *Plot) posting() (*Call, *Posting) {
	page := p.edit("feed", func(c *Call) bool {
		return isLive(c) && len(c.Got.Postings) > 1 && p.followsACutoff(p.clean.fateOf(c.Got.Postings[0]).sent)
	})
	return page, &page.Got.Postings[0]
}

// batonPosting returns a credit in a relay, to an account that ends empty.
func (p *Plot) batonPosting() *Posting {
	isCredit := func(it Posting) bool { return it.Amount == baton && p.clean.books[it.Account].opening == 0 }
	page := p.edit("feed", func(c *Call) bool { return isLive(c) && slices.ContainsFunc(c.Got.Postings, isCredit) })
	return &page.Got.Postings[slices.IndexFunc(page.Got.Postings, isCredit)]
}

func (p *Plot) firstCutoff() *Call {
	return p.edit("cutoff", func(c *Call) bool { return p.clean.fates[key{false, c.Ask.ID}].Call == c })
}

func (p *Plot) cutoffs(fits func(*Fate) bool) (numbers []int) {
	for _, c := range p.clean.byKind["cutoff"] {
		if f := p.clean.fates[key{false, c.Ask.ID}]; fits(f) {
			numbers = append(numbers, f.Got.Cutoff)
		}
	}
	return numbers
}

// restoredBackup returns one that ended while there was still traffic.
func (p *Plot) restoredBackup() *Call {
	number := p.edit("restored transfer", func(c *Call) bool { return isBaton(c) && p.isPastTheBackup(c) }).Backup
	return p.edit("backup", func(c *Call) bool { return c.Backup == number })
}

func status(code int) func(*Call) bool { return func(c *Call) bool { return c.HTTP == code } }

func says(text string) func(*Call) bool {
	return func(c *Call) bool {
		return c.HTTP == 200 && slices.Contains([]string{c.Got.Outcome, c.Got.Reason, c.Got.Status}, text)
	}
}

func isAny(*Call) bool         { return true }
func isBaton(c *Call) bool     { return c.Got.Outcome == "settled" && c.Ask.Amount == baton }
func isLive(c *Call) bool      { return c.Label == "live" && c.HTTP == 200 }
func isPeriod(c *Call) bool    { return c.Ask.Through > 0 && len(c.Got.Postings) > 0 }
func isNewest(c *Call) bool    { return c.Ask.Through == 0 && len(c.Got.Postings) > 1 }
func isOfTheSink(c *Call) bool { return c.Got.Balance>>55 == 1 }
func isOrder(it Entry) bool    { return it.ID != "" }
func logsAnOrder(c *Call) bool {
	return len(c.Got.Entries) > 1 && slices.ContainsFunc(c.Got.Entries, isOrder)
}

func (p *Plot) fate(c *Call) *Fate { return p.clean.fates[key{true, c.Ask.ID}] }

// isRepeat is whether a settled transfer was sent again after its first answer.
func (p *Plot) isRepeat(c *Call) bool { return c.Got.Outcome == "settled" && c.Sent > p.fate(c).acked }

// isPassedOn is whether a baton went to an account that then paid it to the next.
func (p *Plot) isPassedOn(c *Call) bool {
	return isBaton(c) && p.clean.books[c.Ask.Credit].opening == 0
}

func (p *Plot) isInARelay(c *Call) bool {
	return c.HTTP == 200 && p.clean.books[c.Ask.Account].opening == baton
}

func (p *Plot) followsACutoff(sent int64) bool {
	return len(p.cutoffs(func(f *Fate) bool { return f.acked < sent })) > 0
}

// followsAClosing is whether a credit was first sent after its account's closing was acknowledged.
func (p *Plot) followsAClosing(c *Call) bool {
	return c.Got.Reason == "account_closed" && slices.ContainsFunc(p.clean.byKind["change"], func(it *Call) bool {
		closed := it.Ask.Action == "close" && it.Got.Outcome == "done"
		return closed && it.Ask.Account == c.Ask.Credit && it.Answered < p.fate(c).sent
	})
}

// isExact is whether a read amid the traffic had one right answer.
func (p *Plot) isExact(c *Call) bool {
	book := p.clean.books[c.Ask.Account]
	isJudged := c.HTTP == 200 && c.Label == "" && c.Who != revokedMember
	return isJudged && book.lowest(c.Sent, c.Answered).Cmp(book.highest(c.Sent, c.Answered)) == 0
}

// meetsTheBaton is whether a read in a relay had two right answers. Any between them is within the bounds of P4.
func (p *Plot) meetsTheBaton(c *Call) bool {
	book := p.clean.books[c.Ask.Account]
	return c.HTTP == 200 && c.Got.Balance == baton && book.lowest(c.Sent, c.Answered).Sign() == 0
}

func (p *Plot) isBackedUp(c *Call) bool {
	return c.HTTP == 200 && p.fate(c).acked < p.clean.backup(c.Backup).Sent
}

func (p *Plot) isPastTheBackup(c *Call) bool {
	return p.fate(c).sent > p.clean.backup(c.Backup).Answered
}

// isPastTheCut is whether a cursor follows a posting that the backup cannot hold.
func (p *Plot) isPastTheCut(c *Call) bool {
	isLater := func(it Posting) bool { return p.clean.fateOf(it).sent > p.clean.backup(c.Backup).Answered }
	return c.Got.Reason == "cursor_lost" && slices.ContainsFunc(p.clean.livePages(c.Who), func(page *Call) bool {
		return page.Got.Next == c.Ask.Cursor && slices.ContainsFunc(page.Got.Postings, isLater)
	})
}
