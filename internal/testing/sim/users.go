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
	prober    = users // one more user, who only asks whether service has returned
	userGas   = 25_000
	userPrice = unit / 10 / userGas
)

// A kind of transaction.
type kind uint8

const (
	small  kind = iota // to another user
	hot                // twice the gas, to the recipient that everyone wants
	lavish             // a quarter of the initial balance, to another user
	probe              // at the base fee
)

// A txKey names a transaction. Cryptography would be most of a seed's cost, so all seeds share keys and transactions.
type txKey struct {
	chain, user int
	nonce       uint64
	kind        kind
}

var (
	keyOf = memoize(func(name string) *ecdsa.PrivateKey { return crypto.ToECDSAUnsafe(crypto.Keccak256([]byte(name))) })
	txOf  = memoize(sign)
)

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

func sign(k txKey) *ethtx.Tx {
	rules := genesis.Default(genesisTime).Chains[k.chain]
	to := crypto.PubkeyToAddress(userKey((k.user + 1 + int(k.nonce)) % users).PublicKey)
	tx := &types.DynamicFeeTx{ChainID: new(big.Int).SetUint64(rules.ChainID), Nonce: k.nonce, To: &to, Value: big.NewInt(1), Gas: userGas, GasFeeCap: big.NewInt(userPrice)}
	switch k.kind {
	case hot:
		tx.To, tx.Gas = &common.Address{0x40}, 2*userGas
	case lavish:
		tx.Value = genesis.Ether(1).ToBig()
	case probe:
		tx.GasFeeCap.SetUint64(rules.BaseFee)
	}
	tx.GasTipCap = tx.GasFeeCap
	raw := must(types.MustSignNewTx(userKey(k.user), types.LatestSignerForChainID(tx.ChainID), tx).MarshalBinary())
	return new(must(ethtx.Decode(raw)))
}
