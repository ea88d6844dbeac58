package main

// The scenario of failing object stores.

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

const (
	oneStoreSuffices = "history: old retries and lookups are answered while one store is sound"
	newIDsNeedNone   = "history: new transfers settle while no store answers"
	oldIDsNeedAStore = "history: the oldest records have really left the disks"
)

// With this many segments in the stores, the oldest time-ordered IDs have left the nodes' index too.
const segmentsBeforeFaults = 3

// objects returns the names of the whole objects in a site's store.
func (d *Scene) objects(site string) (names []string) {
	for _, store := range readClusterFile(d.file()).History.Stores {
		if store.Site == site {
			fs.WalkDir(os.DirFS(beside(d.file(), store.Folder)), ".", func(path string, entry fs.DirEntry, err error) error {
				if err == nil && !entry.IsDir() && strings.Trim(filepath.Base(path), "0123456789") == "" {
					names = append(names, path)
				}
				return nil
			})
		}
	}
	return names
}

// askAboutOld requires that each of these nodes answers ten old retries and lookups, each within `failoverWithin`.
func (d *Scene) askAboutOld(situation string, nodes ...string) {
	for _, node := range nodes {
		for range 10 {
			it := d.oldTransfer()
			var retry, found *Call
			isAnswered := eventually(failoverWithin, func() bool {
				retry, found = d.client.attempt(node, old, []Ask{it}, false)[0], d.client.send(labelled(old, lookup(operator, it.ID)), node)
				return retry.final() && found.final()
			})
			if !d.require(isAnswered, oneStoreSuffices, situation, retry, found) {
				return
			}
		}
	}
}

// payWithoutStores requires service, and then that a random and a time-ordered ID are decided.
func (d *Scene) payWithoutStores(situation string, limit time.Duration) {
	d.awaitService(situation, limit)
	for _, it := range []Ask{fromHot(), fromHotAt(time.Now())} {
		isDecided := func() bool { return d.client.attempt(d.client.anyNode(), "probe", []Ask{it}, false)[0].final() }
		d.require(eventually(failoverWithin, isDecided), newIDsNeedNone, situation, it)
		d.work.Go(func() { d.pay(d.client, d.client.anyNode(), it) })
	}
}

// stopAllStores also shows that the run tests what it means to: some old lookup must then go unanswered.
func (d *Scene) stopAllStores() {
	d.do("stop-store all")
	sleep(2000)
	d.payWithoutStores("no store answers", failoverWithin)
	d.require(eventually(failoverWithin, func() bool {
		node := d.client.anyNode()
		return !d.client.send(labelled(old, lookup(operator, d.oldTransfer().ID)), node).final() && d.client.send(balanceOf(hot), node).final()
	}), oldIDsNeedAStore)
}

// wipeAStore waits until the store has been refilled, and then leaves only that one.
func (d *Scene) wipeAStore(leader string) {
	site := oneOf(d, "a", "b")
	had := d.objects(site)
	d.do("wipe-store " + site)
	d.askAboutOld("a store is empty", d.nodes...)
	d.briefly("kill", "start", leader)
	d.insist("refilled", recoveryMax, func() bool {
		has := d.objects(site)
		return !slices.ContainsFunc(had, func(name string) bool { return !slices.Contains(has, name) })
	})
	d.repair()
	d.do("stop-store " + otherSite(site))
	d.askAboutOld("only a refilled store answers", d.nodes...)
}

func (d *Scene) storeFaults() []Fault {
	return []Fault{
		d.wipeAStore,
		func(leader string) {
			fault := fmt.Sprintf(oneOf(d, "stop-store %s", "slow-store %s --delay-ms 5000"), siteOf(leader))
			d.do(fault)
			d.askAboutOld(fault, d.nodes...)
			d.cutLink(true, "any", []string{"a:b"})
		},
		func(leader string) {
			d.do(fmt.Sprint("slow-store all --delay-ms ", oneOf(d, 30, 300, 5000)))
			sleep(2000)
			d.do("kill " + leader)
			d.payWithoutStores("the stores are slow, and a leader dies", failoverWithin)
		},
		func(leader string) {
			d.stopAllStores()
			d.briefly("wipe", "start", leader)
			d.payWithoutStores("no store answers, and a leader loses its disk", failoverWithin)
			sleep(2000)
		},
		func(string) {
			d.stopAllStores()
			d.briefly("kill", "start", "all")
			d.payWithoutStores("no store answers after a power loss", replayWithin)
		},
		func(leader string) { // All that is left then is what empty machines have copied.
			d.briefly("wipe", "start", siteOf(leader))
			d.repair()
			d.do("kill " + otherSite(leader))
			d.awaitService("a site dies as soon as the other has refilled its disks", failoverWithin)
			sleep(3000)
		},
		func(leader string) {
			d.burst(leader, func() { d.do("stop-store " + oneOf(d, "a", "b", "all")) })
		},
	}
}

func failingStores(d *Scene) {
	for since := time.Now(); len(d.objects("a")) < segmentsBeforeFaults; {
		if time.Since(since) > commandMax {
			panic(stuck(fmt.Sprintf("the stores have only %v", d.objects("a"))))
		}
		together(d.payFullBatch, d.payFullBatch, func() { sleep(100) })
	}
	faults := d.storeFaults()
	for i, fault := range faults {
		faults[i] = func(leader string) { fault(leader); d.do("start-store all") }
	}
	defer d.do("start-store all") // Also if a fault is stuck.
	d.inTurn(faults)
}
