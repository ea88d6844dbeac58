package main

// How the traffic of a scenario is paced, retried and remembered.

import (
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

func transferCalls(label string, items []Ask) (calls []Call) {
	for _, it := range items {
		calls = append(calls, Call{Kind: "transfer", Label: label, Who: callerFor(it.Debit), Ask: it})
	}
	return calls
}

// attempt sends one transfer, or a batch, whose debit accounts must belong to one member.
func (c *Client) attempt(node, label string, items []Ask, ordered bool) []*Call {
	calls := transferCalls(label, items)
	if len(calls) == 1 && !ordered {
		return []*Call{c.send(calls[0], node)}
	}
	return c.attemptBatch(calls, ordered, node)
}

func raise(mark *atomic.Int64, to int64) {
	for old := mark.Load(); old < to && !mark.CompareAndSwap(old, to); old = mark.Load() {
	}
}

// every starts `part` at random intervals with the mean `ms`, with at most `most` of them running.
func (d *Scene) every(ms float64, most int, part func()) {
	slots := make(chan struct{}, most)
	d.work.Go(func() {
		for !d.stopping.Load() {
			time.Sleep(time.Duration(rand.ExpFloat64() * ms * 1e6))
			slots <- struct{}{}
			d.work.Go(func() {
				part()
				<-slots
			})
		}
	})
}

// persist repeats an attempt at alternate sites until it succeeds, and returns the node at which it did.
func (d *Scene) persist(node string, attempt func(node string) bool) string {
	for try := 1; !attempt(node) && !d.gaveUp.Load(); try++ {
		sleep(min(5*try*try, 400))
		node = d.client.across(node)
	}
	return node
}

// finish sends transfers until each is decided. It resends the undecided ones in order, or sometimes all of them.
func (d *Scene) finish(client *Driver, node, label string, items []Ask, ordered bool) string {
	open, first := items, now()
	return d.persist(node, func(node string) bool {
		if ordered && rand.IntN(3) == 0 {
			open = items
		}
		answers := client.attempt(node, label, open, ordered)
		open = nil
		for _, it := range answers {
			if it.HTTP != 200 {
				open = append(open, it.Ask)
			} else if label == "" && it.Got.Outcome == "settled" {
				raise(&d.settled, first)
			}
		}
		return len(open) == 0
	})
}

func (d *Scene) remember(list *[]Ask, items []Ask) {
	d.memory.Lock()
	defer d.memory.Unlock()
	*list = append(*list, items...)
}

func (d *Scene) latest(list *[]Ask, count int) []Ask {
	d.memory.Lock()
	defer d.memory.Unlock()
	return slices.Clone((*list)[max(0, len(*list)-count):])
}

func (d *Scene) pay(client *Driver, node string, items ...Ask) string {
	d.remember(&d.sent, items)
	node = d.finish(client, node, "", items, false)
	d.remember(&d.answered, items)
	return node
}

// resend sends transfers again in independent batches. With `insist`, it goes on until each is answered.
func (d *Scene) resend(client *Driver, node func() string, label string, items []Ask, insist bool) {
	var all sync.WaitGroup
	slots := make(chan struct{}, 8)
	for _, member := range append([]int{operator}, sceneMembers...) {
		own := slices.DeleteFunc(slices.Clone(items), func(it Ask) bool { return callerFor(it.Debit) != member })
		for batch := range slices.Chunk(own, 500) {
			slots <- struct{}{}
			all.Go(func() {
				if insist {
					d.finish(client, node(), label, batch, false)
				} else {
					client.attempt(node(), label, batch, false)
				}
				<-slots
			})
		}
	}
	all.Wait()
}
