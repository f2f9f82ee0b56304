// Package chaintest has the wallets and the fake peers that the tests of a chain's packages share.
package chaintest

import (
	"crypto/ecdsa"
	"math/big"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/rollup/blockstore"
)

const (
	Slot = 2 * time.Second      // the slot of the default genesis
	Tick = 5 * time.Millisecond // how far a rig's clock advances at once
	Fee  = 21_000 * 1e9         // the fee of a transaction from wallet.pay, in wei
)

var (
	GenesisTime = time.UnixMilli(1_800_000_000_000)
	Alice, Bob  = User(1), User(2)
	Carol       = common.Address{0xca}
)

var Members = []string{"l1", "l2", "l3"}

// Wallet is a private key and its Ethereum address.
type Wallet struct {
	Key     *ecdsa.PrivateKey
	Address common.Address
}

// User returns the wallet whose private key is the number n.
func User(n byte) Wallet {
	key, _ := crypto.ToECDSA(common.Hash{31: n}.Bytes())
	return Wallet{key, crypto.PubkeyToAddress(key.PublicKey)}
}

// Pay returns a signed transfer of 7 wei to carol on the first chain. The edits are applied before signing.
func (w Wallet) Pay(nonce uint64, edits ...func(*types.DynamicFeeTx)) []byte {
	tx := &types.DynamicFeeTx{
		ChainID: new(big.Int).SetUint64(genesis.Default(GenesisTime).Chains[0].ChainID), Nonce: nonce,
		To: &Carol, Value: big.NewInt(7), Gas: 21_000, GasFeeCap: big.NewInt(1e9), GasTipCap: big.NewInt(1e9),
	}
	for _, edit := range edits {
		edit(tx)
	}
	raw, _ := types.MustSignNewTx(w.Key, types.LatestSignerForChainID(tx.ChainID), tx).MarshalBinary()
	return raw
}

// HashOf returns the hash of an encoded transaction.
func HashOf(raw []byte) common.Hash { return crypto.Keccak256Hash(raw) }

// Want fails the test at once unless got equals want. The message names the value by what.
func Want[T comparable](t testing.TB, what string, got, want T) {
	t.Helper()
	if got != want {
		t.Fatalf("%s: got %v, want %v", what, got, want)
	}
}

// WantHashes checks that got lists the hashes of txs. A nil transaction stands for a void position.
func WantHashes(t testing.TB, got []common.Hash, txs ...[]byte) {
	t.Helper()
	Want(t, "positions", len(got), len(txs))
	for i, raw := range txs {
		if raw == nil {
			Want(t, "void position", got[i], common.Hash{})
		} else {
			Want(t, "hash", got[i], HashOf(raw))
		}
	}
}

// BlocksOf returns a store of the blocks in a log.
func BlocksOf(t testing.TB, log *disk.Log, g *genesis.Genesis) *blockstore.Store {
	blocks := blockstore.New(g, t.TempDir(), disk.Options{})
	blocks.Follow(log, 0)
	return blocks
}
