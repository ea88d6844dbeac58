package main

// Runs the program under test.

import (
	"context"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"time"
)

// Ending is how a command ended. Its status is -1 if it had to be killed.
type Ending struct {
	Status            int
	Output, Complaint string
}

func meridian(words ...string) Ending { return meridianWithin(10*time.Minute, words...) }

func meridianWithin(limit time.Duration, words ...string) Ending {
	deadline, cancel := context.WithTimeout(context.Background(), limit)
	defer cancel()
	var output, complaint strings.Builder
	command := exec.CommandContext(deadline, *program, words...)
	command.Stdout, command.Stderr = &output, &complaint
	check(command.Start())
	command.Wait()
	return Ending{command.ProcessState.ExitCode(), output.String(), tail(complaint.String())}
}

func tail(text string) string { return text[max(0, len(text)-700):] }

// nodeCommand is the command line of a node or a witness.
func nodeCommand(file, name string) []string {
	if name == "witness" {
		return []string{"witness", "--cluster", file}
	}
	return []string{"node", "--cluster", file, "--name", name}
}

// startNode runs one outside any lab, and adds its log to a file beside the cluster's.
func startNode(file, name string) (kill func()) {
	log := must(os.OpenFile(beside(file, name+".log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644))
	defer log.Close()
	command := exec.Command(*program, nodeCommand(file, name)...)
	command.Stderr, command.SysProcAttr = log, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	check(command.Start())
	return func() {
		command.Process.Kill()
		command.Wait()
	}
}
