// Sends traffic that the named shapes lack, open loop, with Go's own HTTP client. See README.md.
package main

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"os"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
)

const members = 8

var accounts = must(strconv.Atoi(os.Getenv("ACCOUNTS")))

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

var lab struct {
	Ca      string
	Members map[string]struct{ Cert, Key string }
	Nodes   []struct{ Site, Api string }
}

// A kind of request, how it travels, and how many of them are sent each second.
type flow struct {
	name, transport string
	rate            float64
	request         func(member int) (path, body string)
}

func account(member int) int { return rand.IntN(accounts/members)*members + member }

func order(member int, more string) string { return orderFrom(account(member), more) }

func orderFrom(debit int, more string) string {
	id := fmt.Sprintf("%08x-0000-4000-8%03x-%012x", rand.Uint32(), rand.IntN(1<<12), rand.Uint64()>>16)
	return fmt.Sprintf(`{"id":"%s","debit":"%d","credit":"%d","amount":"5"%s}`, id, debit, account(debit%members+1), more)
}

func transfer(member int) (string, string) { return "/v1/transfers", order(member, "") }
func invoice(member int) (string, string) {
	return "/v1/transfers", order(member, `,"reference":"INV 2027/0042 rent for January"`)
}
func balance(member int) (string, string) { return fmt.Sprint("/v1/accounts/", account(member)), "" }
func feed(member int) (string, string) {
	return fmt.Sprintf("/v1/members/%d/feed?limit=1000", member), ""
}
func list(member int) (string, string) {
	return fmt.Sprintf("/v1/members/%d/accounts?limit=1000", member), ""
}
func statement(member int) (string, string) {
	return fmt.Sprintf("/v1/accounts/%d/statement?limit=20", account(member)), ""
}
func position(member int) (string, string) { return fmt.Sprintf("/v1/members/%d/position", member), "" }

// The sizes are log-uniform from 1 to 1,000, so the mean is 144.
func anyBatch(member int) (string, string) {
	rows := make([]string, int(math.Pow(1000, rand.Float64())))
	for i := range rows {
		rows[i] = order(member, "")
	}
	return "/v1/transfers/batch", `{"transfers":[` + strings.Join(rows, ",") + "]}"
}

// A file of 1,000 invoices, from 20 accounts.
func file(member int) (string, string) {
	rows, debit := make([]string, 1000), 0
	for i := range rows {
		if i%50 == 0 {
			debit = account(member)
		}
		rows[i] = orderFrom(debit, `,"reference":"INV 2027/0042"`)
	}
	return "/v1/transfers/batch", `{"transfers":[` + strings.Join(rows, ",") + "]}"
}

// A sale, with a fee and a tax for two other accounts.
func split(member int) (string, string) {
	debit := account(member)
	leg := func(step int) string {
		return fmt.Sprintf(`{"debit":"%d","credit":"%d","amount":"1"}`, debit, account((member+step)%members+1))
	}
	return "/v1/transfers", orderFrom(debit, `,"linked":[`+leg(1)+","+leg(2)+"]")
}

var junkBody = `{"transfers":[` + strings.Repeat("0,", 262_000) + "0]}"

func junk(int) (string, string) { return "/v1/transfers/batch", junkBody }

var days = map[string][]flow{
	"singles":  {{"transfers", "h2", 40000, transfer}, {"reads", "h2", 10000, balance}},
	"pools":    {{"transfers", "pool", 40000, transfer}},
	"invoices": {{"transfers", "h2", 40000, invoice}},
	"mixed":    {{"transfers", "h2", 20000, transfer}, {"batches", "h2", 139, anyBatch}},
	"scripts":  {{"transfers", "h2", 39000, transfer}, {"one-shot", "once", 1000, transfer}},
	"apps":     {{"transfers", "h2", 40000, transfer}, {"statements", "h2", 5000, statement}, {"positions", "h2", 500, position}},
	"timers":   {{"transfers", "ticks", 40000, transfer}},
	"files":    {{"transfers", "h2", 10000, transfer}, {"files", "bulk", 30, file}},
	"bulk":     {{"files", "bulk", 40, file}},
	"splits":   {{"splits", "h2", 40000, split}},
	"junk":     {{"transfers", "h2", 40000, transfer}, {"junk", "ninth", 600, junk}},
	"books":    {{"transfers", "h2", 40000, transfer}, {"feeds", "h2", 200, feed}, {"lists", "h2", 50, list}},
}

