package main

// The background load, which is `meridian bench`.

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

const loadPasses = "the background load passes its own check"

// A disaster waits this long for the first answer to the ledger's bench.
const firstAnswerMax = 2 * time.Minute

// While its load runs, a bench prints a line each second, with the rate of final answers.
var benchWasAnswered = regexp.MustCompile(`(?m)^ *\d+ s +[1-9]\d* transfers/s`)

// Bench watches one run of `meridian bench`.
type Bench struct {
	printed  []byte
	answered func()
}

// Write receives the bench's standard error as it is printed.
func (b *Bench) Write(text []byte) (int, error) {
	if b.printed = append(b.printed, text...); benchWasAnswered.Match(b.printed) {
		b.printed = nil
		b.answered()
	}
	return len(text), nil
}

// awaitTheBench keeps a disaster from ending a ledger while its bench has no answer yet, which would fail the bench.
func (l *Lab) awaitTheBench(ledger string) {
	eventually(firstAnswerMax, func() bool {
		_, isUnderWay := l.benchesUnderWay.Load(ledger)
		return isUnderWay || !l.isLoading.Load()
	})
}

// wasAtWorstSlow reports whether a bench ran to its end, and found nothing wrong but its pace, which faults are bound to
// spoil. If a disaster has ended its ledger, its remaining requests cannot have been answered either.
func wasAtWorstSlow(bench CommandResult, ledgerHasEnded bool) bool {
	var report struct {
		Violations       *int
		Missed, Failures []string
	}
	if json.Unmarshal([]byte(bench.Output), &report) != nil || report.Violations == nil || *report.Violations > 0 {
		return false
	}
	isUnexpected := func(failure string) bool {
		return !ledgerHasEnded || !strings.HasSuffix(failure, " requests were never answered")
	}
	isExplained := bench.Status == 0 || bench.Status == 1 && len(report.Missed)+len(report.Failures) > 0
	return isExplained && !slices.ContainsFunc(report.Failures, isUnexpected)
}

// addLoad runs `meridian bench` once in each ledger, because a bench does not continue in a newer ledger. It returns
// whether every bench was at worst slow, and every history passed `meridian check`, which fails a history that has no
// final answer.
func (l *Lab) addLoad(dir string, until time.Time) bool {
	var runs sync.WaitGroup
	var hasFailed atomic.Bool
	l.isLoading.Store(true)
	defer l.isLoading.Store(false)
	for ledger := ""; time.Until(until) > time.Second; time.Sleep(200 * time.Millisecond) {
		present := readClusterFile(l.file()).ID
		accepted, _ := os.ReadFile(filepath.Join(dir, ledgerFile))
		if present == ledger || ledger != "" && string(accepted) != present {
			continue
		}
		ledger = present
		runs.Go(func() {
			name, left := filepath.Join(dir, "load-"+present), strconv.Itoa(int(time.Until(until).Round(time.Second).Seconds()))
			bench := Bench{answered: func() { l.benchesUnderWay.Store(present, true) }}
			defer bench.answered()
			result := meridianWatched(length()+2*grace, &bench, "bench", "--json", "--cluster", l.file(), "--accounts", "20000",
				"--rate", strconv.Itoa(*load), "--seconds", left, "--history", name+".history")
			disaster, hasEnded := l.ledgerEnds.Load(present)
			if !wasAtWorstSlow(result, hasEnded) {
				hasFailed.Store(true)
			}
			judging := meridian("check", name+".history")
			check(os.WriteFile(name+".txt", fmt.Appendln(nil, result, judging, "disaster:", disaster), 0o644))
			if judging.Status != 0 {
				hasFailed.Store(true)
			}
		})
	}
	runs.Wait()
	return !hasFailed.Load()
}
