package main

// The record: every request and its answer, one JSON line each. It is all that the checker knows.

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"strings"
	"time"
)

const (
	operator   = 0 // in place of a member's number
	callsFile  = "calls.jsonl"
	faultsFile = "faults.txt"
	// What each recovery said, and what the old machines answered afterwards. Its lines are calls too.
	recoveriesFile = "recoveries.jsonl"
)

// The labels of calls that have to do with a recovery.
const (
	survey       = "survey"       // It asks what the new ledger holds, before anything is sent again.
	oldMachine   = "old machine"  // It goes to a machine that was given up, and has been started again.
	oldCursor    = "old cursor"   // It goes on with a statement that an earlier ledger began.
	cancellation = "cancellation" // It uses up a transfer's ID in a new ledger, or looks the ID up after a conflict.
)

// Call is one attempt at one node.
type Call struct {
	Kind           string
	Label          string `json:",omitempty"` // a feed's reader, "last" on a read after all else, "batch", or one of those above
	Backup         int    `json:",omitempty"` // the one that a backup made, or that the answering cluster was restored from
	Who            int
	Node           string
	Sent, Answered int64     // nanoseconds: the Unix time of the start, plus the monotonic clock
	HTTP           int       // 0 if there was no answer
	Named          string    `json:",omitempty"` // the ledger ID in the request's header
	Ledger         string    `json:",omitempty"` // the ledger ID in the answer's header
	Recovery       *Recovery `json:",omitempty"` // only if the kind is "recover"
	RetryAfter     string    `json:",omitempty"`
	Unreadable     string    `json:",omitempty"`
	Ask            Ask
	Got            Got
}

// Ask has the fields of every kind of request.
type Ask struct {
	ID, Action, Cursor, Body string `json:",omitempty"`
	Debit, Credit, Account   uint64 `json:",omitempty"`
	Amount, Limit, Opening   int64  `json:",omitempty"`
	Member, PageSize         int    `json:",omitempty"`
	After, Through           int    `json:",omitempty"` // cut-offs, or an entry of the audit log
	CSV                      bool   `json:",omitempty"`
}

// Got has the fields of every kind of answer, as the API names them. Sums may pass 64 bits, and stay text.
type Got struct {
	ID              string            `json:"id,omitempty"`
	Outcome         string            `json:"outcome,omitempty"`
	Reason          string            `json:"reason,omitempty"`
	Message         string            `json:"message,omitempty"`
	Replayed        bool              `json:"replayed,omitempty"`
	Debit           uint64            `json:"debit,string,omitempty"`
	Credit          uint64            `json:"credit,string,omitempty"`
	Amount          int64             `json:"amount,string,omitempty"`
	Account         uint64            `json:"account,string,omitempty"`
	Member          int               `json:"member,omitempty"`
	Balance         int64             `json:"balance,string,omitempty"`
	Limit           int64             `json:"overdraft_limit,string,omitempty"`
	Status          string            `json:"status,omitempty"`
	Postings        []Posting         `json:"postings,omitempty"`
	Next            string            `json:"next,omitempty"`
	More            bool              `json:"more,omitempty"`
	CompleteThrough int               `json:"complete_through,string,omitempty"`
	Opening         int64             `json:"opening_balance,string,omitempty"`
	Cutoff          int               `json:"cutoff,string,omitempty"`
	Total           string            `json:"total,omitempty"`
	Issuer          string            `json:"issuer,omitempty"`
	Positions       []Position        `json:"positions,omitempty"`
	Entries         []Entry           `json:"entries,omitempty"`
	Ledger          string            `json:"ledger,omitempty"`
	Loss            string            `json:"loss,omitempty"`
	ResendSince     string            `json:"resend_since,omitempty"`
	Results         []json.RawMessage `json:"results,omitempty"`
}

