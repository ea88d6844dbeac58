package main

// The rules on feeds, statements and cut-offs. Feeds are compared with the transfers' answers. Statements and cut-offs
// are compared with both the answers and the feeds.

import (
	"cmp"
	"maps"
	"math/big"
	"slices"
	"sort"
)

// A leg is one side of a transfer, or a funding.
type leg struct {
	id      string
	account uint64
}

func (v *Verdict) fateOf(p Posting) *Fate { return v.fates[key{!p.Funding, p.Transfer}] }

const concludesInTime = "P7: every ID is resent, and the feeds are read again, before the driver gives up"

func (v *Verdict) judgeFeeds() {
	type reader struct {
		name   string
		member int
	}
	pages, readers := map[reader][]*Call{}, []reader{}
	for _, c := range v.byKind["feed"] {
		if it := (reader{c.Label, c.Who}); v.permitted(c, c.Who == c.Ask.Member) {
			if pages[it] == nil {
				readers = append(readers, it)
			}
			pages[it] = append(pages[it], c)
		}
	}
	// The reader "live" goes first, or in a scenario "afterwards", and the other readers are compared with it.
	ranks := map[string]int{"live": -2, "afterwards": -1}
	slices.SortStableFunc(readers, func(a, b reader) int { return ranks[a.name] - ranks[b.name] })
	followed := map[int]bool{}
	for _, it := range readers {
		got := v.judgeFeed(pages[it])
		for number, book := range v.books {
			if book.member != it.member {
				continue
			}
			if !followed[it.member] {
				book.postings = got[number]
			}
			v.require(slices.Equal(book.postings, got[number]), "feed: every reader gets the same postings", it, number)
			due := len(book.inSent.steps) + len(book.outSent.steps)
			v.require(len(got[number]) == due, "feed: no gap", it, "account", number, "has", len(got[number]), "of", due)
		}
		followed[it.member] = true
	}
	for _, member := range map[bool][]int{false: banks, true: sceneMembers}[v.isScenario] {
		v.require(followed[member], "feed: no gap", "no feed was read for member", member)
		// That reader starts once every ID has been resent, and only if the driver has not given up by then.
		v.require(pages[reader{"afterwards", member}] != nil, concludesInTime, "the feed of member", member, "was not read again")
	}
}

// judgeFeed checks one reader's pages, which must be in order, and returns the postings of each account.
func (v *Verdict) judgeFeed(pages []*Call) map[uint64][]Posting {
	got, seen, complete := map[uint64][]Posting{}, map[leg]bool{}, 0
	for _, page := range pages {
		v.require(len(page.Got.Postings) <= page.Ask.PageSize, "API: an answer has its status and its fields", page)
		for _, p := range page.Got.Postings {
			book := v.books[p.Account]
			if !v.require(v.owns(page.Who, p.Account) && v.isTrue(p, page.Answered), "feed: a posting matches its transfer", p, v.fateOf(p)) {
				continue
			}
			v.require(!seen[leg{p.Transfer, p.Account}], "feed: no duplicate", p)
			v.require(p.Cutoff > complete, "feed: complete_through is true", p, "came after", complete)
			before := book.opening
			if earlier := got[p.Account]; len(earlier) > 0 {
				before = earlier[len(earlier)-1].Balance
			}
			v.require(plus(big.NewInt(before), p.Amount).Cmp(big.NewInt(p.Balance)) == 0, "feed: the running balances are right", before, p)
			v.require(p.Balance >= -book.highestLimit(), "P3: no account exceeds its overdraft limit", p)
			seen[leg{p.Transfer, p.Account}], got[p.Account] = true, append(got[p.Account], p)
		}
		complete = max(complete, page.Got.CompleteThrough)
	}
	return got
}

func (v *Verdict) isTrue(p Posting, seenAt int64) bool {
	f := v.fateOf(p)
	if f == nil || !f.took() || f.sent > seenAt {
		return false
	}
	switch {
	case p.Funding:
		return f.Ask == Ask{ID: p.Transfer, Action: "fund", Account: p.Account, Amount: p.Amount} && p.Counterparty == 0
	case p.Amount < 0:
		return f.Ask == Ask{ID: p.Transfer, Debit: p.Account, Credit: p.Counterparty, Amount: -p.Amount}
	}
	return f.Ask == Ask{ID: p.Transfer, Debit: p.Counterparty, Credit: p.Account, Amount: p.Amount}
}

