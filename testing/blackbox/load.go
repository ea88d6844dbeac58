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

// A bench opens its accounts and its connections before it sends a transfer. It is allowed this long for that.
const benchSetupMax = int64(5 * time.Second)

// While its load runs, a bench prints a line each second that begins with the whole seconds since the load started.
var benchProgressLine = regexp.MustCompile(`(?m)^ *(\d+) s `)

// Bench holds the times of one run of `meridian bench`.
type Bench struct {
	launched int64
	// The load started at this time or earlier. It is `never` until the bench has printed a line of progress.
	loadStartedBy int64
}

// Write receives the bench's standard error as it is printed.
func (b *Bench) Write(text []byte) (int, error) {
	for _, line := range benchProgressLine.FindAllSubmatch(text, -1) {
		elapsed := time.Duration(must(strconv.Atoi(string(line[1])))) * time.Second
		b.loadStartedBy = min(b.loadStartedBy, now()-int64(elapsed))
	}
	return len(text), nil
}

// wasConnectingAt reports whether the bench had opened its accounts in time, but had not yet started its load, when the
// disaster struck. A bench that the nodes refuse does not qualify, because it starts its load without connections.
func (b *Bench) wasConnectingAt(disaster int64) bool {
	return disaster < b.launched+benchSetupMax && disaster < b.loadStartedBy && b.loadStartedBy != never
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
//
// One kind of history is excused: an empty one, from a bench that was still connecting when a disaster ended its
// ledger. A bench records unanswered requests too, so that bench sent no transfer and no read.
func (l *Lab) addLoad(dir string, until time.Time) bool {
	var runs sync.WaitGroup
	var hasFailed atomic.Bool
	for ledger := ""; time.Until(until) > time.Second; time.Sleep(200 * time.Millisecond) {
		present := readClusterFile(l.file()).ID
		accepted, _ := os.ReadFile(filepath.Join(dir, ledgerFile))
		if present == ledger || ledger != "" && string(accepted) != present {
			continue
		}
		ledger = present
		runs.Go(func() {
			name, left := filepath.Join(dir, "load-"+present), strconv.Itoa(int(time.Until(until).Round(time.Second).Seconds()))
			bench := Bench{launched: now(), loadStartedBy: never}
			result := meridianWatched(length()+2*grace, &bench, "bench", "--json", "--cluster", l.file(), "--accounts", "20000",
				"--rate", strconv.Itoa(*load), "--seconds", left, "--history", name+".history")
			disaster, hasEnded := l.ledgerEnds.Load(present)
			if !wasAtWorstSlow(result, hasEnded) {
				hasFailed.Store(true)
			}
			judging := meridian("check", name+".history")
			times := fmt.Sprintf("%+v, disaster: %v", bench, disaster)
			check(os.WriteFile(name+".txt", fmt.Appendln(nil, result, judging, times), 0o644))
			isEmpty := judging.Status == 2 && strings.Contains(judging.Stderr, "checking 0 events\n")
			if isEmpty && hasEnded && bench.wasConnectingAt(disaster.(int64)) {
				fmt.Fprintf(os.Stderr, "ledger %s had no background load: it ended while the bench was connecting\n", present)
			} else if judging.Status != 0 {
				hasFailed.Store(true)
			}
		})
	}
	runs.Wait()
	return !hasFailed.Load()
}
