package main

// Planned work on a lab, and accidents in the middle of it.

import (
	"path/filepath"
	"slices"
	"time"
)

func (l *Lab) plannedWork() []Fault {
	return []Fault{
		func(node string) { l.briefly("stop", "start", node) },
		func(node string) { l.briefly("stop", "start", siteOf(node)) },
		func(string) { l.briefly("stop", "start", "all") },
		l.stopAmidAKill,
		l.drainAndWipe,
		l.drainAndLoseTheOtherSite,
		l.evictAndRestart,
		l.evictAmidAnAccident,
		func(node string) { l.do("replace", node); l.accident(); l.raiseTheDead(node) },
		func(node string) { l.do("replace", "witness"); l.accident(); l.raiseTheDead("witness") },
		func(node string) { l.forgetAReplacement(l.nodeIn(otherSite(node)), node) },
		func(node string) { l.forgetAReplacement("witness", node) },
		l.rotate,
		l.addAndRemove,
		l.loseASiteAndTheWitness,
	}
}

func (l *Lab) nodeIn(site string) string {
	nodes := slices.DeleteFunc(readClusterFile(l.file()).Nodes, func(it Node) bool { return it.Site != site })
	return nodes[l.dice.IntN(len(nodes))].Name
}

// accident does not wait for all to be normal, so it destroys no disk.
func (l *Lab) accident() {
	faults := append(l.faultsOfOneNode(), l.faultsOfSites()...)
	time.Sleep(time.Duration(l.dice.IntN(300)) * time.Millisecond)
	faults[l.dice.IntN(len(faults))](l.nodeIn([]string{"a", "b"}[l.dice.IntN(2)]))
}

// order gives one that nothing stands in the way of.
func (l *Lab) order(words ...string) {
	ending := l.command(words...)
	l.require(ending.Status == 0, "upkeep: an order is carried out", words, ending)
}

func (l *Lab) stopAmidAKill(node string) {
	victim := l.nodeIn([]string{"a", "b"}[l.dice.IntN(2)])
	together(func() { l.try("stop", node) }, func() { l.do("kill", victim) })
	l.wait()
	l.do("start", "all")
}

func (l *Lab) drainAndWipe(node string) {
	l.order("drain", node)
	l.log("is-out", node)
	l.briefly("wipe", "start", node)
	time.Sleep(3 * time.Second)
	l.log("will-heal")
	l.order("drain", node, "--undo")
}

func (l *Lab) drainAndLoseTheOtherSite(node string) {
	l.order("drain", siteOf(node))
	l.log("is-out", siteOf(node))
	l.wait()
	l.log("will-heal")
	l.briefly("kill", "start", otherSite(node))
	l.breathe()
	l.order("drain", siteOf(node), "--undo")
}

// breathe gives the nodes that have just started a moment to open their ports.
func (l *Lab) breathe() { time.Sleep(2 * time.Second) }

func (l *Lab) evictAndRestart(node string) {
	l.order("evict", siteOf(node))
	l.log("is-out", siteOf(node))
	l.briefly("kill", "start", "all")
	time.Sleep(3 * time.Second)
	l.log("will-heal")
	l.order("evict", siteOf(node), "--undo")
}

// The eviction may be refused.
func (l *Lab) evictAmidAnAccident(node string) {
	together(func() { l.command("evict", siteOf(node), "--wait", "5") }, l.accident)
	l.breathe()
	l.order("evict", siteOf(node), "--undo")
}

// rotate gives a leader a new certificate and revokes its old one, so that all its links are made anew.
func (l *Lab) rotate(node string) {
	l.order("certs", "rotate", "--node", node)
	l.order("certs", "revoke", "--node", node, "--superseded")
}

// raiseTheDead starts the machine that was replaced, with its old address, files and disk.
func (l *Lab) raiseTheDead(name string) {
	l.log("raise", name)
	ending := meridianWithin(recoveryMax, nodeCommand(filepath.Join(l.dir, "replaced", name, "lab.json"), name)...)
	l.require(ending.Status == 2, "machines: one that was replaced is told so, and stops", name, ending)
}

// forgetAReplacement raises the dead just as a node comes back with a disk from the time when it lived.
func (l *Lab) forgetAReplacement(forgetful, replaced string) {
	l.rollBack(forgetful, func() { l.do("replace", replaced); l.leader() })
	l.raiseTheDead(replaced)
}

// addAndRemove gives a site a fourth machine, and then takes an older one away. Accidents meet both sets of moves.
func (l *Lab) addAndRemove(node string) {
	l.newcomers++
	l.do("add", siteOf(node)+string(rune('3'+l.newcomers)))
	l.accident()
	l.leader()
	l.briefly("wipe", "start", l.nodeIn(otherSite(node)))
	l.leader()
	var ending Ending
	together(func() { ending = l.try("remove", node) }, func() { l.faultsOfSites()[l.dice.IntN(4)](otherSite(node)) })
	if ending.Status != 0 { // It says to run it again.
		l.log("failed:", ending.Complaint)
		l.leader()
		l.do("remove", node)
	}
}
