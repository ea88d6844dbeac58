package main

// Attacks that damage or destroy disks and backups.

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// loseAHistory makes site A acknowledge a transfer alone, destroys that site, and runs a disaster recovery. The command
// must warn of the loss, and the new ledger must refuse the cursors that had passed the lost transfer.
func (a *Attacker) loseAHistory() {
	endOfFeed := func(node string) (request string) {
		time.Sleep(time.Second)
		for request = "GET /v1/members/8/feed?limit=1000"; ; {
			page := a.expect(8, node, request, 200).Fields
			if request = fmt.Sprint("GET /v1/members/8/feed?limit=1000&after=", page["next"]); page["more"] != true {
				return request
			}
		}
	}
	kept := endOfFeed("b1")
	a.waiveProtection()
	a.do("cut", "b:witness")
	a.do("cut", "a:b")
	time.Sleep(2 * time.Second)
	payment := a.pay(90, 34, 1)
	a.expect(7, "a1", payment, 200, "outcome=settled")
	paid, lost := now(), endOfFeed("a1")
	statement := "GET /v1/accounts/34/statement?limit=1"
	statement += fmt.Sprint("&cursor=", a.expect(8, "a1", statement, 200).Fields["next"])
	a.do("wipe", "a")
	a.do("heal")
	a.endTheWaiver()
	time.Sleep(2 * time.Second)
	a.expect(7, "b1", a.pay(90, 34, 1), 503)
	recovery := a.recoverWithout([]string{"a1", "a2", "a3"})
	a.ok(riskBegins(recovery.Loss, recovery.ResendSince) <= paid, "the command must warn of the payment", recovery)
	a.ok(a.ask(a.as(8), "b1", lost).Fields["reason"] == "cursor_lost", lost)
	a.expect(8, "b1", statement, 409, "reason=cursor_lost")
	a.expect(8, "b1", kept, 200)
	a.expect(7, "b1", payment, 200, "outcome=settled", "replayed=false")
	a.ok(a.ask(a.as(8), "b2", lost).Status != 0, lost)
	a.do("start", "a")
}

// nameOtherLedgers sends every kind of request with a wrong ledger ID, and requires that none takes effect. It must run
// after loseAHistory, so that an earlier ledger exists.
func (a *Attacker) nameOtherLedgers() {
	present, payment := readClusterFile(a.file()).ID, a.pay(90, 34, 1)
	block := fmt.Sprintf(`POST /v1/changes {"id":%q,"action":"block","account":"90"}`, a.ids.newID())
	for _, request := range []string{
		payment, block,
		`POST /v1/transfers/batch {"transfers":[` + strings.TrimPrefix(payment, "POST /v1/transfers ") + `]}`,
		`POST /v1/accounts {"accounts":[{"account":"4242","member":7,"opening_balance":"1","overdraft_limit":"0"}]}`,
		fmt.Sprintf(`POST /v1/cutoffs {"id":%q}`, a.ids.newID()),
		"GET /v1/accounts/90", "GET /v1/accounts/90/statement", "GET /v1/members/7/feed", "GET /v1/audit",
	} {
		for _, named := range [][]string{{oldestLedger}, {newestLedger}, {present, oldestLedger}} {
			reply := a.ask(a.as(operator), "b1", request, named...)
			isRefused := reply.Status == 412 && reply.Fields["reason"] == "ledger_changed"
			a.ok(isRefused && reply.Ledger == present && reply.Fields["ledger"] == present, request, named, reply)
		}
		reply := a.ask(a.as(operator), "b1", request, "nonsense")
		a.ok(reply.Status == 400 && reply.Ledger == present, request, reply)
	}
	a.expect(operator, "a1", "GET /v1/accounts/4242", 404)
	a.expect(7, "a1", payment, 200, "outcome=settled", "replayed=false")
}

func filesIn(dir string, fits func(path string) bool) (paths []string) {
	check(filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() && must(entry.Info()).Size() > 0 && fits(path) {
			paths = append(paths, path)
		}
		return err
	}))
	return paths
}

