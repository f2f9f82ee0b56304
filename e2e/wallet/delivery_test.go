package wallet

import (
	"context"
	"fmt"
	"testing"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/e2e/harness"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
	"github.com/keelhaul/keelhaul/promise"
)

// Guarantees: G11, G22, G26.
func TestAReceiptComesBeforeItsLegsAndIsKeptThroughAPartition(t *testing.T) {
	t.Parallel()
	network := harness.Start(t, devnet.Options{})
	c, err := client.Dial(t.Context(), network.Gateway(0))
	must(t, err)
	other, err := client.Dial(t.Context(), network.Gateway(1))
	must(t, err)

	p := newPayment(t, network)
	for nonce := range uint64(10) { // The legs are still gathering when the wallet looks at the other gateway.
		hash := p.send(nonce)
		var next hexutil.Uint64
		var status *client.TransactionStatus
		harness.Eventually(t, "the other gateway answers", func() error {
			if status, err = other.TransactionStatus(t.Context(), hash); err != nil {
				return err
			}
			return jsonrpc.Call(t.Context(), network.Gateway(1)+"/chain/ferrow", &next, "eth_getTransactionCount", p.address, "pending")
		})
		if status == nil || uint64(next) != nonce+1 {
			t.Fatalf("after nonce %d, the pending nonce is %d, and the status is %+v", nonce, next, status)
		}
	}

	send := func(waitFor client.ReceiptStage) (*promise.Receipt, error) {
		p := newPayment(t, network)
		return c.Pipeline(t.Context(), p.key).Send(client.Options{WaitFor: waitFor}, p.calls(1)[0]).Wait()
	}
	for range 10 {
		receipt, err := send(client.Delivered)
		must(t, err)
		var block *hexutil.Uint64
		harness.Eventually(t, "the chain answers", func() error {
			return jsonrpc.Call(t.Context(), network.Config.ChainURLs("ferrow")()[0], &block, "keelhaul_getLegBlock", receipt.Promise.Legs[0].TxHash)
		})
		if block == nil {
			t.Fatal("the client has waited for the delivery, and the chain lacks the leg")
		}
	}

	var receipt *promise.Receipt
	harness.Eventually(t, "a promise is made before the sequencers notice the cut", func() (err error) {
		var heal func(context.Context) error
		_, heal, err = network.Inject(t.Context(), devnet.Fault{Do: "cut", Target: "sequencers"})
		must(t, err)
		if receipt, err = send(client.Committed); err != nil {
			must(t, heal(t.Context()))
			return fmt.Errorf("the answer is %w", err)
		}
		return nil
	})
	if verdict, err := c.WaitVerdict(t.Context(), receipt); err != nil || verdict.Status != client.Honored {
		t.Errorf("the members could have relayed the leg, and the verdict is %+v: %v", verdict, err)
	}
}
