package main

// The HTTP client, through which all traffic reaches the cluster's API port.

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// If a request has no answer after this long, it is also sent to the other site, so that a frozen node does not stall
// the traffic.
const hedgeDelay = 300 * time.Millisecond

const ledgerHeader = "Meridian-Ledger"

var began = time.Now()

func now() int64 { return began.UnixNano() + int64(time.Since(began)) }

type Node struct {
	Name, Site, API, Peer, Data, Cert, Key string
	Pid                                    int             // only in a lab
	Since                                  json.RawMessage // changes when the machine is replaced
}

type Client struct {
	*Directory
	backup  int // the number of the backup that this cluster was restored from, or 0
	callers map[int]*http.Client
	serials map[int]string
	giveUp  time.Time
	pending sync.WaitGroup
	record  *Recorder
	books   *MemberBooks // nil for members that name no ledger, and follow no recovery

	hasDetails bool // whether the answers' Details are recorded
}

type clusterFile struct {
	ID, CA   string
	Operator Credentials
	Members  map[int]Credentials
	Nodes    []Node
	History  struct {
		Stores []struct{ Site, Folder string }
	}
}

type Credentials struct{ Cert, Key string }

func (f clusterFile) node(name string) Node {
	return f.Nodes[slices.IndexFunc(f.Nodes, func(it Node) bool { return it.Name == name })]
}

func (f clusterFile) credentials(who int) Credentials {
	if who == operator {
		return f.Operator
	}
	return f.Members[who]
}

// tlsConfig returns a configuration that trusts the cluster's certificate authority, and presents the given certificate
// if there is one.
func tlsConfig(path string, files Credentials) *tls.Config {
	config := &tls.Config{RootCAs: x509.NewCertPool()}
	config.RootCAs.AppendCertsFromPEM(must(os.ReadFile(beside(path, readClusterFile(path).CA))))
	if files.Cert != "" {
		config.Certificates = []tls.Certificate{must(tls.LoadX509KeyPair(beside(path, files.Cert), beside(path, files.Key)))}
	}
	return config
}

func serial(config *tls.Config) string {
	return fmt.Sprintf("%032X", config.Certificates[0].Leaf.SerialNumber)
}

func readClusterFile(path string) (cluster clusterFile) {
	check(json.Unmarshal(must(os.ReadFile(path)), &cluster))
	return cluster
}

func beside(file, path string) string {
	if filepath.IsAbs(path) {
		return path
	}
	return filepath.Join(filepath.Dir(file), path)
}

// connect returns the client of the mixed traffic. Members with odd numbers use HTTP/2, and the others use HTTP/1.1.
func connect(path string, record *Recorder) *Client {
	c := newClient(path, record, everyMember, 2*time.Second, func(who int) *http.Transport {
		return &http.Transport{
			ForceAttemptHTTP2:   who%2 == 1,
			HTTP2:               &http.HTTP2Config{SendPingTimeout: time.Second, PingTimeout: time.Second},
			DialContext:         (&net.Dialer{Timeout: time.Second}).DialContext,
			TLSHandshakeTimeout: time.Second,
			MaxIdleConnsPerHost: 64,
		}
	})
	c.books = newMemberBooks(readClusterFile(path).ID)
	return c
}

// newClient returns a client for the operator and the given members, which gives up on an attempt after `timeout`.
func newClient(path string, record *Recorder, members []int, timeout time.Duration, transportOf func(who int) *http.Transport) *Client {
	cluster := readClusterFile(path)
	c := &Client{Directory: readDirectory(path), callers: map[int]*http.Client{}, serials: map[int]string{}, record: record}
	for _, who := range append([]int{operator}, members...) {
		if cluster.credentials(who).Cert == "" {
			check(fmt.Errorf("%s has no certificate for member %d: see `meridian certs issue`", path, who))
		}
		line := &Line{open: func() *http.Transport {
			transport := transportOf(who)
			transport.TLSClientConfig = tlsConfig(path, cluster.credentials(who))
			return transport
		}}
		line.Store(line.open())
		c.serials[who] = serial(line.Load().TLSClientConfig)
		c.callers[who] = &http.Client{Timeout: timeout, Transport: line}
	}
	return c
}

// A Line has one caller's connections, which can be replaced while calls are under way.
type Line struct {
	atomic.Pointer[http.Transport]
	open func() *http.Transport
}

func (l *Line) RoundTrip(request *http.Request) (*http.Response, error) {
	return l.Load().RoundTrip(request)
}

