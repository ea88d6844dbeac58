package main

import (
	"strings"
	"testing"
)

func TestAnErrorWithNoPlaceInTheRecordIsReported(t *testing.T) {
	planting := Planting{keepsWhatItPromised, func(p *EditedRecord) { p.edit("survey log", logsAnOrder) }}
	err := planting.plantIn(&EditedRecord{calls: []*Call{{Kind: "read"}}})
	if err == nil || !strings.Contains(err.Error(), keepsWhatItPromised) || !strings.Contains(err.Error(), "survey log") {
		t.Errorf("%v does not name the rule and the missing call", err)
	}
}

// A planted error can take away the outcome of an ID about which a restored cluster was asked.
func TestARestoredIDWithNoOutcomeBreaksARule(t *testing.T) {
	for _, kind := range []string{"lookup", "transfer"} {
		v := newVerdict()
		v.byKind["backup"] = []*Call{{Kind: "backup", Backup: 1}}
		v.byKind["restored restore"] = []*Call{{Backup: 1, Got: Got{Outcome: "done"}}}
		v.byKind["restored "+kind] = []*Call{{Kind: kind, Backup: 1, HTTP: 200, Ask: fromHot()}}
		v.judgeRestoredTimes(nil)
		if v.judgeRestores(); v.misses[keepsOutcome] != 1 {
			t.Errorf("a restored %s of an unknown ID broke %v", kind, v.misses)
		}
	}
}
