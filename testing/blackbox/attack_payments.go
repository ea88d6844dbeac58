package main

// The routes of payments and of a member's day: who may call them, and what they do with bad input.

import (
	"fmt"
	"strings"
)

// These are well-formed requests about member 7, which no other member may send.
var requestsOfMember7 = []string{
	"GET /v1/members/7/feed",
	"GET /v1/members/7/position",
	"GET /v1/members/7/declines",
	"GET /v1/members/7/holds",
	"POST /v1/members/7/blocks/confirm {}",
	"GET /v1/members/7/accounts",
	`POST /v1/members/7/accounts {"account":"14"}`,
	"POST /v1/members/7/accounts/12/block {}",
	`POST /v1/members/7/accounts/12/unblock {"block_revision":1}`,
}

// withTerms returns a payment of 10 from account 90 to account 34, with more fields.
func withTerms(id, terms string) string {
	return "POST /v1/transfers " + strings.Replace(transferJSON(id, 90, 34, 10), "}", ","+terms+"}", 1)
}

func (a *Attacker) actForAnotherMember() {
	for _, request := range requestsOfMember7 {
		a.expect(8, "b1", request, 403)
	}
	a.expect(8, "b1", "POST /v1/members/8/accounts/12/block {}", 403)
	a.expect(8, "b1", `POST /v1/members/8/accounts {"account":"14"}`, 409, "reason=over_quota")
	a.expect(8, "b1", fmt.Sprintf(`POST /v1/changes {"id":%q,"action":"set_quota","member":8,"quota":9}`, a.ids.newID()), 403)
	a.expect(7, "a1", "GET /v1/accounts/12", 200, "status=open")
	a.expect(operator, "a1", "GET /v1/accounts/14", 404)
	a.expect(7, "a1", withTerms(a.ids.newID(), `"linked":[{"debit":"78","credit":"12","amount":"1"}]`), 400, "reason=bad_legs")

	a.expect(operator, "a1", fmt.Sprintf(`POST /v1/cutoffs {"id":%q}`, a.ids.newID()), 200)
	cutoffs, _ := a.expect(8, "b1", "GET /v1/cutoffs", 200).Fields["cutoffs"].([]any)
	for _, it := range cutoffs {
		positions := it.(map[string]any)["positions"].([]any)
		a.ok(len(positions) == 1 && positions[0].(map[string]any)["member"] == 8.0, "member 8 is shown", it)
	}
	a.ok(len(cutoffs) > 0, "no cut-off is listed")

	id := a.ids.newID()
	path, back := "POST /v1/transfers/"+id, fmt.Sprintf(`/returns {"return_id":%q,"amount":"1"}`, id)
	a.expect(7, "a1", withTerms(id, `"hold_seconds":600`), 200, "outcome=held")
	for _, who := range []int{7, 65535} {
		for _, step := range []string{"/post {}", "/void {}", back} {
			a.expect(who, "b2", path+step, 403)
		}
	}
	a.expect(65535, "b2", "GET /v1/transfers/"+id, 403)
	a.expect(7, "a1", "POST /v1/members/7/accounts/90/block {}", 200) // Nor can the payer cancel its hold in this way.
	a.expect(8, "b2", path+"/post {}", 200, "outcome=settled", "replayed=false")
	a.expect(7, "a1", `POST /v1/members/7/accounts/90/unblock {"block_revision":1}`, 200)
}

func (a *Attacker) badSteps() {
	id, leg := a.ids.newID(), `{"debit":"90","credit":"34","amount":"1"}`
	for field, values := range map[string][]string{
		"reference":    {`""`, `"é"`, `"a\n"`, `"\u0000"`, `"` + strings.Repeat("x", 36) + `"`, `7`},
		"deadline":     {`""`, `"tomorrow"`, `"2030-01-01"`, `"2030-13-01T00:00:00Z"`, `7`},
		"hold_seconds": {`0`, `-1`, `1.5`, `604801`, `4294967297`, `"x"`},
		"linked": {
			`7`, `[7]`, `[{}]`, "[" + strings.Repeat(leg+",", 3) + leg + "]",
			"[" + strings.Replace(leg, `"1"`, `"0"`, 1) + "]", "[" + strings.Replace(leg, `"1"`, fmt.Sprintf(`"%d"`, big63), 1) + "]",
		},
	} {
		for _, value := range values {
			a.expect(7, "a1", withTerms(id, fmt.Sprintf("%q:%s", field, value)), 400, "outcome=invalid")
		}
	}
	path := "POST /v1/transfers/" + id
	back := func(amount string) string {
		return fmt.Sprintf(`%s/returns {"return_id":%q,"amount":%s}`, path, a.ids.newID(), amount)
	}
	a.expect(8, "b1", path+"/post {}", 400, "reason=unknown_transfer")
	a.expect(7, "a1", withTerms(id, `"hold_seconds":604800,"deadline":"9999-12-31T23:59:59Z"`), 200, "outcome=held", "replayed=false")
	a.expect(8, "b1", back(`"1"`), 400, "reason=not_settled")
	for _, step := range []string{"/post ", "/void ", "/returns "} {
		for _, body := range []string{"{", "\xff\xfe", `{"amount":"0"}`, `{"amount":"11"}`, `{"amount":1}`, `{"code":"AC0"}`, `{"code":"AC0\n"}`, `{"x":1}`} {
			a.expect(8, "b1", path+step+body, 400)
		}
	}
	a.expect(8, "b1", path+"/post {}", 200, "outcome=settled", "replayed=false", "amount=10")
	for _, amount := range []string{`"0"`, `"-1"`, `"11"`, fmt.Sprintf(`"%d"`, big63)} {
		a.expect(8, "b1", back(amount), 400)
	}
	a.expect(8, "b1", back(`"10"`), 200, "outcome=settled", "step=2")

	id = a.ids.newID()
	path = "POST /v1/transfers/" + id
	a.expect(7, "a1", "POST /v1/transfers "+transferJSON(id, 90, 34, 100), 200, "outcome=settled")
	a.expect(8, "b1", path+"/void {}", 400, "reason=not_held")
	for range 64 {
		a.expect(8, "b1", back(`"1"`), 200, "outcome=settled")
	}
	a.expect(8, "b1", back(`"1"`), 400, "reason=too_many_returns")

	for _, list := range []string{"members/7/declines", "members/7/accounts", "cutoffs"} {
		for _, query := range []string{"after=x", "after=%ff", "after=-1", "limit=-1", "limit=x"} {
			a.expect(7, "a1", "GET /v1/"+list+"?"+query, 400)
		}
	}
	for _, body := range badBodies {
		a.expect(7, "a1", "POST /v1/members/7/accounts "+body, 400)
		a.expect(7, "a1", "POST /v1/members/7/accounts/12/unblock "+body, 400)
	}
}
