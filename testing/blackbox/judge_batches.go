package main

// The rules on the batches of drive_batches.go.

import (
	"slices"
	"strings"
)

const (
	actsOneAfterAnother = "batch: ordered transfers have the outcomes of being sent one after another"
	isPostedInOrder     = "batch: ordered transfers of one account are posted in order"
	firstUseOfAnIDWins  = "batch: the first of two transfers with one ID gets it"
	isDecidedTogether   = "batch: a full payroll is decided in a few rounds"
	stopsAtAnUnopened   = "batch: an ordered one stops at a debit account that is not open"

	// A payroll that took one round for each transfer would have as many settlement times as transfers.
	payrollTimesMax = batchMax / 10
)

func isInSequence(id string) bool { return strings.HasPrefix(id, sequencePrefix) }

func (v *Verdict) judgeBatches() {
	for _, refusal := range v.byKind["batch"] {
		v.permitted(refusal, true)
	}
	for _, c := range v.byKind[pastTheStop+" transfer"] {
		if c.final() {
			v.require(c.HTTP == 403 && c.Got.Reason == "batch_stopped", stopsAtAnUnopened, c)
		}
	}
	v.judgeSequence()
	for _, book := range v.books {
		for i := 1; i < len(book.postings); i++ {
			if before, p := book.postings[i-1], book.postings[i]; isInSequence(p.Transfer) {
				v.require(before.Transfer < p.Transfer, isPostedInOrder, before, p)
			}
		}
	}
	v.judgePayrolls()
}

// judgeSequence executes the ordered transfers one after another, and compares each outcome with the ledger's.
func (v *Verdict) judgeSequence() {
	var sequence []*Fate
	for id, f := range v.fates {
		if isInSequence(id.id) {
			sequence = append(sequence, f)
		}
	}
	slices.SortFunc(sequence, func(a, b *Fate) int { return strings.Compare(a.Ask.ID, b.Ask.ID) })
	if v.isScenario {
		v.judgeTimesOfStreams(sequence)
	}
	moved := map[uint64]int64{}
	for _, f := range sequence {
		var reasons []string // If two reasons for a decline are true, the ledger may give either.
		if v.books[f.Ask.Credit] == nil {
			reasons = append(reasons, "unknown_account")
		}
		if debit := v.books[f.Ask.Debit]; debit.opening+moved[f.Ask.Debit]+debit.highestLimit() < f.Ask.Amount {
			reasons = append(reasons, "insufficient_funds")
		}
		if reasons == nil {
			reasons = []string{""}
			moved[f.Ask.Debit] -= f.Ask.Amount
			moved[f.Ask.Credit] += f.Ask.Amount
		}
		if f.acked != never {
			v.require(f.Ask.Amount%batchUnit == 0, firstUseOfAnIDWins, f)
			v.require(slices.Contains(reasons, f.Got.Reason), actsOneAfterAnother, f, "should have a reason in", reasons)
		}
	}
}

// judgePayrolls counts the settlement times in each answer that decided a whole payroll. The transfers of one batch are
// recorded with the same time of sending.
func (v *Verdict) judgePayrolls() {
	type payroll struct {
		sent  int64
		debit uint64
	}
	times := map[payroll][]string{}
	for _, c := range v.byKind["transfer"] {
		if c.Label == "batch" && c.HTTP == 200 && !c.Got.Replayed {
			it := payroll{c.Sent, c.Ask.Debit}
			times[it] = append(times[it], c.Got.Time)
		}
	}
	for it, all := range times {
		if len(all) == batchMax {
			slices.Sort(all)
			distinct := len(slices.Compact(all))
			v.noteHighest("most settlement times in one payroll", distinct)
			v.require(distinct <= payrollTimesMax, isDecidedTogether, "the payroll sent at", it.sent, "has", distinct, "times")
		}
	}
}
