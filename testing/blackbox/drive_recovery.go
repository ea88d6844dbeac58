package main

// What the members do when the ledger ID changes, following docs/integration.md. Every request names the ledger that
// the members have accepted. A new ledger therefore refuses their ordinary traffic until they have resent their recent
// requests and accepted it.

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"
)

const (
	// The driver writes the ID of each new ledger to this file, once it has resent everything.
	ledgerFile = "ledger-id"
	// The members resend from this much earlier than they are told to. That reveals whether the recovery lost something
	// that it had promised to keep.
	resendMargin = int64(2 * time.Second)

	// No account has this number. Only cancellations use it, as their credit account.
	cancellationAccount = nobodysAccount - 1

	oldestLedger = "00000000-0000-7000-8000-000000000001"
	newestLedger = "ffffffff-ffff-7fff-bfff-ffffffffffff"
)

// Order is a request that changes the ledger: a transfer, an account opening, an account change or a cut-off.
type Order struct {
	kind string
	who  int
	ask  Ask
}

// MemberBooks is what the members remember so that they can resend their requests if the ledger changes.
type MemberBooks struct {
	lock       sync.Mutex
	accepted   string
	orders     []*BookEntry
	byOrder    map[Order]*BookEntry
	lastAnswer int64
	statement  Call       // a request for the next page of a statement that was begun in the accepted ledger
	changes    chan *Call // the 412 answers that reveal a newer ledger
}

type BookEntry struct {
	Order
	sent, answered int64
}

func newMemberBooks(ledger string) *MemberBooks {
	return &MemberBooks{accepted: ledger, byOrder: map[Order]*BookEntry{}, changes: make(chan *Call, 1)}
}

func (b *MemberBooks) ledger() string {
	b.lock.Lock()
	defer b.lock.Unlock()
	return b.accepted
}

func (b *MemberBooks) accept(ledger string) {
	b.lock.Lock()
	defer b.lock.Unlock()
	b.accepted = ledger
}

func (c *Call) isOrder() bool {
	return c.Kind == "transfer" || c.Kind == "change" || c.Kind == "cutoff" || c.Kind == "open"
}

func (b *MemberBooks) enter(c *Call) {
	b.lock.Lock()
	defer b.lock.Unlock()
	switch {
	case c.Named == oldestLedger || c.Named == newestLedger:
	case c.HTTP == 412 && c.Named == b.accepted && c.Ledger > b.accepted:
		select {
		case b.changes <- c:
		default:
		}
	case c.isOrder():
		order := Order{c.Kind, c.Who, c.Ask}
		entry := b.byOrder[order]
		if entry == nil {
			entry = &BookEntry{order, c.Sent, never}
			b.byOrder[order], b.orders = entry, append(b.orders, entry)
		}
		if entry.sent = min(entry.sent, c.Sent); c.final() {
			entry.answered = min(entry.answered, c.Answered)
		}
		if c.HTTP == 200 && c.Label != cancellation {
			b.lastAnswer = max(b.lastAnswer, c.Answered)
		}
	case c.kind() == "statement" && c.Got.Next != "":
		b.statement = Call{Kind: c.Kind, Label: oldCursor, Who: c.Who, Ask: c.Ask}
		b.statement.Ask.Cursor = c.Got.Next
	}
}

// reopen returns the orders that must be resent, which are all except those that were answered well before the given
// time. It sorts them by when they were first sent, and marks them as unanswered. It also returns a request for the
// next page of an unfinished statement.
func (b *MemberBooks) reopen(since int64) (orders []Call, statement Call) {
	b.lock.Lock()
	defer b.lock.Unlock()
	slices.SortStableFunc(b.orders, func(x, y *BookEntry) int { return cmp.Compare(x.sent, y.sent) })
	for _, entry := range b.orders {
		if entry.answered >= min(since, b.lastAnswer)-resendMargin {
			orders, entry.answered = append(orders, Call{Kind: entry.kind, Who: entry.who, Ask: entry.ask}), never
		}
	}
	return orders, b.statement
}

// unwanted chooses the transfers to cancel: a random half of the trades that were not answered before the given time.
// It skips very small and very large amounts, which belong to other traffic that cannot continue without its payments.
// The trades that waited longest for an answer come first, because they are the most likely to be still in progress in
// the new ledger.
func (b *MemberBooks) unwanted(since int64) (trades []BookEntry) {
	b.lock.Lock()
	defer b.lock.Unlock()
	isTaken := map[string]bool{}
	for _, entry := range slices.Backward(b.orders) { // Backwards, so that a cancellation is seen before its transfer.
		isTrade := entry.kind == "transfer" && entry.ask.Amount >= 10 && entry.ask.Amount < ringAmount
		if entry.ask.Credit == cancellationAccount {
			isTaken[entry.ask.ID] = true
		} else if isTrade && entry.answered >= since && !isTaken[entry.ask.ID] && rand.IntN(2) == 0 {
			trades, isTaken[entry.ask.ID] = append(trades, *entry), true
		}
	}
	slices.SortFunc(trades, func(x, y BookEntry) int { return cmp.Compare(y.answered-y.sent, x.answered-x.sent) })
	return trades
}

