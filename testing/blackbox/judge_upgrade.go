package main

// The rules on an upgrade, and on what the ledger's rules 2 add: a funding and a transfer never share an ID.

import (
	"slices"
)

const (
	sharesNoID         = "funding: of a funding and a transfer with one ID, exactly one is a conflict"
	switchesAndIsShown = "upgrade: the ledger switches by itself, and that is in the audit log"
)

// isFromOlder reports whether the older program may have answered the call.
func (v *Verdict) isFromOlder(c *Call) bool {
	return slices.ContainsFunc(v.byKind["migrate"], func(stop *Call) bool { return c.Answered < stop.Answered })
}

// switchOfRules returns a time from which only the new program has answered, or 0 if the ledger began with it.
func (v *Verdict) switchOfRules() (from int64) {
	for _, stop := range v.byKind["migrate"] {
		from = stop.Answered
	}
	return from
}

func (v *Verdict) judgeUpgrade() {
	isSwitch := func(it Entry) bool {
		return it.Action == "upgrade" && it.Outcome == "done" && it.Operator == "meridian"
	}
	isLogged := slices.ContainsFunc(v.byKind["log"], func(page *Call) bool { return slices.ContainsFunc(page.Got.Entries, isSwitch) })
	for _, c := range v.byKind["upgrade"] {
		v.require(c.Got.Outcome == "done" && isLogged, switchesAndIsShown, c)
	}
}

// twin returns the key of a funding that has a transfer's ID, and the reverse.
func (k key) twin() key { return key{!k.isTransfer, k.id} }

// judgeSharedIDs removes the attempts of each request that lost its ID to its twin. The other rules then fail if that
// request had any effect.
func (v *Verdict) judgeSharedIDs(attempts map[key][]*Call) {
	switched := v.switchOfRules()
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
				v.counts["shared IDs: conflicts of a "+calls[i].Kind]++
				delete(attempts, it)
			}
		}
		if won == 2 && slices.ContainsFunc(fundings, func(c *Call) bool { return c.Sent < switched }) {
			v.counts["shared IDs: both took effect, under rules 1"]++
		} else {
			v.require(won < 2 && lost < 2, sharesNoID, fundings, transfers)
		}
	}
}