type Posting struct {
	Transfer     string `json:"transfer"`
	Account      uint64 `json:"account,string"`
	Amount       int64  `json:"amount,string"`
	Balance      int64  `json:"balance,string"`
	Cutoff       int    `json:"cutoff,string"`
	Funding      bool   `json:"funding,omitempty"`
	Counterparty uint64 `json:"counterparty,string"`
}

type Position struct {
	Member  int    `json:"member"`
	Balance string `json:"balance"`
	Opening string `json:"opening_balance"`
}

type Entry struct {
	Number   int    `json:"number,string"`
	Operator string `json:"operator"`
	ID       string `json:"id,omitempty"`
	Outcome  string `json:"outcome"`
	Reason   string `json:"reason,omitempty"`
}

// Recovery is what `meridian recover` did and said.
type Recovery struct {
	Old, New string   // ledger IDs
	Lost     []string // machines
	// The command's line, in the words of the API: "nothing", "since" with a time, or "unknown".
	Loss, ResendSince string
	// Whether the audit knows that the lost machines acknowledged nothing alone, though the command cannot know it.
	IsHarmless bool
	// Whether both sites served until the link was cut, after which the lost site served alone.
	WasNormalUntilCut bool
}

// riskBegins returns the time from which an acknowledged call may be missing.
func riskBegins(loss, resendSince string) int64 {
	if loss == "nothing" {
		return never
	}
	if since, err := time.Parse(time.RFC3339, resendSince); err == nil {
		return since.UnixNano()
	}
	return 0
}

// Cut is a time in which the sites surely could not talk, and the site that alone may serve, or "any".
// Or it is one in which a node or a site was surely out of service, by an operator's order.
type Cut struct {
	From, To  int64
	Site, Out string
}

// The statuses that go with each outcome of a transfer.
var statuses = map[string][]int{
	"settled": {200}, "declined": {200}, "conflict": {409}, "invalid": {400}, "forbidden": {403}, "retry": {503, 429},
}

// kind keeps the calls to restored clusters, and those that examine a recovery, apart from the others.
func (c *Call) kind() string {
	if c.Backup > 0 && c.Kind != "backup" {
		return "restored " + c.Kind
	}
	if c.Label == survey || c.Label == oldMachine || c.Label == oldCursor {
		return c.Label + " " + c.Kind
	}
	return c.Kind
}

func (c *Call) final() bool { return c.HTTP != 0 && c.HTTP != 503 && c.HTTP != 429 && c.HTTP != 412 }

func (c *Call) String() string {
	line, _ := json.Marshal(c)
	return string(line)
}

func readCalls(path string, limit int) (calls []*Call) {
	file := must(os.Open(path))
	defer file.Close()
	for lines := json.NewDecoder(bufio.NewReader(file)); len(calls) < limit; {
		call := new(Call)
		err := lines.Decode(call)
		if err == io.EOF {
			break
		}
		calls = append(calls, must(call, err))
	}
	return calls
}

func readRecord(dir string) (calls []*Call, cuts []Cut) {
	calls = readCalls(filepath.Join(dir, callsFile), math.MaxInt)
	if _, err := os.Stat(filepath.Join(dir, recoveriesFile)); err == nil {
		calls = append(calls, readCalls(filepath.Join(dir, recoveriesFile), math.MaxInt)...)
	}
	// A line is a time and what happened. Only "is-cut SITE", "is-out NAME" and "will-heal" bear on the check.
	faults, _ := os.ReadFile(filepath.Join(dir, faultsFile))
	for line := range strings.Lines(string(faults)) {
		var at int64
		var event, site string
		fmt.Sscan(line, &at, &event, &site)
		switch event {
		case "is-cut":
			cuts = append(cuts, Cut{From: at, To: at, Site: site})
		case "is-out":
			cuts = append(cuts, Cut{From: at, To: at, Out: site})
		case "will-heal":
			cuts[len(cuts)-1].To = at
		}
	}
	return calls, cuts
}
