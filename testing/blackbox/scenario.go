package main

// A scenario aims one kind of fault at a new lab, under traffic that it can question and wait for. This file has their
// list, and what they share. Their faults are in scenario_*.go.

import (
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

var scenarios = []struct {
	name, about string
	run         func() bool
}{
	{"random_changes", "machines are added, removed, replaced, drained and evicted amid faults", staged(steadyTraffic, randomChanges)},
	{"random_faults", "overlapping faults under `meridian bench`, which are repaired in a random order", randomFaults},
	{"frozen-leader", "a leader is frozen for up to 4 s, both when it can be replaced and when it cannot", staged(denseTraffic, frozenLeader)},
	{"last-writes", "everything is killed, one voter stays down, and two start on slightly earlier disks", staged(denseTraffic, lastWrites(2, true))},
	{"last-writes-one", "the same with one earlier disk", staged(denseTraffic, lastWrites(1, true))},
	{"last-writes-blind", "the same with two earlier disks, but no replica is held back beforehand", staged(denseTraffic, lastWrites(2, false))},
	{"empty-volumes", "everything is killed, and a quorum starts without its volumes", staged(denseTraffic, emptyVolumes)},
	{"bad-checkpoint", "everything is killed, and a quorum starts with a flipped bit in a checkpoint of each node", staged(heavyTraffic, badCheckpoint)},
	{"partial-cuts", "the link between two nodes stays cut, while a leader or a site fails and returns", staged(denseTraffic, partialCuts)},
	{"overlap", "bursts of kills, freezes, cuts and repairs, 0 to 250 ms apart", staged(denseTraffic, overlap)},
	{"overlap-disk", "the same, and amid them one node starts on an empty or an earlier disk", staged(denseTraffic, overlapWithADisk)},
	{"old-site", "the link is cut, and all of a site's disks go back to a time when it served alone", staged(denseTraffic, oldSite)},
	{"long-pause", "nodes and sites are frozen for 10 to 60 s, and are questioned as they wake", staged(denseTraffic, longPause)},
	{"leader-change", "ordered batches of 1,000 and openings of 10,000, while leaders are killed, frozen, stopped and cut off", staged(heavyTraffic, leaderChange)},
	{"storm", "after each outage, the latest 40,000 IDs are resent to both sites, while a second fault strikes", staged(denseTraffic, storm)},
	{"table", "the rows of docs/failures.md that promise service, or a refusal, while the fault lasts", staged(denseTraffic, table)},
	{"slow", "stutters, slow and full disks, and links that are slow, lossy, thin or flapping", staged(denseTraffic, slowParts)},
	{"payments", "holds, returns and linked legs, amid kills, freezes, cuts, empty disks and power losses", staged(paymentTraffic, mixedFaults)},
	{"payments-slow", "the same traffic, amid the faults of `slow`", staged(paymentTraffic, slowParts)},
	{"payments-caps", "the same traffic under net debit caps and stopped debits, amid the faults of `payments`", staged(capTraffic, mixedFaults)},
	{"payments-upgrade", "the same traffic, amid the faults and the steps of `upgrade`", paymentsAcrossAnUpgrade},
	{"payments-disasters", "the same traffic, amid disaster recoveries and backups, which are then restored", staged(paymentTraffic, disastersAndBackups)},
	{"payments-handover", "the same traffic, while one site serves alone and is then destroyed", staged(paymentTraffic, rollingDisasters)},
	{"payments-vouch", "the same traffic, while operators vouch for the disks to end a wait", staged(paymentTraffic, vouches)},
	{"payments-promotion", "the same traffic, while the region is destroyed and the standby is promoted", staged(standbyTraffic, aroundTheLoss(loseTheRegion))},
	{"payments-move", "the same traffic, while the ledger is moved to the standby on purpose", staged(standbyTraffic, aroundTheLoss(moveOnPurpose))},
	{"payments-rescue", "the same traffic, while a lone site and the witness are destroyed, and a recovery uses the standby", staged(standbyTraffic, aroundTheLoss(recoverFromTheStandby))},
	{"payments-cursors", "the same traffic, while every disk goes back, and the members' cursors must stop the ledger", staged(paymentTraffic, cursorsProveALoss)},
	{"payments-followers", "the same, but the cursors come late, and the ledger has been told to wait for one", staged(paymentTraffic, lateCursorsProveALoss)},
	{"payments-standby", "the same, but only the standby can stop it, and is then promoted", staged(standbyTraffic, aroundTheLoss(standbyProvesALoss))},
	{"payments-rolling", "the same traffic and faults, while the next release is installed without a stop", upgradeWithoutAStop},
	{"payments-authority", "the same traffic and faults, while the authority's root and every certificate are replaced", staged(paymentTraffic, newAuthority)},
	{"payments-day", "the faults of `payments`, while cut-offs are sealed and then settled", staged(dayTraffic, mixedFaults)},
	{"iso20022", "four banks pay with ISO 20022 messages, while nodes, relays and gateways fail", payWithMessages},
	{"history", "old records are only in object stores, which are stopped, slowed and wiped while nodes fail", staged(historyTraffic, failingStores)},
	{"short", "one power loss, one cut without the witness, and one killed leader", staged(denseTraffic, short)},
}

// How long service may take to return after a failover, and after a restart. The limits are loose, so that only a
// cluster that does not serve breaks them.
const failoverWithin, replayWithin = 10 * time.Second, 60 * time.Second

// The label of an opening that `meridian lab up` made.
const imported = "imported"

var sceneMembers = []int{1, 2, 3, 4}

// Traffic is what a scenario runs under.
type Traffic struct {
	accounts     []Ask
	start        func(*Scene)
	labOptions   []string // for `meridian lab up`
	withoutHTTP2 int      // the caller that uses HTTP/1.1
	hasDetails   bool     // whether it has payments, and is judged by their rules
	// How long a command may take, the last open transfers, and the final verification.
	commandMax, answersMax, verifyMax time.Duration
}

// A Scene is the lab and the clients of one run of a scenario.
type Scene struct {
	*Lab
	nodes    []string // the machines that the lab began with, without the witness
	client   *Driver
	patient  *Driver // waits out any freeze, so that a woken node's answers are seen
	stopping atomic.Bool
	gaveUp   atomic.Bool
	work     sync.WaitGroup
	readers  sync.WaitGroup // of the feeds, which end only with the final cut-off
	settled  atomic.Int64   // when the latest transfer that has settled was first sent
	read     atomic.Int64   // when the latest read that was answered was sent
	memory   sync.Mutex
	sent     []Ask // every transfer outside the ordered batches, in the order of its first sending
	answered []Ask // every transfer, in the order of its first answer

	beforeFinalReads func() // the traffic's own last calls, if it has any
	afterFinalReads  func() // what it does to the ledger once the record is complete, if anything
	feedsAreOff      atomic.Bool
	hasBackups       bool
}

func newScene(traffic Traffic) *Scene {
	fmt.Fprintf(os.Stderr, "faults from seed %d; the record and the lab are in %s\n", *seed, *dir)
	rows := ""
	for _, it := range traffic.accounts {
		rows += fmt.Sprintf("%d,%d,%d,%d\n", it.Account, it.Member, it.Opening, it.Limit)
	}
	d := &Scene{Lab: startLab(*dir, rows, traffic.commandMax, traffic.labOptions...)}
	d.nodes, d.statusMax = d.allBut("witness"), 10*time.Second
	record, ledger := newRecord(*dir), readClusterFile(d.file()).ID
	for _, it := range traffic.accounts {
		record.add(&Call{Kind: "open", Label: imported, Answered: now(), HTTP: 200, Named: ledger, Ledger: ledger, Ask: it})
	}
	d.client, d.patient = connectToScene(d.file(), record, 2*time.Second, traffic.withoutHTTP2), connectToScene(d.file(), record, 80*time.Second)
	d.client.hasDetails, d.patient.hasDetails = traffic.hasDetails, traffic.hasDetails
	return d
}

func connectToScene(file string, record *Recorder, timeout time.Duration, withoutHTTP2 ...int) *Driver {
	return &Driver{Client: newClient(file, record, sceneMembers, timeout, func(who int) *http.Transport {
		return &http.Transport{
			ForceAttemptHTTP2: !slices.Contains(withoutHTTP2, who), MaxIdleConnsPerHost: 32, MaxConnsPerHost: 32, TLSHandshakeTimeout: timeout,
		}
	})}
}

// staged returns a run of the given faults under the given traffic.
func staged(traffic Traffic, faults func(*Scene)) func() bool {
	return func() bool {
		d := newScene(traffic)
		stopRereading := d.client.keepCurrent()
		traffic.start(d)
		isStuck := d.play(faults)
		if isStuck { // The rest of the record is still worth having, if the cluster serves at all.
			from := now()
			sleep(5000)
			d.gaveUp.Store(d.settled.Load() < from)
		}
		if d.conclude(traffic); !isStuck && !d.gaveUp.Load() {
			if d.afterFinalReads != nil {
				d.afterFinalReads()
			}
			d.client.verify("last", traffic.verifyMax)
			d.requireNormal()
		}
		stopRereading()
		d.close()
		d.client.record.close()
		d.sent, d.answered = nil, nil // The judge needs the memory.
		if d.hasBackups {
			restoreBackups(d.file(), *dir, *restores)
		}
		return d.judgeRecord().print()
	}
}

// stuck ends a scenario, by a panic that `play` catches. It says what never happened.
type stuck string

func (d *Scene) play(faults func(*Scene)) (isStuck bool) {
	defer func() {
		switch cause := recover().(type) {
		case nil:
			d.require(true, returnsToNormal)
		case stuck:
			d.require(false, returnsToNormal, cause)
			isStuck = true
		default:
			cleanUp()
			panic(cause)
		}
	}()
	faults(d)
	d.repair()
	return false
}

// conclude ends the traffic, resends every ID, and reads the balances at every node, a cut-off, the feeds and the audit log.
func (d *Scene) conclude(traffic Traffic) {
	d.stopping.Store(true)
	d.client.giveUp = time.Now().Add(grace)
	timer := time.AfterFunc(traffic.answersMax, func() { d.gaveUp.Store(true) })
	defer func() { d.require(timer.Stop(), everyIDIsAnsweredInTime) }()
	if d.work.Wait(); d.gaveUp.Load() {
		return
	}
	timer.Reset(time.Until(d.client.giveUp))
	d.resend(d.client, d.client.anyNode, "last", d.answered, true)
	if d.beforeFinalReads != nil {
		d.beforeFinalReads()
	}
	for _, node := range d.allBut(append(d.stopped(), "witness")...) {
		since := time.Now()
		isLate := func() bool { return time.Since(since) > 20*time.Second }
		for _, it := range traffic.accounts {
			d.persist(node, func(string) bool {
				return isLate() || d.client.send(labelled("last", balanceOf(it.Account)), node).HTTP == 200
			})
		}
		d.require(!isLate(), returnsToNormal, node, "does not serve at the end")
	}
	d.client.lastCutoff.Store(int64(d.client.retryUntilFinal(d.client.newCutoff(), d.client.anyNode()).Got.Cutoff))
	for _, member := range sceneMembers {
		d.readers.Go(func() { d.client.follow(member, "afterwards", "", 1000) })
	}
	d.readers.Wait()
	d.client.readAuditLog(Call{Kind: "log"})
	d.client.pending.Wait()
}

// listenTo follows these members' live feeds for the whole run.
func (d *Scene) listenTo(members ...int) {
	beforeEachStream := func() (hasGivenUp bool) {
		for d.feedsAreOff.Load() && !d.gaveUp.Load() {
			sleep(20)
		}
		return d.gaveUp.Load()
	}
	for _, member := range members {
		d.readers.Go(func() { d.client.listen(member, beforeEachStream) })
	}
}

// do runs one command of `meridian lab`, such as "cut a:b --one-way".
func (d *Scene) do(command string) { d.Lab.do(strings.Fields(command)...) }

// in returns the data nodes that a target stands for.
func (d *Scene) in(target string) []string {
	return slices.DeleteFunc(slices.Clone(d.nodes), func(name string) bool { return !covers(target, name) })
}

func sleep(ms int) { time.Sleep(time.Duration(ms) * time.Millisecond) }

// eventually reports whether something came to hold within the limit.
func eventually(limit time.Duration, holds func() bool) bool {
	for since := time.Now(); !holds(); sleep(100) {
		if time.Since(since) > limit {
			return false
		}
	}
	return true
}

// insist ends the scenario unless something comes to hold within the limit.
func (d *Scene) insist(what string, limit time.Duration, holds func() bool) {
	if !eventually(limit, holds) {
		panic(stuck(fmt.Sprintf("not %s after %v: %+v", what, limit, d.status())))
	}
}

// await waits for a status, and ends the scenario if it does not come.
func (d *Scene) await(what string, holds func(clusterStatus) bool) (seen clusterStatus) {
	d.insist(what, recoveryMax, func() bool { seen = d.status(); return holds(seen) })
	return seen
}

func (d *Scene) undoFaults() {
	d.do("heal")
	d.do("resume all")
	d.do("start all")
}

// repair undoes every fault, waits until the cluster is normal, and returns the leader of a random partition.
func (d *Scene) repair() string {
	d.undoFaults()
	sleep(300)
	d.await("normal", clusterStatus.isNormal)
	sleep(700) // The leaders move back meanwhile.
	return oneOf(d, d.await("normal", clusterStatus.isNormal).Partitions...).Leader
}

// awaitService records a period in which service is promised. It ends when a new transfer has settled and a balance
// has been read, or after `limit`.
func (d *Scene) awaitService(situation string, limit time.Duration) {
	from := now()
	for (d.settled.Load() <= from || d.read.Load() <= from) && now()-from < int64(limit) {
		sleep(5)
	}
	d.logPeriod(Cut{From: from, To: now(), MustServe: situation})
}

// awaitRefusal records a period in which the cluster must refuse every call until one of `absent` is back. Every
// node is sent a new transfer in it. It lasts for 3 s, and then until `meridian status` has named such a node.
func (d *Scene) awaitRefusal(situation, waitsFor string, absent ...string) {
	period, down := Cut{From: now(), MustRefuse: situation, WaitsFor: waitsFor, Absent: absent}, d.stopped()
	hasTime := func() bool { return now()-period.From < int64(replayWithin) }
	var probes sync.WaitGroup
	for _, node := range d.nodes {
		it := fromHot()
		probes.Go(func() {
			// A node that has just started may not be listening yet.
			for d.client.attempt(node, "probe", []Ask{it}, false)[0].HTTP == 0 && !slices.Contains(down, node) && hasTime() {
				sleep(100)
			}
			d.client.send(labelled("probe", balanceOf(hot)), node)
			if waitsFor == forTheWitness {
				d.questionIsolated(node, it.ID)
			}
			d.work.Go(func() { d.pay(d.client, node, it) })
		})
	}
	sleep(3000)
	probes.Wait()
	for ; !period.statusIsTrue() && hasTime(); sleep(100) {
		seen := d.status()
		period.Status = seen.Mode + ": " + strings.Join(seen.Waiting, "; ")
	}
	period.To = now()
	d.logPeriod(period)
}

// questionIsolated asks a node for a feed, a statement, a transfer that is not decided, and one that was decided long ago.
func (d *Scene) questionIsolated(node, undecided string) {
	questions := []Call{
		{Kind: "feed", Who: 1, Ask: Ask{Member: 1, PageSize: 1}}, statement(Account{hot, operator}, 1), lookup(operator, undecided),
	}
	d.memory.Lock()
	if len(d.answered) > 0 {
		questions = append(questions, lookup(operator, d.answered[0].ID))
	}
	d.memory.Unlock()
	var all sync.WaitGroup
	for _, question := range questions {
		all.Go(func() { d.client.send(labelled(isolated, question), node) })
	}
	all.Wait()
}
