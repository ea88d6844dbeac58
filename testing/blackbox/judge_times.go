package main

// The rules on settlement times. The times are compared only with each other, never with the driver's clock.

import (
	"cmp"
	"slices"
	"time"
)

const (
	hasATime          = "time: every stored outcome and posting has one"
	hasOneTime        = "time: an answer, a replay, a lookup and both legs show the same"
	timeNeverGoesBack = "time: it is not before that of a transfer acknowledged earlier"
	postingsAreInTime = "time: an account's postings never go back"
)

// millis returns a time in Unix milliseconds, or a negative number if the text is not in the format of RFC 3339.
func millis(text string) int64 {
	parsed, _ := time.Parse(time.RFC3339, text)
	return parsed.UnixMilli()
}

func (v *Verdict) judgeTimes() {
	times := map[key]string{}
	see := func(id key, text string, c *Call) {
		if v.require(millis(text) > 0, hasATime, id, c) {
			times[id] = cmp.Or(times[id], text)
			v.require(times[id] == text, hasOneTime, id, times[id], text, c)
		}
	}
	for _, c := range slices.Concat(v.byKind["transfer"], v.byKind["lookup"]) {
		if c.HTTP == 200 {
			see(key{true, c.Ask.ID}, c.Got.Time, c)
		}
	}
	for _, c := range slices.Concat(v.byKind["feed"], v.byKind["statement"]) {
		for _, p := range c.Got.Postings {
			see(key{!p.Funding, p.Transfer}, p.Time, c)
		}
	}
	for _, book := range v.books {
		for i := 1; i < len(book.postings); i++ {
			before, p := book.postings[i-1], book.postings[i]
			v.require(millis(before.Time) <= millis(p.Time), postingsAreInTime, before, p)
		}
	}
	v.judgeOrderOfTimes(times)
}

// judgeOrderOfTimes goes through the transfers and fundings from the latest time to the earliest. None may have been
// first sent after one with a later time was acknowledged.
func (v *Verdict) judgeOrderOfTimes(times map[key]string) {
	type timed struct {
		*Fate
		millis int64
	}
	var all []timed
	for id, text := range times {
		if fate := v.fates[id]; fate != nil && fate.acked != never {
			all = append(all, timed{fate, millis(text)})
		}
	}
	// Among equal times the last to be sent comes first, so that a transfer is never found to be out of order with one
	// that has the same time.
	slices.SortFunc(all, func(a, b timed) int { return cmp.Or(cmp.Compare(b.millis, a.millis), cmp.Compare(b.sent, a.sent)) })
	firstAcked := &Fate{acked: never}
	for _, it := range all {
		v.require(it.sent <= firstAcked.acked, timeNeverGoesBack, it.Fate, firstAcked)
		if it.acked < firstAcked.acked {
			firstAcked = it.Fate
		}
	}
}