// reconnect reads every caller's certificate and roots again.
func (c *Client) reconnect() {
	for _, caller := range c.callers {
		line := caller.Transport.(*Line)
		line.Swap(line.open()).CloseIdleConnections()
	}
}

func (c *Client) anyNode() string { return pick(c.nodes()) }

// across returns a node of the other site.
func (c *Client) across(node string) string {
	for {
		if other := c.anyNode(); siteOf(other) != siteOf(node) {
			return other
		}
	}
}

func siteOf(node string) string { return node[:1] }

func pick[T any](choices []T) T { return choices[rand.IntN(len(choices))] }

// send makes one attempt, and records it.
func (c *Client) send(call Call, node string) *Call {
	answered := c.exchange(call, node)
	c.note(answered)
	return answered
}

// retryUntilFinal retries a request, alternating between the sites, until it has a final answer or the run's deadline passes.
func (c *Client) retryUntilFinal(call Call, node string) *Call {
	answer := make(chan *Call, 1)
	for try := 0; time.Now().Before(c.giveUp); try, node = try+1, c.across(node) {
		failed, at := make(chan struct{}), node
		c.pending.Go(func() {
			if attempt := c.send(call, at); attempt.final() {
				select {
				case answer <- attempt:
				default:
				}
			} else {
				time.Sleep(time.Duration(min(try*try, 100)) * time.Millisecond)
				close(failed)
			}
		})
		select {
		case attempt := <-answer:
			return attempt
		case <-failed:
		case <-time.After(hedgeDelay):
		}
	}
	call.Node = node
	return &call
}

// retrySerially retries like retryUntilFinal, but never has two attempts in flight. It does not record the call, so the caller must.
func (c *Client) retrySerially(call Call, node string) *Call {
	for {
		if page := c.exchange(call, node); page.final() || time.Now().After(c.giveUp) {
			return page
		}
		node = c.across(node)
		time.Sleep(20 * time.Millisecond)
	}
}

func (c *Client) note(calls ...*Call) {
	if c.books != nil {
		for _, call := range calls {
			c.books.enter(call)
		}
	}
	c.record.add(calls...)
}

// ledger returns the ID that the client's requests name, if any.
func (c *Client) ledger() string {
	if c.books == nil {
		return ""
	}
	return c.books.ledger()
}

func (c *Client) sendBatch(transfers []Call, ordered bool, node string) (allFinal bool) {
	return len(c.tryBatch(transfers, ordered, node)) == 0
}

// tryBatch makes one attempt to send a batch, and returns the transfers that got no final answer.
func (c *Client) tryBatch(transfers []Call, ordered bool, node string) (open []Call) {
	for i, answer := range c.attemptBatch(transfers, ordered, node) {
		if !answer.final() {
			open = append(open, transfers[i])
		}
	}
	return open
}

// attemptBatch makes one attempt to send a member's transfers as a batch. It records and returns each transfer as a
// separate call. The batch itself is recorded only if it was refused as a whole.
func (c *Client) attemptBatch(transfers []Call, ordered bool, node string) (answers []*Call) {
	batch := Call{Kind: "batch", Who: transfers[0].Who}
	var bodies []string
	for _, transfer := range transfers {
		_, body := transfer.request()
		bodies = append(bodies, body)
	}
	batch.Ask.Body = fmt.Sprintf(`{"transfers":[%s],"ordered":%v}`, strings.Join(bodies, ","), ordered)
	answer := c.exchange(batch, node)
	for i, transfer := range transfers {
		transfer.Label, transfer.Node, transfer.Sent, transfer.Answered = cmp.Or(transfer.Label, "batch"), node, answer.Sent, answer.Answered
		transfer.Named, transfer.Ledger = answer.Named, answer.Ledger
		if answer.HTTP == 412 {
			transfer.HTTP, transfer.Got = 412, answer.Got
		}
		if answer.HTTP == 200 {
			transfer.HTTP, transfer.Unreadable = 200, "the batch has another number of results"
		}
		if len(answer.Got.Results) == len(transfers) {
			if json.Unmarshal(answer.Got.Results[i], &transfer.Got) == nil {
				transfer.Unreadable = ""
			}
			if c.hasDetails {
				transfer.decodeDetails(answer.Got.Results[i])
			}
			transfer.HTTP = append(statuses[transfer.Got.Outcome], 500)[0]
		}
		answers = append(answers, &transfer)
	}
	if c.note(answers...); answer.HTTP != 0 && answer.HTTP != 200 {
		answer.Ask.Body = ""
		c.note(answer)
	}
	return answers
}

