package main

// Batches whose outcomes the checker can predict. Each generator has accounts of its own, and sends its next batch only
// when the last one has been answered.

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"
)

const (
	// A transfer whose ID has this prefix must take effect after every transfer with a smaller such ID that shares an
	// account with it. The order is in the ID so that the checker still knows it when a transfer is resent alone.
	sequencePrefix = "5e90e2ce-0000-0000-0000-"
	// The amounts in these batches are multiples of this, except that of a request that must get `conflict`.
	batchUnit = 100_000
	batchMax  = 1000
)

func (d *Driver) paymentInSequence(from, to Account, amount int64) Call {
	payment := d.payment(from, to, amount)
	payment.Ask.ID = fmt.Sprintf("%s%012x", sequencePrefix, d.counter.Add(1))
	return payment
}

// payInOrder returns a function that sends a random ordered batch among accounts that are near their limits. The batch
// has runs of debits of one account, transfers that spend each other's credits, and requests that must be refused.
func (d *Driver) payInOrder() func() {
	member := pick(banks)
	foreign := d.open(strangerTo(Account{member: member}), batchUnit, 0)
	var group []Account
	for range 5 {
		group = append(group, d.open(member, batchUnit*rand.Int64N(12), batchUnit*rand.Int64N(4)))
	}
	return func() {
		var batch []Call
		for from, size := 0, 1+rand.IntN(40); len(batch) < size; {
			if rand.IntN(3) == 0 {
				from = rand.IntN(len(group))
			}
			to := (from + 1 + rand.IntN(len(group)-1)) % len(group)
			payment := d.paymentInSequence(group[from], group[to], batchUnit*(1+rand.Int64N(5)))
			switch rand.IntN(25) {
			case 0:
				payment.Ask.Credit = nobodysAccount
			case 1:
				payment.Ask.Amount = 0
			case 2:
				payment.Ask.Debit = foreign.number
			case 3:
				batch = append(batch, payment)
			case 4:
				batch = append(batch, payment)
				payment.Ask.Amount++
			}
			batch = append(batch, payment)
		}
		d.finishBatchAtBothSites(batch, true)
	}
}

// payFullPayroll returns a function that sends the largest possible batch of debits of one account, which has funds for
// most of them. The money is then paid back.
func (d *Driver) payFullPayroll(ordered bool) func() {
	const funds = 900 * batchUnit
	member := pick(banks)
	employer, staff := d.open(member, funds, 0), d.open(member, 0, 0)
	payment := d.payment
	if ordered {
		payment = d.paymentInSequence
	}
	return func() {
		var payroll []Call
		for range batchMax {
			payroll = append(payroll, payment(employer, staff, batchUnit))
		}
		d.finishBatchAtBothSites(payroll, ordered)
		d.order(payment(staff, employer, funds), d.anyNode())
	}
}

// payPastAnUnopenedAccount returns a function that sends an ordered batch with a debit of an account that is not open.
// The later transfers must leave their IDs unused. The batch is then corrected, and sent again.
func (d *Driver) payPastAnUnopenedAccount() func() {
	from, to := d.open(pick(banks), 1<<30, 0), d.open(pick(banks), 0, 0)
	return func() {
		if runsOlder.Load() { // Release d1827beb went on with the later transfers.
			return
		}
		var batch []Call
		for range 2 + rand.IntN(5) {
			batch = append(batch, d.payment(from, to, 2))
		}
		wrong, stop, node := slices.Clone(batch), rand.IntN(len(batch)-1), d.anyNode()
		wrong[stop].Ask.Debit = nobodysAccount
		for i := stop + 1; i < len(wrong); i++ {
			wrong[i].Label = pastTheStop
		}
		d.attemptBatch(wrong, true, node)
		d.tryOnce(lookup(from.member, pick(batch[stop:]).Ask.ID), d.across(node))
		d.finishBatch(batch, true, d.anyNode())
	}
}

// finishBatchAtBothSites returns when every transfer has a final answer. Half of the time, two copies of the batch race.
func (d *Driver) finishBatchAtBothSites(batch []Call, ordered bool) {
	node := d.anyNode()
	together(
		func() { d.finishBatch(batch, ordered, node) },
		func() {
			if rand.IntN(2) == 0 {
				time.Sleep(rand.N(10 * time.Millisecond))
				d.finishBatch(batch, ordered, d.across(node))
			}
		},
	)
	d.order(pick(batch), d.anyNode())
}

// finishBatch retries in both ways that docs/integration.md allows: with the whole batch, or with only the transfers
// that have no final answer.
func (d *Driver) finishBatch(batch []Call, ordered bool, node string) {
	for resendsAll := rand.IntN(2) == 0; time.Now().Before(d.giveUp); node = d.across(node) {
		open := d.tryBatch(batch, ordered, node)
		if len(open) == 0 {
			return
		}
		if !resendsAll {
			batch = open
		}
		// Each attempt adds all its transfers to the record, so a long batch waits longer.
		time.Sleep(time.Duration(20+len(batch)) * time.Millisecond)
	}
}
