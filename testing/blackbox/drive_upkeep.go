package main

// What goes on beside the traffic, whatever fails: backups, verifications, and calls to machines that have gone.

import (
	"encoding/json"
	"math/rand/v2"
	"path/filepath"
)

const backupsFolder = "backups"

// backUp records only the backups that were made. One may fail while the cluster does not serve.
func (d *Driver) backUp(dir string) {
	words := []string{"backup", "take", "--json", "--cluster", d.file, "--to", filepath.Join(dir, backupsFolder), "--mb-per-s", "100"}
	if rand.IntN(3) == 0 {
		words = append(words, "--site", pick([]string{"a", "b"}))
	}
	call := Call{Kind: "backup", Named: d.books.ledger(), Sent: now()}
	ending := meridian(words...)
	call.Answered = now()
	if ending.Status == 0 {
		var taken struct{ Backup int }
		check(json.Unmarshal([]byte(ending.Output), &taken))
		call.Backup = taken.Backup
	} else {
		call.Kind, call.Got.Message = "backup that failed", ending.Output+ending.Complaint
	}
	d.note(&call)
}

func (d *Driver) verify(label string) {
	call := Call{Kind: "verify", Label: label, Backup: d.backup, Named: d.books.ledger(), Sent: now()}
	ending := meridian("verify", "--cluster", d.file, "--mb-per-s", "200")
	call.Answered, call.Got.Message = now(), ending.Output+ending.Complaint
	call.Got.Outcome = map[int]string{0: "sound", 1: "unsound", 2: "incomplete"}[ending.Status]
	d.note(&call)
}

// callTheDead is a member with an old cluster file.
func (d *Driver) callTheDead(rich, sink Account) {
	if nodes := d.nodesGone(); len(nodes) > 0 {
		node, payment := nodes[max(0, len(nodes)-1-rand.IntN(2))], d.payment(rich, sink, 1)
		together(func() { d.send(payment, node) }, func() { d.send(read(sink), node) })
		d.order(payment, d.anyNode())
	}
}
