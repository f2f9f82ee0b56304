package chain

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
)

func TestLatestIsNeverOlderThanABlockThatMayBeFinal(t *testing.T) {
	for name, post := range map[string]func(*rpcRig){
		"this node has posted it": func(s *rpcRig) { s.copied("l1", 1, 1) },
		"the twin has posted it": func(s *rpcRig) {
			s.twin.name = standby
			s.joinProof()
			s.deliver(standby, &protocol.Heads{ID: s.proofs[0].id, Sealed: 1, Posted: 1})
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := serve(t, newReadyRig(t))
			s.api.published = func() *progress { return new(s.progress()) }
			filter := call[string](s, "eth_newBlockFilter")
			s.legs(1, 0, alice.pay(0))
			s.deliver("a", &protocol.Ping{Closed: 1})
			s.run(slot)
			s.synced()
			want(t, "the latest block while no other was posted", call[hexutil.Uint64](s, "eth_blockNumber"), 0)

			post(s)
			s.wantRefusal(refusal.Unavailable, "eth_blockNumber")
			s.wantRefusal(refusal.Unavailable, "eth_getBalance", carol, "latest")
			s.wantRefusal(refusal.Unavailable, "eth_getBlockByNumber", "latest", false)
			s.wantRefusal(refusal.Unavailable, "eth_getFilterChanges", filter)
			want(t, "a nonce at block 0", call[hexutil.Uint64](s, "eth_getTransactionCount", alice.address, "0x0"), 0)

			s.settlementStatus(0, 1)
			want(t, "the latest nonce", call[hexutil.Uint64](s, "eth_getTransactionCount", alice.address, "latest"), 1)
		})
	}
}

func TestAReadOfTheLatestBlockOutlastsAnElectionAtSettlement(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		elected := time.Now().Add(2 * time.Second)
		a := &api{rules: new(genesis.Chain), chain: new(Chain), showWait: showWait, published: func() *progress {
			if time.Now().Before(elected) {
				return &progress{caughtUp: true, sealed: 1, offered: 1}
			}
			return &progress{caughtUp: true, sealed: 1, offered: 1, shown: 1}
		}}
		heads, err := a.currentHeads(t.Context())
		want(t, "error", err, nil)
		want(t, "the latest block", heads.latest, 1)
	})
}

func TestANodeLearnsFromSettlementThatAStandbyMayBeAheadOfIt(t *testing.T) {
	r := newReadyRig(t)
	r.deliver("l1", &protocol.SettlementStatus{HearsTwin: true, Chains: []protocol.ChainFinality{{FinalHash: r.state.block(0).hash}}})
	r.advanceProofs(r.now)
	want(t, "whether its reads need a proof", r.twin.mayBeAhead.Load(), true)
}
