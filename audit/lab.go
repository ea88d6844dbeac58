package main

// Faults for a lab on this machine, through `meridian lab`. Each is undone, and the cluster must then return to
// normal by itself before the next.

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// The way back can be held down for 32 s.
const recoveryMax = 90 * time.Second

type Lab struct {
	program, dir string
	faults       *os.File
	dice         *rand.Rand
}

type clusterStatus struct {
	Mode  string
	Nodes []struct {
		Up, Ready bool
	}
	Partitions []struct{ Leader string }
}

func startLab(program, dir string, seed uint64) *Lab {
	faults := must(os.Create(filepath.Join(dir, faultsFile)))
	lab := &Lab{program, filepath.Join(dir, "lab"), faults, rand.New(rand.NewPCG(seed, 0))}
	// A member gets its certificate with its first account. The background load uses members 1 to 140.
	accounts := "account,member,opening_balance,overdraft_limit\n"
	for member := 1; member <= revokedMember; member++ {
		accounts += fmt.Sprintf("%d,%d,0,0\n", member, member)
	}
	csv := filepath.Join(dir, "accounts.csv")
	check(os.WriteFile(csv, []byte(accounts), 0o644))
	lab.do("up", "--accounts", csv)
	return lab
}

func (l *Lab) file() string { return filepath.Join(l.dir, "lab.json") }

func (l *Lab) do(words ...string) {
	l.log(words...)
	command := exec.Command(l.program, slices.Concat([]string{"lab"}, words, []string{"--dir", l.dir})...)
	if output, err := command.CombinedOutput(); err != nil {
		check(fmt.Errorf("%v: %w: %s", command, err, output))
	}
}

func (l *Lab) log(words ...string) { must(fmt.Fprintln(l.faults, now(), strings.Join(words, " "))) }

func (l *Lab) status() (seen clusterStatus) {
	output, _ := exec.Command(l.program, "status", "--json", "--cluster", l.file()).Output()
	json.Unmarshal(output, &seen)
	return seen
}

// leader waits until all is normal, and returns the leader of some partition.
func (l *Lab) leader() (string, bool) {
	for since := time.Now(); time.Since(since) < recoveryMax; time.Sleep(100 * time.Millisecond) {
		seen := l.status()
		absent := slices.ContainsFunc(seen.Nodes, func(it struct{ Up, Ready bool }) bool { return !it.Up || !it.Ready })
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

func (l *Lab) rollBack(name string) {
	nodes := readClusterFile(l.file()).Nodes
	data := beside(l.file(), nodes[slices.IndexFunc(nodes, func(it Node) bool { return it.Name == name })].Data)
	l.do("kill", name)
	check(os.CopyFS(data+".old", os.DirFS(data)))
	l.do("start", name)
	l.leader()
	time.Sleep(2 * time.Second)
	l.do("kill", name)
	l.log("roll-back", name)
	check(os.RemoveAll(data))
	check(os.Rename(data+".old", data))
	l.do("start", name)
}

// strike goes through all the faults in a shuffled order, again and again. It returns whether service always returned.
func (l *Lab) strike(until time.Time) bool {
	otherSite := func(node string) string { return map[string]string{"a": "b", "b": "a"}[siteOf(node)] }
	atLeader := []func(node string){
		func(node string) { l.briefly("kill", "start", node) },
		func(node string) { l.briefly("pause", "resume", node) },
		func(node string) { l.briefly("cut", "heal", node+":all") },
		func(node string) { l.briefly("cut", "heal", node+":"+otherSite(node)) },
		func(node string) { l.do("cut", "all:"+node, "--one-way"); l.wait(); l.do("heal") },
		func(node string) { l.do("cut", node+":all", "--one-way"); l.wait(); l.do("heal") },
	}
	faults := slices.Concat(atLeader, atLeader, []func(node string){
		func(node string) { l.briefly("wipe", "start", node) },
		func(node string) { l.rollBack(node) },
		func(node string) { l.briefly("kill", "start", siteOf(node)) },
		func(node string) { l.briefly("pause", "resume", siteOf(node)) },
		func(node string) { l.briefly("wipe", "start", siteOf(node)) },
		func(node string) { l.cutLink("any", []string{"a:b"}) },
		func(node string) { l.cutLink("any", []string{siteOf(node) + ":" + otherSite(node), "--one-way"}) },
		func(node string) { l.cutLink(otherSite(node), []string{siteOf(node) + ":witness"}, []string{"a:b"}) },
		func(string) { l.briefly("kill", "start", "all") },
		func(string) { l.briefly("wipe", "start", "witness") },
		func(string) { l.rollBack("witness") },
	})
	for {
		for _, next := range l.dice.Perm(len(faults)) {
			time.Sleep(time.Second)
			leader, normal := l.leader()
			if !normal || time.Now().After(until) {
				return normal
			}
			faults[next](leader)
		}
	}
}

// crashes returns the logs that tell of a panic.
func (l *Lab) crashes() (logs []string) {
	for _, log := range must(filepath.Glob(filepath.Join(l.dir, "logs", "*"))) {
		if bytes.Contains(must(os.ReadFile(log)), []byte("panicked")) {
			logs = append(logs, log)
		}
	}
	return logs
}
