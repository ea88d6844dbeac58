package main

// What an operator or a bystander can see of a node: its readiness, its exit status, its metrics and the witness's disk.

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"time"
)

func (a *Attacker) readinessAfterAPowerLoss() {
	absent, _ := a.leader()
	others := slices.DeleteFunc(withoutTheWitness(a.machines()), func(name string) bool { return name == absent })
	a.do("kill", "all")
	a.doToAllBut(absent, "start")
	time.Sleep(3 * time.Second)
	for _, node := range others {
		reply := a.ask(a.as(7), node, "GET /readyz")
		a.ok(reply.Status == 503, node, "without", absent, "gets", reply)
	}
	a.do("start", absent)
	for _, node := range append(others, absent) {
		for since := time.Now(); a.ask(a.as(7), node, "GET /readyz").Status != 200 && time.Since(since) < recoveryMax; {
			time.Sleep(100 * time.Millisecond)
		}
		a.expect(7, node, "GET /readyz", 200)
	}
}

// terminate runs a machine as a child of this process, because a lab does not report an exit status.
func (a *Attacker) terminate() {
	for _, name := range []string{"a1", "b2", "witness"} {
		a.do("kill", name)
		var log bytes.Buffer
		node := exec.Command(*program, nodeCommand(a.file(), name)...)
		node.Stderr, node.SysProcAttr = &log, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		check(node.Start())
		for since := time.Now(); a.ask(a.as(7), name, "GET /livez").Status != 200 && time.Since(since) < recoveryMax; {
			time.Sleep(100 * time.Millisecond)
		}
		_, normal := a.leader()
		a.ok(normal, name, "did not rejoin")
		node.Process.Signal(syscall.SIGTERM)
		limit := time.AfterFunc(recoveryMax, func() { node.Process.Kill() })
		err := node.Wait()
		limit.Stop()
		a.ok(err == nil, name, err, tail(log.String()))
		a.do("start", name)
		a.leader()
	}
}

func (a *Attacker) idleFeed() {
	empty, since := 0, time.Now()
	stream(&http.Transport{TLSClientConfig: a.as(8)}, a.node("b1").API, Call{Ask: Ask{Member: 8}}, func(page *Call) bool {
		if page.HTTP == 200 && len(page.Got.Postings) == 0 {
			empty++
		}
		return time.Since(since) < 10*time.Second
	})
	a.ok(empty >= 8, empty, "empty pages in", time.Since(since))
}

// searchForSecrets makes payments whose account and amount cannot appear anywhere by chance: one while both sites serve,
// and a batch whose entries the witness stores for a lone site. The same search must find both numbers on a data node's
// disk. A log is masked, so they show only once the batch has filled a block of the archive.
func (a *Attacker) searchForSecrets() {
	const account, amount = 0x5ec2e7_a11c0de1, 0x3ca5_4b0b_cafe
	terms := `{"account":"%d","member":7,"opening_balance":"%d","overdraft_limit":"0"}`
	a.expect(operator, "a1", fmt.Sprintf(`POST /v1/accounts {"accounts":[`+terms+`,`+terms+`]}`, account, amount, account+1, 0), 200)
	a.expect(7, "a1", a.pay(account, account+1, amount), 200, "outcome=settled")
	a.serveAlone("a")
	var batch []string
	for n := range uint64(batchMax) {
		batch = append(batch, transferJSON(a.ids.newID(), account+(n+1)%2, account+n%2, amount))
	}
	a.demand(a.as(7), `POST /v1/transfers/batch {"ordered":true,"transfers":[`+strings.Join(batch, ",")+"]}", 200, nil)
	time.Sleep(time.Second)
	a.do("pause", "all")
	disks := map[string][]byte{}
	for _, name := range []string{"a1", "witness"} {
		for _, path := range filesIn(a.data(name), func(string) bool { return true }) {
			content, _ := os.ReadFile(path)
			disks[name] = append(disks[name], content...)
		}
	}
	a.do("resume", "all")
	a.do("heal")
	a.leader()
	client := http.Client{Timeout: 20 * time.Second, Transport: &http.Transport{TLSClientConfig: a.as(8), DisableKeepAlives: true}}
	for _, secret := range []uint64{account, amount} {
		a.ok(mentions(disks["a1"], secret), secret, "is not found on a data node's disk, so this search proves nothing")
		a.ok(!mentions(disks["witness"], secret), secret, "is on the witness's disk")
		for _, name := range a.machines() {
			response := must(client.Get("https://" + a.node(name).API + "/metrics"))
			metrics := must(io.ReadAll(response.Body))
			response.Body.Close()
			isDiscreet := !mentions(metrics, secret) && !bytes.Contains(metrics, []byte("member=")) && !bytes.Contains(metrics, []byte("account="))
			a.ok(response.StatusCode == 200 && isDiscreet, "the metrics of", name, response.Status, secret)
		}
	}
}

// mentions looks for a number in decimal, in either order of bytes, and as a varint with or without a sign.
func mentions(content []byte, number uint64) bool {
	forms := [][]byte{
		fmt.Append(nil, number),
		bytes.TrimRight(binary.LittleEndian.AppendUint64(nil, number), "\x00"),
		bytes.TrimLeft(binary.BigEndian.AppendUint64(nil, number), "\x00"),
		binary.AppendUvarint(nil, number),
		binary.AppendVarint(nil, int64(number)),
	}
	return slices.ContainsFunc(forms, func(form []byte) bool { return bytes.Contains(content, form) })
}
