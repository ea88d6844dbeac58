// A load generator and checker for a lab, over gRPC, with nothing but Go's standard library.
//
// Bank b owns the accounts b*1000+1 to b*1000+ACCOUNTS, which open with 10^12 each. Banks are of Zipf-like size.
// With -hold, every payment is a hold, and its payee posts it as soon as its live feed shows it.
// It prints one JSON line a second, and a last one with the totals and everything that was wrong.
// Commands on stdin: "rate N", "silence FIRST LAST" and "listen FIRST LAST" (banks' feed readers), and "stop".
// "post FROM TO" posts the holds with those numbers, and "window N" and "backlog N" change those flags.
// "lookups", "statements", "holds", "oldfeeds" and "followers", each with FIRST LAST N, make those banks keep N such reads going, until "calm".
package main

import (
	"bufio"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"math/rand"
	"net/http"
	"os"
	"path/filepath"
	"sort"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

var (
	dir      = flag.String("lab", "", "the lab's directory")
	nBanks   = flag.Int("banks", 140, "")
	accounts = flag.Int("accounts", 20, "for each bank")
	rate0    = flag.Int("rate", 1000, "new payments a second")
	seconds  = flag.Int("seconds", 60, "of new payments")
	total    = flag.Int("total", 40_000_000, "the most payments")
	drain    = flag.Int("drain", 30, "the most seconds to wait for answers and feeds afterwards")
	hold     = flag.Int("hold", 0, "hold_seconds, or 0 for plain transfers")
	deadline = flag.Int64("deadline", 0, "a deadline for all, in Unix ms")
	feeds    = flag.Bool("feeds", true, "follow every bank's feed")
	direct   = flag.Bool("direct", false, "post a hold when it is granted, without a feed")
	noPost   = flag.Bool("nopost", false, "leave the holds open")
	nodeList = flag.String("nodes", "a1,b1,a2,b2,a3,b3", "")
	window   = flag.Int("window", 8000, "the most calls that one bank has unanswered")
	backlog  = flag.Int("backlog", 0, "make no new payments while this many are unanswered")
	backoff  = flag.Int("backoff", 200, "the mean wait after `retry`, in ms")
	tickMs   = flag.Int("tick", 10, "")
	hotIn    = flag.Int("hotcredits", 0, "the percentage of credits that go to account 1001; the contract workload has 25")
	hotOut   = flag.Int("hotdebits", 0, "the percentage of debits that come from account 1002; the contract workload has 15")
)

type pair struct{ Cert, Key string }
type labFile struct {
	Ca      string
	Nodes   []struct{ Name, Api string }
	Members map[string]pair
}
type payment struct {
	debit, credit, amount uint32
	outcome, seen         [2]uint8
	time                  [2]int64
}
type later struct {
	tag uint64
	at  time.Time
}
type bank struct {
	sync.Mutex
	id           int
	client       *http.Client
	posts, fresh []uint64
	retries      []later
	sent         map[uint64]time.Time
	silent       atomic.Bool
	cursor       atomic.Value
	unseen       []uint32
	balances     map[uint64]int64
}

var (
	apis     []string
	banks    []*bank
	chunks   [1024]*[1 << 16]payment
	made     atomic.Int64
	salt     = rand.Uint64()
	rate     atomic.Int64
	counts   sync.Map
	wrong    []string
	wrongMu  sync.Mutex
	open     atomic.Int64
	read     sync.Map
	outcomes = map[int]string{2: "settled", 3: "declined", 4: "conflict", 5: "invalid", 6: "forbidden", 15: "held", 16: "voided", 17: "expired"}
)

func pay(n uint64) *payment { return &chunks[n>>16][n&65535] }
func count(name string, n int) {
	c, ok := counts.Load(name)
	if !ok {
		c, _ = counts.LoadOrStore(name, new(atomic.Int64))
	}
	c.(*atomic.Int64).Add(int64(n))
}
func bad(format string, a ...any) {
	count("WRONG", 1)
	wrongMu.Lock()
	if len(wrong) < 20 {
		wrong = append(wrong, fmt.Sprintf(format, a...))
	}
	wrongMu.Unlock()
}
func mix(n uint64) uint64 {
	n = (n ^ salt) * 0x9e3779b97f4a7c15
	return (n ^ n>>31) * 0xbf58476d1ce4e5b9
}
func id(n uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, mix(n)&^0xf000|0x4000), n)
}
func ours(b []byte) (uint64, bool) {
	n := binary.BigEndian.Uint64(b[8:])
	return n, n < uint64(made.Load()) && binary.BigEndian.Uint64(b) == mix(n)&^0xf000|0x4000
}
func num(b []byte, f int, v uint64) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(b, uint64(f<<3)), v)
}
func sub(b []byte, f int, v []byte) []byte {
	return append(binary.AppendUvarint(binary.AppendUvarint(b, uint64(f<<3|2)), uint64(len(v))), v...)
}
func fields(b []byte, each func(f int, v uint64, s []byte)) {
	for len(b) > 0 {
		k, n := binary.Uvarint(b)
		v, m := binary.Uvarint(b[n:])
		if b = b[n+m:]; k&7 == 2 {
			each(int(k>>3), 0, b[:v])
			b = b[v:]
		} else {
			each(int(k>>3), v, nil)
		}
	}
}
func frame(b []byte) []byte {
	return append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(b))), b...)
}
func signed(v uint64) int64 { return int64(v>>1) ^ -int64(v&1) }

