package gateway

import (
	"cmp"
	"context"
	"crypto/ecdsa"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/core/ethtx/txtest"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/core/wire"
	"github.com/keelhaul/keelhaul/internal/gateway/pipeline"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/platform/node"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
	"github.com/keelhaul/keelhaul/promise"
)

// A testNetwork is a real gateway, with real connections to whichever other nodes a test fakes.
type testNetwork struct {
	*config.Network
	t           testing.TB
	url         string
	stopGateway func()
}

// must returns v, and panics if err is not nil.
func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// newTestNetwork configures a whole network on loopback, and starts only its gateway, gateway-1. The gateway has the
// limits for load tests in place of the default limits, unless the changes set others.
func newTestNetwork(t testing.TB, changes ...func(*config.Topology)) *testNetwork {
	port, release, err := devnet.ReservePorts()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(release)
	genesis := genesis.Default(time.Now())
	hosts := map[config.Role][]string{}
	nodeCounts := map[config.Role]int{
		config.Gateway: 1, config.Sequencer: 3, config.ChainRole: 6, config.Settlement: 3, config.Oracle: 2,
	}
	for role, count := range nodeCounts {
		hosts[role] = slices.Repeat([]string{"127.0.0.1"}, count)
	}
	topology := config.Topology{Tuning: config.DefaultTuning(), Nodes: must(devnet.Place(genesis, hosts, port))}
	topology.Tuning.Limits = config.LoadTestLimits()
	for _, change := range changes {
		change(&topology)
	}
	s := &testNetwork{Network: must(config.Create(t.TempDir(), genesis, topology)), t: t, url: topology.Nodes[0].URL()}
	s.stopGateway = s.start("gateway-1", config.Gateway, Run)
	return s
}

// start runs the named node with the given function, until stop is called or the test ends.
func (s *testNetwork) start(name string, role config.Role, run func(context.Context, *node.Node) error) (stop func()) {
	return s.startIn(s.t.TempDir(), name, role, run)
}

// startIn is start with a given data directory.
func (s *testNetwork) startIn(dataDir, name string, role config.Role, run func(context.Context, *node.Node) error) (stop func()) {
	n := must(node.Open(s.Dir, name, dataDir, role))
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() {
		if err := run(ctx, n); err != nil {
			s.t.Error(err)
		}
	})
	stop = func() { cancel(); running.Wait(); n.Close() }
	s.t.Cleanup(stop)
	return stop
}

// serve fakes the named node with a JSON-RPC server on that node's HTTP address.
func (s *testNetwork) serve(name string, methods jsonrpc.Methods) (stop func() error) {
	n, _ := s.Node(name)
	if n.Role == config.Settlement && methods["keelhaul_getChains"] == nil {
		methods["keelhaul_getChains"] = func(context.Context, jsonrpc.Params) (any, error) { return s.Genesis.Registry(), nil }
	}
	server := &http.Server{Handler: jsonrpc.Handler(methods)}
	go server.Serve(must(net.Listen("tcp", n.HTTP)))
	s.t.Cleanup(func() { server.Close() })
	return server.Close
}

// get returns the status and the body of the gateway's response to an HTTP GET.
func (s *testNetwork) get(path string) (status int, body string) {
	response := must(http.Get(s.url + path))
	defer response.Body.Close()
	return response.StatusCode, string(must(io.ReadAll(response.Body)))
}

// A response is the answer to one call.
type response struct {
	Result json.RawMessage
	Error  *jsonrpc.Error
}

// post makes one call as a client does.
func (s *testNetwork) post(path, method, params string) (answer response) {
	call := fmt.Sprintf(`{"jsonrpc":"2.0","id":1,"method":%q,"params":%s}`, method, params)
	posted := must(http.Post(s.url+path, "application/json", strings.NewReader(call)))
	defer posted.Body.Close()
	must(0, json.NewDecoder(posted.Body).Decode(&answer))
	return answer
}

// startLeader runs l as the named sequencer, and waits until the gateway follows that sequencer.
func (s *testNetwork) startLeader(name string, l *fakeLeader) (stop func()) {
	stop = s.start(name, config.Sequencer, func(ctx context.Context, n *node.Node) error {
		l.node = n
		l.key = must(s.SigningKey(name))
		l.nonces = map[uint64]uint64{}
		l.promised = map[common.Hash]promise.Promise{}
		return n.Run(ctx, l)
	})
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(tick) {
		if _, status := s.get("/status"); strings.Contains(status, `"following":"`+name) {
			return stop
		}
	}
	s.t.Fatal("the gateway does not follow ", name)
	return nil
}

