package main

// The rules on balances. Between its sending and its answer, a transfer may or may not have taken effect. So at any
// time, an account's balance must lie between a lower and an upper bound. All sums use arbitrary precision.

import (
	"cmp"
	"math"
	"math/big"
	"slices"
	"sort"
)

type Book struct {
	member  int
	opening int64
	opened  *Fate
	isBulk  bool // whether it was opened in bulk, and so is not read at the end
	// The account's credits (in) and debits (out), by the time when each was first sent or acknowledged.
	inSent, inAcked, outSent, outAcked Series
	limit                              Timeline[int64]
	status                             Timeline[string]
	postings                           []Posting // as the first reader of the feed received them
}

// Series sums amounts by time. All amounts must be added before the first call of `before`.
type Series struct {
	steps [][2]int64
	sums  []*big.Int
}

func (s *Series) add(at, amount int64) { s.steps = append(s.steps, [2]int64{at, amount}) }

func (s *Series) before(at int64) *big.Int {
	if s.sums == nil {
		slices.SortFunc(s.steps, func(a, b [2]int64) int { return cmp.Compare(a[0], b[0]) })
		s.sums = []*big.Int{new(big.Int)}
		for i, step := range s.steps {
			s.sums = append(s.sums, plus(s.sums[i], step[1]))
		}
	}
	return s.sums[sort.Search(len(s.steps), func(i int) bool { return s.steps[i][0] >= at })]
}

func plus(sum *big.Int, amount int64) *big.Int { return new(big.Int).Add(sum, big.NewInt(amount)) }
func atLeast(sum *big.Int, amount int64) bool  { return sum.Cmp(big.NewInt(amount)) >= 0 }
func atMost(sum *big.Int, amount int64) bool   { return sum.Cmp(big.NewInt(amount)) <= 0 }

func (b *Book) balance(in, out *big.Int) *big.Int { return plus(new(big.Int).Sub(in, out), b.opening) }
func (b *Book) lowest(from, to int64) *big.Int {
	return b.balance(b.inAcked.before(from), b.outSent.before(to))
}
func (b *Book) highest(from, to int64) *big.Int {
	return b.balance(b.inSent.before(to), b.outAcked.before(from))
}

func (v *Verdict) openBooks() {
	for _, member := range everyMember {
		v.admit(member)
	}
	for _, c := range v.byKind["open"] {
		book := v.books[c.Ask.Account]
		if book == nil {
			book = v.openBook(c.Ask, &Fate{c, never, never})
		}
		if book.opened.sent = min(book.opened.sent, c.Sent); c.HTTP == 200 {
			book.opened.acked = min(book.opened.acked, c.Answered)
		}
	}
}

func (v *Verdict) openBook(terms Ask, opened *Fate) *Book {
	book := &Book{member: terms.Member, opening: terms.Opening, opened: opened}
	book.limit.set(0, 0, terms.Limit)
	book.status.set(0, 0, "open")
	v.books[terms.Account] = book
	v.admit(terms.Member)
	return book
}

func (v *Verdict) admit(member int) {
	v.members[member] = &Timeline[bool]{}
	v.members[member].set(0, 0, false)
}

// took reports whether the request took effect, or may have because it was never answered.
func (f *Fate) took() bool {
	return f.Got.Outcome == "settled" || f.Got.Outcome == "done" || f.acked == never
}

// post enters every request that took effect in the accounts' books.
func (v *Verdict) post() {
	for _, f := range v.fates {
		if !f.took() {
			continue
		}
		if book := v.books[f.Ask.Debit]; book != nil {
			book.outSent.add(f.sent, f.Ask.Amount)
			book.outAcked.add(f.acked, f.Ask.Amount)
		}
		if book := v.books[cmp.Or(f.Ask.Credit, f.Ask.Account)]; book != nil && f.Ask.Amount > 0 {
			book.inSent.add(f.sent, f.Ask.Amount)
			book.inAcked.add(f.acked, f.Ask.Amount)
		}
		v.noteChange(f)
	}
}

