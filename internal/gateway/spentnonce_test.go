package gateway

import (
	"context"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
)

// refuseWithoutALeader returns the refusal of a wallet whose nonce is spent. held has the held nonces of the nodes that know theirs.
func refuseWithoutALeader(t *testing.T, held map[string]string) jsonrpc.ErrorData {
	s := newTestNetwork(t, func(topology *config.Topology) {
		standby, _ := topology.Node("ferrow")
		for _, address := range []*string{&standby.HTTP, &standby.Peer} {
			_, port, _ := net.SplitHostPort(*address)
			*address = net.JoinHostPort("127.0.0.2", port)
		}
		standby.Name += ".standby"
		topology.Nodes = append(topology.Nodes, standby)
	})
	for _, name := range []string{"ferrow", "ferrow.standby"} {
		chain := past{isReplaced: true}.chain()
		if chain["keelhaul_getHeldNonce"] = always(held[name], nil); held[name] == "" {
			chain["keelhaul_getHeldNonce"] = always(nil, refusal.Unavailable)
		}
		s.serve(name, chain)
	}
	answer := s.post("/chain/ferrow", "eth_sendRawTransaction", "["+quoted(oldTx)+"]")
	if answer.gist() != "nonce_too_low" {
		t.Fatalf("the answer is %s", answer.gist())
	}
	return answer.Error.Data
}

func TestTheExpectedNonceCountsPromisesWhileNoLeaderAnswers(t *testing.T) {
	if data := refuseWithoutALeader(t, map[string]string{"ferrow": "0x1", "ferrow.standby": "0x4"}); data.ExpectedNonce != 4 || data.NonceUnknown {
		t.Errorf("the refusal has %+v", data)
	}
}

func TestNoNonceIsExpectedWhileNobodySaysWhichArePromised(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits for over ten seconds")
	}
	for _, held := range []map[string]string{nil, {"ferrow": "0x1"}, {"ferrow.standby": "0x4"}} {
		if data := refuseWithoutALeader(t, held); !data.NonceUnknown || data.ExpectedNonce != 0 || uint64(data.ChainID) != ferrow {
			t.Errorf("with the held nonces %v, the refusal has %+v", held, data)
		}
	}
}

func TestASlowChainIsAskedOnlyOnceWhileNoOracleAnswers(t *testing.T) {
	p := past{isReplaced: true, refused: refusal.NonceTooLow, nonces: protocol.NoncesTaken}
	s, chain := newTestNetwork(t), p.chain()
	var questions atomic.Int32
	recordIsAsked := make(chan struct{})
	noteQuestion := sync.OnceFunc(func() { close(recordIsAsked) })
	chain["keelhaul_isLatestPayment"] = func(ctx context.Context, _ jsonrpc.Params) (any, error) {
		questions.Add(1)
		select {
		case <-recordIsAsked:
		case <-ctx.Done():
		}
		return false, nil
	}
	s.serve("ferrow", chain)
	s.serve("oracle-1", jsonrpc.Methods{"keelhaul_findPromise": func(_ context.Context, params jsonrpc.Params) (any, error) {
		if strings.Contains(string(params[0]), oldTx.Hash().Hex()) {
			noteQuestion()
		}
		return nil, refusal.Unavailable
	}})
	s.startLeader("sequencer-1", &fakeLeader{epoch: 1, next: 2, script: p.decide})
	s.wantGist(t, "/chain/ferrow", "eth_sendRawTransaction", "["+quoted(oldTx)+"]", "nonce_too_low")
	if questions.Load() != 1 {
		t.Errorf("the chain was asked %d times", questions.Load())
	}
}
