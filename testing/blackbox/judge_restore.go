package main

// The rules on restores. They compare a restored cluster's answers with what the original cluster told its members.

import (
	"cmp"
	"fmt"
	"math/big"
	"slices"
)

const (
	resumed = "resumed after page "

	holdsAll     = "restore: it has all that was acknowledged before"
	holdsNoMore  = "restore: it has nothing sent afterwards"
	keepsOutcome = "restore: an ID keeps its outcome"
	isWhole      = "restore: a transfer is wholly in or out"
	addsUp       = "restore: the books add up"
)

// Restored is the cluster that was restored from one backup.
type Restored struct {
	*Verdict
	backup   *Call
	postings map[leg]Posting
	// The accounts that had a change in flight during the backup, which the original cluster then refused. A restore
	// decides such a change anew, and may accept it.
	decidedAnew map[uint64]bool
}

func (v *Verdict) backup(number int) *Call {
	return v.byKind["backup"][slices.IndexFunc(v.byKind["backup"], func(it *Call) bool { return it.Backup == number })]
}

func (v *Verdict) livePages(member int) []*Call {
	return slices.DeleteFunc(slices.Clone(v.byKind["feed"]), func(it *Call) bool {
		return it.Label != "live" || it.Who != member || it.HTTP != 200
	})
}

func (v *Verdict) judgeRestores() {
	for _, c := range v.byKind["restored restore"] {
		if v.require(c.Got.Outcome == "done", "restore: every backup can be restored", c) {
			r := Restored{v, v.backup(c.Backup), map[leg]Posting{}, map[uint64]bool{}}
			for _, f := range v.fates {
				if f.Got.Outcome == "refused" && f.sent < r.backup.Answered && f.acked > r.backup.Sent {
					r.decidedAnew[f.Ask.Account] = true
				}
			}
			r.judgePostings()
			r.judgeAccounts()
			r.judgeOutcomes()
			r.judgeCursors()
		}
	}
	for _, c := range v.byKind["restored statement"] {
		v.require(c.HTTP == 409 && c.Got.Reason == "cursor_lost", "restore: a statement's cursor is refused", c)
	}
	for _, c := range v.byKind["restored intruder"] {
		v.require(c.Got.Outcome == "refused", "restore: an old node cannot join", c)
	}
}

func (r Restored) calls(kind string) []*Call {
	return slices.DeleteFunc(slices.Clone(r.byKind["restored "+kind]), func(it *Call) bool { return it.Backup != r.backup.Backup })
}

// legs returns how many postings of a transfer or a funding the restored ledger has, and how many a complete one has.
func (r Restored) legs(f *Fate) (found, due int) {
	for _, account := range []uint64{f.Ask.Debit, f.Ask.Credit, f.Ask.Account} {
		if _, has := r.postings[leg{f.Ask.ID, account}]; has {
			found++
		}
		if account != 0 {
			due++
		}
	}
	return found, due
}

func (r Restored) judgePostings() {
	for _, page := range r.calls("feed") {
		if page.Label != "afterwards" || !r.require(page.HTTP == 200, holdsAll, page) {
			continue
		}
		for _, p := range page.Got.Postings {
			_, isRepeat := r.postings[leg{p.Transfer, p.Account}]
			r.postings[leg{p.Transfer, p.Account}] = p
			r.require(!isRepeat && (r.isTrue(p, never) || p.Funding && r.decidedAnew[p.Account]), keepsOutcome, r.backup, p, r.fateOf(p))
		}
	}
	for _, f := range r.fates {
		if f.took() && f.Ask.Amount > 0 {
			found, due := r.legs(f)
			r.require(found == 0 || found == due, isWhole, r.backup, f)
			if f.acked < r.backup.Sent {
				r.require(found > 0, holdsAll, r.backup, f)
			} else if f.sent > r.backup.Answered {
				r.require(found == 0, holdsNoMore, r.backup, f)
			}
		}
	}
}

