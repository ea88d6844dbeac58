package main

// The scenario of payments across disaster recoveries and restores.

import (
	"slices"
	"time"
)

// disastersAndBackups takes a backup before each disaster. The first disaster, and every second one, loses steps.
func disastersAndBackups(d *Scene) {
	d.hasBackups = true
	d.rounds(func(number int, leader string) {
		sleep(3000)
		d.client.backUp(*dir)
		lost, wasNormal := d.site(siteOf(leader)), false
		if d.wait(); number%2 == 0 {
			d.waiveProtection()
			wasNormal = d.serveAlone(siteOf(leader))
			d.do("kill " + siteOf(leader))
			d.do("heal")
			d.endTheWaiver()
		} else {
			lost = oneOf(d, lost, []string{leader})
			d.do("kill all")
		}
		recovery := d.recoverWithout(lost)
		recovery.WasNormalUntilCut = wasNormal
		d.require(recovery.Loss == []string{"since", "nothing"}[number%2], saysWhatTheTableSays, recovery)
		recordRecovery(*dir, recovery)
		d.doToEach("wipe", lost...)
	})
}

// examinePayments ends the traffic in a restored cluster as it is ended in a lab, with every step that had been sent by
// the end of the backup.
func (d *Driver) examinePayments(run *Verdict, backup *Call) {
	p, isListed := &Payments{Scene: &Scene{client: d}}, map[[3]any]bool{}
	defer time.AfterFunc(time.Until(d.giveUp), func() { p.gaveUp.Store(true) }).Stop()
	for _, c := range slices.Concat(run.byKind["transfer"], run.byKind["post"], run.byKind["void"], run.byKind["return"]) {
		path, body := c.request()
		if request := [3]any{c.Who, path, body}; c.Sent < backup.Answered && !isListed[request] {
			p.steps, isListed[request] = append(p.steps, Call{Kind: c.Kind, Who: c.Who, Ask: c.Ask, Terms: c.Terms}), true
		}
	}
	p.conclude()
	d.lastCutoff.Store(int64(p.insistOn(d.newCutoff(), d.anyNode()).Got.Cutoff))
	for _, member := range sceneMembers {
		d.follow(member, "afterwards", "", 1000)
	}
	d.readAuditLog(Call{Kind: "log"})
}
