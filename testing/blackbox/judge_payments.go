package main

// The rules on the steps of payments. The last lookup of each payment claims what its steps were. That claim is tested
// against the requests, against the promises, and against every other answer. judge_funds.go has the rules on the money.

import (
	"cmp"
	"fmt"
	"slices"
)

const (
	stepWasRequested    = "P2: a stored step is one that was requested"
	stepKeepsItsOutcome = "P2: every answer and lookup shows a step's stored outcome"
	stepRunsOnce        = "P1: an acknowledged step is never executed again"
	refusalIsTrue       = "API: a step is refused only for a true reason"
	declineIsTrue       = "API: a step is declined only for a true reason"
	lookupIsFresh       = "P4: a lookup has every acknowledged step, and none that was sent later"
	onlyPartiesSee      = "access: only the payee takes a later step, and a decline is shown only to its sender"
	stepHasOneTime      = "P8: a step has one time everywhere"
	stepsGoForward      = "P8: a step's time is not before the previous step's"
	referenceIsExact    = "P9: the reference is shown exactly as it was sent"
	holdEndsOnce        = "P10: a hold ends once"
	postIsCovered       = "P10: a post is for at most what was held, and is not declined for funds"
	expiryIsKept        = "P10: a hold is posted only before its expiry, and expires only then"
	holdEnds            = "P10: a hold ends while the ledger serves"
	returnsAreBounded   = "P11: the returns never exceed what was settled"
	returnRunsOnce      = "P11: a return takes effect at most once"
	deadlineIsKept      = "P13: nothing succeeds at or after its deadline"
	waitsForTheSwitch   = "upgrade: the new program refuses no call for its rules"
)

// A Payment is what the record says of one ID.
type Payment struct {
	ask      Ask
	terms    Terms
	attempts []*Call // of all its steps
	lookups  []*Call
	last     *Call // the operator's last lookup
	steps    []*TakenStep
}

// A TakenStep is a stored step, which took effect at some moment between `sent` and `acked`.
type TakenStep struct {
	Step
	of          *Payment
	sent, acked int64
	cutoff      int // as the feeds show it, or 0
}

func (s *TakenStep) String() string { return fmt.Sprintf("%+v of %v", s.Step, s.of.last) }

func (s *TakenStep) succeeded() bool { return s.Outcome == "settled" || s.Outcome == "held" }

func (p *Payment) step(number int) *TakenStep {
	for _, it := range p.steps {
		if it.Number == number {
			return it
		}
	}
	return nil
}

// stepFor returns the stored step in the place that a call asks for, or nil.
func (p *Payment) stepFor(c *Call) *TakenStep {
	if c.Kind != "return" {
		return p.step(min(1, slices.Index(stepKinds, c.Kind)))
	}
	for _, it := range p.steps {
		if it.ReturnID == c.Terms.ReturnID {
			return it
		}
	}
	return nil
}

// asksFor reports whether a call has the content of the step that is stored in its place.
func (p *Payment) asksFor(c *Call, s *TakenStep) bool {
	kind := c.Kind
	if kind == "transfer" {
		kind = map[bool]string{false: "pay", true: "hold"}[p.terms.HoldSeconds > 0]
	}
	return kind == s.Kind && cmp.Or(c.Ask.Amount, p.ask.Amount) == s.Amount && c.terms().Code == s.Code
}

// settled returns what the first leg has moved, before any return.
func (p *Payment) settled() int64 {
	for _, it := range p.steps {
		if it.Number < 2 && it.Outcome == "settled" {
			return it.Amount
		}
	}
	return 0
}

// returned returns the sum of the settled returns that had been sent by the given time.
func (p *Payment) returned(by int64) (sum int64) {
	for _, it := range p.steps {
		if it.Number >= 2 && it.Outcome == "settled" && it.sent <= by {
			sum += it.Amount
		}
	}
	return sum
}

