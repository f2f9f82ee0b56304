package wallet

import (
	"context"
	"crypto/ecdsa"
	"errors"
	"fmt"
	"math/big"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/e2e/harness"
	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
	"github.com/keelhaul/keelhaul/promise"
)

var recipient = common.HexToAddress("0xca201")

// A user has a fresh account, and a wallet that is pointed at Ferrow.
type user struct {
	*testing.T
	url     string
	key     *ecdsa.PrivateKey
	address common.Address
	signer  types.Signer
	data    []byte // data is the call data of the user's transactions.
}

// newUser returns a user with a new key, who calls Ferrow's Ethereum endpoint at the first gateway.
func newUser(t *testing.T, network *harness.Network) *user {
	key, err := crypto.GenerateKey()
	must(t, err)
	chainID := new(big.Int).SetUint64(network.Config.Genesis.Chains[0].ChainID)
	return &user{
		T:       t,
		url:     network.Gateway(0) + "/chain/ferrow",
		key:     key,
		address: crypto.PubkeyToAddress(key.PublicKey),
		signer:  types.LatestSignerForChainID(chainID),
	}
}

// must fails the test at once if err is not nil.
func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// call makes one JSON-RPC call to the user's endpoint.
func (u *user) call(result any, method string, params ...any) error {
	return jsonrpc.Call(u.Context(), u.url, result, method, params...)
}

// trySend sends a legacy transfer of 1 wei with the user's data once, through eth_sendRawTransaction.
func (u *user) trySend(nonce uint64) (hash common.Hash, err error) {
	tx := u.sign(nonce)
	raw, _ := tx.MarshalBinary()
	err = u.call(&hash, "eth_sendRawTransaction", hexutil.Bytes(raw))
	if errors.Is(err, refusal.AlreadyKnown) { // An earlier attempt, whose outcome was unknown, has the promise.
		return tx.Hash(), nil
	}
	return hash, err
}

// send sends the transaction with that nonce until it is promised.
func (u *user) send(nonce uint64) (hash common.Hash) {
	harness.Eventually(u.T, "the transaction is promised", func() (err error) {
		hash, err = u.trySend(nonce)
		return err
	})
	return hash
}

// final returns a transaction's receipt once its block is final.
func (u *user) final(hash common.Hash) (receipt *types.Receipt) {
	harness.Eventually(u.T, "the transaction is final", func() error {
		var final types.Header
		err := errors.Join(u.call(&receipt, "eth_getTransactionReceipt", hash),
			u.call(&final, "eth_getBlockByNumber", "finalized", false))
		if err == nil && (receipt == nil || receipt.BlockNumber.Cmp(final.Number) > 0) {
			return fmt.Errorf("block %d is final, and the receipt is %+v", final.Number, receipt)
		}
		return err
	})
	return receipt
}

// crash restarts Ferrow after a fault, and checks that the chain's first answer has the user's final nonce.
func (u *user) crash(network *harness.Network, fault string, want int) {
	_, restart, err := network.Inject(u.Context(), devnet.Fault{Do: fault, Target: "ferrow"})
	must(u.T, err)
	must(u.T, restart(u.Context()))
	var nonce hexutil.Uint64
	harness.Eventually(u.T, "the chain answers", func() error {
		return u.call(&nonce, "eth_getTransactionCount", u.address, "finalized")
	})
	if int(nonce) != want {
		u.Fatalf("after %s the final nonce is %d, not %d", fault, nonce, want)
	}
}

func shortGrace(g *genesis.Genesis) { g.GraceBlocks = 12 }

// TestATransactionWhosePromiseBrokeIsPromisedAfresh lets a wallet's transaction miss its block. When the wallet sends
// the same transaction again, it gets a new promise and is included (G43).
func TestATransactionWhosePromiseBrokeIsPromisedAfresh(t *testing.T) {
	t.Parallel()
	network := harness.Start(t, devnet.Options{Genesis: shortGrace})
	c, err := client.Dial(t.Context(), network.Gateway(0))
	must(t, err)
	u := newUser(t, network)

	var heal func(context.Context) error
	harness.Eventually(t, "a promise is made before the sequencers notice the lag", func() error {
		_, heal, err = network.Inject(t.Context(), devnet.Fault{Do: "lag", Target: "ferrow", Ms: 60_000})
		must(t, err)
		if _, err = u.trySend(0); err == nil { // Ferrow lacks the leg.
			return nil
		}
		must(t, heal(t.Context()))
		return fmt.Errorf("the answer is %v", err)
	})
	hash := u.sign(0).Hash()
	first, err := c.GetReceipt(t.Context(), promise.RequestID([]common.Hash{hash}, common.Hash{}))
	must(t, err)
	if verdict, err := c.WaitVerdict(t.Context(), first); err != nil || verdict.Status != client.Broken {
		t.Fatalf("the verdict is %+v: %v", verdict, err)
	}
	must(t, heal(t.Context()))

	included := u.final(u.send(0))
	includedIn := promise.BlockNumber(included.BlockNumber.Uint64())
	for _, salt := range []common.Hash{first.Promise.Hash(), {}} { // A wallet knows only the zero salt.
		second, err := c.GetReceipt(t.Context(), promise.RequestID([]common.Hash{hash}, salt))
		if err != nil || second == nil || second.Promise.Legs[0].BlockNumber != includedIn {
			t.Fatalf("the transaction was included in block %d, and the promise for salt %s is %+v: %v", includedIn,
				salt, second, err)
		}
	}
}

