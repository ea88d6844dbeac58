package main

// Tests the checker, by showing that each rule can fail. Each error is planted alone in a clean record, and must break
// the rule that is named with it. Concurrent calls can have more than one right answer, so each error is planted where
// the record allows only one.

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"
)

// EditedRecord is a copy of a record in which to plant an error, with the verdict on the original.
type EditedRecord struct {
	calls []*Call
	cuts  []Cut
	clean *Verdict
}

// noPlace ends the planting of an error, by a panic that plantIn catches. It is the kind of call that the record lacks.
type noPlace string

// edit finds a call that `fits`, searching from the middle of the record. It replaces the call with a copy that the
// caller may change, and returns that copy.
func (p *EditedRecord) edit(kind string, fits func(*Call) bool) *Call {
	for n := range p.calls {
		if i := (len(p.calls)/2 + n) % len(p.calls); p.calls[i].kind() == kind && fits(p.calls[i]) {
			return p.own(i)
		}
	}
	panic(noPlace(kind))
}

func (p *EditedRecord) editAll(kind string, fits func(*Call) bool, change func(*Call)) {
	for i, c := range p.calls {
		if c.kind() == kind && fits(c) {
			change(p.own(i))
		}
	}
}

func (p *EditedRecord) own(i int) *Call {
	c := *p.calls[i]
	c.Got.Postings, c.Got.Positions = slices.Clone(c.Got.Postings), slices.Clone(c.Got.Positions)
	c.Got.Entries, c.Details, p.calls[i] = slices.Clone(c.Got.Entries), c.Details.clone(), &c
	return &c
}

// rule changes an ID's outcome in all its answers. They then still agree, so a rule other than P2 has to catch the
// error.
func (p *EditedRecord) rule(kind string, fits func(*Call) bool, outcome, reason string) {
	id := p.edit(kind, fits).Ask.ID
	for i, c := range p.calls {
		if c.kind() == kind && c.Ask.ID == id && c.HTTP == 200 {
			c = p.own(i)
			c.Got.Outcome, c.Got.Reason = outcome, reason
		}
	}
}

const longAgo = "2001-01-01T00:00:00.000Z"

// redate gives a declined transfer another time wherever it is shown, so that its answers still agree.
func (p *EditedRecord) redate(id, text string) {
	for i, c := range p.calls {
		if c.Ask.ID == id && c.Got.Time != "" {
			p.own(i).Got.Time = text
		}
	}
}

// shiftAllTimes moves the time in every transfer's answer and lookup, so that their order stays right.
func (p *EditedRecord) shiftAllTimes(by time.Duration) {
	for i, c := range p.calls {
		if c.Got.Time != "" {
			shift(by)(p.own(i))
		}
	}
}

// spreadAPayroll gives each transfer in the answer to a payroll a time of its own.
func (p *EditedRecord) spreadAPayroll() {
	decided := map[int64]int{}
	for _, c := range p.clean.byKind["transfer"] {
		if c.Label == "batch" && c.HTTP == 200 && !c.Got.Replayed {
			decided[c.Sent]++
		}
	}
	sent := p.edit("transfer", func(c *Call) bool { return decided[c.Sent] == batchMax }).Sent
	for i, c := range p.calls {
		if c.Sent == sent {
			p.own(i).Got.Time = time.UnixMilli(millis(c.Got.Time) + int64(i)).UTC().Format(timeLayout)
		}
	}
}

// swapOrderedPostings exchanges the IDs of two successive salaries of an ordered payroll, so the balances stay right.
func (p *EditedRecord) swapOrderedPostings() {
	pair := func(c *Call) (first, second int) {
		last := map[Posting]int{}
		for i, it := range c.Got.Postings {
			like := Posting{Account: it.Account, Amount: it.Amount, Counterparty: it.Counterparty}
			if before, has := last[like]; has && isInSequence(it.Transfer) {
				return before, i
			}
			last[like] = i
		}
		return 0, 0
	}
	page := p.edit("feed", func(c *Call) bool { _, second := pair(c); return isLive(c) && second > 0 })
	first, second := pair(page)
	postings := page.Got.Postings
	postings[first].Transfer, postings[second].Transfer = postings[second].Transfer, postings[first].Transfer
}

