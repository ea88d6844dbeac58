package main

// Attacks by someone who has a valid certificate.

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

func (a *Attacker) edges() {
	f, id := fmt.Sprintf, a.ids.newID()
	first := "POST /v1/transfers " + transferJSON(id, 12, 34, 500)
	a.expect(7, "a1", first, 200, "outcome=settled", "replayed=false", "id="+id)
	a.expect(7, "b2", strings.Replace(first, id, strings.ToUpper(id), 1), 200, "outcome=settled", "replayed=true")
	a.expect(7, "a1", "POST /v1/transfers "+transferJSON(id, 12, 34, 1), 409, "outcome=conflict")
	a.expect(8, "a1", first, 403, "outcome=forbidden")
	a.expect(7, "b3", "GET /v1/accounts/12", 200, "member=7", "balance=500", "overdraft_limit=100", "status=open")
	a.expect(8, "a1", "GET /v1/accounts/12", 403)
	a.expect(operator, "a1", "GET /v1/accounts/99", 404)

	tooMuch := a.pay(12, 34, 601)
	a.expect(7, "a1", tooMuch, 200, "reason=insufficient_funds")
	a.expect(7, "a1", a.pay(12, 34, 600), 200, "outcome=settled")
	a.expect(8, "a1", a.pay(34, 12, 1100), 200, "outcome=settled")
	a.expect(7, "b1", tooMuch, 200, "reason=insufficient_funds", "replayed=true")
	a.expect(7, "a1", a.pay(12, 78, 1), 200, "reason=overflow")
	a.expect(7, "a1", a.pay(12, 99, 1), 200, "reason=unknown_account")
	a.expect(7, "a1", a.pay(99, 12, 1), 403)
	a.expect(operator, "a1", a.pay(99, 12, 1), 200, "reason=unknown_account")
	for range 2 {
		a.expect(65535, "a1", a.pay(highest, 56, big63), 200, "outcome=settled")
	}
	a.expect(7, "a1", "GET /v1/accounts/56", 200, f("balance=%d", big63))
	a.expect(65535, "a1", f("GET /v1/accounts/%d", highest), 200, f("balance=-%d", big63))
	a.expect(65535, "a1", a.pay(highest, 34, 1), 200, "reason=insufficient_funds")
	for _, digit := range []string{"0", "f"} {
		id := strings.ReplaceAll("xxxxxxxx-xxxx-xxxx-xxxx-xxxxxxxxxxxx", "x", digit)
		a.expect(7, "a1", "POST /v1/transfers "+transferJSON(id, 12, 34, 1), 200, "outcome=settled", "replayed=false")
	}
	a.expect(7, "witness", a.pay(12, 34, 1), 503)

	id = a.ids.newID()
	one := transferJSON(id, 12, 34, 1)
	mixed := a.batch(one, one, transferJSON(id, 12, 34, 2), a.body(12, 34, 0), a.body(34, 12, 1), a.body(12, 34, 1<<30), "7")
	a.ok(strings.Join(mixed, " ") == "settled settled conflict invalid forbidden declined invalid", mixed)
	a.expect(7, "a1", batchOf(slices.Repeat([]string{one}, 1001)), 400)
	a.fillTheArchives()
}

func (a *Attacker) body(debit, credit, amount int) string {
	return transferJSON(a.ids.newID(), debit, credit, amount)
}

func batchOf(bodies []string) string {
	return `POST /v1/transfers/batch {"ordered":true,"transfers":[` + strings.Join(bodies, ",") + "]}"
}

func (a *Attacker) batch(bodies ...string) (outcomes []string) {
	results, _ := a.expect(7, "a1", batchOf(bodies), 200).Fields["results"].([]any)
	for _, result := range results {
		outcomes = append(outcomes, fmt.Sprint(result.(map[string]any)["outcome"]))
	}
	return outcomes
}

func (a *Attacker) fillTheArchives() {
	bodies := make([]string, 1000)
	for i := range bodies {
		bodies[i] = a.body(90, 34, 1)
	}
	outcomes := a.batch(bodies...)
	a.ok(slices.Equal(outcomes, slices.Repeat([]string{"settled"}, 1000)), "a full batch from one account gets", slices.Compact(outcomes))
}

