package main

// The scenarios in which the nodes get a new release, or a new authority, amid faults and without a stop.

import (
	"errors"
	"slices"
	"time"
)

const (
	switchWaitsForAll = "upgrade: the switch is refused while a machine runs the older release"
	olderIsShutOut    = "upgrade: after the switch, the older release refuses a node's disk"
	oldRootIsShutOut  = "authority: once the old root is retired, none of its certificates is served"
)

// anyFault injects one fault, of those that need no operator, and repairs it.
func (d *Scene) anyFault() {
	oneOf(d, slices.Concat(d.faultsOfOneNode()[:3], d.faultsOfSites(true))...)(d.repair())
	d.repair()
}

func upgradeWithoutAStop() bool {
	if *newer == "" {
		check(errors.New("payments-rolling needs -newer PROGRAM, which is a build of the next release"))
	}
	return staged(paymentTraffic, rollingUpgrade)()
}

// rollingUpgrade follows docs/upgrading.md. A machine that a fault has ended comes back on either release.
func rollingUpgrade(d *Scene) {
	install := func(name string) {
		runsNewer.Store(true)
		d.repair()
		d.do("stop " + name)
		d.do("start " + name)
		d.awaitService(name+" has the newer release", failoverWithin)
	}
	d.anyFault()
	for since := time.Now(); time.Since(since) < length()*2/3; d.anyFault() {
		install(oneOf(d, d.machines()...))
		install(oneOf(d, d.machines()...))
		runsNewer.Store(d.random.IntN(2) == 0)
	}
	last := oneOf(d, d.machines()...)
	d.do("stop " + last)
	runsNewer.Store(false)
	d.do("start " + last)
	for _, name := range d.allBut(last) {
		install(name)
	}
	d.repair()
	early := d.command("upgrade")
	d.require(early.Status == 1, switchWaitsForAll, early)
	install(last)
	d.repair()
	d.order("upgrade")
	d.anyFault()
	d.do("stop " + last)
	runsNewer.Store(false)
	refusal := meridianWithin(failoverWithin, nodeCommand(d.file(), last)...)
	runsNewer.Store(true)
	d.require(refusal.Status > 0, olderIsShutOut, refusal)
	for since := time.Now(); time.Since(since) < length()/4; {
		d.anyFault()
	}
}

// newAuthority follows docs/security.md, with a fault after each step. A lab's machines and members share one ca.pem.
func newAuthority(d *Scene) {
	step := func(words ...string) {
		d.order(append([]string{"certs"}, words...)...)
		d.client.reconnect()
		d.patient.reconnect()
		d.anyFault()
	}
	d.repair()
	step("authority", "add")
	thief := connectToScene(d.file(), d.client.record, 2*time.Second)
	step("authority", "switch")
	step("rotate", "--operator", "operator")
	step("rotate", "--member", "1", "--member", "2", "--member", "3", "--member", "4")
	for _, name := range d.machines() {
		step("rotate", "--node", name)
	}
	thiefIsServed := func(node string) bool {
		return thief.exchange(balanceOf(hot), node).HTTP == 200 || thief.exchange(lastPostingOf(hot), node).HTTP == 200
	}
	d.insist("serving the old certificates", failoverWithin, func() bool { return slices.ContainsFunc(d.nodes, thiefIsServed) })
	d.order("certs", "authority", "retire", "--force") // The lab's other members have not been rotated.
	sleep(5000)
	for range 2 {
		d.awaitService("the old root is retired", failoverWithin)
		d.require(!slices.ContainsFunc(d.nodes, thiefIsServed), oldRootIsShutOut)
		d.briefly("kill", "start", "all")
		d.repair()
	}
}