func (v *Verdict) judgeStatements() {
	first, taken := map[*Book][]*Call{}, map[int]*Fate{}
	for _, f := range v.fates {
		if f.Kind == "cutoff" && f.acked != never {
			taken[f.Got.Cutoff] = f
		}
	}
	for _, c := range v.byKind["statement"] {
		book := v.books[c.Ask.Account]
		switch {
		case !v.permitted(c, v.owns(c.Who, c.Ask.Account)):
		case c.Ask.Through == 0:
			first[book] = append(first[book], c)
		default:
			opening, due := book.period(c.Ask.After, c.Ask.Through)
			// An account that was opened after the cut-off held nothing. One that was opened during it may be on either side.
			if cutoff := taken[c.Ask.Through]; cutoff != nil && book.opened.sent > cutoff.acked {
				opening = 0
			} else if (cutoff == nil || book.opened.acked >= cutoff.sent) && c.Got.Opening == 0 &&
				(len(book.postings) == 0 || book.postings[0].Cutoff > c.Ask.Through) {
				opening = 0
			}
			v.require(c.Got.Opening == opening && slices.Equal(c.Got.Postings, due), "statement: a period between cut-offs matches the feed exactly", c, opening, due)
		}
	}
	for book, calls := range first {
		// lacks[n] is the earliest acknowledgement among the postings after the account's first n. A statement that has
		// only those n must have been requested no later than that.
		lengths, lacks := map[Posting]int{}, make([]int64, len(book.postings)+1)
		lacks[len(book.postings)] = never
		for i, p := range slices.Backward(book.postings) {
			lengths[p], lacks[i] = i+1, min(lacks[i+1], v.fateOf(p).acked)
		}
		for _, c := range calls {
			length := 0
			if len(c.Got.Postings) > 0 {
				length = lengths[c.Got.Postings[0]]
			}
			due := slices.Clone(book.postings[max(0, length-c.Ask.PageSize):length])
			slices.Reverse(due)
			v.require(slices.Equal(c.Got.Postings, due), "statement: it agrees with the feed", c, due)
			v.require(lacks[length] >= c.Sent, "statement: it has all that was acknowledged", c)
		}
	}
}

// period computes the statement that is expected between two cut-offs, with the newest posting first.
func (b *Book) period(after, through int) (opening int64, postings []Posting) {
	opening = b.opening
	for _, p := range b.postings {
		if p.Cutoff <= after {
			opening += p.Amount
		} else if p.Cutoff <= through {
			postings = append(postings, p)
		}
	}
	balance := opening
	for i := range postings {
		balance += postings[i].Amount
		postings[i].Balance = balance
	}
	slices.Reverse(postings)
	return opening, postings
}

func (v *Verdict) judgeCutoffs() {
	taken := map[int]*Fate{}
	for _, f := range v.fates {
		if f.Kind == "cutoff" && f.acked != never {
			v.require(taken[f.Got.Cutoff] == nil, "cut-off: it never changes", f, "shares its number")
			taken[f.Got.Cutoff] = f
		}
	}
	for _, c := range slices.Concat(v.byKind["cutoff"], v.byKind["positions"]) {
		if f := taken[cmp.Or(c.Ask.Through, c.Got.Cutoff)]; f != nil && v.permitted(c, true) {
			positions, issuer := f.Got.Positions, f.Got.Issuer
			if c.Who != operator { // A member sees only its own position, and has none if it had no account yet.
				positions = slices.DeleteFunc(slices.Clone(positions), func(it Position) bool { return it.Member != c.Who })
				issuer = ""
			}
			same := samePositions(c.Got.Positions, positions) && c.Got.Issuer == issuer && c.Got.Total == f.Got.Total
			v.require(same, "cut-off: it never changes", c, positions)
		}
	}
	cutoffs := slices.SortedFunc(maps.Values(taken), func(a, b *Fate) int { return a.Got.Cutoff - b.Got.Cutoff })
	v.judgeSides(cutoffs)
	v.judgePositions(cutoffs)
	v.judgePreviousBalances(taken)
}

const showsThePreviousBalance = "cut-off: previous_balance is the position in the cut-off before"

