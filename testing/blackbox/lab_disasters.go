package main

// Disasters that the cluster cannot survive without `meridian recover`. After each recovery, the machines that were
// given up are restarted with their old disks and are sent calls. They then rejoin with empty disks.

import (
	"bufio"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"
)

const (
	saysWhatTheTableSays = "recovery: the command warns only where docs/recovery.md says so"
	// This is long because the members resend thousands of orders, many of which must wait for each other.
	resendingMax    = 150 * time.Second
	questioningTime = 3 * time.Second
)

// The command prints one of these as it begins each step that changes something.
var recoverySteps = []string{"stopping and sealing", "writing the new ledger ID", "storing the plan", "converting", "starting"}

var verdictLine = regexp.MustCompile(`No acknowledged transfer can be lost|acknowledged since (\S+) may be LOST|of any age may be LOST`)

func (l *Lab) disasters() []Fault {
	disasters := []Fault{
		func(node string) { l.losePowerAnd(node) },
		func(node string) { l.losePowerAnd(l.site(siteOf(node))...) },
		func(node string) { l.losePowerAnd(node, l.nodeIn(otherSite(node)), "witness") },
		l.loseTheHolder,
		l.loseAllButTwoOfTheHolder,
		l.loseASiteAndTheWitness,
		l.loseAProtectedHolder,
	}
	for place, strike := range disasters {
		disasters[place] = func(node string) {
			l.awaitTheBench(readClusterFile(l.file()).ID)
			strike(node)
		}
	}
	return disasters
}

// endLedger injects the fault after which the present ledger never serves again, and notes when that began.
func (l *Lab) endLedger(words ...string) {
	l.ledgerEnds.Store(readClusterFile(l.file()).ID, now())
	l.do(words...)
}

func (l *Lab) site(site string) []string {
	return slices.DeleteFunc(l.machines(), func(name string) bool { return siteOf(name) != site })
}

func (l *Lab) awaitServingAlone(site string) {
	for since := time.Now(); time.Since(since) < recoveryMax; time.Sleep(100 * time.Millisecond) {
		if seen := l.status(); seen.Mode == "degraded" && seen.Grant == site {
			return
		}
	}
	l.require(false, returnsToNormal, "site", site, "never served alone")
}

// serveAlone cuts the other site off from this one and from the witness, and lets this one acknowledge transfers for a
// while. It returns whether both sites still served just before the link was cut.
func (l *Lab) serveAlone(site string) (wasNormal bool) {
	l.do("cut", otherSite(site)+":witness")
	wasNormal = l.status().bothSitesServe()
	l.do("cut", "a:b")
	l.awaitServingAlone(site)
	time.Sleep(1500 * time.Millisecond)
	return wasNormal
}

// losePowerAnd kills every machine, and recovers without the given ones. Afterwards it restarts one survivor from a
// copy of its disk from before the recovery.
func (l *Lab) losePowerAnd(lost ...string) {
	survivor := l.nodeIn(otherSite(lost[0]))
	for slices.Contains(lost, survivor) {
		survivor = l.nodeIn(otherSite(lost[0]))
	}
	l.endLedger("kill", "all")
	oldDisk := fmt.Sprint(l.data(survivor), ".shelved-", now())
	check(os.CopyFS(oldDisk, os.DirFS(l.data(survivor))))
	if slices.Contains(lost, "witness") {
		l.installAnEmptyWitness(lost)
	}
	before := l.fingerprint()
	dryRun := l.command("recover", "--dry-run", "--lost", strings.Join(withoutTheWitness(lost), ","))
	l.require(dryRun.Status == 0 && maps.Equal(before, l.fingerprint()), "recovery: a dry run changes nothing", dryRun)

	recovery := l.recoverWithout(lost)
	l.require(recovery.Loss == "nothing", saysWhatTheTableSays, recovery, dryRun)
	l.carryOn(recovery)
	if _, normal := l.leader(); normal {
		l.do("kill", survivor)
		l.log("disk-of-the-old-ledger", survivor)
		check(os.RemoveAll(l.data(survivor)))
		check(os.Rename(oldDisk, l.data(survivor)))
		l.questionAndRejoin(recovery, []string{survivor})
	}
}

// waiveProtection restarts the witness with no space for entries, so that a site that serves alone can lose them.
func (l *Lab) waiveProtection() {
	l.editClusterFile(func(fields map[string]json.RawMessage) { fields["witness_space_mib"] = json.RawMessage("0") })
	l.do("stop", "witness")
	l.do("start", "witness")
	l.awaitSteadyVoters()
}

// endTheWaiver takes effect when the witness next starts, which it does in a recovery.
func (l *Lab) endTheWaiver() {
	l.editClusterFile(func(fields map[string]json.RawMessage) { delete(fields, "witness_space_mib") })
}