func (v *Verdict) judgeTransfers() {
	for id, f := range v.fates {
		if !id.isTransfer || f.acked == never {
			continue
		}
		if f.Ask.Amount == batchedRingAmount {
			v.require(f.Got.Outcome == "settled", "batch: each transfer sees those before it", f)
		}
		if f.Ask.Amount == fundedSalary || f.Ask.Amount == unfundedSalary {
			isPaid := f.Got.Outcome == "settled"
			v.require(isPaid == (f.Ask.Amount == fundedSalary), "batch: ordered debits of one account keep their order", f)
		}
		debit, credit := v.books[f.Ask.Debit], v.books[f.Ask.Credit]
		either := func(status string) bool { return v.mayBe(status, debit, f) || v.mayBe(status, credit, f) }
		reasonIsTrue := false
		switch f.Got.Reason {
		case "":
			v.require(v.mayBe("open", debit, f) && v.mayBe("open", credit, f), "change: only open accounts move money", f)
			limit := slices.Max(debit.limit.during(f.acked, f.acked))
			v.require(atLeast(debit.highest(f.acked+1, f.acked+1), -limit), "P3: no account exceeds its overdraft limit", f)
			continue
		case "insufficient_funds":
			funds := plus(debit.lowest(f.sent, f.acked), slices.Min(debit.limit.during(f.sent, f.acked)))
			v.require(!atLeast(funds, f.Ask.Amount), "P6: no false decline", f, "had", funds)
			continue
		case "unknown_account":
			reasonIsTrue = credit == nil
		case "account_blocked":
			reasonIsTrue = either("blocked") || either("suspended")
		case "account_closed":
			reasonIsTrue = either("closed")
		case "overflow":
			reasonIsTrue = credit != nil && !atMost(credit.highest(f.sent, f.acked), math.MaxInt64-f.Ask.Amount)
		}
		v.require(reasonIsTrue, "API: a decline's reason is justified", f)
	}
}

func (v *Verdict) judgeReads() {
	reads, lastReads := map[*Book][]*Call{}, map[string]int{}
	for _, c := range v.byKind["read"] {
		if c.Label == "last" {
			lastReads[c.Node] += 0
		}
		if book := v.books[c.Ask.Account]; c.HTTP == 404 && book != nil && book.isBulk {
			v.require(book.opened.acked >= c.Sent, isOpenedOnce, c)
			continue
		}
		if !v.permitted(c, v.owns(c.Who, c.Ask.Account)) {
			continue
		}
		book := v.books[c.Ask.Account]
		reads[book] = append(reads[book], c)
		lowest, highest := book.lowest(c.Sent, c.Answered), book.highest(c.Sent, c.Answered)
		rule := "P4: a read reflects all that was acknowledged"
		if c.Label == "last" {
			rule = "P1, P3: every node ends with the exact balances"
			lastReads[c.Node]++
		}
		v.require(atMost(lowest, c.Got.Balance) && atLeast(highest, c.Got.Balance), rule, c, "not in", lowest, highest)
		if lowest.Cmp(highest) == 0 {
			v.counts["reads with one right answer"]++
		}
		v.require(c.Got.Balance >= -c.Got.Limit, "P3: no account exceeds its overdraft limit", c)
		terms := slices.Contains(book.limit.during(c.Sent, c.Answered), c.Got.Limit) &&
			v.mayBe(c.Got.Status, book, &Fate{c, c.Sent, c.Answered})
		v.require(terms && c.Got.Account == c.Ask.Account && c.Got.Member == book.member, "change: a read shows the current limit and status", c)
	}
	v.require(len(lastReads) > 0, everyNodeServes)
	due := 0
	for _, book := range v.books {
		if !book.isBulk {
			due++
		}
	}
	for node, count := range lastReads {
		v.require(count == due, everyNodeServes, node)
	}
	for book, calls := range reads {
		v.judgeFrozen(book, calls)
		if len(book.outSent.steps) == 0 {
			v.judgeGrowth(calls)
		}
	}
}

// judgeGrowth checks the reads of an account that is never debited. No read may be lower than one that ended before it
// began.
func (v *Verdict) judgeGrowth(reads []*Call) {
	slices.SortFunc(reads, func(a, b *Call) int { return cmp.Compare(a.Answered, b.Answered) })
	peaks := []int64{math.MinInt64}
	for i, c := range reads {
		peaks = append(peaks, max(peaks[i], c.Got.Balance))
		earlier := sort.Search(i, func(j int) bool { return reads[j].Answered >= c.Sent })
		v.require(c.Got.Balance >= peaks[earlier], "P4: a read never goes back in time", c, "after", peaks[earlier])
	}
}
