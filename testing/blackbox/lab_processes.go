package main

// Notices a node that ends although no command ended it. Many faults are repaired by starting every node, which would
// otherwise hide that one had halted.

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
)

type Processes struct {
	sync.Mutex
	watched map[string]int // the process IDs of the machines that must be running
	leaving []string       // the machines that end when their removal is complete
	halted  []string       // the name of each that ended by itself, with the end of its log
}

func isRunning(pid int) bool {
	stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	return err == nil && !strings.Contains(string(stat), ") Z ")
}

func covers(target, name string) bool {
	return target == "all" || target == name || name != "witness" && target == siteOf(name)
}

// expectExits comes before a command. It notes the processes that have ended, and stops watching those that the
// command will end.
func (l *Lab) expectExits(words []string) {
	p := &l.processes
	p.Lock()
	defer p.Unlock()
	if words[0] == "remove" {
		p.leaving = append(p.leaving, words[1])
	} else if words[0] == "add" {
		p.leaving = slices.DeleteFunc(p.leaving, func(name string) bool { return name == words[1] })
	}
	endsAll := words[0] == "down" || words[0] == "recover" && !slices.Contains(words, "--dry-run")
	endsTarget := slices.Contains([]string{"kill", "stop", "wipe", "replace", "remove"}, words[0])
	for name, pid := range p.watched {
		if !isRunning(pid) {
			log, _ := os.ReadFile(filepath.Join(l.home(), "logs", name+".log"))
			p.halted = append(p.halted, fmt.Sprintf("%s, before %d: ...%s", name, now(), tail(string(log))))
			delete(p.watched, name)
		} else if endsAll || endsTarget && covers(words[1], name) {
			delete(p.watched, name)
		}
	}
}

// watchStarts comes after a command, and watches the processes that it has started.
func (l *Lab) watchStarts(words []string) {
	if _, err := os.Stat(l.file()); err != nil || !slices.Contains([]string{"up", "start", "replace", "add"}, words[0]) {
		return
	}
	p := &l.processes
	p.Lock()
	defer p.Unlock()
	for _, node := range readClusterFile(l.file()).Nodes {
		if (words[0] == "up" || covers(words[1], node.Name)) && !slices.Contains(p.leaving, node.Name) {
			p.watched[node.Name] = node.Pid
		}
	}
}

// stopped returns the machines that were ended, or that have ended by themselves.
func (l *Lab) stopped() []string {
	l.expectExits([]string{"status"})
	p := &l.processes
	p.Lock()
	defer p.Unlock()
	return slices.DeleteFunc(l.machines(), func(name string) bool { return p.watched[name] != 0 })
}
