package e2e

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"io"
	"net"
	"net/http"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/keelhaul/keelhaul/e2e/harness"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
	"github.com/keelhaul/keelhaul/promise"
)

// portFlood is a flood from 127.0.0.2 against any of a network's ports. It runs until its context ends.
type portFlood struct {
	ctx     context.Context
	network *config.Network
	dialer  net.Dialer
	web     *http.Client
	running sync.WaitGroup
}

// newPortFlood returns a flood whose connections come from 127.0.0.2, so that the nodes can tell it from the test's
// honest clients.
func newPortFlood(ctx context.Context, network *config.Network) *portFlood {
	s := &portFlood{ctx: ctx, network: network, dialer: net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}}}
	s.web = &http.Client{Transport: &http.Transport{DialContext: s.dialer.DialContext, MaxIdleConnsPerHost: 10_000}}
	return s
}

// repeat calls once in a loop on several goroutines. It starts the given number on a machine with 32 cores, and fewer
// on a smaller machine, where the nodes share their cores with the flood's own work.
func (s *portFlood) repeat(goroutines int, once func()) {
	for range max(1, goroutines*min(runtime.NumCPU(), 32)/32) {
		s.running.Go(func() {
			for s.ctx.Err() == nil {
				once()
			}
		})
	}
}

// request repeats an HTTP request on the given number of connections, and discards the responses.
func (s *portFlood) request(connections int, method, url string, body []byte) {
	s.repeat(connections, func() {
		request, _ := http.NewRequestWithContext(s.ctx, method, url, bytes.NewReader(body))
		response, err := s.web.Do(request)
		if err != nil {
			time.Sleep(10 * time.Millisecond)
			return
		}
		io.Copy(io.Discard, response.Body)
		response.Body.Close()
	})
}

// calls sends batches of 128 equal calls, which is as many as a node runs at once for a connection.
func (s *portFlood) calls(connections int, url, method string, params ...any) {
	one := map[string]any{"jsonrpc": "2.0", "id": 1, "method": method, "params": params}
	body, _ := json.Marshal(slices.Repeat([]any{one}, 128))
	s.request(connections, http.MethodPost, url, body)
}

// handshakes begins TLS handshakes, which a peer port must answer before it learns that the client has no certificate.
func (s *portFlood) handshakes(connections int, address string) {
	s.repeat(connections, func() {
		dialer := tls.Dialer{NetDialer: &s.dialer, Config: &tls.Config{InsecureSkipVerify: true}}
		conn, err := dialer.DialContext(s.ctx, "tcp", address)
		if err != nil {
			time.Sleep(100 * time.Millisecond)
			return
		}
		// A reset keeps the machine from being left with thousands of closing sockets.
		conn.(*tls.Conn).NetConn().(*net.TCPConn).SetLinger(0)
		conn.Close()
	})
}

