package whole

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/coder/websocket"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/valyala/fastjson"

	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
	"github.com/keelhaul/keelhaul/promise"
)

// maxConnections is every node's limit on its clients' connections. Only a crowd reaches it.
const maxConnections = 200

// watchBeneficiary subscribes to the promises of some beneficiary, at one gateway after another. It must get each of them
// once, and in order (G40).
func (r *readers) watchBeneficiary(ctx context.Context) {
	var beneficiary common.Address
	var last promise.Sequence
	take := func(result *fastjson.Value) error {
		next := promise.Sequence(must(hexutil.DecodeUint64(string(result.GetStringBytes("sequence")))))
		if next <= last || common.HexToAddress(string(result.GetStringBytes("beneficiary"))) != beneficiary {
			r.judge.violate(promiseOrder, "after promise %d, a subscription for %v gave %s", last, beneficiary, result)
		}
		for _, p := range r.promises.byHash {
			if p.Beneficiary == beneficiary && last < p.Sequence && p.Sequence < next && !r.promises.wasOverriddenSince(0) {
				r.judge.violate(nothingLost, "a subscription for %v skipped promise %d", beneficiary, p.Sequence)
			}
		}
		last = next
		r.judge.counts["events of one beneficiary"]++
		return nil
	}
	for ; ctx.Err() == nil; rpcclient.Sleep(ctx, anyOf(100*time.Millisecond, 3*time.Second)) {
		for _, p := range r.promises.byHash {
			if last == 0 {
				beneficiary = p.Beneficiary
			}
			break
		}
		options := map[string]any{"beneficiary": beneficiary, "from": hexutil.Uint64(last + 1)}
		// Any fault may end a subscription, and the next one resumes it.
		_ = rpcclient.Subscribe(ctx, anyOf(r.of(config.Gateway)...).URL(), anyOf(time.Second, 10*time.Second), take,
			"keelhaul_subscribe", "promises", options)
	}
}

// crowdGateway may open more idle WebSockets than a gateway holds. Every other client must be served as before (G57).
func (r *readers) crowdGateway(ctx context.Context) {
	if rand.N(4) > 0 {
		return
	}
	rpcclient.Sleep(ctx, rand.N(10*time.Second))
	gateway := anyOf(r.of(config.Gateway)...)
	for range maxConnections + maxConnections/10 {
		socket, _, err := websocket.Dial(ctx, gateway.URL(), nil)
		if err != nil {
			return
		}
		socket.CloseRead(ctx)
		rpcclient.Sleep(ctx, 5*time.Millisecond)
	}
	r.judge.counts["crowded gateways"]++
}
