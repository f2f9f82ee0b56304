package whole

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math/big"
	"math/rand/v2"
	"time"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
	"github.com/keelhaul/keelhaul/promise"
)

// sendBurst sends requests with consecutive nonces on one WebSocket, without waiting for the answers.
func (u *users) sendBurst(sender *user, legs nodes) {
	burst := make([]*request, 2+rand.N(4))
	nonces := maps.Clone(sender.nonces)
	for i := range burst {
		burst[i] = u.compose(sender, legs, big.NewInt(1+rand.Int64N(1e15)))
		sender.pass(burst[i])
	}
	sender.nonces = nonces
	gateway := u.anyGateway()
	answers := exchange(gateway, burst)
	for i, r := range burst {
		receipt := new(promise.Receipt)
		switch answer := answers[i]; {
		case answer.Error != nil:
			u.noteFailure(r, answer.Error)
			// The request before was admitted first (G12), so it counts among the nonces.
			if refused := refusalIn(answer.Error); refused.Reason == "nonce_too_high" {
				u.noteNonce(sender, uint64(refused.ChainID), uint64(refused.ExpectedNonce))
			}
		case json.Unmarshal(answer.Result, receipt) != nil:
			u.noteFailure(r, fmt.Errorf("%s did not answer", gateway))
		default:
			u.noteReceipt(r, receipt, gateway)
			sender.pass(r)
			sender.last = r
		}
	}
}

// exchange returns the answers that arrive in time, by the index of their request.
func exchange(gateway *node, burst []*request) map[int]rpcclient.Answer {
	ctx, cancel := context.WithTimeout(context.Background(), callTimeout)
	defer cancel()
	answers := map[int]rpcclient.Answer{}
	socket, _, err := websocket.Dial(ctx, gateway.URL(), nil)
	if err != nil {
		return answers
	}
	defer socket.CloseNow()
	for id, r := range burst {
		call := map[string]any{"jsonrpc": "2.0", "id": id, "method": "keelhaul_promise", "params": []any{r.parameter()}}
		_ = wsjson.Write(ctx, socket, call) // After a failed write, reading fails too.
		time.Sleep(rand.N(5 * time.Millisecond))
	}
	for range burst {
		var answer rpcclient.Answer
		if wsjson.Read(ctx, socket, &answer) == nil {
			answers[answer.ID] = answer
		}
	}
	return answers
}

// subscribe follows the promises with the Go client, until ctx ends. It must get each once, and in order (G40).
func (r *readers) subscribe(ctx context.Context) {
	gateways := r.of(config.Gateway)
	var last promise.Sequence
	for recorded, err := range client.NewRecord(gateways[0].URL(), gateways[1].URL()).Promises(ctx, client.Filter{From: 1}) {
		if ctx.Err() != nil {
			return
		}
		if err != nil {
			r.judge.violate(nothingLost, "a subscription ended: %v", err)
			return
		}
		if recorded.Promise.Sequence <= last || (recorded.Promise.Sequence > last+1 && !r.promises.wasOverriddenSince(0)) {
			r.judge.violate(promiseOrder, "a subscription gave promise %d after promise %d", recorded.Promise.Sequence, last)
		}
		last = recorded.Promise.Sequence
		r.judge.witness(promisedOnce, "a subscription", fmt.Sprintf("promise %d", last), recorded.Promise.Hash())
	}
}
