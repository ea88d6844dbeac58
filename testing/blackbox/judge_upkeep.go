package main

// Drains, evictions, machines that have gone, and `meridian verify`.

import (
	"slices"
	"strings"
)

func (v *Verdict) judgeUpkeep(cuts []Cut) {
	for _, c := range slices.Concat(v.byKind["transfer"], v.byKind["read"]) {
		if strings.Contains(c.Node, gone) {
			v.require(c.HTTP != 200, "machines: a replaced or removed machine serves nobody", c)
			if c.HTTP != 0 {
				v.counts["refusals by replaced or removed machines"]++
			}
		}
		for _, cut := range cuts {
			if cut.Out != "" && strings.HasPrefix(c.Node, cut.Out) && c.Sent > cut.From && c.Answered < cut.To {
				v.require(c.HTTP != 200, "upkeep: a drained or evicted node serves no calls", cut, c)
			}
		}
	}
	for _, c := range slices.Concat(v.byKind["verify"], v.byKind["restored verify"]) {
		v.counts["verifications: "+c.Got.Outcome]++
		v.require(c.Got.Outcome == "sound" || c.Got.Outcome == "incomplete", "verify: it reports no corruption in an intact cluster", c)
		if c.Label == "last" {
			v.require(c.Got.Outcome == "sound", "verify: it says sound once the faults have ended", c)
		}
	}
}
