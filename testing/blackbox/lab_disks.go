package main

// Disks that come back empty, or as they were at any earlier time. P7 says that this costs time and nothing else.

import (
	"fmt"
	"os"
	"slices"
	"time"
)

func (l *Lab) badDisks() []Fault {
	for _, name := range l.machines() {
		l.shelve(name)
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

// shelve keeps a snapshot of a running machine's disk, and returns its path.
func (l *Lab) shelve(name string) string {
	snapshot := fmt.Sprint(l.data(name), ".shelved-", now())
	l.do("pause", name)
	time.Sleep(50 * time.Millisecond)
	check(os.CopyFS(snapshot, os.DirFS(l.data(name))))
	l.do("resume", name)
	l.shelves[name] = append(l.shelves[name], snapshot)
	return snapshot
}

// swapDisk shelves the disk of a machine that is down, and gives it an empty one or any that it had before.
func (l *Lab) swapDisk(name string) {
	data, earlier := l.data(name), l.shelves[name]
	snapshot := fmt.Sprint(data, ".shelved-", now())
	check(os.Rename(data, snapshot))
	l.shelves[name] = append(slices.Clone(earlier), snapshot)
	if l.dice.IntN(4) == 0 {
		l.log("empty-disk", name)
		check(os.Mkdir(data, 0o700))
		return
	}
	chosen := earlier[l.dice.IntN(len(earlier))]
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

// swapDisksUnnoticed freezes the leader meanwhile, so that it wakes with acknowledgements from disks that are gone.
func (l *Lab) swapDisksUnnoticed(leader string) {
	l.do("pause", leader)
	l.swapDisks(l.anotherIn(siteOf(leader), leader), l.nodeIn(otherSite(leader)))
	l.wait()
	l.do("resume", leader)
}

// swapTheWitnessAmidACut makes the witness forget which site serves alone, and then lets the other site reach it.
// An earlier disk may even remember a grant to that other site.
func (l *Lab) swapTheWitnessAmidACut(node string) {
	l.do("cut", otherSite(node)+":witness")
	l.do("cut", "a:b")
	l.awaitServingAlone(siteOf(node))
	l.log("is-cut", siteOf(node))
	l.do("kill", "witness")
	l.swapDisk("witness")
	l.do("heal", otherSite(node)+":witness")
	l.do("start", "witness")
	time.Sleep(3 * time.Second)
	l.log("will-heal")
	l.do("heal")
}
