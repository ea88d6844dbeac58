package main

// The rules on settlement times. Only the rule on their accuracy compares them with the driver's clock.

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
	timeIsAccurate    = "time: it is close to the true time, unless several clocks are wrong"
	timeIsRestored    = "restore: a settlement time stays the same"

	// One wrong clock may put a time 200 ms ahead. The rest allows for the skew between the driver and the right clocks.
	millisAheadMax = 300
	// A leader whose clock is behind takes the others' time, from readings that may be 200 ms old. No freeze or cut adds to that.
	millisBehindMax = 300
	// A scenario runs only in a lab, where the driver and the nodes read one clock.
	millisOutInALabMax = 200
)

const timeLayout = "2006-01-02T15:04:05.000Z"

// millis returns a time in Unix milliseconds, or a negative number if the text is not in UTC with milliseconds.
func millis(text string) int64 {
	parsed, _ := time.Parse(timeLayout, text)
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
	v.judgeRestoredTimes(times)
	if !*wrongClocks {
		v.judgeAccuracyOfTimes(times)
	}
}

func (v *Verdict) judgeAccuracyOfTimes(times map[key]string) {
	aheadMax, behindMax := millisAheadMax, millisBehindMax
	if v.isScenario {
		aheadMax, behindMax = millisOutInALabMax, millisOutInALabMax
	}
	for id, text := range times {
		if f := v.fates[id]; f != nil && f.acked != never {
			ahead, behind := int(millis(text)-f.acked/1e6), int(f.sent/1e6-millis(text))
			v.noteHighest("most ms by which a time was after its first answer", ahead)
			v.noteHighest("most ms by which a time was before its first request", behind)
			v.require(ahead <= aheadMax && behind <= behindMax, timeIsAccurate, text, f)
		}
	}
}

// judgeRestoredTimes compares the postings of each restored cluster, and its replays of the transfers that it had, with
// the times that the original cluster gave.
func (v *Verdict) judgeRestoredTimes(times map[key]string) {
	for _, c := range v.byKind["restored feed"] {
		for _, p := range c.Got.Postings {
			if original := times[key{!p.Funding, p.Transfer}]; original != "" {
				v.require(p.Time == original, timeIsRestored, p, original)
			}
		}
	}
	for _, c := range v.byKind["restored transfer"] {
		// judgeOutcomes reports an ID that has no fate.
		if f := v.fates[key{true, c.Ask.ID}]; f != nil && c.HTTP == 200 && f.acked < v.backup(c.Backup).Sent {
			v.require(c.Got.Time == f.Got.Time, timeIsRestored, c, f)
		}
	}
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
