package main

// Drains, evictions, machines that have gone, and `meridian verify`.

import (
	"slices"
	"strings"
)

func (v *Verdict) judgeUpkeep(cuts []Cut) {
	for _, c := range slices.Concat(v.byKind["transfer"], v.byKind["read"]) {
		if strings.Contains(c.Node, gone) {
			v.require(c.HTTP != 200, "machines: one that has gone serves nobody", c)
			if c.HTTP != 0 {
				v.counts["refusals by machines that have gone"]++
			}
		}
		for _, cut := range cuts {
			if cut.Out != "" && strings.HasPrefix(c.Node, cut.Out) && c.Sent > cut.From && c.Answered < cut.To {
				v.require(c.HTTP != 200, "upkeep: what is drained or evicted takes no calls", cut, c)
			}
		}
	}
	for _, c := range slices.Concat(v.byKind["verify"], v.byKind["restored verify"]) {
		v.counts["verifications: "+c.Got.Outcome]++
		v.require(c.Got.Outcome == "sound" || c.Got.Outcome == "incomplete", "verify: it finds no fault in a sound cluster", c)
		if c.Label == "last" {
			v.require(c.Got.Outcome == "sound", "verify: a calm cluster is proved sound", c)
		}
	}
}
