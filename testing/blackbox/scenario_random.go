package main

// The scenario random_faults: overlapping faults under the gRPC load of `meridian bench`, which judges its own answers.
// After each round the faults are all repaired, in a random order.

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// A bench prints the age of its load a little less often than once a second, so it may skip any one number.
var loadHasRunASecond = regexp.MustCompile(`(?m)^ *[1-9]\d* s `)

func randomFaults() bool {
	d := newScene(steadyTraffic)
	d.needsCleanLogs = true
	log := must(os.Create(filepath.Join(*dir, "bench.log")))
	life, end := context.WithCancel(context.Background())
	defer end()
	bench := exec.CommandContext(life, *program, "bench", "--cluster", d.file(), "--json", "--rate", "2000", "--seconds", fmt.Sprint(*seconds+10),
		"--accounts", "20000", "--changes", "--cutoff-every", "5", "--history", filepath.Join(*dir, "bench.history"))
	var report strings.Builder
	bench.Stdout, bench.Stderr, bench.SysProcAttr = &report, log, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	check(bench.Start())
	if !eventually(90*time.Second, func() bool { return loadHasRunASecond.Match(must(os.ReadFile(log.Name()))) }) {
		check(errors.New("the load did not start: see bench.log"))
	}
	if isStuck := d.play(injectRandomRounds); !isStuck {
		time.AfterFunc(400*time.Second, end)
		bench.Wait()
		result := CommandResult{Status: bench.ProcessState.ExitCode(), Output: report.String()}
		fmt.Printf("the load: %.1500s\n", strings.Join(strings.Fields(result.Output), " "))
		d.require(wasAtWorstSlow(result, false), loadPasses, result)
	}
	d.close()
	d.client.record.close()
	return d.print()
}

func injectRandomRounds(d *Scene) {
	hasWiped := false // One disk is lost at a time, until the cluster is normal again.
	for since := time.Now(); time.Since(since) < length() && len(d.processes.halted) == 0; {
		paused := map[string]bool{}
		for range 1 + d.random.IntN(4) {
			d.injectAtRandom(paused, &hasWiped)
			sleep(oneOf(d, 0, 0, 100, 200, 500, 1500))
		}
		sleep(oneOf(d, 0, 1000, 2500))
		repairs := [][]string{{"heal"}}
		for _, name := range d.stopped() {
			repairs = append(repairs, []string{"start", name})
		}
		for _, name := range d.machines() {
			if paused[name] {
				repairs = append(repairs, []string{"resume", name})
			}
		}
		for _, next := range d.random.Perm(len(repairs)) {
			d.try(repairs[next]...)
			sleep(oneOf(d, 0, 0, 0, 100, 700))
		}
		d.insist("serving", 40*time.Second, func() bool { d.mountTheWitnessIfAsked(); return d.settlesSomewhere() })
		if d.random.IntN(4) == 0 || time.Since(since) >= length() {
			hasWiped = false
			d.insist("normal", 150*time.Second, func() bool { return d.status().isReady() })
			d.forgetInterruptions()
		}
	}
}

// settlesSomewhere sends each node a new transfer.
func (d *Scene) settlesSomewhere() bool {
	var all sync.WaitGroup
	var hasSettled atomic.Bool
	for _, node := range d.nodes {
		all.Go(func() {
			if d.client.attempt(node, "probe", []Ask{transferOf(1, 2, 1)}, false)[0].Got.Outcome == "settled" {
				hasSettled.Store(true)
			}
		})
	}
	all.Wait()
	return hasSettled.Load()
}

