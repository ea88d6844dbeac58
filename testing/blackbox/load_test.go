package main

import "testing"

func TestOnlyAMissedPaceIsExcusedInTheBackgroundLoad(t *testing.T) {
	const (
		clean      = `{"violations":0,"missed":[],"failures":[]}`
		slow       = `{"violations":0,"missed":["9 transfers were due and only 1 were answered"],"failures":[]}`
		wrong      = `{"violations":1,"missed":["9 transfers were due and only 1 were answered"],"failures":[]}`
		unanswered = `{"violations":0,"missed":[],"failures":["8 requests were never answered"]}`
		failed     = `{"violations":0,"missed":[],"failures":["8 requests were never answered","nothing was recorded"]}`
		refused    = `{"reason":"could_not_run","message":"no node answers"}`
	)
	for _, it := range []struct {
		status                      int
		output                      string
		passes, passesAfterDisaster bool
	}{
		{0, clean, true, true},
		{1, slow, true, true},
		{1, unanswered, false, true},
		{1, clean, false, false},
		{1, wrong, false, false},
		{1, failed, false, false},
		{2, refused, false, false},
		{0, "{}", false, false},
		{0, "", false, false},
		{101, "", false, false},
		{-1, slow, false, false},
	} {
		bench := CommandResult{Status: it.status, Output: it.output}
		if wasAtWorstSlow(bench, false) != it.passes || wasAtWorstSlow(bench, true) != it.passesAfterDisaster {
			t.Errorf("%+v is misjudged", it)
		}
	}
}
