package main

// The scenarios with a standby, and those in which all of a ledger's disks go back.

import (
	"encoding/json"
	"fmt"
	"os"
	"regexp"
	"slices"
	"sync"
	"time"
)

const (
	standbyKeepsUp     = "standby: a promotion, or a recovery from it, names a time that is less than 5 s before the disaster"
	refusesWhileItRuns = "standby: it is not promoted while the ledger answers, whatever --stopped says"
	firstSpare, spares = 4*span + firstLoner + 10, 100 // empty accounts, of which each is blocked once
	lagMax             = 5 * time.Second
)

var newestCut = regexp.MustCompile(`every answer from before (\S+Z)`)

var standbyTraffic = func() Traffic {
	traffic := paymentTraffic
	traffic.labOptions, traffic.accounts = []string{"--standby"}, paymentAccounts()
	for n := range uint64(spares) {
		traffic.accounts = append(traffic.accounts, Ask{Account: firstSpare + n, Member: callerFor(firstSpare)})
	}
	return traffic
}()

// aroundTheLoss spends half of the run on faults of the ledger and its standby, and a quarter on the new ledger's.
func aroundTheLoss(lose func(*Scene)) func(*Scene) {
	return func(d *Scene) {
		d.injectFaults(slices.Concat(d.faultsOfOneNode()[:3], d.faultsOfSites(true), []Fault{
			func(string) { d.briefly("kill", "start", "standby") },
			func(string) { d.briefly("cut", "heal", "all:standby") },
		}), time.Now().Add(length()/2))
		d.repair()
		d.insist("followed by the standby", recoveryMax, func() bool { return d.atTheStandby("standby", "status").Status == 0 })
		lose(d)
		d.injectFaults(slices.Concat(d.faultsOfOneNode()[:3], d.faultsOfSites(true)), time.Now().Add(length()/4))
	}
}

func (d *Scene) atTheStandby(words ...string) CommandResult {
	d.log(words...)
	return meridianWithin(d.commandMax, append(words, "--cluster", d.standbyFile())...)
}

// loseTheRegion destroys every machine of the ledger, amid blocks whose answers say whether the standby has them.
func loseTheRegion(d *Scene) {
	early := d.atTheStandby("standby", "promote", "--yes", "--stopped", "a,b")
	d.require(early.Status != 0, refusesWhileItRuns, early)
	var blocks sync.WaitGroup
	last := spares/2 + d.random.Uint64N(spares/2)
	for n := range last {
		block := Call{Kind: "change", Ask: Ask{ID: d.client.newID(), Action: "block", Account: firstSpare + n}}
		blocks.Go(func() { d.client.send(block, d.client.anyNode()) })
		sleep(30)
	}
	struck := now()
	d.do("wipe all")
	blocks.Wait()
	recovery := d.promote("--stopped", "a,b")
	d.require(struck-recovery.riskBegins() < int64(lagMax), standbyKeepsUp, recovery, "after a disaster at", struck)
}

// recoverFromTheStandby destroys the witness and a site that has served alone for longer than the standby may lag.
func recoverFromTheStandby(d *Scene) {
	site := oneOf(d, "a", "b")
	d.serveAlone(site)
	d.awaitService("one site serves alone", failoverWithin)
	time.Sleep(lagMax)
	struck := now()
	d.doToEach("wipe", site, "witness")
	d.do("heal")
	recovery := d.recoverWithout(append(d.site(site), "witness"), "--standby", d.standbyFile())
	recordRecovery(*dir, recovery)
	d.require(struck-recovery.riskBegins() < int64(lagMax), standbyKeepsUp, recovery, "after a disaster at", struck)
	d.require(recovery.Loss == "since", saysWhatTheTableSays, recovery)
	d.doToEach("wipe", d.site(site)...)
	d.repair()
}

// moveOnPurpose then asks the old machines, also after a restart, which must never answer again.
func moveOnPurpose(d *Scene) {
	old := connectToScene(d.file(), d.client.record, 2*time.Second)
	recovery := d.promote("--planned")
	d.require(recovery.Loss == "nothing", saysWhatTheTableSays, recovery)
	for range 2 {
		for since := time.Now(); time.Since(since) < questioningTime; sleep(10) {
			old.send(labelled(oldMachine, pick([]Call{balanceOf(hot), transferCalls("", []Ask{fromHot()})[0]})), old.anyNode())
		}
		meridian("lab", "kill", "all", "--dir", d.dir)
		meridian("lab", "start", "all", "--dir", d.dir)
	}
	meridian("lab", "kill", "all", "--dir", d.dir)
}

