package main

// The traffic of payments: holds, posts, voids, expiries, returns and linked legs, with rival steps sent to both sites
// at once. It has the accounts of the dense traffic too, so that the faults of any scenario can question its nodes.

import (
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	firstTrader  = span / 2 // each member has accounts from this offset on, which are near their limits
	traders      = 3
	firstLoner   = firstTrader + traders // and then two accounts that only one caller at a time uses
	lonersFunds  = 1000
	oftenBlocked = hot + sinks + 1
	neverOpened  = oftenBlocked + 1
	longHold     = 3600 // in seconds, which is longer than any run
)

var paymentTraffic = Traffic{
	accounts: paymentAccounts(), start: (*Scene).startPayments, withoutHTTP2: 2, hasDetails: true,
	commandMax: 2 * time.Minute, answersMax: grace, verifyMax: 5 * time.Minute,
}

func paymentAccounts() []Ask {
	accounts := append(slices.Clone(denseAccounts), termsOf(oftenBlocked, 0))
	for _, member := range sceneMembers {
		base := uint64(member) * span
		for n := range uint64(traders) {
			accounts = append(accounts, Ask{Account: base + firstTrader + n, Member: member, Opening: 4000, Limit: 200})
		}
		accounts = append(accounts, Ask{Account: base + firstLoner, Member: member, Opening: lonersFunds}, Ask{Account: base + firstLoner + 1, Member: member})
	}
	return accounts
}

// Payments is the state of that traffic.
type Payments struct {
	*Scene
	isEnabled atomic.Bool // whether the ledger has been seen to have the rules for payments
	steps     []Call
	plain     chan Ask // settled transfers without terms, the oldest first
}

func (d *Scene) startPayments() { d.newPayments() }

// newPayments starts the traffic.
func (d *Scene) newPayments() *Payments {
	p := &Payments{Scene: d, plain: make(chan Ask, 2000)}
	d.beforeFinalReads = p.conclude
	d.listenTo(sceneMembers...)
	d.every(20, 300, p.payPlainly)
	d.every(10, 300, func() {
		if call := d.client.send(balanceOf(pick(paymentAccounts()).Account), d.client.anyNode()); call.HTTP == 200 {
			raise(&d.read, call.Sent)
		}
	})
	every := func(ms float64, most int, part func()) { // An older program knows none of these calls.
		d.every(ms, most, func() {
			if !runsOlder.Load() {
				part()
			}
		})
	}
	every(12, 400, func() { call := newPayment(); p.follow(call, p.decide(call, d.client.anyNode())) })
	every(400, 4, p.payInBatch)
	every(50, 20, p.returnAnOldTransfer)
	every(500, 1, p.blockBriefly)
	every(300, 4, p.listHolds)
	every(1000, 1, func() {
		if p.isEnabled.Load() {
			p.decide(d.client.newCutoff(), d.client.anyNode())
		}
	})
	for i, member := range sceneMembers {
		every(20, 1, func() {
			p.spendAllFunds(uint64(member)*span+firstLoner, uint64(sceneMembers[(i+1)%4])*span+firstLoner+1)
		})
	}
	return p
}

func chance(percent int) bool { return rand.IntN(100) < percent }

func traderOtherThan(account uint64) uint64 {
	for {
		if it := uint64(pick(sceneMembers))*span + firstTrader + rand.Uint64N(traders); it != account {
			return it
		}
	}
}

func payment(ask Ask, terms Terms) Call {
	return Call{Kind: "transfer", Who: callerFor(ask.Debit), Ask: ask, Terms: &terms}
}

// later returns a step that the payee takes.
func later(kind string, of Ask, amount int64) Call {
	call := Call{Kind: kind, Who: callerFor(of.Credit), Ask: Ask{ID: of.ID, Amount: amount}, Terms: &Terms{}}
	if kind == "return" {
		call.Terms.ReturnID = formatID(rand.Uint64(), rand.Uint64())
	}
	if kind != "post" && chance(50) {
		call.Terms.Code = pick([]string{"AC04", "AM05", "MD07"})
	}
	return call
}

func newPayment() Call {
	if chance(15) {
		return withRandomTerms(fromHot(), func() uint64 { return pick([]uint64{oftenBlocked, oftenBlocked, hot + 1, neverOpened}) })
	}
	return fromTrader(traderOtherThan(0))
}

func fromTrader(debit uint64) Call {
	return withRandomTerms(transferOf(debit, traderOtherThan(debit), 2+rand.Int64N(600)), func() uint64 { return traderOtherThan(debit) })
}