func (r Restored) judgeAccounts() {
	moved := map[uint64]*big.Int{}
	for _, p := range r.postings {
		moved[p.Account] = plus(cmp.Or(moved[p.Account], new(big.Int)), p.Amount)
	}
	for _, c := range r.calls("read") {
		book := r.books[c.Ask.Account]
		switch {
		case c.Who == revokedMember:
			r.require(c.HTTP != 200 && c.HTTP != 403 && c.HTTP != 404, "restore: a revoked certificate stays revoked", c)
		case c.HTTP != 200:
			r.require(c.HTTP == 404 && book.opened.acked > r.backup.Sent && moved[c.Ask.Account] == nil, holdsAll, r.backup, c)
		default:
			r.require(book.opened.sent < r.backup.Answered, holdsNoMore, r.backup, c)
			balance := plus(cmp.Or(moved[c.Ask.Account], new(big.Int)), book.opening)
			r.require(balance.Cmp(big.NewInt(c.Got.Balance)) == 0 && c.Got.Balance >= -c.Got.Limit, addsUp, c, balance)
			from, to := min(r.backup.Sent, r.backup.Answered), r.backup.Answered
			terms := slices.Contains(book.limit.during(from, to), c.Got.Limit) && r.mayBe(c.Got.Status, book, &Fate{c, from, to})
			r.require((terms || r.decidedAnew[c.Ask.Account]) && c.Got.Member == book.member, "restore: accounts keep their owner, limit and status", r.backup, c)
		}
	}
}

func (r Restored) judgeOutcomes() {
	known := map[string]bool{}
	for _, c := range r.calls("lookup") {
		f := r.fates[key{true, c.Ask.ID}]
		if f == nil {
			r.require(false, keepsOutcome, r.backup, c, "had no outcome in the original cluster")
			continue
		}
		found, _ := r.legs(f)
		r.require(found > 0 == (c.Got.Outcome == "settled"), isWhole, r.backup, c)
		if known[c.Ask.ID] = c.HTTP == 200; c.HTTP != 200 {
			r.require(c.HTTP == 404 && f.acked > r.backup.Sent, holdsAll, r.backup, c, f)
			continue
		}
		r.require(f.sent < r.backup.Answered, holdsNoMore, r.backup, c, f)
		told := Ask{ID: c.Got.ID, Debit: c.Got.Debit, Credit: c.Got.Credit, Amount: c.Got.Amount}
		same := c.Got.Outcome == f.Got.Outcome && c.Got.Reason == f.Got.Reason && c.Got.Time == f.Got.Time
		r.require(told == f.Ask && same, keepsOutcome, r.backup, c, f)
		if f.acked > r.backup.Sent {
			r.counts["restored IDs that were answered after their backup began"]++
		}
	}
	for _, c := range slices.Concat(r.calls("transfer"), r.calls("change"), r.calls("cutoff")) {
		if f := r.fates[key{c.Kind == "transfer", c.Ask.ID}]; f == nil {
			r.require(false, keepsOutcome, r.backup, c, "had no outcome in the original cluster")
		} else if c.Kind != "transfer" || known[c.Ask.ID] {
			same := c.Got.Outcome == f.Got.Outcome && c.Got.Reason == f.Got.Reason && samePositions(c.Got.Positions, f.Got.Positions)
			r.require(same && (c.Got.Replayed || c.Kind == "cutoff"), keepsOutcome, r.backup, c, f)
		} else {
			r.require(c.HTTP == 200 || c.HTTP == 403, "restore: a lost ID can be used again", c)
		}
	}
}

// judgeCursors checks the readers that resumed from an old cursor. A reader whose cursor is accepted must end up with
// exactly the restored feed. A cursor may be refused only if it is from after the backup began.
func (r Restored) judgeCursors() {
	const rule = "restore: a feed cursor continues, or is refused if it is past the backup cut"
	readers := map[int]map[string][]*Call{}
	for _, c := range r.calls("feed") {
		if readers[c.Who] == nil {
			readers[c.Who] = map[string][]*Call{}
		}
		readers[c.Who][c.Label] = append(readers[c.Who][c.Label], c)
	}
	legsOf := func(pages []*Call) (legs map[leg]bool, count int) {
		legs = map[leg]bool{}
		for _, page := range pages {
			for _, p := range page.Got.Postings {
				legs[leg{p.Transfer, p.Account}], count = true, count+1
			}
		}
		return legs, count
	}
	for member, readers := range readers {
		live := r.livePages(member)
		_, due := legsOf(readers["afterwards"])
		for name, pages := range readers {
			var last int
			if _, err := fmt.Sscanf(name, resumed+"%d", &last); err != nil {
				continue
			}
			if refusal := pages[0]; refusal.HTTP != 200 {
				r.counts["cursors that a restored cluster refused"]++
				r.require(refusal.Got.Reason == "cursor_lost" && live[last].Answered > r.backup.Sent, rule, r.backup, refusal)
				continue
			}
			read, count := legsOf(slices.Concat(live[:last+1], pages))
			same := count == due && len(read) == due
			for it := range read {
				_, has := r.postings[it]
				same = same && has
			}
			r.require(same, rule, r.backup, "read", count, "of", due, pages[0])
		}
	}
}
