package main

// The run in which four banks' hubs pay each other with ISO 20022 messages, while nodes, relays and gateways fail.
// judge_iso20022.go has its rules.

import (
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"
)

const (
	pacs008 = `<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08"><FIToFICstmrCdtTrf>
<GrpHdr><MsgId>%.8[1]s</MsgId><CreDtTm>2026-01-05T09:30:00Z</CreDtTm><NbOfTxs>1</NbOfTxs></GrpHdr>
<CdtTrfTxInf><PmtId><EndToEndId>März &amp; %.8[1]s</EndToEndId><UETR>%[1]s</UETR></PmtId><IntrBkSttlmAmt Ccy="EUR">%[2]s</IntrBkSttlmAmt>
<DbtrAgt><FinInstnId><ClrSysMmbId><MmbId>%[3]d</MmbId></ClrSysMmbId></FinInstnId></DbtrAgt>
<CdtrAgt><FinInstnId><ClrSysMmbId><MmbId>%[4]d</MmbId></ClrSysMmbId></FinInstnId></CdtrAgt></CdtTrfTxInf></FIToFICstmrCdtTrf></Document>`
	pacs002 = `<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.002.001.10"><FIToFIPmtStsRpt>
<GrpHdr><MsgId>%.8[1]s</MsgId></GrpHdr><TxInfAndSts><OrgnlUETR>%[1]s</OrgnlUETR><TxSts>%[2]s</TxSts></TxInfAndSts></FIToFIPmtStsRpt></Document>`
	pacs004 = `<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.004.001.10"><PmtRtr><GrpHdr><MsgId>%.8[1]s</MsgId><NbOfTxs>1</NbOfTxs></GrpHdr>
<TxInf><RtrId>R%.8[1]s</RtrId><OrgnlUETR>%[1]s</OrgnlUETR><RtrdIntrBkSttlmAmt Ccy="EUR">0.01</RtrdIntrBkSttlmAmt></TxInf></PmtRtr></Document>`
)

var statusField = regexp.MustCompile(`<TxSts>(\w+)</TxSts>`)

func statusIn(xml string) string {
	if found := statusField.FindStringSubmatch(xml); found != nil {
		return found[1]
	}
	return ""
}

var messageTraffic = Traffic{labOptions: []string{"--iso20022"}, commandMax: 2 * time.Minute, verifyMax: 5 * time.Minute}

// Hubs is the state of the banks' hubs. Each bank has one account, whose number is its own times `span`.
type Hubs struct {
	*Scene
	Gateways map[int][]string
	http     *http.Client
	cursors  sync.Map // each bank's place in its inbox
}

func payWithMessages() bool {
	traffic := messageTraffic
	for _, member := range sceneMembers {
		traffic.accounts = append(traffic.accounts, Ask{Account: uint64(member) * span, Member: member, Opening: 50_000})
	}
	h := &Hubs{Scene: newScene(traffic), http: &http.Client{Timeout: 15 * time.Second}}
	check(json.Unmarshal(must(os.ReadFile(filepath.Join(h.dir, "iso20022.json"))), h))
	h.every(20, 400, h.pay)
	for _, member := range sceneMembers {
		h.every(1, 1, func() { h.readInbox(member) })
	}
	h.play(func(d *Scene) {
		bounce := func(target string) Fault { return func(string) { d.briefly("kill", "start", target) } }
		d.inTurn(slices.Concat(d.faultsOfOneNode()[:3], d.faultsOfSites(false), []Fault{
			bounce("relay-a"), bounce("relay-b"), bounce("relays"), bounce("gateway-1a"), bounce("gateway-2"), bounce("gateways"),
		}))
	})
	h.stopping.Store(true)
	timer := time.AfterFunc(grace, func() { h.gaveUp.Store(true) })
	h.work.Wait()
	h.require(timer.Stop(), everyIDIsAnsweredInTime)
	h.client.giveUp = time.Now().Add(grace)
	h.client.lastCutoff.Store(int64(h.client.retryUntilFinal(h.client.newCutoff(), h.client.anyNode()).Got.Cutoff))
	for _, member := range sceneMembers {
		h.client.follow(member, "afterwards", "", 1000)
	}
	h.close()
	h.client.record.close()
	return h.judgeRecord().print()
}

