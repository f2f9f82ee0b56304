package wallet

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/e2e/harness"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
	"github.com/keelhaul/keelhaul/promise"
)

// A subscriber holds one keelhaul_subscribe on a WebSocket of its own.
type subscriber struct {
	*testing.T
	ctx  context.Context
	conn *websocket.Conn
	id   string
}

// subscribe opens a WebSocket connection, and calls keelhaul_subscribe with a topic and a starting point.
func subscribe(ctx context.Context, t *testing.T, url, topic string, start map[string]any) *subscriber {
	ws, _, err := websocket.Dial(ctx, url, nil)
	must(t, err)
	t.Cleanup(func() { ws.CloseNow() })
	must(t, wsjson.Write(ctx, ws, map[string]any{"jsonrpc": "2.0", "id": 1, "method": "keelhaul_subscribe",
		"params": []any{topic, start}}))
	var answer struct{ Result string }
	must(t, wsjson.Read(ctx, ws, &answer))
	if answer.Result == "" {
		t.Fatal("no subscription to ", topic)
	}
	return &subscriber{t, ctx, ws, answer.Result}
}

// next reads the subscription's next notification into result.
func (s *subscriber) next(result any) error {
	var notification struct {
		Method string
		Params struct {
			Subscription string
			Result       json.RawMessage
		}
	}
	if err := wsjson.Read(s.ctx, s.conn, &notification); err != nil {
		return err
	}
	if notification.Method != "keelhaul_subscription" || notification.Params.Subscription != s.id {
		s.Fatalf("subscription %s got %+v", s.id, notification)
	}
	must(s.T, json.Unmarshal(notification.Params.Result, result))
	return nil
}

// A trader keeps a pipeline busy.
type trader struct {
	*testing.T
	pipeline *client.Pipeline
	receipts []*promise.Receipt
}

// trade sends requests until the trader has count more receipts. A refusal is allowed, but an unknown outcome fails the
// test.
func (tr *trader) trade(count int) {
	count += len(tr.receipts)
	harness.Eventually(tr.T, "the trader is served", func() error {
		futures := make([]*client.Future, 20)
		for i := range futures {
			futures[i] = tr.pipeline.Send(client.Options{}, client.Call{Chain: "quay", To: recipient})
		}
		for _, future := range futures {
			receipt, err := future.Wait()
			if _, refused := errors.AsType[*client.Error](err); !refused {
				must(tr.T, err)
				tr.receipts = append(tr.receipts, receipt)
			}
		}
		if len(tr.receipts) < count {
			return fmt.Errorf("it has %d receipts", len(tr.receipts))
		}
		return nil
	})
}

// startTypeScriptTrader starts sdk/test/trader.ts, and returns once that trader has a receipt.
func startTypeScriptTrader(
	ctx context.Context, t *testing.T, gateways ...string,
) (finish func() (address common.Address, honored uint64)) {
	command := exec.CommandContext(ctx, "node", append([]string{root + "/sdk/dist/test/trader.js"}, gateways...)...)
	command.Stderr = os.Stderr
	stdin, _ := command.StdinPipe()
	stdout, _ := command.StdoutPipe()
	must(t, command.Start())
	lines := bufio.NewReader(stdout)
	_, err := lines.ReadString('\n')
	must(t, err)
	return func() (_ common.Address, honored uint64) {
		var address string
		stdin.Close()
		_, err := fmt.Fscan(lines, &address, &honored)
		must(t, errors.Join(err, command.Wait()))
		return common.HexToAddress(address), honored
	}
}

// tradeThroughFailures kills an oracle, the leader, and the gateway that both clients and a subscriber use. Every
// receipt must then appear once in each subscription (G40), and no transaction may be included without a receipt (G10).
func tradeThroughFailures(t *testing.T, network *harness.Network) {
	ctx, cancel := context.WithTimeout(t.Context(), 2*harness.Timeout)
	defer cancel()
	c, u := dial(t, network), newUser(t, network)
	mine := map[string]any{"beneficiary": u.address}
	doomed := subscribe(ctx, t, network.Gateway(0), "promises", mine) // This gateway will be killed.
	verdicts := subscribe(ctx, t, network.Gateway(1), "verdicts", mine)
	finish := startTypeScriptTrader(ctx, t, network.Gateway(0), network.Gateway(1))
	tr := &trader{T: t, pipeline: c.Pipeline(ctx, u.key)}
	tr.trade(40)
	var recorded client.Recorded
	must(t, doomed.next(&recorded))

	killed := make(chan error, 1)
	go func() {
		var failures []error
		for _, target := range []string{"oracle-1", "leader", "gateway-1"} {
			time.Sleep(300 * time.Millisecond)
			_, _, err := network.Inject(ctx, devnet.Fault{Do: "kill", Target: target})
			failures = append(failures, err)
		}
		killed <- errors.Join(failures...)
	}()
	for len(killed) == 0 {
		tr.trade(20)
	}
	must(t, <-killed)
	tr.trade(100)

	promises := doomed
	for i, receipt := range tr.receipts {
		if i > 0 && promises.next(&recorded) != nil {
			promises = subscribe(ctx, t, network.Gateway(1), "promises",
				map[string]any{"beneficiary": u.address, "from": hexutil.Uint64(recorded.Promise.Sequence + 1)})
			must(t, promises.next(&recorded))
		}
		if recorded.Promise.Hash() != receipt.Promise.Hash() {
			t.Fatalf("promise %d of the subscription is %+v, and the receipt's is %+v", i, recorded, receipt.Promise)
		}
	}
	included := map[common.Address]uint64{u.address: tr.countHonored(verdicts)}
	address, honored := finish()
	included[address] = honored
	for address, want := range included {
		if nonce, err := c.Nonce(ctx, "quay", address); err != nil || nonce != want || want == 0 {
			t.Errorf("%s has nonce %d, and %d honored receipts: %v", address, nonce, want, err)
		}
	}
}

// countHonored reads one verdict for each of the trader's receipts, and returns how many were honored.
func (tr *trader) countHonored(verdicts *subscriber) (honored uint64) {
	open := map[common.Hash]bool{}
	for _, receipt := range tr.receipts {
		open[receipt.Promise.Hash()] = true
	}
	for len(open) > 0 {
		var judged client.Judged
		must(tr.T, verdicts.next(&judged))
		if !open[judged.PromiseHash] {
			tr.Fatalf("%+v is judged twice, or has no receipt", judged)
		}
		delete(open, judged.PromiseHash)
		if judged.Status == client.Honored {
			honored++
		}
	}
	return honored
}