func (p *Payment) involves(account uint64) bool {
	return p.ask.Credit == account || slices.ContainsFunc(p.terms.Linked, func(it Leg) bool { return it.Credit == account })
}

// judgePayments is given the labels of those that read the feeds.
func (v *Verdict) judgePayments(cuts []Cut, readers ...string) *Verdict {
	if !v.require(len(v.byKind["log"]) > 0, everyNodeServes, "the final reads were never made, so no payment is judged") {
		return v
	}
	v.payments, v.controls = v.gatherPayments(), v.gatherControls()
	times := map[key]string{}
	for _, p := range v.payments {
		v.placeSteps(p, times)
		v.judgeSteps(p)
		v.judgeAttempts(p)
		for _, c := range p.lookups {
			v.judgeLookupOf(p, c)
		}
	}
	v.judgeOrderOfTimes(times)
	v.judgeAccuracyOfTimes(times)
	v.judgeFunds()
	v.judgeCaps()
	for _, reader := range readers {
		hasBegun := slices.ContainsFunc(v.byKind["feed"], func(c *Call) bool { return c.Label == reader })
		if v.require(hasBegun, concludesInTime, "the feeds were never read by", reader) {
			v.judgeStepsInFeeds(reader)
		}
	}
	v.judgeStepsInCutoffs()
	v.judgeListsOfDeclines()
	v.judgeListsOfHolds()
	v.judgeSeals()
	v.judgeSettlements()
	v.judgeTheSwitch()
	v.judgeCuts(cuts)
	v.judgeService(cuts)
	v.judgeUpkeep(cuts)
	return v
}

func (v *Verdict) gatherPayments() map[string]*Payment {
	payments := map[string]*Payment{}
	for _, kind := range stepKinds {
		for _, c := range v.byKind[kind] {
			if payments[c.Ask.ID] == nil {
				payments[c.Ask.ID] = &Payment{ask: c.Ask, terms: c.terms()}
			}
			payments[c.Ask.ID].attempts = append(payments[c.Ask.ID].attempts, c)
		}
	}
	for _, c := range v.byKind["lookup"] {
		if p := payments[c.Ask.ID]; p != nil && c.final() {
			if p.lookups = append(p.lookups, c); isLast(c) && (p.last == nil || c.Sent > p.last.Sent) {
				p.last = c
			}
		}
	}
	for id, p := range payments {
		if !v.require(p.last != nil && len(p.last.Details.Steps) > 0, lookupIsFresh, "the last lookup does not find", p.attempts[0]) {
			delete(payments, id)
		}
	}
	return payments
}

// placeSteps finds the period in which each step took effect. An expiry is acknowledged by any answer that shows it.
func (v *Verdict) placeSteps(p *Payment, times map[key]string) {
	for _, it := range p.last.Details.Steps {
		p.steps = append(p.steps, &TakenStep{Step: it, of: p, sent: never, acked: never})
	}
	for _, s := range p.steps {
		fate := &Fate{acked: never}
		for _, c := range p.attempts {
			if p.stepFor(c) != s || !p.asksFor(c, s) && s.Outcome != "expired" {
				continue
			}
			if s.sent = min(s.sent, c.Sent); c.HTTP == 200 && c.Answered < s.acked {
				fate.Call, s.acked = c, c.Answered
			}
		}
		v.counts[fmt.Sprint("steps: ", s.Kind, " ", cmp.Or(s.Reason, s.Outcome))]++
		if s.Outcome == "expired" {
			s.sent = (millis(p.last.Details.Expires) - millisOutInALabMax) * 1e6
			v.noteHighest("most ms by which a hold outlived its expiry", int(millis(s.Time)-millis(p.last.Details.Expires)))
			for _, c := range p.lookups {
				if c.HTTP == 200 && c.Details.State == "expired" {
					s.acked = min(s.acked, c.Answered)
				}
			}
		} else if v.require(s.sent != never, stepWasRequested, s) && v.require(s.acked != never, everyIDIsAnswered, s) {
			id := key{true, p.ask.ID}
			if s.Number > 0 {
				id.id += fmt.Sprint("/", s.Number)
			}
			fate.sent, fate.acked = s.sent, s.acked
			v.fates[id], times[id] = fate, s.Time
		}
	}
}

