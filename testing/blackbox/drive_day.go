package main

// The end of a day: cut-offs are sealed while the payments go on, and are then settled.

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"
)

const (
	settlementAccount = firstLoner + 2 // each member's, which no payment touches
	bookedCutoffs     = 20
	sealsHold         = "seal: `seal check` accepts the chain of every seal"
)

var dayTraffic = func() Traffic {
	traffic := paymentTraffic
	traffic.start, traffic.accounts = (*Scene).startTheDay, paymentAccounts()
	for _, member := range sceneMembers {
		traffic.accounts = append(traffic.accounts, Ask{Account: uint64(member)*span + settlementAccount, Member: member, Limit: 1 << 40})
	}
	return traffic
}()

func (d *Scene) startTheDay() {
	d.newPayments()
	var seals []string
	d.every(200, 1, func() {
		number, folder := len(seals)+1, filepath.Join(*dir, "seals")
		if meridianWithin(failoverWithin, "seal", "make", fmt.Sprint(number), "--dir", folder, "--cluster", d.file()).Status == 0 {
			seals = append(seals, filepath.Join(folder, fmt.Sprint(number, ".json")))
			d.client.note(&Call{Kind: "seal", Ask: Ask{Through: number, Body: string(must(os.ReadFile(seals[number-1])))}})
		}
	})
	d.afterFinalReads = func() {
		if d.require(len(seals) > 1, sealsHold, "fewer than two were made") {
			last, signer := len(seals)-1, beside(d.file(), readClusterFile(d.file()).Operator.Cert)
			result := d.command(slices.Concat([]string{"seal", "check", seals[last], "--signer", signer, "--previous"}, seals[:last])...)
			d.require(result.Status == 0, sealsHold, result)
		}
		d.play((*Scene).settle)
	}
}

// settle books the last cut-offs, amid faults and payments that are no longer recorded. Each is booked by two commands
// at once, which are killed at random moments, and then by a third. It records what the settlement accounts have then.
func (d *Scene) settle() {
	directory, rows := filepath.Join(*dir, "banks.csv"), "member,agent,iban,account\n"
	for _, member := range sceneMembers {
		rows += fmt.Sprintf("%d,%d,,%d\n", member, member, uint64(member)*span+settlementAccount)
	}
	check(os.WriteFile(directory, []byte(rows), 0o644))
	through := int(d.client.lastCutoff.Load())
	after := max(0, through-bookedCutoffs)
	book := func(number int, limit time.Duration) int {
		return meridianWithin(limit, "settlement", "book", fmt.Sprint(number), "--directory", directory, "--cluster", d.file()).Status
	}
	var isBooked atomic.Bool
	together(
		func() {
			defer isBooked.Store(true)
			for number := after + 1; number <= through; number++ {
				doomed := func() { book(number, pick([]time.Duration{30, 60, 100, 200, 1000})*time.Millisecond) }
				together(doomed, doomed)
				eventually(recoveryMax, func() bool { return book(number, recoveryMax) == 0 })
			}
		},
		func() {
			for ; !isBooked.Load(); sleep(5) {
				d.client.exchange(transferCalls("", []Ask{fromHot()})[0], d.client.anyNode())
			}
		},
		func() {
			for faults := slices.Concat(d.faultsOfOneNode()[:3], d.faultsOfSites(false)[:2]); !isBooked.Load(); {
				if leader, isNormal := d.leader(); isNormal {
					oneOf(d, faults...)(leader)
				}
			}
		},
	)
	d.repair()
	for _, member := range sceneMembers {
		d.persist(d.client.anyNode(), func(node string) bool {
			seen := d.client.exchange(balanceOf(uint64(member)*span+settlementAccount), node)
			if seen.HTTP == 200 {
				d.client.note(&Call{Kind: "booked", Ask: Ask{Member: member, After: after, Through: through}, Got: seen.Got})
			}
			return seen.HTTP == 200
		})
	}
}
