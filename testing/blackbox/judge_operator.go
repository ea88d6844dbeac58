package main

// The rules on account changes, the audit log, rate limits and revocations.

import (
	"cmp"
	"slices"
	"sort"
	"time"
)

// Timeline is the history of a value that is changed by one request at a time. Each change takes effect at some instant
// between its sending and its answer.
type Timeline[T any] struct{ steps []step[T] }

type step[T any] struct {
	sent, acked int64
	value       T
}

func (t *Timeline[T]) set(sent, acked int64, value T) {
	place, _ := slices.BinarySearchFunc(t.steps, sent, func(it step[T], at int64) int { return cmp.Compare(it.sent, at) })
	t.steps = slices.Insert(t.steps, place, step[T]{sent, acked, value})
}

// span returns the range of the steps that may have been in force at some instant between two times.
func (t *Timeline[T]) span(from, to int64) (first, end int) {
	first = sort.Search(len(t.steps), func(i int) bool { return t.steps[i].acked >= from }) - 1
	return first, sort.Search(len(t.steps), func(i int) bool { return t.steps[i].sent > to })
}

func (t *Timeline[T]) during(from, to int64) (values []T) {
	first, end := t.span(from, to)
	for _, it := range t.steps[first:end] {
		values = append(values, it.value)
	}
	return values
}

func (b *Book) highestLimit() (limit int64) {
	for _, it := range b.limit.steps {
		limit = max(limit, it.value)
	}
	return limit
}

func (v *Verdict) noteChange(f *Fate) {
	switch book := v.books[f.Ask.Account]; f.Ask.Action {
	case "block", "unblock", "close":
		status := map[string]string{"block": "blocked", "unblock": "open", "close": "closed"}[f.Ask.Action]
		book.status.set(f.sent, f.acked, status)
	case "set_limit":
		book.limit.set(f.sent, f.acked, f.Ask.Limit)
	case "suspend", "reinstate":
		v.members[f.Ask.Member].set(f.sent, f.acked, f.Ask.Action == "suspend")
	}
}

// mayBe reports whether an account may have had this status at some instant while f was in flight.
func (v *Verdict) mayBe(status string, book *Book, f *Fate) bool {
	if book == nil {
		return false
	}
	own, suspended := book.status.during(f.sent, f.acked), v.members[book.member].during(f.sent, f.acked)
	if status == "open" || status == "suspended" {
		return slices.Contains(own, "open") && slices.Contains(suspended, status == "suspended")
	}
	return slices.Contains(own, status)
}

// judgeFrozen requires all reads during one period in which an account is blocked, closed or suspended to return the
// same balance.
func (v *Verdict) judgeFrozen(book *Book, reads []*Call) {
	balances := map[[2]int]int64{}
	for _, c := range reads {
		var frozenBy [2]int
		if first, end := book.status.span(c.Sent, c.Answered); end == first+1 && book.status.steps[first].value != "open" {
			frozenBy[0] = first
		}
		suspension := v.members[book.member]
		if first, end := suspension.span(c.Sent, c.Answered); end == first+1 && suspension.steps[first].value {
			frozenBy[1] = first
		}
		if earlier, found := balances[frozenBy]; found && frozenBy != [2]int{} {
			v.require(c.Got.Balance == earlier, "change: the balance of a blocked, closed or suspended account does not change", c, "after", earlier)
		}
		balances[frozenBy] = c.Got.Balance
		if c.Got.Status == "closed" {
			v.require(c.Got.Balance == 0, "change: a closed account is empty", c)
		}
	}
}

func (v *Verdict) judgeChanges() {
	for _, f := range v.fates {
		book := v.books[f.Ask.Account]
		if f.Kind != "change" || f.acked == never {
			continue
		}
		if book == nil {
			v.require(f.took(), "change: its outcome is justified", f)
			continue
		}
		lowest, highest := book.lowest(f.sent, f.acked), book.highest(f.sent, f.acked)
		isTrue := false
		switch f.Ask.Action + " " + f.Got.Reason {
		case "block ", "unblock ":
			isTrue = true
		case "close ":
			isTrue = atMost(lowest, 0) && atLeast(highest, 0)
		case "close not_empty":
			isTrue = lowest.Sign() != 0 || highest.Sign() != 0
		case "set_limit ":
			isTrue = atLeast(highest, -f.Ask.Limit)
		case "set_limit limit_in_use":
			isTrue = !atLeast(lowest, -f.Ask.Limit)
		case "fund ":
			isTrue = v.mayBe("open", book, f)
		case "fund account_blocked":
			isTrue = v.mayBe("blocked", book, f) || v.mayBe("suspended", book, f)
		}
		v.require(isTrue, "change: its outcome is justified", f, "with", lowest, "to", highest)
	}
}