func (v *Verdict) judgePreviousBalances(taken map[int]*Fate) {
	for _, c := range slices.Concat(v.byKind["cutoff"], v.byKind["positions"], v.byKind["restored cutoff"]) {
		if v.isFromOlder(c) {
			continue
		}
		for _, it := range c.Got.Positions {
			if before := taken[c.Got.Cutoff-1]; before != nil {
				v.require(it.Previous == before.position(it.Member).Balance, showsThePreviousBalance, it, c, before)
			} else { // The background load may have taken the one before.
				v.require(it.Previous == "0" || it.Previous != "" && c.Got.Cutoff > 1, showsThePreviousBalance, it, c)
			}
		}
	}
}

func (f *Fate) position(member int) Position {
	if i := slices.IndexFunc(f.Got.Positions, func(it Position) bool { return it.Member == member }); i >= 0 {
		return f.Got.Positions[i]
	}
	return Position{member, "0", "0", "0"}
}

// judgeSides checks each posting's cut-off number against the times at which its transfer was sent and acknowledged.
func (v *Verdict) judgeSides(cutoffs []*Fate) {
	lastOrdered, firstAnswered := make([]int64, len(cutoffs)+1), make([]int64, len(cutoffs)+1)
	firstAnswered[len(cutoffs)] = never
	for i := range cutoffs {
		j := len(cutoffs) - 1 - i
		lastOrdered[i+1], firstAnswered[j] = max(lastOrdered[i], cutoffs[i].sent), min(firstAnswered[j+1], cutoffs[j].acked)
	}
	sides := map[*Fate]int{}
	for _, book := range v.books {
		for _, p := range book.postings {
			f := v.fateOf(p)
			without := sort.Search(len(cutoffs), func(i int) bool { return cutoffs[i].Got.Cutoff >= p.Cutoff })
			v.require(lastOrdered[without] <= f.acked, "cut-off: it holds all that was acknowledged before", p, f)
			v.require(firstAnswered[without] >= f.sent, "cut-off: it holds nothing sent afterwards", p, f)
			v.require(cmp.Or(sides[f], p.Cutoff) == p.Cutoff, "cut-off: a transfer is wholly in or out", p, f)
			sides[f] = p.Cutoff
		}
	}
}

func (v *Verdict) judgePositions(cutoffs []*Fate) {
	moved := map[*Book]*Series{} // These series are indexed by cut-off number, not by time.
	for _, book := range v.books {
		moved[book] = &Series{}
		for _, p := range book.postings {
			moved[book].add(int64(p.Cutoff), p.Amount)
		}
	}
	for _, f := range cutoffs {
		total := number(f.Got.Issuer)
		for _, position := range f.Got.Positions {
			total.Add(total, number(position.Balance))
		}
		v.require(total.Sign() == 0 && f.Got.Total == "0", "P3: a cut-off adds up to zero", f.Got.Cutoff, total)
		for member := range v.members {
			postings, surelyOpened, maybeOpened := new(big.Int), big.NewInt(v.unbooked[member]), big.NewInt(v.unbooked[member])
			for account, book := range v.books {
				if book.member != member {
					continue
				}
				change := moved[book].before(int64(f.Got.Cutoff) + 1)
				postings.Add(postings, change)
				covered := atLeast(plus(change, book.opening), -book.highestLimit())
				v.require(covered, "cut-off: a debit is in only with the credits that it spent", f.Got.Cutoff, account)
				if book.opened.acked < f.sent {
					surelyOpened = plus(surelyOpened, book.opening)
				}
				if book.opened.sent < f.acked {
					maybeOpened = plus(maybeOpened, book.opening)
				}
			}
			position := f.position(member)
			opened := number(position.Opening)
			v.require(surelyOpened.Cmp(opened) <= 0 && opened.Cmp(maybeOpened) <= 0,
				"cut-off: it holds the right openings", f.Got.Cutoff, position, surelyOpened, maybeOpened)
			v.require(postings.Add(postings, opened).Cmp(number(position.Balance)) == 0,
				"cut-off: postings add up to the position", f.Got.Cutoff, position, postings)
		}
	}
}

func number(text string) *big.Int {
	if value, ok := new(big.Int).SetString(text, 10); ok {
		return value
	}
	return new(big.Int)
}