func withRandomTerms(ask Ask, feeAccount func() uint64) Call {
	var terms Terms
	for range pick([]int{0, 1, 35, 1 + rand.IntN(35)}) {
		terms.Reference += string(rune(' ' + rand.IntN(95)))
	}
	if chance(25) {
		ms := pick([]int{-20 + rand.IntN(60), rand.IntN(1500)})
		terms.Deadline = time.Now().Add(time.Duration(ms) * time.Millisecond).UTC().Format(timeLayout)
	}
	if chance(60) {
		terms.HoldSeconds = pick([]int64{1, 1, 2, longHold})
	}
	for range pick([]int{0, 0, 0, 1, 2, 3}) {
		terms.Linked = append(terms.Linked, Leg{ask.Debit, feeAccount(), 1 + rand.Int64N(50)})
	}
	return payment(ask, terms)
}

// decide retries a call until it has a final answer. Sometimes the other site is sent it at the same moment.
func (p *Payments) decide(call Call, node string) (answer *Call) {
	if call.isStep() {
		p.memory.Lock()
		p.steps = append(p.steps, call)
		p.memory.Unlock()
		if chance(15) {
			p.work.Go(func() { p.patient.send(call, p.client.across(node)) })
		}
	}
	return p.insistOn(call, node)
}

func (p *Payments) insistOn(call Call, node string) (answer *Call) {
	p.persist(node, func(node string) bool {
		if call.Kind == "change" { // One that lifts a restriction must name its ledger.
			call.Named = readClusterFile(p.file()).ID
		}
		answer = p.client.send(call, node)
		return answer.final() && !answer.isTooEarly()
	})
	if answer.Got.Outcome == "held" {
		p.isEnabled.Store(true)
	}
	return answer
}

// question asks the other site about a step that has just been answered.
func (p *Payments) question(of Ask, answer *Call) {
	account := pick([]uint64{of.Debit, of.Credit})
	member := callerFor(account)
	call := pick([]Call{lookup(member, of.ID), lookup(pick(sceneMembers), of.ID), balanceOf(account), positionOf(member)})
	p.client.send(call, p.client.across(answer.Node))
}

func positionOf(member int) Call {
	return Call{Kind: "position", Who: member, Ask: Ask{Member: member}}
}

// race sends steps to alternate sites at once, and returns the sum of those that settled.
func (p *Payments) race(of Ask, calls ...Call) int64 {
	var settled atomic.Int64
	var all sync.WaitGroup
	node := p.client.anyNode()
	for _, call := range calls {
		node = p.client.across(node)
		at := node
		all.Go(func() {
			answer := p.decide(call, at)
			if p.question(of, answer); answer.Got.Outcome == "settled" {
				settled.Add(answer.Got.Amount)
			}
		})
	}
	all.Wait()
	return settled.Load()
}

// follow takes a payment's later steps.
func (p *Payments) follow(call Call, answer *Call) {
	p.question(call.Ask, answer)
	settled := map[string]int64{"settled": call.Ask.Amount}[answer.Got.Outcome]
	if answer.Got.Outcome == "held" {
		settled = p.endHold(call, millis(answer.Details.Expires))
	}
	if settled > 0 && chance(40) {
		p.returnParts(call.Ask, settled)
	}
}

// endHold returns what was posted.
func (p *Payments) endHold(call Call, expires int64) int64 {
	of := call.Ask
	post, void := later("post", of, 0), later("void", of, 0)
	if len(call.Terms.Linked) == 0 && chance(40) {
		post.Ask.Amount = rand.Int64N(of.Amount)
	}
	if chance(5) {
		p.race(of, later("post", of, of.Amount+1), by(pick(sceneMembers), void))
	}
	if call.Terms.HoldSeconds == longHold {
		if of.Debit == hot && chance(20) {
			return 0 // It stays open.
		}
	} else if chance(20) {
		return 0 // It expires.
	} else if chance(30) { // The step races the expiry.
		time.Sleep(time.Until(time.UnixMilli(expires - 30 + rand.Int64N(40))))
	}
	return p.race(of, pick([][]Call{{post}, {post}, {void}, {post, void}, {void, post}})...)
}

// returnParts sends up to three returns at once, which often add up to more than was settled.
func (p *Payments) returnParts(of Ask, settled int64) {
	var returns []Call
	for range 1 + rand.IntN(3) {
		returns = append(returns, later("return", of, 1+rand.Int64N(settled)))
	}
	if chance(10) { // The same return ID, with another amount.
		rival := returns[0]
		rival.Ask.Amount++
		returns = append(returns, rival)
	}
	p.race(of, returns...)
}

func (p *Payments) payPlainly() {
	ask, first := fromHot(), now()
	if p.decide(transferCalls("", []Ask{ask})[0], p.client.anyNode()).Got.Outcome == "settled" {
		raise(&p.settled, first)
		select {
		case p.plain <- ask:
		default:
		}
	}
}

// returnAnOldTransfer takes a transfer that an older program settled, if the run began with one.
func (p *Payments) returnAnOldTransfer() {
	select {
	case ask := <-p.plain:
		p.returnParts(ask, ask.Amount)
	default:
	}
}

