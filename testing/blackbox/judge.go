package main

// The checker, which compares a record with the promises, using only what the clients saw. This file has the verdict,
// the rules on transfer IDs, and the rules that apply to every kind of answer.

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
)

const never = math.MaxInt64

// These two rules do not apply to a ledger that ended in a disaster.
const (
	everyIDIsAnswered = "P7: every ID gets a final answer"
	everyNodeServes   = "P7: every node serves at the end"
)

const hidesDeclines = "lookup: a payee never sees a decline"

type Verdict struct {
	broken  map[string][]string // the evidence for the first few violations of each rule
	counts  map[string]int
	judged  map[string]int
	misses  map[string]int
	byKind  map[string][]*Call
	books   map[uint64]*Book
	fates   map[key]*Fate
	members map[int]*Timeline[bool] // whether each member is suspended
	// Whether the record is a scenario's, whose accounts were imported when its lab started. See judge_scenarios.go.
	isScenario bool
	unbooked   map[int]int64 // for each member, the opening balances of the accounts that have no Book
	// Whether the record has payments, which have rules of their own. See judge_payments.go.
	hasPayments bool
	payments    map[string]*Payment
	purses      Purses
	controls    map[int]*Controls // only if the record has caps or stops. See judge_caps.go.
	gains       Purses
	doubted     map[string][]*Call // for each payment, the attempts whose effect a recovery or a restore may have lost
}

// A key identifies a request. Transfers and admin operations have separate spaces of IDs, but see judgeSharedIDs.
type key struct {
	isTransfer bool
	id         string
}

// Fate is what happened to an ID: its first answer, when that content was first sent, and when it was acknowledged. If
// the ID was never answered, it may have taken effect at any time after it was sent.
type Fate struct {
	*Call
	sent, acked int64
}

func newVerdict() *Verdict {
	return &Verdict{
		broken: map[string][]string{}, counts: map[string]int{}, judged: map[string]int{}, misses: map[string]int{},
		byKind: map[string][]*Call{}, books: map[uint64]*Book{}, fates: map[key]*Fate{},
		members: map[int]*Timeline[bool]{}, unbooked: map[int]int64{}, doubted: map[string][]*Call{},
	}
}

func judge(calls []*Call, cuts []Cut) *Verdict {
	v := judgeQuickly(calls, cuts)
	if v.isScenario { // Too many calls overlap for a search, and judgeOrderOfPostings needs none.
		return v
	}
	return v.judgeLinearizability()
}

// judgeQuickly applies every rule except linearizability, which needs a search.
func judgeQuickly(calls []*Call, cuts []Cut) *Verdict {
	v := newVerdict()
	if slices.ContainsFunc(calls, isMessage("message", "pacs.008")) {
		v.isScenario = true
		return v.judgeMessages(calls)
	}
	v.judgeSavedBlocks(calls)
	v.hasPayments = slices.ContainsFunc(calls, func(it *Call) bool { return it.Details != nil })
	for _, call := range v.judgeLedgers(calls, cuts) {
		v.byKind[call.kind()] = append(v.byKind[call.kind()], call)
		v.counts["calls: "+call.kind()]++
		if call.Label == "batch" && call.HTTP == 200 {
			v.counts["transfers answered in batches"]++
		}
		if call.Label == "stream" && call.HTTP == 200 {
			v.counts["postings in streams"] += len(call.Got.Postings)
		}
		if call.Ask.CSV && call.HTTP == 200 {
			v.counts["statements as CSV"]++
		}
		if call.Label == "woken" && call.HTTP == 200 {
			v.counts["answers of a node that was waking"]++
		}
		if call.Label == old {
			v.counts[fmt.Sprint("old ", call.Kind, ": status ", call.HTTP)]++
		}
		v.isScenario = v.isScenario || call.Label == imported
		v.judgeShape(call)
	}
	for _, c := range v.byKind["finding"] {
		v.require(false, c.Label, c.Got.Message)
	}
	if v.hasPayments {
		return v.judgePayments(cuts, "afterwards", "stream").judgePaymentsAfterLosses()
	}
	v.openBooks()
	v.judgeBulkOpenings()
	v.judgeIDs(cuts)
	v.post()
	// A scenario whose cluster is stuck reads no feeds, and their absence would bury the cause in other violations.
	if !v.isScenario || v.require(len(v.byKind["log"]) > 0, everyNodeServes, "the final reads were never made, so no feed is judged") {
		v.judgeFeeds()
		v.judgeRereadFeeds()
		v.judgeStatements()
		if v.isScenario {
			v.judgeOrderOfPostings()
		}
	}
	v.judgeTransfers()
	v.judgeReads()
	v.judgeLookups()
	v.judgeTimes()
	v.judgeBatches()
	v.judgeService(cuts)
	v.judgeCutoffs()
	v.judgeChanges()
	v.judgeAuditLog()
	v.judgeLoggedPayments()
	v.judgePolicy()
	v.judgeUpkeep(cuts)
	v.judgeUpgrade()
	v.judgeRestores()
	return v
}

