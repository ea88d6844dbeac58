package main

// The errors that are planted in a record of `payments-day`, `payments-promotion` or `iso20022`, each with the rule
// that must catch it.

import (
	"slices"
	"strings"
)

var dayPlantings = []Planting{
	{sealHasItsDay, func(p *EditedRecord) { // The seal has another period's hashes.
		p.edit("seal", func(c *Call) bool { return c.Ask.Through > 1 }).Ask.Through--
	}},
	{netIsBookedOnce, func(p *EditedRecord) {
		p.edit("booked", func(c *Call) bool { return c.Got.Balance != 0 }).Got.Balance *= 2
	}},
}

var promotionPlantings = append(slices.Clone(lostPaymentPlantings[:3]), Planting{savedBlockIsKept, func(p *EditedRecord) {
	p.editAll("read", func(c *Call) bool { return isLast(c) && c.Ask.Account >= firstSpare }, func(c *Call) { c.Got.Status = "open" })
}})

var messagePlantings = []Planting{
	{messageIsTaken, func(p *EditedRecord) { p.edit("message", status(200)).HTTP = 409 }},
	{statusIsFinal, func(p *EditedRecord) { p.edit("inbox", says("ACSC")).Got.Outcome = "RJCT" }},
	{messagePaysOnce, func(p *EditedRecord) {
		page := &p.edit("feed", func(c *Call) bool { return len(c.Got.Postings) > 0 }).Got
		page.Postings = append(page.Postings, page.Postings[0])
	}},
	{payeeGetsBytes, func(p *EditedRecord) {
		told := &p.edit("inbox", isMessage("inbox", "pacs.008")).Got
		told.Message = strings.Replace(told.Message, "ä", "a", 1)
	}},
}
