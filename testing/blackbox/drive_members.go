package main

// The members' traffic. Most requests are sent immediately after an acknowledgement, and to the other site. That is
// when a stale answer is most likely, because a transfer is acknowledged before its credit has been applied.

import (
	"math"
	"math/rand/v2"
	"time"
)

// The amounts that are passed around the rings of accounts. No other payment has these amounts, so the checker can
// recognize those transfers.
const ringAmount, batchedRingAmount = 12345, 54321

// The amounts of the salaries that an ordered payroll must pay, and of those that it must decline. They too are used for
// nothing else.
const fundedSalary, unfundedSalary = 76543, 76541

func (d *Driver) payment(from, to Account, amount int64) Call {
	ask := Ask{ID: d.newID(), Debit: from.number, Credit: to.number, Amount: amount}
	return Call{Kind: "transfer", Who: from.member, Ask: ask}
}

func (d *Driver) pay(from, to Account, amount int64) *Call {
	return d.order(d.payment(from, to, amount), d.anyNode())
}

func read(account Account) Call {
	return Call{Kind: "read", Who: account.member, Ask: Ask{Account: account.number}}
}

func lookup(who int, id string) Call { return Call{Kind: "lookup", Who: who, Ask: Ask{ID: id}} }

func statement(account Account, pageSize int) Call {
	ask := Ask{Account: account.number, PageSize: pageSize, CSV: rand.IntN(3) == 0}
	return Call{Kind: "statement", Who: account.member, Ask: ask}
}

func by(who int, call Call) Call {
	call.Who = who
	return call
}

func strangerTo(account Account) int {
	for {
		if who := pick(banks); who != account.member {
			return who
		}
	}
}

// trade makes one payment between two accounts that are near their limits. It picks at random from several ways of
// doing so that could expose a bug.
func (d *Driver) trade(group []Account) {
	places := rand.Perm(len(group))
	from, to := group[places[0]], group[places[1]]
	payment, here := d.payment(from, to, 1+rand.Int64N(700)), d.anyNode()
	there, rival := d.across(here), payment
	race := func() { together(func() { d.order(payment, here) }, func() { d.order(rival, there) }) }
	switch rand.IntN(20) {
	case 0, 1: // the same transfer is sent to both sites at once
		race()
	case 2: // one ID is sent with two amounts
		rival.Ask.Amount++
		race()
	case 3: // one ID is sent by two members
		rival = d.payment(to, from, 1+rand.Int64N(700))
		rival.Ask.ID = payment.Ask.ID
		race()
	case 4:
		rival.Who = strangerTo(from)
		race()
	case 5: // a refused request must leave the ID unused
		pick([]func(){
			func() { rival.Ask.Amount = 0 },
			func() { rival.Ask.Credit = from.number },
			func() { rival.Ask.Debit = nobodysAccount },
			func() { rival.Who, rival.Ask.Amount = strangerTo(from), 1000 },
		})()
		d.retryUntilFinal(rival, there)
		d.order(payment, here)
	case 6:
		payment.Ask.Credit = nobodysAccount
		d.order(payment, here)
	case 7:
		d.order(by(operator, payment), here)
	case 8: // the ID is looked up while its transfer is in flight
		d.actors.Go(func() { d.order(payment, here) })
		d.tryOnce(lookup(to.member, payment.Ask.ID), there)
	case 9:
		feed := Call{Kind: "feed", Ask: Ask{Member: from.member, PageSize: 1}}
		d.tryOnce(by(strangerTo(from), pick([]Call{read(from), statement(from, 1), feed})), here)
	case 10, 11:
		d.tryOnce(lookup(pick(banks), payment.Ask.ID), d.across(d.order(payment, here).Node))
	default:
		d.tryOnce(read(pick([]Account{from, to})), d.across(d.order(payment, here).Node))
	}
}

// payInBatch sends a batch that contains a duplicate and a conflict, and then resends each transfer separately.
func (d *Driver) payInBatch(group []Account) {
	from, node := group[0], d.anyNode()
	var batch []Call
	for range 1 + rand.IntN(12) {
		batch = append(batch, d.payment(from, pick(group[1:]), 1+rand.Int64N(200)))
	}
	batch = append(batch, pick(batch), pick(batch))
	batch[len(batch)-1].Ask.Amount++
	d.sendBatch(batch, rand.IntN(2) == 0, node)
	d.tryOnce(read(from), d.across(node))
	for _, payment := range batch {
		d.order(payment, d.anyNode())
	}
}

// payAroundRing opens a ring of accounts, and returns a function that passes all their money once around the ring. Every
// payment spends a credit that was acknowledged an instant before. Each account has either all the money or none, so
// the reads that accompany the payments have very few right answers.
func (d *Driver) payAroundRing() func() {
	ring := []Account{d.open(pick(banks), ringAmount, 0)}
	for range 3 {
		ring = append(ring, d.open(pick(banks), 0, 0))
	}
	return func() {
		node := d.anyNode()
		for i, from := range ring {
			to := ring[(i+1)%len(ring)]
			answer := d.order(d.payment(from, to, ringAmount), node)
			node = d.across(answer.Node)
			question := pick([]Call{read(to), read(to), statement(to, 2), statement(from, 2), read(from)})
			if rand.IntN(2) == 0 {
				d.tryOnce(question, node)
				continue
			}
			question, at := pick([]Call{question, lookup(to.member, answer.Ask.ID)}), d.across(answer.Node)
			d.pending.Go(func() { d.send(question, at) })
		}
	}
}