func (b *bank) stream(ctx context.Context, node int, method string, body io.Reader, each func([]byte) bool) {
	request, _ := http.NewRequestWithContext(ctx, "POST", "https://"+apis[node%len(apis)]+"/meridian.v1.Ledger/"+method, body)
	request.Header.Set("content-type", "application/grpc")
	request.Header.Set("te", "trailers")
	reply, err := b.client.Do(request)
	if err != nil {
		return
	}
	defer reply.Body.Close()
	in, head, buffer := bufio.NewReaderSize(reply.Body, 32<<10), make([]byte, 5), []byte{}
	for {
		if _, err := io.ReadFull(in, head); err != nil {
			return
		}
		n := int(binary.BigEndian.Uint32(head[1:]))
		if cap(buffer) < n {
			buffer = make([]byte, n)
		}
		if _, err := io.ReadFull(in, buffer[:n]); err != nil || !each(buffer[:n]) {
			return
		}
	}
}

func call(out []byte, tag uint64) []byte {
	n := tag >> 2
	body, kind := sub(make([]byte, 0, 96), 1, id(n)), 8
	if tag&3 == 2 {
		return sub(out, 1, sub(num(nil, 1, tag), 3, num(nil, 1, n)))
	} else if p := pay(n); tag&3 == 0 {
		body, kind = num(num(num(body, 2, uint64(p.debit)), 3, uint64(p.credit)), 4, uint64(p.amount)), 2
		if *hold > 0 {
			body, kind = num(sub(body, 5, fmt.Appendf(nil, "INVOICE-%012d", n)), 7, uint64(*hold)), 7
		}
		if *deadline > 0 {
			body = num(body, 6, uint64(*deadline))
		}
	}
	return sub(out, 1, sub(num(make([]byte, 0, 112), 1, tag), kind, body))
}

func (b *bank) answered(reply []byte, moves *atomic.Int64) {
	var tag uint64
	var kind int
	var body []byte
	fields(reply, func(f int, v uint64, s []byte) {
		if f == 1 {
			tag = v
		} else {
			kind, body = f, s
		}
	})
	var numbers [10]uint64
	fields(body, func(f int, v uint64, _ []byte) { numbers[f%10] = v })
	b.Lock()
	_, isAwaited := b.sent[tag]
	delete(b.sent, tag)
	if kind == 7 && isAwaited {
		b.retries = append(b.retries, later{tag, time.Now().Add(time.Duration(*backoff/2+rand.Intn(*backoff+1)) * time.Millisecond)})
	}
	b.Unlock()
	if kind == 7 {
		count(fmt.Sprint("retry", numbers[1]), 1)
		if numbers[1] == 2 || numbers[1] == 8 {
			moves.Add(1)
		}
		return
	} else if tag&3 == 2 {
		read.Store(tag>>2, [2]int64{signed(numbers[3]), int64(numbers[6])})
		return
	}
	p, step, at := pay(tag>>2), tag&1, int64(numbers[2])
	if kind == 3 {
		at = int64(numbers[3])
	}
	if p.outcome[step] != 0 {
		if p.outcome[step] != uint8(kind) || p.time[step] != at {
			bad("payment %d step %d: %s at %d, then %s at %d", tag>>2, step, outcomes[int(p.outcome[step])], p.time[step], outcomes[kind], at)
		}
		return
	}
	p.outcome[step], p.time[step] = uint8(kind), at
	open.Add(-1)
	if name := outcomes[kind]; kind == 3 {
		count(fmt.Sprint("declined", numbers[2]), 1)
	} else if count(name, 1); kind >= 4 && kind <= 6 || name == "" {
		bad("payment %d step %d: %d %q", tag>>2, step, kind, body)
	}
	if payee := banks[p.credit/1000]; step == 0 && (kind == 15 || kind == 2) {
		payee.Lock()
		if *feeds {
			payee.unseen = append(payee.unseen, uint32(tag>>2))
		}
		if *direct && kind == 15 {
			open.Add(1)
			payee.posts = append(payee.posts, tag|1)
		}
		payee.Unlock()
	}
}