func (a *Attacker) badInput() {
	id := a.ids.newID()
	good := transferJSON(id, 12, 34, 1)
	for field, values := range map[string][]string{
		`"1"}`: {`"0"}`, `"-1"}`, `"1.0"}`, `"1e3"}`, `"+1"}`, `" 1"}`, `""}`, `"9223372036854775808"}`, `"١"}`, `"0x1"}`,
			`"` + strings.Repeat("9", 400) + `"}`, `1}`, `1.5}`, `null}`, `[]}`, `true}`, `"1"}x`, `"1","amount":"2"}`},
		`"12"`:         {`"0"`, `"18446744073709551616"`, `"-12"`, `12`},
		`"34"`:         {`"12"`, `"0"`, `""`},
		`"` + id + `"`: {`""`, `"x"`, `"` + id + `0"`, `5`, `null`, `"\ud800"`},
	} {
		for _, value := range values {
			a.expect(7, "a1", "POST /v1/transfers "+strings.Replace(good, field, value, 1), 400, "outcome=invalid")
		}
	}
	for _, body := range badBodies {
		a.expect(7, "a1", "POST /v1/transfers "+body, 400)
		a.expect(7, "a1", "POST /v1/transfers/batch "+body, 400)
	}
	a.expect(7, "a1", batchOf([]string{strings.Repeat("[", 200_000) + strings.Repeat("]", 200_000)}), 200)
	a.expect(7, "a1", "POST /v1/transfers "+good, 200, "outcome=settled", "replayed=false")
	for path, status := range map[string]int{"/v1/accounts/0": 400, "/v1/accounts/%ff": 400, "/v1/accounts/": 404, "/no": 404, "/v1/transfers": 405} {
		a.expect(7, "a1", "GET "+path, status)
	}
	for _, request := range []string{
		"GET / HTTP/9\r\n\r\n",
		"POST /v1/transfers HTTP/1.1\r\ncontent-length: -1\r\n\r\n",
		"GET /" + strings.Repeat("a", 200_000) + " HTTP/1.1\r\n\r\n",
		"POST /v1/transfers HTTP/1.1\r\nhost: x\r\ncontent-length: 50000000\r\n\r\n" + strings.Repeat(" ", 50_000_000),
	} {
		connection := dial(a.as(7), a.node("a1").API)
		go io.WriteString(connection, request)
		reply, _ := readFirst(connection)
		a.ok(strings.HasPrefix(reply, "HTTP/1.1 4"), request[:14], reply)
		connection.Close()
	}
	a.badFrames()
}

var badBodies = []string{"", "{", "[]", "null", "{}", "\xff\xfe", `{"id":` + strings.Repeat("[", 8000)}

// badFrames requires that a malformed gRPC frame ends its call, and does not leave it hanging.
func (a *Attacker) badFrames() {
	client := http.Client{Timeout: 5 * time.Second, Transport: &http.Transport{TLSClientConfig: a.as(7), ForceAttemptHTTP2: true}}
	for _, call := range []string{"Exchange", "SubmitTransfer", "GetAccount", "Nothing"} {
		for _, frame := range []string{"\x00\xff\xff\xff\xff", "\x00\x00\x00\x00\x02\xff\xff", "\x01\x00\x00\x00\x01a", "\x00\x00\x00\x00\x00", "\x00\x00"} {
			url := "https://" + a.node("a1").API + "/meridian.v1.Ledger/" + call
			response, err := client.Post(url, "application/grpc", strings.NewReader(frame))
			if err == nil {
				_, err = io.ReadAll(response.Body)
			}
			a.ok(!os.IsTimeout(err), call, []byte(frame))
		}
	}
}

