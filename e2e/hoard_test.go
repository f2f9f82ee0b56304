package e2e

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/keelhaul/keelhaul/e2e/harness"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
	"github.com/keelhaul/keelhaul/promise"
)

const (
	nodesAddress = "127.0.0.1"
	freshAddress = "127.0.0.9"
	// messageTimeout is how long a node waits for the rest of a message. An honest client must be served before the
	// timeout frees what the hoarders hold.
	messageTimeout = 30 * time.Second
)

// hoarderAddresses are the addresses from which hoarders connect. The nodes and some honest clients use the first too.
var hoarderAddresses = []string{nodesAddress, "127.0.0.2", "127.0.0.3", "127.0.0.4", "127.0.0.5"}

// TestHoardersShutNobodyOut lets hostile clients take all the memory and connections that they can, in six ways. Honest
// clients must still be served, even at a hoarder's address (G44).
// Guarantees: G44.
func TestHoardersShutNobodyOut(t *testing.T) {
	t.Parallel()
	harness.TakeCores(t, harness.BusyNetwork)
	network := harness.Start(t, devnet.Options{Gateways: 1, Tuning: func(u *config.Tuning) {
		u.Limits.MemoryMiB, u.Limits.AddressMemoryMiB = 96, 96
		u.Limits.Connections, u.Limits.AddressConnections = 300, 100
	}})
	g := connect(t, network.Gateway(0))
	receipt := g.promise(t, bundle(g.newAccount().nextTx(ferrow)))
	gateways := network.Config.Of(config.Gateway)
	all := slices.Concat(gateways, network.Config.Of(config.Settlement), network.Config.Of(config.Oracle))
	// Calls that a gateway relays to this paused chain are slow.
	_, _, err := network.Inject(t.Context(), devnet.Fault{Do: "pause", Target: g.Chains[otterby].Name})
	check(t, err)

	for _, c := range []struct {
		name    string
		targets []config.Node
		hoard   func(*hoarder)
	}{
		{"unfinished POSTs", all, (*hoarder).leavePostsUnfinished},
		{"unfinished WebSocket messages", all, (*hoarder).leaveMessagesUnfinished},
		{"idle connections", all, (*hoarder).idle},
		{"idle subscriptions", gateways, (*hoarder).subscribe},
		{"unread results", gateways, (*hoarder).leaveResultsUnread},
		{"slow relayed calls", gateways, (*hoarder).callSlowChain},
	} {
		t.Run(c.name, func(t *testing.T) {
			began := time.Now()
			var hoarding sync.WaitGroup
			for _, node := range c.targets {
				hoarding.Go(func() { c.hoard(&hoarder{ctx: t.Context(), node: node}) })
			}
			hoarding.Wait()
			for _, address := range []string{freshAddress, nodesAddress} {
				v := &honestClient{t: t, address: address, deadline: began.Add(messageTimeout)}
				v.useGateway(g, receipt)
				for _, member := range network.Config.Of(config.Settlement) {
					v.call(member.URL(), nil, "keelhaul_claim", receipt)
				}
			}
			v := &honestClient{t: t, address: freshAddress, deadline: began.Add(messageTimeout)}
			v.watchOracles(network.Config.Of(config.Oracle))
		})
	}
}

// TestPublicLimitsDoNotChokeTheNodes lets an unauthenticated client at the nodes' own address use up that address's
// rate limit at a chain and at every settlement member. The nodes must still reach each other (G44).
func TestPublicLimitsDoNotChokeTheNodes(t *testing.T) {
	t.Parallel()
	network := harness.Start(t, devnet.Options{Gateways: 1, Tuning: func(u *config.Tuning) {
		u.Limits = config.DefaultLimits()
	}})
	g := connect(t, network.Gateway(0))
	outsider := &honestClient{t: t, address: nodesAddress}
	// This parameter costs more than an address's rate restores within messageTimeout.
	costly := strings.Repeat(" ", jsonrpc.MaxMessageBytes-1<<10)
	chain, _ := network.Config.Node(g.Chains[ferrow].Name)
	for _, node := range append(network.Config.Of(config.Settlement), chain) {
		harness.Eventually(t, "the outsider has spent its rate", func() error {
			_ = outsider.post(node.URL(), nil, "unknown", costly)
			err := outsider.post(node.URL(), nil, "unknown")
			return expect(errors.Is(err, refusal.RateLimited), "%s answers %v", node.Name, err)
		})
	}
	v := &honestClient{t: t, address: freshAddress, deadline: time.Now().Add(messageTimeout)}
	v.call(g.chainURL(ferrow), nil, "eth_blockNumber")
	v.call(g.url, nil, "keelhaul_getSettlementBlock", "latest")
	v.watchOracles(network.Config.Of(config.Oracle))
}

