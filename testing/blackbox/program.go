package main

// Runs the program under test.

import (
	"io"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
)

// CommandResult is the result of a command. Its status is -1 if it had to be killed.
type CommandResult struct {
	Status         int
	Output, Stderr string
}

const commandMax = 10 * time.Minute

// Whether an upgrade has yet to install the program under test.
var runsOlder atomic.Bool

// Whether an upgrade without a stop has installed the release after the one under test.
var runsNewer atomic.Bool

func installed() string {
	if runsNewer.Load() {
		return *newer
	}
	if runsOlder.Load() {
		return *older
	}
	return *program
}

func meridian(words ...string) CommandResult { return meridianWithin(commandMax, words...) }

func meridianWithin(limit time.Duration, words ...string) CommandResult {
	return meridianWatched(limit, io.Discard, words...)
}

// meridianWatched also copies the command's standard error to the watcher, as it is printed.
func meridianWatched(limit time.Duration, watcher io.Writer, words ...string) CommandResult {
	var output, stderr strings.Builder
	command := exec.Command(installed(), words...)
	command.Stdout, command.Stderr = &output, io.MultiWriter(&stderr, watcher)
	check(command.Start())
	defer time.AfterFunc(limit, func() { command.Process.Kill() }).Stop()
	command.Wait()
	return CommandResult{command.ProcessState.ExitCode(), output.String(), tail(stderr.String())}
}

func tail(text string) string { return text[max(0, len(text)-700):] }

// nodeCommand returns the command line that runs a node or the witness.
func nodeCommand(file, name string) []string {
	if name == "witness" {
		return []string{"witness", "--cluster", file}
	}
	return []string{"node", "--cluster", file, "--name", name}
}

// startNode runs a node outside any lab, and appends its log to a file next to the cluster file.
func startNode(file, name string) (kill func()) {
	log := must(os.OpenFile(beside(file, name+".log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644))
	defer log.Close()
	command := exec.Command(*program, nodeCommand(file, name)...)
	// As in a lab, the host need not run a time daemon.
	command.Env = append(os.Environ(), "MERIDIAN_CLOCK_SYNCHRONIZED=/")
	command.Stderr, command.SysProcAttr = log, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	check(command.Start())
	return func() {
		command.Process.Kill()
		command.Wait()
	}
}