// TestFinalBlocksOutliveTheChainsDisk restarts a chain on an intact, an old, an empty and a corrupt disk. Every final
// block must be unchanged each time (G35), and its transaction must keep its Ethereum receipt.
func TestFinalBlocksOutliveTheChainsDisk(t *testing.T) {
	t.Parallel()
	network := harness.Start(t, devnet.Options{})
	u := newUser(t, network)
	var receipts []*types.Receipt
	for _, fault := range []string{"kill", "rewind", "wipe", "kill", "corrupt"} {
		if fault == "rewind" {
			must(t, network.KeepDisks())
		}
		receipts = append(receipts, u.final(u.send(uint64(len(receipts)))))
		u.crash(network, fault, len(receipts))
		for _, r := range receipts {
			var block struct {
				Hash         common.Hash
				Transactions []common.Hash
			}
			must(t, u.call(&block, "eth_getBlockByNumber", (*hexutil.Big)(r.BlockNumber), false))
			if block.Hash != r.BlockHash || !slices.Equal(block.Transactions, []common.Hash{r.TxHash}) {
				t.Fatalf("after %s block %d is %+v, and was %s with %s", fault, r.BlockNumber, block, r.BlockHash,
					r.TxHash)
			}
			var again types.Receipt
			err := u.call(&again, "eth_getTransactionReceipt", r.TxHash)
			if err != nil || again.BlockHash != r.BlockHash {
				t.Fatalf("after %s the receipt of %s is %+v: %v", fault, r.TxHash, again, err)
			}
		}
	}
	u.final(u.send(uint64(len(receipts))))
}

// TestAChainThatHasPrunedStillComesBack restarts a chain that has pruned its first blocks, once with its disk and once
// without. The chain must still know the user's nonce, and include new transactions (G23).
func TestAChainThatHasPrunedStillComesBack(t *testing.T) {
	t.Parallel()
	network := harness.Start(t, devnet.Options{Tuning: func(tuning *config.Tuning) { tuning.RetainMiB = 1 }})
	u := newUser(t, network)
	first := u.final(u.send(0))
	u.data = make([]byte, 120<<10)
	const sent = 21 // These transactions are over twice what the chain retains.
	for nonce := range uint64(sent - 2) {
		u.send(1 + nonce)
	}
	u.final(u.send(sent - 1))
	harness.Eventually(t, "the first block is pruned", func() error {
		err := u.call(nil, "eth_getBlockByNumber", (*hexutil.Big)(first.BlockNumber), false)
		if !errors.Is(err, refusal.Pruned) {
			return fmt.Errorf("the chain answers with the error %v", err)
		}
		return nil
	})
	u.crash(network, "kill", sent)
	u.crash(network, "wipe", sent)
	u.final(u.send(sent))
}

// TestTheExampleClaimsEveryHiddenPromise runs the Go example while the sequencers cannot publish their promises (G37).
func TestTheExampleClaimsEveryHiddenPromise(t *testing.T) {
	t.Parallel()
	example := filepath.Join(t.TempDir(), "example")
	run(t, "go", "build", "-o", example, "./client/example")
	// Claiming one promise after another takes over 3 s for each, and this window is too short for that.
	network := harness.Start(t, devnet.Options{Genesis: func(g *genesis.Genesis) { g.ClaimWindow = 30 }})
	for _, sequencer := range network.Config.Of(config.Sequencer) {
		response, err := http.Post(sequencer.URL()+"/fault", "", strings.NewReader(`{"block":["settlement"]}`))
		must(t, err)
		must(t, response.Body.Close())
	}
	if out := run(t, example, network.Gateway(0)); !strings.Contains(out, "all 100 were judged") {
		t.Error(out)
	}
}

func (u *user) sign(nonce uint64) *types.Transaction {
	return types.MustSignNewTx(u.key, u.signer, &types.LegacyTx{
		Nonce: nonce, To: &recipient, Value: big.NewInt(1), Data: u.data, Gas: ethtx.IntrinsicGas(u.data, false),
		GasPrice: big.NewInt(1e9),
	})
}