// A fakeLeader stands in for the leading sequencer. It tracks the nonces of one sender.
type fakeLeader struct {
	epoch promise.Epoch
	// block is the one that it promises. By default that is never due, however slowly a test runs.
	block promise.BlockNumber
	// unanswered, if set, receives a signal for each frame, and the leader then answers no frame.
	unanswered chan struct{}
	// script, if set, decides every request.
	script func(*protocol.Request) protocol.Outcome
	// log and next are the Log and the NextSequence of its heartbeats.
	log  protocol.Era
	next promise.Sequence
	// final, lastLost, clockAhead and chainAhead go into the first chain's slot.
	final, lastLost promise.BlockNumber
	clockAhead      time.Duration
	chainAhead      time.Duration
	closesChains    bool
	// editSlots, if set, changes the slots of each heartbeat.
	editSlots func([]protocol.OpenSlot)
	// end, if set, comes with each answer in place of what the heartbeats say.
	end *protocol.BookEnd
	// hurried has the AwaitedChains of all frames.
	hurried atomic.Uint64

	node     *node.Node
	key      *ecdsa.PrivateKey
	nonces   map[uint64]uint64
	promised map[common.Hash]promise.Promise
}

func (l *fakeLeader) Flush(time.Time) {}

func (l *fakeLeader) Tick(time.Time) {
	l.node.Transport.Send("gateway-1", &protocol.Heartbeat{Epoch: l.epoch, Leading: true, Slots: l.slots(), Log: l.log, NextSequence: l.next})
}

func (l *fakeLeader) slots() []protocol.OpenSlot {
	slots := slices.Repeat([]protocol.OpenSlot{{OpenBlock: 9, GasLeft: 1000, Accepting: !l.closesChains}}, 6)
	slots[0].CommitCursor = protocol.Cursor{Block: 9, Next: 4}
	slots[0].LastLostBlock = l.lastLost
	if slots[0].FinalBlock = l.final; l.clockAhead > 0 {
		slots[0].TimeMs = uint64(time.Now().Add(l.clockAhead).UnixMilli())
	}
	if l.chainAhead > 0 {
		slots[0].ClosedUntilMs = uint64(time.Now().Add(l.chainAhead).UnixMilli())
	}
	if l.editSlots != nil {
		l.editSlots(slots)
	}
	return slots
}

func (l *fakeLeader) Receive(_ time.Time, from string, message any) {
	s, ok := message.(*protocol.Submit)
	if !ok || l.unanswered != nil {
		select {
		case l.unanswered <- struct{}{}:
		default:
		}
		return
	}
	l.hurried.Or(uint64(s.AwaitedChains))
	a := &protocol.Answer{Incarnation: s.Incarnation, Session: s.Session, Frame: s.Frame, End: l.end}
	if a.End == nil {
		a.End = &protocol.BookEnd{NextSequence: l.next}
		for _, slot := range l.slots() {
			a.End.CommitCursors = append(a.End.CommitCursors, slot.CommitCursor)
		}
	}
	for in := (wire.Reader{Rest: s.Requests}); in.More(); {
		r := protocol.ReadRequests(&in, make([]protocol.Request, 1))[0]
		a.Outcomes = append(a.Outcomes, l.decide(&r, a))
	}
	l.node.Transport.Send(from, a)
	if s.AwaitedChains != 0 { // Every chain has its legs at once, or has sealed their blocks.
		delivered := &protocol.Delivered{Epoch: l.epoch}
		for _, chain := range l.node.Net.Genesis.Chains {
			delivered.Chains = append(delivered.Chains, protocol.DeliveredLegs{ChainID: chain.ChainID, End: protocol.Cursor{Block: 1 << 30}})
		}
		l.node.Transport.Send(from, delivered)
	}
}