// operatorsRequests returns well-formed requests that only an operator may send.
func operatorsRequests() []string {
	spare := fmt.Sprintf(`"api":%q,"peer":%q`, spareAPI(), sparePeer())
	return []string{
		`POST /v1/accounts {"accounts":[{"account":"5","member":7,"opening_balance":"9","overdraft_limit":"0"}]}`,
		`POST /v1/changes {"id":"00000000-0000-0000-0000-000000000001","action":"fund","account":"12","amount":"9"}`,
		`POST /v1/cutoffs {"id":"00000000-0000-0000-0000-000000000002"}`,
		`POST /v1/policy {"drain":{"a2":true}}`,
		`POST /v1/policy {"evict":"b"}`,
		`POST /v1/policy {"evict_over_ms":0}`,
		`POST /v1/changes {"id":"00000000-0000-0000-0000-000000000003","action":"withdraw","account":"12","amount":"9"}`,
		`POST /v1/verification {"id":1,"begin":true,"mb_per_s":1}`,
		`POST /v1/backup/cuts {"tag":"1"}`,
		`POST /v1/backup/finished {"tag":"1"}`,
		`POST /v1/backup/verdict {"run":1,"sound":true}`,
		`POST /v1/verification/verdict {"run":1,"sound":true}`,
		`POST /v1/upgrade {"rules":2}`,
		`POST /v1/machines {"action":"add","name":"a9","site":"a",` + spare + "}",
		`POST /v1/machines {"action":"replace","name":"a2","since":0,` + spare + "}",
		`POST /v1/machines {"action":"remove","name":"a2","since":0}`,
		"GET /v1/backup/partitions/0/snapshot",
		"GET /v1/backup/partitions/0/records?from=0&to=99",
		`POST /v1/standby/cuts {}`,
		`POST /v1/standby/succession {}`,
		"GET /v1/standby/succession",
		`POST /v1/standby/reports {"machine":"a1","neighbours":["a2","a3"],"newest_rules":9,"standby":"019b76da-a800-7000-8000-000000000000"}`,
		"GET /v1/standby/partitions/0/snapshot",
		"GET /v1/standby/partitions/0/records?from=0&to=99",
		`POST /v1/vouch {"starts":{"a1":"1"}}`,
		`POST /v1/blocks/confirm {"of":"all"}`,
		"GET /v1/members",
		"GET /v1/policy",
		"GET /v1/certificates",
		"GET /v1/audit",
		"GET /v1/proposals",
		"GET /v1/proposals/1",
		`POST /v1/proposals {"acts":["an act"]}`,
		`POST /v1/proposals/1/approve {}`,
		`POST /v1/proposals/1/cancel {}`,
		`POST /v1/changes {"id":"00000000-0000-0000-0000-000000000004","action":"two_person_on"}`,
		"GET /console/views",
	}
}

// Every path in the OpenAPI document must be in operatorsRequests, in requestsOfMember7, or under one of these prefixes. So a
// new route makes the attack fail until it is added to one of the lists.
var membersPaths = []string{"/v1/transfers", "/v1/accounts/", "/v1/cutoffs/", "/v1/status", "/livez", "/readyz", "/metrics", "/openapi.json"}

func (a *Attacker) poseAsOperator() {
	for _, request := range operatorsRequests() {
		a.expect(7, "a1", request, 403)
		reply := a.ask(a.as(7), "witness", request)
		a.ok(reply.Status == 403 || reply.Status == 503, "at the witness", request, reply)
	}
	for path := range a.expect(7, "a1", "GET /openapi.json", 200).Fields["paths"].(map[string]any) {
		example := strings.NewReplacer("{partition}", "0", "{member}", "7", "{account}", "12", "{proposal}", "1").Replace(path)
		tried := strings.Contains(strings.Join(slices.Concat(operatorsRequests(), requestsOfMember7), " "), " "+example)
		a.ok(tried || slices.ContainsFunc(membersPaths, func(it string) bool { return strings.HasPrefix(path, it) }), "no attack covers the route", path)
	}
	a.expect(operator, "b1", "GET /v1/accounts/5", 404)
	for _, who := range []int{7, operator} { // The API has no route that declares a machine lost.
		a.expect(who, "b1", `POST /v1/losses {"nodes":["a2"]}`, 404)
	}
}

