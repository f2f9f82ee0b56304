package e2e

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/ethereum/go-ethereum/core/types"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/e2e/harness"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
	"github.com/keelhaul/keelhaul/internal/testing/workload"
)

// BenchmarkWaysIn times each way of using a network that is otherwise idle. Run it with -benchtime 1x. An item is a
// receipt, the result of a read, or an event. The bench command times WebSockets at full load, and bursts.
func BenchmarkWaysIn(b *testing.B) {
	n := startTimedNetwork(b)
	plain := func(a *account) any { return rpcCall("eth_sendRawTransaction", bundle(toSelf(a, ferrow)).Txs[0]) }
	legs := func(count int, edits ...edit) func(*account) any {
		return func(a *account) any {
			var txs []*types.Transaction
			for i := range count {
				txs = append(txs, toSelf(a, i%len(n.Chains), edits...))
			}
			return bundle(txs...).message(1)
		}
	}
	batch := func(one func(*account) any) func(*account) any {
		return func(a *account) any {
			calls := make([]any, 100)
			for i := range calls {
				calls[i] = one(a)
			}
			return calls
		}
	}
	read := func(method, block string) func(*account) any {
		return func(a *account) any { return rpcCall(method, a.address, block) }
	}
	lookUp := func(method string) func(*account) any {
		return func(a *account) any { return rpcCall(method, toSelf(a, ferrow).Hash()) } // Nobody has sent it.
	}
	large := func(tx *types.DynamicFeeTx) { tx.Data, tx.Gas = make([]byte, 128_000), 1_400_000 }
	wallet := n.chainURL(ferrow)
	for _, w := range []way{
		{"lone WebSocket", overSocket, n.url, 1, 300, 1, legs(1)},
		{"lone wallet", overHTTP, wallet, 1, 300, 1, plain},
		{"WebSocket", overSocket, n.url, 64, 300, 1, legs(1)},
		{"wallet HTTP", overHTTP, wallet, 64, 300, 1, plain},
		{"wallet WebSocket", overSocket, wallet, 64, 300, 1, plain},
		{"batch", overHTTP, n.url, 1, 150, 100, batch(legs(1))},
		{"wallet batch", overHTTP, wallet, 1, 150, 100, batch(plain)},
		{"16 legs", overSocket, n.url, 8, 200, 1, legs(16)},
		{"128 KB", overHTTP, n.url, 1, 60, 1, legs(1, large)},
		{"read nonce", overHTTP, wallet, 16, 500, 1, read("eth_getTransactionCount", "pending")},
		{"look up status", overHTTP, n.url, 1, 100, 1, lookUp("keelhaul_getTransactionStatus")},
		{"look up transaction", overHTTP, wallet, 1, 100, 1, lookUp("eth_getTransactionByHash")},
		{"read balance", overHTTP, wallet, 16, 500, 1, read("eth_getBalance", "latest")},
	} {
		b.Run(w.name, func(b *testing.B) { n.timeWay(b, w) })
	}
	for _, atOnce := range []int{1, 100} {
		b.Run(fmt.Sprint("Go client by ", atOnce), func(b *testing.B) { n.timeGoClient(b, atOnce) })
		b.Run(fmt.Sprint("SDK by ", atOnce), func(b *testing.B) { n.timeSDK(b, atOnce) })
	}
	promises := n.awaitVerdicts(b)
	b.Run("subscription", func(b *testing.B) { n.timeSubscription(b, promises) })
	require(b, n.network.Stop())
	b.Run("replay", func(b *testing.B) {
		require(b, exec.Command(harness.Binary, "replay", "--dir", n.dir).Run())
		b.ReportMetric(float64(promises)/b.Elapsed().Seconds(), "items/s")
	})
}

func require(b *testing.B, err error) {
	if b.Helper(); err != nil {
		b.Fatal(err)
	}
}

