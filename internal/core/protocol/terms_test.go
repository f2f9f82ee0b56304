package protocol_test

import (
	"math/big"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/core/wire"
)

// swapFrame returns a frame of 32 two-leg requests. prepare gets the legs of each.
func swapFrame(prepare func([]client.UnsignedLeg)) (frame []byte) {
	for nonce := range uint64(32) {
		var legs []client.UnsignedLeg
		for chain := range int64(2) {
			legs = append(legs, client.UnsignedLeg{Tx: &types.DynamicFeeTx{ChainID: big.NewInt(1 + chain), Nonce: nonce, Data: make([]byte, 340)}})
		}
		prepare(legs)
		var r protocol.Request
		for _, leg := range legs {
			raw, _ := types.NewTx(leg.Tx).MarshalBinary()
			r.Txs = append(r.Txs, ethtx.Tx{Raw: raw})
		}
		frame = protocol.AppendRequest(frame, &r)
	}
	return frame
}

func bind(legs []client.UnsignedLeg) { _, _ = client.Bind(legs, client.Options{}) }

func TestABindingCountsWhereverItStandsAndADamagedOneMatchesNothing(t *testing.T) {
	for name, c := range map[string]struct {
		change func(*types.AccessTuple)
		want   refusal.Reason
	}{
		"intact":      {func(*types.AccessTuple) {}, refusal.None},
		"another key": {func(e *types.AccessTuple) { e.StorageKeys[0][0]++ }, refusal.BundleRequired},
		"no key":      {func(e *types.AccessTuple) { e.StorageKeys = nil }, refusal.BundleRequired},
		"two keys":    {func(e *types.AccessTuple) { e.StorageKeys = append(e.StorageKeys, e.StorageKeys[0]) }, refusal.BundleRequired},
	} {
		frame := swapFrame(func(legs []client.UnsignedLeg) {
			legs[1].Tx.AccessList = types.AccessList{{StorageKeys: []common.Hash{{1}, {2}}}}
			bind(legs)
			c.change(&legs[1].Tx.AccessList[1])
		})
		requests := protocol.ReadRequests(&wire.Reader{Rest: frame}, make([]protocol.Request, 32))
		if got := requests[31].Objection; got != c.want {
			t.Errorf("%s: got %s", name, got.String())
		}
	}
}

// BenchmarkReadSwaps reads 32 requests in each operation.
func BenchmarkReadSwaps(b *testing.B) {
	for name, prepare := range map[string]func([]client.UnsignedLeg){"plain": func([]client.UnsignedLeg) {}, "bound": bind} {
		frame, buffer := swapFrame(prepare), make([]protocol.Request, 32)
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				protocol.ReadRequests(&wire.Reader{Rest: frame}, buffer)
			}
		})
	}
}
