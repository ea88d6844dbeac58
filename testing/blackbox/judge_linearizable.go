package main

// The linearizability check. The bounds in judge_money.go accept any balance between them, and would let two reads
// disagree about the order of two transfers. So Porcupine also searches for one order of each account's credits, debits
// and reads that explains every read. Whenever no call is in flight the balance is known exactly, so the history is
// split at those points to keep each search small.

import (
	"cmp"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"
)

const (
	linearizable = "P4: an account is linearizable"
	// A search's time and memory double with each concurrent call. One that times out has shown nothing, so it fails the
	// audit. The limit is far above the milliseconds that a search takes, so that a busy machine does not reach it.
	searchEnds    = "P4: every search for a linearization ends"
	searchTimeMax = 20 * time.Second
)

// accountFrom models an account with the given balance. A credit or a debit has its amount as the input, and a read has
// the balance as the output.
func accountFrom(balance int64) porcupine.Model {
	return porcupine.Model{
		Init: func() any { return balance },
		Step: func(balance, input, output any) (bool, any) {
			if amount, moves := input.(int64); moves {
				return true, balance.(int64) + amount
			}
			return output == balance, balance
		},
	}
}

func (v *Verdict) judgeLinearizability() *Verdict {
	histories := map[uint64][]porcupine.Operation{}
	add := func(account uint64, sent, answered int64, amount, balance any) {
		if v.books[account] != nil {
			operation := porcupine.Operation{Call: sent, Return: answered, Input: amount, Output: balance}
			histories[account] = append(histories[account], operation)
		}
	}
	for _, f := range v.fates {
		if f.took() && f.Ask.Amount > 0 {
			add(f.Ask.Debit, f.sent, f.acked, -f.Ask.Amount, nil)
			add(cmp.Or(f.Ask.Credit, f.Ask.Account), f.sent, f.acked, f.Ask.Amount, nil)
		}
	}
	for _, c := range v.byKind["read"] {
		if c.HTTP == 200 {
			add(c.Ask.Account, c.Sent, c.Answered, nil, c.Got.Balance)
		}
	}
	for account, history := range histories {
		v.judgeHistory(account, history)
	}
	return v
}

func (v *Verdict) judgeHistory(account uint64, history []porcupine.Operation) {
	slices.SortFunc(history, func(a, b porcupine.Operation) int { return cmp.Compare(a.Call, b.Call) })
	for balance := v.books[account].opening; len(history) > 0; {
		model, length, reads := accountFrom(balance), 0, 0
		for busyUntil := history[0].Call; length < len(history) && history[length].Call <= busyUntil; length++ {
			busyUntil = max(busyUntil, history[length].Return)
			if amount, moves := history[length].Input.(int64); moves {
				balance += amount
			} else {
				reads++
			}
		}
		stretch := history[:length]
		if history = history[length:]; reads == 0 {
			continue
		}
		began := time.Now()
		result := porcupine.CheckOperationsTimeout(model, stretch, searchTimeMax)
		v.noteHighest("most ms that a search took", int(time.Since(began).Milliseconds()))
		if !v.require(result != porcupine.Unknown, searchEnds, account, "has", len(stretch), "overlapping calls from", stretch[0].Call) {
			return
		}
		if v.require(result == porcupine.Ok, linearizable, account, "from", model.Init(), stretch) {
			v.counts["reads that Porcupine linearized"] += reads
		}
	}
}
