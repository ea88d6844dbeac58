package main

// The rule on feeds that are read again and again. Old retries, lookups and statements need no rule of their own.

const rereadsTheSame = "history: a feed that is read again has the same postings, without a gap"

func (v *Verdict) judgeRereadFeeds() {
	read := map[int]map[uint64]int{} // for each member, how many of each account's postings since it began again
	for _, page := range v.byKind[reread+" feed"] {
		if !v.permitted(page, true) {
			continue
		}
		if page.Ask.Cursor == "" {
			read[page.Who] = map[uint64]int{}
		}
		for _, p := range page.Got.Postings {
			book, place := v.books[p.Account], read[page.Who][p.Account]
			isNext := v.owns(page.Who, p.Account) && place < len(book.postings) && book.postings[place] == p
			v.require(isNext, rereadsTheSame, p, "is not the account's posting", place, "in", page)
			read[page.Who][p.Account]++
		}
	}
}