// TestNoFloodOnAnyPortBreaksAPromise tries to earn penalties by flooding each port in turn, and no promise may break
// (G44). Each flood begins just before a chain's block closes. The attacker then gets promises for some megabytes,
// which the chain must read before the legs behind them.
func TestNoFloodOnAnyPortBreaksAPromise(t *testing.T) {
	harness.TakeCores(t, harness.FloodedNetwork)
	network := harness.Start(t, devnet.Options{Gateways: 1})
	g := connect(t, network.Gateway(0))
	chain := network.Config.Locate(g.Chains[quay].Name)
	costly := includeCostlyTransactions(t, g)
	costlyLeg := costly.Promise.Legs[0]
	costlyBlock := hexutil.Uint64(costlyLeg.BlockNumber)
	forged := *costly
	forged.Signature[0]++
	garbage := []byte("[" + strings.Repeat("0,", 250_000) + "0]")

	floods := []struct {
		name  string
		begin func(*portFlood)
	}{
		{"reads by hash, through a gateway", func(s *portFlood) {
			s.calls(32, g.chainURL(quay), "eth_getTransactionByHash", costlyLeg.TxHash)
		}},
		{"reads by hash", func(s *portFlood) {
			s.calls(32, chain.URL(), "eth_getTransactionByHash", costlyLeg.TxHash)
		}},
		{"whole blocks, old balances and fees", func(s *portFlood) {
			s.calls(8, g.chainURL(quay), "eth_getBlockByNumber", costlyBlock, true)
			s.calls(12, chain.URL(), "eth_getBalance", common.Address{1}, "finalized")
			s.calls(12, chain.URL(), "eth_feeHistory", 1024, "latest", make([]int, 100))
		}},
		{"garbage and thousands of connections", func(s *portFlood) {
			s.request(64, http.MethodPost, chain.URL(), garbage)
			s.request(2000, http.MethodGet, chain.URL()+"/status", nil)
		}},
		{"the sequencers' ports", func(s *portFlood) {
			for _, sequencer := range s.network.Of(config.Sequencer) {
				s.request(300, http.MethodGet, sequencer.URL()+"/metrics", nil)
				s.request(300, http.MethodGet, sequencer.URL()+"/status", nil)
				s.request(32, http.MethodPost, sequencer.URL(), garbage)
			}
		}},
		{"settlement's ports", func(s *portFlood) {
			for _, member := range s.network.Of(config.Settlement) {
				s.calls(12, member.URL(), "keelhaul_claim", &forged)
				s.calls(12, member.URL(), "keelhaul_reportConflict", costly, &forged, common.Address{1})
				s.calls(4, member.URL(), "keelhaul_getEvents", "promises", map[string]string{"from": "0x1"})
				s.request(16, http.MethodGet, member.URL()+"/record/v1?from=1", nil)
			}
		}},
		{"handshakes on peer ports", func(s *portFlood) {
			for _, node := range append(s.network.Of(config.Sequencer), chain) {
				s.handshakes(200, node.Peer)
			}
		}},
	}
	receipts := make([][]*promise.Receipt, len(floods))
	for i, flood := range floods {
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		s := newPortFlood(ctx, network.Config)
		receipts[i] = promiseAcrossASeal(t, g, network.Config.Genesis, func() { flood.begin(s) })

		// The flood goes on until a bystander has been served.
		began := time.Now()
		call[hexutil.Big](t, g.chainURL(quay), "eth_getBalance", common.Address{1}, "latest")
		connect(t, g.url)
		cheap := time.Since(began)
		call[json.RawMessage](t, g.chainURL(quay), "eth_getBlockByNumber", costlyBlock, true)
		t.Logf("%s: %d promises; a bystander's cheap reads took %v, and a whole block %v", flood.name, len(receipts[i]),
			cheap, time.Since(began)-cheap)
		stop()
		s.running.Wait()
		s.web.CloseIdleConnections()
	}
	for i, flood := range floods {
		broken := 0
		for _, r := range receipts[i] {
			if g.awaitVerdict(t, r).Status == "broken" {
				broken++
			}
		}
		if broken > 0 {
			t.Errorf("%s: %d of %d promises broke", flood.name, broken, len(receipts[i]))
		}
	}
}

// includeCostlyTransactions gets four transactions with access lists of nearly 128 KiB included in Quay, and returns
// their receipt.
func includeCostlyTransactions(t *testing.T, g *gateway) *promise.Receipt {
	sender := g.newAccount()
	var txs []*types.Transaction
	for range 4 {
		txs = append(txs, sender.nextTx(quay, gas(8_000_000), func(tx *types.DynamicFeeTx) {
			tx.AccessList = types.AccessList{{StorageKeys: make([]common.Hash, 3900)}}
		}))
	}
	receipt := g.promise(t, bundle(txs...))
	g.checkHonored(t, receipt)
	return receipt
}

// promiseAcrossASeal begins a flood 900 ms before one of Quay's seals, and asks for promises for padding and then for
// transfers. It returns the receipts when the chain can no longer be waiting for their legs. A chain's requests may be
// refused, but not for ever, so there is always a receipt from the time of the flood.
func promiseAcrossASeal(
	t *testing.T, g *gateway, genesis *genesis.Genesis, beginFlood func(),
) (receipts []*promise.Receipt) {
	const lead, catchUp = 900 * time.Millisecond, time.Second
	padding := make([]request, 1+min(runtime.NumCPU(), 32)/2)
	for i := range padding {
		sender := g.newAccount()
		var txs []*types.Transaction
		for range 8 {
			txs = append(txs, sender.nextTx(quay, gas(1_400_000), func(tx *types.DynamicFeeTx) {
				tx.Data = make([]byte, 127<<10)
			}))
		}
		padding[i] = bundle(txs...)
	}
	var mu sync.Mutex
	var asking sync.WaitGroup
	ask := func(r request) {
		answers, err := g.post(r)
		if err == nil && answers[0].Error == nil {
			mu.Lock()
			defer mu.Unlock()
			receipts = append(receipts, answers[0].Result)
		}
	}

	seal := time.UnixMilli(genesis.SealMs(quay, genesis.BlockAt(quay, time.Now().Add(lead).UnixMilli())+1))
	time.Sleep(time.Until(seal) - lead)
	beginFlood()
	time.Sleep(100 * time.Millisecond)
	for _, r := range padding {
		asking.Go(func() { ask(r) })
	}
	for time.Now().Before(seal) {
		asking.Go(func() { ask(bundle(g.newAccount().nextTx(quay))) })
		time.Sleep(20 * time.Millisecond)
	}
	asking.Wait()
	time.Sleep(time.Until(seal.Add(catchUp)))
	if len(receipts) == 0 {
		receipts = append(receipts, g.promise(t, bundle(g.newAccount().nextTx(quay))))
	}
	return receipts
}
