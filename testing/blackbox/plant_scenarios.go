package main

// The errors that are planted in a record of the dense traffic, each with the rule that must catch it.

import (
	"slices"
	"time"
)

var scenarioPlantings = []Planting{
	{"access: an owner is served", func(p *EditedRecord) { p.edit("read", isAny).HTTP = 500 }},
	{"P2: a retry gets the first outcome", func(p *EditedRecord) { p.edit("transfer", isLast).Got.Reason += "x" }},
	{hasOneTime, func(p *EditedRecord) { shift(time.Millisecond)(p.edit("transfer", isLast)) }},
	{"P1: an acknowledged request is never executed again", func(p *EditedRecord) { p.edit("transfer", isLast).Got.Replayed = false }},
	{"feed: no gap", func(p *EditedRecord) { page := p.fullPage(); page.Postings = page.Postings[1:] }},
	{"feed: no duplicate", func(p *EditedRecord) { page := p.fullPage(); page.Postings = append(page.Postings, page.Postings[999]) }},
	{"feed: a posting matches its transfer", func(p *EditedRecord) { p.fullPage().Postings[5].Amount *= 2 }},
	{"feed: the running balances are right", func(p *EditedRecord) { p.fullPage().Postings[5].Balance++ }},
	{isPostedAfterEarlier, func(p *EditedRecord) { slices.Reverse(p.fullPage().Postings) }},
	// A read misses one transfer. In the second error, a statement shows a later balance.
	{showsARealBalance, func(p *EditedRecord) {
		p.edit("read", func(c *Call) bool { return isLast(c) && c.Ask.Account == hot }).Got.Balance = p.hotBalanceBeforeTheLast()
	}},
	{showsARealBalance, func(p *EditedRecord) {
		first := p.first("statement", func(c *Call) bool { return c.Ask.Account == hot && len(c.Got.Postings) > 0 })
		first.Got.Postings[0].Balance = p.hotBalanceBeforeTheLast()
	}},
	{"lookup: it finds all that was acknowledged", func(p *EditedRecord) { p.edit("lookup", status(200)).HTTP = 404 }},
	{"P6: no false decline", func(p *EditedRecord) { p.rule("transfer", isPaidByHot, "declined", "insufficient_funds") }},
	{actsOneAfterAnother, func(p *EditedRecord) { p.rule("transfer", isOrdered(says("declined")), "settled", "") }},
	{orderedTimesGoOn, func(p *EditedRecord) { p.rewrite(isOrdered(says("declined")), shift(-100*time.Second)) }},
	{timeNeverGoesBack, func(p *EditedRecord) { p.rewrite(hasID(p.lastAmidTraffic()), shift(-5*time.Second)) }},
	{timeIsAccurate, func(p *EditedRecord) { p.rewrite(p.isPromptlyPaidByHot, shift(-100*time.Second)) }},
	{timeIsAccurate, func(p *EditedRecord) { p.rewrite(p.isPromptlyPaidByHot, shift(100*time.Second)) }},
	// Both sites serve during a cut. In the second error, neither does.
	{"P5: one site serves during a cut", func(p *EditedRecord) { p.cuts = []Cut{{To: never, Site: "any"}} }},
	{"P5: one site serves during a cut", func(p *EditedRecord) { p.cuts = []Cut{{To: 1, Site: "any"}} }},
	{resumesByItself, func(p *EditedRecord) { p.cuts = []Cut{{To: 1, MustServe: "planted"}} }},
	{waitsForVoters, func(p *EditedRecord) { p.answerAmidRefusals(forVoters, p.edit("transfer", isPaidByHot)) }},
	{waitsForVoters, func(p *EditedRecord) { p.answerAmidRefusals(forVoters, p.edit("read", status(200))) }},
	{needsWitness, func(p *EditedRecord) { p.answerAmidRefusals(forTheWitness, p.edit("transfer", isPaidByHot)) }},
	{needsWitness, func(p *EditedRecord) { p.answerAmidRefusals(forTheWitness, p.edit("read", status(200))) }},
	{needsWitness, func(p *EditedRecord) { p.demandRefusal(forTheWitness, &Call{}) }}, // Nothing is sent meanwhile.
	{answersNoQuestion, func(p *EditedRecord) { p.edit("lookup", status(200)).Label = isolated }},
	{answersNoQuestion, func(p *EditedRecord) { p.edit("feed", status(200)).Label = isolated }},
	{answersNoQuestion, func(p *EditedRecord) { p.edit("statement", status(200)).Label = isolated }},
	{saysWhyItWaits, func(p *EditedRecord) { p.demandRefusal(forVoters, &Call{}).Status = "normal: a1" }},
	{saysWhyItWaits, func(p *EditedRecord) { p.demandRefusal(forVoters, &Call{}).Status = "unavailable: a2" }},
	{everyIDIsAnswered, func(p *EditedRecord) { p.rewrite(isPaidByHot, func(c *Call) { c.HTTP, c.Got = 0, Got{} }) }},
	{staysUp, func(p *EditedRecord) { p.calls = append(p.calls, &Call{Kind: "finding", Label: staysUp}) }},
	{"verify: it says sound once the faults have ended", func(p *EditedRecord) { p.edit("verify", isAny).Got.Outcome = "incomplete" }},
	{isOpenedOnce, func(p *EditedRecord) {
		p.edit("read", func(c *Call) bool { return c.Ask.Account >= firstBulk }).HTTP = 404
	}},
	{countsEveryOpening, func(p *EditedRecord) {
		isBulk := func(it Entry) bool { return it.Lowest >= firstBulk }
		entries := p.edit("log", func(c *Call) bool { return slices.ContainsFunc(c.Got.Entries, isBulk) }).Got.Entries
		entries[slices.IndexFunc(entries, isBulk)].Count--
	}},
	{"access: an owner is served", func(p *EditedRecord) { p.calls = append(p.calls, &Call{Kind: "batch", HTTP: 500}) }},
}

