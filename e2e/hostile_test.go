package e2e

import (
	"cmp"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coder/websocket"

	"github.com/keelhaul/keelhaul/e2e/harness"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
	"github.com/keelhaul/keelhaul/internal/testing/workload"
)

var measure = flag.Bool("measure", false,
	"measure honest clients beside hostile ones, which needs a large and idle machine")

// attack is a hostile client that runs until its context ends. Its address is 127.0.0.2, or the honest clients' address
// in the case "next-door".
type attack struct {
	*gateway
	ctx     context.Context
	t       *testing.T
	dialer  net.Dialer
	delay   time.Duration // delay is how long the client waits before it sends.
	running sync.WaitGroup
	sent    atomic.Int64 // sent counts calls.
}

// TestBesideHostileClients measures what each kind of attack costs honest clients (G44). It runs only with -measure,
// and prints the figures of journal/limits.md.
func TestBesideHostileClients(t *testing.T) {
	if !*measure {
		t.Skip("run with -measure -v")
	}
	const lifted = 1e9
	for _, c := range []struct {
		name   string
		attack func(*attack)
		limits config.Limits
	}{
		{name: "alone", attack: func(*attack) {}},
		{name: "flood", attack: flood(1)},
		{name: "garbage", attack: garbage},
		{name: "slow", attack: slow},
		{name: "replay", attack: replay},
		{name: "reads", attack: reads},
		{name: "swarm", attack: flood(16)},
		{name: "swarm-wide", attack: flood(500)},
		{name: "swarm-next-door", attack: func(a *attack) { a.dialer.LocalAddr = nil; flood(16)(a) }},
		{name: "swarm-sudden", attack: func(a *attack) { a.delay = 10 * time.Second; flood(16)(a) }},
		{"swarm-limited", flood(16), config.Limits{AddressRate: 12_000}},
		{"flood-lifted", flood(1), config.Limits{ConnectionRate: lifted, SenderRate: lifted}},
		{"garbage-lifted", garbage, config.Limits{ConnectionRate: lifted}},
	} {
		t.Run(c.name, func(t *testing.T) { measureBeside(t, c.attack, c.limits) })
	}
}

// measureBeside runs an honest workload during an attack, and logs the results. The nonzero rates in changed replace
// the network's limits.
func measureBeside(t *testing.T, begin func(*attack), changed config.Limits) {
	path := faultlessWorkload(t, "steady",
		`{"seconds": 2, "rate": 5000, "measure": false}, {"seconds": 15, "rate": 5000}`)
	w, err := workload.Load(path)
	check(t, err)
	network := harness.Start(t, devnet.Options{Gateways: 1, Genesis: w.Shape, Tuning: func(u *config.Tuning) {
		l := &u.Limits
		l.AddressRate = cmp.Or(changed.AddressRate, l.AddressRate)
		l.ConnectionRate = cmp.Or(changed.ConnectionRate, l.ConnectionRate)
		l.SenderRate = cmp.Or(changed.SenderRate, l.SenderRate)
	}})
	ctx, cancel := context.WithCancel(t.Context())
	a := &attack{gateway: connect(t, network.Gateway(0)), ctx: ctx, t: t,
		dialer: net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}}}
	defer a.running.Wait()
	defer cancel()
	begin(a)
	began := time.Now()
	report := filepath.Join(t.TempDir(), "report.json")
	succeeds(t, "bench", "--workload", path, "--config", network.Config.Dir, "--dir", t.TempDir(), "--report", report)
	got, err := readJSON[struct {
		Offered, Receipts, Broken int
		Refused                   map[string]int
		LatencyMs                 struct{ P50, P99 float64 }
	}](report)
	check(t, err)
	t.Logf("honest: %+v; hostile: %.0f calls a second", got, float64(a.sent.Load())/time.Since(began).Seconds())
}

