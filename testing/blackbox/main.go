// Audit tests Meridian from outside. It shares no code with Meridian, and uses only its HTTP API and its command line.
package main

import (
	"flag"
	"fmt"
	"io"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"time"
)

const usage = `Usage: audit COMMAND [OPTIONS]

These commands start a lab on this machine:
  attack     attack a lab as a member, as an outsider, and through its disks
  accidents  send traffic while nodes are killed, paused, cut off, wiped and rolled back; then restore
             some backups, and check the record
  upkeep     the same, while nodes are stopped, drained, evicted, replaced, added and removed
  disks      the same, while two nodes at a time restart with empty disks or earlier copies of their disks
  outages    the same, while everything loses power and one machine stays down
  disasters  the same, while machines are lost for good, the ledger is recovered, and the old machines return
  upgrade    the same as accidents, while an older program's lab is migrated and its rules are switched

So do the scenarios:
%s
These commands are single steps, which also work on a real cluster:
  drive      send traffic to a running cluster and record it; you inject the faults yourself
  recovered  add a recovery's output, read from standard input, to a record, and send calls to the old machines
  restore    restore a record's backups on this machine, and add their contents to the record
  check      check a record against the promises
  list       print the names of the commands that start a lab
  plant      plant errors in a clean record, one at a time, and require the checker to catch each

The exit status is 0 if no rule was broken, 1 if one was, and 2 if the audit could not run.

Example:
  go run . upkeep -meridian ../../target/release/meridian -dir ../../target/audit-1

Options:
`

// Two switches are off by default, and neither has a gain to measure.
//
// -cut makes the check demand that a recovery kept all that was answered before the link was cut.
// That is promised only if both sites served until then, so give it only after such a run. See
// journal/reports/95-fifth-audit.md.
//
// -wrong-clocks avoids false alarms about settlement times, which are accurate only while most
// clocks are right. It weakens the check, so give it only if several clocks were wrong. See
// journal/decisions/110-one-settlement-time-for-each-epoch.md.
var (
	dir         = flag.String("dir", "", "the directory for the record, which is never deleted (default: a new temporary one)")
	program     = flag.String("meridian", "../../target/release/meridian", "the program under test")
	older       = flag.String("older", "", "for upgrade: the program of an earlier release")
	newer       = flag.String("newer", "", "for payments-rolling: the program of the next release")
	seed        = flag.Uint64("seed", uint64(time.Now().Unix()), "the random seed that chooses the faults")
	load        = flag.Int("load", 1000, "transfers a second that `meridian bench` adds to a lab, or 0")
	seconds     = flag.Int("seconds", 180, "how long the traffic lasts, and new faults are started")
	hotRate     = flag.Int("hot", 1000, "for a scenario: debits a second of the hot account")
	restores    = flag.Int("restores", 4, "how many of the backups are restored")
	damages     = flag.Int("damages", 30, "for attack: how many times a node is started on a damaged disk")
	cluster     = flag.String("cluster", "", "for drive, recovered and restore: the cluster file, with members 201 to 207; 207 is revoked for good")
	earlier     = flag.String("earlier", "", "for recovered: the cluster file from before the recovery")
	lost        = flag.String("lost", "", "for recovered: the machines that were given up as lost and are running again, such as a1,a2,a3")
	wasCut      = flag.Bool("cut", false, "for recovered: both sites served until the link was cut, and then the lost site served alone")
	machines    = flag.Int("machines", 3, "how many machines a lab has in each site; attack needs 3")
	wrongClocks = flag.Bool("wrong-clocks", false, "for check: several nodes' clocks were wrong, so the settlement times need not be accurate")
	cleanUp     = func() {}
)