func (v *Verdict) judgeAuditLog() {
	logged, count, lastSent := map[*Fate]int{}, 0, int64(0)
	for _, page := range v.byKind["log"] {
		for _, entry := range page.Got.Entries {
			count++
			v.require(entry.Number == count && entry.Operator != "", "audit log: it is complete and in order", entry)
			if f := v.fates[entry.subject()]; !entry.subject().isTransfer && f != nil && f.acked != never {
				logged[f]++
				same := entry.Outcome == cmp.Or(f.Got.Outcome, "done") && entry.Reason == f.Got.Reason
				v.require(same, "audit log: it has each admin operation once", entry, f)
				v.require(f.acked >= lastSent, "audit log: it is complete and in order", entry, f)
				lastSent = max(lastSent, f.sent)
			}
		}
	}
	for id, f := range v.fates {
		if !id.isTransfer && f.acked != never {
			v.require(logged[f] == 1, "audit log: it has each admin operation once", f)
		}
	}
}

func (v *Verdict) judgePolicy() {
	inForce, everywhere := map[string]int64{}, int64(0)
	for _, c := range v.byKind["policy"] {
		if v.require(c.HTTP == 200, "policy: every node accepts it", c) {
			inForce[c.Node], everywhere = c.Answered, max(everywhere, c.Answered)
		}
	}
	served := map[string][]*Call{}
	for _, c := range v.byKind["read"] {
		if c.Sent < cmp.Or(inForce[c.Node], everywhere) {
			continue
		}
		if c.Who == revokedMember {
			v.require(c.HTTP != 200, "policy: a revoked certificate is not served", c)
		} else if c.Who == limitedMember && c.HTTP == 200 {
			served[c.Node] = append(served[c.Node], c)
		}
	}
	// The member sends reads at four times its limit. It may be served 1.5 times the limit, because a node's token
	// bucket is full again after each restart. That must hold in every period, or outages would excuse an excess.
	const rate = 1.5 * readsAllowedASecond
	for node, reads := range served {
		slices.SortFunc(reads, func(a, b *Call) int { return cmp.Compare(a.Sent, b.Sent) })
		first, end := 0, int64(0) // The worst period that ends with each read begins with reads[first].
		for i, c := range reads {
			if float64(i-first) < rate*time.Duration(c.Sent-reads[first].Sent).Seconds() {
				first = i
			}
			end = max(end, c.Answered)
			count, span := i-first+1, time.Duration(end-reads[first].Sent)
			v.require(float64(count) <= rate*(span.Seconds()+2), "policy: a rate limit holds", node, "served", count, "in", span, "up to", c)
		}
	}
}

const logsOperatorsPayments = "audit log: from rules 4 it has each payment of an operator once, and none of a member"

func (v *Verdict) judgeLoggedPayments() {
	byOperator, byMember, logged := map[key]bool{}, map[key]bool{}, map[key][]Entry{}
	for _, c := range v.byKind["transfer"] {
		if c.Who == operator {
			byOperator[c.subject()] = true
		}
	}
	for _, c := range v.byKind["transfer"] {
		if c.Who != operator && byOperator[c.subject()] {
			byMember[c.subject()] = true
		}
	}
	for _, page := range v.byKind["log"] {
		for _, entry := range page.Got.Entries {
			if id := entry.subject(); id.isTransfer && v.fates[id] != nil {
				logged[id] = append(logged[id], entry)
				v.require(byOperator[id] && len(logged[id]) == 1, logsOperatorsPayments, logged[id], v.fates[id])
			}
		}
	}
	switched := v.switchOfRules()
	for id := range byOperator {
		if f := v.fates[id]; f != nil && f.acked != never && f.sent > switched && !byMember[id] && len(v.byKind["log"]) > 0 {
			v.require(len(logged[id]) > 0 && logged[id][0].Outcome == f.Got.Outcome, logsOperatorsPayments, logged[id], f)
		}
	}
}
