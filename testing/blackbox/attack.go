package main

// Attacks on a lab that has no other traffic. Each probe has exactly one right answer, so it is checked at once, and no
// record is kept.

import (
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"os"
	"strings"
	"time"
)

const (
	big63   = math.MaxInt64
	highest = uint64(math.MaxUint64)
)

type Attacker struct {
	*Lab
	ids  Driver
	rule string
}

type Reply struct {
	Status int // 0 if there was no response
	Fields map[string]any
	Ledger string
}

func attack(dir string) bool {
	fmt.Fprintln(os.Stderr, "attacking a lab in", dir)
	accounts := fmt.Sprintf("34,8,0,0\n12,7,1000,100\n%d,65535,%[2]d,%[2]d\n56,7,-%[2]d,%[2]d\n78,8,%[2]d,0\n90,7,1000000,0\n", highest, big63)
	a := &Attacker{Lab: startLab(dir, accounts, commandMax)}
	for _, part := range []struct {
		rule string
		run  func()
	}{
		{"the answers are right for boundary values", a.edges},
		{"bad input is refused, and uses up no ID", a.badInput},
		{"a member cannot act as an operator", a.poseAsOperator},
		{"a member cannot act for another", a.actForAnotherMember},
		{"an operator can do only what its roles allow", a.exceedARole},
		{"a grave act takes two operators, and takes effect once", a.actAlone},
		{"a bad step of a payment is refused, and uses nothing up", a.badSteps},
		{"a client without a member's certificate gets no answer", a.poseAsMember},
		{"only a node can connect to the peer port", a.poseAsPeer},
		{"idle and slow connections harm nobody", a.idleConnections},
		{"the fixed limits hold", a.fixedLimits},
		{"a rate limit applies to a member's transfers", a.limitTransfers},
		{"a node that does not serve is not ready", a.readiness},
		{"no node is ready while the ledger waits for a voter", a.readinessAfterAPowerLoss},
		{"SIGTERM ends a node with status 0", a.terminate},
		{"an idle live feed sends a page every second", a.idleFeed},
		{"the metrics and the witness's disk reveal no account or amount", a.searchForSecrets},
		{"a command that cannot work fails with an error", a.badCommands},
		{"a member's certificate is rotated", a.rotateAMember},
		{"a node's certificate is rotated", a.rotateANode},
		{"verify finds a replica with another history", a.forkAHistory},
		{"a recovery refuses a cursor that had passed a lost transfer", a.loseAHistory},
		{"a request that names another ledger does nothing", a.nameOtherLedgers},
		{"a node starts on a damaged disk", a.damageDisks},
		{"verify finds a flipped bit", a.flipABit},
		{"a damaged backup is not restored", a.damageBackups},
		{"an operator's invalid request is refused", a.badOrders},
	} {
		a.rule = "attack: " + part.rule
		part.run()
		if _, normal := a.leader(); !a.require(normal, "attack: every node is up afterwards", part.rule, a.status()) {
			break
		}
	}
	a.close()
	return a.print()
}

func (a *Attacker) ok(holds bool, evidence ...any) { a.require(holds, a.rule, evidence...) }

func (a *Attacker) node(name string) Node { return readClusterFile(a.file()).node(name) }

func (a *Attacker) as(who int) *tls.Config {
	return tlsConfig(a.file(), readClusterFile(a.file()).credentials(who))
}

func (a *Attacker) asNode(name string) *tls.Config {
	return tlsConfig(a.file(), Credentials{a.node(name).Cert, a.node(name).Key})
}

// ask sends one request on a new connection. The request is a method, a path and an optional body, separated by spaces.
// Each of the given ledger IDs is sent in a header of its own.
func (a *Attacker) ask(as *tls.Config, node, request string, ledgers ...string) (reply Reply) {
	parts := append(strings.SplitN(request, " ", 3), "")
	client := http.Client{Timeout: 20 * time.Second, Transport: &http.Transport{TLSClientConfig: as, DisableKeepAlives: true}}
	url := "https://" + a.node(node).API + parts[1]
	message := must(http.NewRequest(parts[0], url, strings.NewReader(parts[2])))
	message.Header[ledgerHeader] = ledgers
	if response, err := client.Do(message); err == nil {
		defer response.Body.Close()
		json.NewDecoder(response.Body).Decode(&reply.Fields)
		reply.Status, reply.Ledger = response.StatusCode, response.Header.Get(ledgerHeader)
	}
	return reply
}

// ledgerFor returns the ledger to name in a request that may lift a restriction. Other requests name none.
func (a *Attacker) ledgerFor(request string) []string {
	for _, route := range []string{"/v1/changes", "/unblock", "/approve", "/confirm", "/v1/policy"} {
		if strings.Contains(request, route) {
			return []string{readClusterFile(a.file()).ID}
		}
	}
	return nil
}

// expect requires the reply to have this status, and these fields, which are given as NAME=VALUE. An error must also
// have a reason and a message.
func (a *Attacker) expect(who int, node, request string, status int, fields ...string) Reply {
	reply := a.ask(a.as(who), node, request, a.ledgerFor(request)...)
	holds := reply.Status == status && (status == 200 || reply.Fields["reason"] != nil && reply.Fields["message"] != nil)
	for _, field := range fields {
		name, value, _ := strings.Cut(field, "=")
		holds = holds && fmt.Sprint(reply.Fields[name]) == value
	}
	a.require(reply.Ledger == readClusterFile(a.file()).ID, "attack: "+namesItsLedger, fmt.Sprintf("%.200q", request), reply)
	a.ok(holds, "from", who, fmt.Sprintf("%.200q", request), "wants", status, fields, "and gets", reply)
	return reply
}

func transferJSON(id string, debit, credit, amount any) string {
	return fmt.Sprintf(`{"id":%q,"debit":"%d","credit":"%d","amount":"%d"}`, id, debit, credit, amount)
}

func (a *Attacker) pay(debit, credit, amount any) string {
	return "POST /v1/transfers " + transferJSON(a.ids.newID(), debit, credit, amount)
}

// dial returns nil if the handshake fails.
func dial(as *tls.Config, address string, protocols ...string) *tls.Conn {
	as.NextProtos = protocols
	connection, _ := tls.DialWithDialer(&net.Dialer{Timeout: 3 * time.Second}, "tcp", address, as)
	return connection
}

// readFirst returns the first bytes that arrive, and whether the other end closed the connection instead.
func readFirst(connection net.Conn) (text string, closed bool) {
	connection.SetDeadline(time.Now().Add(3 * time.Second))
	buffer := make([]byte, 4096)
	length, err := io.ReadAtLeast(connection, buffer, 1)
	return string(buffer[:length]), err != nil && !os.IsTimeout(err)
}
