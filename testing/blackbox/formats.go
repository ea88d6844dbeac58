package main

// The answers that are not a single JSON object: a statement as CSV, and a feed as server-sent events. Both are
// recorded in the same form as their JSON equivalents, so that the same rules apply to them.

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"time"
)

// An idle stream sends a page every second, so a stream that is silent for this long is taken to be dead.
const silenceMax = 3 * time.Second

func decode(header http.Header, text []byte, got *Got) error {
	if header.Get("Content-Type") != "text/csv" {
		return json.Unmarshal(text, got)
	}
	rows, err := csv.NewReader(bytes.NewReader(text)).ReadAll()
	if err != nil || len(rows) == 0 || strings.Join(rows[0], " ") != "transfer account amount balance cutoff funding counterparty time" {
		return cmp.Or(err, errors.New("the CSV has other columns"))
	}
	for _, row := range rows[1:] {
		var p Posting
		row[6] = cmp.Or(row[6], "0")
		_, err := fmt.Sscan(strings.Join(row, " "), &p.Transfer, &p.Account, &p.Amount, &p.Balance, &p.Cutoff, &p.Funding, &p.Counterparty, &p.Time)
		if got.Postings = append(got.Postings, p); err != nil {
			return err
		}
	}
	if got.Next = header.Get("Meridian-Next"); got.Next == "" {
		_, err = fmt.Sscan(header.Get("Meridian-Opening-Balance"), &got.Opening)
	}
	return err
}

// listen follows a feed as a stream, until the feed is complete through the final cut-off. It resumes at the other site
// from the last event's ID whenever the stream ends or falls silent, and also at random times.
func (d *Driver) listen(member int, hasGivenUp func() bool) {
	call, isComplete := Call{Kind: "feed", Label: "stream", Who: member, Ask: Ask{Member: member, PageSize: 1000}}, false
	for node := d.anyNode(); !isComplete && !hasGivenUp(); node = d.across(node) {
		leaveAt := time.Now().Add(rand.N(8 * time.Second))
		if call.Named = d.ledger(); d.hasDetails {
			call.Details = &Details{}
		}
		stream(d.callers[member].Transport, d.address(node), call, func(page *Call) bool {
			page.Node = node
			if d.note(page); page.HTTP == 200 {
				last := int(d.lastCutoff.Load())
				call.Ask.Cursor, isComplete = page.Got.Next, last > 0 && page.Got.CompleteThrough >= last
			} else if page.Got.Reason == "cursor_lost" {
				call.Ask.Cursor = ""
				return false
			}
			return !isComplete && time.Now().Before(leaveAt)
		})
		time.Sleep(20 * time.Millisecond)
	}
}

// stream passes each event, or the error response, to `handle`. It stops when `handle` returns false or the stream ends.
func stream(transport http.RoundTripper, address string, call Call, handle func(*Call) bool) {
	life, end := context.WithCancel(context.Background())
	defer end()
	silence := time.AfterFunc(silenceMax, end)
	url := fmt.Sprintf("https://%s/v1/members/%d/feed", address, call.Ask.Member)
	request := must(http.NewRequestWithContext(life, http.MethodGet, url, nil))
	request.Header = http.Header{"Accept": {"text/event-stream"}, "Last-Event-Id": {call.Ask.Cursor}}
	if call.Named != "" {
		request.Header.Set(ledgerHeader, call.Named)
	}
	call.Sent = now()
	response, err := transport.RoundTrip(request)
	if err != nil {
		return
	}
	defer response.Body.Close()
	call.HTTP, call.RetryAfter = response.StatusCode, response.Header.Get("Retry-After")
	call.Ledger = response.Header.Get(ledgerHeader)
	if call.HTTP != 200 {
		if call.Answered = now(); json.NewDecoder(response.Body).Decode(&call.Got) == nil {
			handle(&call)
		}
		return
	}
	for lines := bufio.NewReader(response.Body); silence.Reset(silenceMax); {
		event, page := readEvent(lines), call
		if event == nil {
			return
		}
		page.Answered = now()
		if err := json.Unmarshal([]byte(event["data"]), &page.Got); err != nil || event["id"] != page.Got.Next {
			page.Unreadable = fmt.Sprintf("%v: %.200v", err, event)
		}
		if call.Details != nil {
			page.decodeDetails([]byte(event["data"]))
		}
		if event["event"] == "problem" { // An event has no HTTP status, so one is derived from its reason.
			page.HTTP = cmp.Or(map[string]int{"cursor_lost": 409, "invalid_cursor": 400, "forbidden": 403}[page.Got.Reason], 503)
		}
		if !handle(&page) {
			return
		}
	}
}

// readEvent returns nil if the stream ends before the event is complete.
func readEvent(lines *bufio.Reader) map[string]string {
	for event := map[string]string{}; ; {
		line, err := lines.ReadString('\n')
		if err != nil {
			return nil
		}
		if line == "\n" {
			return event
		}
		name, value, _ := strings.Cut(line, ":")
		event[name] = strings.TrimSpace(value)
	}
}