func (v *Verdict) require(holds bool, rule string, evidence ...any) bool {
	v.judged[rule]++
	if !holds {
		if v.misses[rule]++; v.misses[rule] <= 3 {
			v.broken[rule] = append(v.broken[rule], fmt.Sprintf("%.1500s", fmt.Sprintln(evidence...)))
		}
	}
	return holds
}

func (v *Verdict) noteHighest(name string, value int) { v.counts[name] = max(v.counts[name], value) }

// with merges in another verdict, which must be about different rules.
func (v *Verdict) with(other *Verdict) *Verdict {
	maps.Copy(v.judged, other.judged)
	maps.Copy(v.misses, other.misses)
	maps.Copy(v.broken, other.broken)
	return v
}

func (v *Verdict) print() bool {
	for _, name := range slices.Sorted(maps.Keys(v.counts)) {
		fmt.Printf("%9d  %s\n", v.counts[name], name)
	}
	fmt.Println("\n   judged  broken")
	for _, rule := range slices.Sorted(maps.Keys(v.judged)) {
		fmt.Printf("%9d %7d  %s\n", v.judged[rule], v.misses[rule], rule)
	}
	for _, rule := range slices.Sorted(maps.Keys(v.broken)) {
		for _, evidence := range v.broken[rule] {
			fmt.Printf("VIOLATION %s: %s\n", rule, evidence)
		}
	}
	fmt.Println("rules broken:", len(v.broken))
	return len(v.broken) == 0
}

func (v *Verdict) judgeShape(c *Call) {
	if c.HTTP == 0 {
		return
	}
	sound := c.Unreadable == "" && (c.HTTP == 200 || c.Got.Reason != "" && c.Got.Message != "")
	if c.isStep() {
		sound = sound && c.Got.ID == c.Ask.ID && slices.Contains(statuses[c.Got.Outcome], c.HTTP)
		sound = sound && (c.Terms != nil || !slices.Contains(outcomesOfHolds, c.Got.Outcome))
	}
	v.require(sound && (c.HTTP != 429 || c.RetryAfter != ""), "API: an answer has its status and its fields", c)
}

// balanceReads returns the calls that show an account's present balance: reads, and the newest pages of statements.
func (v *Verdict) balanceReads() []*Call {
	return slices.DeleteFunc(slices.Concat(v.byKind["read"], v.byKind["statement"]), func(c *Call) bool { return c.Ask.Through > 0 })
}

func (v *Verdict) owns(who int, account uint64) bool {
	return who == operator || v.books[account] != nil && v.books[account].member == who
}

// permitted checks that a call was served or forbidden as `allowed` says. It returns whether the call has a successful
// answer that other rules should check.
func (v *Verdict) permitted(c *Call, allowed bool) bool {
	switch {
	case !c.final() || c.Who == revokedMember:
		return false
	case allowed:
		return v.require(c.HTTP == 200, "access: an owner is served", c)
	}
	v.require(c.HTTP == 403, "access: anyone but the owner is forbidden", c)
	return false
}

func (v *Verdict) judgeIDs(cuts []Cut) {
	attempts := map[key][]*Call{}
	for _, c := range slices.Concat(v.byKind["transfer"], v.byKind["change"], v.byKind["cutoff"]) {
		isTransfer := c.Kind == "transfer"
		switch {
		case isTransfer && (c.Ask.Amount < 1 || c.Ask.Debit == c.Ask.Credit):
			v.require(!c.final() || c.HTTP == 400, "API: a malformed transfer is invalid", c)
		case isTransfer && !v.owns(c.Who, c.Ask.Debit):
			v.permitted(c, false)
		default:
			v.require(!c.final() || c.HTTP == 200 || c.HTTP == 409, "access: an owner is served", c)
			attempts[key{isTransfer, c.Ask.ID}] = append(attempts[key{isTransfer, c.Ask.ID}], c)
		}
	}
	v.judgeSharedIDs(attempts)
	for id, calls := range attempts {
		if v.fates[id] = v.judgeID(calls); v.fates[id].acked == never {
			v.allowRivals(id, calls)
		}
	}
	v.judgeCuts(cuts)
}