func (b *bank) exchange() {
	for node := b.id - 1; ; node++ {
		ctx, cancel := context.WithCancel(context.Background())
		reader, writer := io.Pipe()
		var heard, moves atomic.Int64
		heard.Store(time.Now().UnixMilli())
		go func() {
			b.stream(ctx, node, "Exchange", reader, func(m []byte) bool {
				heard.Store(time.Now().UnixMilli())
				fields(m, func(_ int, _ uint64, s []byte) { b.answered(s, &moves) })
				return moves.Load() == 0
			})
			cancel()
		}()
		go func() {
			for ; ctx.Err() == nil; time.Sleep(250 * time.Millisecond) {
				if time.Now().UnixMilli()-heard.Load() > 2500 {
					cancel()
				}
			}
			reader.Close()
		}()
		for swept := time.Now(); ctx.Err() == nil; {
			now, out, taken := time.Now(), []byte{}, 0
			b.Lock()
			if len(b.sent) == 0 {
				heard.Store(now.UnixMilli())
			}
			if now.Sub(swept) > 100*time.Millisecond {
				swept = now
				for tag, at := range b.sent {
					if now.Sub(at) > 2*time.Second {
						delete(b.sent, tag)
						count("timeout", 1)
						b.retries = append(b.retries, later{tag, now})
					}
				}
				kept, again := b.retries[:0], []uint64{}
				for _, it := range b.retries {
					if it.at.After(now) {
						kept = append(kept, it)
					} else if it.tag&1 == 1 {
						b.posts = append(b.posts, it.tag)
					} else {
						again = append(again, it.tag)
					}
				}
				if b.retries = kept; len(again) > 0 {
					b.fresh = append(again, b.fresh...)
				}
			}
			for i, queue := range []*[]uint64{&b.posts, &b.fresh} {
				for len(*queue) > 0 && taken < 1000 && len(b.sent)+i*len(b.retries) < *window*(2-i) {
					out, b.sent[(*queue)[0]], taken = call(out, (*queue)[0]), now, taken+1
					*queue = (*queue)[1:]
				}
			}
			b.Unlock()
			if taken > 0 {
				count("sent", taken)
				writer.Write(frame(out))
			}
			if taken < 1000 {
				tick := time.Duration(*tickMs) * time.Millisecond
				time.Sleep(time.Until(time.Now().Truncate(tick).Add(tick)))
			}
		}
		count("reconnects", 1)
		b.Lock()
		for tag := range b.sent {
			b.retries = append(b.retries, later{tag, time.Now()})
		}
		clear(b.sent)
		b.Unlock()
		time.Sleep(50 * time.Millisecond)
	}
}

