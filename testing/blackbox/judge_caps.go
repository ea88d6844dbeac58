package main

// The rules on net debit caps and stopped debits, which apply to the steps of payments.

import (
	"cmp"
	"slices"
)

const (
	capIsKept        = "P14: no payment, hold or return leaves its member past its cap"
	capDeclineIsTrue = "P14: no step is declined for headroom that its member certainly had"
	stopIsKept       = "P15: no payment, hold or return succeeds while its member's debits are stopped"
	stopDeclineFits  = "P15: only a stopped member's payment, hold or return is declined for a stop"
)

const noCap = 1 << 62

// Controls has what the operator has set for one member.
type Controls struct {
	limit     Timeline[int64]
	isStopped Timeline[bool]
}

// gatherControls returns nothing if the record has no such change.
func (v *Verdict) gatherControls() map[int]*Controls {
	changes := map[string]*Fate{}
	for _, c := range v.byKind["change"] {
		if slices.Contains([]string{"set_cap", "clear_cap", "stop_debits", "resume_debits"}, c.Ask.Action) {
			f := cmp.Or(changes[c.Ask.ID], &Fate{c, never, never})
			if f.sent, changes[c.Ask.ID] = min(f.sent, c.Sent), f; c.final() {
				v.require(c.Got.Outcome == "done", "change: its outcome is justified", c)
				f.acked = min(f.acked, c.Answered)
			}
		}
	}
	if len(changes) == 0 {
		return nil
	}
	all := map[int]*Controls{}
	for _, member := range sceneMembers {
		all[member] = &Controls{}
		all[member].limit.set(0, 0, noCap)
		all[member].isStopped.set(0, 0, false)
	}
	for _, f := range changes {
		switch it := all[f.Ask.Member]; f.Ask.Action {
		case "set_cap":
			it.limit.set(f.sent, f.acked, f.Ask.Limit)
		case "clear_cap":
			it.limit.set(f.sent, f.acked, noCap)
		default:
			it.isStopped.set(f.sent, f.acked, f.Ask.Action == "stop_debits")
		}
	}
	return all
}

func (s *TakenStep) payer() int { return callerFor(s.legs()[0].Debit) }

// outgoing returns how much headroom a step needs.
func (s *TakenStep) outgoing() (sum int64) {
	for _, leg := range s.legs() {
		if s.Number != 1 && (s.Kind == "hold" || callerFor(leg.Credit) != s.payer()) {
			sum += leg.Amount
		}
	}
	return sum
}

func (v *Verdict) judgeCaps() {
	if v.controls == nil {
		return
	}
	steps := v.takenSteps()
	v.gains = Purses{} // Their available funds are the negated net debits, because they lack the openings.
	for _, member := range sceneMembers {
		v.gains[uint64(member)] = &Purse{}
	}
	type moment struct {
		member int
		time   int64
	}
	together := map[moment][]*TakenStep{}
	for _, s := range steps {
		v.gains.add(s.changes(), 0, s.sent, s.acked, millis(s.Time))
		if it := (moment{s.payer(), millis(s.Time)}); s.succeeded() && s.outgoing() > 0 {
			together[it] = append(together[it], s)
		}
	}
	// After the last debit with some settlement time, the rest of that time's steps can only have added headroom.
	for it, debits := range together {
		highest := int64(0)
		for _, s := range debits {
			highest = max(highest, slices.Max(v.controls[it.member].limit.during(s.sent, s.acked)))
		}
		left := highest + v.gains[uint64(it.member)].byTime.before(it.time+1).Int64()
		v.require(left >= 0, capIsKept, left, "is left after", debits)
	}
	for _, s := range steps {
		stops := v.controls[s.payer()].isStopped.during(s.sent, s.acked)
		if s.Reason == "cap_exceeded" {
			v.require(s.outgoing() > max(0, v.certainHeadroom(s)), capDeclineIsTrue, "it had", v.certainHeadroom(s), "for", s)
		} else if s.Reason == "debits_stopped" {
			v.require(s.Number != 1 && slices.Contains(stops, true), stopDeclineFits, s)
		} else if s.succeeded() && s.Number != 1 {
			v.require(slices.Contains(stops, false), stopIsKept, s)
		}
	}
}

func (v *Verdict) certainHeadroom(s *TakenStep) int64 {
	lowest := slices.Min(v.controls[s.payer()].limit.during(s.sent, s.acked))
	return lowest + v.gains[uint64(s.payer())].available.lowest(s.sent, s.acked)
}
