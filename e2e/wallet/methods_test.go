package wallet

import (
	"errors"
	"math/big"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/e2e/harness"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/promise"
)

// dial returns a Go client of the network's first two gateways.
func dial(t *testing.T, network *harness.Network) *client.Client {
	c, err := client.Dial(t.Context(), network.Gateway(0), network.Gateway(1))
	must(t, err)
	return c
}

// transfer signs a transfer for the chain with the given index, where Ferrow is 0.
func (u *user) transfer(chain int64, nonce uint64) hexutil.Bytes {
	signer := types.LatestSignerForChainID(new(big.Int).Add(u.signer.ChainID(), big.NewInt(chain)))
	raw, err := types.MustSignNewTx(u.key, signer,
		&types.LegacyTx{Nonce: nonce, To: &recipient, Gas: 21_000, GasPrice: big.NewInt(1e9)}).MarshalBinary()
	must(u.T, err)
	return raw
}

// honored looks up a request's promise, and checks that its verdict is honored.
func honored(t *testing.T, c *client.Client, requestID common.Hash) *promise.Promise {
	t.Helper()
	receipt, err := c.GetReceipt(t.Context(), requestID)
	if err != nil || receipt == nil {
		t.Fatalf("request %s has no promise: %v", requestID, err)
	}
	if verdict, err := c.WaitVerdict(t.Context(), receipt); err != nil || verdict.Status != client.Honored {
		t.Fatalf("the verdict is %+v: %v", verdict, err)
	}
	return &receipt.Promise
}

// sendSync checks that eth_sendRawTransactionSync returns a transaction's position and receipt, and that a transaction
// whose call timed out is still honored.
func sendSync(t *testing.T, network *harness.Network) {
	const method = "eth_sendRawTransactionSync"
	u, c := newUser(t, network), dial(t, network)
	hasty := u.transfer(0, 0)
	// Just after a seal, half a slot is ample for the promise, and too short for its block.
	g := network.Config.Genesis
	time.Sleep(time.Until(time.UnixMilli(g.SealMs(0, g.BlockAt(0, time.Now().UnixMilli())+1))))
	timeout, _ := errors.AsType[*jsonrpc.Error](u.call(nil, method, hasty, g.SlotMs/2))
	if timeout == nil || timeout.Code != 4 || timeout.Data.TxHash != crypto.Keccak256Hash(hasty) {
		t.Fatalf("with a short timeout: %+v", timeout)
	}
	gap, _ := errors.AsType[*jsonrpc.Error](u.call(nil, method, u.transfer(0, 2)))
	if gap == nil || gap.Code != 6 || gap.Data.ExpectedNonce != 1 {
		t.Errorf("with a gap in the nonces: %+v", gap)
	}
	var included struct {
		TransactionHash               common.Hash
		BlockNumber, TransactionIndex hexutil.Uint64
		KeelhaulReceipt               promise.Receipt
	}
	must(t, u.call(&included, method, u.transfer(0, 1), "not a timeout"))
	p := honored(t, c, promise.RequestID([]common.Hash{included.TransactionHash}, common.Hash{}))
	leg := p.Legs[0]
	atPromisedPosition := leg.BlockNumber == promise.BlockNumber(included.BlockNumber) &&
		leg.Position == promise.Position(included.TransactionIndex)
	if p.Hash() != included.KeelhaulReceipt.Promise.Hash() || !atPromisedPosition {
		t.Errorf("%+v was promised, and %+v was included", p, included)
	}
	honored(t, c, promise.RequestID([]common.Hash{timeout.Data.TxHash}, common.Hash{}))
}

// sendBundle checks that eth_sendBundle respects its last block, and gives a repeated bundle the same answer (G6).
func sendBundle(t *testing.T, network *harness.Network) {
	u, c := newUser(t, network), dial(t, network)
	var latest hexutil.Uint64
	must(t, u.call(&latest, "eth_blockNumber"))
	bundle := map[string]any{
		"txs": []hexutil.Bytes{u.transfer(0, 0), u.transfer(0, 1), u.transfer(3, 0)}, "blockNumber": latest + 5,
		"revertingTxHashes": []string{},
	}
	var first, again struct{ BundleHash common.Hash }
	must(t, u.call(&first, "eth_sendBundle", bundle))
	p := honored(t, c, first.BundleHash)
	if len(p.Legs) != 3 || p.Legs[0].BlockNumber > promise.BlockNumber(latest+5) {
		t.Errorf("for block %d at the latest, the promise is %+v", latest+5, p)
	}

	bundle["blockNumber"] = hexutil.Uint64(p.Legs[0].BlockNumber)
	if err := u.call(&again, "eth_sendBundle", bundle); err != nil || again != first {
		t.Errorf("the same bundle, after its block, got %v: %v", again, err)
	}
	bundle["txs"] = []hexutil.Bytes{u.transfer(0, 2)}
	if err := u.call(nil, "eth_sendBundle", bundle); !errors.Is(err, refusal.BlockFull) {
		t.Errorf("a new bundle for a sealed block: %v", err)
	}
}

// pipeline sends 300 bundles at once with the Go client. Two failed requests after them must leave no gap in the nonces
// (G12).
func pipeline(t *testing.T, network *harness.Network) {
	p := dial(t, network).Pipeline(t.Context(), newUser(t, network).key)
	call := client.Call{Chain: "tallis", To: recipient, Data: []byte{0, 1}, Tip: big.NewInt(7)}
	var futures []*client.Future
	for range 300 {
		futures = append(futures, p.Send(client.Options{}, call, call))
	}
	lost := p.Send(client.Options{}, call, client.Call{Chain: "atlantis"})
	greedy := p.Send(client.Options{MinPenalty: big.NewInt(1e18)}, call)
	for future, want := range map[*client.Future]error{lost: client.ErrUnknownChain, greedy: client.ErrPenaltyTooLow} {
		if _, err := future.Wait(); !errors.Is(err, want) {
			t.Errorf("got %v, want %v", err, want)
		}
	}
	for i, future := range append(futures, p.Send(client.Options{}, call)) {
		if _, err := future.Wait(); err != nil || future.Txs()[0].Nonce() != 2*uint64(i) {
			t.Fatalf("request %d: %v", i, err)
		}
	}
}
