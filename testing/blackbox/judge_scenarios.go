package main

// The rules that only a scenario's record is held to, besides all the others. Its feeds claim an order for each account's
// postings. That claim is tested against every answer, so no read is left unjudged however many calls overlap.

import (
	"cmp"
	"slices"
	"sort"
)

const (
	isPostedAfterEarlier    = "P4: a transfer is posted after those that were acknowledged before it was sent"
	showsARealBalance       = "P4: a read or a statement shows a balance that the account had meanwhile"
	orderedTimesGoOn        = "batch: the times of ordered transfers never go back"
	isOpenedOnce            = "opening: an account is opened once, on one set of terms, and then exists"
	countsEveryOpening      = "audit log: it counts every opening once"
	everyIDIsAnsweredInTime = "P7: the last transfers and the final reads are answered in time"
)

// judgeBulkOpenings also gives a Book to each of those accounts that a call names. There can be millions of the others.
func (v *Verdict) judgeBulkOpenings() {
	if len(v.byKind["openings"]) == 0 {
		return
	}
	type opening struct {
		variant, acked int64
		wasNew         bool
	}
	openings := map[uint64]opening{}
	calls := slices.DeleteFunc(slices.Clone(v.byKind["openings"]), func(c *Call) bool { return !v.permitted(c, true) })
	slices.SortFunc(calls, func(a, b *Call) int { return cmp.Compare(a.Answered, b.Answered) })
	for _, c := range calls {
		for i, result := range c.Got.Outcome {
			account, variant := c.Ask.Account+uint64(i), c.Ask.Opening
			if result == 'c' {
				variant = 1 - variant
			}
			first := cmp.Or(openings[account], opening{variant: variant, acked: c.Answered})
			again := result == 'o' && (first.wasNew || c.Sent > first.acked)
			v.require(first.variant == variant && !again, isOpenedOnce, "account", account, "got", string(result), "in", c)
			first.wasNew = first.wasNew || result == 'o'
			openings[account] = first
		}
	}
	v.counts["accounts opened in bulk"] = len(openings)
	for _, c := range slices.Concat(v.byKind["transfer"], v.byKind["read"]) {
		if account := cmp.Or(c.Ask.Credit, c.Ask.Account); account >= firstBulk && v.books[account] == nil {
			it := openings[account]
			v.openBook(termsOf(account, it.variant), &Fate{c, 0, cmp.Or(it.acked, never)}).isBulk = true
		}
	}
	for account, it := range openings {
		if terms := termsOf(account, it.variant); v.books[account] == nil {
			v.unbooked[terms.Member] += terms.Opening
		}
	}
	logged := 0
	for _, page := range v.byKind["log"] {
		v.require(page.HTTP == 200, countsEveryOpening, page)
		for _, entry := range page.Got.Entries {
			if entry.Action == "open" && entry.Lowest >= firstBulk {
				logged += entry.Count
			}
		}
	}
	if len(v.byKind["log"]) > 0 { // Otherwise another rule reports that the final reads were not made.
		v.require(logged == len(openings), countsEveryOpening, logged, "of", len(openings))
	}
}

// judgeTimesOfStreams is given the ordered transfers in their order.
func (v *Verdict) judgeTimesOfStreams(sequence []*Fate) {
	previous := map[uint64]*Fate{}
	for _, f := range sequence {
		if stream := f.Ask.Debit % span / streamSize; f.acked != never {
			v.require(previous[stream] == nil || f.Got.Time >= previous[stream].Got.Time, orderedTimesGoOn, f, "follows", previous[stream])
			previous[stream] = f
		}
	}
}

// judgeOrderOfPostings checks the order of each account's postings, and then places its reads among them.
func (v *Verdict) judgeOrderOfPostings() {
	reads := map[uint64][]*Call{}
	for _, c := range v.balanceReads() {
		if c.HTTP == 200 {
			reads[c.Ask.Account] = append(reads[c.Ask.Account], c)
		}
	}
	for account, book := range v.books {
		balances, lastSent := []int64{book.opening}, []int64{0}
		for i, p := range book.postings {
			f := v.fateOf(p)
			v.require(f.acked >= lastSent[i], isPostedAfterEarlier, f, "is posted after one that was first sent at", lastSent[i])
			balances, lastSent = append(balances, p.Balance), append(lastSent, max(lastSent[i], f.sent))
		}
		v.placeReads(reads[account], book.postings, balances, lastSent)
	}
}

// balance returns the balance that a read or the newest page of a statement shows.
func (c *Call) balance() int64 {
	switch {
	case c.Kind == "read":
		return c.Got.Balance
	case len(c.Got.Postings) > 0:
		return c.Got.Postings[0].Balance
	}
	return c.Got.Opening
}

// placeReads gives each read the earliest place among the postings that explains it. That place must be after every
// posting that was acknowledged, and every read that was answered, before the read was sent. It must be before every
// posting that was first sent after the read was answered.
func (v *Verdict) placeReads(reads []*Call, list []Posting, balances, lastSent []int64) {
	firstAcked := make([]int64, len(list)+1) // among the postings from each place on
	firstAcked[len(list)] = never
	places := map[int64][]int{}
	for i, p := range slices.Backward(list) {
		firstAcked[i] = min(firstAcked[i+1], v.fateOf(p).acked)
	}
	for place, balance := range balances {
		places[balance] = append(places[balance], place)
	}
	slices.SortFunc(reads, func(a, b *Call) int { return cmp.Compare(a.Answered, b.Answered) })
	reached := []int{0}
	for i, c := range reads {
		earlier := sort.Search(i, func(j int) bool { return reads[j].Answered >= c.Sent })
		from := max(reached[earlier], sort.Search(len(list), func(place int) bool { return firstAcked[place] >= c.Sent }))
		through := sort.Search(len(lastSent), func(place int) bool { return lastSent[place] > c.Answered }) - 1
		fitting := places[c.balance()]
		at, _ := slices.BinarySearch(fitting, from)
		place := 0
		if v.require(at < len(fitting) && fitting[at] <= through, showsARealBalance, c, "is none of the balances after", from, "to", through, "postings") {
			place = fitting[at]
		}
		reached = append(reached, max(reached[i], place))
	}
}