// promote turns the lab and the members to the standby's machines. The members' first 412 tells what may be lost.
func (d *Scene) promote(options ...string) Recovery {
	recovery := Recovery{Old: readClusterFile(d.file()).ID, Lost: d.machines()}
	d.expectExits([]string{"down"})
	result := d.atTheStandby(append([]string{"standby", "promote", "--yes"}, options...)...)
	if result.Status != 0 {
		panic(stuck(fmt.Sprint("the standby was not promoted: ", result)))
	}
	d.log("promoted", fmt.Sprintf("%q", result.Stderr+result.Output))
	d.isFar.Store(true)
	d.watchStarts([]string{"up"})
	d.client.moveTo(d.file())
	d.patient.moveTo(d.file())
	var refusal *Call
	d.insist("answered by the new ledger", replayWithin, func() bool {
		question := balanceOf(hot)
		question.Named = recovery.Old
		refusal = d.client.exchange(question, d.client.anyNode())
		return refusal.HTTP == 412
	})
	recovery.New, recovery.Loss, recovery.ResendSince = refusal.Ledger, refusal.Got.Loss, refusal.Got.ResendSince
	if recovery.Loss != "nothing" {
		if said := newestCut.FindStringSubmatch(result.Stderr); said != nil {
			recovery.KeptBefore = said[1]
		}
		d.require(riskBegins(recovery.Loss, recovery.ResendSince) <= recovery.riskBegins(), tellsTheLoss, recovery)
		d.await("normal", clusterStatus.isNormal)
		sleep(2000) // The members try to pay meanwhile.
		recovery.PausedUntil = now()
		confirmBlocks(d.file())
	}
	d.client.note(&Call{Kind: "recover", Answered: now(), Recovery: &recovery})
	d.awaitService("the standby has been promoted", replayWithin)
	return recovery
}

// turnEveryDiskBack starts every machine on its disk of some seconds ago, and requires that nothing is answered. It
// returns a function that puts the newest disks back.
func (d *Scene) turnEveryDiskBack(beforeTheStart func()) (mountTheNewest func()) {
	d.do("pause all")
	sleep(50)
	var earlier, newest []func()
	for _, name := range d.machines() {
		earlier = append(earlier, d.copyDisk(name))
	}
	d.repair()
	d.awaitService("everything has woken", failoverWithin)
	sleep(2000)
	d.do("kill all")
	for i, name := range d.machines() {
		newest = append(newest, d.unmount(name))
		earlier[i]()
	}
	beforeTheStart()
	from := now()
	d.do("start all")
	sleep(8000)
	d.do("kill all")
	d.logPeriod(Cut{From: from, To: now(), MustRefuse: "every disk has gone back", WaitsFor: forANewLedger})
	return func() {
		for _, mount := range newest {
			mount()
		}
	}
}

// cursorsProveALoss relies on the members' live feeds. The earlier disks have answered nobody, so the record is one history.
func cursorsProveALoss(d *Scene) {
	d.rounds(func(int, string) {
		d.turnEveryDiskBack(func() {})()
		d.do("start all")
		d.awaitService("the newest disks are back", replayWithin)
	})
}

// lateCursorsProveALoss names a member in `awaited_followers`, and lets the members read their feeds only after 5 s.
func lateCursorsProveALoss(d *Scene) {
	var cluster map[string]json.RawMessage
	check(json.Unmarshal(must(os.ReadFile(d.file())), &cluster))
	cluster["awaited_followers"] = fmt.Appendf(nil, `{%s: [%d]}`, cluster["id"], callerFor(hot))
	check(os.WriteFile(d.file()+".new", must(json.Marshal(cluster)), 0o644))
	check(os.Rename(d.file()+".new", d.file()))
	d.rounds(func(int, string) {
		d.turnEveryDiskBack(func() {
			d.leaveTheFeeds()
			time.AfterFunc(5*time.Second, func() { d.feedsAreOff.Store(false) })
		})()
		d.do("start all")
		d.awaitService("the newest disks are back", replayWithin)
	})
}

// leaveTheFeeds is for a ledger that is down. It returns once the readers' last attempts have failed.
func (d *Scene) leaveTheFeeds() {
	d.feedsAreOff.Store(true)
	sleep(500)
}

// standbyProvesALoss keeps the members from their feeds, so that only the standby has seen what the disks lack.
func standbyProvesALoss(d *Scene) {
	d.turnEveryDiskBack(d.leaveTheFeeds)
	d.feedsAreOff.Store(false)
	d.promote("--stopped", "a,b")
}