// decide returns the outcome of one request, and adds the batch of the request's promise to the answer.
func (l *fakeLeader) decide(r *protocol.Request, a *protocol.Answer) protocol.Outcome {
	genesis := l.node.Net.Genesis
	p, known := l.promised[r.ID]
	switch {
	case l.script != nil:
		return l.script(r)
	case r.Kind == protocol.KindNonce:
		return protocol.Outcome{Number: l.nonces[genesis.Chains[r.Chain].ChainID]}
	case r.Kind == protocol.KindReceipt && !known:
		return protocol.Outcome{}
	case !known:
		p = promise.Promise{Sequence: promise.Sequence(len(l.promised) + 1), RequestID: r.ID,
			Beneficiary: r.Txs[0].From}
		p.Penalty.SetUint64(uint64(len(r.Txs)) * 10 * 21_000 * 1e9)
		for _, tx := range r.Txs {
			if next := l.nonces[tx.ChainID]; tx.Nonce != next {
				return protocol.Outcome{Refusal: refusal.NonceTooHigh, Chain: uint8(genesis.ChainByID(tx.ChainID)),
					Number: next}
			}
			l.nonces[tx.ChainID]++
			p.Legs = append(p.Legs, promise.Leg{ChainID: tx.ChainID, BlockNumber: cmp.Or(l.block, 1<<20),
				Position: promise.Position(tx.Nonce), TxHash: tx.Hash})
		}
		p.Deadline = genesis.GraceBlocks
		l.promised[r.ID] = p
	}
	a.Batches = append(a.Batches, l.sign(&p))
	return protocol.Outcome{Number: uint64(p.Sequence), Batch: uint16(len(a.Batches) - 1), IsRepeat: known,
		Statement: wire.AppendStatement(nil, &p)}
}

// sign signs a batch of three promises, of which p is the second.
func (l *fakeLeader) sign(p *promise.Promise) (signed protocol.SignedBatch) {
	tree := promise.NewTree([]common.Hash{{1}, p.Hash(), {3}})
	for _, hash := range tree {
		signed.Tree = append(signed.Tree, hash[:]...)
	}
	signed.Batch = promise.Batch{Epoch: l.epoch, FirstSequence: p.Sequence - 1, Count: 3, Root: tree.Root()}
	signed.Signature = must(l.node.Net.Genesis.Domain().Sign(signed.Batch, l.key))
	return signed
}

func TestALookUpWaitsForTheLegsThatTheLeaderHasPromised(t *testing.T) {
	s := newTestNetwork(t)
	null := func(context.Context, jsonrpc.Params) (any, error) { return nil, nil }
	asked := make(chan string, 1)
	s.serve("ferrow", jsonrpc.Methods{
		"eth_getTransactionByHash": null, "keelhaul_getLegBlock": null,
		"keelhaul_isLatestPayment": null,
		"keelhaul_hasReached": func(_ context.Context, p jsonrpc.Params) (any, error) {
			asked <- fmt.Sprintf("%s", p)
			return true, nil
		},
	})
	s.serve("oracle-1", jsonrpc.Methods{"keelhaul_findPromise": null})
	leader := &fakeLeader{epoch: 1, next: 1}
	s.startLeader("sequencer-1", leader)
	answer := s.post("/chain/ferrow", "eth_getTransactionByHash", fmt.Sprintf("[%q]", common.Hash{1}))
	if answer.Error != nil || len(asked) == 0 || <-asked != `["0x9" "0x4"]` {
		t.Errorf("the chain was not asked about the leader's commit cursor, and the call got %+v", answer)
	}
	if hurried := protocol.ChainFilter(leader.hurried.Load()); hurried != protocol.ChainFilterOf(ferrow) {
		t.Errorf("the leader was asked to hurry the legs of the chains %b", hurried)
	}
}