// cancel uses up the IDs of the given trades. It starts as soon as any node names the new ledger, so that it races with
// the attempts that the recovery left in progress. The cancelled transfers are still resent later, and must then get
// conflicts.
func (d *Driver) cancel(ledger string, trades []BookEntry) {
	d.memory.Lock()
	accounts := slices.Clone(d.accounts)
	d.memory.Unlock()
	var all sync.WaitGroup
	turns := make(chan struct{}, 128)
	for _, trade := range trades {
		if trade.who > suspendedMember || !slices.Contains(accounts, Account{trade.ask.Debit, trade.who}) {
			continue
		}
		turns <- struct{}{}
		all.Go(func() {
			call := Call{Kind: "transfer", Label: cancellation, Who: trade.who, Named: ledger, Ask: trade.ask}
			call.Ask.Credit = cancellationAccount
			if answer := d.retryUntilFinal(call, d.anyNode()); answer.HTTP == 409 {
				call.Kind, call.Ask = "lookup", Ask{ID: trade.ask.ID}
				d.retryUntilFinal(call, d.across(answer.Node))
			}
			<-turns
		})
	}
	all.Wait()
}

func (d *Driver) followLedgers(dir string) {
	for refusal := range d.books.changes {
		if refusal.Named != d.books.ledger() {
			continue
		}
		since := riskBegins(refusal.Got.Loss, refusal.Got.ResendSince)
		together(
			func() { d.cancel(refusal.Ledger, d.books.unwanted(since)) },
			func() { time.Sleep(2 * time.Second) }, // After this, every call to the old ledger has ended.
		)
		orders, statement := d.books.reopen(since)
		fmt.Fprintf(os.Stderr, "ledger %s may have lost: %s %s; resending %d requests\n",
			refusal.Ledger, refusal.Got.Loss, refusal.Got.ResendSince, len(orders))
		d.survey(refusal.Ledger, orders)
		if statement.Named = refusal.Ledger; statement.Kind != "" {
			d.retryUntilFinal(statement, d.anyNode())
		}
		d.resend(refusal.Ledger, orders)
		d.books.accept(refusal.Ledger)
		check(os.WriteFile(filepath.Join(dir, ledgerFile), []byte(refusal.Ledger), 0o644))
	}
}

// survey records which of the orders the new ledger has. It looks up transfers, reads accounts, and finds changes and
// cut-offs in the audit log.
func (d *Driver) survey(ledger string, orders []Call) {
	var questions []Call
	for _, order := range orders {
		switch order.Kind {
		case "transfer":
			questions = append(questions, lookup(operator, order.Ask.ID))
		case "open":
			questions = append(questions, read(Account{order.Ask.Account, operator}))
		}
	}
	d.each(questions, func(question Call) Call {
		question.Label, question.Named = survey, ledger
		return question
	})
	d.readAuditLog(Call{Kind: "log", Label: survey, Named: ledger})
}

// resend sends each order again, once all earlier orders for the same accounts or member have been answered.
func (d *Driver) resend(ledger string, orders []Call) {
	var all sync.WaitGroup
	latest, turns := map[uint64]chan struct{}{}, make(chan struct{}, 64)
	for _, order := range orders {
		var earlier []chan struct{}
		answered := make(chan struct{})
		for _, subject := range []uint64{order.Ask.Debit, order.Ask.Credit, order.Ask.Account, uint64(order.Ask.Member)} {
			if before := latest[subject]; subject != 0 && before != answered {
				if latest[subject] = answered; before != nil {
					earlier = append(earlier, before)
				}
			}
		}
		all.Go(func() {
			for _, before := range earlier {
				<-before
			}
			turns <- struct{}{}
			order.Named = ledger
			d.retryUntilFinal(order, d.anyNode())
			<-turns
			close(answered)
		})
	}
	all.Wait()
}

// nameAnotherLedger sends an order with a wrong ledger ID, and never resends it. If the order took effect anyway, the
// lookup, the balances, the feeds or the audit log would show something that the record cannot explain.
func (d *Driver) nameAnotherLedger(rich, sink Account) {
	order := d.payment(rich, sink, 1)
	if rand.IntN(4) == 0 {
		order = Call{Kind: "change", Ask: Ask{ID: d.newID(), Action: "fund", Account: sink.number, Amount: 1}}
	}
	order.Named = pick([]string{oldestLedger, newestLedger})
	d.send(order, d.anyNode())
	d.tryOnce(lookup(operator, order.Ask.ID), d.anyNode())
}