// dialerFrom returns a dialer whose connections come from the given local IP address.
func dialerFrom(address string) *net.Dialer {
	return &net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(address)}}
}

// hoarder is a hostile client that takes all the resources that it can from one node, and holds them until its context
// ends. It expects to be refused and disconnected.
type hoarder struct {
	ctx    context.Context
	node   config.Node
	opened int
}

// send writes to a new connection, from the next of the hoarder's addresses. It never reads.
func (h *hoarder) send(text string) {
	h.opened++
	conn, err := dialerFrom(hoarderAddresses[h.opened%len(hoarderAddresses)]).Dial("tcp", h.node.HTTP)
	if err != nil {
		return
	}
	context.AfterFunc(h.ctx, func() { conn.Close() })
	conn.SetWriteDeadline(time.Now().Add(time.Second))
	conn.Write([]byte(text))
}

// inFallingSizes sends large messages and then smaller ones, which take the memory that the larger ones left.
func (h *hoarder) inFallingSizes(message func(size int) string) {
	for _, size := range []int{4 << 20, 512 << 10, 64 << 10, 17 << 10} {
		text := message(size)
		for range 10 {
			h.send(text)
			time.Sleep(20 * time.Millisecond)
		}
	}
}

// postHeader returns the header of an HTTP POST that announces a body of size bytes.
func postHeader(path string, size int) string {
	return fmt.Sprintf("POST %s HTTP/1.1\r\nHost: node\r\nContent-Length: %d\r\n\r\n", path, size)
}

const upgrade = "GET / HTTP/1.1\r\nHost: node\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n" +
	"Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n"

// frame returns a WebSocket text frame with a mask of zeros. Unless the frame is final, more of its message must
// follow.
func frame(text string, final bool) string {
	const textFrame, finalFrame, maskedAndLong = 0x01, 0x80, 0xff
	header := binary.BigEndian.AppendUint64([]byte{textFrame, maskedAndLong}, uint64(len(text)))
	if final {
		header[0] |= finalFrame
	}
	return string(header) + "\x00\x00\x00\x00" + text
}

// callText returns the text of a JSON-RPC call. The params are JSON values, separated by commas.
func callText(method, params string) string {
	return fmt.Sprintf(`{"jsonrpc":"2.0","id":1,"method":%q,"params":[%s]}`, method, params)
}

// leavePostsUnfinished sends HTTP POSTs whose bodies lack their last byte.
func (h *hoarder) leavePostsUnfinished() {
	h.inFallingSizes(func(size int) string { return postHeader("/", size+1) + strings.Repeat(" ", size) })
}

// leaveMessagesUnfinished sends WebSocket messages that lack their final fragment.
func (h *hoarder) leaveMessagesUnfinished() {
	h.inFallingSizes(func(size int) string { return upgrade + frame(strings.Repeat(" ", size), false) })
}

// idle opens 600 WebSocket connections, and sends no message on them.
func (h *hoarder) idle() {
	for range 600 {
		h.send(upgrade)
	}
}

func (h *hoarder) subscribe() {
	for range 20 {
		h.send(upgrade + strings.Repeat(frame(callText("keelhaul_subscribe", `"verdicts"`), true), 20))
		time.Sleep(50 * time.Millisecond)
	}
}

// leaveResultsUnread calls rpc.discover 2,000 times on each of 10 WebSocket connections, and reads none of the results.
func (h *hoarder) leaveResultsUnread() {
	for range 10 {
		h.send(upgrade + strings.Repeat(frame(callText("rpc.discover", ""), true), 2000))
	}
	time.Sleep(2 * time.Second)
}

// callSlowChain sends 20 JSON-RPC batches of 128 calls to Otterby's endpoint.
func (h *hoarder) callSlowChain() {
	batch := "[" + strings.Join(slices.Repeat([]string{callText("eth_blockNumber", "")}, 128), ",") + "]"
	for range 20 {
		h.send(postHeader("/chain/otterby", len(batch)) + batch)
		time.Sleep(20 * time.Millisecond)
	}
}