// post sends a message to either of a bank's gateways, until one gives it a final answer. It returns the status in that.
func (h *Hubs) post(kind string, member int, ask Ask) string {
	for try := 1; !h.gaveUp.Load(); try++ {
		call := &Call{Kind: "message", Label: kind, Who: member, Node: pick(h.Gateways[member]), Sent: now(), Ask: ask}
		if response, err := h.http.Post("http://"+call.Node+"/iso/messages", "application/xml", strings.NewReader(ask.Body)); err == nil {
			if text, err := io.ReadAll(response.Body); err == nil {
				if call.HTTP, call.Got.Outcome = response.StatusCode, statusIn(string(text)); call.HTTP != 200 {
					call.Got.Message = string(text)
				}
			}
			response.Body.Close()
		}
		call.Answered = now()
		if h.client.note(call); call.final() {
			return call.Got.Outcome
		}
		sleep(min(5*try*try, 400))
	}
	return ""
}

// pay repeats a payment until it has ended, and then once more. The payee returns a cent of some, twice at once.
func (h *Hubs) pay() {
	banks := rand.Perm(len(sceneMembers))
	payer, payee := sceneMembers[banks[0]], sceneMembers[banks[1]]
	ask := transferOf(uint64(payer)*span, uint64(payee)*span, 1+rand.Int64N(5000))
	ask.Body = fmt.Sprintf(pacs008, ask.ID, fmt.Sprintf("%d.%02d", ask.Amount/100, ask.Amount%100), payer, payee)
	send := func() { h.post("pacs.008", payer, ask) }
	together(send, pick([]func(){send, func() {}}))
	for h.post("pacs.008", payer, ask) == "PDNG" {
		sleep(500)
	}
	if h.post("pacs.008", payer, ask) == "ACSC" && chance(20) {
		giveBack := func() { h.post("pacs.004", payee, Ask{ID: ask.ID, Body: fmt.Sprintf(pacs004, ask.ID)}) }
		together(giveBack, giveBack)
	}
}

// readInbox records a page's messages. It accepts most payments, rejects some, does both to some, and lets a few expire.
func (h *Hubs) readInbox(member int) {
	cursor, _ := h.cursors.LoadOrStore(member, "")
	url := fmt.Sprintf("http://%s/iso/inbox?wait=1", pick(h.Gateways[member]))
	if cursor != "" {
		url += fmt.Sprint("&after=", cursor)
	}
	var page struct {
		Messages []struct{ Type, Payment, XML string }
		Next     string
	}
	sent := now()
	response, err := h.http.Get(url)
	if err == nil {
		defer response.Body.Close()
	}
	if err != nil || response.StatusCode != 200 || json.NewDecoder(response.Body).Decode(&page) != nil {
		sleep(20)
		return
	}
	h.cursors.Store(member, page.Next)
	for _, it := range page.Messages {
		call := &Call{Kind: "inbox", Label: it.Type[:8], Who: member, Sent: sent, Answered: now(), HTTP: 200, Ask: Ask{ID: it.Payment}}
		call.Got.Outcome, call.Got.Message = statusIn(it.XML), it.XML
		if h.client.note(call); call.Label != "pacs.008" || chance(2) {
			continue
		}
		for _, verdict := range pick([][]string{{"ACCP"}, {"ACCP"}, {"ACCP", "ACCP"}, {"RJCT"}, {"ACCP", "RJCT"}}) {
			h.work.Go(func() {
				h.post("pacs.002", member, Ask{ID: it.Payment, Action: verdict, Body: fmt.Sprintf(pacs002, it.Payment, verdict)})
			})
		}
	}
}