// send writes the messages to a new WebSocket in a loop, as fast as the gateway reads them. Each message holds the
// given number of calls.
func (a *attack) send(messages []string, calls int64, readAnswers bool) {
	web := &http.Client{Transport: &http.Transport{DialContext: a.dialer.DialContext}}
	a.running.Go(func() {
		time.Sleep(a.delay)
		for a.ctx.Err() == nil {
			ws, _, err := websocket.Dial(a.ctx, a.url, &websocket.DialOptions{HTTPClient: web})
			if err != nil {
				time.Sleep(100 * time.Millisecond)
				continue
			}
			ws.SetReadLimit(-1)
			if readAnswers {
				go io.Copy(io.Discard, websocket.NetConn(a.ctx, ws, websocket.MessageText))
			}
			for i := 0; ; i++ {
				if err := ws.Write(a.ctx, websocket.MessageText, []byte(messages[i%len(messages)])); err != nil {
					break
				}
				a.sent.Add(calls)
			}
			ws.CloseNow()
		}
	})
}

// hostileBatch is the number of calls in one message of an attack.
const hostileBatch = 100

// inBatches encodes the requests as JSON-RPC batches of up to hostileBatch calls.
func inBatches(requests []request) (messages []string) {
	for chunk := range slices.Chunk(requests, hostileBatch) {
		var batch []any
		for id, r := range chunk {
			batch = append(batch, r.message(id))
		}
		text, _ := json.Marshal(batch)
		messages = append(messages, string(text))
	}
	return messages
}

// flood sends well-signed requests that only the sequencers can refuse, so each request goes through the log.
func flood(connections int) func(*attack) {
	return func(a *attack) {
		sender := a.newAccount()
		requests := make([]request, 1000)
		sender.nonces[ferrow] = 1
		for i := range requests {
			requests[i] = bundle(sender.nextTx(ferrow))
		}
		for range connections {
			a.send(inBatches(requests), hostileBatch, true)
		}
	}
}

// garbage sends text that is not JSON, and bundles whose last signature is bad.
func garbage(a *attack) {
	sender := a.newAccount()
	bad := bundle(sender.nextTx(ferrow), sender.nextTx(ferrow), sender.nextTx(ferrow),
		withHighS(a.t, sender.nextTx(ferrow)))
	for range 2 {
		a.send([]string{strings.Repeat("garbage ", 100)}, 1, true)
		a.send(inBatches(slices.Repeat([]request{bad}, hostileBatch)), hostileBatch, true)
	}
}

// slow leaves 2,000 large requests unfinished, and opens ten WebSockets that it never reads.
func slow(a *attack) {
	for range 10 {
		a.send([]string{`{"jsonrpc":"2.0","id":1,"method":"keelhaul_slots"}`}, 1, false)
	}
	for range 2000 {
		conn, err := a.dialer.Dial("tcp", strings.TrimPrefix(a.url, "http://"))
		check(a.t, err)
		context.AfterFunc(a.ctx, func() { conn.Close() })
		go fmt.Fprintf(conn, "POST / HTTP/1.1\r\nHost: gateway\r\nContent-Length: 10000000\r\n\r\n%1000000s", "")
	}
}

// replay sends promised requests again, in an order that makes the leader sign another old batch for each.
func replay(a *attack) {
	sender := a.newAccount()
	requests := make([]request, 10_000)
	for i := range requests {
		requests[i] = bundle(sender.nextTx(ferrow))
	}
	for chunk := range slices.Chunk(requests, 20) {
		a.sendUntilDecided(a.t, a.post, chunk...)
	}
	rand.Shuffle(len(requests), func(i, j int) { requests[i], requests[j] = requests[j], requests[i] })
	a.send(inBatches(requests), hostileBatch, true)
}

// reads makes the gateway relay large answers from a chain.
func reads(a *attack) {
	hash := includeCostlyTransactions(a.t, a.gateway).Promise.Legs[0].TxHash
	s := newPortFlood(a.ctx, nil)
	s.calls(32, a.chainURL(quay), "eth_getTransactionByHash", hash)
	a.running.Go(s.running.Wait)
}
