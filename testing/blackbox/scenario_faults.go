package main

// The scenarios of freezes, cuts and kills.

import (
	"fmt"
	"slices"
	"time"
)

// rounds repeats `round` for the length of the run. Each round begins with a normal cluster, and is given a leader.
func (d *Scene) rounds(round func(number int, leader string)) {
	for number, since := 0, time.Now(); time.Since(since).Seconds() < float64(*seconds); number++ {
		round(number, d.repair())
	}
}

func oneOf[T any](d *Scene, choices ...T) T { return choices[d.random.IntN(len(choices))] }

// voters returns the data voters of a partition that `leader` leads: those in its own site but itself, and the others.
func (d *Scene) voters(leader string) (near, far []string) {
	for _, partition := range d.await("normal", clusterStatus.isNormal).Partitions {
		if partition.Leader == leader || near == nil {
			near = slices.DeleteFunc(slices.Clone(partition.Voters), func(it string) bool { return it == leader || !covers(siteOf(leader), it) })
			far = slices.DeleteFunc(slices.Clone(partition.Voters), func(it string) bool { return !covers(otherSite(leader), it) })
		}
	}
	return near, far
}

// freeze freezes a target, and questions its nodes just before and just after it wakes.
func (d *Scene) freeze(target string, ms int, meanwhile func()) {
	nodes := d.in(target)
	d.warm(nodes...)
	d.do("pause " + target)
	wake := time.After(time.Duration(ms) * time.Millisecond)
	meanwhile()
	<-wake
	for _, node := range nodes {
		d.question(node)
	}
	sleep(30)
	d.do("resume " + target)
	for _, ms := range []int{0, 10, 40, 200} {
		sleep(ms)
		d.question(pick(nodes))
	}
}

func frozenLeader(d *Scene) {
	d.rounds(func(number int, leader string) {
		near, far := d.voters(leader)
		ms := 1000 + d.random.IntN(3000)
		switch number % 4 {
		case 0: // It is replaced.
			d.freeze(leader, ms, func() {})
		case 1: // Two voters crash as it freezes, and start again. They cannot vote until it wakes.
			d.freeze(leader, ms, func() { d.doToEach("kill", near[0], far[0]); d.doToEach("start", near[0], far[0]) })
		case 2: // The witness is down, and a voter of the other site crashes as the leader freezes.
			d.do("kill witness")
			d.freeze(leader, ms, func() { d.do("kill " + far[0]) })
		case 3: // Its site serves alone, with two machines.
			d.do("kill " + otherSite(leader))
			d.awaitService("a site dies", 10*time.Second)
			sleep(1000)
			d.do("kill " + near[0])
			sleep(1000)
			d.freeze(leader, ms, func() {})
		}
	})
}

// partialCuts cuts the link between two nodes, and leaves it cut through a second fault and its repair.
func partialCuts(d *Scene) {
	d.rounds(func(number int, leader string) {
		near, far := d.voters(leader)
		link := oneOf(d, leader+":"+far[0], leader+":"+near[0], leader+":witness", near[0]+":"+far[0])
		d.do("cut " + link + oneOf(d, "", "", " --one-way"))
		d.awaitService("one link is cut", failoverWithin)
		sleep(1000 + d.random.IntN(1000))
		d.awaitService("one link stays cut", failoverWithin)
		second := []string{otherSite(leader), leader}[number%2]
		d.do("kill " + second)
		d.awaitService("one link stays cut, and a leader or a site dies", failoverWithin)
		sleep(1500)
		d.do("start " + second)
		d.awaitService("one link stays cut, and a leader or a site returns", replayWithin)
		d.await("without a grant, while "+link+" stays cut", func(s clusterStatus) bool { return s.Mode != "" && s.Grant == "" })
	})
}

