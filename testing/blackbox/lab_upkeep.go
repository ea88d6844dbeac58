package main

// Planned maintenance on a lab, with faults in the middle of it.

import (
	"fmt"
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
		func(node string) { l.do("replace", node); l.accident(); l.startReplacedMachine(node) },
		func(node string) { l.do("replace", "witness"); l.accident(); l.startReplacedMachine("witness") },
		func(node string) { l.forgetAReplacement(l.nodeIn(otherSite(node)), node) },
		func(node string) { l.forgetAReplacement("witness", node) },
		l.rotate,
		l.addAndRemove,
		l.loseASiteAndTheWitness,
	}
}

func (l *Lab) nodeIn(site string) string {
	nodes := slices.DeleteFunc(readClusterFile(l.file()).Nodes, func(it Node) bool { return it.Site != site })
	return nodes[l.random.IntN(len(nodes))].Name
}

// accident injects one random fault without waiting for the mode `normal`. It therefore never destroys a disk, which
// might have the only copy of some data.
func (l *Lab) accident() {
	faults := append(l.faultsOfOneNode(), l.faultsOfSites(false)...)
	time.Sleep(time.Duration(l.random.IntN(300)) * time.Millisecond)
	faults[l.random.IntN(len(faults))](l.nodeIn([]string{"a", "b"}[l.random.IntN(2)]))
}

// order runs an operator's command that must succeed.
func (l *Lab) order(words ...string) {
	result := l.command(words...)
	l.require(result.Status == 0, "upkeep: an operator's command succeeds", words, result)
}

func (l *Lab) stopAmidAKill(node string) {
	victim := l.nodeIn([]string{"a", "b"}[l.random.IntN(2)])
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
	l.awaitPorts()
	l.order("drain", siteOf(node), "--undo")
}

// awaitPorts gives the nodes that have just started a moment to open their ports.
func (l *Lab) awaitPorts() { time.Sleep(2 * time.Second) }

func (l *Lab) evictAndRestart(node string) {
	l.order("evict", siteOf(node))
	l.log("is-out", siteOf(node))
	l.briefly("kill", "start", "all")
	time.Sleep(3 * time.Second)
	l.log("will-heal")
	l.order("evict", siteOf(node), "--undo")
}

// evictAmidAnAccident does not require the eviction to succeed, because the fault may be a reason to refuse it.
func (l *Lab) evictAmidAnAccident(node string) {
	together(func() { l.command("evict", siteOf(node), "--wait", "5") }, l.accident)
	l.awaitPorts()
	l.order("evict", siteOf(node), "--undo")
}

// rotate gives a leader a new certificate and revokes its old one, which forces it to reconnect to all its peers.
func (l *Lab) rotate(node string) {
	l.order("certs", "rotate", "--node", node)
	files := readClusterFile(l.file()).node(node)
	keep := serial(tlsConfig(l.file(), Credentials{files.Cert, files.Key}))
	l.order("certs", "revoke", "--node", node, "--superseded", "--keep", keep)
}

// startReplacedMachine starts a machine that was replaced, with its old address, files and disk. It must exit with status 2.
func (l *Lab) startReplacedMachine(name string) {
	l.log("raise", name)
	result := meridianWithin(recoveryMax, nodeCommand(filepath.Join(l.dir, "replaced", name, "lab.json"), name)...)
	l.require(result.Status == 2, "machines: a replaced machine exits when it is started", name, result)
}

// forgetAReplacement replaces one machine, and rolls another's disk back to before the replacement. It then starts the
// replaced machine, which that other node still believes to be its peer.
func (l *Lab) forgetAReplacement(forgetful, replaced string) {
	l.rollBack(forgetful, func() { l.do("replace", replaced); l.leader() })
	l.startReplacedMachine(replaced)
}

// addAndRemove adds a machine to a site, and then removes an older one. It injects faults during both sets of
// replica moves.
func (l *Lab) addAndRemove(node string) {
	l.newcomers++
	l.do("add", fmt.Sprint(siteOf(node), *machines+l.newcomers))
	l.accident()
	l.leader()
	l.briefly("wipe", "start", l.nodeIn(otherSite(node)))
	l.leader()
	var result CommandResult
	together(func() { result = l.try("remove", node) }, func() { l.faultsOfSites(false)[l.random.IntN(4)](otherSite(node)) })
	if result.Status != 0 { // An interrupted removal must be run again.
		l.leader()
		l.do("remove", node)
	}
}
