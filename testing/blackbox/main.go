// Audit tests Meridian from outside. It shares no code with it, and uses only its HTTP API and its command line.
package main

import (
	"flag"
	"fmt"
	"io"
	"os"
	"os/signal"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const usage = `Usage: audit COMMAND [OPTIONS]

  run        the next five, and then plant

  attack     attack a lab as a member, as a stranger and through its disks
  accidents  drive a lab while it is killed, paused, cut, wiped and rolled back; restore its backups; check
  upkeep     the same, while it is stopped, drained and evicted, and its machines change
  disks      the same, while two machines at once return with empty disks, or with any that they ever had
  disasters  the same, while machines are lost for good, the ledger is recovered, and the old machines return

  drive      record calls to a running cluster, whose faults are someone else's job
  recovered  add to a record what a recovery said, read from standard input, and question the old machines
  restore    restore a record's backups on this machine, and add to it what they hold
  check      judge a record
  plant      plant one error at a time in a clean record; each must be caught

The exit status is 0 if all is well, 1 if not, and 2 if it could not run.

Example:
  go run . run -meridian ../target/release/meridian -dir ../target/audit-1

Options:
`

var (
	dir      = flag.String("dir", "", "the record's folder, which is never deleted (default: a new temporary one)")
	program  = flag.String("meridian", "../target/release/meridian", "the program under test")
	seed     = flag.Uint64("seed", uint64(time.Now().Unix()), "chooses a lab's faults")
	load     = flag.Int("load", 1000, "transfers a second that `meridian bench` adds to a lab, or 0")
	seconds  = flag.Int("seconds", 180, "how long the traffic lasts")
	restores = flag.Int("restores", 4, "how many of the backups are restored")
	damages  = flag.Int("damages", 30, "for attack: how often a node is started on a damaged disk")
	cluster  = flag.String("cluster", "", "for drive, recovered and restore: the cluster file, with members 201 to 207; 207 is revoked for good")
	earlier  = flag.String("earlier", "", "for recovered: the cluster file from before the recovery")
	lost     = flag.String("lost", "", "for recovered: the machines that were given up and now run again, as in a1,a2,a3")
	wasCut   = flag.Bool("cut", false, "for recovered: both sites served until the link was cut, and then the lost site served alone")
	cleanUp  = func() {}
)

func main() {
	flag.Usage = func() {
		fmt.Fprint(os.Stderr, usage)
		flag.PrintDefaults()
	}
	commands := map[string]func() bool{
		"run":       run,
		"attack":    func() bool { return attack(*dir) },
		"accidents": func() bool { return rehearse(*dir, (*Lab).accidents) },
		"upkeep":    func() bool { return rehearse(*dir, (*Lab).plannedWork) },
		"disks":     func() bool { return rehearse(*dir, (*Lab).badDisks) },
		"disasters": func() bool { return rehearse(*dir, (*Lab).disasters) },
		"recovered": func() bool { recordRecoveryByHand(); return true },
		"drive":     func() bool { drive(*cluster, *dir, length(), func() {}); return true },
		"restore":   func() bool { restoreBackups(*cluster, *dir, *restores); return true },
		"check":     func() bool { return judge(readRecord(*dir)).print() },
		"plant":     func() bool { return plant(readRecord(*dir)) },
	}
	if len(os.Args) < 2 || commands[os.Args[1]] == nil {
		flag.Usage()
		os.Exit(2)
	}
	flag.CommandLine.Parse(os.Args[2:])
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

func run() bool {
	upkeep, disasters := filepath.Join(*dir, "upkeep"), filepath.Join(*dir, "disasters")
	return attack(filepath.Join(*dir, "attack")) &&
		rehearse(filepath.Join(*dir, "accidents"), (*Lab).accidents) &&
		rehearse(upkeep, (*Lab).plannedWork) &&
		rehearse(filepath.Join(*dir, "disks"), (*Lab).badDisks) &&
		rehearse(disasters, (*Lab).disasters) &&
		plant(readRecord(upkeep)) &&
		plant(readRecord(disasters))
}

func recordRecoveryByHand() {
	said := string(must(io.ReadAll(os.Stdin)))
	recovery := newRecovery(readClusterFile(*earlier).ID, readClusterFile(*cluster).ID, strings.Split(*lost, ","), said)
	recovery.WasNormalUntilCut = *wasCut
	recordRecovery(*dir, recovery)
	questionOldMachines(*cluster, *dir, recovery, recovery.Lost)
}

func rehearse(dir string, faults func(*Lab) []Fault) bool {
	fmt.Fprintf(os.Stderr, "%d s of faults from seed %d; the record and the lab are in %s\n", *seconds, *seed, dir)
	accounts := ""
	for member := 1; member <= revokedMember; member++ { // The background load uses members 1 to 140.
		accounts += fmt.Sprintf("%d,%d,0,0\n", member, member)
	}
	lab, until, loadPassed := startLab(dir, accounts), time.Now().Add(length()), true
	var striking sync.WaitGroup
	striking.Go(func() {
		time.Sleep(5 * time.Second)
		lab.strike(faults(lab), until)
	})
	together(
		func() { drive(lab.file(), dir, length(), striking.Wait) },
		func() { loadPassed = *load == 0 || addLoad(lab.file(), dir, until) },
	)
	lab.require(loadPassed, "the background load passes its own check", "see load-*.txt")
	lab.close()
	restoreBackups(lab.file(), dir, *restores)
	return judge(readRecord(dir)).with(lab.Verdict).print()
}

// addLoad runs `meridian bench` in each ledger, because one run never goes on in a newer ledger.
func addLoad(file, dir string, until time.Time) bool {
	var runs sync.WaitGroup
	var hasFailed atomic.Bool
	for ledger := ""; time.Until(until) > time.Second; time.Sleep(200 * time.Millisecond) {
		present := readClusterFile(file).ID
		accepted, _ := os.ReadFile(filepath.Join(dir, ledgerFile))
		if present == ledger || ledger != "" && string(accepted) != present {
			continue
		}
		ledger = present
		runs.Go(func() {
			name, left := filepath.Join(dir, "load-"+present), strconv.Itoa(int(time.Until(until).Round(time.Second).Seconds()))
			// It also fails for being slow, which it will be under these faults.
			bench := meridianWithin(length()+2*grace, "bench", "--cluster", file, "--accounts", "20000",
				"--rate", strconv.Itoa(*load), "--seconds", left, "--history", name+".history")
			judging := meridian("check", name+".history")
			check(os.WriteFile(name+".txt", fmt.Appendln(nil, bench, judging), 0o644))
			if judging.Status != 0 {
				hasFailed.Store(true)
			}
		})
	}
	runs.Wait()
	return !hasFailed.Load()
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