// burst injects and repairs faults in quick succession, and calls `amid` between two of them. Some stay unrepaired.
func (d *Scene) burst(leader string, amid func()) {
	var repairs []string
	steps := 4 + d.random.IntN(12)
	for step, at := 0, d.random.IntN(steps); step < steps; step++ {
		if step == at {
			amid()
		}
		if len(repairs) > 0 && d.random.IntN(5) < 2 {
			i := d.random.IntN(len(repairs))
			d.do(repairs[i])
			repairs = slices.Delete(repairs, i, i+1)
		} else {
			node := oneOf(d, leader, oneOf(d, d.nodes...), oneOf(d, d.nodes...))
			target := oneOf(d, node, node, node, siteOf(node), "witness")
			link := oneOf(d, "a:b", "b:a", node+":all", "all:"+node, node+":"+otherSite(node), siteOf(node)+":witness")
			fault := oneOf(d,
				[2]string{"kill " + target, "start " + target},
				[2]string{"kill " + target, "start " + target},
				[2]string{"pause " + target, "resume " + target},
				[2]string{"cut " + link, "heal " + link},
				[2]string{"cut " + link + " --one-way", "heal " + link},
			)
			d.do(fault[0])
			repairs = append(repairs, fault[1])
		}
		sleep(d.random.IntN(1 + d.random.IntN(250)))
	}
	sleep(d.random.IntN(1000))
	d.undoFaults()
	sleep(d.random.IntN(1 + d.random.IntN(4000)))
}

// overlap sends several bursts in a row, so that most strike a cluster that is still on its way back.
func overlap(d *Scene) {
	d.rounds(func(_ int, leader string) {
		for range 1 + d.random.IntN(12) {
			d.burst(leader, func() {})
		}
	})
}

// overlapWithADisk gives one node an empty or an earlier disk in each round, which alone must never cost a transfer.
func overlapWithADisk(d *Scene) {
	d.rounds(func(_ int, leader string) {
		victim := oneOf(d, leader, "witness", oneOf(d, d.nodes...), oneOf(d, d.nodes...))
		spoil := func() { d.do("wipe " + victim) }
		if d.random.IntN(3) > 0 {
			d.do("pause " + victim)
			sleep(50)
			spoil = d.copyDisk(victim)
			d.do("resume " + victim)
		}
		for burst, at := 0, d.random.IntN(3); burst < 4; burst++ {
			d.burst(leader, func() {
				if burst == at {
					d.do("kill " + victim)
					spoil()
					d.do("start " + victim)
				}
			})
		}
	})
}

func longPause(d *Scene) {
	d.rounds(func(number int, leader string) {
		near, far := d.voters(leader)
		targets := []string{leader, siteOf(leader), far[0], "all", otherSite(leader), near[0]}
		target, ms := targets[(number+int(*seed))%len(targets)], oneOf(d, 10_000, 12_000, 20_000, 35_000, 60_000)
		d.freeze(target, ms, func() {
			if target != "all" {
				d.awaitService(target+" is frozen", 9*time.Second)
			}
		})
	})
}

func leaderChange(d *Scene) {
	d.rounds(func(_ int, leader string) {
		sleep(d.random.IntN(500))
		fault := oneOf(d, "kill %s", "kill %s", "pause %s", "stop %s", "cut %s:all", "cut all:%s --one-way")
		d.do(fmt.Sprintf(fault, leader))
		d.awaitService(fmt.Sprintf(fault, "a leader"), 10*time.Second)
		sleep(d.random.IntN(1000))
	})
}

func storm(d *Scene) {
	d.rounds(func(_ int, leader string) {
		sleep(3000)
		fault := oneOf(d, "kill "+leader, "kill "+siteOf(leader), "cut a:b", "pause all", "kill all")
		if d.do(fault); fault == "pause all" || fault == "kill all" { // An outage of 5 s.
			sleep(5000)
			d.do(map[string]string{"pause all": "resume all", "kill all": "start all"}[fault])
		}
		recent, done := d.latest(&d.sent, 40_000), make(chan bool, 2)
		slices.Reverse(recent) // Those that are still in flight go first.
		for _, name := range []string{"a", "b"} {
			d.work.Go(func() {
				d.resend(d.client, func() string { return pick(d.in(name)) }, "storm", recent, true)
				done <- true
			})
		}
		sleep(100 + d.random.IntN(600))
		second := oneOf(d, d.nodes...)
		d.do("pause " + second)
		sleep(300)
		d.repair()
		for range 2 {
			select {
			case <-done:
			case <-time.After(recoveryMax):
			}
		}
	})
}