func (d *Scene) injectAtRandom(paused map[string]bool, hasWiped *bool) {
	node, site := oneOf(d, d.machines()...), oneOf(d, "a", "b")
	other, target := oneOf(d, d.allBut(node)...), oneOf(d, node, node, node, "a1", site)
	kind := oneOf(d, strings.Fields("kill kill kill stop pause pause cut cut cut one-way flap bounce bounce wipe power sentinel start")...)
	fromA1 := "a1:" + other
	if other == "a1" {
		fromA1 = "a:b"
	}
	link := oneOf(d, node+":"+other, node+":"+other, node+":"+site, "a:b", "b:a", site+":witness", fromA1)
	mark := func(names []string, isPaused bool) {
		for _, name := range names {
			paused[name] = isPaused
		}
	}
	switch targets, stopped := d.named(target), d.stopped(); {
	case kind == "power":
		d.try("kill", "all")
	case kind == "kill", kind == "stop" && !slices.ContainsFunc(targets, func(name string) bool { return paused[name] }):
		d.try(kind, target)
	case kind == "pause" && !slices.ContainsFunc(stopped, func(name string) bool { return covers(target, name) }):
		d.try("pause", target)
		mark(targets, true)
	case kind == "cut":
		d.try("cut", link)
	case kind == "one-way":
		d.try("cut", link, "--one-way")
	case kind == "flap":
		for _, action := range slices.Repeat([]string{"cut", "heal"}, 3+d.random.IntN(10)) {
			d.try(action, link)
			sleep(oneOf(d, 20, 100, 150, 300))
		}
	case kind == "bounce":
		for range 1 + d.random.IntN(5) {
			d.try("kill", target)
			d.try("start", target)
			sleep(oneOf(d, 50, 200, 500, 1000))
		}
		mark(targets, false)
	case kind == "wipe" && !*hasWiped:
		d.wipe(node)
		*hasWiped = true
	case kind == "sentinel" && !slices.Contains(stopped, node):
		d.killTheSentinel(node)
	case kind == "start" && len(stopped) > 0:
		d.try("start", oneOf(d, stopped...))
	}
	mark(d.stopped(), false)
}

// wipe empties a disk. The witness's is kept aside, because the ledger waits for it if a site restarts meanwhile.
func (d *Scene) wipe(name string) {
	if name == "witness" && d.try("kill", name).Status == 0 {
		check(os.RemoveAll(d.unmountedWitness()))
		check(os.CopyFS(d.unmountedWitness(), os.DirFS(d.data(name))))
	}
	d.try("wipe", name)
}

func (d *Scene) unmountedWitness() string { return d.data("witness") + ".unmounted" }

// mountTheWitnessIfAsked follows the runbook. It fails the run unless `wipe` has taken that disk away.
// It does nothing unless a site has restarted or frozen, so a needless wait fails the run too.
func (d *Scene) mountTheWitnessIfAsked() {
	if d.hasInterruptedASite() && slices.ContainsFunc(d.status().Waiting, func(it string) bool { return strings.HasPrefix(it, "the witness's own disk") }) {
		d.try("kill", "witness")
		d.log("earlier-disk", "witness")
		check(os.RemoveAll(d.data("witness")))
		check(os.Rename(d.unmountedWitness(), d.data("witness")))
		d.try("start", "witness")
	}
}

// hasInterruptedASite says whether two machines of one site have been interrupted since the cluster was last normal.
func (l *Lab) hasInterruptedASite() bool {
	count := map[byte]int{}
	for key := range l.interrupted.Range {
		target := key.(string)
		if count[target[0]]++; count[target[0]] >= 2 || slices.Contains([]string{"a", "b", "all"}, target) {
			return true
		}
	}
	return false
}

// forgetInterruptions is for a cluster that is normal again, and so has no more right to the witness's earlier disk.
func (d *Scene) forgetInterruptions() {
	d.interrupted.Clear()
	check(os.RemoveAll(d.unmountedWitness()))
}

// killTheSentinel kills the child process that closes a node's sockets when the node dies.
func (l *Lab) killTheSentinel(name string) {
	l.log("kill-the-sentinel", name)
	l.interrupted.Store(name, true)
	for _, list := range must(filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", readClusterFile(l.file()).node(name).Pid))) {
		children, _ := os.ReadFile(list) // The thread may have ended.
		for _, child := range strings.Fields(string(children)) {
			syscall.Kill(must(strconv.Atoi(child)), syscall.SIGKILL)
		}
	}
}
