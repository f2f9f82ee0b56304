package sequencer

import (
	"testing"
	"time"

	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

func TestNoGatewayGetsTermsIntoALogThatRelease2MayRead(t *testing.T) {
	g := genesis.Default(time.Now())
	txs := []ethtx.Tx{decodedTransfer(t, g.Chains[0].ChainID)}
	for _, r := range []*protocol.Request{
		{Txs: txs, MaxBlocksAhead: 1, Penalty: uint256.Int{1}},
		{Txs: txs, MaxBlocksAhead: 1, Beneficiary: txs[0].From},
		{Kind: protocol.KindQuote, Drafts: txs},
	} {
		c := newTestChecker(g)
		for want := range 2 {
			if kept := c.receive("gateway", []any{&protocol.Submit{Requests: protocol.AppendRequest(nil, r)}}); len(kept) != want {
				t.Errorf("%d frames with %+v are kept; want %d", len(kept), r, want)
			}
			c.takesTerms.Store(true)
		}
	}
}