func isLast(c *Call) bool      { return c.Label == "last" && c.HTTP == 200 }
func isPaidByHot(c *Call) bool { return c.Got.Outcome == "settled" && c.Ask.Debit == hot }

// isPromptlyPaidByHot reports whether the call is about the hot account's last posting, which no fault has delayed.
func (p *EditedRecord) isPromptlyPaidByHot(c *Call) bool {
	return isPaidByHot(c) && c.Ask.ID == p.lastOfHot().Transfer
}

func (p *EditedRecord) lastOfHot() Posting {
	book := p.clean.books[hot]
	if book == nil || len(book.postings) == 0 {
		panic(noPlace("feed"))
	}
	return book.postings[len(book.postings)-1]
}

// lastAmidTraffic returns the ID of a debit of the hot account that was first sent after the answer to another, whose
// time is less than 5 s earlier. The very last debits can follow a longer silence.
func (p *EditedRecord) lastAmidTraffic() string {
	const apart = 500
	postings := p.clean.books[hot].postings
	for i := len(postings) - 1; i >= apart; i-- {
		earlier, later := postings[i-apart], postings[i]
		if p.clean.fateOf(earlier).acked < p.clean.fateOf(later).sent && millis(later.Time)-millis(earlier.Time) < 5000 {
			return later.Transfer
		}
	}
	panic(noPlace("feed"))
}

func (p *EditedRecord) hotBalanceBeforeTheLast() int64 {
	return p.lastOfHot().Balance - p.lastOfHot().Amount
}

func shift(by time.Duration) func(*Call) {
	return func(c *Call) { c.Got.Time = time.UnixMilli(millis(c.Got.Time)).Add(by).UTC().Format(timeLayout) }
}

// first is like edit, but takes the earliest call that fits.
func (p *EditedRecord) first(kind string, fits func(*Call) bool) *Call {
	i := slices.IndexFunc(p.calls, func(c *Call) bool { return c.kind() == kind && fits(c) })
	if i < 0 {
		panic(noPlace(kind))
	}
	return p.own(i)
}

// fullPage returns a page of the feed of member 1, whose transfers are sent one by one.
func (p *EditedRecord) fullPage() *Got {
	return &p.edit("feed", func(c *Call) bool { return c.Who == 1 && c.Label == "afterwards" && len(c.Got.Postings) == 1000 }).Got
}

// rewrite changes every answer for one ID, so that they still agree.
func (p *EditedRecord) rewrite(fits func(*Call) bool, change func(*Call)) {
	id := p.edit("transfer", fits).Ask.ID
	for i, c := range p.calls {
		if c.Ask.ID == id && c.HTTP == 200 {
			change(p.own(i))
		}
	}
}

// demandRefusal claims that the cluster had to wait while the given call was answered.
func (p *EditedRecord) demandRefusal(waitsFor string, during *Call) *Cut {
	p.cuts = []Cut{{
		From: during.Sent - 1, To: during.Answered + 1, MustRefuse: "planted", WaitsFor: waitsFor, Absent: []string{"a1"}, Status: "unavailable: a1",
	}}
	return &p.cuts[0]
}

// answerAmidRefusals makes the given answer the only thing that is wrong with such a period. The same rule would
// otherwise fail because no read or no new transfer was sent in it.
func (p *EditedRecord) answerAmidRefusals(waitsFor string, answer *Call) {
	period := p.demandRefusal(waitsFor, answer)
	p.calls = slices.DeleteFunc(p.calls, func(c *Call) bool { return c != answer && c.Sent > period.From && c.Answered < period.To })
	for _, refused := range append(transferCalls("", []Ask{fromHot()}), balanceOf(hot)) {
		refused.Node, refused.Sent, refused.Answered, refused.HTTP = answer.Node, answer.Sent, answer.Answered, 503
		p.calls = append(p.calls, &refused)
	}
}
