package main

// Restores some of a run's backups on this machine, one after another. It asks each restored cluster about the run's
// accounts, IDs and cursors, and adds the answers to the record.

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"
)

// Every ID that was in use within this time of a backup's beginning is looked up. Of the other IDs, one in fifty is.
const nearTheCut = int64(2 * time.Second)

func restoreBackups(oldFile, dir string, count int) {
	run := judgeQuickly(readRecord(dir))
	record := openRecorder(dir, callsFile)
	defer record.close()
	// A slow backup has probably met a fault, so half of the restored backups are the slowest ones. The others are
	// chosen at random.
	backups := slices.Clone(run.byKind["backup"])
	slices.SortFunc(backups, func(a, b *Call) int { return int(b.Answered - b.Sent - (a.Answered - a.Sent)) })
	others := backups[min(count/2, len(backups)):]
	rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })

	network, previous := fmt.Sprintf("127.%d.%d.", 1+rand.IntN(250), rand.IntN(250)), ""
	for i, backup := range backups[:min(count, len(backups))] {
		fmt.Fprintf(os.Stderr, "restoring backup %d of %d\n", backup.Backup, len(backups))
		file := filepath.Join(dir, fmt.Sprint("restored-", backup.Backup), "cluster.json")
		hosts := strings.NewReplacer("@", network).Replace
		fill := []string{"a1,a2,a3,b1,b2,b3", "a1,b1"}[i%2]
		result := meridian("restore", "--from", filepath.Join(dir, backupsDir), "--backup", fmt.Sprint(backup.Backup),
			"--succeeds", oldFile, "--dir", filepath.Dir(file), "--fill", fill,
			"--site-a", hosts("@1,@2,@3"), "--site-b", hosts("@4,@5,@6"), "--witness", hosts("@7"))
		outcome := Got{Outcome: map[bool]string{true: "done", false: "failed"}[result.Status == 0], Message: result.Output + result.Stderr}
		record.add(&Call{Kind: "restore", Backup: backup.Backup, Got: outcome})
		if result.Status == 0 {
			var d *Driver
			if run.hasPayments {
				d = connectToScene(file, record, 2*time.Second)
			} else {
				d = &Driver{Client: connect(file, record)}
			}
			d.tag, d.hasDetails, d.backup, d.giveUp = rand.Uint32(), run.hasPayments, backup.Backup, time.Now().Add(grace)
			d.runRestored(run, backup, previous)
			previous = file
		}
	}
}

// runRestored starts a restored cluster, examines it, and deletes its disks. It keeps only a1's disk, so that this node
// can try to join the next restored cluster.
func (d *Driver) runRestored(run *Verdict, backup *Call, previous string) {
	cluster, kill := readClusterFile(d.file), map[string]func(){}
	for _, node := range cluster.Nodes {
		kill[node.Name] = startNode(d.file, node.Name)
	}
	confirmBlocks(d.file)
	if run.hasPayments {
		d.examinePayments(run, backup)
	} else {
		d.examine(run, backup)
	}
	d.verify("last", commandMax)
	if previous != "" {
		kill["a1"]()
		d.intrude(previous)
		check(os.RemoveAll(beside(previous, readClusterFile(previous).node("a1").Data)))
	}
	for _, node := range cluster.Nodes {
		if kill[node.Name](); node.Name != "a1" {
			check(os.RemoveAll(beside(d.file, node.Data)))
		}
	}
}

// examine first records what the backup contained, without sending any transfer. Only then does it resend the IDs.
func (d *Driver) examine(run *Verdict, backup *Call) {
	var transfers, orders, reads []Call
	for id, f := range run.fates {
		isNear := f.acked > backup.Sent-nearTheCut && f.sent < min(backup.Answered, backup.Sent+5*nearTheCut)
		if call := (Call{Kind: f.Kind, Who: f.Who, Ask: f.Ask}); id.isTransfer && (isNear || rand.IntN(50) == 0) {
			transfers = append(transfers, call)
		} else if !id.isTransfer && f.acked < backup.Sent && (isNear || rand.IntN(5) == 0) {
			orders = append(orders, call)
		}
	}
	for account := range run.books {
		reads = append(reads, read(Account{account, operator}))
	}
	d.lastCutoff.Store(int64(d.retrySerially(d.newCutoff(), d.anyNode()).Got.Cutoff))
	d.each(transfers, func(it Call) Call { return lookup(operator, it.Ask.ID) })
	d.each(reads, func(it Call) Call { return it })
	d.send(Call{Kind: "read", Who: revokedMember, Ask: reads[0].Ask}, d.anyNode())
	for _, member := range everyMember[:len(banks)+1] {
		d.follow(member, "afterwards", "", 1000)
		// Resume from the last cursor from before the backup began, and from later cursors at growing intervals.
		pages := run.livePages(member)
		first := max(0, slices.IndexFunc(append(pages, backup), func(it *Call) bool { return it.Answered >= backup.Sent })-1)
		for step := 0; first+step < len(pages); step += 1 + step/2 {
			d.follow(member, fmt.Sprint(resumed, first+step), pages[first+step].Got.Next, 1000)
		}
	}
	var unfinished []Call // These are statements that were begun in the original cluster.
	for _, c := range run.byKind["statement"] {
		if c.Got.Next != "" && c.Answered < backup.Answered+nearTheCut && rand.IntN(50) == 0 {
			call := Call{Kind: c.Kind, Who: c.Who, Ask: c.Ask}
			call.Ask.Cursor = c.Got.Next
			unfinished = append(unfinished, call)
		}
	}
	d.each(slices.Concat(unfinished, transfers, orders), func(it Call) Call { return it })
}

func (d *Driver) each(calls []Call, ask func(Call) Call) {
	var all sync.WaitGroup
	for share := range slices.Chunk(calls, 1+len(calls)/32) {
		all.Go(func() {
			for _, call := range share {
				d.note(d.retrySerially(ask(call), d.anyNode()))
			}
		})
	}
	all.Wait()
}

// intrude starts a node of an earlier restored cluster in place of a1. It has the same name, address and certificate
// authority, and it must neither serve nor join.
func (d *Driver) intrude(earlierFile string) {
	defer startNode(earlierFile, "a1")()
	call := Call{Kind: "intruder", Backup: d.backup, Got: Got{Outcome: "refused"}}
	time.Sleep(3 * time.Second)
	if d.exchange(lookup(operator, d.newID()), "a1").final() {
		call.Got.Outcome = "served"
	}
	var seen clusterStatus
	response := must(d.callers[operator].Get("https://" + d.address("b1") + "/v1/status"))
	defer response.Body.Close()
	check(json.NewDecoder(response.Body).Decode(&seen))
	if slices.ContainsFunc(seen.Nodes, func(it nodeStatus) bool { return it.Name == "a1" && it.Up }) {
		call.Got.Outcome = "joined"
	}
	d.note(&call)
}