// payInBatch makes one attempt with a batch, and then sends each of its payments again alone.
func (p *Payments) payInBatch() {
	debit, calls := traderOtherThan(0), make([]Call, 8)
	for i := range calls {
		calls[i] = fromTrader(debit)
	}
	p.client.attemptBatch(calls, chance(50), p.client.anyNode())
	var all sync.WaitGroup
	for _, call := range calls {
		all.Go(func() { p.follow(call, p.decide(call, p.client.anyNode())) })
	}
	all.Wait()
}

// blockBriefly gets payments and posts declined because of one of their linked legs.
func (p *Payments) blockBriefly() {
	for _, action := range []string{"block", "unblock"} {
		p.decide(Call{Kind: "change", Ask: Ask{ID: p.client.newID(), Action: action, Account: oftenBlocked}}, p.client.anyNode())
		sleep(150)
	}
}

// listHolds reads a list's pages from alternate sites, and records them as one answer. It gives up on any refusal.
func (p *Payments) listHolds() {
	member := pick(sceneMembers)
	call := Call{Kind: "holds", Who: member, Ask: Ask{Member: member, Action: pick([]string{"payer", "payee"}), PageSize: pick([]int{10, 1000})}}
	whole := p.client.exchange(call, p.client.anyNode())
	for page := whole; page.HTTP == 200 && page.Got.Next != ""; {
		call.Ask.Cursor = page.Got.Next
		if page = p.client.exchange(call, p.client.across(page.Node)); !page.final() || page.Ledger != whole.Ledger {
			return
		}
		whole.HTTP, whole.Answered, whole.Details.Holds = page.HTTP, page.Answered, append(whole.Details.Holds, page.Details.Holds...)
	}
	p.client.note(whole)
}

// spendAllFunds takes steps one by one, at alternate sites, and each needs all that the one before has left. So each
// has only one right answer. It ends with the balances that it began with.
func (p *Payments) spendAllFunds(payer, payee uint64) {
	node := p.client.anyNode()
	take := func(call Call) *Call {
		answer := p.decide(call, node)
		node = p.client.across(answer.Node)
		p.client.send(balanceOf(payer), node)
		return answer
	}
	hold, posted, expires := transferOf(payer, payee, lonersFunds), int64(0), chance(10)
	take(payment(hold, Terms{HoldSeconds: map[bool]int64{true: 1, false: longHold}[expires]}))
	if expires {
		p.awaitTheEnd("", hold.ID)
	} else if take(payment(transferOf(payer, payee, 1), Terms{})); chance(30) {
		take(later("void", hold, 0))
	} else {
		posted = 1 + rand.Int64N(lonersFunds-1)
		take(later("post", hold, posted))
	}
	rest := transferOf(payer, payee, lonersFunds-posted)
	take(payment(rest, Terms{Reference: "the rest"}))
	if take(later("return", rest, rest.Amount)); posted > 0 {
		take(later("return", hold, posted))
	}
}

// awaitTheEnd looks a payment up, until it is not a hold that must expire during the run. It gives up once the ledger
// has answered for the length of a failover after the expiry.
func (p *Payments) awaitTheEnd(label, id string) {
	for overdue := time.Duration(0); overdue < failoverWithin && !p.gaveUp.Load(); sleep(100) {
		seen := p.insistOn(labelled(label, lookup(operator, id)), p.client.anyNode())
		if seen.HTTP != 200 || seen.Details.State != "held" || seen.Details.HoldSeconds == longHold && seen.Details.Deadline == "" {
			return
		}
		if seen.Sent/1e6 > millis(seen.Details.Expires) {
			overdue += 100 * time.Millisecond
		}
	}
}

// conclude resends every step, looks every payment up, and reads each member's position and declines.
func (p *Payments) conclude() {
	var all sync.WaitGroup
	slots := make(chan struct{}, 64)
	each := func(calls []Call, part func(Call)) {
		for _, call := range calls {
			slots <- struct{}{}
			all.Go(func() { part(call); <-slots })
		}
		all.Wait()
	}
	for _, kind := range stepKinds { // A payment's steps go in order, because a recovery may have lost them.
		steps := slices.DeleteFunc(slices.Clone(p.steps), func(it Call) bool { return it.Kind != kind })
		each(steps, func(call Call) { p.insistOn(labelled("last", call), p.client.anyNode()) })
	}
	each(slices.Concat(p.steps, transferCalls("", p.answered)), func(call Call) {
		if call.Kind == "transfer" {
			p.awaitTheEnd("last", call.Ask.ID)
		}
	})
	for _, member := range sceneMembers {
		p.insistOn(labelled("last", positionOf(member)), p.client.anyNode())
		for call, isMore := (Call{Kind: "declines", Who: member, Ask: Ask{Member: member}}), true; isMore; isMore = call.Ask.Cursor != "" {
			call.Ask.PageSize = 1 + rand.IntN(200)
			call.Ask.Cursor = p.insistOn(call, p.client.anyNode()).Got.Next
		}
	}
}