// editClusterFile replaces the file in one step, because the load reads it meanwhile.
func (l *Lab) editClusterFile(edit func(fields map[string]json.RawMessage)) {
	var fields map[string]json.RawMessage
	check(json.Unmarshal(must(os.ReadFile(l.file())), &fields))
	edit(fields)
	draft := l.file() + ".edited"
	check(os.WriteFile(draft, must(json.Marshal(fields)), 0o644))
	check(os.Rename(draft, l.file()))
}

// loseAProtectedHolder needs a recovery because the other site was cut off from the witness, which has every transfer.
func (l *Lab) loseAProtectedHolder(node string) {
	l.serveAlone(siteOf(node))
	l.endLedger("kill", "all")
	l.do("heal")
	recovery := l.recoverWithout(l.site(siteOf(node)))
	l.require(recovery.Loss == "nothing", saysWhatTheTableSays, recovery)
	l.carryOn(recovery)
}

func (l *Lab) loseTheHolder(node string) {
	l.waiveProtection()
	wasNormal := l.serveAlone(siteOf(node))
	l.endLedger("kill", siteOf(node))
	l.do("heal")
	l.endTheWaiver()
	recovery := l.recoverWithout(l.site(siteOf(node)))
	recovery.WasNormalUntilCut = wasNormal
	l.carryOn(recovery)
}

func (l *Lab) loseAllButTwoOfTheHolder(node string) {
	l.serveAlone(siteOf(node))
	l.endLedger("kill", "all")
	l.do("heal")
	lost := append(l.site(otherSite(node)), "witness", node)
	l.installAnEmptyWitness(lost)
	recovery := l.recoverWithout(lost)
	l.require(recovery.Loss == "nothing", saysWhatTheTableSays, recovery)
	l.carryOn(recovery)
}

// loseASiteAndTheWitness destroys the disks of the witness and then of one site. The command may warn of a loss, but
// nothing may be lost, because the site cannot have served alone without the witness.
func (l *Lab) loseASiteAndTheWitness(node string) {
	l.do("wipe", "witness")
	l.endLedger("wipe", siteOf(node))
	time.Sleep(time.Second)
	recovery := l.recoverWithout(append(l.site(siteOf(node)), "witness"))
	recovery.IsHarmless = true
	recordRecovery(filepath.Dir(l.dir), recovery)
	l.do("start", "all")
	l.awaitTheMembers(recovery)
}

// installAnEmptyWitness does what the command demands when the witness is lost. The old witness's disk is kept.
func (l *Lab) installAnEmptyWitness(lost []string) {
	refusal := l.command("recover", "--yes", "--lost", strings.Join(lost, ","))
	isTold := strings.Contains(refusal.Output+refusal.Stderr, "needs a witness")
	l.require(refusal.Status == 1 && isTold, "recovery: it is refused without a witness", refusal)
	check(os.CopyFS(l.lostWitnessDisk(), os.DirFS(l.data("witness"))))
	l.do("wipe", "witness")
}

func (l *Lab) lostWitnessDisk() string {
	return l.data("witness") + ".lost"
}

func withoutTheWitness(machines []string) []string {
	return slices.DeleteFunc(slices.Clone(machines), func(name string) bool { return name == "witness" })
}

// fingerprint hashes the cluster file and every file of every disk.
func (l *Lab) fingerprint() map[string][32]byte {
	paths, hashes := []string{l.file()}, map[string][32]byte{}
	for _, name := range l.machines() {
		paths = append(paths, filesIn(l.data(name), func(string) bool { return true })...)
	}
	for _, path := range paths {
		hashes[path] = sha256.Sum256(must(os.ReadFile(path)))
	}
	return hashes
}

// recoverWithout runs `meridian recover` up to three times and kills it at a different step each time, and then lets a
// last run finish. Successive recoveries begin with different steps, so that even a short audit covers all of them.
// If the witness is among the lost, an empty one must already have taken its place.
func (l *Lab) recoverWithout(lost []string, options ...string) Recovery {
	old, said := readClusterFile(l.file()).ID, ""
	names := strings.Join(withoutTheWitness(lost), ",")
	words := append([]string{"recover", "--yes", "--accept-loss", "--keep-unanswered", "--lost", names, "--stopped", names}, options...)
	steps := recoverySteps[l.recoveries%len(recoverySteps):]
	l.recoveries++
	for _, step := range steps[:min(len(steps), 1+l.random.IntN(3))] {
		said += l.killAt(step, words)
	}
	result := l.command(words...)
	if result.Status != 0 {
		check(fmt.Errorf("VIOLATION: a recovery that was killed cannot be finished: %v, after %s", result, said))
	}
	recovery := newRecovery(old, readClusterFile(l.file()).ID, lost, said+result.Stderr+result.Output)
	l.log("recovered", fmt.Sprint(recovery))
	for _, name := range l.machines() {
		if !slices.Contains(lost, name) {
			l.watchStarts([]string{"start", name})
		}
	}
	if recovery.Loss != "nothing" {
		recovery.PausedUntil = now()
		confirmBlocks(l.file())
	}
	return recovery
}

