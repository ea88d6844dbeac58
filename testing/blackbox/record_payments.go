package main

// What the record has of payments, beyond the fields of a plain transfer. See docs/payments.md.

import (
	"encoding/json"
	"fmt"
	"slices"
)

// The kinds of call that ask for a step of a payment.
var stepKinds = []string{"transfer", "post", "void", "return"}

// The outcomes that a plain transfer never has.
var outcomesOfHolds = []string{"held", "voided", "expired"}

// Terms has the rest of a step's request, under the API's names.
type Terms struct {
	Reference   string `json:"reference,omitempty"`
	Deadline    string `json:"deadline,omitempty"`
	HoldSeconds int64  `json:"hold_seconds,omitempty"`
	Linked      []Leg  `json:"linked,omitempty"`
	ReturnID    string `json:"return_id,omitempty"`
	Code        string `json:"code,omitempty"`
}

type Leg struct {
	Debit  uint64 `json:"debit,string,omitempty"`
	Credit uint64 `json:"credit,string,omitempty"`
	Amount int64  `json:"amount,string,omitempty"`
}

// Details has the rest of an answer, under the API's names. Only the traffic of payments records it.
type Details struct {
	Terms
	Step        int        `json:"step,omitempty"`
	Expires     string     `json:"expires,omitempty"`
	State       string     `json:"state,omitempty"`
	Steps       []Step     `json:"steps,omitempty"`
	Returned    int64      `json:"returned,string,omitempty"`
	Held        int64      `json:"held,string,omitempty"`
	Available   int64      `json:"available,string,omitempty"`
	Notices     []Notice   `json:"notices,omitempty"`
	Declines    []Notice   `json:"declines,omitempty"`
	Holds       []OpenHold `json:"holds,omitempty"`
	ListedAfter string     `json:"listed_after,omitempty"`
	Totals      []Totals   `json:"positions,omitempty"`
	IsPartial   bool       `json:"totals_partial,omitempty"`
}

type Step struct {
	Number   int    `json:"step"`
	Kind     string `json:"kind"`
	Amount   int64  `json:"amount,string"`
	Outcome  string `json:"outcome"`
	Reason   string `json:"reason,omitempty"`
	Time     string `json:"time"`
	ReturnID string `json:"return_id,omitempty"`
	Code     string `json:"code,omitempty"`
}

// A Notice is an item of a feed, or of a member's list of declines.
type Notice struct {
	Leg
	Transfer  string `json:"transfer"`
	Step      int    `json:"step,omitempty"`
	Account   uint64 `json:"account,string,omitempty"`
	Outcome   string `json:"outcome,omitempty"`
	Reason    string `json:"reason,omitempty"`
	Reference string `json:"reference,omitempty"`
	Cutoff    int    `json:"cutoff,string,omitempty"`
	Time      string `json:"time"`
}

// An OpenHold is an item of a member's list of holds.
type OpenHold struct {
	Transfer string `json:"transfer"`
	Account  uint64 `json:"account,string"`
	Amount   int64  `json:"amount,string"`
}

// Totals is a member's position in a cut-off.
type Totals struct {
	Member  int   `json:"member"`
	Balance int64 `json:"balance,string"`
	Held    int64 `json:"held,string"`
	Debits  int64 `json:"debits,string"`
	Credits int64 `json:"credits,string"`
}

func (c *Call) terms() Terms {
	if c.Terms == nil {
		return Terms{}
	}
	return *c.Terms
}

func (c *Call) isStep() bool { return slices.Contains(stepKinds, c.Kind) }

// isTooEarly reports whether the call came before the switch to the rules that have payments.
func (c *Call) isTooEarly() bool { return c.Got.Reason == "not_enabled" }

// stepRequest is for a call that has Terms.
func (c *Call) stepRequest() (path, body string) {
	fields := struct {
		ID string `json:"id,omitempty"`
		Leg
		Terms
	}{Leg: Leg{c.Ask.Debit, c.Ask.Credit, c.Ask.Amount}, Terms: *c.Terms}
	switch path = "/v1/transfers"; c.Kind {
	case "transfer":
		fields.ID = c.Ask.ID
	case "return":
		path += fmt.Sprintf("/%s/returns", c.Ask.ID)
	default:
		path += fmt.Sprintf("/%s/%s", c.Ask.ID, c.Kind)
	}
	return path, string(must(json.Marshal(fields)))
}

// decodeDetails adds the details to an answer whose other fields have been decoded.
func (c *Call) decodeDetails(text []byte) {
	c.Details = &Details{}
	if err := json.Unmarshal(text, c.Details); err != nil {
		c.Unreadable = fmt.Sprintf("%v: %.200s", err, text)
	}
}