func main() {
	flag.Usage = func() {
		var lines string
		for _, it := range scenarios {
			lines += fmt.Sprintf("  %-18s %s\n", it.name, it.about)
		}
		fmt.Fprintf(os.Stderr, usage, lines)
		flag.PrintDefaults()
	}
	commands := map[string]func() bool{
		"list":      list,
		"attack":    func() bool { return attack(*dir) },
		"accidents": func() bool { return runWithFaults(*dir, (*Lab).accidents) },
		"upkeep":    func() bool { return runWithFaults(*dir, (*Lab).plannedWork) },
		"disks":     func() bool { return runWithFaults(*dir, (*Lab).badDisks) },
		"outages":   func() bool { return runWithFaults(*dir, (*Lab).outages) },
		"disasters": func() bool { return runWithFaults(*dir, (*Lab).disasters) },
		"upgrade":   func() bool { return runUpgrade(*dir) },
		"recovered": func() bool { recordRecoveryByHand(); return true },
		"drive":     func() bool { drive(*cluster, *dir, length(), func() {}); return true },
		"restore":   func() bool { restoreBackups(*cluster, *dir, *restores); return true },
		"check":     func() bool { return judge(readRecord(*dir)).print() },
		"plant":     func() bool { return plant(readRecord(*dir)) },
	}
	for _, it := range scenarios {
		commands[it.name] = it.run
	}
	if len(os.Args) < 2 || commands[os.Args[1]] == nil {
		flag.Usage()
		os.Exit(2)
	}
	if flag.CommandLine.Parse(os.Args[2:]); flag.NArg() > 0 {
		check(fmt.Errorf("%q is not an option: give one command, and then its options", flag.Arg(0)))
	}
	if *dir == "" {
		*dir = must(os.MkdirTemp("", "meridian-audit-"))
	}
	*dir = must(filepath.Abs(*dir))
	interrupts := make(chan os.Signal, 1)
	signal.Notify(interrupts, os.Interrupt, syscall.SIGTERM)
	go func() { check(fmt.Errorf("%v", <-interrupts)) }()
	if !commands[os.Args[1]]() {
		os.Exit(1)
	}
}

func length() time.Duration { return time.Duration(*seconds) * time.Second }

func list() bool {
	fmt.Println("disasters\nupkeep\nattack\naccidents\ndisks\noutages")
	for _, it := range scenarios {
		fmt.Println(it.name)
	}
	fmt.Println("upgrade")
	return true
}

func recordRecoveryByHand() {
	said := string(must(io.ReadAll(os.Stdin)))
	recovery := newRecovery(readClusterFile(*earlier).ID, readClusterFile(*cluster).ID, strings.Split(*lost, ","), said)
	recovery.WasNormalUntilCut = *wasCut
	recordRecovery(*dir, recovery)
	questionOldMachines(*cluster, *dir, recovery, recovery.Lost)
}

func runWithFaults(dir string, faults func(*Lab) []Fault) bool {
	return runWithScript(dir, func(lab *Lab, until time.Time) { lab.injectFaults(faults(lab), until) })
}

// runWithScript sends the mixed traffic until the given time, and for as long as the script runs.
func runWithScript(dir string, script func(lab *Lab, until time.Time)) bool {
	fmt.Fprintf(os.Stderr, "%d s of faults from seed %d; the record and the lab are in %s\n", *seconds, *seed, dir)
	accounts := ""
	for member := 1; member <= revokedMember; member++ { // The background load uses members 1 to 140.
		accounts += fmt.Sprintf("%d,%d,0,0\n", member, member)
	}
	lab, until, loadPassed := startLab(dir, accounts, commandMax), time.Now().Add(length()), true
	var injecting sync.WaitGroup
	injecting.Go(func() {
		time.Sleep(5 * time.Second)
		script(lab, until)
	})
	together(
		func() { drive(lab.file(), dir, length(), injecting.Wait) },
		func() { loadPassed = *load == 0 || lab.addLoad(dir, until) },
	)
	lab.require(loadPassed, loadPasses, "see load-*.txt")
	lab.requireNormal()
	lab.close()
	restoreBackups(lab.file(), dir, *restores)
	return lab.judgeRecord().print()
}

func check(err error) {
	if err != nil {
		fmt.Fprintln(os.Stderr, "audit:", err)
		last := cleanUp
		cleanUp = func() {}
		last()
		os.Exit(2)
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}
