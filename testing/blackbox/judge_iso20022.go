package main

// The rules on a record of ISO 20022 messages. The ledger's feeds say what money has moved.

import (
	"slices"
)

const (
	messageIsTaken  = "ISO 20022: a sound message gets a status, or 503"
	messagePaysOnce = "ISO 20022: a payment or a return moves its money once if its status is ACSC, and otherwise never"
	statusIsFinal   = "ISO 20022: ACSC and RJCT never change"
	payeeGetsBytes  = "ISO 20022: the payee gets the payer's exact bytes once, and has accepted them, or no money moves"
)

func (v *Verdict) judgeMessages(calls []*Call) *Verdict {
	byPayment, moved := map[string][]*Call{}, Tally{}
	for _, c := range calls {
		v.byKind[c.Kind] = append(v.byKind[c.Kind], c)
		v.counts["calls: "+c.Kind+" "+c.Label]++
		switch c.Kind {
		case "finding":
			v.require(false, c.Label, c.Got.Message)
		case "message", "inbox":
			byPayment[c.Ask.ID] = append(byPayment[c.Ask.ID], c)
		case "feed":
			for _, it := range c.Got.Postings {
				moved.add(-1, it.Transfer, it.Account, it.Amount)
			}
		}
	}
	for _, calls := range byPayment {
		if first := slices.IndexFunc(calls, isMessage("message", "pacs.008")); v.require(first >= 0, payeeGetsBytes, "nobody sent", calls[0]) {
			v.judgeMessagesOf(calls[first].Ask, calls, moved)
		}
	}
	v.requireEven(moved, messagePaysOnce)
	return v
}

func isMessage(kind, label string) func(*Call) bool {
	return func(c *Call) bool { return c.Kind == kind && c.Label == label }
}

// judgeMessagesOf adds the postings that are due to `moved`.
func (v *Verdict) judgeMessagesOf(payment Ask, calls []*Call, moved Tally) {
	finals, deliveries, wasAccepted := map[bool]*Call{}, 0, false // by whether they are about the return
	for _, c := range calls {
		if c.Kind == "message" && c.final() {
			v.require(c.HTTP == 200 && c.Got.Outcome != "", messageIsTaken, c)
		}
		if first := finals[c.Label == "pacs.004"]; (c.Got.Outcome == "ACSC" || c.Got.Outcome == "RJCT") && (first == nil || c.Answered < first.Answered) {
			finals[c.Label == "pacs.004"] = c
		}
		if isMessage("inbox", "pacs.008")(c) {
			deliveries++
			v.require(deliveries == 1 && c.Got.Message == payment.Body && c.Who == callerFor(payment.Credit), payeeGetsBytes, c, payment)
		}
		wasAccepted = wasAccepted || c.Ask.Action == "ACCP"
	}
	if !v.require(finals[false] != nil, everyIDIsAnswered, calls[0]) {
		return
	}
	for _, c := range calls {
		if final := finals[c.Label == "pacs.004"]; c.Got.Outcome != "" && final != nil {
			v.require(c.Got.Outcome == final.Got.Outcome || c.Got.Outcome == "PDNG" && c.Sent < final.Answered, statusIsFinal, c, final)
		}
	}
	for isReturn, final := range finals {
		v.counts[map[bool]string{false: "payments: ", true: "returns: "}[isReturn]+final.Got.Outcome]++
		if amount := map[bool]int64{false: payment.Amount, true: -1}[isReturn]; final.Got.Outcome == "ACSC" {
			moved.add(1, payment.ID, payment.Debit, -amount)
			moved.add(1, payment.ID, payment.Credit, amount)
			v.require(deliveries > 0 && wasAccepted, payeeGetsBytes, final)
		}
	}
}