// honestClient is a well-behaved client that opens a new connection for each call.
type honestClient struct {
	t        *testing.T
	address  string
	deadline time.Time
}

// web returns an HTTP client that opens a new connection from the client's IP address for each call.
func (v *honestClient) web() *http.Client {
	return &http.Client{Transport: &http.Transport{DialContext: dialerFrom(v.address).DialContext,
		DisableKeepAlives: true}}
}

// retry repeats a call that may fail on a busy machine, until the client's deadline. A refusal that is due to a limit
// fails the test at once.
func (v *honestClient) retry(what string, try func() error) {
	v.t.Helper()
	for err := try(); err != nil; err = try() {
		isLimited := errors.Is(err, refusal.Overloaded) || errors.Is(err, refusal.RateLimited)
		if isLimited || time.Now().After(v.deadline) {
			v.t.Errorf("%s from %s: %v", what, v.address, err)
			return
		}
		time.Sleep(50 * time.Millisecond)
	}
}

// rawAnswer is a JSON-RPC response whose result has not been decoded.
type rawAnswer struct {
	Result json.RawMessage
	Error  *jsonrpc.Error
}

// decode returns the response's error, or else decodes the result into result, unless that is nil.
func (a rawAnswer) decode(result any) error {
	if a.Error != nil {
		return a.Error
	}
	if result == nil {
		return nil
	}
	return json.Unmarshal(a.Result, result)
}

// callObject returns a JSON-RPC call, ready to be encoded.
func callObject(method string, params ...any) map[string]any {
	return map[string]any{"jsonrpc": "2.0", "id": 1, "method": method, "params": params}
}

// post makes one JSON-RPC call over HTTP, without retrying.
func (v *honestClient) post(url string, result any, method string, params ...any) error {
	body, _ := json.Marshal(callObject(method, params...))
	response, err := v.web().Post(url, "application/json", bytes.NewReader(body))
	if err != nil {
		return err
	}
	defer response.Body.Close()
	var answer rawAnswer
	if err := json.NewDecoder(response.Body).Decode(&answer); err != nil {
		return err
	}
	return answer.decode(result)
}

func (v *honestClient) call(url string, result any, method string, params ...any) {
	v.t.Helper()
	v.retry(method+" at "+url, func() error { return v.post(url, result, method, params...) })
}

// useGateway makes each kind of call that the hoarders try to block.
func (v *honestClient) useGateway(g *gateway, receipt *promise.Receipt) {
	sender := g.newAccount()
	v.call(g.url, nil, "keelhaul_network")
	v.call(g.url, nil, "keelhaul_slots")
	v.call(g.url, nil, "keelhaul_collateral")
	v.call(g.chainURL(ferrow), nil, "eth_chainId")
	v.call(g.chainURL(ferrow), nil, "eth_gasPrice")
	v.call(g.chainURL(ferrow), nil, "eth_getTransactionCount", sender.address, "pending")

	var large []*types.Transaction
	for range 8 {
		large = append(large, sender.nextTx(ferrow, gas(1_300_000), func(tx *types.DynamicFeeTx) {
			tx.Data = make([]byte, 120_000)
		}))
	}
	v.call(g.url, nil, "keelhaul_promise", bundle(large...))
	v.retry("a subscription", func() error { return v.subscribe(g.url) })
	v.call(g.url, nil, "keelhaul_claim", receipt)
}

func (v *honestClient) subscribe(url string) error {
	ws, _, err := websocket.Dial(v.t.Context(), url, &websocket.DialOptions{HTTPClient: v.web()})
	if err != nil {
		return err
	}
	defer ws.CloseNow()
	if err := wsjson.Write(v.t.Context(), ws, callObject("keelhaul_subscribe", "promises")); err != nil {
		return err
	}
	var answer rawAnswer
	if err := wsjson.Read(v.t.Context(), ws, &answer); err != nil {
		return err
	}
	return answer.decode(nil)
}

// watchOracles waits until each oracle has a settlement block that was made after this call began.
func (v *honestClient) watchOracles(oracles []config.Node) {
	since := time.Now()
	for _, oracle := range oracles {
		v.retry("following the record at "+oracle.Name, func() error {
			var head struct{ TimeMs hexutil.Uint64 }
			if err := v.post(oracle.URL(), &head, "keelhaul_getSettlementBlock", "latest"); err != nil {
				return err
			}
			return expect(int64(head.TimeMs) > since.UnixMilli(), "it has no new block")
		})
	}
}
