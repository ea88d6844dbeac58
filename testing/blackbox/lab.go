package main

// Injects faults into a lab on this machine, with `meridian lab`. Each fault is undone, and the cluster must then
// return to `normal` without help before the next fault.

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"
)

// How long the cluster may take to return to `normal`. The hold-down before a failback can be as long as 32 s.
const recoveryMax = 90 * time.Second

const accountsHeader = "account,member,opening_balance,overdraft_limit\n"

type Lab struct {
	*Verdict   // for the rules that are checked here, and not from the record
	dir        string
	faults     *os.File
	random     *rand.Rand
	newcomers  int
	snapshots  map[string][]string // copies of each machine's earlier disks
	recoveries int
	processes  Processes
	ledgerEnds sync.Map // for each ledger ID, when the disaster that ended it began
}

type clusterStatus struct {
	Mode       string
	Nodes      []nodeStatus
	Partitions []partitionStatus
}

type partitionStatus struct {
	Leader string
	Voters []string
}

type nodeStatus struct {
	Name      string
	Up, Ready bool
}

// startLab starts a lab with the given rows of an accounts file. The lab issues a certificate for each member that has
// an account.
func startLab(dir, accounts string) *Lab {
	check(os.MkdirAll(dir, 0o755))
	faults := must(os.Create(filepath.Join(dir, faultsFile)))
	lab := &Lab{Verdict: newVerdict(), dir: filepath.Join(dir, "lab"), faults: faults, random: rand.New(rand.NewPCG(*seed, 0))}
	lab.snapshots, lab.processes.watched = map[string][]string{}, map[string]int{}
	csv := filepath.Join(dir, "accounts.csv")
	check(os.WriteFile(csv, []byte(accountsHeader+accounts), 0o644))
	cleanUp = func() { meridian("lab", "down", "--dir", lab.dir) }
	lab.do("up", "--accounts", csv, "--machines", fmt.Sprint(*machines))
	return lab
}

func (l *Lab) file() string { return filepath.Join(l.dir, "lab.json") }

func (l *Lab) data(name string) string {
	return beside(l.file(), readClusterFile(l.file()).node(name).Data)
}

func (l *Lab) do(words ...string) {
	if result := l.try(words...); result.Status != 0 {
		check(fmt.Errorf("lab %v: %v", words, result))
	}
}

func (l *Lab) try(words ...string) CommandResult {
	l.log(words...)
	l.expectExits(words)
	defer l.watchStarts(words)
	return meridian(slices.Concat([]string{"lab"}, words, []string{"--dir", l.dir})...)
}

// command runs an operator's command against the lab.
func (l *Lab) command(words ...string) CommandResult {
	l.log(words...)
	l.expectExits(words)
	return meridian(append(words, "--cluster", l.file())...)
}

func (l *Lab) log(words ...string) { must(fmt.Fprintln(l.faults, now(), strings.Join(words, " "))) }

func (l *Lab) status() (seen clusterStatus) {
	json.Unmarshal([]byte(meridian("status", "--json", "--cluster", l.file()).Output), &seen)
	return seen
}

// leader waits until the mode is `normal` and every node is ready, and returns the leader of a random partition.
func (l *Lab) leader() (string, bool) {
	for since := time.Now(); time.Since(since) < recoveryMax; time.Sleep(100 * time.Millisecond) {
		seen := l.status()
		absent := slices.ContainsFunc(seen.Nodes, func(it nodeStatus) bool { return !it.Up || !it.Ready })
		if seen.Mode == "normal" && !absent {
			if leader := seen.Partitions[l.random.IntN(len(seen.Partitions))].Leader; leader != "" {
				return leader, true
			}
		}
	}
	return "", false
}

// wait sleeps for a random time, from just under the failure detector's timeout to well over it.
func (l *Lab) wait() {
	time.Sleep(time.Duration(150+l.random.IntN(1+l.random.IntN(2000))) * time.Millisecond)
}

func (l *Lab) briefly(fault, cure, target string) {
	l.do(fault, target)
	l.wait()
	l.do(cure, target)
}

