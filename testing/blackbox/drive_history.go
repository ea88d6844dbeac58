package main

// The traffic of a long history. It adds batches that fill the archive to the dense traffic, and keeps asking about the
// oldest transfers and cut-offs, whose records are then only in the object stores.

import (
	"math/rand/v2"
	"time"
)

// The label of a call about an old record.
const old = "old"

var historyTraffic = func() Traffic {
	it := denseTraffic
	it.start, it.labOptions = (*Scene).startHistory, []string{"--partitions", "1", "--keep-local", "1MB"}
	return it
}()

// stamped returns a UUIDv7.
func stamped(at time.Time) string {
	return formatID(uint64(at.UnixMilli())<<16|7<<12|rand.Uint64N(1<<12), 2<<62|rand.Uint64N(1<<62))
}

func fromHotAt(stamp time.Time) Ask {
	it := fromHot()
	it.ID = stamped(stamp)
	return it
}

// payFullBatch sends mostly time-ordered IDs. The others are random, or come from a clock that is up to a minute wrong.
func (d *Scene) payFullBatch() {
	batch := make([]Ask, batchMax)
	for i := range batch {
		switch rand.IntN(8) {
		case 0, 1:
			batch[i] = fromHot()
		case 2:
			batch[i] = fromHotAt(time.Now().Add(rand.N(2*time.Minute) - time.Minute))
		default:
			batch[i] = fromHotAt(time.Now())
		}
	}
	d.pay(d.client, d.client.anyNode(), batch...)
}

// oldTransfer returns one from the first half of the run so far. Some transfer must have been answered.
func (d *Scene) oldTransfer() Ask {
	d.memory.Lock()
	defer d.memory.Unlock()
	return pick(d.answered[:(len(d.answered)+1)/2])
}

func (d *Scene) startHistory() {
	c, since := d.client, time.Now()
	d.payFullBatch()
	d.startDenseTransfers(3000)
	d.every(500, 2, d.payFullBatch)
	d.every(50, 20, func() { c.attempt(c.anyNode(), old, []Ask{d.oldTransfer()}, false) })
	d.every(50, 20, func() { c.send(labelled(old, lookup(operator, d.oldTransfer().ID)), c.anyNode()) })
	d.every(200, 10, func() {
		rival := d.oldTransfer()
		rival.Amount++
		c.attempt(c.anyNode(), old, []Ask{rival}, false)
	})
	d.every(200, 10, func() { // A new ID with an old stamp, which only the stores can show to be unused.
		it := fromHotAt(since.Add(rand.N(time.Since(since))))
		c.send(labelled(old, lookup(operator, it.ID)), c.anyNode())
		d.pay(c, c.anyNode(), it)
	})
	var cutoffs []Call
	d.every(1000, 1, func() {
		cutoffs = append(cutoffs, c.newCutoff())
		d.persist(c.anyNode(), func(node string) bool {
			answer := c.send(cutoffs[len(cutoffs)-1], node)
			raise(&c.cutoff, int64(answer.Got.Cutoff))
			return answer.final()
		})
		c.send(labelled(old, pick(cutoffs)), c.anyNode())
	})
	d.every(300, 4, func() {
		if half := int(c.cutoff.Load()) / 2; half > 0 {
			account, through := pick([]uint64{span + rand.Uint64N(crowdSize), hot + 1 + rand.Uint64N(sinks)}), 1+rand.IntN(half)
			c.send(Call{Kind: "positions", Label: old, Who: callerFor(account), Ask: Ask{Through: through}}, c.anyNode())
			c.readPeriod(labelled(old, statement(Account{account, callerFor(account)}, pick([]int{200, 1000}))), through)
		}
	})
	for _, member := range sceneMembers[:3] {
		d.every(200, 1, d.rereading(member))
	}
}

// rereading reads a page of a feed, and begins again whenever it has reached the end.
func (d *Scene) rereading(member int) func() {
	call := Call{Kind: "feed", Label: reread, Who: member, Ask: Ask{Member: member, PageSize: 1000}}
	return func() {
		if page := d.client.send(call, d.client.anyNode()); page.HTTP == 200 {
			if call.Ask.Cursor = page.Got.Next; !page.Got.More {
				call.Ask.Cursor = ""
			}
		}
	}
}
