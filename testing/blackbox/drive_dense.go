package main

// The dense traffic of the scenarios, in which hundreds of calls overlap on a few accounts. Clients give up on an attempt
// after 2 s, and then send the same ID to the other site.

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"time"
)

// The accounts. A number says which member owns the account, and on what terms it was opened.
const (
	span       = 1_000_000_000
	hot        = 2 * span // member 2's hot account, followed by the accounts that it pays
	sinks      = 8
	crowdSize  = 12 // member 1's accounts, which are near their limits
	streams    = 2  // each stream of ordered batches has accounts of member 3 to itself
	streamSize = 6
	firstBulk  = 4*span + 1 // member 4's accounts from here on are opened during the run
	bulkSize   = 10_000
)

var denseTraffic, heavyTraffic = denseWith(1500, 10_000), denseWith(100, 400)

// denseWith is given the mean ms between the ordered batches of a stream, and between openings.
func denseWith(batchMs, openingMs float64) Traffic {
	start := func(d *Scene) {
		d.startDenseTransfers(batchMs)
		d.every(openingMs, 1, d.openings())
	}
	return Traffic{accounts: denseAccounts, start: start, withoutHTTP2: 2, commandMax: 2 * time.Minute, answersMax: grace, verifyMax: 5 * time.Minute}
}

var denseAccounts = func() (accounts []Ask) {
	for i, count := range []int{crowdSize, 1 + sinks, streams * streamSize, 1} {
		for n := range count {
			accounts = append(accounts, termsOf(uint64((i+1)*span+n), 0))
		}
	}
	return accounts
}()

// callerFor returns the member that owns an account of the dense traffic, and the operator for a lower number.
func callerFor(account uint64) int { return int(account / span) }

// termsOf gives the opening of an account. Rival openings of one account differ in their variant, which is 0 or 1.
func termsOf(account uint64, variant int64) Ask {
	terms := Ask{Account: account, Member: callerFor(account)}
	switch {
	case account == hot:
		terms.Opening = 1 << 50
	case account >= firstBulk:
		terms.Opening = int64(2*(account%1000)) + variant
	case terms.Member == 1:
		terms.Opening, terms.Limit = 1000, 200
	case terms.Member == 3:
		terms.Opening, terms.Limit = 1000*batchUnit, 200*batchUnit
	}
	return terms
}

func labelled(label string, call Call) Call {
	call.Label = label
	return call
}

func balanceOf(account uint64) Call { return read(Account{account, operator}) }

func lastPostingOf(account uint64) Call {
	return Call{Kind: "statement", Who: callerFor(account), Ask: Ask{Account: account, PageSize: 1}}
}

func transferOf(debit, credit uint64, amount int64) Ask {
	return Ask{ID: formatID(rand.Uint64(), rand.Uint64()), Debit: debit, Credit: credit, Amount: amount}
}

// between returns a payment between two of `count` accounts. If they are near their limits, about a third are declined.
func between(first uint64, count int) Ask {
	debit := rand.IntN(count)
	return transferOf(first+uint64(debit), first+uint64((debit+1+rand.IntN(count-1))%count), 1+rand.Int64N(1200))
}

func fromHot() Ask { return transferOf(hot, hot+1+rand.Uint64N(sinks), 1+rand.Int64N(1000)) }

func (d *Scene) startDenseTransfers(batchMs float64) {
	c := d.client
	d.listenTo(1)
	d.every(3, 500, func() { // A single payment, and then a question about it at the other site.
		it := pick([]Ask{between(span, crowdSize), between(span, crowdSize), fromHot()})
		node, account := c.across(d.pay(c, c.anyNode(), it)), pick([]uint64{it.Debit, it.Credit})
		switch rand.IntN(6) {
		case 0:
			c.send(lookup(callerFor(it.Debit), it.ID), node)
		case 1:
			c.send(lastPostingOf(account), node)
		case 2, 3, 4:
			c.send(balanceOf(account), node)
		}
	})
	d.every(10, 300, func() {
		if call := c.send(balanceOf(pick(denseAccounts).Account), c.anyNode()); call.HTTP == 200 {
			raise(&d.read, call.Sent)
		}
	})
	d.every(50_000/float64(*hotRate), 60, func() {
		var batch []Ask
		for range 50 {
			batch = append(batch, fromHot())
		}
		d.pay(c, c.anyNode(), batch...)
	})
	for stream := range streams {
		d.every(batchMs, 1, func() { d.sendOrderedBatch(stream) })
	}
}