// judgeSteps holds a payment's stored steps to the promises.
func (v *Verdict) judgeSteps(p *Payment) {
	deadline := int64(never)
	if p.terms.Deadline != "" {
		deadline = millis(p.terms.Deadline)
	}
	isHeld, expires := p.steps[0].Outcome == "held", min(deadline, millis(p.steps[0].Time)+1000*p.terms.HoldSeconds)
	for i, s := range p.steps {
		at := millis(s.Time)
		v.require(at > 0 && (i == 0 || at >= millis(p.steps[i-1].Time)), stepsGoForward, s)
		if s.Number < 2 && deadline != never {
			v.require(!s.succeeded() || at < deadline, deadlineIsKept, s)
		}
		if s.Outcome == "declined" {
			v.require(map[string]bool{
				"insufficient_funds": true,              // See judgeFunds.
				"cap_exceeded":       v.controls != nil, // See judgeCaps.
				"debits_stopped":     v.controls != nil,
				"deadline_passed":    s.Number == 0 && at >= deadline,
				"unknown_account":    s.Number == 0 && p.involves(neverOpened),
				"account_blocked":    s.Number < 2 && p.involves(oftenBlocked),
			}[s.Reason], declineIsTrue, s)
		} else if s.Number == 0 {
			v.require(isHeld == (p.terms.HoldSeconds > 0) && !p.involves(neverOpened), stepWasRequested, s)
		}
		if s.Kind == "return" {
			v.require(s.Number >= 2 && p.stepFor(&Call{Kind: "return", Terms: &Terms{ReturnID: s.ReturnID}}) == s, returnRunsOnce, s)
			v.require(p.returned(never) <= p.settled(), returnsAreBounded, s)
		} else if i > 0 {
			v.require(isHeld && i == 1 && s.Number == 1, holdEndsOnce, s)
			v.require(s.Amount <= p.ask.Amount && s.Reason != "insufficient_funds", postIsCovered, s)
			v.require((s.Outcome == "expired") == (at >= expires), expiryIsKept, s)
		}
	}
	if isHeld {
		v.require(millis(p.last.Details.Expires) == expires, expiryIsKept, p.last)
		v.require(p.step(1) != nil || p.last.Answered/1e6 < expires, holdEnds, p.last)
	}
}

func (v *Verdict) judgeAttempts(p *Payment) {
	executions := map[*TakenStep]int{}
	for _, c := range p.attempts {
		// Only after a loss can a later step meet a declined payment, which has no payee.
		s, isAllowed := p.stepFor(c), c.Kind == "transfer" || c.Who == callerFor(p.ask.Credit) && p.steps[0].Outcome != "declined"
		switch {
		case !c.final() || c.isTooEarly():
		case c.HTTP == 400 && v.doubted[c.Ask.ID] != nil && p.mayLackAnEarlierStep(c):
			v.counts["steps that followed a lost one: "+c.Got.Reason]++
		case !isAllowed || c.HTTP == 403:
			v.require(!isAllowed && c.HTTP == 403, onlyPartiesSee, c)
		case c.HTTP != 200:
			v.counts["refused steps: "+c.Kind+" "+c.Got.Reason]++
			isTaken := s != nil && p.asksFor(c, s)
			v.require(!isTaken && map[string]bool{
				"id_already_used":  s != nil && s.sent <= c.Answered,
				"exceeds_hold":     c.Kind == "post" && c.Ask.Amount > p.ask.Amount,
				"bad_legs":         c.Kind == "post" && c.Ask.Amount != 0 && len(p.terms.Linked) > 0,
				"exceeds_original": c.Kind == "return" && c.Ask.Amount+p.returned(c.Answered) > p.settled(),
			}[c.Got.Reason], refusalIsTrue, c, p.last)
		case v.require(s != nil, stepKeepsItsOutcome, c, p.last):
			isSame := c.Got.Outcome == s.Outcome && c.Got.Reason == s.Reason && c.Details.Step == s.Number
			isOwn := s.Outcome == "expired" || p.asksFor(c, s) && cmp.Or(c.Got.Amount, p.ask.Amount) == s.Amount
			v.require(isSame && isOwn && (s.Outcome != "held" || c.Details.Expires == p.last.Details.Expires), stepKeepsItsOutcome, c, s)
			v.require(c.Got.Time == s.Time, stepHasOneTime, c, s)
			if !c.Got.Replayed {
				executions[s]++
				v.require(executions[s] == 1 && c.Sent <= s.acked, stepRunsOnce, c, s)
			}
		}
	}
}