func (b *bank) page(page []byte) (next string) {
	items, posts := 0, []uint64{}
	fields(page, func(f int, _ uint64, s []byte) {
		var v [12]uint64
		var key []byte
		if f == 2 {
			next = string(s)
		} else if f == 1 || f == 5 {
			items++
			fields(s, func(g int, value uint64, t []byte) {
				if v[g] = value; g == 1 {
					key = t
				}
			})
		}
		if f == 1 {
			if before, ok := b.balances[v[2]]; ok && before+signed(v[3]) != signed(v[4]) {
				bad("the feed of account %d goes from %d by %d to %d", v[2], before, signed(v[3]), signed(v[4]))
			}
			b.balances[v[2]] = signed(v[4])
			if n, ok := ours(key); ok && uint64(pay(n).credit) == v[2] {
				if pay(n).seen[min(*hold, 1)]++; pay(n).seen[min(*hold, 1)] > 1 {
					bad("payment %d is credited twice", n)
				}
			}
		} else if f == 5 && v[3] == 1 {
			fields(key, func(g int, _ uint64, t []byte) {
				if g != 1 {
					return
				} else if n, ok := ours(t); ok && uint64(pay(n).credit) == v[2] {
					if pay(n).seen[0]++; pay(n).seen[0] > 1 {
						bad("hold %d is announced twice", n)
					} else if !*direct && !*noPost {
						posts = append(posts, n<<2|1)
					}
				}
			})
		}
	})
	count("items", items)
	open.Add(int64(len(posts)))
	b.Lock()
	b.posts = append(b.posts, posts...)
	b.Unlock()
	return
}

func (b *bank) follow() {
	for node, cursor := b.id-1, ""; ; time.Sleep(100 * time.Millisecond) {
		if b.silent.Load() {
			continue
		}
		ctx, cancel := context.WithCancel(context.Background())
		quiet := time.AfterFunc(20*time.Second, cancel)
		query := sub(num(nil, 1, uint64(b.id)), 2, []byte(cursor))
		b.stream(ctx, node, "FollowFeed", strings.NewReader(string(frame(query))), func(m []byte) (isPage bool) {
			quiet.Reset(20 * time.Second)
			fields(m, func(f int, _ uint64, s []byte) {
				if f == 22 && !b.silent.Load() {
					cursor, isPage = b.page(s), true
					b.cursor.Store(cursor)
				} else if f == 7 {
					count("feedretry", 1)
				} else if f != 22 && f != 1 {
					bad("the feed of %d: %d %q", b.id, f, s)
				}
			})
			return
		})
		if cancel(); !b.silent.Load() {
			node++
		}
	}
}

// Keeps so many reads in flight. It waits after a `retry`, like the payments.
func (b *bank) flood(ctx context.Context, kind string, calls int) {
	for node := b.id - 1; ctx.Err() == nil; node++ {
		reader, writer := io.Pipe()
		room, ended := make(chan bool, calls), make(chan bool)
		for range calls {
			room <- true
		}
		go func() {
			for {
				select {
				case <-ended:
					return
				case <-room:
				}
				out := []byte{}
				for range 1 + min(len(room), 999) {
					if len(out) > 0 {
						<-room
					}
					field, tag, body := 11, uint64(0), num(nil, 1, uint64(b.id))
					switch kind {
					case "holds":
						field, body = 36, num(body, 2, uint64(rand.Intn(2)))
					case "statements":
						field, body = 12, num(nil, 1, uint64(b.id*1000+1+rand.Intn(*accounts)))
					case "lookups":
						for try := 0; try < 5000; try++ {
							if tag = uint64(rand.Int63n(made.Load())); int(pay(tag).debit/1000) == b.id && pay(tag).outcome[0] != 0 {
								field, body = 10, sub(nil, 1, id(tag))
								break
							}
						}
					}
					out = sub(out, 1, sub(num(nil, 1, tag), field, body))
				}
				writer.Write(frame(out))
			}
		}()
		moves := false
		b.stream(ctx, node, "Exchange", reader, func(m []byte) bool {
			fields(m, func(_ int, _ uint64, reply []byte) {
				fields(reply, func(f int, _ uint64, s []byte) {
					if f == 7 {
						count(kind+"_retry", 1)
						moves = moves || len(s) > 1 && (s[1] == 2 || s[1] == 8)
						time.AfterFunc(time.Duration(*backoff)*time.Millisecond, func() { room <- true })
					} else if f != 1 {
						if count(kind, 1); f == 21 || f < 7 {
							bad("%s of bank %d: %d %q", kind, b.id, f, s)
						}
						room <- true
					}
				})
			})
			return !moves
		})
		close(ended)
		reader.Close()
		time.Sleep(50 * time.Millisecond)
	}
}