// sendOrderedBatch sends an ordered batch of 1,000 to both sites at once. Those of stream 0 are long runs of debits
// of one account. In stream 1 the runs are short, so a batch takes many rounds, and a leader can change in its middle.
func (d *Scene) sendOrderedBatch(stream int) {
	first := uint64(3*span + stream*streamSize)
	var batch []Ask
	for len(batch) < batchMax {
		debit := rand.Uint64N(streamSize)
		for range min(batchMax-len(batch), 1+rand.IntN([]int{1000, 30}[stream])) {
			batch = append(batch, Ask{
				ID:    fmt.Sprintf("%s%012x", sequencePrefix, d.client.counter.Add(1)),
				Debit: first + debit, Credit: first + (debit+1+rand.Uint64N(streamSize-1))%streamSize,
				Amount: batchUnit * (1 + rand.Int64N([]int64{8, 200}[stream])),
			})
		}
	}
	node := d.client.anyNode()
	d.work.Go(func() { d.patient.attempt(d.client.across(node), "twin", batch, true) })
	d.finish(d.client, node, "", batch, true)
	d.remember(&d.answered, batch)
}

// openings opens 10,000 accounts at a time. Half of the time, the other site is asked at once for other terms.
func (d *Scene) openings() func() {
	next := uint64(firstBulk)
	return func() {
		first, node := next, d.client.anyNode()
		next += bulkSize
		var both sync.WaitGroup
		for variant, node := range []string{node, d.client.across(node)}[:1+rand.IntN(2)] {
			both.Go(func() {
				node = d.persist(node, func(node string) bool { return d.client.openInBulk(node, first, int64(variant)).HTTP == 200 })
				for range 6 {
					account, there := first+rand.Uint64N(bulkSize), d.client.across(node)
					d.work.Go(func() { d.client.send(balanceOf(account), there) })
					d.work.Go(func() { d.pay(d.client, there, transferOf(hot, account, 1)) })
				}
			})
		}
		both.Wait()
	}
}

// openInBulk is recorded as one call, with the variant as its Opening. Its Outcome has a letter for each account:
// o (opened), a (already open) or c (conflict).
func (c *Client) openInBulk(node string, first uint64, variant int64) *Call {
	call := c.exchange(Call{Kind: "openings", Ask: Ask{Account: first, Opening: variant}}, node)
	var letters []byte
	for _, result := range call.Got.Results {
		if result[0] == '"' {
			letters = append(letters, result[1])
		}
	}
	if call.HTTP == 200 {
		if call.Got.Outcome, call.Got.Results = string(letters), nil; len(letters) != bulkSize {
			call.Unreadable = "the openings have another number of results"
		}
	}
	c.note(call)
	return call
}

// warm opens the patient client's connections, so that its requests wait in the sockets of a frozen node.
func (d *Scene) warm(nodes ...string) {
	for _, node := range nodes {
		d.patient.send(balanceOf(hot), node)
		for _, member := range sceneMembers[:3] {
			d.patient.send(lastPostingOf(uint64(member)*span), node)
		}
	}
}

// question asks a node about everything that has just happened, resends the latest transfers to it, and sends it new ones.
func (d *Scene) question(node string) {
	recent := d.latest(&d.answered, 600)
	ask := func(call Call) { d.work.Go(func() { d.patient.send(labelled("woken", call), node) }) }
	d.work.Go(func() { d.resend(d.patient, func() string { return node }, "woken", recent, false) })
	for _, it := range recent[max(0, len(recent)-30):] {
		ask(lookup(callerFor(it.Debit), it.ID))
	}
	for _, it := range denseAccounts {
		ask(balanceOf(it.Account))
		ask(lastPostingOf(it.Account))
	}
	for range 10 {
		d.work.Go(func() { d.pay(d.patient, node, between(span, crowdSize)) })
	}
}
