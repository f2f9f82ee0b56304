package sim

import (
	"crypto/ecdsa"
	"fmt"
	"math/big"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
)

const (
	maxChains = 3
	users     = 10
	probeUser = users               // probeUser is one more user, who only asks whether service has returned.
	userGas   = 25_000              // userGas is the gas limit of an ordinary transaction.
	userPrice = unit / 10 / userGas // userPrice gives an ordinary transaction, at ten times its fee, a penalty of unit.
)

// A txKind is a kind of transaction that users send.
type txKind uint8

const (
	small        txKind = iota // small sends one wei to another user.
	toHotAccount               // toHotAccount has twice the gas, and goes to the one recipient that all users share.
	large                      // large sends a quarter of the initial balance to another user.
	probe                      // probe pays only the base fee.
)

// A txKey identifies a transaction. Cryptography would be most of a run's cost, so all runs share their keys and signed
// transactions.
type txKey struct {
	chain, user int
	nonce       uint64
	kind        txKind
}

var (
	keyOf = memoize(func(name string) *ecdsa.PrivateKey { return crypto.ToECDSAUnsafe(crypto.Keccak256([]byte(name))) })
	txOf  = memoize(sign)
)

// memoize returns a version of compute that remembers its results, and is safe for concurrent use.
func memoize[K comparable, V any](compute func(K) V) func(K) V {
	var known sync.Map
	return func(key K) V {
		value, ok := known.Load(key)
		if !ok {
			value, _ = known.LoadOrStore(key, compute(key))
		}
		return value.(V)
	}
}

func userKey(user int) *ecdsa.PrivateKey { return keyOf(fmt.Sprint("user ", user)) }

// sign builds and signs the transaction that k identifies.
func sign(k txKey) *ethtx.Tx {
	rules := genesis.Default(genesisTime).Chains[k.chain]
	to := crypto.PubkeyToAddress(userKey((k.user + 1 + int(k.nonce)) % users).PublicKey)
	tx := &types.DynamicFeeTx{
		ChainID:   new(big.Int).SetUint64(rules.ChainID),
		Nonce:     k.nonce,
		To:        &to,
		Value:     big.NewInt(1),
		Gas:       userGas,
		GasFeeCap: big.NewInt(userPrice),
	}
	switch k.kind {
	case toHotAccount:
		tx.To = &common.Address{0x40}
		tx.Gas = 2 * userGas
	case large:
		tx.Value = genesis.Ether(1).ToBig()
	case probe:
		tx.GasFeeCap.SetUint64(rules.BaseFee)
	}
	tx.GasTipCap = tx.GasFeeCap
	raw := must(types.MustSignNewTx(userKey(k.user), types.LatestSignerForChainID(tx.ChainID), tx).MarshalBinary())
	return new(must(ethtx.Decode(raw)))
}