// payAroundRingInBatch is like payAroundRing, but sends a whole lap of the ring as one ordered batch. Each payment in the batch spends the
// credit of the one before it.
func (d *Driver) payAroundRingInBatch() func() {
	member := pick(banks)
	ring := []Account{d.open(member, batchedRingAmount, 0), d.open(member, 0, 0), d.open(member, 0, 0), d.open(member, 0, 0)}
	return func() {
		var lap []Call
		for i, from := range ring {
			lap = append(lap, d.payment(from, ring[(i+1)%len(ring)], batchedRingAmount))
		}
		for !d.sendBatch(lap, true, d.anyNode()) && time.Now().Before(d.giveUp) {
			time.Sleep(20 * time.Millisecond)
		}
		d.order(pick(lap), d.anyNode())
	}
}

// payOrderedPayroll returns a function that sends an ordered batch of debits of one account, which has funds for exactly the
// first few. The others are slightly smaller, so any of them would settle if it overtook one of those. The batch is sent to
// both sites at about the same time, and the money is then paid back.
func (d *Driver) payOrderedPayroll() func() {
	const funded = 8
	member := pick(banks)
	employer, staff := d.open(member, funded*fundedSalary, 0), d.open(member, 0, 0)
	return func() {
		var payroll []Call
		for range funded {
			payroll = append(payroll, d.payment(employer, staff, fundedSalary))
		}
		for range 1 + rand.IntN(4) {
			payroll = append(payroll, d.payment(employer, staff, unfundedSalary))
		}
		send := func(node string) func() {
			return func() {
				time.Sleep(rand.N(5 * time.Millisecond))
				for ; !d.sendBatch(payroll, true, node) && time.Now().Before(d.giveUp); node = d.across(node) {
					time.Sleep(20 * time.Millisecond)
				}
			}
		}
		node := d.anyNode()
		together(send(node), send(d.across(node)))
		d.pay(staff, employer, funded*fundedSalary)
	}
}

// fill credits and reads an account that is never debited, so the balances that are read must never decrease.
func (d *Driver) fill(rich, sink Account) {
	together(
		func() { d.tryOnce(read(sink), d.across(d.pay(rich, sink, 1).Node)) },
		func() { d.tryOnce(read(sink), d.anyNode()) },
	)
}

// nearOverflow returns a function that tests overflow. It sends two small credits concurrently with a huge one, which leaves so
// little room below 2^63 that they may not all fit. It then empties the account again.
func (d *Driver) nearOverflow() func() {
	whale, cup := d.open(pick(banks), math.MaxInt64, math.MaxInt64), d.open(pick(banks), 0, 0)
	spring := d.open(pick(banks), 1<<40, 0)
	pour := func(from Account, amount int64, poured *int64) func() {
		return func() {
			time.Sleep(rand.N(15 * time.Millisecond))
			if d.pay(from, cup, amount).Got.Outcome == "settled" {
				*poured = amount
			}
		}
	}
	return func() {
		var huge, first, second int64
		together(pour(whale, math.MaxInt64-rand.Int64N(8), &huge), pour(spring, 3, &first), pour(spring, 4, &second))
		d.tryOnce(read(cup), d.anyNode())
		if huge > 0 {
			// The debit makes room for the same credit, which is sent to the other site at once.
			emptied := d.pay(cup, whale, huge)
			if d.order(d.payment(whale, cup, huge), d.across(emptied.Node)).Got.Outcome == "settled" {
				d.pay(cup, whale, huge)
			}
		}
		if first+second > 0 {
			d.pay(cup, spring, first+second)
		}
	}
}

// follow reads a feed from a cursor, alternating between the sites, until the feed is complete through the final
// cut-off.
func (d *Driver) follow(member int, name, cursor string, pageSize int) {
	call := Call{Kind: "feed", Label: name, Who: member, Ask: Ask{Member: member, Cursor: cursor}}
	for node := d.anyNode(); time.Now().Before(d.giveUp); {
		call.Ask.PageSize = pick([]int{1 + rand.IntN(8), pageSize, 1000})
		page := d.retrySerially(call, node)
		d.note(page)
		if name == "live" && page.Got.Reason == "cursor_lost" {
			call.Ask.Cursor = ""
			continue
		}
		if last := int(d.lastCutoff.Load()); page.HTTP != 200 || last > 0 && page.Got.CompleteThrough >= last {
			return
		}
		call.Ask.Cursor, node = page.Got.Next, d.across(page.Node)
		if !page.Got.More {
			time.Sleep(10 * time.Millisecond)
		}
	}
}

// reconcile fetches a member's position at a recent cut-off, and one account's statement up to it.
func (d *Driver) reconcile() {
	d.memory.Lock()
	account := pick(d.accounts[:min(len(d.accounts), 100)])
	d.memory.Unlock()
	through := int(d.cutoff.Load()) - rand.IntN(3)
	if through < 1 || account.member > suspendedMember {
		return
	}
	d.tryOnce(Call{Kind: "positions", Who: account.member, Ask: Ask{Through: 1 + rand.IntN(through)}}, d.anyNode())
	d.readPeriod(statement(account, 10+rand.IntN(100)), through)
}

// readPeriod reads a statement of one or two periods. Its pages come from both sites, and are recorded as one answer.
func (d *Driver) readPeriod(call Call, through int) {
	call.Ask.After, call.Ask.Through = max(0, through-1-rand.IntN(2)), through
	whole := d.retrySerially(call, d.anyNode())
	for whole.HTTP == 200 && whole.Got.Next != "" {
		call.Ask.Cursor = whole.Got.Next
		page := d.retrySerially(call, d.across(whole.Node))
		if page.final() && page.Ledger != whole.Ledger {
			page.Label = oldCursor
			d.note(page)
			return
		}
		page.Sent, page.Got.Postings = whole.Sent, append(whole.Got.Postings, page.Got.Postings...)
		whole = page
	}
	d.note(whole)
}
