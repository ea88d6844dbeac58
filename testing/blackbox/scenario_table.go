package main

// The scenarios that go through the table of failures in docs/failures.md.

import (
	"time"
)

// restartAllBut kills everything, and starts all but one voter.
func (d *Scene) restartAllBut(absent string) {
	d.do("kill all")
	d.doToEach("start", d.allBut(absent)...)
	d.awaitTheLastVoter(absent)
}

// loseTheWitness kills the witness of a site that serves alone. The site must refuse every call until the witness has
// been started again, which `verb` may have emptied.
func (d *Scene) loseTheWitness(verb string, within time.Duration) {
	d.do(verb + " witness")
	d.awaitRefusal("a site serves alone, and the witness dies", forTheWitness, "witness")
	d.do("start witness")
	d.awaitService("a site serves alone, and the witness returns after `"+verb+"`", within)
}

// short is for ./test.sh, which may share its machine, so it allows a failover as long as a restart.
func short(d *Scene) {
	d.restartAllBut(d.repair())
	leader := d.repair()
	d.do("kill " + leader)
	d.awaitService("a leader is killed", replayWithin)
	d.repair()
	d.do("cut a:b")
	d.awaitService("the link is cut", replayWithin)
	d.loseTheWitness("kill", replayWithin)
}

// table injects each fault once.
func table(d *Scene) {
	const limit, replay = failoverWithin, replayWithin
	var near, far []string
	then := func() { d.awaitService("the first of two faults", limit); sleep(1500) }
	cut := func(serves, row string, fault func()) {
		fault()
		sleep(100) // What was on its way arrives meanwhile.
		from := now()
		d.awaitService(row, limit)
		sleep(1500)
		d.logPeriod(Cut{From: from, To: now(), Site: serves})
	}
	rows := []func(l string){
		func(l string) { d.do("kill " + l); d.awaitService("a leader is killed", limit) },
		func(l string) { d.do("pause " + l); d.awaitService("a leader is frozen", limit) },
		func(l string) {
			d.do("cut " + l + ":" + otherSite(l))
			d.awaitService("a leader is cut off from the other site", limit)
		},
		func(l string) { d.do("kill witness"); d.awaitService("the witness dies", limit) },
		func(l string) { d.doToEach("kill", l, far[0]); d.awaitService("one machine dies in each site", limit) },
		func(l string) { d.restartAllBut(l) },
		func(l string) { d.restartAllBut("witness") },
		func(l string) { d.doToEach("kill", l, near[0]); d.awaitService("two machines die in one site", limit) },
		func(l string) {
			d.do("kill " + siteOf(l))
			then()
			d.do("kill " + far[0])
			d.awaitService("a site dies, and then a machine of the other", limit)
		},
		func(l string) { d.do("kill " + otherSite(l)); then(); d.loseTheWitness("kill", limit) },
		func(l string) { d.do("kill " + otherSite(l)); then(); d.loseTheWitness("wipe", limit) },
		func(l string) {
			d.do("kill " + otherSite(l))
			then()
			d.do("kill " + siteOf(l))
			d.do("start " + siteOf(l))
			d.awaitService("a site dies, and then the other loses power", replay)
		},
		func(l string) { // Only the dead site could show that the other's disks are old.
			d.do("kill " + otherSite(l))
			then()
			d.do("kill all")
			d.doToEach("start", siteOf(l), "witness")
			d.awaitRefusal("a site dies, and then the other and the witness lose power", forVoters, far[0])
			d.do("start " + otherSite(l))
			d.awaitService("the dead site returns after that power loss", replay)
		},
		func(l string) { cut("any", "the link is cut in one direction", func() { d.do("cut b:a --one-way") }) },
		func(l string) {
			cut(otherSite(l), "a site is cut off from all others", func() { d.do("cut " + siteOf(l) + ":witness"); d.do("cut a:b") })
		},
		func(l string) {
			cut("any", "the link is cut as a voter dies", func() { d.do("kill " + l); d.do("cut a:b") })
		},
		func(l string) {
			cut("any", "the link flaps", func() {
				for range 6 {
					d.do("cut a:b")
					sleep(100 + d.random.IntN(400))
					d.do("heal")
					sleep(100 + d.random.IntN(400))
				}
				d.do("cut a:b")
			})
		},
		func(l string) {
			cut("any", "the link is cut, and the witness loses its disk", func() {
				d.do("cut a:b")
				then()
				d.loseTheWitness("wipe", limit)
			})
		},
		func(l string) {
			cut("any", "the witness restarts while the link is cut", func() { d.do("kill witness"); d.do("cut a:b"); sleep(500); d.do("start witness") })
		},
		func(l string) {
			d.do("cut a:b")
			then()
			holder := d.status().Grant
			cut(otherSite(holder), "the link is cut, and then the site that serves alone dies", func() {
				d.do("cut " + holder + ":witness")
				d.do("kill " + holder)
			})
		},
		func(l string) { // Neither site may settle while one has the grant, and only the other reaches the witness.
			cut(siteOf(l), "the site that serves alone reaches the witness again", func() {
				d.do("cut " + otherSite(l) + ":witness")
				d.do("cut a:b")
				then()
				d.do("cut " + siteOf(l) + ":witness")
				d.do("heal " + otherSite(l) + ":witness")
				// The status is one node's view. This site lacks the witness, and the other lacks this site.
				d.awaitRefusal("the site that serves alone loses the witness", forTheWitness, "witness", l)
				d.do("heal " + siteOf(l) + ":witness")
			})
		},
	}
	for _, row := range rows {
		leader := d.repair()
		near, far = d.voters(leader)
		row(leader)
	}
}