// stallService promises service for two seconds around a settlement, and takes away that period's answers of one kind.
func (p *EditedRecord) stallService(kind string) {
	middle := p.edit("transfer", func(c *Call) bool { return isRingPayment(c) && !c.Got.Replayed }).Sent
	period := Cut{From: middle - int64(time.Second), To: middle + int64(time.Second), MustServe: "planted"}
	p.cuts = []Cut{period}
	for i, c := range p.calls {
		if c.Kind == kind && c.Sent > period.From && c.Answered < period.To {
			c = p.own(i)
			c.HTTP, c.Got = 0, Got{}
		}
	}
}

func (p *EditedRecord) showADeclineToItsPayee() {
	p.edit("lookup", func(c *Call) bool {
		return c.HTTP == 403 && p.fate(c) != nil && p.clean.owns(c.Who, p.fate(c).Ask.Credit)
	}).HTTP = 200
}

// hasATwin reports whether a funding with this transfer's ID was answered.
func (p *EditedRecord) hasATwin(c *Call) bool {
	return c.final() && p.clean.fates[key{false, c.Ask.ID}] != nil
}

// followsAKnownCutoff reports whether the answer has a `previous_balance`, and the record has the cut-off before it.
func (p *EditedRecord) followsAKnownCutoff(c *Call) bool {
	return len(c.Got.Positions) > 0 && !p.clean.isFromOlder(c) &&
		slices.ContainsFunc(p.clean.byKind["cutoff"], func(it *Call) bool { return it.HTTP == 200 && it.Got.Cutoff == c.Got.Cutoff-1 })
}

// plantIn returns an error if the record has no call on which to plant this one.
func (it Planting) plantIn(record *EditedRecord) (err error) {
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case noPlace:
			err = fmt.Errorf("the rule %q was not tested: the record has no %q call that suits its planted error", it.rule, cause)
		default:
			panic(cause)
		}
	}()
	it.plant(record)
	return nil
}

// plant plants each error that suits the kind of record in turn, and reports whether all were caught.
// If an error has no place in the record, the others are still tried, and the program then ends with status 2.
func plant(calls []*Call, cuts []Cut) bool {
	clean := judgeQuickly(calls, cuts)
	if len(clean.broken) > 0 {
		return clean.print()
	}
	for rule := range clean.judged {
		if !slices.ContainsFunc(slices.Concat(plantings, recoveryPlantings, scenarioPlantings, upgradePlantings, paymentPlantings, lostPaymentPlantings, capPlantings, historyPlantings, dayPlantings, promotionPlantings, messagePlantings), func(it Planting) bool { return it.rule == rule }) {
			fmt.Println("No error is planted for the rule", rule)
			return false
		}
	}
	plantings := plantings
	if len(clean.byKind["message"]) > 0 {
		plantings = messagePlantings
	} else if clean.judged[savedBlockIsKept] > 0 {
		plantings = promotionPlantings
	} else if len(clean.byKind["seal"]) > 0 {
		plantings = dayPlantings
	} else if clean.hasPayments && len(clean.byKind["recover"]) > 0 {
		plantings = lostPaymentPlantings
	} else if clean.controls != nil {
		plantings = capPlantings
	} else if clean.hasPayments {
		plantings = paymentPlantings
	} else if len(clean.byKind[reread+" feed"]) > 0 {
		plantings = historyPlantings
	} else if clean.isScenario {
		plantings = scenarioPlantings
	} else if len(clean.byKind["migrate"]) > 0 {
		plantings = upgradePlantings
	} else if clean.counts[lostAndAcknowledged] > 0 {
		plantings = recoveryPlantings
	}
	missed, turns := make([]bool, len(plantings)), make(chan struct{}, 3)
	var unplanted []error
	var all sync.WaitGroup
	for i, planting := range plantings {
		edited := &EditedRecord{slices.Clone(calls), cuts, clean}
		if err := planting.plantIn(edited); err != nil {
			unplanted = append(unplanted, err)
			continue
		}
		turns <- struct{}{}
		all.Go(func() {
			verdict := judgeQuickly(edited.calls, edited.cuts)
			if planting.rule == linearizable {
				verdict.judgeLinearizability()
			}
			missed[i] = verdict.misses[planting.rule] == 0
			fmt.Printf("planted, and caught: %-5v  %s\n", !missed[i], planting.rule)
			<-turns
		})
	}
	all.Wait()
	if slices.Contains(missed, true) {
		fmt.Println("The checker missed a planted error.")
		return false
	}
	if len(unplanted) > 0 {
		check(fmt.Errorf("%d of %d errors could not be planted. Make a longer run, or one on a less busy machine:\n%w",
			len(unplanted), len(plantings), errors.Join(unplanted...)))
	}
	fmt.Printf("All %d planted errors were caught.\n", len(plantings))
	return true
}

