package main

// The errors that are planted in a record of a long history, each with the rule that must catch it.

var historyPlantings = []Planting{
	// A store that does not answer is taken to say that an ID is unused.
	{"lookup: it finds all that was acknowledged", func(p *EditedRecord) { p.edit("lookup", isOld).HTTP = 404 }},
	{"P1: an acknowledged request is never executed again", func(p *EditedRecord) { p.edit("transfer", isOld).Got.Replayed = false }},
	// A page that is cut short skips a posting.
	{"statement: a period between cut-offs matches the feed exactly", func(p *EditedRecord) {
		page := &p.edit("statement", func(c *Call) bool { return isOld(c) && isPeriod(c) }).Got
		page.Postings = page.Postings[1:]
	}},
	{rereadsTheSame, func(p *EditedRecord) {
		page := &p.edit(reread+" feed", func(c *Call) bool { return len(c.Got.Postings) == c.Ask.PageSize }).Got
		page.Postings = page.Postings[1:]
	}},
}

func isOld(c *Call) bool { return c.Label == old && c.HTTP == 200 }
