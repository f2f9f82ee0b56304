package machine

import (
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/core/types"

	. "github.com/keelhaul/keelhaul/internal/chain/chaintest"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

// Legs can fail at parsing, at the stateless checks or at the recovery of the sender. No such failure may shift the
// results of the neighbouring legs.
func TestVerificationGivesEachLegItsOwnResult(t *testing.T) {
	highS, noKey := Alice.Pay(0), Alice.Pay(0)
	highS[len(highS)-32] = 0xf0
	copy(noKey[len(noKey)-65:], slices.Repeat([]byte{3}, 32)) // an r that is the x of no point
	bad := [][]byte{{1}, highS, noKey, Alice.Pay(0, func(tx *types.DynamicFeeTx) { tx.Gas-- })}
	legs := &protocol.Legs{Block: 1}
	senders := []Wallet{Alice, Bob}
	for i := range 3*64 + 1 {
		raw := senders[i%2].Pay(uint64(i))
		if i%5 == 1 {
			raw = bad[i%len(bad)]
		}
		legs.Txs = append(legs.Txs, raw)
	}
	for i, tx := range VerifyLegs(legs, &genesis.Default(GenesisTime).Chains[0]).txs {
		wantValid := i%5 != 1
		isIdentified := tx.From == senders[i%2].Address && tx.Hash == HashOf(legs.Txs[i])
		if tx.valid != wantValid || (tx.valid && !isIdentified) {
			t.Errorf("leg %d: valid is %t, with hash %v from %v", i, tx.valid, tx.Hash, tx.From)
		}
	}
}
