package main

// An upgrade from an older program, as docs/upgrading.md describes it, with faults before, during and after it.

import (
	"errors"
	"path/filepath"
	"strings"
	"time"
)

func installTheOlder() {
	if *older == "" {
		check(errors.New("upgrade needs -older PROGRAM, which is a build of an earlier release"))
	}
	runsOlder.Store(true)
}

func runUpgrade(dir string) bool {
	installTheOlder()
	return runWithScript(dir, (*Lab).upgrade)
}

// upgrade spends a third of the time on the older program. The new one switches the rules by itself, amid the first faults.
func (l *Lab) upgrade(until time.Time) {
	l.injectFaults(l.accidents(), time.Now().Add(length()/3))
	steps := []*Call{l.migrate()}
	l.injectFaults(l.accidents(), time.Now().Add(length()/6))
	steps = append(steps, l.askForTheNewestRules())
	record := openRecorder(filepath.Dir(l.dir), recoveriesFile)
	record.add(steps...)
	record.close()
	l.briefly("kill", "start", "all")
	l.injectFaults(l.accidents(), time.Now().Add(max(length()/4, time.Until(until))))
}

// migrate returns a call that lasts for as long as every node was stopped. Each node's first migration is killed at a
// random moment, which may be after its end.
func (l *Lab) migrate() *Call {
	l.do("stop", "all")
	stop := &Call{Kind: "migrate", Sent: now()}
	runsOlder.Store(false)
	unmigrated := meridianWithin(recoveryMax, nodeCommand(l.file(), l.nodeIn("a"))...)
	isRefused := unmigrated.Status > 0 && strings.Contains(unmigrated.Stderr, "meridian migrate")
	l.require(isRefused, "upgrade: the new program refuses data that was not migrated", unmigrated)
	for _, name := range l.machines() {
		meridianWithin(time.Duration(20+l.random.IntN(100))*time.Millisecond, "migrate", "--name", name, "--cluster", l.file())
		l.order("migrate", "--name", name)
	}
	stop.Answered = now()
	l.do("start", "all")
	return stop
}

// askForTheNewestRules runs `meridian upgrade`, which must find them in force.
func (l *Lab) askForTheNewestRules() *Call {
	l.leader()
	call := &Call{Kind: "upgrade", Sent: now()}
	result := l.command("upgrade")
	call.Answered, call.Got.Message = now(), result.Output+result.Stderr
	call.Got.Outcome = map[int]string{0: "done", 1: "refused", 2: "unknown"}[result.Status]
	return call
}