func (v *Verdict) judgeCuts(cuts []Cut) {
	for i, cut := range cuts {
		if cut.Site == "" {
			continue
		}
		served := map[string]int{}
		for _, c := range v.byKind["transfer"] {
			if c.HTTP == 200 && c.Sent > cut.From && c.Answered < cut.To {
				if fate := v.fates[key{true, c.Ask.ID}]; fate != nil && fate.sent > cut.From {
					served[siteOf(c.Node)]++
				}
			}
		}
		for _, c := range v.balanceReads() {
			if c.HTTP == 200 && c.Sent > cut.From && c.Answered < cut.To {
				served[siteOf(c.Node)]++
			}
		}
		v.counts[fmt.Sprintf("cut %d: new IDs and reads were answered by %v", i+1, served)]++
		// A cut amid other faults may leave neither site serving. Any other cut is also a period that must show service.
		alone := len(served) == 0 && !v.isScenario || len(served) == 1 && (cut.Site == "any" || served[cut.Site] > 0)
		v.require(alone, "P5: one site serves during a cut", cut, served)
	}
}

// allowRivals handles an ID that was never answered. Any of the different requests that were sent under it may have
// taken effect, so each gets a Fate of its own.
func (v *Verdict) allowRivals(id key, calls []*Call) {
	for _, c := range calls {
		if rival := (key{id.isTransfer, fmt.Sprint(c.Ask)}); c.Ask != v.fates[id].Ask {
			if v.fates[rival] == nil || c.Sent < v.fates[rival].sent {
				v.fates[rival] = &Fate{c, c.Sent, never}
			}
		}
	}
}

func (v *Verdict) judgeID(calls []*Call) *Fate {
	fate := &Fate{calls[0], never, never}
	for _, c := range calls {
		if c.HTTP == 200 && c.Answered < fate.acked {
			fate.Call, fate.acked = c, c.Answered
		}
	}
	for _, c := range calls {
		if c.Ask == fate.Ask {
			fate.sent = min(fate.sent, c.Sent)
		}
	}
	if !v.require(fate.acked != never, everyIDIsAnswered, calls[0]) {
		return fate
	}
	v.counts[fmt.Sprint("IDs: ", cmp.Or(fate.Ask.Action, fate.Kind), " ", cmp.Or(fate.Got.Reason, fate.Got.Outcome))]++
	firsts := 0
	for _, c := range calls {
		switch c.HTTP {
		case 409:
			v.require(c.Ask != fate.Ask && c.Answered >= fate.sent, "P2: a conflict is reported only for different content", c, fate)
		case 200:
			same := c.Got.Outcome == fate.Got.Outcome && c.Got.Reason == fate.Got.Reason && c.Got.Cutoff == fate.Got.Cutoff
			v.require(c.Ask == fate.Ask && same, "P2: a retry gets the first outcome", c, fate)
			if !c.Got.Replayed && c.Kind != "cutoff" {
				firsts++
				v.require(firsts == 1 && c.Sent <= fate.acked, "P1: an acknowledged request is never executed again", c, fate)
			}
		}
	}
	return fate
}

func (v *Verdict) judgeLookups() {
	for _, c := range v.byKind["lookup"] {
		fate := v.fates[key{true, c.Ask.ID}]
		switch {
		case !c.final() || fate != nil && fate.acked == never:
		case c.HTTP == 404:
			v.require(fate == nil || fate.acked >= c.Sent, "lookup: it finds all that was acknowledged", c, fate)
		case !v.require(fate != nil && fate.sent <= c.Answered, "lookup: it returns the real transfer and outcome", c, fate):
		case v.permitted(c, v.mayLookUp(c, fate)):
			told := Ask{ID: c.Got.ID, Debit: c.Got.Debit, Credit: c.Got.Credit, Amount: c.Got.Amount}
			same := told == fate.Ask && c.Got.Outcome == fate.Got.Outcome && c.Got.Reason == fate.Got.Reason
			v.require(same, "lookup: it returns the real transfer and outcome", c, fate)
		}
	}
}

// mayLookUp reports whether a lookup's caller may see the transfer. Release d1827beb showed a payee its declines too.
func (v *Verdict) mayLookUp(c *Call, fate *Fate) bool {
	isPayer, isPayee := v.owns(c.Who, fate.Ask.Debit), v.owns(c.Who, fate.Ask.Credit)
	if isPayer || !isPayee || fate.Got.Outcome == "settled" {
		return isPayer || isPayee
	}
	if v.isFromOlder(c) {
		return c.HTTP == 200
	}
	v.require(c.HTTP == 403 && c.Got.Debit == 0 && c.Got.Amount == 0 && c.Got.Reason == "forbidden", hidesDeclines, c, fate)
	return false
}