// One more reader of the bank's feed, on a connection of its own, from where the first one is.
func (b *bank) follower(ctx context.Context, node int) {
	own := &bank{client: &http.Client{Transport: b.client.Transport.(*http.Transport).Clone()}}
	defer own.client.CloseIdleConnections()
	cursor, _ := b.cursor.Load().(string)
	for ; ctx.Err() == nil; node++ {
		own.stream(ctx, node, "FollowFeed", strings.NewReader(string(frame(sub(num(nil, 1, uint64(b.id)), 2, []byte(cursor))))), func(m []byte) bool {
			count("pages", 1)
			fields(m, func(f int, _ uint64, page []byte) {
				if f == 22 {
					fields(page, func(g int, _ uint64, s []byte) {
						if g == 2 {
							cursor = string(s)
						}
					})
				}
			})
			return true
		})
		count("followers_ended", 1)
		time.Sleep(time.Second)
	}
}

func snapshot() map[string]int64 {
	all := map[string]int64{}
	counts.Range(func(k, v any) bool { all[k.(string)] = v.(*atomic.Int64).Load(); return true })
	return all
}

// How many ms each bank's feed is behind the answers that the payers have.
func lags() (all []int64) {
	for _, b := range banks[1:] {
		b.Lock()
		for len(b.unseen) > 0 && pay(uint64(b.unseen[0])).seen[0] > 0 {
			b.unseen = b.unseen[1:]
		}
		if all = append(all, 0); len(b.unseen) > 0 {
			all[b.id-1] = max(1, time.Now().UnixMilli()-pay(uint64(b.unseen[0])).time[0])
		}
		b.Unlock()
	}
	return
}

func balances() map[uint64][2]int64 {
	read.Clear()
	for _, b := range banks[1:] {
		b.Lock()
		for a := 1; a <= *accounts; a++ {
			b.fresh = append(b.fresh, uint64(b.id*1000+a)<<2|2)
		}
		b.Unlock()
	}
	all := map[uint64][2]int64{}
	for i := 0; i < 300 && len(all) < *nBanks**accounts; i++ {
		time.Sleep(100 * time.Millisecond)
		read.Range(func(k, v any) bool { all[k.(uint64)] = v.([2]int64); return true })
	}
	return all
}

