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