func client(member int, transport string) *http.Client {
	if transport == "ninth" {
		member = members + 1
	}
	files, roots := lab.Members[strconv.Itoa(member)], x509.NewCertPool()
	roots.AppendCertsFromPEM(must(os.ReadFile(lab.Ca)))
	config := &tls.Config{RootCAs: roots, Certificates: []tls.Certificate{must(tls.LoadX509KeyPair(files.Cert, files.Key))}}
	return &http.Client{Transport: &http.Transport{
		TLSClientConfig: config, ForceAttemptHTTP2: transport != "pool" && transport != "once", DisableKeepAlives: transport == "once",
		MaxIdleConnsPerHost: 256, MaxConnsPerHost: 256,
	}}
}

// Returns what is wrong with the answer, if anything is.
func send(via *http.Client, node int, path, body string) string {
	method := map[bool]string{true: "GET", false: "POST"}[body == ""]
	response, err := via.Do(must(http.NewRequest(method, "https://"+lab.Nodes[node].Api+path, strings.NewReader(body))))
	if err != nil {
		return err.Error()
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	if body == junkBody && response.StatusCode == 400 {
		return ""
	}
	if err != nil || response.StatusCode != 200 || body != "" && bytes.Count(answer, []byte(`"settled"`)) != strings.Count(body, `"id"`) {
		return fmt.Sprintf("%d %.150s %v", response.StatusCode, answer, err)
	}
	return ""
}

func percentile(values []float64, percent int) float64 {
	if slices.Sort(values); len(values) == 0 {
		return 0
	}
	return values[len(values)*percent/100]
}

// Arguments: the lab's directory, the day, the seconds, and a factor for the rates.
func main() {
	debug.SetGCPercent(1000)
	must(0, os.Chdir(os.Args[1]))
	must(0, json.Unmarshal(must(os.ReadFile("lab.json")), &lab))
	lab.Nodes = slices.DeleteFunc(lab.Nodes, func(it struct{ Site, Api string }) bool { return it.Site == "witness" })
	flows, seconds, factor := days[os.Args[2]], must(strconv.ParseFloat(os.Args[3], 64)), must(strconv.ParseFloat(os.Args[4], 64))
	clients := map[string][]*http.Client{}
	for _, it := range flows {
		for member := len(clients[it.transport]) + 1; member <= members; member++ {
			clients[it.transport] = append(clients[it.transport], client(member, it.transport))
			for node := range lab.Nodes {
				send(clients[it.transport][member-1], node, "/livez", "")
			}
		}
	}
	var all sync.WaitGroup
	start, lines := time.Now(), make([]string, len(flows))
	for place, it := range flows {
		all.Go(func() {
			var requests sync.WaitGroup
			var lock sync.Mutex
			var took, later, own []float64
			var failures []string
			for at := 0.0; at < seconds; at += rand.ExpFloat64() / it.rate / factor {
				due := start.Add(time.Duration(at * 1e9))
				if it.transport == "ticks" {
					due = start.Add(due.Sub(start).Truncate(25 * time.Millisecond))
				}
				time.Sleep(time.Until(due))
				requests.Go(func() {
					member := 1 + rand.IntN(members)
					path, body := it.request(member)
					ready := time.Since(due).Seconds() * 1e3
					failure := send(clients[it.transport][member-1], rand.IntN(len(lab.Nodes)), path, body)
					late := time.Since(due).Seconds() * 1e3
					lock.Lock()
					defer lock.Unlock()
					if own = append(own, ready); at >= 1 {
						later = append(later, late)
					}
					if took = append(took, late); failure != "" {
						failures = append(failures, failure)
					}
				})
			}
			requests.Wait()
			lines[place] = fmt.Sprintf("%s %.1f/%.1f (after 1 s %.1f, making it %.1f)", it.name, percentile(took, 50), percentile(took, 99), percentile(later, 99), percentile(own, 99))
			if len(failures) > 0 {
				lines[place] += fmt.Sprintf(" FAILED %d: %s", len(failures), failures[0])
			}
		})
	}
	all.Wait()
	fmt.Printf("%s, p50/p99 ms: %s\n", os.Args[2], strings.Join(lines, "; "))
}
