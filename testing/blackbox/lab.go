package main

// Faults for a lab on this machine, through `meridian lab`. Each is undone, and the cluster must then return to
// normal by itself before the next.

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// The way back can be held down for 32 s.
const recoveryMax = 90 * time.Second

const accountsHeader = "account,member,opening_balance,overdraft_limit\n"

type Lab struct {
	*Verdict   // on what is seen here, and is no part of the record
	dir        string
	faults     *os.File
	dice       *rand.Rand
	newcomers  int
	shelves    map[string][]string // copies of each machine's earlier disks
	recoveries int
}

type clusterStatus struct {
	Mode       string
	Nodes      []nodeStatus
	Partitions []struct{ Leader string }
}

type nodeStatus struct {
	Name      string
	Up, Ready bool
}

// startLab takes the rows of a file of accounts. A member gets its certificate with its first account.
func startLab(dir, accounts string) *Lab {
	check(os.MkdirAll(dir, 0o755))
	faults := must(os.Create(filepath.Join(dir, faultsFile)))
	lab := &Lab{Verdict: newVerdict(), dir: filepath.Join(dir, "lab"), faults: faults, dice: rand.New(rand.NewPCG(*seed, 0))}
	lab.shelves = map[string][]string{}
	csv := filepath.Join(dir, "accounts.csv")
	check(os.WriteFile(csv, []byte(accountsHeader+accounts), 0o644))
	cleanUp = func() { meridian("lab", "down", "--dir", lab.dir) }
	lab.do("up", "--accounts", csv)
	return lab
}

func (l *Lab) file() string { return filepath.Join(l.dir, "lab.json") }

func (l *Lab) data(name string) string {
	return beside(l.file(), readClusterFile(l.file()).node(name).Data)
}

func (l *Lab) do(words ...string) {
	if ending := l.try(words...); ending.Status != 0 {
		check(fmt.Errorf("lab %v: %v", words, ending))
	}
}

func (l *Lab) try(words ...string) Ending {
	l.log(words...)
	return meridian(slices.Concat([]string{"lab"}, words, []string{"--dir", l.dir})...)
}

// command runs one of the operator's.
func (l *Lab) command(words ...string) Ending {
	l.log(words...)
	return meridian(append(words, "--cluster", l.file())...)
}

func (l *Lab) log(words ...string) { must(fmt.Fprintln(l.faults, now(), strings.Join(words, " "))) }

func (l *Lab) status() (seen clusterStatus) {
	json.Unmarshal([]byte(meridian("status", "--json", "--cluster", l.file()).Output), &seen)
	return seen
}

// leader waits until all is normal, and returns the leader of some partition.
func (l *Lab) leader() (string, bool) {
	for since := time.Now(); time.Since(since) < recoveryMax; time.Sleep(100 * time.Millisecond) {
		seen := l.status()
		absent := slices.ContainsFunc(seen.Nodes, func(it nodeStatus) bool { return !it.Up || !it.Ready })
		if seen.Mode == "normal" && !absent {
			if leader := seen.Partitions[l.dice.IntN(len(seen.Partitions))].Leader; leader != "" {
				return leader, true
			}
		}
	}
	return "", false
}

// wait lasts from just under the time in which a node is taken for dead, to well over it.
func (l *Lab) wait() {
	time.Sleep(time.Duration(150+l.dice.IntN(1+l.dice.IntN(2000))) * time.Millisecond)
}

func (l *Lab) briefly(fault, cure, target string) {
	l.do(fault, target)
	l.wait()
	l.do(cure, target)
}

func (l *Lab) cutLink(mayServe string, cuts ...[]string) {
	for _, cut := range cuts {
		l.do(append([]string{"cut"}, cut...)...)
	}
	time.Sleep(100 * time.Millisecond)
	l.log("is-cut", mayServe)
	time.Sleep(2 * time.Second)
	l.log("will-heal")
	l.do("heal")
}

// rollBack gives a node the disk that it had before `meanwhile`.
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

// A Fault is aimed at the leader of some partition.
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

func (l *Lab) faultsOfSites() []Fault {
	return []Fault{
		func(node string) { l.briefly("kill", "start", siteOf(node)) },
		func(node string) { l.briefly("pause", "resume", siteOf(node)) },
		func(node string) { l.cutLink("any", []string{"a:b"}) },
		func(node string) { l.cutLink("any", []string{siteOf(node) + ":" + otherSite(node), "--one-way"}) },
		func(string) { l.briefly("kill", "start", "all") },
	}
}

func (l *Lab) accidents() []Fault {
	twoSeconds := func() { time.Sleep(2 * time.Second) }
	return slices.Concat(l.faultsOfOneNode(), l.faultsOfOneNode(), l.faultsOfSites(), []Fault{
		func(node string) { l.briefly("wipe", "start", node) },
		func(node string) { l.rollBack(node, twoSeconds) },
		func(node string) { l.briefly("wipe", "start", siteOf(node)) },
		func(node string) { l.cutLink(otherSite(node), []string{siteOf(node) + ":witness"}, []string{"a:b"}) },
		func(string) { l.briefly("wipe", "start", "witness") },
		func(string) { l.rollBack("witness", twoSeconds) },
	})
}

// strike goes through the faults in a shuffled order, again and again, for as long as service returns.
func (l *Lab) strike(faults []Fault, until time.Time) {
	for {
		for _, next := range l.dice.Perm(len(faults)) {
			time.Sleep(time.Second)
			leader, normal := l.leader()
			if !l.require(normal, "P7: service returns by itself", l.status()) || time.Now().After(until) {
				return
			}
			faults[next](leader)
		}
	}
}

// close ends the lab, and looks in its logs for panics.
func (l *Lab) close() {
	l.do("down")
	for _, log := range must(filepath.Glob(filepath.Join(l.dir, "logs", "*"))) {
		l.require(!strings.Contains(string(must(os.ReadFile(log))), "panicked"), "P7: no node panics", log)
	}
}