func rpcCall(method string, params ...any) any {
	return map[string]any{"jsonrpc": "2.0", "id": 1, "method": method, "params": params}
}

// toSelf returns a payment whose recipient is in no demand, so that its price does not rise.
func toSelf(a *account, chain int, edits ...edit) *types.Transaction {
	return a.nextTx(chain, append(edits, func(tx *types.DynamicFeeTx) { tx.To = &a.address })...)
}

type timedNetwork struct {
	*gateway
	network *devnet.Network
	client  *client.Client
	dir     string
}

func startTimedNetwork(b *testing.B) *timedNetwork {
	w, err := workload.Load("../workloads/steady.json")
	require(b, err)
	port, release, err := devnet.ReservePorts()
	require(b, err)
	b.Cleanup(release)
	n := &timedNetwork{dir: filepath.Join(b.TempDir(), "network")}
	n.network, err = devnet.Up(b.Context(), devnet.Options{Dir: n.dir, Port: port, Binary: harness.Binary, Genesis: w.Shape})
	require(b, err)
	b.Cleanup(func() { _ = n.network.Stop() }) // It has been stopped, unless the benchmark has failed.
	n.gateway = &gateway{url: n.network.Config.Of(config.Gateway)[0].URL()}
	require(b, jsonrpc.Call(b.Context(), n.url, n.gateway, "keelhaul_network"))
	n.client, err = client.Dial(b.Context(), n.url)
	require(b, err)
	return n
}

// processorTimes returns what this process, the gateways and all other nodes have used.
func (n *timedNetwork) processorTimes(b *testing.B) map[string]time.Duration {
	of := func(pid int) time.Duration {
		var used unix.Timespec
		require(b, unix.ClockGettime(int32(^pid<<3|2), &used)) // This is the clock that clock_getcpuclockid gives.
		return time.Duration(used.Nano())
	}
	times := map[string]time.Duration{"client": of(os.Getpid())}
	for _, node := range n.network.Nodes() {
		if node.Role == config.Gateway {
			times["gateway"] += of(node.PID)
		} else {
			times["others"] += of(node.PID)
		}
	}
	return times
}

// measure runs work, which gets that many items and returns its waits, and reports the figures.
func (n *timedNetwork) measure(b *testing.B, items int, work func() []time.Duration) {
	before := n.processorTimes(b)
	b.ResetTimer()
	reportWaits(b, work())
	b.ReportMetric(float64(items)/b.Elapsed().Seconds(), "items/s")
	for name, used := range n.processorTimes(b) {
		b.ReportMetric(float64((used-before[name]).Microseconds())/float64(items), name+"-µs/item")
	}
}

func reportWaits(b *testing.B, waits []time.Duration) {
	if slices.Sort(waits); len(waits) > 0 {
		b.ReportMetric(waits[len(waits)/2].Seconds()*1000, "p50-ms")
		b.ReportMetric(waits[len(waits)*99/100].Seconds()*1000, "p99-ms")
	}
}

// A way has callers that each send messages, one after the answer to the other. An answer has that many items.
type way struct {
	name                     string
	connect                  func(b *testing.B, url string) exchange
	url                      string
	callers, messages, items int
	message                  func(*account) any
}

type exchange func(message []byte) (answer []byte, err error)

func overHTTP(b *testing.B, url string) exchange {
	web := &http.Client{Transport: new(http.Transport)}
	b.Cleanup(web.CloseIdleConnections)
	return func(message []byte) ([]byte, error) {
		response, err := web.Post(url, "application/json", bytes.NewReader(message))
		if err != nil {
			return nil, err
		}
		defer response.Body.Close()
		return io.ReadAll(response.Body)
	}
}

func overSocket(b *testing.B, url string) exchange {
	conn, _, err := websocket.Dial(b.Context(), url, nil)
	require(b, err)
	b.Cleanup(func() { conn.CloseNow() })
	return func(message []byte) (answer []byte, err error) {
		if err = conn.Write(b.Context(), websocket.MessageText, message); err == nil {
			_, answer, err = conn.Read(b.Context())
		}
		return answer, err
	}
}

