package main

// The record, which has one line of JSON for each request and its answer. The checker knows nothing else about a run.

import (
	"bufio"
	"cmp"
	"compress/gzip"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"time"
)

const (
	operator   = 0 // stands for the operator wherever a member's number is expected
	callsFile  = "calls.jsonl.gz"
	faultsFile = "faults.txt"
	// This file has what each recovery printed, and what the old machines answered afterwards, or the steps of an
	// upgrade. It has the same format as the file of calls.
	recoveriesFile = "recoveries.jsonl.gz"
)

// The labels of the calls that concern a disaster recovery.
const (
	survey       = "survey"       // The call asks what the new ledger has, before anything is resent.
	oldMachine   = "old machine"  // The call goes to a machine that was given up as lost, and was then restarted.
	oldCursor    = "old cursor"   // The call continues a statement that was begun in an earlier ledger.
	cancellation = "cancellation" // The call uses up a transfer's ID in a new ledger, or looks it up after a conflict.
)

// The labels of calls that must be refused, and so must have no effect.
const (
	pastTheStop = "past the stop" // The transfer follows a debit of an unopened account in an ordered batch.
	isolated    = "isolated"      // The question is asked while the site that serves alone reaches no witness.
)

// The label of a reader that begins a feed again whenever it has reached the end.
const reread = "reread"

// Call is one attempt at one node.
type Call struct {
	Kind           string
	Label          string `json:",omitempty"` // the name of a feed's reader, "last" for a final read, "batch", or a label above
	Backup         int    `json:",omitempty"` // the backup that this call took, or that the answering cluster was restored from
	Who            int
	Node           string
	Sent, Answered int64     // in Unix nanoseconds, measured by the monotonic clock since the driver started
	HTTP           int       // 0 if there was no answer
	Named          string    `json:",omitempty"` // the ledger ID in the request's header
	Ledger         string    `json:",omitempty"` // the ledger ID in the answer's header
	Recovery       *Recovery `json:",omitempty"` // only if the kind is "recover"
	RetryAfter     string    `json:",omitempty"`
	Unreadable     string    `json:",omitempty"`
	Ask            Ask
	Got            Got
	Terms          *Terms   `json:",omitempty"`
	Details        *Details `json:",omitempty"`
}

// Ask has the fields of every kind of request.
type Ask struct {
	ID, Action, Cursor, Body string `json:",omitempty"`
	Debit, Credit, Account   uint64 `json:",omitempty"`
	Amount, Limit, Opening   int64  `json:",omitempty"`
	Member, PageSize         int    `json:",omitempty"`
	After, Through           int    `json:",omitempty"` // cut-off numbers, or the number of an entry in the audit log
	CSV                      bool   `json:",omitempty"`
}

// Got has the fields of every kind of answer, under the API's names. Sums can exceed 64 bits, so they are kept as text.
type Got struct {
	ID              string            `json:"id,omitempty"`
	Outcome         string            `json:"outcome,omitempty"`
	Reason          string            `json:"reason,omitempty"`
	Message         string            `json:"message,omitempty"`
	Time            string            `json:"time,omitempty"`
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
	SavedAtStandby  bool              `json:"saved_at_standby,omitempty"`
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
	Time         string `json:"time"`
	Step         int    `json:"step,omitempty"`
	Leg          int    `json:"leg,omitempty"`
	Reference    string `json:"reference,omitempty"`
	ReturnID     string `json:"return_id,omitempty"`
	Code         string `json:"code,omitempty"`
}

type Position struct {
	Member   int    `json:"member"`
	Balance  string `json:"balance"`
	Opening  string `json:"opening_balance"`
	Previous string `json:"previous_balance,omitempty"`
}

// samePositions allows an older program's answer to lack `previous_balance`. judgePreviousBalances demands it of the others.
func samePositions(a, b []Position) bool {
	return slices.EqualFunc(a, b, func(x, y Position) bool {
		if x.Previous == "" || y.Previous == "" {
			x.Previous = y.Previous
		}
		return x == y
	})
}

