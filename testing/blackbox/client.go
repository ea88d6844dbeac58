package main

// The HTTP client, through which all traffic reaches the cluster's API port. Members with odd numbers use HTTP/2, and
// the others use HTTP/1.1.

import (
	"bufio"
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
	Pid                                    int // only in a lab
}

type Client struct {
	*Directory
	backup  int // the number of the backup that this cluster was restored from, or 0
	callers map[int]*http.Client
	serials map[int]string
	giveUp  time.Time
	pending sync.WaitGroup
	lock    sync.Mutex
	record  *bufio.Writer
	books   *MemberBooks
}

type clusterFile struct {
	ID, CA   string
	Operator Credentials
	Members  map[int]Credentials
	Nodes    []Node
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

func connect(path string, record io.Writer) *Client {
	cluster := readClusterFile(path)
	c := &Client{callers: map[int]*http.Client{}, serials: map[int]string{}, record: bufio.NewWriter(record)}
	c.Directory, c.books = readDirectory(path), newMemberBooks(cluster.ID)
	for _, who := range append([]int{operator}, everyMember...) {
		if cluster.credentials(who).Cert == "" {
			check(fmt.Errorf("%s has no certificate for member %d: see `meridian certs issue`", path, who))
		}
		config := tlsConfig(path, cluster.credentials(who))
		c.serials[who] = serial(config)
		c.callers[who] = &http.Client{Timeout: 2 * time.Second, Transport: &http.Transport{
			TLSClientConfig:     config,
			ForceAttemptHTTP2:   who%2 == 1,
			HTTP2:               &http.HTTP2Config{SendPingTimeout: time.Second, PingTimeout: time.Second},
			DialContext:         (&net.Dialer{Timeout: time.Second}).DialContext,
			TLSHandshakeTimeout: time.Second,
			MaxIdleConnsPerHost: 64,
		}}
	}
	return c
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

func (c *Client) note(call *Call) {
	c.books.enter(call)
	line := call.String() + "\n"
	c.lock.Lock()
	defer c.lock.Unlock()
	must(c.record.WriteString(line))
}

func (c *Client) sendBatch(transfers []Call, ordered bool, node string) (allFinal bool) {
	return len(c.tryBatch(transfers, ordered, node)) == 0
}

// tryBatch makes one attempt to send a member's transfers as a batch, and records each transfer as a separate call. It
// returns those that got no final answer.
func (c *Client) tryBatch(transfers []Call, ordered bool, node string) (open []Call) {
	batch := Call{Kind: "batch", Who: transfers[0].Who}
	var bodies []string
	for _, transfer := range transfers {
		_, body := transfer.request()
		bodies = append(bodies, body)
	}
	batch.Ask.Body = fmt.Sprintf(`{"transfers":[%s],"ordered":%v}`, strings.Join(bodies, ","), ordered)
	answer := c.exchange(batch, node)
	for i, transfer := range transfers {
		transfer.Label, transfer.Node, transfer.Sent, transfer.Answered = "batch", node, answer.Sent, answer.Answered
		transfer.Named, transfer.Ledger = answer.Named, answer.Ledger
		if answer.HTTP == 412 {
			transfer.HTTP, transfer.Got = 412, answer.Got
		}
		if answer.HTTP == 200 {
			transfer.HTTP, transfer.Unreadable = 200, "the batch has too few results"
		}
		if i < len(answer.Got.Results) {
			if json.Unmarshal(answer.Got.Results[i], &transfer.Got) == nil {
				transfer.Unreadable = ""
			}
			transfer.HTTP = append(statuses[transfer.Got.Outcome], 500)[0]
		}
		if c.note(&transfer); !transfer.final() {
			open = append(open, transfers[i])
		}
	}
	return open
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
		call.Named = c.books.ledger()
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
		}
	}
	call.Answered = now()
	return &call
}

func (c *Call) request() (path, body string) {
	ask, f := c.Ask, fmt.Sprintf
	switch c.Kind {
	case "open":
		terms := f(`"opening_balance":"%d","overdraft_limit":"%d"`, ask.Opening, ask.Limit)
		return "/v1/accounts", f(`{"accounts":[{"account":"%d","member":%d,%s}]}`, ask.Account, ask.Member, terms)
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
		case "suspend", "reinstate":
			subject = f(`"member":%d`, ask.Member)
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
