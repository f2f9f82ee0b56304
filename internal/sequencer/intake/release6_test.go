package intake

import (
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/core/wire"
	"github.com/keelhaul/keelhaul/promise"
)

// boundWithAnyPenalty returns a bound request of one leg, with that penalty and a minPenalty of zero.
func boundWithAnyPenalty(t *testing.T, chainID, penalty uint64) *protocol.Request {
	boundTo := func(bundle common.Hash) ethtx.Tx {
		return decodedTransfer(t, chainID, func(tx *types.DynamicFeeTx) {
			tx.Gas = 30_000
			tx.AccessList = types.AccessList{{Address: promise.BindingAddress, StorageKeys: []common.Hash{bundle}}}
		})
	}
	draft := boundTo(common.Hash{})
	bundle := promise.Bundle{Beneficiary: draft.From, Legs: []promise.BundleLeg{{Sender: draft.From, Digest: crypto.Keccak256Hash(draft.AppendLeg(nil))}}}
	bundle.Penalty.SetUint64(penalty)
	return &protocol.Request{Txs: []ethtx.Tx{boundTo(bundle.Hash())}, MaxBlocksAhead: 1, Penalty: bundle.Penalty, TakesAnyPenalty: true}
}

// Guarantees: G48.
func TestTermsThatRelease6MisjudgesAreRefusedUntilRelease7(t *testing.T) {
	g := genesis.Default(time.Now())
	const bought = 10 * 30_000 * genesis.DefaultBaseFee
	misjudged, sound := boundWithAnyPenalty(t, g.Chains[0].ChainID, bought-1), boundWithAnyPenalty(t, g.Chains[0].ChainID, bought)
	if !misjudged.AwaitsRelease7(g) || sound.AwaitsRelease7(g) {
		t.Error("a gateway would explain the wrong refusal")
	}
	for hasRelease7, want := range map[bool]refusal.Reason{false: refusal.BundleRequired, true: refusal.None} {
		c := newWaryChecker(g)
		c.HasRelease6.Store(true)
		c.HasRelease7.Store(hasRelease7)
		frame := protocol.AppendRequest(protocol.AppendRequest(protocol.AppendRequest(nil, sound), misjudged), sound)
		kept := c.Receive("gateway", []any{&protocol.Submit{Requests: frame}})
		var got []refusal.Reason
		for _, r := range protocol.ReadRequests(&wire.Reader{Rest: kept[0].(*protocol.Submit).Requests}, make([]protocol.Request, 4)) {
			got = append(got, r.Objection)
		}
		if !slices.Equal(got, []refusal.Reason{refusal.None, want, refusal.None}) {
			t.Errorf("with release 7 %t, the book would object %v", hasRelease7, got)
		}
	}
}
