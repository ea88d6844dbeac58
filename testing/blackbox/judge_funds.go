package main

// The rules on the money that the steps of payments move and hold: in reads, declines, feeds and cut-offs.

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
)

const (
	heldIsSpent       = "P3, P8: at no settlement time do an account's debits and holds exceed its credits and its limit"
	fundsAreFresh     = "P4: a read or a position shows the balance, the held and the available funds of some moment"
	noFalseDecline    = "P6: no step is declined for funds that the account certainly had"
	legsSettleAsOne   = "P12: the feeds have every leg of a settled step once, and no other posting"
	legsShareACutoff  = "P12: a step is in one cut-off"
	partiesAreTold    = "feed: both parties get one notice when a hold opens, and when it ends without a posting"
	balancesRun       = "feed: the running balances are right"
	cutoffHasItsSteps = "cut-off: it has the steps that were acknowledged before it, and none that was sent after it"
	totalsAddUp       = "cut-off: a member's balance, held funds, debits and credits add up"
	declinesAreListed = "declines: a member's list has each of its declined steps once"
)

// legs returns what a step would move, or hold.
func (s *TakenStep) legs() []Leg {
	p := s.of
	if s.Kind == "return" {
		return []Leg{{p.ask.Credit, p.ask.Debit, s.Amount}}
	}
	return append([]Leg{{p.ask.Debit, p.ask.Credit, s.Amount}}, p.terms.Linked...)
}

func (s *TakenStep) total() (sum int64) {
	for _, leg := range s.legs() {
		sum += leg.Amount
	}
	return sum
}

// Funds is a balance and the held part of it, or a change of those.
type Funds struct{ balance, held int64 }

func (f Funds) plus(other Funds) Funds { return Funds{f.balance + other.balance, f.held + other.held} }

// changes returns what a step does to each account.
func (s *TakenStep) changes() map[uint64]Funds {
	changes, payer := map[uint64]Funds{}, s.of.ask.Debit
	if s.Outcome == "held" {
		changes[payer] = Funds{held: s.total()}
	} else if s.Number == 1 {
		changes[payer] = Funds{held: -s.of.steps[0].total()}
	}
	if s.Outcome == "settled" {
		for _, leg := range s.legs() {
			changes[leg.Debit] = changes[leg.Debit].plus(Funds{balance: -leg.Amount})
			changes[leg.Credit] = changes[leg.Credit].plus(Funds{balance: leg.Amount})
		}
	}
	return changes
}

// Bounds limits a sum whose changes each took effect at an unknown moment of a known period.
type Bounds struct{ surelyUp, maybeUp, surelyDown, maybeDown Series }

func (b *Bounds) add(change, sent, acked int64) {
	surely, maybe := &b.surelyUp, &b.maybeUp
	if change < 0 {
		surely, maybe = &b.surelyDown, &b.maybeDown
	}
	surely.add(acked, change)
	maybe.add(sent, change)
}

func (b *Bounds) lowest(from, to int64) int64 {
	return b.surelyUp.before(from).Int64() + b.maybeDown.before(to).Int64()
}
func (b *Bounds) highest(from, to int64) int64 {
	return b.maybeUp.before(to).Int64() + b.surelyDown.before(from).Int64()
}

// A Purse has the bounds of an account, or of all of a member's accounts.
type Purse struct {
	balance, held, available Bounds
	byTime                   Series // the available funds, by settlement time
}

type Purses map[uint64]*Purse // by the number of the account, or of the member, which is lower than any account's

func (all Purses) add(changes map[uint64]Funds, limit, sent, acked, time int64) {
	for account, change := range maps.Clone(changes) {
		changes[uint64(callerFor(account))] = changes[uint64(callerFor(account))].plus(change)
	}
	for number, change := range changes {
		if all[number] == nil {
			all[number] = &Purse{}
		}
		it, available := all[number], change.balance+limit-change.held
		it.balance.add(change.balance, sent, acked)
		it.held.add(change.held, sent, acked)
		it.available.add(available, sent, acked)
		it.byTime.add(time, available)
	}
}

func (v *Verdict) takenSteps() (steps []*TakenStep) {
	for _, p := range v.payments {
		steps = append(steps, p.steps...)
	}
	return steps
}