func (a *Attacker) badOrders() {
	var requests []string
	for _, path := range []string{"verification", "backup/cuts", "backup/finished", "backup/verdict", "verification/verdict", "machines", "changes", "upgrade"} {
		for _, body := range badBodies {
			requests = append(requests, "POST /v1/"+path+" "+body)
		}
	}
	machine := func(action, name, more, peer string) string {
		return fmt.Sprintf(`POST /v1/machines {"action":%q,"name":%q,%s,"api":%q,"peer":%q}`, action, name, more, spareAPI(), peer)
	}
	for _, name := range []string{"", "../../etc", "a1", "witness", "a b", "a\n", strings.Repeat("a", 5000)} {
		requests = append(requests, machine("add", name, `"site":"a"`, sparePeer()))
	}
	for _, peer := range []string{"", "no address", sparePeer() + "99999", a.node("b1").Peer, spareAPI()} {
		requests = append(requests, machine("add", "a9", `"site":"a"`, peer))
	}
	requests = append(requests,
		machine("add", "w2", `"site":"witness"`, sparePeer()),
		machine("add", "c1", `"site":"c"`, sparePeer()),
		machine("replace", "a2", `"since":0`, sparePeer()), // a2 is still running.
		machine("replace", "a9", `"since":0`, sparePeer()),
		`POST /v1/machines {"action":"remove","name":"a2","since":0}`, // Site A would have only two machines.
		`POST /v1/machines {"action":"remove","name":"witness","since":0}`,
		`POST /v1/policy {"drain":{"a1":true,"a2":true,"b1":true,"b2":true}}`,
		`POST /v1/policy {"drain":{"nobody":true}}`,
		`POST /v1/policy {"evict":"witness"}`,
		`POST /v1/upgrade {"rules":254}`,
		`POST /v1/upgrade {"rules":255}`,
		`POST /v1/upgrade {"rules":-1}`,
		`POST /v1/verification {"id":1,"begin":true,"mb_per_s":0}`,
		"GET /v1/backup/partitions/65535/snapshot",
		"GET /v1/backup/partitions/-1/snapshot",
		"GET /v1/backup/partitions/65535/records?from=0&to=99",
		"GET /v1/backup/partitions/0/records?from=18446744073709551614&to=18446744073709551615",
	)
	for _, request := range requests {
		for _, node := range []string{"a1", "witness"} {
			reply := a.ask(a.as(operator), node, request)
			a.ok(reply.Status >= 400 && reply.Fields["message"] != nil, node, fmt.Sprintf("%.200q", request), reply)
		}
	}
	// An offset in the middle of a record must not be mistaken for corruption.
	for from := range 40 {
		a.ok(a.ask(a.as(operator), "a1", fmt.Sprintf("GET /v1/backup/partitions/%d/records?from=%d&to=%d", from%6, 1+from, uint64(1)<<from)).Status != 0, from)
	}
}

func (a *Attacker) badCommands() {
	refused := func(words ...string) CommandResult {
		result := meridianWithin(10*time.Second, words...)
		a.ok(result.Status == 2 && !strings.Contains(result.Stderr, "panicked"), words, result)
		return result
	}
	csv, other := filepath.Join(a.dir, "bad.csv"), a.otherCluster()
	for _, row := range []string{"1,7,5", "1,7,5.0,0", "0,7,5,0", "1,0,5,0", "1,65536,5,0", "1,7,-5,4", "1,7,5,-1", "1,7,9223372036854775808,0", "1,7,5,0,9", "\xff,7,5,0"} {
		check(os.WriteFile(csv, []byte(accountsHeader+"500,7,0,0\n"+row+"\n"), 0o644))
		a.ok(strings.Contains(refused("accounts", "import", csv, "--cluster", a.file()).Stderr, "line 3"), row)
	}
	othersData := beside(other, readClusterFile(other).node("a1").Data)
	refused(nodeCommand(a.file(), "a1")...) // Its data directory is in use.
	// Its port is in use. That may pass, so the status is 1, after which systemd starts the node again.
	taken := meridianWithin(10*time.Second, append(nodeCommand(a.file(), "a1"), "--data", filepath.Join(a.dir, "unused"))...)
	a.ok(taken.Status == 1 && strings.Contains(taken.Stderr, "cannot listen"), taken)
	refused(append(nodeCommand(a.file(), "a1"), "--data", othersData)...)
	refused(append(nodeCommand(other, "a2"), "--data", othersData)...)
	refused(append(nodeCommand(other, "a2"), "--data", filepath.Join(a.dir, "members"))...)
	refused("status", "--cluster", filepath.Join(a.dir, "nothing"))
	refused("check", csv)
	refused("lab", "kill", "c9", "--dir", a.dir)
}