type Entry struct {
	Number   int    `json:"number,string"`
	Operator string `json:"operator"`
	ID       string `json:"id,omitempty"`
	Outcome  string `json:"outcome"`
	Reason   string `json:"reason,omitempty"`
	Action   string `json:"action,omitempty"`
	Count    int    `json:"count,omitempty"`
	Lowest   uint64 `json:"lowest,string,omitempty"`
}

// subject tells an operator's payment from an admin operation, which may have the same ID.
func (e Entry) subject() key {
	switch e.Action {
	case "pay", "hold", "post", "void", "return":
		return key{true, e.ID}
	}
	return key{false, e.ID}
}

// Recovery describes one run of `meridian recover` or `meridian standby promote`, and what it said may be lost.
type Recovery struct {
	Old, New string   // ledger IDs
	Lost     []string // machines
	// What the command said may be lost, in the API's terms: "nothing", "since" with a time, or "unknown".
	Loss, ResendSince string
	// Whether the audit knows that the lost site never served alone. The command may be unable to know that, and warn
	// anyway, but nothing may be lost.
	IsHarmless bool
	// Whether both sites served until the link was cut, after which the lost site served alone.
	WasNormalUntilCut bool
	// When the operator began to end the pause of payments. It is 0 if nothing was lost, or if that is not known.
	PausedUntil int64 `json:",omitempty"`
	// The time that a standby's promotion named, which is more exact than what the members are told.
	KeptBefore string `json:",omitempty"`
}

func (r Recovery) riskBegins() int64 { return riskBegins(r.Loss, cmp.Or(r.KeptBefore, r.ResendSince)) }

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

// Cut is a period in which the link between the sites was certainly cut. Site is then the only site that may serve, or
// "any". If Out is set instead, it is a period in which that node or site was certainly drained or evicted. If
// MustServe is set, it names a fault that lasted for the whole period, and despite which service is promised. If
// MustRefuse is set, it names one during which the cluster must wait. If Absent is set too, every node was sent a new
// transfer, and Status is what `meridian status` said, which must name one of those machines.
type Cut struct {
	From, To                         int64
	Site, Out, MustServe, MustRefuse string   `json:",omitempty"`
	WaitsFor, Status                 string   `json:",omitempty"`
	Absent                           []string `json:",omitempty"`
}

// What a cluster can wait for.
const (
	forTheWitness = "the witness"
	forVoters     = "voters"
	forANewLedger = "a new ledger"
)

// The HTTP statuses that are allowed with each outcome of a transfer.
var statuses = map[string][]int{
	"settled": {200}, "declined": {200}, "conflict": {409}, "invalid": {400}, "forbidden": {403}, "retry": {503, 429},
	"held": {200}, "voided": {200}, "expired": {200},
}

// kind returns the group in which the checker puts the call. Calls to restored clusters, calls that examine a
// recovery, calls that must be refused, and reread feeds get groups of their own, so that the ordinary rules do not see them.
func (c *Call) kind() string {
	if c.Backup > 0 && c.Kind != "backup" {
		return "restored " + c.Kind
	}
	if c.Label == survey || c.Label == oldMachine || c.Label == oldCursor || c.Label == pastTheStop || c.Label == isolated || c.Label == reread {
		return c.Label + " " + c.Kind
	}
	return c.Kind
}

func (c *Call) final() bool { return c.HTTP != 0 && c.HTTP != 503 && c.HTTP != 429 && c.HTTP != 412 }

func (c *Call) String() string {
	line, _ := json.Marshal(c)
	return string(line)
}

// A Recorder appends calls to one file of a record. It ignores those that arrive after it was closed.
type Recorder struct {
	lock   sync.Mutex
	file   *os.File
	buffer *bufio.Writer
	zip    *gzip.Writer
}

func openRecorder(dir, name string) *Recorder {
	file := must(os.OpenFile(filepath.Join(dir, name), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644))
	buffer := bufio.NewWriterSize(file, 1<<14)
	return &Recorder{file: file, buffer: buffer, zip: must(gzip.NewWriterLevel(buffer, gzip.BestSpeed))}
}