func (v *Verdict) judgeFunds() {
	v.purses = Purses{}
	for _, c := range v.byKind["open"] {
		v.purses.add(map[uint64]Funds{c.Ask.Account: {balance: c.Ask.Opening}}, c.Ask.Limit, 0, 0, 0)
	}
	steps := v.takenSteps()
	for _, s := range steps {
		v.purses.add(s.changes(), 0, s.sent, s.acked, millis(s.Time))
	}
	for _, s := range steps {
		payer := v.purses[s.legs()[0].Debit]
		if s.succeeded() {
			left := payer.byTime.before(millis(s.Time) + 1).Int64()
			v.require(left >= 0, heldIsSpent, left, "is left after", s)
		} else if s.Reason == "insufficient_funds" {
			certain := payer.available.lowest(s.sent, s.acked)
			v.require(s.total() > certain, noFalseDecline, "it had", certain, "for", s)
		}
	}
	for _, c := range slices.Concat(v.balanceReads(), v.byKind["position"]) {
		if !c.final() || c.isTooEarly() || !v.require(c.HTTP == 200, "access: an owner is served", c) {
			continue
		}
		purse, balance := v.purses[cmp.Or(c.Ask.Account, uint64(c.Ask.Member))], c.Got.Balance
		within := func(name string, b *Bounds, value int64) {
			low, high := b.lowest(c.Sent, c.Answered), b.highest(c.Sent, c.Answered)
			if v.require(low <= value && value <= high, fundsAreFresh, name, "is not from", low, "to", high, "in", c); low == high {
				v.counts["sums in reads that had only one right value"]++
			}
		}
		if c.Kind == "statement" {
			balance = c.balance()
		}
		if within("the balance", &purse.balance, balance); c.Kind != "statement" && !v.isFromOlder(c) {
			within("held", &purse.held, c.Details.Held)
			within("available", &purse.available, c.Details.Available)
			v.require(c.Details.Available >= 0 && c.Details.Available == balance+c.Got.Limit-c.Details.Held, fundsAreFresh, c)
		}
	}
}

// shownStep checks an item of a feed or a list against the step that it names, and returns that step or nil.
func (v *Verdict) shownStep(rule, id string, number int, time, reference string, cutoff int, item any) *TakenStep {
	p := v.payments[id]
	if !v.require(p != nil && p.step(number) != nil, rule, "no such step:", item) {
		return nil
	}
	s := p.step(number)
	v.require(time == s.Time, stepHasOneTime, item, s)
	v.require(reference == p.terms.Reference, referenceIsExact, item, s)
	if cutoff > 0 {
		s.cutoff = cmp.Or(s.cutoff, cutoff)
		v.require(cutoff == s.cutoff, legsShareACutoff, item, "is not in cut-off", s.cutoff)
	}
	return s
}

// A Tally counts the items that are due up, and those that were seen down.
type Tally map[string]int

func (t Tally) add(count int, item ...any) { t[fmt.Sprintln(item...)] += count }

func (v *Verdict) requireEven(tally Tally, rule string) {
	for item, count := range tally {
		v.require(count == 0, rule, "seen", -count, "times more than it is due:", item)
	}
}

// judgeStepsInFeeds requires that the reader with this label got every member's whole feed.
func (v *Verdict) judgeStepsInFeeds(reader string) {
	postings, notices := Tally{}, Tally{}
	for _, s := range v.takenSteps() {
		id, legs := s.of.ask.ID, s.legs()
		if s.Outcome == "settled" {
			for i, leg := range legs {
				postings.add(1, id, s.Number, i, leg.Debit, leg.Credit, -leg.Amount, s.ReturnID, s.Code)
				postings.add(1, id, s.Number, i, leg.Credit, leg.Debit, leg.Amount, s.ReturnID, s.Code)
			}
		} else if s.Outcome == "held" || s.Number == 1 {
			notices.add(1, id, legs[0].Debit, legs[0], s.Outcome, s.Reason)
			notices.add(1, id, legs[0].Credit, legs[0], s.Outcome, s.Reason)
		}
	}
	previous := map[uint64]Posting{}
	for _, c := range v.byKind["open"] {
		previous[c.Ask.Account] = Posting{Balance: c.Ask.Opening}
	}
	complete := map[int]int{}
	for _, page := range v.byKind["feed"] {
		if page.Label != reader || !page.final() && reader == "stream" || !v.require(page.HTTP == 200, "access: an owner is served", page) {
			continue
		}
		wasComplete := complete[page.Who]
		complete[page.Who] = max(wasComplete, page.Got.CompleteThrough)
		for _, it := range page.Details.Notices {
			v.require(it.Cutoff > wasComplete, "feed: complete_through is true", it, "came after", wasComplete)
			notices.add(-1, it.Transfer, it.Account, it.Leg, it.Outcome, it.Reason)
			v.require(callerFor(it.Account) == page.Who, partiesAreTold, it, "is in the feed of", page.Who)
			v.shownStep(partiesAreTold, it.Transfer, map[bool]int{false: 1}[it.Outcome == "held"], it.Time, it.Reference, it.Cutoff, it)
		}
		for _, it := range page.Got.Postings {
			v.require(it.Cutoff > wasComplete, "feed: complete_through is true", it, "came after", wasComplete)
			postings.add(-1, it.Transfer, it.Step, it.Leg, it.Account, it.Counterparty, it.Amount, it.ReturnID, it.Code)
			v.require(callerFor(it.Account) == page.Who, legsSettleAsOne, it, "is in the feed of", page.Who)
			v.shownStep(legsSettleAsOne, it.Transfer, it.Step, it.Time, it.Reference, it.Cutoff, it)
			v.require(it.Balance == previous[it.Account].Balance+it.Amount, balancesRun, it, "follows", previous[it.Account])
			v.require(it.Time >= previous[it.Account].Time, postingsAreInTime, it, "follows", previous[it.Account])
			previous[it.Account] = it
		}
	}
	v.requireEven(postings, legsSettleAsOne)
	v.requireEven(notices, partiesAreTold)
}