func TestPromisesQueriesAndMetrics(t *testing.T) {
	s := newTestNetwork(t)
	ctx := t.Context()
	s.serve("settlement-1", signerSource(time.Now(), s.Genesis.Signers...))
	c := must(client.Dial(ctx, s.url))
	if status, _ := s.get("/readyz"); status == http.StatusOK || must(c.Slots(ctx))[0].Accepting {
		t.Error("ready or accepting with no leader")
	}
	s.startLeader("sequencer-1", &fakeLeader{epoch: 1, block: 9}) // The client takes no block that is far ahead.
	slot := must(c.Slots(ctx))[3]
	isFromLeader := slot.ChainID == quay && slot.OpenBlock == 9 && slot.GasLeft == 1000 && slot.Accepting
	if status, _ := s.get("/readyz"); status != http.StatusOK || !isFromLeader {
		t.Error("not ready, or not the leader's slots")
	}

	receipt := must(c.Promise(ctx, []*types.Transaction{txtest.Transfer(ferrow, 0), txtest.Transfer(quay, 0)},
		client.Options{Salt: common.Hash{1}}))
	again := must(c.GetReceipt(ctx, receipt.Promise.RequestID))
	if again == nil || again.Promise.Hash() != receipt.Promise.Hash() || must(c.GetReceipt(ctx, common.Hash{})) != nil {
		t.Errorf("looked up %+v", again)
	}
	_, err := c.Promise(ctx, []*types.Transaction{txtest.Transfer(quay, 5)}, client.Options{})
	e, ok := errors.AsType[*client.Error](err)
	isNonceTooHigh := ok && e.Code == -32003 && e.Reason == client.ErrNonceTooHigh
	if !isNonceTooHigh || e.ChainID != quay || e.ExpectedNonce != 1 {
		t.Errorf("a nonce gap got %#v", err)
	}
	if _, err := c.Promise(ctx, nil, client.Options{}); !errors.Is(err, client.ErrMalformed) {
		t.Errorf("no transactions got %v", err)
	}

	var hash common.Hash
	var nonce hexutil.Uint64
	tx := txtest.Transfer(quay, 1)
	err = errors.Join(
		jsonrpc.Call(ctx, s.url+"/chain/quay", &hash, "eth_sendRawTransaction", hexutil.Bytes(txtest.Raw(tx))),
		jsonrpc.Call(ctx, s.url+"/chain/quay/", &nonce, "eth_getTransactionCount", txtest.Sender, "pending"))
	if err != nil || hash != tx.Hash() || nonce != 2 {
		t.Errorf("a wallet got hash %v and nonce %d: %v", hash, nonce, err)
	}
	_, metrics := s.get("/metrics")
	for _, want := range []string{
		`{outcome="receipt"} 2`, `{outcome="nonce_too_high"} 1`, `{outcome="malformed"} 1`,
		"decode_seconds_count 3", "forward_seconds_count 3",
	} {
		if !strings.Contains(metrics, want+"\n") {
			t.Errorf("the metrics lack %s", want)
		}
	}
}

// Guarantees: G12.
func TestPipelinedRequestsKeepTheirOrderThroughAFailover(t *testing.T) {
	const count = 300
	s := newTestNetwork(t)
	received := make(chan struct{}, 1)
	var calls []string
	for nonce := range uint64(count) {
		calls = append(calls, fmt.Sprintf(`{"jsonrpc":"2.0","id":%d,"method":"keelhaul_promise","params":%s}`,
			nonce, bundle(quoted(txtest.Transfer(ferrow, nonce)))))
	}
	kill := s.startLeader("sequencer-1", &fakeLeader{epoch: 1, unanswered: received})
	ws, _, err := websocket.Dial(t.Context(), s.url, nil)
	if err != nil {
		t.Fatal(err)
	}
	defer ws.CloseNow()
	for _, call := range calls {
		if err := ws.Write(t.Context(), websocket.MessageText, []byte(call)); err != nil {
			t.Fatal(err)
		}
	}
	<-received
	kill()
	s.startLeader("sequencer-2", &fakeLeader{epoch: 2})
	for range count {
		var answer struct {
			ID     uint32
			Result promise.Receipt
			Error  *jsonrpc.Error
		}
		if err := wsjson.Read(t.Context(), ws, &answer); err != nil || answer.Error != nil {
			t.Fatal(err, answer.Error)
		}
		if err := answer.Result.Verify(s.Genesis.Domain(), s.Genesis.Signers); err != nil ||
			uint32(answer.Result.Promise.Legs[0].Position) != answer.ID {
			t.Fatalf("request %d got %+v: %v", answer.ID, answer.Result, err)
		}
	}
}

func TestOverloadIsRefusedBeforeDecoding(t *testing.T) {
	g := newGateway(&node.Node{Net: &config.Network{Genesis: defaults}})
	g.setBacklog(pipeline.MaxBacklog)
	answer := httptest.NewRecorder()
	g.server().ServeHTTP(answer, httptest.NewRequest(http.MethodPost, "/",
		strings.NewReader(`{"jsonrpc":"2.0","id":1,"method":"keelhaul_promise"}`)))
	if !strings.Contains(answer.Body.String(), `"reason":"overloaded"`) {
		t.Fatalf("got %s", answer.Body)
	}
}