// corrupt flips a bit, zeroes a sector or truncates the file, usually near its beginning or its end.
func (a *Attacker) corrupt(path string, ways int) (how string, undo func()) {
	whole := must(os.ReadFile(path))
	corrupted, near := slices.Clone(whole), a.random.IntN(min(len(whole), 300))
	at := []int{near, len(whole) - 1 - near, a.random.IntN(len(whole))}[a.random.IntN(3)]
	switch how = []string{"flip", "cut", "flip", "zero"}[a.random.IntN(ways)]; how {
	case "flip":
		corrupted[at] ^= 1 << a.random.IntN(8)
	case "cut":
		corrupted = corrupted[:at]
	case "zero":
		clear(corrupted[at:min(at+512, len(corrupted))])
	}
	check(os.WriteFile(path, corrupted, 0o600))
	return fmt.Sprint(how, " at ", at, " of ", path), func() { check(os.WriteFile(path, whole, 0o600)) }
}

// damageDisks repeatedly starts a1 on a copy of its disk in which one file is corrupt. The node must become ready
// without help each time.
func (a *Attacker) damageDisks() {
	a.command("bench", "--rate", "5000", "--seconds", "25", "--accounts", "5000") // This is long enough to cause checkpoints.
	data := beside(a.file(), a.node("a1").Data)
	a.do("kill", "a1")
	check(os.CopyFS(data+".whole", os.DirFS(data)))
	for range *damages {
		a.do("kill", "a1")
		check(os.RemoveAll(data))
		check(os.CopyFS(data, os.DirFS(data+".whole")))
		files := filesIn(data, func(path string) bool { return !strings.Contains(path, "identity") })
		how, _ := a.corrupt(files[a.random.IntN(len(files))], 4)
		a.log(how)
		a.try("start", "a1")
		_, normal := a.leader()
		a.ok(normal, how)
	}
	a.briefly("wipe", "start", "a1")
}

// flipABit requires `meridian verify` to report a flipped bit in an archive. It flips the same bit on every replica,
// because otherwise the node's own scrub could repair it from a peer before the verification reached it.
func (a *Attacker) flipABit() {
	result := a.command("verify")
	a.ok(result.Status == 0, "before any damage", result)
	segment, nodes := fmt.Sprintf("archive/%d/000000000000", a.random.IntN(6)), readDirectory(a.file()).nodes()
	path := func(node string) string { return filepath.Join(beside(a.file(), a.node(node).Data), segment) }
	at, choice, bit := a.random.IntN(segmentLen(path("a1"))), a.random.IntN(1<<30), byte(1)<<a.random.IntN(8)
	whilePaused := func(change func()) {
		a.do("pause", "all")
		change()
		a.do("resume", "all")
		a.leader()
	}
	var repairs []func()
	flip := func(file string, whole []byte, at int) {
		overwrite(file, []byte{whole[at] ^ bit}, at)
		repairs = append(repairs, func() { overwrite(file, whole[at:at+1], at) })
	}
	whilePaused(func() {
		// The byte may be in either of the segment's files, or in both.
		for _, node := range nodes {
			if plain, _ := os.ReadFile(path(node) + ".segment"); at < len(plain) {
				flip(path(node)+".segment", plain, at)
			}
			packed, _ := os.ReadFile(path(node) + ".packed")
			if start, size := packedBlock(packed, at/archiveBlockLen); size > 0 {
				flip(path(node)+".packed", packed, start+choice%size)
			}
		}
	})
	result = a.command("verify")
	for _, node := range nodes {
		a.ok(result.Status == 1 && strings.Contains(result.Output, node) && strings.Contains(result.Output, segment), node, at, result)
	}
	whilePaused(func() {
		for _, repair := range repairs {
			repair()
		}
	})
}

const archiveBlockLen, segmentBlocks = 16 << 10, 2048

// packedBlock reads the table with which a packed file begins. A block that the file lacks has no size.
func packedBlock(packed []byte, number int) (start, size int) {
	if number >= segmentBlocks || len(packed) < 8*segmentBlocks {
		return 0, 0
	}
	entry := packed[8*number:]
	return int(binary.LittleEndian.Uint32(entry)), int(binary.LittleEndian.Uint32(entry[4:]))
}

