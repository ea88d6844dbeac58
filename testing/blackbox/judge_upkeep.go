package main

// Drains, evictions, machines that have gone or stay down, and `meridian verify`.

import (
	"fmt"
	"slices"
	"strings"
)

const resumesByItself = "P7: service resumes although a machine or the link stays down"
const waitsForVoters = "P1: after a power loss, nothing is answered until every voter is back"
const needsWitness = "P5: a site that reaches neither the witness nor the other site answers no transfer and no read"
const answersNoQuestion = "P5: a site that reaches neither the witness nor the other site answers no lookup, feed or statement"
const stopsOnEvidence = "P1: a ledger that lacks what a feed or its standby has seen answers no transfer and no read"
const saysWhyItWaits = "status: while the cluster waits, it says so, and names an absent node"

// judgeRefusal requires that a period in which the cluster must wait had transfers and reads, and that all were refused.
func (v *Verdict) judgeRefusal(cut Cut) {
	rule, sent, reachedANode := waitsForVoters, map[string]int{}, false
	if cut.WaitsFor == forTheWitness {
		rule = needsWitness
	} else if cut.WaitsFor == forANewLedger {
		rule = stopsOnEvidence
	}
	payments := slices.Concat(v.byKind["post"], v.byKind["void"], v.byKind["return"], v.byKind["position"])
	for _, c := range slices.Concat(v.byKind["transfer"], v.balanceReads(), payments) {
		if c.Sent > cut.From && c.Answered < cut.To {
			sent[c.Kind]++
			v.require(c.HTTP != 200, rule, cut, c)
			if f := v.fates[key{true, c.Ask.ID}]; f != nil && f.sent > cut.From && c.HTTP != 0 {
				reachedANode = true
			}
		}
	}
	for _, kind := range []string{"transfer", "read"} {
		v.require(sent[kind] > 0, rule, cut, "no "+kind+" was sent")
		v.counts["calls while the cluster had to wait: "+kind] += sent[kind]
	}
	if cut.Absent != nil {
		v.require(reachedANode, rule, cut, "no new transfer reached a node")
		v.require(cut.statusIsTrue(), saysWhyItWaits, cut)
	}
}

func (c Cut) statusIsTrue() bool {
	return strings.HasPrefix(c.Status, "unavailable") && slices.ContainsFunc(c.Absent, func(name string) bool { return strings.Contains(c.Status, name) })
}

// judgeService requires that each period in which service is promised saw a new transfer settle, and a balance read.
func (v *Verdict) judgeService(cuts []Cut) {
	for _, kind := range []string{"lookup", "feed", "statement"} {
		for _, c := range v.byKind[isolated+" "+kind] {
			if c.HTTP != 0 {
				v.require(!c.final(), answersNoQuestion, c)
			}
		}
	}
	for i, cut := range cuts {
		if cut.MustRefuse != "" {
			v.judgeRefusal(cut)
		}
		if cut.MustServe == "" {
			continue
		}
		firstSettled := int64(never)
		for _, f := range v.fates {
			if f.sent > cut.From && f.acked < cut.To && f.Got.Outcome == "settled" {
				firstSettled = min(firstSettled, f.acked)
			}
		}
		wasRead := slices.ContainsFunc(v.byKind["read"], func(c *Call) bool {
			return c.HTTP == 200 && c.Sent > cut.From && c.Answered < cut.To
		})
		if v.require(firstSettled < cut.To && wasRead, resumesByItself, cut) {
			v.counts[fmt.Sprintf("period %d, %s: ms until a new transfer settled", i+1, cut.MustServe)] = int((firstSettled - cut.From) / 1e6)
		}
	}
}

func (v *Verdict) judgeUpkeep(cuts []Cut) {
	for _, c := range slices.Concat(v.byKind["transfer"], v.byKind["read"]) {
		if strings.Contains(c.Node, gone) {
			v.require(c.HTTP != 200, "machines: a replaced or removed machine serves nobody", c)
			if c.HTTP != 0 {
				v.counts["refusals by replaced or removed machines"]++
			}
		}
		for _, cut := range cuts {
			if cut.Out != "" && strings.HasPrefix(c.Node, cut.Out) && c.Sent > cut.From && c.Answered < cut.To {
				v.require(c.HTTP != 200, "upkeep: a drained or evicted node serves no calls", cut, c)
			}
		}
	}
	for _, c := range slices.Concat(v.byKind["verify"], v.byKind["restored verify"]) {
		v.counts["verifications: "+c.Got.Outcome]++
		v.require(c.Got.Outcome == "sound" || c.Got.Outcome == "incomplete", "verify: it reports no corruption in an intact cluster", c)
		if c.Label == "last" {
			v.require(c.Got.Outcome == "sound", "verify: it says sound once the faults have ended", c)
		}
	}
}