// exchange makes one attempt, and does not record it. Unless the call names a ledger itself, the request names the one
// that the members have accepted. Only a call to an old machine may name no ledger.
func (c *Client) exchange(call Call, node string) *Call {
	path, body := call.request()
	method := http.MethodPost
	if body == "" {
		method = http.MethodGet
	}
	request := must(http.NewRequest(method, "https://"+c.address(node)+path, strings.NewReader(body)))
	request.Header.Set("Content-Type", "application/json")
	if call.Named == "" && call.Label != oldMachine {
		call.Named = c.ledger()
	}
	if call.Named != "" {
		request.Header.Set(ledgerHeader, call.Named)
	}
	call.Backup, call.Node, call.Sent = c.backup, node, now()
	if response, err := c.callers[call.Who].Do(request); err == nil {
		defer response.Body.Close()
		if text, err := io.ReadAll(response.Body); err == nil {
			call.HTTP, call.RetryAfter = response.StatusCode, response.Header.Get("Retry-After")
			call.Ledger = response.Header.Get(ledgerHeader)
			if err := decode(response.Header, text, &call.Got); err != nil {
				call.Unreadable = fmt.Sprintf("%v: %.200s", err, text)
			}
			if c.hasDetails {
				call.decodeDetails(text)
			}
		}
	}
	call.Answered = now()
	return &call
}

func openingsJSON(openings ...Ask) string {
	var rows []string
	for _, it := range openings {
		const row = `{"account":"%d","member":%d,"opening_balance":"%d","overdraft_limit":"%d"}`
		rows = append(rows, fmt.Sprintf(row, it.Account, it.Member, it.Opening, it.Limit))
	}
	return `{"new_members":true,"accounts":[` + strings.Join(rows, ",") + `]}`
}

func (c *Call) request() (path, body string) {
	if c.Terms != nil {
		return c.stepRequest()
	}
	ask, f := c.Ask, fmt.Sprintf
	switch c.Kind {
	case "position":
		return f("/v1/members/%d/position", ask.Member), ""
	case "declines":
		return f("/v1/members/%d/declines?limit=%d&after=%s", ask.Member, ask.PageSize, ask.Cursor), ""
	case "holds":
		return f("/v1/members/%d/holds?side=%s&limit=%d&after=%s", ask.Member, ask.Action, ask.PageSize, ask.Cursor), ""
	case "open":
		return "/v1/accounts", openingsJSON(ask)
	case "openings":
		var all []Ask
		for n := range uint64(bulkSize) {
			all = append(all, termsOf(ask.Account+n, ask.Opening))
		}
		return "/v1/accounts", openingsJSON(all...)
	case "transfer":
		accounts := f(`"debit":"%d","credit":"%d"`, ask.Debit, ask.Credit)
		return "/v1/transfers", f(`{"id":%q,%s,"amount":"%d"}`, ask.ID, accounts, ask.Amount)
	case "read":
		return f("/v1/accounts/%d", ask.Account), ""
	case "lookup":
		return "/v1/transfers/" + ask.ID, ""
	case "feed":
		return f("/v1/members/%d/feed?limit=%d&after=%s", ask.Member, ask.PageSize, ask.Cursor), ""
	case "statement":
		path = f("/v1/accounts/%d/statement?limit=%d", ask.Account, ask.PageSize)
		if ask.Through > 0 {
			path += f("&after_cutoff=%d&through_cutoff=%d", ask.After, ask.Through)
		}
		if ask.CSV {
			path += "&format=csv"
		}
		if ask.Cursor != "" {
			path += "&cursor=" + ask.Cursor
		}
		return path, ""
	case "cutoff":
		return "/v1/cutoffs", f(`{"id":%q}`, ask.ID)
	case "positions":
		return f("/v1/cutoffs/%d", ask.Through), ""
	case "change":
		subject := f(`"account":"%d"`, ask.Account)
		switch ask.Action {
		case "suspend", "reinstate", "clear_cap", "stop_debits", "resume_debits":
			subject = f(`"member":%d`, ask.Member)
		case "set_cap":
			subject = f(`"member":%d,"cap":"%d"`, ask.Member, ask.Limit)
		case "set_limit":
			subject += f(`,"overdraft_limit":"%d"`, ask.Limit)
		case "fund":
			subject += f(`,"amount":"%d"`, ask.Amount)
		}
		return "/v1/changes", f(`{"id":%q,"action":%q,%s}`, ask.ID, ask.Action, subject)
	case "log":
		return f("/v1/audit?after=%d", ask.After), ""
	case "policy":
		return "/v1/policy", ask.Body
	case "batch":
		return "/v1/transfers/batch", ask.Body
	}
	panic("no such call: " + c.Kind)
}
