package main

// The rules on an upgrade, and on what the ledger's rules 2 add: a funding and a transfer never share an ID.

import (
	"slices"
)

const (
	sharesNoID         = "funding: of a funding and a transfer with one ID, exactly one is a conflict"
	decidesAsBefore    = "upgrade: until the switch, a funding does not use up its ID"
	needsEveryMachine  = "upgrade: the switch is refused while a machine is down"
	switchesAndIsShown = "upgrade: the switch succeeds once the faults have ended, and is in the audit log"
)

// isFromOlder reports whether the older program may have answered the call.
func (v *Verdict) isFromOlder(c *Call) bool {
	return slices.ContainsFunc(v.byKind["migrate"], func(stop *Call) bool { return c.Answered < stop.Answered })
}

// switchOfRules returns the times between which the newest rules came into force. Both are 0 if the ledger began with them.
func (v *Verdict) switchOfRules() (from, to int64) {
	if len(v.byKind["migrate"]) == 0 {
		return 0, 0
	}
	from, to = never, never
	for _, c := range v.byKind["upgrade"] {
		if c.Label != withoutAMachine {
			from = min(from, c.Sent)
		}
		if c.Got.Outcome == "done" {
			to = min(to, c.Answered)
		}
	}
	return from, to
}

func (v *Verdict) judgeUpgrade() {
	isSwitch := func(it Entry) bool { return it.Action == "upgrade" && it.Outcome == "done" }
	isLogged := slices.ContainsFunc(v.byKind["log"], func(page *Call) bool { return slices.ContainsFunc(page.Got.Entries, isSwitch) })
	for _, c := range v.byKind["upgrade"] {
		v.counts["switches of the rules, "+c.Label+": "+c.Got.Outcome]++
		switch c.Label {
		case withoutAMachine:
			v.require(c.Got.Outcome == "refused", needsEveryMachine, c)
		case "last":
			v.require(c.Got.Outcome == "done" && isLogged, switchesAndIsShown, c)
		}
	}
}

// twin returns the key of a funding that has a transfer's ID, and the reverse.
func (k key) twin() key { return key{!k.isTransfer, k.id} }

// judgeSharedIDs removes the attempts of each request that lost its ID to its twin. The other rules then fail if that
// request had any effect.
func (v *Verdict) judgeSharedIDs(attempts map[key][]*Call) {
	from, to := v.switchOfRules()
	for id, fundings := range attempts {
		transfers := attempts[id.twin()]
		if id.isTransfer || transfers == nil {
			continue
		}
		won, lost := 0, 0
		for it, calls := range map[key][]*Call{id: fundings, id.twin(): transfers} {
			if slices.ContainsFunc(calls, status(200)) {
				won++
			} else if i := slices.IndexFunc(calls, status(409)); i >= 0 {
				lost++
				v.require(calls[i].Answered >= from, decidesAsBefore, calls[i])
				v.counts["shared IDs: conflicts of a "+calls[i].Kind]++
				delete(attempts, it)
			}
		}
		if won == 2 && slices.ContainsFunc(fundings, func(c *Call) bool { return c.Sent < to }) {
			v.counts["shared IDs: both took effect, under rules 1"]++
		} else {
			v.require(won < 2 && lost < 2, sharesNoID, fundings, transfers)
		}
	}
}
