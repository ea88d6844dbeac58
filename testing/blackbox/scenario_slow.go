package main

// The scenarios of slow parts and full disks, and those of payments, which mix them with the other faults.

import (
	"fmt"
	"slices"
	"time"
)

const (
	reserveRefusesOnlyNewSteps = "disks: at their reserve, new transfers are refused, and reads and replays go on"
	sidelinedNodeReturns       = "disks: at their reserve, a sidelined node still returns by itself"

	sidelinedMax = 32 * time.Second // after its slowness has ended, by docs/design/replication.md
)

// slowly lets a fault last for some seconds, in which service is promised, and sometimes kills a node amid it.
func (d *Scene) slowly(format string, values ...any) {
	fault := fmt.Sprintf(format, values...)
	d.do(fault)
	sleep(1500 + d.random.IntN(1500))
	d.awaitService(fault, failoverWithin)
	if d.random.IntN(3) == 0 {
		d.briefly("kill", "start", oneOf(d, d.nodes...))
	}
	d.do("repair")
	d.undoFaults()
}

func (d *Scene) slowFaults() []Fault {
	return []Fault{
		func(l string) {
			d.slowly("stutter %s --stop-ms %d --run-ms %d", l, oneOf(d, 30, 80, 200), oneOf(d, 20, 100))
		},
		func(l string) { d.slowly("slow-disk %s --sync-ms %d", l, oneOf(d, 40, 150, 900)) },
		func(l string) { d.slowly("slow-disk %s --sync-ms %d", oneOf(d, "a", "b"), oneOf(d, 40, 150, 400)) },
		func(l string) { d.slowly("degrade %s:all --delay-ms %d", l, oneOf(d, 20, 60)) },
		func(string) { d.slowly("degrade a:b --delay-ms %d", oneOf(d, 20, 60, 150)) },
		func(string) { d.slowly("degrade a:b --loss-percent %d", oneOf(d, 2, 20)) },
		func(string) { d.slowly("degrade a:b --mbit %d", oneOf(d, 2, 10)) },
		func(string) { d.slowly("degrade a:b --down-ms %d --up-ms %d", oneOf(d, 60, 300), oneOf(d, 200, 600)) },
		d.fillADisk,
		func(string) { d.fillAllDisks() },
	}
}

// fillADisk leaves a node no space at all, at which docs/failures.md lets it stop.
func (d *Scene) fillADisk(node string) {
	d.expectExits([]string{"kill", node})
	d.do("fill-disk " + node + " --leave-mb 0")
	sleep(2000)
	d.awaitService("a disk is full", failoverWithin)
	d.do("kill " + node)
	d.do("repair")
}

// fillAllDisks holds every node to one rule. A node that an earlier fault has sidelined must answer `retry`, so it is
// questioned last, once it has returned. The disks stay full until then.
func (d *Scene) fillAllDisks() {
	before, returnsBy := d.status(), time.Now().Add(sidelinedMax)
	old := fromHot()
	d.pay(d.client, d.client.anyNode(), old)
	d.do("fill-disk all --leave-mb 1000")
	var probes []Ask
	awaitReturn := func(node string, limit time.Duration) {
		d.log("was-sidelined", node)
		hasReturned := eventually(limit, func() bool { s := d.status(); return s.Mode != "" && !s.isSidelined(node) })
		d.require(hasReturned, sidelinedNodeReturns, node)
	}
	question := func(node string) {
		var answers [3]*Call
		keepsTheRule := func() bool {
			probes = append(probes, fromHot())
			answers[0] = d.client.attempt(node, "probe", probes[len(probes)-1:], false)[0]
			answers[1], answers[2] = d.client.attempt(node, "probe", []Ask{old}, false)[0], d.client.send(balanceOf(hot), node)
			return answers[0].Got.Reason == "disk_full" && answers[1].Got.Replayed && answers[2].HTTP == 200
		}
		holds := eventually(failoverWithin, keepsTheRule)
		// A lack of CPU can sideline a node at any time.
		if !holds && d.status().isSidelined(node) {
			awaitReturn(node, sidelinedMax)
			holds = eventually(failoverWithin, keepsTheRule)
		}
		d.require(holds, reserveRefusesOnlyNewSteps, answers)
	}
	for _, node := range slices.DeleteFunc(slices.Clone(d.nodes), before.isSidelined) {
		question(node)
	}
	for _, node := range d.nodes {
		if before.isSidelined(node) {
			awaitReturn(node, time.Until(returnsBy))
			question(node)
		}
	}
	d.do("repair")
	d.awaitService("space is freed", failoverWithin)
	d.pay(d.client, d.client.anyNode(), probes...)
}

// inTurn injects the faults in a shuffled order, one in each round.
func (d *Scene) inTurn(faults []Fault) {
	order := d.random.Perm(len(faults))
	d.rounds(func(number int, leader string) { faults[order[number%len(order)]](leader) })
}

func slowParts(d *Scene) { d.inTurn(d.slowFaults()) }

// mixedFaults has kills, freezes, cuts, empty disks and power losses. Most last longer than a short hold.
func mixedFaults(d *Scene) {
	d.inTurn(slices.Concat(d.faultsOfOneNode()[:3], d.faultsOfSites(true), []Fault{
		func(l string) { d.briefly("wipe", "start", l) },
		func(l string) { d.freeze(l, 2500, func() {}) },
		func(l string) { d.burst(l, func() {}); d.burst(l, func() {}) },
		func(string) { d.briefly("kill", "start", "all") },
		d.restartAllBut,
	}))
}

func paymentsAcrossAnUpgrade() bool {
	installTheOlder()
	return staged(paymentTraffic, func(d *Scene) { d.upgrade(time.Now().Add(length())) })()
}