// posting returns a page of a feed and its first posting, whose transfer was sent after some cut-off had been answered.
func (p *EditedRecord) posting() (*Call, *Posting) {
	page := p.edit("feed", func(c *Call) bool {
		return isLive(c) && len(c.Got.Postings) > 1 && p.followsACutoff(p.clean.fateOf(c.Got.Postings[0]).sent)
	})
	return page, &page.Got.Postings[0]
}

// ringPosting returns a credit in a ring, to an account whose balance is zero after each lap.
func (p *EditedRecord) ringPosting() *Posting {
	isCredit := func(it Posting) bool { return it.Amount == ringAmount && p.clean.books[it.Account].opening == 0 }
	page := p.edit("feed", func(c *Call) bool { return isLive(c) && slices.ContainsFunc(c.Got.Postings, isCredit) })
	return &page.Got.Postings[slices.IndexFunc(page.Got.Postings, isCredit)]
}

func (p *EditedRecord) firstCutoff() *Call {
	return p.edit("cutoff", func(c *Call) bool { return p.clean.fates[key{false, c.Ask.ID}].Call == c })
}

func (p *EditedRecord) cutoffs(fits func(*Fate) bool) (numbers []int) {
	for _, c := range p.clean.byKind["cutoff"] {
		if f := p.clean.fates[key{false, c.Ask.ID}]; fits(f) {
			numbers = append(numbers, f.Got.Cutoff)
		}
	}
	return numbers
}

// restoredBackup returns a backup that was restored, and that finished while there was still traffic.
func (p *EditedRecord) restoredBackup() *Call {
	number := p.edit("restored transfer", func(c *Call) bool { return isRingPayment(c) && p.isPastTheBackup(c) }).Backup
	return p.edit("backup", func(c *Call) bool { return c.Backup == number })
}

func status(code int) func(*Call) bool { return func(c *Call) bool { return c.HTTP == code } }

func hasID(id string) func(*Call) bool { return func(c *Call) bool { return c.Ask.ID == id } }

func says(text string) func(*Call) bool {
	return func(c *Call) bool {
		return c.HTTP == 200 && slices.Contains([]string{c.Got.Outcome, c.Got.Reason, c.Got.Status}, text)
	}
}

func isOrdered(fits func(*Call) bool) func(*Call) bool {
	return func(c *Call) bool { return isInSequence(c.Ask.ID) && fits(c) }
}

func isAny(*Call) bool           { return true }
func isRingPayment(c *Call) bool { return c.Got.Outcome == "settled" && c.Ask.Amount == ringAmount }
func isLive(c *Call) bool        { return c.Label == "live" && c.HTTP == 200 }
func isPeriod(c *Call) bool      { return c.Ask.Through > 0 && len(c.Got.Postings) > 0 }
func isNewest(c *Call) bool      { return c.Ask.Through == 0 && len(c.Got.Postings) > 1 }
func isOfTheSink(c *Call) bool   { return c.Got.Balance>>55 == 1 }
func isOrder(it Entry) bool      { return it.ID != "" && !it.subject().isTransfer }
func logsAnOrder(c *Call) bool {
	return len(c.Got.Entries) > 1 && slices.ContainsFunc(c.Got.Entries, isOrder)
}