func (v *Verdict) judgeStepsInCutoffs() {
	steps := slices.DeleteFunc(v.takenSteps(), func(s *TakenStep) bool { return s.cutoff == 0 })
	changes, asked := make([]map[uint64]Funds, len(steps)), map[string]int64{}
	for i, s := range steps {
		changes[i] = s.changes()
	}
	for _, c := range v.byKind["cutoff"] {
		asked[c.Ask.ID] = min(c.Sent, cmp.Or(asked[c.Ask.ID], never))
	}
	for _, c := range v.byKind["cutoff"] {
		if c.HTTP != 200 {
			continue
		}
		due := make([]Totals, len(sceneMembers)+1)
		for _, it := range v.byKind["open"] {
			due[it.Ask.Member].Member = it.Ask.Member
			due[it.Ask.Member].Balance += it.Ask.Opening
		}
		for i, s := range steps {
			if s.cutoff > c.Got.Cutoff {
				v.require(s.acked >= asked[c.Ask.ID], cutoffHasItsSteps, c, "lacks", s)
				continue
			}
			v.require(s.sent <= c.Answered, cutoffHasItsSteps, c, "has", s)
			for account, change := range changes[i] {
				due[callerFor(account)].Balance += change.balance
				due[callerFor(account)].Held += change.held
			}
			if s.cutoff == c.Got.Cutoff && s.Outcome == "settled" {
				for _, leg := range s.legs() {
					due[callerFor(leg.Debit)].Debits += leg.Amount
					due[callerFor(leg.Credit)].Credits += leg.Amount
				}
			}
		}
		// This traffic takes its first cut-off after the switch, and only that one may lack earlier debits and credits.
		// It must then say so. It lacks none if the older program has counted them too.
		isPartial := c.Details.IsPartial && c.Got.Cutoff == 1 && len(v.byKind["migrate"]) > 0
		matches := func(due, it Totals) bool {
			if isPartial {
				due.Debits, due.Credits = min(due.Debits, it.Debits), min(due.Credits, it.Credits)
			}
			return due == it
		}
		v.require(c.Details.IsPartial == isPartial && slices.EqualFunc(due[1:], c.Details.Totals, matches), totalsAddUp, due[1:], "are due in", c)
	}
}

func (v *Verdict) judgeListsOfDeclines() {
	declines, listedAfter := Tally{}, ""
	for _, page := range v.byKind["declines"] {
		if !page.final() || !v.require(page.HTTP == 200, "access: an owner is served", page) {
			continue
		}
		listedAfter = page.Details.ListedAfter
		for _, it := range page.Details.Declines {
			declines.add(-1, page.Who, it.Transfer, it.Step, it.Leg, it.Reason)
			v.shownStep(declinesAreListed, it.Transfer, it.Step, it.Time, it.Reference, 0, it)
		}
	}
	for _, s := range v.takenSteps() {
		if leg := s.legs()[0]; s.Outcome == "declined" && s.Time > listedAfter {
			declines.add(1, callerFor(leg.Debit), s.of.ask.ID, s.Number, leg, s.Reason)
		}
	}
	v.requireEven(declines, declinesAreListed)
}
