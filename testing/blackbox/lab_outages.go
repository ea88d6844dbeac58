package main

// Faults after which docs/failures.md promises service although a part of the cluster stays away. Most are power losses.

import (
	"os"
	"slices"
	"time"
)

func (l *Lab) outages() []Fault {
	return []Fault{
		func(node string) { l.losePowerWithout(node); l.do("start", "all") },
		func(node string) { l.losePowerWithout(l.nodeIn(otherSite(node))); l.do("start", "all") },
		func(node string) { l.losePowerWithout(l.anotherIn(siteOf(node), node)); l.do("start", "all") },
		func(string) { l.losePowerWithout("witness"); l.do("start", "all") },
		func(node string) { l.losePowerWithout(node); l.do("replace", node) },
		func(node string) { l.losePowerWithout(node); l.losePowerWithout(node); l.do("start", "all") },
		l.losePowerAroundTheLeader,
		l.losePowerAndTheLastWrites,
		l.restartTheWitnessAmidACut,
	}
}

func (l *Lab) doToAllBut(absent, action string) {
	var parts []func()
	for _, name := range slices.DeleteFunc(l.machines(), func(name string) bool { return name == absent }) {
		parts = append(parts, func() { l.do(action, name) })
	}
	together(parts...)
}

func (l *Lab) losePowerWithout(absent string) {
	l.do("kill", "all")
	l.doToAllBut(absent, "start")
	l.expectService("without-" + absent)
}

// losePowerAroundTheLeader restarts all other machines while the leader is frozen. The leader then returns with
// acknowledgements from before the power loss. All are frozen first, so that no site gets the grant between the kills.
func (l *Lab) losePowerAroundTheLeader(leader string) {
	l.do("pause", "all")
	l.doToAllBut(leader, "kill")
	l.doToAllBut(leader, "start")
	l.expectService("without-" + leader)
	l.do("resume", leader)
}

// losePowerAndTheLastWrites leaves the leader down, and starts a machine of the other site on a slightly earlier copy of
// its disk. The cluster may either resume or wait, but one such disk must never cost a transfer.
func (l *Lab) losePowerAndTheLastWrites(leader string) {
	forgetful := l.nodeIn(otherSite(leader))
	snapshot := l.snapshotDisk(forgetful)
	l.do("kill", "all")
	l.log("earlier-disk", snapshot)
	check(os.RemoveAll(l.data(forgetful)))
	check(os.Rename(snapshot, l.data(forgetful)))
	l.doToAllBut(leader, "start")
	time.Sleep(4 * time.Second)
	l.do("start", "all")
}

func (l *Lab) restartTheWitnessAmidACut(string) {
	l.do("kill", "witness")
	l.do("cut", "a:b")
	l.wait()
	l.do("start", "witness")
	l.expectService("amid-a-cut")
	l.do("heal")
}

// expectService marks a period in which the record must show service. The period lasts until an account can be read, and
// then long enough for the members' retries.
func (l *Lab) expectService(circumstance string) {
	l.log("must-serve", circumstance)
	for since := time.Now(); time.Since(since) < recoveryMax; time.Sleep(100 * time.Millisecond) {
		if meridianWithin(5*time.Second, "balance", "1", "--cluster", l.file()).Status == 0 {
			break
		}
	}
	time.Sleep(3 * time.Second)
	l.log("will-heal")
}
