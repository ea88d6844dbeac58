// Audit tests Meridian from outside. It shares no code with it, and uses only its HTTP API and its command line.
package main

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strconv"
	"syscall"
	"time"
)

const usage = `Usage: audit COMMAND [OPTIONS]

  run     start a lab, drive it under faults, check the record, and plant errors in it
  drive   record calls to a running cluster, whose faults are someone else's job
  check   judge a record
  plant   plant one error at a time in a clean record; each must be caught

The exit status is 0 if all is well, 1 if not, and 2 if it could not run.

Example:
  go run . run -meridian ../target/release/meridian -dir ../target/audit-1

Options:
`

var (
	dir     = flag.String("dir", "", "the record's folder, which is never deleted (default for run: a new temporary one)")
	program = flag.String("meridian", "../target/release/meridian", "for run: the program under test")
	seed    = flag.Uint64("seed", uint64(time.Now().Unix()), "for run: chooses the faults")
	load    = flag.Int("load", 1000, "for run: transfers a second that `meridian bench` adds, or 0")
	seconds = flag.Int("seconds", 180, "for run and drive: how long the traffic lasts")
	cluster = flag.String("cluster", "", "for drive: the cluster file, with members 201 to 207; 207 is revoked for good")
	cleanUp = func() {}
)

func main() {
	flag.Usage = func() {
		fmt.Fprint(os.Stderr, usage)
		flag.PrintDefaults()
	}
	commands := map[string]func() bool{
		"run":   run,
		"drive": func() bool { drive(*cluster, *dir, time.Duration(*seconds)*time.Second); return true },
		"check": func() bool { return judge(readRecord(*dir)).print() },
		"plant": func() bool { return plant(readRecord(*dir)) },
	}
	if len(os.Args) < 2 || commands[os.Args[1]] == nil {
		flag.Usage()
		os.Exit(2)
	}
	flag.CommandLine.Parse(os.Args[2:])
	if !commands[os.Args[1]]() {
		os.Exit(1)
	}
}

func run() bool {
	if *dir == "" {
		*dir = must(os.MkdirTemp("", "meridian-audit-"))
	}
	check(os.MkdirAll(*dir, 0o755))
	fmt.Fprintf(os.Stderr, "%d s of faults from seed %d; the record and the lab are in %s\n", *seconds, *seed, *dir)
	lab := startLab(*program, *dir, *seed)
	cleanUp = func() { exec.Command(*program, "lab", "down", "--dir", lab.dir).Run() }
	interrupts := make(chan os.Signal, 1)
	signal.Notify(interrupts, os.Interrupt, syscall.SIGTERM)
	go func() { check(fmt.Errorf("%v", <-interrupts)) }()

	length, recovered, loadPassed := time.Duration(*seconds)*time.Second, false, true
	together(
		func() { drive(lab.file(), *dir, length) },
		func() { loadPassed = *load == 0 || addLoad(lab) },
		func() {
			until := time.Now().Add(length)
			time.Sleep(5 * time.Second)
			recovered = lab.strike(until)
		},
	)
	cleanUp()

	calls, cuts := readRecord(*dir)
	verdict := judge(calls, cuts)
	verdict.require(recovered, "P7: service returns by itself", "see "+faultsFile)
	verdict.require(len(lab.crashes()) == 0, "P7: no node panics", lab.crashes())
	verdict.require(loadPassed, "the background load passes its own check", "see load.txt")
	return verdict.print() && plant(calls, cuts)
}

func addLoad(lab *Lab) bool {
	bench := exec.Command(*program, "bench", "--cluster", lab.file(), "--accounts", "20000",
		"--rate", strconv.Itoa(*load), "--seconds", strconv.Itoa(*seconds), "--history", filepath.Join(*dir, "load.history"))
	output := must(os.Create(filepath.Join(*dir, "load.txt")))
	bench.Stdout, bench.Stderr = output, output
	bench.Run() // It also fails for being slow, which it will be under these faults.
	judging := exec.Command(*program, "check", filepath.Join(*dir, "load.history"))
	judging.Stdout, judging.Stderr = output, output
	return judging.Run() == nil
}

func check(err error) {
	if err != nil {
		fmt.Fprintln(os.Stderr, "audit:", err)
		cleanUp()
		os.Exit(2)
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}