// newRecord refuses a directory that already has a record, because two runs are not one history.
func newRecord(dir string) *Recorder {
	check(must(os.OpenFile(filepath.Join(dir, callsFile), os.O_CREATE|os.O_EXCL, 0o644)).Close())
	return openRecorder(dir, callsFile)
}

func (r *Recorder) add(calls ...*Call) {
	var lines []byte
	for _, call := range calls {
		lines = append(append(lines, must(json.Marshal(call))...), '\n')
	}
	r.lock.Lock()
	defer r.lock.Unlock()
	if r.zip != nil {
		must(r.zip.Write(lines))
	}
}

func (r *Recorder) close() {
	r.lock.Lock()
	defer r.lock.Unlock()
	check(r.zip.Close())
	check(r.buffer.Flush())
	check(r.file.Close())
	r.zip = nil
}

// readCalls decodes on several cores, because a record can have millions of calls.
func readCalls(path string, limit int) (calls []*Call) {
	file := must(os.Open(path))
	defer file.Close()
	text, turns := bufio.NewReader(must(gzip.NewReader(file))), make(chan struct{}, 4)
	var all sync.WaitGroup
	for hasEnded := false; !hasEnded && len(calls) < limit; {
		var lines [][]byte
		for len(lines) < min(10_000, limit-len(calls)) {
			line, err := text.ReadBytes('\n')
			if hasEnded = err == io.EOF && len(line) == 0; hasEnded {
				break
			} else if err != nil {
				check(fmt.Errorf("%s is not the record of a whole run: %w", path, err))
			}
			lines = append(lines, line)
		}
		decoded := make([]Call, len(lines))
		for i := range decoded {
			calls = append(calls, &decoded[i])
		}
		turns <- struct{}{}
		all.Go(func() {
			decodeCalls(lines, decoded)
			<-turns
		})
	}
	all.Wait()
	return calls
}

// decodeCalls keeps one copy of each text that is repeated.
func decodeCalls(lines [][]byte, calls []Call) {
	texts := map[string]string{}
	for i, line := range lines {
		c := &calls[i]
		check(json.Unmarshal(line, c))
		for _, text := range []*string{&c.Kind, &c.Label, &c.Node, &c.Named, &c.Ledger, &c.Ask.ID, &c.Got.ID, &c.Got.Outcome, &c.Got.Reason, &c.Got.Message, &c.Got.Time} {
			if known, isKnown := texts[*text]; isKnown {
				*text = known
			} else {
				texts[*text] = *text
			}
		}
	}
}

func readRecord(dir string) (calls []*Call, cuts []Cut) {
	debug.SetGCPercent(40) // The heap would otherwise grow to twice the size of the record.
	calls = readCalls(filepath.Join(dir, callsFile), math.MaxInt)
	if _, err := os.Stat(filepath.Join(dir, recoveriesFile)); err == nil {
		calls = append(calls, readCalls(filepath.Join(dir, recoveriesFile), math.MaxInt)...)
	}
	// Each line has a time and an event. Only the events below affect the check.
	faults, _ := os.ReadFile(filepath.Join(dir, faultsFile))
	for line := range strings.Lines(string(faults)) {
		var at int64
		var event, site string
		fmt.Sscan(line, &at, &event, &site)
		switch event {
		case "period":
			var period Cut
			check(json.Unmarshal([]byte(strings.SplitN(line, " ", 3)[2]), &period))
			cuts = append(cuts, period)
		case "is-cut":
			cuts = append(cuts, Cut{From: at, To: at, Site: site})
		case "is-out":
			cuts = append(cuts, Cut{From: at, To: at, Out: site})
		case "must-serve":
			cuts = append(cuts, Cut{From: at, To: at, MustServe: site})
		case "must-refuse":
			cuts = append(cuts, Cut{From: at, To: at, MustRefuse: site})
		case "will-heal":
			for i := len(cuts) - 1; i >= 0 && cuts[i].To == cuts[i].From; i-- { // A cut may contain a period of service.
				cuts[i].To = at
			}
		}
	}
	return calls, cuts
}