func TestInvalidJSONIsMalformedEvenInOverload(t *testing.T) {
	const (
		refused = `{"jsonrpc":"2.0","id":7,"error":{"code":-32005,`
		notJSON = `{"jsonrpc":"2.0","id":null,"error":{"code":-32700,`
	)
	for _, c := range []struct {
		backlog    int64
		text, want string
	}{
		{pipeline.MaxBacklog, `{"jsonrpc":"2.0","id":7,"method":"keelhaul_promise","params":[1]}`, refused},
		{pipeline.MaxBacklog, `{"jsonrpc":"2.0","id":7,"method":"keelhaul_promise","params":[1.2.3]}`, notJSON},
		{pipeline.MaxBacklog, `{"jsonrpc":"2.0","id":7.7.7,"method":"keelhaul_promise"}`, notJSON},
		{pipeline.MaxBacklog, `{"jsonrpc":"2.0","id":"\x","method":"keelhaul_promise"}`, notJSON},
		{pipeline.MaxBacklog, `{"jsonrpc":"2.0","method":"keelhaul_promise","params":[1.2.3]}`, notJSON},
		{pipeline.MaxBacklog, `[{"jsonrpc":"2.0","id":7,"method":"keelhaul_promise","params":[1.2.3]}]`, notJSON},
		{0, `{"jsonrpc":"2.0","id":7,"method":"keelhaul_promise","params":[1.2.3]}`, notJSON},
	} {
		g := newGateway(&node.Node{Net: &config.Network{Genesis: defaults}})
		g.setBacklog(c.backlog)
		answer := httptest.NewRecorder()
		g.server().ServeHTTP(answer, httptest.NewRequest(http.MethodPost, "/", strings.NewReader(c.text)))
		if !strings.HasPrefix(answer.Body.String(), c.want) {
			t.Errorf("with a backlog of %d, %s got %s", c.backlog, c.text, answer.Body)
		}
		if backlog := g.pipeline.Backlog(); backlog != c.backlog {
			t.Errorf("%s changed the backlog from %d to %d", c.text, c.backlog, backlog)
		}
	}
}

func TestRelaysGetPastPausedNodes(t *testing.T) {
	s := newTestNetwork(t)
	ctx := t.Context()
	for method, want := range map[string]refusal.Reason{
		"keelhaul_getBalance": refusal.Unavailable,
		"keelhaul_claim":      refusal.OutcomeUnknown,
	} {
		if err := jsonrpc.Call(ctx, s.url, nil, method); !errors.Is(err, want) {
			t.Errorf("with every node dead, %s got %v", method, err)
		}
	}
	paused := must(net.Listen("tcp", s.Of(config.Oracle)[0].HTTP))
	defer paused.Close()
	rotated := []common.Address{{1}}
	oracle := signerSource(time.Now().Add(time.Hour), rotated...) // The list stays fresh, however slow the test is.
	oracle["keelhaul_getBalance"] = func(_ context.Context, p jsonrpc.Params) (any, error) { return p, nil }
	stop := s.serve("oracle-2", oracle)
	s.serve("settlement-2", jsonrpc.Methods{
		"keelhaul_claim": func(context.Context, jsonrpc.Params) (any, error) { return nil, refusal.ClaimExpired },
	})

	var echo json.RawMessage
	if err := jsonrpc.Call(ctx, s.url, &echo, "keelhaul_getBalance", "0x1", 2); err != nil ||
		string(echo) != `["0x1",2]` {
		t.Errorf("relayed %s: %v", echo, err)
	}
	if err := jsonrpc.Call(ctx, s.url, nil, "keelhaul_claim"); !errors.Is(err, refusal.ClaimExpired) {
		t.Errorf("a refusal was relayed as %v", err)
	}
	for range 2 { // The second time, no oracle answers.
		if signers := must(client.Dial(ctx, s.url)).Network().Signers; !slices.Equal(signers, rotated) {
			t.Errorf("the signers are %v", signers)
		}
		stop()
	}
}
