package main

// The traffic of payments, while the operator moves every member's net debit cap and stops one member's debits.

import (
	"math/rand/v2"
)

// The hot account's member is never stopped, so its payments to itself still show whether the cluster serves.
const stoppedMember = 3

var capTraffic = func() Traffic {
	traffic := paymentTraffic
	traffic.start = (*Scene).startCaps
	return traffic
}()

func (d *Scene) startCaps() {
	p := d.newPayments()
	for _, member := range sceneMembers {
		d.every(1500, 1, func() { p.moveCap(member) })
		d.every(150, 4, func() { p.payFromEveryTrader(member) })
	}
	d.every(2000, 1, func() {
		for _, action := range []string{"stop_debits", "resume_debits"} {
			p.changeAndPay(Ask{Action: action, Member: stoppedMember})
			sleep(200)
		}
	})
}

func (p *Payments) moveCap(member int) {
	if chance(10) {
		p.changeAndPay(Ask{Action: "clear_cap", Member: member})
	} else {
		p.changeAndPay(Ask{Action: "set_cap", Member: member, Limit: pick([]int64{0, rand.Int64N(1000), rand.Int64N(4000)})})
	}
}

// changeAndPay has the member pay at the other site as soon as the change has been answered.
func (p *Payments) changeAndPay(change Ask) {
	change.ID = p.client.newID()
	answer := p.decide(Call{Kind: "change", Ask: change}, p.client.anyNode())
	call := fromTrader(uint64(change.Member)*span + firstTrader)
	p.work.Go(func() { p.follow(call, p.decide(call, p.client.across(answer.Node))) })
}

// payFromEveryTrader has accounts that may lie in different partitions compete for their member's headroom.
func (p *Payments) payFromEveryTrader(member int) {
	var calls []Call
	for n := range uint64(traders) {
		debit := uint64(member)*span + firstTrader + n
		calls = append(calls, payment(transferOf(debit, traderOtherThan(debit), 1+rand.Int64N(400)), Terms{}))
	}
	p.race(calls[0].Ask, calls...)
}
