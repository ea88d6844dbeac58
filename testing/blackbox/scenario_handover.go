package main

// The scenarios in which the ledger goes on without machines, and must keep its ID and every answer.

const vouchTakesTwo = "vouch: the first operator's word is saved, and the second's ends the wait"

// rollingDisasters lets one site serve alone, and then destroys it. Its disks are emptied, so the other site can have its
// last steps only from the witness.
func rollingDisasters(d *Scene) {
	destroy := func(site string) { d.do("wipe " + site) }
	takenOver := func(isolate func(), lose func(holder string)) Fault {
		return func(string) {
			isolate()
			holder := d.awaitALoneSite()
			lose(holder)
			from := now()
			d.awaitService("the site that served alone is lost", failoverWithin)
			sleep(1500)
			d.logPeriod(Cut{From: from, To: now(), Site: otherSite(holder)})
		}
	}
	cutTheLink := func() { d.do("cut a:b") }
	d.inTurn([]Fault{
		takenOver(cutTheLink, destroy),
		takenOver(func() { d.do("cut " + oneOf(d, "a:b", "b:a") + " --one-way") }, destroy),
		takenOver(cutTheLink, func(holder string) { // Its machines burn one after another.
			for _, name := range d.in(holder) {
				d.do("wipe " + name)
				sleep(d.random.IntN(1500))
			}
		}),
		takenOver(cutTheLink, func(holder string) { // It is only cut off, and must answer nothing more.
			d.do("cut " + holder + ":witness")
			sleep(100)
		}),
		takenOver(cutTheLink, func(holder string) { // It wakes after the other site has taken over.
			d.freeze(holder, 3000, func() { d.do("cut " + holder + ":witness") })
		}),
		func(leader string) { // The other site is down meanwhile, so only a recovery can give it the witness's entries.
			d.do("kill " + otherSite(leader))
			d.awaitALoneSite()
			destroy(siteOf(leader))
			d.do("start " + otherSite(leader))
			d.awaitRefusal("a site is down, and the other is destroyed", forVoters, leader)
			recovery := d.recoverWithout(d.site(siteOf(leader)))
			d.require(recovery.Loss == "nothing", saysWhatTheTableSays, recovery)
			recordRecovery(*dir, recovery)
			d.doToEach("wipe", recovery.Lost...)
		},
	})
}

// awaitALoneSite returns the site that has the grant, once it has answered alone for some seconds.
func (d *Scene) awaitALoneSite() string {
	d.await("served by one site", func(s clusterStatus) bool { return s.Mode == "degraded" && s.Grant != "" })
	d.awaitService("one site serves alone", failoverWithin)
	sleep(1000 + d.random.IntN(4000))
	return d.await("served by one site", func(s clusterStatus) bool { return s.Mode == "degraded" && s.Grant != "" }).Grant
}

// vouches ends waits with `meridian vouch`. Where the machines that run lack a commit, no word may end the wait.
func vouches(d *Scene) {
	d.order("certs", "issue", "--operator", "second")
	vouch := func(who string, machines []string) int {
		return d.command(append([]string{"vouch", "--wait", "10", "--as", who}, machines...)...).Status
	}
	endsTheWait := func(situation, absent string, machines ...string) {
		d.awaitRefusal(situation, forVoters, absent)
		first := vouch("operator", machines)
		d.awaitRefusal(situation+", and one operator has vouched", forVoters, absent)
		second := vouch("second", machines)
		d.require(first == 0 && second == 0, vouchTakesTwo, situation, "exit statuses:", first, second)
		d.awaitService(situation+", and two operators have vouched", replayWithin)
	}
	staysInVain := func(situation, absent string) {
		d.awaitRefusal(situation, forVoters, absent)
		from := now()
		vouch("operator", []string{"all"})
		vouch("second", []string{"all"})
		d.logPeriod(Cut{From: from, To: now(), MustRefuse: situation + ", and two operators vouch"})
	}
	withoutOne := func(absent string) {
		d.do("kill all")
		d.doToEach("start", d.allBut(absent)...)
		endsTheWait("a power loss, and "+absent+" stays down", absent, "all")
	}
	d.inTurn([]Fault{
		withoutOne,
		func(string) { withoutOne("witness") },
		func(leader string) {
			d.do("kill " + otherSite(leader))
			d.awaitALoneSite()
			d.do("kill all")
			d.doToEach("start", siteOf(leader), "witness")
			endsTheWait("a site dies, and then the other and the witness lose power", d.in(otherSite(leader))[0], "all")
		},
		func(leader string) {
			d.do("kill witness")
			d.do("kill " + siteOf(leader))
			d.do("start witness")
			endsTheWait("a site dies while the witness is down", leader, "witness")
		},
		func(leader string) {
			d.do("kill " + otherSite(leader))
			d.awaitALoneSite()
			d.do("kill all")
			d.doToEach("start", otherSite(leader), "witness")
			staysInVain("the site that holds the grant stays down", leader)
		},
	})
}