func (n *timedNetwork) timeWay(b *testing.B, w way) {
	var callers []func() error
	waits := make([]time.Duration, w.callers*w.messages)
	for own := range slices.Chunk(waits, w.messages) {
		send, sender, messages := w.connect(b, w.url), n.newAccount(), make([][]byte, w.messages)
		for i := range messages {
			messages[i], _ = json.Marshal(w.message(sender))
		}
		callers = append(callers, func() error {
			for i, message := range messages {
				began := time.Now()
				answer, err := send(message)
				own[i] = time.Since(began)
				if err != nil || bytes.Count(answer, []byte(`"result"`)) != w.items {
					return fmt.Errorf("got %v, and %.400s", err, answer)
				}
				if w.callers*w.items == 1 {
					time.Sleep(5 * time.Millisecond) // The network is idle again by then.
				}
			}
			return nil
		})
	}
	n.measure(b, len(waits)*w.items, func() []time.Duration {
		var all errgroup.Group
		for _, caller := range callers {
			all.Go(caller)
		}
		require(b, all.Wait())
		return waits
	})
}

// timeGoClient sends bundles of two legs, atOnce at a time. The first round also asks for nonces, prices and the time.
func (n *timedNetwork) timeGoClient(b *testing.B, atOnce int) {
	rounds := max(100, 1000/atOnce)
	sender := n.newAccount()
	pipeline := n.client.Pipeline(b.Context(), sender.key)
	calls := []client.Call{{Chain: "ferrow", To: sender.address}, {Chain: "quay", To: sender.address}}
	n.measure(b, rounds*atOnce, func() (waits []time.Duration) {
		for range rounds {
			began, futures := time.Now(), make([]*client.Future, atOnce)
			for i := range futures {
				futures[i] = pipeline.Send(client.Options{}, calls...)
			}
			for _, future := range futures {
				_, err := future.Wait()
				require(b, err)
			}
			waits = append(waits, time.Since(began))
		}
		b.ReportMetric(waits[0].Seconds()*1000, "first-ms")
		return waits[1:]
	})
}

// timeSDK is timeGoClient for the TypeScript SDK, which npm ci must have prepared.
func (n *timedNetwork) timeSDK(b *testing.B, atOnce int) {
	const bundles = 300
	require(b, exec.Command("npm", "run", "--prefix", "../sdk", "build").Run())
	text, err := exec.Command("node", "../sdk/dist/test/speed.js", n.url, strconv.Itoa(bundles), strconv.Itoa(atOnce)).Output()
	require(b, err)
	var figures struct {
		WaitsMs []float64
		CPUMs   float64
	}
	require(b, json.Unmarshal(text, &figures))
	var waits []time.Duration
	for _, ms := range figures.WaitsMs {
		waits = append(waits, workload.Seconds(ms/1000))
	}
	reportWaits(b, waits)
	b.ReportMetric(figures.CPUMs*1000/bundles, "client-µs/item")
}

// awaitVerdicts waits until all promises are judged, and returns their number.
func (n *timedNetwork) awaitVerdicts(b *testing.B) int {
	sender := n.newAccount()
	last, err := n.client.Pipeline(b.Context(), sender.key).Send(client.Options{}, client.Call{Chain: "ferrow"}).Wait()
	require(b, err)
	_, err = n.client.WaitVerdict(b.Context(), last)
	require(b, err)
	return int(last.Promise.Sequence)
}

// timeSubscription reads all promises of the record, from the first.
func (n *timedNetwork) timeSubscription(b *testing.B, promises int) {
	n.measure(b, promises, func() []time.Duration {
		left := promises
		for _, err := range n.client.Promises(b.Context(), client.Filter{From: 1}) {
			if require(b, err); left == 1 {
				break
			}
			left--
		}
		return nil
	})
}
