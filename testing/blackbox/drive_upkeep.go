package main

// Work that runs alongside the traffic during all faults: backups, verifications, and calls to machines that have left
// the cluster.

import (
	"encoding/json"
	"math/rand/v2"
	"path/filepath"
	"time"
)

const backupsDir = "backups"

// backUp takes a backup. It may fail while the cluster is not serving, so a failed attempt is recorded under another
// kind, which the checker only counts.
func (d *Driver) backUp(dir string) {
	words := []string{"backup", "take", "--json", "--cluster", d.file, "--to", filepath.Join(dir, backupsDir), "--mb-per-s", "100"}
	if rand.IntN(3) == 0 {
		words = append(words, "--site", pick([]string{"a", "b"}))
	}
	call := Call{Kind: "backup", Named: d.ledger(), Sent: now()}
	result := meridian(words...)
	call.Answered = now()
	if result.Status == 0 {
		var taken struct{ Backup int }
		check(json.Unmarshal([]byte(result.Output), &taken))
		call.Backup = taken.Backup
	} else {
		call.Kind, call.Got.Message = "backup that failed", result.Output+result.Stderr
	}
	d.note(&call)
}

func (d *Driver) verify(label string, limit time.Duration) {
	call := Call{Kind: "verify", Label: label, Backup: d.backup, Named: d.ledger(), Sent: now()}
	result := meridianWithin(limit, "verify", "--cluster", d.file, "--mb-per-s", "200")
	call.Answered, call.Got.Message = now(), result.Output+result.Stderr
	call.Got.Outcome = map[int]string{0: "sound", 1: "unsound", 2: "incomplete"}[result.Status]
	d.note(&call)
}

// callRemovedMachines sends calls to a machine that was replaced or removed, as a member with an outdated cluster file would.
func (d *Driver) callRemovedMachines(rich, sink Account) {
	if nodes := d.nodesGone(); len(nodes) > 0 {
		node, payment := nodes[max(0, len(nodes)-1-rand.IntN(2))], d.payment(rich, sink, 1)
		together(func() { d.send(payment, node) }, func() { d.send(read(sink), node) })
		d.order(payment, d.anyNode())
	}
}
