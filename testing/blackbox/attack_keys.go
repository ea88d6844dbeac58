package main

// Attacks that rotate certificates, and then use the old ones as a thief would.

import (
	"errors"
	"net/http"
	"os"
	"slices"
	"time"
)

func (a *Attacker) rotateAMember() {
	old := a.as(8)
	a.order("certs", "rotate", "--member", "8")
	a.expect(8, "b1", "GET /v1/accounts/34", 200)
	a.ok(a.ask(old, "b1", "GET /v1/accounts/34").Status == 200, "the old certificate must work until it is revoked")

	// The revocation happens while a stream is open and a2 is down. It must end the stream, and a2 must enforce it
	// after its restart.
	a.do("kill", "a2")
	time.Sleep(time.Second)
	var revoked time.Time
	stream(&http.Transport{TLSClientConfig: old}, a.node("b1").API, Call{Ask: Ask{Member: 8}}, func(page *Call) bool {
		if revoked.IsZero() && page.HTTP == 200 {
			finish := []string{"certs", "revoke", "--member", "8", "--superseded", "--keep", serial(a.as(8))}
			early := a.command(finish...)
			a.ok(early.Status == 1, "a rotation was finished while the old certificate was connected", early)
			a.order(append(finish, "--force")...)
			revoked = time.Now()
		}
		return time.Since(revoked) < silenceMax
	})
	a.ok(time.Since(revoked) < silenceMax, "the old certificate's stream continued, or never began")
	a.do("start", "a2")
	a.leader()
	for _, node := range readDirectory(a.file()).nodes() {
		a.ok(a.ask(old, node, a.pay(34, 12, 1)).Fields["reason"] == "certificate_revoked", node)
		a.expect(8, node, "GET /v1/accounts/34", 200)
	}
	own := a.command("certs", "revoke", "--serial", serial(a.as(operator)))
	a.ok(own.Status != 0, "an operator was able to revoke the certificate in use", own)
	a.expect(operator, "a1", "GET /v1/policy", 200)
}

// rotateANode rotates a node's certificate and revokes the old one. It then starts the node with the old key, as a
// thief would, and requires its peers to refuse it. Finally it gives the running node the new key.
func (a *Attacker) rotateANode() {
	for _, name := range []string{"b2", "witness"} {
		useOld := a.keepKey(name)
		a.order("certs", "rotate", "--node", name)
		useNew := a.keepKey(name)
		a.ok(a.showsItsFiles(name), name, "does not present its new certificate")
		a.order("certs", "revoke", "--node", name, "--superseded", "--keep", serial(a.asNode(name)))
		a.do("kill", name)
		useOld()
		a.do("start", name)
		time.Sleep(silenceMax)
		a.ok(a.showsItsFiles(name), name, "does not run with its old certificate, so this attack proves nothing")
		for _, node := range []string{"a1", "b1", "b3"} {
			a.ok(!a.sees(node, name), node, "lets in the old certificate of", name)
		}
		a.ok(a.ask(a.as(7), name, "GET /v1/accounts/12").Status != 200, name, "serves with its old certificate")
		useNew()
		a.leader()
		a.ok(a.sees("a1", name), name, "does not get in with its new certificate")
	}
}

func (a *Attacker) keepKey(node string) (putBack func()) {
	cert, key := beside(a.file(), a.node(node).Cert), beside(a.file(), a.node(node).Key)
	certText, keyText := must(os.ReadFile(cert)), must(os.ReadFile(key))
	return func() { check(errors.Join(os.WriteFile(cert, certText, 0o644), os.WriteFile(key, keyText, 0o600))) }
}

func (a *Attacker) sees(node, other string) bool {
	nodes, _ := a.expect(operator, node, "GET /v1/status", 200).Fields["nodes"].([]any)
	return slices.ContainsFunc(nodes, func(it any) bool {
		return it.(map[string]any)["name"] == other && it.(map[string]any)["up"] == true
	})
}

func (a *Attacker) showsItsFiles(node string) bool {
	connection := dial(a.as(operator), a.node(node).API)
	if connection == nil {
		return false
	}
	defer connection.Close()
	return connection.ConnectionState().PeerCertificates[0].Equal(a.asNode(node).Certificates[0].Leaf)
}
