package main

// The scenarios in which the machines with the newest copy of a transfer lose it.

import (
	"errors"
	"slices"
	"time"
)

// lastWrites copies the disks of two voters, lets a few more transfers commit, and kills everything. The leader stays
// down, and `disks` of the two start on their copies. With `staged`, the other replicas are frozen for those last
// moments, as they would be by a stall of their disks. The cluster must wait for the leader, and lose nothing. With more
// than three machines in a site, the three that still run hold only some partitions, so nothing commits in those moments.
func lastWrites(disks int, staged bool) func(*Scene) {
	return func(d *Scene) {
		d.rounds(func(_ int, leader string) {
			near, far := d.voters(leader)
			two := []string{near[0], far[0]}
			d.warm(leader)
			if staged {
				d.doToEach("pause", d.allBut(leader, two[0], two[1])...)
			}
			d.doToEach("pause", two...)
			sleep(20)
			var putBack []func()
			for _, name := range two[:disks] {
				putBack = append(putBack, d.copyDisk(name))
			}
			d.doToEach("resume", two...)
			d.payOnceMore(leader)
			d.do("kill all")
			for _, put := range putBack {
				put()
			}
			d.doToEach("start", d.allBut(leader)...)
			d.awaitTheLastVoter(leader)
		})
	}
}

// payOnceMore gives one more transfer 2 s to settle.
func (d *Scene) payOnceMore(node string) {
	answered := make(chan bool, 1)
	d.work.Go(func() { d.pay(d.patient, node, fromHot()); answered <- true })
	select {
	case <-answered:
	case <-time.After(2 * time.Second):
	}
}

// awaitTheLastVoter requires a refusal while a voter is still down, and service once it has been started.
func (d *Scene) awaitTheLastVoter(absent string) {
	d.awaitRefusal("a power loss, and a voter stays down", forVoters, absent)
	d.do("start " + absent)
	d.awaitService("the last voter returns after a power loss", replayWithin)
}

// isolateAQuorum freezes all but a leader and two other voters, and returns those three, the leader first. A vote may move
// to another node just before the freeze, so it asks again once no vote can move, and starts over if one has.
func (d *Scene) isolateAQuorum(leader string) []string {
	for range 5 {
		near, far := d.voters(leader)
		quorum := []string{leader, near[0], far[0]}
		d.warm(leader)
		d.doToEach("pause", d.allBut(quorum...)...)
		d.payOnceMore(leader)
		for _, partition := range d.status().Partitions {
			isLearner := func(name string) bool { return !slices.Contains(partition.Voters, name) }
			if len(partition.Voters) == 5 && !slices.ContainsFunc(quorum, isLearner) {
				return quorum
			}
		}
		leader = d.repair()
	}
	panic(stuck("the voters changed just before each of five freezes"))
}

// emptyVolumes lets three voters commit alone, kills everything, and starts those three on empty directories. The cluster
// must wait until they have their volumes again.
func emptyVolumes(d *Scene) {
	d.rounds(func(_ int, leader string) {
		quorum := d.isolateAQuorum(leader)
		d.do("kill all")
		var mounts []func()
		for _, name := range quorum {
			mounts = append(mounts, d.unmount(name))
		}
		d.do("start all")
		d.awaitRefusal("a quorum starts without its volumes", forVoters, quorum[0])
		d.doToEach("kill", quorum...)
		for _, mount := range mounts {
			mount()
		}
		d.doToEach("start", quorum...)
		d.awaitService("a quorum has its volumes again", replayWithin)
	})
}

// badCheckpoint lets three voters commit alone, kills everything, and damages a checkpoint of each of the three. Their
// logs are intact, and the other replicas have the rest, so service must return.
func badCheckpoint(d *Scene) {
	// The traffic takes minutes to fill a log that far on a busy machine, so this wait is not a promise.
	for since := time.Now(); slices.ContainsFunc(d.nodes, func(name string) bool { return len(d.checkpoints(name)) == 0 }); sleep(200) {
		if time.Since(since) > 10*time.Minute {
			check(errors.New("the traffic has not caused a checkpoint at every node"))
		}
	}
	d.rounds(func(_ int, leader string) {
		near, far := d.voters(leader)
		quorum := []string{leader, near[0], far[0]}
		d.warm(leader)
		d.doToEach("pause", d.allBut(quorum...)...)
		d.payOnceMore(leader)
		d.do("kill all")
		for _, name := range quorum {
			if files := d.checkpoints(name); len(files) > 0 {
				d.flipABit(oneOf(d, files...))
			}
		}
		d.do("start all")
		d.awaitService("a quorum starts with damaged checkpoints", replayWithin)
	})
}

// oldSite copies a site's disks while it serves alone, and puts them back once both sites have served again. That site
// then believes that it holds the grant, but only the other may serve. In every second round it reaches no witness either.
func oldSite(d *Scene) {
	d.rounds(func(number int, leader string) {
		old, other := siteOf(leader), otherSite(leader)
		d.do("cut " + other + ":witness")
		d.do("cut a:b")
		d.await("served by site "+old+" alone", func(s clusterStatus) bool { return s.Mode == "degraded" && s.Grant == old })
		d.awaitService("a site is cut off from all others", failoverWithin)
		d.do("pause " + old)
		sleep(50)
		var putBack []func()
		for _, name := range d.in(old) {
			putBack = append(putBack, d.copyDisk(name))
		}
		d.repair()
		d.awaitService("both sites serve again", failoverWithin)
		d.do("kill " + old)
		d.do("cut a:b")
		if number%2 == 1 {
			d.do("cut " + old + ":witness")
		}
		for _, put := range putBack {
			put()
		}
		from := now()
		d.do("start " + old)
		for _, node := range d.in(old) {
			for d.client.send(labelled("probe", balanceOf(hot)), node).HTTP == 0 && now()-from < int64(replayWithin) {
				sleep(100)
			}
			d.question(node)
		}
		d.awaitService("the other site has its disks from when it served alone", failoverWithin)
		sleep(3000)
		d.logPeriod(Cut{From: from, To: now(), Site: other})
	})
}
