package main

// Faults in which a part of the cluster stays away. Most are power losses. The cluster must then refuse every call until
// the absent machine is back, and must serve afterwards.

import (
	"os"
	"slices"
	"time"
)

func (l *Lab) outages() []Fault {
	return []Fault{
		func(node string) { l.awaitAfterAPowerLoss(node) },
		func(node string) { l.awaitAfterAPowerLoss(l.nodeIn(otherSite(node))) },
		func(node string) { l.awaitAfterAPowerLoss(l.anotherIn(siteOf(node), node)) },
		func(string) { l.awaitAfterAPowerLoss("witness") },
		func(node string) { l.losePowerWithout(node); l.do("wipe", node); l.expectServiceWith("start", node) },
		func(node string) { l.losePowerWithout(node); l.awaitAfterAPowerLoss(node) },
		l.replaceAfterAPowerLoss,
		func(node string) { l.replaceAfterAPowerLoss(l.learnerBeside(node)) },
		l.losePowerAroundTheLeader,
		l.losePowerAndTheLastWrites,
		l.restartTheWitnessAmidACut,
	}
}

func (l *Lab) doToAllBut(absent, action string) { l.doToEach(action, l.allBut(absent)...) }

func (l *Lab) awaitAfterAPowerLoss(absent string) {
	l.losePowerWithout(absent)
	l.expectServiceWith("start", absent)
}

// losePowerWithout requires a refusal, even if the absent machine is only a learner.
func (l *Lab) losePowerWithout(absent string) {
	l.awaitSteadyVoters()
	l.do("kill", "all")
	l.doToAllBut(absent, "start")
	l.expectRefusal("without-" + absent)
}

// replaceAfterAPowerLoss replaces the machine that stayed down. A replacement needs a ledger that serves, so it must
// fail, and must not end the wait. The machine is then started on an empty disk first, as the runbook says.
func (l *Lab) replaceAfterAPowerLoss(absent string) {
	l.losePowerWithout(absent)
	l.log("replace-too-early", absent)
	early := meridian("lab", "replace", absent, "--dir", l.dir)
	l.require(early.Status != 0, "machines: a voter is not replaced while the ledger waits for it", absent, early)
	l.expectRefusal("without-" + absent)
	l.do("wipe", absent)
	l.expectServiceWith("start", absent)
	l.leader()
	l.expectServiceWith("replace", absent)
	l.startReplacedMachine(absent)
}

// learnerBeside returns a machine that votes nowhere, or else any other than `node` in its site.
func (l *Lab) learnerBeside(node string) string {
	learners := l.machines()
	for _, partition := range l.status().Partitions {
		learners = slices.DeleteFunc(learners, func(name string) bool { return slices.Contains(partition.Voters, name) })
	}
	if len(learners) == 0 {
		return l.anotherIn(siteOf(node), node)
	}
	return learners[l.random.IntN(len(learners))]
}

func (l *Lab) awaitSteadyVoters() { time.Sleep(2 * time.Second) }

// losePowerAroundTheLeader restarts all other machines while the leader is frozen. The leader then returns with
// acknowledgements from before the power loss. All are frozen first, so that no site gets the grant between the kills.
func (l *Lab) losePowerAroundTheLeader(leader string) {
	l.do("pause", "all")
	l.doToAllBut(leader, "kill")
	l.doToAllBut(leader, "start")
	l.expectRefusal("without-" + leader)
	l.expectServiceWith("resume", leader)
}

// losePowerAndTheLastWrites leaves the leader down, and starts a machine of each site on a slightly earlier copy of its
// disk. The leader may then have the only copy of a transfer.
func (l *Lab) losePowerAndTheLastWrites(leader string) {
	forgetful := []string{l.anotherIn(siteOf(leader), leader), l.nodeIn(otherSite(leader))}
	snapshots := []string{l.snapshotDisk(forgetful[0]), l.snapshotDisk(forgetful[1])}
	l.awaitSteadyVoters()
	l.do("kill", "all")
	for i, name := range forgetful {
		l.log("earlier-disk", snapshots[i])
		check(os.RemoveAll(l.data(name)))
		check(os.Rename(snapshots[i], l.data(name)))
	}
	l.doToAllBut(leader, "start")
	l.expectRefusal("without-" + leader)
	l.expectServiceWith("start", leader)
}

func (l *Lab) restartTheWitnessAmidACut(string) {
	l.do("kill", "witness")
	l.do("cut", "a:b")
	l.wait()
	l.do("start", "witness")
	l.expectService("amid-a-cut")
	l.do("heal")
}

// expectRefusal marks a period in which the record must show calls, and no answer to any of them but `retry`.
func (l *Lab) expectRefusal(circumstance string) {
	l.log("must-refuse", circumstance)
	time.Sleep(4 * time.Second)
	l.log("will-heal")
}

func (l *Lab) expectServiceWith(action, name string) {
	l.do(action, name)
	l.expectService("with-" + name)
}

// expectService marks a period in which the record must show service. The period lasts until an account can be read, and
// then long enough for the members' retries.
func (l *Lab) expectService(circumstance string) {
	l.log("must-serve", circumstance)
	for since := time.Now(); time.Since(since) < recoveryMax; time.Sleep(100 * time.Millisecond) {
		if meridianWithin(5*time.Second, "balance", l.anAccount, "--cluster", l.file()).Status == 0 {
			break
		}
	}
	time.Sleep(3 * time.Second)
	l.log("will-heal")
}