func (p *EditedRecord) fate(c *Call) *Fate { return p.clean.fates[key{true, c.Ask.ID}] }

// isRepeat reports whether the call is a retry of a settled transfer, sent after the first answer.
func (p *EditedRecord) isRepeat(c *Call) bool {
	return c.Got.Outcome == "settled" && c.Sent > p.fate(c).acked
}

// isPassedOn reports whether the call paid an account in a ring, which then paid the same money to the next account.
func (p *EditedRecord) isPassedOn(c *Call) bool {
	return isRingPayment(c) && p.clean.books[c.Ask.Credit].opening == 0
}

// refillsAtOnce reports whether a huge credit was sent within a millisecond of the answer to the debit that made room for it.
func (p *EditedRecord) refillsAtOnce(c *Call) bool {
	if c.Got.Outcome != "settled" || c.Ask.Amount < 1<<62 || p.clean.books[c.Ask.Credit].opening != 0 {
		return false
	}
	f, credit := p.fate(c), p.clean.books[c.Ask.Credit]
	return !atMost(credit.highest(f.sent-1e6, f.sent), 1<<62) && atMost(credit.highest(f.sent, f.sent), 1<<62)
}

func (p *EditedRecord) isInARing(c *Call) bool {
	return c.HTTP == 200 && p.clean.books[c.Ask.Account].opening == ringAmount
}

func (p *EditedRecord) followsACutoff(sent int64) bool {
	return len(p.cutoffs(func(f *Fate) bool { return f.acked < sent })) > 0
}

// followsAClosing reports whether a credit was first sent after the closing of its account was acknowledged.
func (p *EditedRecord) followsAClosing(c *Call) bool {
	return c.Got.Reason == "account_closed" && slices.ContainsFunc(p.clean.byKind["change"], func(it *Call) bool {
		closed := it.Ask.Action == "close" && it.Got.Outcome == "done"
		return closed && it.Ask.Account == c.Ask.Credit && it.Answered < p.fate(c).sent
	})
}

// isExact reports whether a read during the traffic had only one right answer.
func (p *EditedRecord) isExact(c *Call) bool {
	book := p.clean.books[c.Ask.Account]
	isJudged := c.HTTP == 200 && c.Label == "" && c.Who != revokedMember
	return isJudged && book.lowest(c.Sent, c.Answered).Cmp(book.highest(c.Sent, c.Answered)) == 0
}

// overlapsRingPayment reports whether a read in a ring had two right answers, which are zero and the whole amount. A balance
// between those is within the bounds, so only the linearizability check can reject it.
func (p *EditedRecord) overlapsRingPayment(c *Call) bool {
	book := p.clean.books[c.Ask.Account]
	return c.HTTP == 200 && c.Got.Balance == ringAmount && book.lowest(c.Sent, c.Answered).Sign() == 0
}

func (p *EditedRecord) isBackedUp(c *Call) bool {
	return c.HTTP == 200 && p.fate(c).acked < p.clean.backup(c.Backup).Sent
}

func (p *EditedRecord) isPastTheBackup(c *Call) bool {
	return p.fate(c).sent > p.clean.backup(c.Backup).Answered
}

// isPastTheCut reports whether a refused cursor follows a posting that the backup cannot contain.
func (p *EditedRecord) isPastTheCut(c *Call) bool {
	isLater := func(it Posting) bool { return p.clean.fateOf(it).sent > p.clean.backup(c.Backup).Answered }
	return c.Got.Reason == "cursor_lost" && slices.ContainsFunc(p.clean.livePages(c.Who), func(page *Call) bool {
		return page.Got.Next == c.Ask.Cursor && slices.ContainsFunc(page.Got.Postings, isLater)
	})
}
