package main

// The rules on lists of holds, seals and settlements, and on what a standby has saved.

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
)

const (
	holdsAreListed   = "holds: a list has each hold that was open throughout once for each account, and none that was not open"
	sealHasItsDay    = "seal: a member's hash is that of its postings in the period"
	netIsBookedOnce  = "settlement: each member's net for each cut-off is booked exactly once"
	savedBlockIsKept = "standby: a block whose answer said saved_at_standby is in force after a promotion"
)

// shares returns what a hold would take from each account, or give to each.
func (s *TakenStep) shares(side string) map[uint64]int64 {
	shares := map[uint64]int64{}
	for _, leg := range s.legs() {
		shares[map[string]uint64{"payer": leg.Debit, "payee": leg.Credit}[side]] += leg.Amount
	}
	return shares
}

// judgeListsOfHolds allows a hold's expiry to have come at any time since it was due, as placeSteps does.
func (v *Verdict) judgeListsOfHolds() {
	holds := slices.DeleteFunc(v.takenSteps(), func(s *TakenStep) bool { return s.Outcome != "held" })
	for _, c := range v.byKind["holds"] {
		if !c.final() || !v.require(c.HTTP == 200, "access: an owner is served", c) {
			continue
		}
		listed := map[OpenHold]int{}
		for _, it := range c.Details.Holds {
			listed[it]++
		}
		for _, s := range holds {
			end := cmp.Or(s.of.step(1), &TakenStep{sent: never, acked: never})
			if s.sent > c.Answered || end.acked < c.Sent {
				continue
			}
			for account, amount := range s.shares(c.Ask.Action) {
				if it := (OpenHold{s.of.ask.ID, account, amount}); callerFor(account) == c.Ask.Member {
					wasOpenThroughout := s.acked < c.Sent && end.sent > c.Answered
					v.require(listed[it] == 1 || !wasOpenThroughout, holdsAreListed, it, "comes", listed[it], "times in", c)
					delete(listed, it)
				}
			}
		}
		v.require(len(listed) == 0, holdsAreListed, listed, "were not open during", c)
	}
}

// A Chain is a hash as docs/settlement.md defines it.
type Chain [32]byte

func (c Chain) with(item ...any) Chain {
	text := bytes.NewBuffer(c[:])
	encoder := json.NewEncoder(text)
	encoder.SetEscapeHTML(false)
	check(encoder.Encode(item))
	return sha256.Sum256(bytes.TrimSuffix(text.Bytes(), []byte("\n")))
}

func (c Chain) String() string { return hex.EncodeToString(c[:]) }

func orNull(text string) any { return map[bool]any{true: text}[text != ""] }

func (v *Verdict) judgeSeals() {
	if len(v.byKind["seal"]) == 0 {
		return
	}
	periods := map[int]map[uint64]Chain{}
	for _, page := range v.byKind["feed"] {
		if page.Label != "afterwards" {
			continue
		}
		for _, it := range page.Got.Postings {
			if periods[it.Cutoff] == nil {
				periods[it.Cutoff] = map[uint64]Chain{}
			}
			periods[it.Cutoff][it.Account] = periods[it.Cutoff][it.Account].with(
				it.Transfer, it.Step, it.Leg, fmt.Sprint(it.Amount), fmt.Sprint(it.Balance), fmt.Sprint(it.Counterparty), it.Time,
				orNull(it.Reference), orNull(it.ReturnID), orNull(it.Code))
		}
	}
	for _, c := range v.byKind["seal"] {
		var seal struct{ Members map[int]string }
		json.Unmarshal([]byte(c.Ask.Body), &seal)
		due, accounts := map[int]Chain{}, periods[c.Ask.Through]
		for _, account := range slices.Sorted(maps.Keys(accounts)) {
			due[callerFor(account)] = due[callerFor(account)].with(fmt.Sprint(account), accounts[account].String())
		}
		for _, member := range sceneMembers {
			v.require(seal.Members[member] == due[member].String(), sealHasItsDay, "member", member, "is due", due[member], "in", c)
		}
	}
}

func (v *Verdict) judgeSettlements() {
	totals := map[int][]Totals{}
	for _, c := range v.byKind["cutoff"] {
		if c.HTTP == 200 {
			totals[c.Got.Cutoff] = c.Details.Totals
		}
	}
	for _, c := range v.byKind["booked"] {
		var due int64
		for number := c.Ask.After + 1; number <= c.Ask.Through; number++ {
			for _, it := range totals[number] {
				if it.Member == c.Ask.Member {
					due += it.Debits - it.Credits
				}
			}
		}
		v.require(c.Got.Balance == due, netIsBookedOnce, due, "is due in", c)
	}
}

// judgeSavedBlocks is given the whole record, with the answers that a promotion may have lost.
func (v *Verdict) judgeSavedBlocks(calls []*Call) {
	saved := map[uint64]*Call{}
	for _, c := range calls {
		if c.Got.SavedAtStandby && c.Ask.Account >= firstSpare {
			saved[c.Ask.Account] = c
		} else if block := saved[c.Ask.Account]; block != nil && c.Kind == "read" && isLast(c) {
			v.require(c.Got.Status == "blocked", savedBlockIsKept, block, c)
		}
	}
}
