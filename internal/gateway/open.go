package gateway

import (
	"context"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/keelhaul/keelhaul/internal/core/api"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/promise"
)

// heightTimeout is how long a list of open promises waits for an oracle. Without one, it may have some that were just judged.
const heightTimeout = 2 * relayHedgeDelay

// An openQuery is the parameter of keelhaul_getOpenPromises.
type openQuery struct {
	Sender *common.Address `json:"sender"`
	Cursor *openCursor     `json:"cursor"`
}

func (q *openQuery) UnmarshalJSON(text []byte) error {
	type plain openQuery
	return api.UnmarshalStrictly(text, (*plain)(q))
}

// An openCursor has the sequence numbers that the later pages cover. It means the same at every gateway.
type openCursor struct {
	From hexutil.Uint64 `json:"from"`
	End  hexutil.Uint64 `json:"end"`
}

// openPromises implements keelhaul_getOpenPromises. The end of the list comes through the log, so it lies beyond every receipt that
// any leader has given. Any sequencer whose book has come so far can then answer.
func (g *gateway) openPromises(ctx context.Context, p jsonrpc.Params) (any, error) {
	var query openQuery
	if err := p.Bind(&query); err != nil {
		return nil, err
	}
	if query.Sender == nil || *query.Sender == (common.Address{}) {
		return nil, refusal.Malformed.Because("give a sender, which is not the zero address")
	}
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	end, _, err := g.nextSequence(ctx, common.Hash{})
	if err != nil {
		return nil, err
	}
	want := protocol.WantSequenced{Sender: *query.Sender, End: end}
	if c := query.Cursor; c != nil {
		if want.From, want.End = promise.Sequence(c.From), promise.Sequence(c.End); want.From >= want.End || want.End > end {
			return nil, refusal.Malformed.Because("no page of this network has given that cursor")
		}
	}
	want.Height = g.judgedHeight(ctx)
	page, err := g.feed.Open(ctx, want)
	if err != nil {
		return nil, err
	}
	var next *openCursor
	if page.Next < want.End {
		next = &openCursor{hexutil.Uint64(page.Next), hexutil.Uint64(want.End)}
	}
	return map[string]any{"receipts": page.Receipts, "next": next, "sinceMs": hexutil.Uint64(page.LostUntilMs)}, nil
}

// judgedHeight returns a settlement block that has every verdict which a client can have seen, or 0 if no oracle answers.
func (g *gateway) judgedHeight(ctx context.Context) uint64 {
	ctx, cancel := context.WithTimeout(ctx, heightTimeout)
	defer cancel()
	var record struct{ SettlementBlock hexutil.Uint64 }
	_ = g.history.oracles.read(ctx, &record, "keelhaul_collateral")
	return uint64(record.SettlementBlock)
}
