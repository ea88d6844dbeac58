package main

// Attacks by someone who has no valid certificate, and by a member that only occupies connections.

import (
	"crypto/rand"
	"crypto/tls"
	"io"
	"net"
	"path/filepath"
	"strings"
	"time"
)

func (a *Attacker) otherCluster() string {
	dir := filepath.Join(a.dir, "other")
	meridian(append([]string{"init", "--dir", dir}, spareSites()...)...)
	return filepath.Join(dir, "cluster.json")
}

// foreign returns a TLS configuration that trusts our certificate authority, but presents a certificate from another
// cluster's.
func (a *Attacker) foreign(pick func(clusterFile) Credentials) *tls.Config {
	other := a.otherCluster()
	certificate := tlsConfig(other, pick(readClusterFile(other))).Certificates[0]
	config := tlsConfig(a.file(), Credentials{})
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &certificate, nil }
	return config
}

func (a *Attacker) poseAsMember() {
	foreigner := a.foreign(func(it clusterFile) Credentials { return it.Operator })
	for name, stranger := range map[string]*tls.Config{"nobody": tlsConfig(a.file(), Credentials{}), "a node": a.asNode("a2"), "a foreigner": foreigner} {
		for _, request := range append([]string{"GET /v1/status", "GET /metrics", a.pay(12, 34, 1)}, operatorsRequests()...) {
			for _, node := range []string{"a1", "witness"} {
				a.ok(a.ask(stranger, node, request).Status == 0, name, node, request)
			}
		}
	}
	for range 50 {
		for _, address := range []string{a.node("a1").API, a.node("a1").Peer} {
			connection := must(net.Dial("tcp", address))
			io.CopyN(connection, rand.Reader, 3000)
			connection.Close()
		}
	}
}

func (a *Attacker) poseAsPeer() {
	isAdmitted := func(as *tls.Config) bool {
		connection := dial(as, a.node("a1").Peer, "meridian-peer")
		if connection == nil {
			return false
		}
		defer connection.Close()
		_, closed := readFirst(connection)
		return !closed
	}
	a.ok(isAdmitted(a.asNode("b1")), "not even a node is admitted, so this attack proves nothing")
	a.ok(!isAdmitted(tlsConfig(a.file(), Credentials{})), "nobody")
	a.ok(!isAdmitted(a.as(7)), "a member")
	a.ok(!isAdmitted(a.as(operator)), "an operator")
	a.ok(!isAdmitted(a.foreign(func(it clusterFile) Credentials { return Credentials{it.node("b1").Cert, it.node("b1").Key} })), "a foreign node")
}

func (a *Attacker) idleConnections() {
	deaf := dial(a.as(7), a.node("a1").API)
	deaf.SetDeadline(time.Now().Add(2 * time.Second))
	io.WriteString(deaf, strings.Repeat("GET /openapi.json HTTP/1.1\r\nhost: x\r\n\r\n", 300_000))
	a.expect(8, "a1", "GET /v1/accounts/34", 200)
	deaf.Close()

	idle := crowd(a.node("a1").API, 3000)
	a.expect(8, "a1", "GET /v1/accounts/34", 200)
	for _, connection := range idle {
		connection.Close()
	}

	// A restarted node must be able to reconnect to a peer whose port is full of handshakes that never finish.
	dripping, back := crowd(a.node("b3").Peer, 300), false
	a.briefly("kill", "start", "b1")
	for _, drop := range []byte("\x16\x03\x01\x10\x00\x00\x00\x00\x00\x00") {
		for _, connection := range dripping {
			connection.Write([]byte{drop})
		}
		time.Sleep(time.Second)
		nodes, _ := a.ask(a.as(operator), "b1", "GET /v1/status").Fields["nodes"].([]any)
		back = back || len(nodes) > 0 && nodes[5].(map[string]any)["up"] == true
	}
	a.ok(back, "b1 does not reach b3")
	for _, connection := range dripping {
		connection.Close()
	}
}

func crowd(address string, size int) (connections []net.Conn) {
	for range size {
		connections = append(connections, must(net.Dial("tcp", address)))
	}
	return connections
}
