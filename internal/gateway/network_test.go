package gateway

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
	"github.com/keelhaul/keelhaul/internal/platform/ratelimit"
)

// signerSource fakes a node that lists the given signers, and whose newest settlement block has the time headTime.
func signerSource(headTime time.Time, signers ...common.Address) jsonrpc.Methods {
	return jsonrpc.Methods{
		"keelhaul_getSigners":        func(context.Context, jsonrpc.Params) (any, error) { return signers, nil },
		"keelhaul_getRetiredSigners": func(context.Context, jsonrpc.Params) (any, error) { return []any{}, nil },
		"keelhaul_getSettlementBlock": func(context.Context, jsonrpc.Params) (any, error) {
			return settlementHead{TimeMs: hexutil.Uint64(headTime.UnixMilli())}, nil
		},
	}
}

// relayTo returns a relay to the one node at url.
func relayTo(url string) relay {
	return relay{reads: fairqueue.NewQueue(1), nodes: jsonrpc.NewHedgedCaller(relayHedgeDelay, rpcclient.Fixed(url))}
}

func TestOldSignersAreNotServed(t *testing.T) {
	now := time.Unix(1e9, 0)
	retired := common.Address{1}
	rotated := common.Address{2}
	oracle := httptest.NewServer(jsonrpc.Handler(signerSource(now.Add(-time.Minute), retired)))
	defer oracle.Close()
	member := httptest.NewServer(jsonrpc.Handler(signerSource(now, rotated)))
	defer member.Close()
	l := signerLister{timeout: time.Minute, sources: []relay{relayTo(oracle.URL), relayTo(member.URL)}}
	wantRotated := func(when string, after time.Duration) {
		got, err := l.list(t.Context(), now.Add(after))
		if err != nil || !slices.Equal(got.signers, []common.Address{rotated}) {
			t.Fatalf("%s: got %+v, %v", when, got, err)
		}
	}
	wantRotated("while settlement has stalled", time.Hour)
	wantRotated("while the oracle is cut off", 0)
	oracle.Close()
	wantRotated("while the oracle is dead", 0)
	member.Close()
	wantRotated("in a short outage", maxSignerListAge-1)
	if got, err := l.list(t.Context(), now.Add(maxSignerListAge)); !errors.Is(err, refusal.Unavailable) {
		t.Fatalf("in a long outage: got %+v, %v", got, err)
	}
}

func TestADistantSourceOfTheSignersIsWaitedFor(t *testing.T) {
	const timeout = 10 * time.Millisecond
	now := time.Unix(1e9, 0)
	source := jsonrpc.Handler(signerSource(now, common.Address{1}))
	distant := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		time.Sleep(2 * timeout)
		source.ServeHTTP(w, r)
	}))
	defer distant.Close()
	l := signerLister{timeout: timeout, sources: []relay{relayTo(distant.URL), relayTo(distant.URL)}}
	if got, err := l.list(t.Context(), now); err != nil || got.head == nil {
		t.Fatalf("got %+v, %v", got, err)
	}
}

func TestAGatewayDoesNotFallBackOnTheGenesisSigners(t *testing.T) {
	err := jsonrpc.Call(t.Context(), newTestNetwork(t).url, nil, "keelhaul_network")
	if !errors.Is(err, refusal.Unavailable) {
		t.Fatalf("got %v", err)
	}
}

func TestAListIsAsOldAsItsRecord(t *testing.T) {
	now := time.Unix(1e9, 0)
	oracle := httptest.NewServer(jsonrpc.Handler(signerSource(now, common.Address{1})))
	l := signerLister{timeout: time.Minute, sources: []relay{relayTo(oracle.URL)}}
	if _, err := l.list(t.Context(), now.Add(maxSignerListAge-time.Second)); err != nil {
		t.Fatal(err)
	}
	oracle.Close()
	if got, err := l.list(t.Context(), now.Add(maxSignerListAge)); !errors.Is(err, refusal.Unavailable) {
		t.Fatalf("got %+v, %v", got, err)
	}
}

func TestSignersAreNotServedWithTheHeadOfANewerRecord(t *testing.T) {
	now := time.Unix(1e9, 0)
	retired, rotated := common.Address{1}, common.Address{2}
	// The first oracle is far behind, and gives its signers unless they must be recent.
	behind := httptest.NewServer(jsonrpc.Handler(jsonrpc.Methods{
		"keelhaul_getSigners": func(_ context.Context, p jsonrpc.Params) (any, error) {
			if len(p.Any()) > 0 {
				return nil, refusal.Unavailable
			}
			return []common.Address{retired}, nil
		},
		"keelhaul_getSettlementBlock": func(context.Context, jsonrpc.Params) (any, error) {
			return nil, refusal.Overloaded
		},
	}))
	defer behind.Close()
	current := httptest.NewServer(jsonrpc.Handler(signerSource(now, rotated)))
	defer current.Close()
	oracles := relayTo(current.URL)
	oracles.nodes = jsonrpc.NewHedgedCaller(time.Minute, rpcclient.Fixed(behind.URL, current.URL))
	l := signerLister{timeout: time.Minute, sources: []relay{oracles}}
	if got, err := l.list(t.Context(), now); err != nil || !slices.Equal(got.signers, []common.Address{rotated}) {
		t.Fatalf("got %+v, %v", got, err)
	}
}

