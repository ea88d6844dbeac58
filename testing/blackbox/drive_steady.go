package main

// The steady traffic, which is light enough for a lab that grows to fifteen machines. The operator pays between 200
// accounts that are so rich that every transfer must settle.

import (
	"math/rand/v2"
	"slices"
	"time"
)

var steadyTraffic = Traffic{
	accounts: steadyAccounts(), start: (*Scene).startSteady, withoutHTTP2: operator,
	commandMax: 200 * time.Second, answersMax: 20 * time.Second, verifyMax: 200 * time.Second,
}

func steadyAccounts() (accounts []Ask) {
	for n := 1; n <= 200; n++ {
		accounts = append(accounts, Ask{Account: uint64(n), Member: n%4 + 1, Opening: 1e12})
	}
	return accounts
}

// sample returns up to `count` of the choices, each at most once.
func sample[T any](choices []T, count int) (chosen []T) {
	for _, i := range rand.Perm(len(choices))[:min(count, len(choices))] {
		chosen = append(chosen, choices[i])
	}
	return chosen
}

func (d *Scene) startSteady() {
	for range 2 {
		d.work.Go(func() {
			for old := []Ask(nil); !d.stopping.Load(); {
				batch := make([]Ask, 60)
				for i := range batch {
					batch[i] = between(3, 198)
					batch[i].Amount = 1 + rand.Int64N(99)
				}
				d.paySteadily(batch, old)
				old = append(old, batch[:2]...)
			}
		})
	}
	d.work.Go(func() { // Nothing else pays account 2, so each read of it has one right answer.
		for !d.stopping.Load() {
			d.paySteadily([]Ask{transferOf(1, 2, 1)}, nil)
			for _, node := range sample(d.client.nodes(), 2) {
				d.client.send(balanceOf(2), node)
			}
		}
	})
}

// paySteadily sends a batch to any node until each transfer is decided. Each attempt also resends five old ones.
func (d *Scene) paySteadily(batch, old []Ask) {
	for open, first := batch, now(); len(open) > 0 && !d.gaveUp.Load(); sleep(20) {
		calls := transferCalls("", slices.Concat(open, sample(old, 5)))
		answers := d.client.attemptBatch(calls, false, d.client.anyNode())[:len(open)]
		open = nil
		for _, it := range answers {
			if it.HTTP == 200 {
				raise(&d.settled, first)
			} else {
				open = append(open, it.Ask)
			}
		}
	}
	d.remember(&d.answered, batch)
}
