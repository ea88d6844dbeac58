package main

// Operators try what their roles, or the two-person rule, do not allow.

import (
	"crypto/tls"
	"fmt"
	"slices"
	"strings"
	"time"
)

// newOperator issues a certificate with one role.
func (a *Attacker) newOperator(name, role string) *tls.Config {
	a.order("certs", "issue", "--operator", name, "--role", role)
	return a.asOperator(name)
}

func (a *Attacker) asOperator(name string) *tls.Config {
	return tlsConfig(a.file(), Credentials{"operator/" + name + ".pem", "operator/" + name + ".key"})
}

// roleFor follows the table in docs/security.md. Every role may make the other requests.
func roleFor(request string) string {
	method, path, _ := strings.Cut(request, " ")
	isUnder := func(route string) bool { return strings.HasPrefix(path, "/v1/"+route) }
	switch {
	case isUnder("backup"):
		return "backup"
	case isUnder("standby"):
		return "the standby's own certificate"
	case method == "GET":
		return ""
	case slices.ContainsFunc([]string{"policy", "machines", "upgrade", "verification", "vouch"}, isUnder):
		return "cluster"
	}
	return "treasury"
}

func (a *Attacker) exceedARole() {
	for _, role := range []string{"viewer", "backup", "cluster", "treasury"} {
		as := a.newOperator(role, role)
		for _, request := range slices.Concat(operatorsRequests(), requestsOfMember7, []string{a.pay(12, 34, 1)}) {
			if needed := roleFor(request); needed != "" && needed != role {
				reply := a.ask(as, "b1", request)
				a.ok(reply.Status == 403, role, request, reply)
			}
		}
		for _, request := range []string{"GET /v1/accounts/12", "GET /v1/audit"} {
			a.ok(a.ask(as, "a1", request).Status == 200, role, request)
		}
	}
}

// demand repeats a request at any node until its answer is final, and requires this status and reason.
func (a *Attacker) demand(as *tls.Config, request string, status int, reason any) (reply Reply) {
	eventually(recoveryMax, func() bool {
		reply = a.ask(as, pick(a.allBut("witness")), request, a.ledgerFor(request)...)
		return (&Call{HTTP: reply.Status}).final()
	})
	a.ok(reply.Status == status && reply.Fields["reason"] == reason, request, "wants", status, reason, "and gets", reply)
	return reply
}

func (a *Attacker) actAlone() {
	alice, bob := a.newOperator("alice", "treasury"), a.newOperator("bob", "treasury")
	change := func(fields string) string { return fmt.Sprintf(`POST /v1/changes {"id":%q,%s}`, a.ids.newID(), fields) }
	refused := func(request string) Reply { return a.demand(alice, request, 403, "approval_required") }
	propose := func(request string, seconds int) (route string) {
		body := fmt.Sprintf(`{"acts":[%q],"seconds":%d}`, refused(request).Fields["act"], seconds)
		return fmt.Sprint("POST /v1/proposals/", a.demand(alice, "POST /v1/proposals "+body, 200, nil).Fields["proposal"])
	}
	const funding = `"action":"fund","account":"600","amount":"77"`
	a.demand(alice, "POST /v1/accounts "+openingsJSON(Ask{Account: 600, Member: 7, Opening: 1000}, Ask{Account: 601, Member: 8}), 200, nil)
	a.demand(alice, change(`"action":"two_person_on"`), 200, nil)

	cancelled, expired := change(funding), change(funding)
	proposal := propose(cancelled, 600)
	a.demand(bob, proposal+"/approve {}", 200, nil)
	a.demand(bob, proposal+"/cancel {}", 200, nil)
	refused(cancelled)
	a.demand(bob, propose(expired, 3)+"/approve {}", 200, nil)
	time.Sleep(3500 * time.Millisecond)
	refused(expired)

	acts := []string{
		change(funding), change(`"action":"withdraw","account":"600","amount":"77"`), change(`"action":"set_limit","account":"600","overdraft_limit":"77"`),
		a.pay(600, 601, 77), "POST /v1/accounts " + openingsJSON(Ask{Account: 602, Member: 7, Opening: 77}), change(`"action":"two_person_off"`),
	}
	var proposals []string
	for _, act := range acts {
		proposals = append(proposals, propose(act, 600))
	}
	a.order("certs", "rotate", "--operator", "alice") // A new key is not another person.
	a.briefly("wipe", "start", "a")
	a.leader()
	a.briefly("kill", "start", "all")
	a.leader()
	a.expect(7, "a1", "GET /v1/accounts/600", 200, "balance=1000", "overdraft_limit=0")
	for i, act := range acts {
		a.demand(a.asOperator("alice"), proposals[i]+"/approve {}", 409, "own_proposal")
		refused(act)
		a.demand(bob, proposals[i]+"/approve {}", 200, nil)
		if greater := strings.Replace(act, `"77"`, `"78"`, 1); greater != act {
			refused(greater)
		}
		a.demand(alice, act, 200, nil)
		a.demand(bob, act, 200, nil)
	}
	a.expect(7, "b1", "GET /v1/accounts/600", 200, "balance=923", "overdraft_limit=77")

	var logged []string
	for after := any("0"); ; {
		page := a.demand(bob, fmt.Sprint("GET /v1/audit?after=", after), 200, nil).Fields
		entries, _ := page["entries"].([]any)
		if after = page["next"]; len(entries) == 0 {
			break
		}
		for _, it := range entries {
			if entry := it.(map[string]any); entry["operator"] == "alice" && entry["proposed_by"] == "alice" && entry["approved_by"] == "bob" {
				logged = append(logged, fmt.Sprint(entry["action"]))
			}
		}
	}
	a.ok(strings.Join(logged, " ") == "fund withdraw set_limit pay open two_person_off", "the audit log has these approved acts:", logged)
}