func main() {
	flag.Parse()
	var lab labFile
	text, _ := os.ReadFile(filepath.Join(*dir, "lab.json"))
	json.Unmarshal(text, &lab)
	for _, name := range strings.Split(*nodeList, ",") {
		for _, node := range lab.Nodes {
			if node.Name == name {
				apis = append(apis, node.Api)
			}
		}
	}
	roots, weights, sum := x509.NewCertPool(), []float64{}, 0.0
	text, _ = os.ReadFile(filepath.Join(*dir, lab.Ca))
	roots.AppendCertsFromPEM(text)
	banks = make([]*bank, *nBanks+1)
	for i := 1; i <= *nBanks; i++ {
		files := lab.Members[fmt.Sprint(i)]
		key, err := tls.LoadX509KeyPair(filepath.Join(*dir, files.Cert), filepath.Join(*dir, files.Key))
		if err != nil {
			panic(err)
		}
		transport := &http.Transport{ForceAttemptHTTP2: true, TLSHandshakeTimeout: 5 * time.Second, TLSClientConfig: &tls.Config{RootCAs: roots, Certificates: []tls.Certificate{key}}}
		banks[i] = &bank{id: i, client: &http.Client{Transport: transport}, sent: map[uint64]time.Time{}, balances: map[uint64]int64{}}
		sum += 1 / float64(i)
		weights = append(weights, sum)
	}
	for _, b := range banks[1:] {
		go b.exchange()
	}
	expected := balances()
	for _, b := range banks[1:] {
		if *feeds {
			go b.follow()
		}
	}
	var stop atomic.Bool
	rate.Store(int64(*rate0))
	go func() {
		ctx, calm := context.WithCancel(context.Background())
		for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
			var word string
			var a, b, n int
			if fmt.Sscan(lines.Text(), &word, &a, &b, &n); word == "calm" {
				calm()
				ctx, calm = context.WithCancel(context.Background())
			}
			for i := uint64(a); word == "post" && i < min(uint64(b), uint64(made.Load())); i++ {
				if payee := banks[pay(i).credit/1000]; pay(i).outcome[0] == 15 {
					open.Add(1)
					payee.Lock()
					payee.posts = append(payee.posts, i<<2|1)
					payee.Unlock()
				}
			}
			if word == "backlog" {
				*backlog = a
			} else if word == "window" {
				*window = a
			}
			for ; n > 0 && a <= b; a++ {
				if word != "followers" {
					go banks[a].flood(ctx, word, n)
					continue
				}
				for i := range n {
					go banks[a].follower(ctx, a+i)
				}
			}
			for ; (word == "silence" || word == "listen") && a <= b; a++ {
				banks[a].silent.Store(word == "silence")
			}
			if stop.CompareAndSwap(false, word == "stop"); word == "rate" {
				rate.Store(int64(a))
			}
		}
		calm()
	}()
	began := time.Now()
	go func() {
		account := func() uint32 {
			return uint32((1+sort.SearchFloat64s(weights, rand.Float64()*sum))*1000 + 1 + rand.Intn(*accounts))
		}
		for due, last := 0.0, began; !stop.Load(); time.Sleep(5 * time.Millisecond) {
			now := time.Now()
			due, last = due+now.Sub(last).Seconds()*float64(rate.Load()), now
			for ; due >= 1 && made.Load() < int64(*total); due-- {
				if *backlog > 0 && open.Load() >= int64(*backlog) {
					due = 0
					break
				}
				n := uint64(made.Load())
				if n&65535 == 0 {
					chunks[n>>16] = new([1 << 16]payment)
				}
				p := pay(n)
				for p.amount = uint32(1 + rand.Intn(1000)); p.debit == p.credit; {
					if p.debit, p.credit = account(), account(); rand.Intn(100) < *hotIn {
						p.credit = 1001
					}
					if rand.Intn(100) < *hotOut {
						p.debit = 1002
					}
				}
				made.Add(1)
				open.Add(1)
				b := banks[p.debit/1000]
				b.Lock()
				b.fresh = append(b.fresh, n<<2)
				b.Unlock()
			}
			stop.CompareAndSwap(false, now.Sub(began) > time.Duration(*seconds)*time.Second || made.Load() >= int64(*total))
		}
	}()
	out, before, isDone := json.NewEncoder(os.Stdout), map[string]int64{}, false
	for t, left := 1, *drain; left > 0 && !isDone; t++ {
		time.Sleep(time.Until(began.Add(time.Duration(t) * time.Second)))
		now, line, all := snapshot(), map[string]any{"t": t, "open": open.Load(), "made": made.Load()}, lags()
		for name, value := range now {
			if value != before[name] {
				line[name] = value - before[name]
			}
		}
		first, behind := all[0], 0
		for _, lag := range all {
			behind += int(min(1, lag/5000))
		}
		sort.Slice(all, func(i, j int) bool { return all[i] < all[j] })
		if before = now; *feeds {
			line["lag_first"], line["lag_median"], line["lag_max"], line["behind"] = first, all[len(all)/2], all[len(all)-1], behind
		}
		out.Encode(line)
		if stop.Load() {
			left, isDone = left-1, open.Load() == 0 && all[len(all)-1] == 0
		}
	}
	if isDone {
		for n := range uint64(made.Load()) {
			if p := pay(n); p.outcome[0] == 2 || p.outcome[1] == 2 {
				d, c := expected[uint64(p.debit)], expected[uint64(p.credit)]
				d[0], c[0] = d[0]-int64(p.amount), c[0]+int64(p.amount)
				expected[uint64(p.debit)], expected[uint64(p.credit)] = d, c
				if p.outcome[1] == 2 && p.time[1] >= p.time[0]+int64(*hold)*1000 {
					bad("payment %d was posted after its expiry", n)
				}
			} else if p.outcome[1] == 17 && *deadline == 0 && p.time[1] < p.time[0]+int64(*hold)*1000 {
				bad("payment %d expired early", n)
			}
		}
		for account, now := range balances() {
			if was, ok := expected[account]; ok && was[0] != now[0] {
				bad("account %d has %d, not %d", account, now[0], was[0])
			}
		}
	}
	out.Encode(map[string]any{"totals": snapshot(), "made": made.Load(), "finished": isDone, "wrong": wrong})
}
