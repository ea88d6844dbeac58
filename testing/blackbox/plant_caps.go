package main

// The errors that are planted in a record of `payments-caps`, each with the rule that must catch it.

import "slices"

var capPlantings = []Planting{
	{capIsKept, func(p *EditedRecord) { // A payment settles although no cap that may have been in force had room for it.
		p.editStep(func(s *TakenStep) bool {
			highest := slices.Max(p.clean.controls[s.payer()].limit.during(s.sent, s.acked))
			left := highest + p.clean.gains[uint64(s.payer())].byTime.before(millis(s.Time)+1).Int64()
			return is("pay", "cap_exceeded")(s) && s.outgoing() > left
		}, conclude("settled", ""))
	}},
	{capDeclineIsTrue, func(p *EditedRecord) {
		p.editStep(func(s *TakenStep) bool {
			headroom := p.clean.certainHeadroom(s)
			return is("pay", "settled")(s) && s.outgoing() > 0 && headroom >= 0 && headroom < noCap/2
		}, conclude("declined", "cap_exceeded"))
	}},
	{capDeclineIsTrue, func(p *EditedRecord) { p.editStep(is("post", "settled"), conclude("declined", "cap_exceeded")) }},
	{stopIsKept, func(p *EditedRecord) {
		p.editStep(func(s *TakenStep) bool {
			return s.Kind == "pay" && !slices.Contains(p.clean.controls[s.payer()].isStopped.during(s.sent, s.acked), false)
		}, conclude("settled", ""))
	}},
	{stopDeclineFits, func(p *EditedRecord) {
		p.editStep(func(s *TakenStep) bool { return s.Kind == "pay" && s.payer() != stoppedMember }, conclude("declined", "debits_stopped"))
	}},
}

func conclude(outcome, reason string) func(*Step) {
	return func(it *Step) { it.Outcome, it.Reason = outcome, reason }
}
