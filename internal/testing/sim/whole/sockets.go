package whole

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"time"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"

	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
	"github.com/keelhaul/keelhaul/promise"
)

// sendBurst sends requests with consecutive nonces on one WebSocket, without waiting for the answers.
func (u *users) sendBurst(sender *user, legs nodes) {
	burst := make([]*request, 2+rand.N(4))
	nonces := maps.Clone(sender.nonces)
	for i := range burst {
		burst[i] = u.compose(sender, legs, anyAmount())
		sender.pass(burst[i])
	}
	sender.nonces = nonces
	gateway := u.anyGateway()
	answered := map[int]bool{}
	receipted, refusals := make([]bool, len(burst)), make([]refusal, len(burst))
	exchange(gateway, burst, func(answer rpcclient.Answer) {
		answered[answer.ID] = true
		if answer.Error != nil {
			u.noteFailure(burst[answer.ID], answer.Error)
			refusals[answer.ID] = refusalIn(answer.Error)
			return
		}
		receipt := new(promise.Receipt)
		check(json.Unmarshal(answer.Result, receipt))
		u.noteReceipt(burst[answer.ID], receipt)
		receipted[answer.ID] = true
	})
	for i, r := range burst {
		switch refused := refusals[i]; {
		case !answered[i]:
			u.noteFailure(r, fmt.Errorf("%s did not answer", gateway))
		case receipted[i]:
			sender.pass(r)
			sender.last = r
		case refused.Reason == "nonce_too_high":
			// The requests before were admitted first (G12), so they count among the nonces.
			u.noteNonce(sender, uint64(refused.ChainID), uint64(refused.ExpectedNonce))
		}
	}
}

// exchange passes on the answers that arrive in time. An answer's ID is the index of its request.
func exchange(gateway *node, burst []*request, receive func(rpcclient.Answer)) {
	ctx, cancel := context.WithTimeout(context.Background(), callTimeout)
	defer cancel()
	socket, _, err := websocket.Dial(ctx, gateway.URL(), nil)
	if err != nil {
		return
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
			receive(answer)
		}
	}
}
