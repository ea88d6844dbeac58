package main

// What the members do when the ledger changes, as docs/integration.md tells them to. Every request names the
// ledger that they have accepted, so the new one refuses all their traffic until they have sent the past again.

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
	// The driver writes to this file the ID of each new ledger, once it has sent everything again.
	ledgerFile = "ledger-id"
	// The members go back this much further than they are told to, which shows whether they were told the truth.
	resendMargin = int64(2 * time.Second)

	// No account has this number, and only a cancellation names it.
	cancellationAccount = nobodysAccount - 1

	oldestLedger = "00000000-0000-7000-8000-000000000001"
	newestLedger = "ffffffff-ffff-7fff-bfff-ffffffffffff"
)

// Order is a request that changes the ledger.
type Order struct {
	kind string
	who  int
	ask  Ask
}

// MemberBooks is what the members remember for the day when the ledger changes.
type MemberBooks struct {
	lock       sync.Mutex
	accepted   string
	orders     []*BookEntry
	byOrder    map[Order]*BookEntry
	lastAnswer int64
	statement  Call       // the next page of a statement that the accepted ledger began
	changes    chan *Call // the refusals that tell of a newer ledger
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

// reopen returns the orders that were not answered well before the given time, in the order in which they were
// first sent, and forgets their answers. It also returns the next page of a statement.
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

// unwanted chooses half of the trades that were not answered before the given time. It leaves out the smallest and the
// largest amounts, which belong to parts that cannot go on without their payments. Those that waited longest for an
// answer come first, because they are the likeliest to be unfinished in the new ledger.
func (b *MemberBooks) unwanted(since int64) (trades []BookEntry) {
	b.lock.Lock()
	defer b.lock.Unlock()
	isTaken := map[string]bool{}
	for _, entry := range slices.Backward(b.orders) { // A cancellation comes after the transfer that it cancels.
		isTrade := entry.kind == "transfer" && entry.ask.Amount >= 10 && entry.ask.Amount < baton
		if entry.ask.Credit == cancellationAccount {
			isTaken[entry.ask.ID] = true
		} else if isTrade && entry.answered >= since && !isTaken[entry.ask.ID] && rand.IntN(2) == 0 {
			trades, isTaken[entry.ask.ID] = append(trades, *entry), true
		}
	}
	slices.SortFunc(trades, func(x, y BookEntry) int { return cmp.Compare(y.answered-y.sent, x.answered-x.sent) })
	return trades
}

// cancel begins as soon as any node names the new ledger, so that it races with the attempts that the recovery left
// unfinished. The cancelled transfers are later sent again all the same, and must then be conflicts.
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
			if answer := d.insist(call, d.anyNode()); answer.HTTP == 409 {
				call.Kind, call.Ask = "lookup", Ask{ID: trade.ask.ID}
				d.insist(call, d.across(answer.Node))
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
			func() { time.Sleep(2 * time.Second) }, // Every call to the old ledger has then been answered or has timed out.
		)
		orders, statement := d.books.reopen(since)
		fmt.Fprintf(os.Stderr, "ledger %s may have lost: %s %s; sending %d orders again\n",
			refusal.Ledger, refusal.Got.Loss, refusal.Got.ResendSince, len(orders))
		d.survey(refusal.Ledger, orders)
		if statement.Named = refusal.Ledger; statement.Kind != "" {
			d.insist(statement, d.anyNode())
		}
		d.resend(refusal.Ledger, orders)
		d.books.accept(refusal.Ledger)
		check(os.WriteFile(filepath.Join(dir, ledgerFile), []byte(refusal.Ledger), 0o644))
	}
}

// survey records which of the orders the new ledger holds. It finds changes and cut-offs in the audit log.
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

// resend sends each order once the earlier ones for the same accounts or member have been answered.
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
			d.insist(order, d.anyNode())
			<-turns
			close(answered)
		})
	}
	all.Wait()
}

// nameAnotherLedger sends an order that must do nothing, and never sends it again. If it did take effect, the
// lookup, the balances, the feeds or the audit log would show something that the record cannot explain.
func (d *Driver) nameAnotherLedger(rich, sink Account) {
	order := d.payment(rich, sink, 1)
	if rand.IntN(4) == 0 {
		order = Call{Kind: "change", Ask: Ask{ID: d.newID(), Action: "fund", Account: sink.number, Amount: 1}}
	}
	order.Named = pick([]string{oldestLedger, newestLedger})
	d.send(order, d.anyNode())
	d.glance(lookup(operator, order.Ask.ID), d.anyNode())
}
