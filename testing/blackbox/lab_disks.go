package main

// Faults in which nodes restart with empty disks, or with earlier copies of their disks. By P7, this may delay answers
// but must not make any wrong.

import (
	"fmt"
	"os"
	"slices"
	"time"
)

func (l *Lab) badDisks() []Fault {
	for _, name := range l.machines() {
		l.snapshotDisk(name)
	}
	return []Fault{
		func(node string) { l.swapDisks(node, l.anotherIn(siteOf(node), node)) },
		func(node string) { l.swapDisks(node, l.nodeIn(otherSite(node))) },
		func(node string) { l.swapDisks(node, l.nodeIn(otherSite(node))) },
		func(node string) { l.swapDisks(node, "witness") },
		l.swapDisksInAPowerLoss,
		l.swapDisksUnnoticed,
		l.swapTheWitnessAmidACut,
	}
}

func (l *Lab) machines() (names []string) {
	for _, node := range readClusterFile(l.file()).Nodes {
		names = append(names, node.Name)
	}
	return names
}

func (l *Lab) anotherIn(site, node string) string {
	for {
		if other := l.nodeIn(site); other != node {
			return other
		}
	}
}

// snapshotDisk saves a snapshot of a running machine's disk, and returns its path.
func (l *Lab) snapshotDisk(name string) string {
	snapshot := fmt.Sprint(l.data(name), ".shelved-", now())
	l.do("pause", name)
	time.Sleep(50 * time.Millisecond)
	check(os.CopyFS(snapshot, os.DirFS(l.data(name))))
	l.do("resume", name)
	l.snapshots[name] = append(l.snapshots[name], snapshot)
	return snapshot
}

// swapDisk saves the disk of a stopped machine as a snapshot. It then gives the machine an empty disk, or one of its
// earlier snapshots at random.
func (l *Lab) swapDisk(name string) {
	data, earlier := l.data(name), l.snapshots[name]
	snapshot := fmt.Sprint(data, ".shelved-", now())
	check(os.Rename(data, snapshot))
	l.snapshots[name] = append(slices.Clone(earlier), snapshot)
	if l.random.IntN(4) == 0 {
		l.log("empty-disk", name)
		check(os.Mkdir(data, 0o700))
		return
	}
	chosen := earlier[l.random.IntN(len(earlier))]
	l.log("earlier-disk", chosen)
	check(os.CopyFS(data, os.DirFS(chosen)))
}

func (l *Lab) swapDisks(first, second string) {
	together(func() { l.do("kill", first) }, func() { l.do("kill", second) })
	l.swapDisk(first)
	l.swapDisk(second)
	l.do("start", "all")
}

func (l *Lab) swapDisksInAPowerLoss(node string) {
	l.do("kill", "all")
	l.swapDisk(node)
	l.swapDisk(l.nodeIn(otherSite(node)))
	l.do("start", "all")
}

// swapDisksUnnoticed swaps two disks while the leader is frozen. The leader then resumes with acknowledgements from
// disks that no longer exist.
func (l *Lab) swapDisksUnnoticed(leader string) {
	l.do("pause", leader)
	l.swapDisks(l.anotherIn(siteOf(leader), leader), l.nodeIn(otherSite(leader)))
	l.wait()
	l.do("resume", leader)
}

// swapTheWitnessAmidACut makes the witness forget which site serves alone, and then lets the other site reach it. An
// earlier snapshot of its disk may even have a grant for that other site.
func (l *Lab) swapTheWitnessAmidACut(node string) {
	l.do("cut", otherSite(node)+":witness")
	l.do("cut", "a:b")
	l.awaitServingAlone(siteOf(node))
	l.log("is-cut", siteOf(node))
	l.do("kill", "witness")
	l.swapDisk("witness")
	l.do("heal", otherSite(node)+":witness")
	l.do("start", "witness")
	l.expectService("with-another-witness")
	l.do("heal")
}