// cutLink requires that at most one site serves. If the cut is the only fault, it also requires that one does.
func (l *Lab) cutLink(isAlone bool, mayServe string, cuts ...[]string) {
	for _, cut := range cuts {
		l.do(append([]string{"cut"}, cut...)...)
	}
	time.Sleep(100 * time.Millisecond)
	l.log("is-cut", mayServe)
	if isAlone {
		l.expectService("amid-a-cut")
	} else {
		time.Sleep(2 * time.Second)
		l.log("will-heal")
	}
	l.do("heal")
}

// rollBack copies a node's disk, calls `meanwhile`, and then restarts the node from the copy.
func (l *Lab) rollBack(name string, meanwhile func()) {
	data := l.data(name)
	l.do("kill", name)
	check(os.CopyFS(data+".old", os.DirFS(data)))
	l.do("start", name)
	l.leader()
	meanwhile()
	l.do("kill", name)
	l.log("roll-back", name)
	check(os.RemoveAll(data))
	check(os.Rename(data+".old", data))
	l.do("start", name)
}

// A Fault is given the leader of a random partition as its target.
type Fault func(node string)

func otherSite(node string) string { return map[string]string{"a": "b", "b": "a"}[siteOf(node)] }

func (l *Lab) faultsOfOneNode() []Fault {
	return []Fault{
		func(node string) { l.briefly("kill", "start", node) },
		func(node string) { l.briefly("pause", "resume", node) },
		func(node string) { l.briefly("cut", "heal", node+":all") },
		func(node string) { l.briefly("cut", "heal", node+":"+otherSite(node)) },
		func(node string) { l.do("cut", "all:"+node, "--one-way"); l.wait(); l.do("heal") },
		func(node string) { l.do("cut", node+":all", "--one-way"); l.wait(); l.do("heal") },
	}
}

func (l *Lab) faultsOfSites(isAlone bool) []Fault {
	return []Fault{
		func(node string) { l.briefly("kill", "start", siteOf(node)) },
		func(node string) { l.briefly("pause", "resume", siteOf(node)) },
		func(node string) { l.cutLink(isAlone, "any", []string{"a:b"}) },
		func(node string) {
			l.cutLink(isAlone, "any", []string{siteOf(node) + ":" + otherSite(node), "--one-way"})
		},
		func(string) { l.briefly("kill", "start", "all") },
	}
}

func (l *Lab) accidents() []Fault {
	twoSeconds := func() { time.Sleep(2 * time.Second) }
	return slices.Concat(l.faultsOfOneNode(), l.faultsOfOneNode(), l.faultsOfSites(true), []Fault{
		func(node string) { l.briefly("wipe", "start", node) },
		func(node string) { l.rollBack(node, twoSeconds) },
		func(node string) { l.briefly("wipe", "start", siteOf(node)) },
		func(node string) {
			l.cutLink(true, otherSite(node), []string{siteOf(node) + ":witness"}, []string{"a:b"})
		},
		func(string) { l.briefly("wipe", "start", "witness") },
		func(string) { l.rollBack("witness", twoSeconds) },
	})
}

// injectFaults injects the faults in a shuffled order, repeatedly, until the deadline or until the cluster fails to recover.
func (l *Lab) injectFaults(faults []Fault, until time.Time) {
	for {
		for _, next := range l.random.Perm(len(faults)) {
			time.Sleep(time.Second)
			leader, normal := l.leader()
			if !l.require(normal, "P7: service resumes without an operator", l.status()) || time.Now().After(until) {
				return
			}
			faults[next](leader)
		}
	}
}

// close stops the lab, reports the processes that ended by themselves, and searches the logs for panics.
func (l *Lab) close() {
	l.do("down")
	l.require(len(l.processes.halted) == 0, "P7: no node ends by itself", l.processes.halted)
	for _, log := range must(filepath.Glob(filepath.Join(l.dir, "logs", "*"))) {
		l.require(!strings.Contains(string(must(os.ReadFile(log))), "panicked"), "P7: no node panics", log)
	}
}
