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
	"sync/atomic"
	"time"
)

// How long the cluster may take to return to `normal`. The hold-down before a failback can be as long as 32 s.
const recoveryMax = 90 * time.Second

const (
	returnsToNormal = "P7: service resumes without an operator"
	idleIsNormal    = "status: it says `normal` once the faults and the traffic have ended"
	staysUp         = "P7: no node ends by itself"
)

const accountsHeader = "account,member,opening_balance,overdraft_limit\n"

type Lab struct {
	*Verdict              // for the rules that are checked here, and not from the record
	dir, anAccount        string
	faults                *os.File
	random                *rand.Rand
	commandMax, statusMax time.Duration // after which a command, or `meridian status`, is killed
	newcomers             int
	snapshots             map[string][]string // copies of each machine's earlier disks
	recoveries            int
	processes             Processes
	ledgerEnds            sync.Map    // for each ledger ID, when the disaster that ended it began
	benchesUnderWay       sync.Map    // the IDs of the ledgers whose bench has had an answer, or has ended
	isLoading             atomic.Bool // whether addLoad runs
	isFar                 atomic.Bool // whether the standby has been promoted
	interrupted           sync.Map    // the targets that have been stopped, paused or exchanged

	needsCleanLogs bool // whether the faults give no node a reason to report an error or damage
}

type clusterStatus struct {
	Mode, Grant, Evicted string
	GrantNumber          int      `json:"grant_number"`
	SlowSite             string   `json:"slow_site"`
	Waiting              []string `json:"waiting_for"`
	Nodes                []nodeStatus
	Partitions           []partitionStatus
}

type partitionStatus struct {
	Leader string
	Voters []string
}

type nodeStatus struct {
	Name               string
	Up, Ready, Leaving bool
	Sidelined          bool
	DrainState         string `json:"drain_state"`
}

// bothSitesServe counts `degraded` without a grant as `normal`. It says only that calls are late, as on a busy machine.
func (s clusterStatus) bothSitesServe() bool {
	return s.Mode == "normal" || s.Mode == "degraded" && s.Grant == ""
}

// isReady reports whether both sites serve, and every node is ready.
func (s clusterStatus) isReady() bool {
	return s.bothSitesServe() && !slices.ContainsFunc(s.Nodes, func(it nodeStatus) bool { return !it.Up || !it.Ready })
}

// isNormal also requires a leader and five voters in each partition.
func (s clusterStatus) isNormal() bool {
	return s.isReady() && !slices.ContainsFunc(s.Partitions, func(it partitionStatus) bool { return it.Leader == "" || len(it.Voters) != 5 })
}

// isSidelined reports whether a node has sent its clients away, because it was slow.
func (s clusterStatus) isSidelined(name string) bool {
	return slices.ContainsFunc(s.Nodes, func(it nodeStatus) bool { return it.Name == name && it.Sidelined })
}

// startLab starts a lab with the given rows of an accounts file. The lab issues a certificate for each member that has
// an account.
func startLab(dir, accounts string, commandMax time.Duration, options ...string) *Lab {
	check(os.MkdirAll(dir, 0o755))
	faults := must(os.Create(filepath.Join(dir, faultsFile)))
	lab := &Lab{Verdict: newVerdict(), dir: filepath.Join(dir, "lab"), faults: faults, random: rand.New(rand.NewPCG(*seed, 0))}
	lab.snapshots, lab.processes.watched = map[string][]string{}, map[string]int{}
	lab.commandMax, lab.statusMax = commandMax, commandMax
	lab.anAccount, _, _ = strings.Cut(accounts, ",")
	csv := filepath.Join(dir, "accounts.csv")
	check(os.WriteFile(csv, []byte(accountsHeader+accounts), 0o644))
	cleanUp = func() { meridian("lab", "down", "--dir", lab.dir) }
	lab.do(append([]string{"up", "--accounts", csv, "--machines", fmt.Sprint(*machines)}, options...)...)
	return lab
}

// home returns the directory of the machines that are the ledger now.
func (l *Lab) home() string { return filepath.Dir(l.file()) }

func (l *Lab) standbyFile() string { return filepath.Join(l.dir, "standby", "lab.json") }

func (l *Lab) file() string {
	if l.isFar.Load() {
		return l.standbyFile()
	}
	return filepath.Join(l.dir, "lab.json")
}