// confirmBlocks ends the pause of payments that follows a loss.
func confirmBlocks(file string) {
	result := meridian("members", "confirm-blocks", "--all", "--ledger", readClusterFile(file).ID, "--cluster", file, "--timeout", "60")
	if result.Status != 0 {
		check(fmt.Errorf("VIOLATION: the pause after a loss cannot be ended: %v", result))
	}
}

// killAt runs a command, kills it just after it announces the given step, and returns what it had printed by then.
func (l *Lab) killAt(step string, words []string) (said string) {
	l.log(slices.Concat(words, []string{"and kill it at:", step})...)
	l.expectExits(words)
	command := exec.Command(*program, append(slices.Clone(words), "--cluster", l.file())...)
	stderr := must(command.StderrPipe())
	check(command.Start())
	for lines := bufio.NewScanner(stderr); lines.Scan(); {
		if said += lines.Text() + "\n"; strings.HasPrefix(lines.Text(), step) {
			time.Sleep(time.Duration(l.random.IntN(1+l.random.IntN(30_000))) * time.Microsecond)
			break
		}
	}
	command.Process.Kill()
	command.Wait()
	return said
}

// newRecovery parses the last statement about a loss that the command printed.
func newRecovery(old, new string, lost []string, said string) Recovery {
	verdicts := verdictLine.FindAllStringSubmatch(said, -1)
	if len(verdicts) == 0 {
		check(fmt.Errorf("the recovery did not say what it may lose: %s", said))
	}
	verdict := verdicts[len(verdicts)-1]
	recovery := Recovery{Old: old, New: new, Lost: lost, Loss: "unknown", ResendSince: verdict[1]}
	if strings.HasPrefix(verdict[0], "No") {
		recovery.Loss = "nothing"
	} else if recovery.ResendSince != "" {
		recovery.Loss = "since"
	}
	return recovery
}

func (l *Lab) carryOn(recovery Recovery) {
	recordRecovery(filepath.Dir(l.dir), recovery)
	if slices.Contains(recovery.Lost, "witness") {
		// A lab has one place for a witness, so the old one runs instead of the new one until it is wiped.
		l.do("kill", "witness")
		l.log("disk-of-the-old-ledger", "witness")
		check(os.RemoveAll(l.data("witness")))
		check(os.Rename(l.lostWitnessDisk(), l.data("witness")))
	}
	l.questionAndRejoin(recovery, recovery.Lost)
	l.awaitTheMembers(recovery)
}

func (l *Lab) questionAndRejoin(recovery Recovery, machines []string) {
	l.do("start", "all")
	questionOldMachines(l.file(), filepath.Dir(l.dir), recovery, machines)
	for _, name := range machines {
		l.do("wipe", name)
	}
	l.do("start", "all")
}

// awaitTheMembers returns once the members have resent everything, and the new ledger has had time to take new traffic.
func (l *Lab) awaitTheMembers(recovery Recovery) {
	haveAccepted := false
	for since := time.Now(); !haveAccepted && time.Since(since) < resendingMax; time.Sleep(100 * time.Millisecond) {
		accepted, _ := os.ReadFile(filepath.Join(filepath.Dir(l.dir), ledgerFile))
		haveAccepted = string(accepted) == recovery.New
	}
	l.require(haveAccepted, "recovery: the members can continue in the new ledger", recovery)
	time.Sleep(2 * time.Second)
}

func recordRecovery(dir string, recovery Recovery) {
	record := openRecorder(dir, recoveriesFile)
	record.add(&Call{Kind: "recover", Answered: now(), Recovery: &recovery})
	record.close()
}

// questionOldMachines acts as a member that has not heard of the recovery, and names the old ledger or none. It sends
// new transfers. It also repeats calls from the beginning of the run, which a node could answer from an old disk alone.
func questionOldMachines(clusterFile, dir string, recovery Recovery, machines []string) {
	record := openRecorder(dir, recoveriesFile)
	d := &Driver{Client: connect(clusterFile, record)}
	early := slices.DeleteFunc(readCalls(filepath.Join(dir, callsFile), 3000), func(c *Call) bool {
		return c.HTTP != 200 || !slices.Contains(banks, c.Who) || !slices.Contains([]string{"transfer", "read", "lookup"}, c.Kind)
	})
	question := func(node string) *Call {
		model := pick(early)
		call := Call{Kind: model.Kind, Label: oldMachine, Who: model.Who, Ask: model.Ask, Named: pick([]string{"", recovery.Old})}
		if call.Kind == "transfer" {
			call.Ask.ID = pick([]string{call.Ask.ID, d.newID()})
		}
		time.Sleep(10 * time.Millisecond)
		return d.send(call, node)
	}
	for _, node := range withoutTheWitness(machines) {
		for range 4 {
			d.pending.Go(func() {
				for since := time.Now(); question(node).HTTP == 0; {
					if time.Since(since) > recoveryMax {
						check(fmt.Errorf("the old machine %s does not answer, so it cannot be judged", node))
					}
				}
				for since := time.Now(); time.Since(since) < questioningTime; {
					question(node)
				}
			})
		}
	}
	d.pending.Wait()
	record.close()
}
