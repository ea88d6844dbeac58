package main

// Attacks on the limits that docs/security.md lists, and checks of the health endpoints.

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"time"
)

func (a *Attacker) fixedLimits() {
	refused := func(connection net.Conn, request string, status int, reason string) {
		defer connection.Close()
		connection.SetDeadline(time.Now().Add(15 * time.Second))
		io.WriteString(connection, request)
		var problem Got
		response, err := http.ReadResponse(bufio.NewReader(connection), nil)
		holds := err == nil && response.StatusCode == status && json.NewDecoder(response.Body).Decode(&problem) == nil
		a.ok(holds && strings.HasPrefix(problem.Reason, reason) && problem.Message != "", "wants", status, reason, "and gets", response, problem, err)
	}
	address, status := a.node("a1").API, "GET /v1/status HTTP/1.1\r\nhost: x\r\n"
	refused(must(net.Dial("tcp", address)), status+"\r\n", 400, "")
	refused(dial(a.as(7), address), status+"x: "+strings.Repeat("x", 64<<10)+"\r\n\r\n", 431, "head_too_large")
	refused(dial(a.as(7), address), "POST /v1/transfers HTTP/1.1\r\nhost: x\r\ncontent-length: 99\r\n\r\n{", 503, "body_too_slow")
	for path, size := range map[string]int{"transfers": 16 << 10, "transfers/batch": 512 << 10, "accounts": 2 << 20} {
		request := fmt.Sprint("POST /v1/", path, " ", strings.Repeat(" ", size))
		a.ok(a.expect(operator, "a1", request, 400).Fields["reason"] != "body_too_large", path)
		a.expect(operator, "a1", request+" ", 400, "reason=body_too_large")
	}

	as := a.as(7)
	for range 1024 {
		connection := dial(as, address)
		defer connection.Close()
		io.WriteString(connection, "GET /livez HTTP/1.1\r\nhost: x\r\n\r\n")
		readFirst(connection)
	}
	refused(dial(as, address), status+"\r\n", 429, "too_many_connections")
	a.expect(8, "a1", "GET /v1/accounts/34", 200)
}

// limitTransfers checks a rate limit on transfers. It also checks that a refused transfer leaves its ID unused, and
// that the limit affects neither reads nor other members.
func (a *Attacker) limitTransfers() {
	a.order("limits", "set", "7", "--transfers", "1")
	outcomes := strings.Join(a.batch(a.body(90, 34, 1), a.body(90, 34, 1), a.body(90, 34, 1), a.body(90, 34, 1)), " ")
	a.ok(strings.HasPrefix(outcomes, "settled") && strings.HasSuffix(outcomes, "retry"), "a batch evades the rate limit", outcomes)
	id := a.ids.newID()
	a.expect(7, "a1", "POST /v1/transfers "+transferJSON(id, 90, 34, 1), 429, "outcome=retry", "reason=rate_limited")
	a.expect(7, "a1", "GET /v1/accounts/90", 200)
	a.expect(8, "a1", a.pay(34, 90, 1), 200, "outcome=settled")
	a.order("limits", "clear", "7")
	a.expect(7, "a1", "POST /v1/transfers "+transferJSON(id, 90, 34, 2), 200, "outcome=settled", "replayed=false")
}

func (a *Attacker) readiness() {
	probe := func(node string, ready int) {
		isReady, isLive := a.ask(a.as(7), node, "GET /readyz"), a.ask(a.as(7), node, "GET /livez")
		a.ok(isReady.Status == ready && isLive.Status == 200, node, "wants", ready, "and gets", isReady, isLive)
	}
	for order, target := range map[string]string{"drain": "b1", "evict": "b"} {
		probe("b1", 200)
		a.order(order, target)
		probe("b1", 503)
		probe("a1", 200)
		a.order(order, target, "--undo")
		a.leader()
	}
	a.do("cut", "b1:all")
	time.Sleep(2 * time.Second)
	probe("b1", 503)
	a.do("heal")
}