func (l *Lab) data(name string) string {
	return beside(l.file(), readClusterFile(l.file()).node(name).Data)
}

func (l *Lab) do(words ...string) {
	if result := l.try(words...); result.Status != 0 {
		check(fmt.Errorf("lab %v: %v", words, result))
	}
}

// doToEach runs one command on several targets at once.
func (l *Lab) doToEach(action string, targets ...string) {
	var all sync.WaitGroup
	for _, target := range targets {
		all.Go(func() { l.do(action, target) })
	}
	all.Wait()
}

func (l *Lab) try(words ...string) CommandResult { return l.tryWithin(l.commandMax, words...) }

func (l *Lab) tryWithin(limit time.Duration, words ...string) CommandResult {
	l.log(words...)
	l.expectExits(words)
	if len(words) > 1 && slices.Contains(strings.Fields("kill stop pause wipe add remove replace"), words[0]) {
		l.interrupted.Store(words[1], true)
	}
	result := meridianWithin(limit, slices.Concat([]string{"lab"}, words, []string{"--dir", l.home()})...)
	if result.Status != 0 {
		l.log("failed:", fmt.Sprintf("%q", result.Stderr))
	}
	if result.Status == 0 || words[0] == "add" { // A machine that has entered the cluster file must be running.
		l.watchStarts(words)
	}
	return result
}

// named returns the machines that a target of `meridian lab` stands for.
func (l *Lab) named(target string) []string {
	return slices.DeleteFunc(l.machines(), func(name string) bool { return !covers(target, name) })
}

func (l *Lab) allBut(absent ...string) []string {
	return slices.DeleteFunc(l.machines(), func(name string) bool { return slices.Contains(absent, name) })
}

// command runs an operator's command against the lab.
func (l *Lab) command(words ...string) CommandResult {
	l.log(words...)
	l.expectExits(words)
	return meridianWithin(l.commandMax, append(words, "--cluster", l.file())...)
}

func (l *Lab) log(words ...string) { must(fmt.Fprintln(l.faults, now(), strings.Join(words, " "))) }

func (l *Lab) logPeriod(period Cut) { l.log("period", string(must(json.Marshal(period)))) }

func (l *Lab) status() (seen clusterStatus) {
	json.Unmarshal([]byte(meridianWithin(l.statusMax, "status", "--json", "--cluster", l.file()).Output), &seen)
	return seen
}

// requireNormal comes after the traffic, when no call can be late, and so makes no allowance for `degraded`.
func (l *Lab) requireNormal() {
	l.require(eventually(recoveryMax, func() bool { return l.status().Mode == "normal" }), idleIsNormal, l.status())
}

// leader waits until both sites serve and every node is ready, and returns the leader of a random partition.
func (l *Lab) leader() (string, bool) {
	for since := time.Now(); time.Since(since) < recoveryMax; time.Sleep(100 * time.Millisecond) {
		if seen := l.status(); seen.isReady() {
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
			if !l.require(normal, returnsToNormal, l.status()) || time.Now().After(until) {
				return
			}
			faults[next](leader)
		}
	}
}

// close stops the lab, reports the processes that ended by themselves, and searches the logs for panics.
func (l *Lab) close() {
	l.do("down")
	cleanUp()
	l.require(len(l.processes.halted) == 0, staysUp, l.processes.halted)
	for _, log := range slices.Concat(must(filepath.Glob(l.dir+"/logs/*")), must(filepath.Glob(l.dir+"/standby/logs/*"))) {
		text := string(must(os.ReadFile(log)))
		l.require(!strings.Contains(text, "panicked"), "P7: no node panics", log)
		if !l.needsCleanLogs {
			continue
		}
		for line := range strings.Lines(text) {
			isError := strings.HasPrefix(line, "error") && !strings.Contains(line, "replaced or removed")
			l.require(!isError && !strings.Contains(line, "is damaged"), "P7: no node reports an error or damage", log, line)
		}
	}
}

// judgeRecord judges a run that has ended. It first adds what the lab itself found wrong to the record, so that a later
// check of the record finds it too.
func (l *Lab) judgeRecord() *Verdict {
	dir := filepath.Dir(l.dir)
	record := openRecorder(dir, callsFile)
	for rule, evidence := range l.broken {
		record.add(&Call{Kind: "finding", Label: rule, Got: Got{Message: strings.Join(evidence, "")}})
	}
	record.close()
	return judge(readRecord(dir)).with(l.Verdict)
}