func (v *Verdict) judgeLookupOf(p *Payment, c *Call) {
	first, isPayee := p.steps[0], c.Who == operator || c.Who == callerFor(p.ask.Credit)
	if c.HTTP == 404 {
		v.require(first.acked >= c.Sent, lookupIsFresh, c, first)
		return
	}
	isCredited := isPayee || slices.ContainsFunc(p.terms.Linked, func(it Leg) bool { return callerFor(it.Credit) == c.Who })
	maySee := c.Who == operator || c.Who == callerFor(p.ask.Debit) || isCredited && first.Outcome != "declined"
	if !v.require(c.HTTP == map[bool]int{true: 200, false: 403}[maySee], onlyPartiesSee, c, first) || !maySee {
		return
	}
	told := c.Details
	isSame := c.Got.Debit == p.ask.Debit && c.Got.Credit == p.ask.Credit && slices.Equal(told.Linked, p.terms.Linked)
	v.require(isSame && told.Deadline == p.terms.Deadline && told.HoldSeconds == p.terms.HoldSeconds, stepWasRequested, c, p.attempts[0])
	v.require(told.Reference == p.terms.Reference, referenceIsExact, c, p.attempts[0])
	// The fields of a plain transfer describe the post, if the lookup shows one.
	state, returned, plain := "", int64(0), first.Step
	for _, it := range told.Steps {
		s := p.step(it.Number)
		if !v.require(s != nil, stepKeepsItsOutcome, c, p.last) {
			continue
		}
		v.require(it.Time == s.Time, stepHasOneTime, c, s)
		it.Time = s.Time
		v.require(it == s.Step, stepKeepsItsOutcome, c, s)
		if it.Kind == "post" {
			plain = it
		}
		if it.Number < 2 {
			state = it.Outcome
		} else if it.Outcome == "settled" {
			returned += it.Amount
		}
	}
	v.require(c.Got.Amount == plain.Amount, stepWasRequested, c, p.last)
	v.require(c.Got.Time == plain.Time, stepHasOneTime, c, p.last)
	v.require(c.Got.Outcome == plain.Outcome && c.Got.Reason == plain.Reason && told.State == state && told.Returned == returned, stepKeepsItsOutcome, c, p.last)
	for _, s := range p.steps {
		isShown := slices.ContainsFunc(told.Steps, func(it Step) bool { return it.Number == s.Number })
		if s.Kind == "return" && s.Outcome == "declined" && !isPayee {
			v.require(!isShown, onlyPartiesSee, c, s)
		} else {
			v.require(isShown && s.sent <= c.Answered || !isShown && s.acked >= c.Sent, lookupIsFresh, c, s)
		}
	}
}

// judgeTheSwitch forbids `not_enabled`, which only the older program may say.
func (v *Verdict) judgeTheSwitch() {
	for _, c := range slices.Concat(v.byKind["transfer"], v.byKind["return"], v.byKind["position"]) {
		v.require(!c.isTooEarly() || v.isFromOlder(c), waitsForTheSwitch, c)
	}
}