// segmentLen returns how many bytes of the archive a segment's two files hold.
func segmentLen(stem string) int {
	plain, _ := os.ReadFile(stem + ".segment")
	packed, _ := os.ReadFile(stem + ".packed")
	for blocks := segmentBlocks; blocks > 0; blocks-- {
		if _, size := packedBlock(packed, blocks-1); size > 0 {
			return max(len(plain), blocks*archiveBlockLen)
		}
	}
	return len(plain)
}

// forkAHistory settles one amount under an ID, rolls every disk back, and settles another amount under the same ID. It
// then gives one replica the archives from the first time. Their checksums are valid, and `meridian verify` must still
// name that replica.
func (a *Attacker) forkAHistory() {
	id, nodes := a.ids.newID(), readClusterFile(a.file()).Nodes
	data := func(node string) string { return beside(a.file(), a.node(node).Data) }
	pay := func(amount int) {
		a.do("start", "all")
		a.leader()
		a.expect(7, "a1", "POST /v1/transfers "+transferJSON(id, 90, 34, amount), 200, "outcome=settled", "replayed=false")
		a.order("verify")
	}
	a.do("kill", "all")
	for _, node := range nodes {
		check(os.CopyFS(data(node.Name)+".before", os.DirFS(data(node.Name))))
	}
	pay(1)
	a.do("kill", "all")
	for _, node := range nodes {
		check(os.Rename(data(node.Name), data(node.Name)+".forked"))
		check(os.Rename(data(node.Name)+".before", data(node.Name)))
	}
	pay(2)
	for _, path := range filesIn(data("b2")+".forked", func(path string) bool {
		return strings.HasSuffix(path, ".segment") || strings.HasSuffix(path, ".packed")
	}) {
		overwrite(strings.Replace(path, ".forked", "", 1), must(os.ReadFile(path)), 0)
	}
	var report struct {
		Findings []struct {
			Kind  string
			Nodes []string
		}
	}
	result, kinds := a.command("verify", "--json"), []string{}
	json.Unmarshal([]byte(result.Output), &report)
	for _, finding := range report.Findings {
		kinds = append(kinds, finding.Kind)
		a.ok(slices.Equal(finding.Nodes, []string{"b2"}), "verify blames the wrong node", result)
	}
	a.ok(result.Status == 1 && slices.Contains(kinds, "archives_differ") && slices.Contains(kinds, "unproved"), kinds, result)
	a.briefly("wipe", "start", "b2")
	a.leader()
	a.order("verify")
}

func overwrite(path string, bytes []byte, at int) {
	file := must(os.OpenFile(path, os.O_WRONLY, 0))
	must(file.WriteAt(bytes, int64(at)))
	check(file.Close())
}

func (a *Attacker) damageBackups() {
	backups := filepath.Join(a.dir, backupsDir)
	for range 2 {
		a.fillTheArchives()
		a.order("backup", "take", "--to", backups)
	}
	a.ok(meridian("backup", "check", "--cluster", a.file(), backups).Status == 0, "before any damage")
	for _, path := range filesIn(backups, func(string) bool { return true }) {
		how, undo := a.corrupt(path, 2)
		first, second := meridian("backup", "check", "--cluster", a.file(), backups, "--backup", "1"), meridian("backup", "check", "--cluster", a.file(), backups, "--backup", "2")
		a.ok(first.Status == 1 || second.Status == 1, how, first, second)
		damaged, into := map[bool]string{true: "1", false: "2"}[first.Status == 1], filepath.Join(a.dir, "restored")
		restore := meridian(append([]string{"restore", "--from", backups, "--backup", damaged, "--succeeds", a.file(), "--dir", into}, spareSites()...)...)
		_, err := os.Stat(into)
		a.ok(restore.Status == 1 && os.IsNotExist(err), how, restore, err)
		undo()
	}
}
