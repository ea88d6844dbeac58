package main

// The errors that are planted in a record of an upgrade, each with the rule that must catch it.

import "slices"

var upgradePlantings = []Planting{
	{switchesAndIsShown, func(p *EditedRecord) { p.edit("upgrade", isAny).Got.Outcome = "refused" }},
	{switchesAndIsShown, func(p *EditedRecord) {
		p.editAll("log", isAny, func(c *Call) { c.Got.Entries = nil })
	}},
	// What is excused in the older program, and under its rules, is not excused afterwards.
	{sharesNoID, func(p *EditedRecord) { p.edit("change", p.conflictsAfterTheSwitch).HTTP = 200 }},
	{hidesDeclines, (*EditedRecord).showADeclineToItsPayee},
	{showsThePreviousBalance, func(p *EditedRecord) { p.edit("cutoff", p.followsAKnownCutoff).Got.Positions[0].Previous = "" }},
	// The migration forgets an ID.
	{"P1: an acknowledged request is never executed again", func(p *EditedRecord) {
		p.edit("transfer", func(c *Call) bool {
			return p.isRepeat(c) && p.clean.isFromOlder(p.fate(c).Call) && !p.clean.isFromOlder(c)
		}).Got.Replayed = false
	}},
}

func isLabelled(label string) func(*Call) bool { return func(c *Call) bool { return c.Label == label } }

// conflictsAfterTheSwitch reports whether a funding lost its ID, and was first sent after the migration.
func (p *EditedRecord) conflictsAfterTheSwitch(c *Call) bool {
	done := p.clean.switchOfRules()
	return c.HTTP == 409 && !slices.ContainsFunc(p.clean.byKind["change"], func(it *Call) bool { return it.Ask.ID == c.Ask.ID && it.Sent < done })
}
