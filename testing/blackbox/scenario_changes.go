package main

// The scenario random_changes: changes of machines, drains, evictions and faults, at random. A command may fail, since
// a fault may be a reason to refuse it.

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// A Round is one change and a few more changes or faults, and then their repair. At most one disk is spoilt.
type Round struct {
	*Scene
	copies    map[string]string // the path of an earlier copy of each disk
	removing  []string
	hasSpoilt bool
}

func randomChanges(d *Scene) {
	d.needsCleanLogs = true
	copies := map[string]string{}
	for since := time.Now(); time.Since(since) < length() && len(d.processes.halted) == 0; {
		(&Round{Scene: d, copies: copies}).run()
	}
}

func (r *Round) run() {
	d := r.Scene
	if d.random.Float64() < 0.6 {
		r.copyADisk()
	}
	steps := []func(){r.change}
	for range 1 + d.random.IntN(3) {
		steps = append(steps, oneOf(d, r.change, r.fault, r.fault))
	}
	for _, step := range steps {
		step()
		sleep(oneOf(d, 0, 0, 50, 300, 1000))
	}
	sleep(oneOf(d, 300, 2000))
	d.try("heal")
	d.try("resume", "all")
	if d.random.IntN(4) == 0 {
		d.try("kill", "all")
	}
	d.try("start", "all")
	r.undoOrders()
	for _, name := range slices.Compact(slices.Sorted(slices.Values(r.removing))) {
		d.tryWithin(100*time.Second, "remove", name)
	}
	d.insist("normal", 75*time.Second, r.undoOrders)
}

// disk returns a name for a machine's disk, which changes when the machine is replaced.
func (r *Round) disk(name string) string {
	return fmt.Sprintf("%s since %s", name, readClusterFile(r.file()).node(name).Since)
}

func (r *Round) copyADisk() {
	name := oneOf(r.Scene, r.machines()...)
	if disk := r.disk(name); r.copies[disk] == "" && r.try("stop", name).Status == 0 {
		r.copies[disk] = filepath.Join(*dir, fmt.Sprint("copy-", len(r.copies)))
		check(os.CopyFS(r.copies[disk], os.DirFS(r.data(name))))
		r.try("start", name)
	}
}

// begin gives an order, and does not wait for its effect.
func (r *Round) begin(words ...string) { r.command(append(words, "--wait", "0")...) }

func (r *Round) change() {
	const limit = 20 * time.Second
	d := r.Scene
	names, site := d.machines(), oneOf(d, "a", "b")
	switch own, kind := d.named(site), oneOf(d, "add", "add", "remove", "remove", "replace", "drain", "evict", "stop"); {
	case kind == "add" && len(own) < 7:
		var unused []string
		for n := 1; n <= 8; n++ {
			if name := fmt.Sprint(site, n); !slices.Contains(names, name) && !slices.Contains(r.removing, name) {
				unused = append(unused, name)
			}
		}
		d.tryWithin(limit, "add", oneOf(d, unused...))
	case kind == "remove" && len(own) > 3:
		name := oneOf(d, own...)
		r.removing = append(r.removing, name)
		d.tryWithin(oneOf[time.Duration](d, 150, 300, 600)*time.Millisecond, "remove", name)
	case kind == "replace":
		d.tryWithin(limit, "replace", oneOf(d, d.allBut(r.removing...)...))
	case kind == "drain":
		r.begin("drain", oneOf(d, append(own, site)...))
	case kind == "evict":
		r.begin("evict", site)
	case kind == "stop":
		d.tryWithin(limit, "stop", oneOf(d, append(names, site, "all")...))
	}
}

func (r *Round) fault() {
	d := r.Scene
	switch kind, name := oneOf(d, "link", "link", "cut", "kill", "kill", "pause", "old", "wipe"), oneOf(d, d.machines()...); {
	case kind == "link":
		d.try("cut", "a:b")
	case kind == "cut":
		d.try("cut", oneOf(d, name, "a", "b")+":"+oneOf(d, "all", "a", "b", "witness"))
	case kind == "kill" || kind == "pause":
		d.try(kind, oneOf(d, name, name, "a", "b", "all"))
	case !r.hasSpoilt && !slices.Contains(r.removing, name):
		r.hasSpoilt = true
		earlier := r.copies[r.disk(name)]
		if kind == "wipe" {
			d.wipe(name)
		} else {
			d.try("kill", name)
		}
		if kind == "old" && earlier != "" {
			d.log("earlier-disk", name)
			check(os.RemoveAll(d.data(name)))
			check(os.CopyFS(d.data(name), os.DirFS(earlier)))
		}
		d.try("start", name)
	}
}

// undoOrders undoes the drains and evictions, and returns whether the cluster has nothing left to do.
func (r *Round) undoOrders() bool {
	r.mountTheWitnessIfAsked()
	seen := r.status()
	if seen.Evicted != "" {
		r.begin("evict", seen.Evicted, "--undo")
	}
	for _, node := range seen.Nodes {
		if node.DrainState == "drained" && !node.Leaving {
			r.begin("drain", node.Name, "--undo")
		}
	}
	isDone := r.status().isReady() && len(seen.Waiting) == 0
	if isDone {
		r.forgetInterruptions()
	}
	return isDone
}