func TestTheNetworkStatesTheBlockOfItsSigners(t *testing.T) {
	methods := signerSource(time.Now(), common.Address{1})
	methods["keelhaul_getSettlementBlock"] = func(context.Context, jsonrpc.Params) (any, error) {
		return settlementHead{Number: 800, TimeMs: hexutil.Uint64(time.Now().UnixMilli())}, nil
	}
	member := httptest.NewServer(jsonrpc.Handler(methods))
	defer member.Close()
	network := &config.Network{Genesis: genesis.Default(time.Now())}
	gateway := httptest.NewServer(jsonrpc.Handler(jsonrpc.Methods{
		"keelhaul_network": networkMethod(network, defaultChains, noLeader, relayTo(member.URL)),
	}))
	defer gateway.Close()
	var got struct{ ListedAt hexutil.Uint64 }
	if err := jsonrpc.Call(t.Context(), gateway.URL, &got, "keelhaul_network"); err != nil || got.ListedAt != 800 {
		t.Errorf("got %+v, %v", got, err)
	}
}

func TestTheNetworkNamesTheCallsAPIKey(t *testing.T) {
	hash := sha256.Sum256([]byte("secret"))
	server := &http.Server{Handler: jsonrpc.Handler(jsonrpc.Methods{
		"keelhaul_network": networkMethod(&config.Network{Genesis: genesis.Default(time.Now())}, defaultChains, noLeader,
			signersAt(t, 10)),
	})}
	defer server.Close()
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	guard := ratelimit.NewPortGuard(config.DefaultTuning().Limits, []config.APIKey{{SHA256: hash, Rate: 100}})
	go guard.Serve(server, listener, nil)
	for query, want := range map[string]string{"": "", "?key=secret": hex.EncodeToString(hash[:8])} {
		var got struct{ APIKeyID string }
		err := jsonrpc.Call(t.Context(), "http://"+listener.Addr().String()+"/"+query, &got, "keelhaul_network")
		if err != nil || got.APIKeyID != want {
			t.Errorf("with %q, got %+v, %v", query, got, err)
		}
	}
}

func TestTheListOfAShortOutageSaysItsBlock(t *testing.T) {
	now := time.Unix(1e9, 0)
	methods := signerSource(now, common.Address{1})
	methods["keelhaul_getSettlementBlock"] = func(context.Context, jsonrpc.Params) (any, error) {
		return settlementHead{Number: 800, TimeMs: hexutil.Uint64(now.UnixMilli())}, nil
	}
	member := httptest.NewServer(jsonrpc.Handler(methods))
	l := signerLister{timeout: time.Minute, sources: []relay{relayTo(member.URL)}}
	for range 2 {
		if got, err := l.list(t.Context(), now); err != nil || got.listedAt != 800 {
			t.Errorf("got %+v, %v", got, err)
		}
		member.Close()
	}
}

// signersAt starts a node whose newest settlement block has the given number, and returns a relay to it. Block 10 is
// made now, and has added a second signer.
func signersAt(t *testing.T, number uint64) relay {
	headTime := time.Now().Add(time.Duration(number)*time.Second - 10*time.Second)
	signers := []common.Address{{1}}
	if number >= 10 {
		signers = append(signers, common.Address{2})
	}
	methods := signerSource(headTime, signers...)
	methods["keelhaul_getSettlementBlock"] = func(context.Context, jsonrpc.Params) (any, error) {
		return settlementHead{Number: hexutil.Uint64(number), TimeMs: hexutil.Uint64(headTime.UnixMilli())}, nil
	}
	node := httptest.NewServer(jsonrpc.Handler(methods))
	t.Cleanup(node.Close)
	return relayTo(node.URL)
}

func noLeader() *common.Address { return nil }

func TestAKeyIsLeftOutOnlyByAProvenList(t *testing.T) {
	member := func(source relay) relay {
		source.role = config.Settlement
		return source
	}
	stopped := httptest.NewServer(nil)
	stopped.Close()
	behind, current, silent := signersAt(t, 9), member(signersAt(t, 10)), member(relayTo(stopped.URL))
	oldKey, newKey, forged := &common.Address{1}, &common.Address{2}, &common.Address{3}
	for name, c := range map[string]struct {
		asked, leaders *common.Address
		member         relay
		listedAt       hexutil.Uint64 // 0 for unavailable
	}{
		"known keys need no member":      {oldKey, oldKey, current, 9},
		"the leader has a new key":       {nil, newKey, current, 10},
		"only the client knows of it":    {newKey, oldKey, current, 10},
		"a forged key is proven unknown": {forged, nil, current, 10},
		"no member proves the leader's":  {nil, newKey, silent, 0},
		"no member proves the client's":  {newKey, nil, silent, 0},
		"known keys outlast that outage": {oldKey, oldKey, silent, 9},
	} {
		leaders := oldKey
		method := networkMethod(&config.Network{Genesis: genesis.Default(time.Now())}, defaultChains,
			func() *common.Address { return leaders }, behind, c.member)
		must(method(t.Context(), nil)) // The gateway now has a recent list to fall back on.
		leaders = c.leaders
		var params jsonrpc.Params
		if c.asked != nil {
			params = append(params, []byte(`{"signer":"`+c.asked.Hex()+`"}`))
		}
		described, err := method(t.Context(), params)
		fields, _ := described.(map[string]any)
		if c.listedAt == 0 && !errors.Is(err, refusal.Unavailable) || c.listedAt > 0 && fields["listedAt"] != c.listedAt {
			t.Errorf("%s: got the list of block %v, and %v", name, fields["listedAt"], err)
		}
	}
}
