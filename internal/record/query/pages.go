package query

import (
	"context"
	"encoding/json"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/keelhaul/keelhaul/internal/core/api"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/promise"
)

// These limits on the items in a page keep an answer to a few megabytes.
const (
	statementsPerPage = 1000
	hashesPerPage     = 10_000
	actionsPerPage    = 100
)

// A page is the parameter with which keelhaul_getSettlementBlock asks for a part of one of a block's lists.
type page struct {
	List   string   `json:"list"`
	Rollup quantity `json:"rollup"` // for "hashes": the index in rollupBlocks
	Offset quantity `json:"offset"`
}

func (p *page) UnmarshalJSON(text []byte) error {
	type members page
	return api.UnmarshalStrictly(text, (*members)(p))
}

func (q *Service) getSettlementBlock(ctx context.Context, p jsonrpc.Params) (any, error) {
	var tag blockTag
	var asked *page
	if err := p.Bind(&tag, &asked); err != nil {
		return nil, err
	}
	if tag.latest {
		if err := q.awaitProofInMember(ctx); err != nil {
			return nil, err
		}
	}
	number, found, err := q.resolve(ctx, tag)
	if !found {
		return nil, err
	}
	if asked != nil && asked.List == "none" {
		b, err := q.blockOrGenesis(number)
		if err != nil {
			return nil, err
		}
		return q.describeBlock(b), nil
	}
	var text jsonrpc.Encoded
	err = fairqueue.Long(ctx, func() error {
		b, err := q.blockOrGenesis(number)
		if err == nil {
			text, err = q.renderBlock(ctx, b, asked)
		}
		return err
	})
	return text, err
}

func (q *Service) blockOrGenesis(number uint64) (*record.Block, error) {
	if number == 0 {
		return record.Genesis(q.genesis), nil
	}
	return q.blocks.SharedBlock(number)
}

// describeBlock returns the fields of a block, without its lists.
func (q *Service) describeBlock(b *record.Block) object {
	return object{
		"number":         quantity(b.Number),
		"hash":           b.Hash,
		"parentHash":     b.ParentHash,
		"timeMs":         quantity(b.TimeMs),
		"firstSequence":  quantity(b.First),
		"statementCount": quantity(b.Count),
		"actionCount":    quantity(len(b.Actions)),

		"settlementBlockMs": quantity(q.genesis.SettlementBlockMs),
	}
}

// renderBlock encodes a block with its rollup blocks, and with a page if one is asked for. After a long stop the rollup
// blocks take a second or more, so it lets other calls run between them.
func (q *Service) renderBlock(ctx context.Context, b *record.Block, asked *page) (text jsonrpc.Encoded, err error) {
	fields := q.describeBlock(b)
	if asked != nil {
		if fields["items"], fields["next"], err = asked.itemsOf(b); err != nil {
			return nil, err
		}
	}
	if text, err = json.Marshal(fields); err != nil {
		return nil, err
	}
	text = append(text[:len(text)-len("}")], `,"rollupBlocks":[`...)
	for i := range b.Rollups {
		if err := yield(ctx); err != nil {
			return nil, err
		}
		if i > 0 {
			text = append(text, ',')
		}
		rollup, _ := json.Marshal(q.describeRollup(&b.Rollups[i])) // No field can fail to encode.
		text = append(text, rollup...)
	}
	return append(text, "]}"...), nil
}

// itemsOf returns the page's items in block b, and the offset of the next page or nil.
func (p *page) itemsOf(b *record.Block) (items []any, next *quantity, err error) {
	var total, size uint64
	var item func(i uint64) any
	switch {
	case p.List == "statements":
		total, size = b.Count, statementsPerPage
		item = func(i uint64) any { return describePromise(b.Statement(b.First + promise.Sequence(i))) }
	case p.List == "actions":
		total, size = uint64(len(b.Actions)), actionsPerPage
		item = func(i uint64) any { return describeAction(b.Actions[i]) }
	case p.List == "hashes" && uint64(p.Rollup) < uint64(len(b.Rollups)):
		r := &b.Rollups[p.Rollup]
		total, size = uint64(r.Count()), hashesPerPage
		item = func(i uint64) any { return r.At(promise.Position(i)) }
	default:
		return nil, nil, refusal.Malformed.Because(
			`set list to "none", "statements", "actions", or "hashes" with an index of rollupBlocks in rollup`,
		)
	}
	start := min(uint64(p.Offset), total)
	end := min(start+size, total)
	items = make([]any, 0, end-start)
	for i := start; i < end; i++ {
		items = append(items, item(i))
	}
	if end < total {
		next = new(quantity(end))
	}
	return items, next, nil
}

func (q *Service) describeRollup(r *record.Rollup) object {
	h := &r.Header
	described := object{
		"chainId": quantity(h.ChainID), "number": quantity(h.Number), "hash": h.Hash(q.store.Head().Rules),
		"parentHash": h.ParentHash,
		"txRoot":     h.TxRoot, "stateDigest": h.StateDigest, "gasUsed": quantity(h.GasUsed),
		"positions": quantity(r.Count()),
	}
	if h.Executed != "" {
		described["executed"] = h.Executed
	}
	if h.Payments != "" {
		described["payments"] = h.Payments
	}
	if h.GasLimit != 0 {
		described["gasLimit"] = quantity(h.GasLimit)
	}
	if h.FeeRecipient != (common.Address{}) {
		described["feeRecipient"] = h.FeeRecipient
	}
	if h.DelayMs != 0 {
		described["delayMs"] = quantity(h.DelayMs)
	}
	return described
}

func describePromise(p *promise.Promise) json.RawMessage { return p.AppendJSON(nil) }

// describeAction returns an action's bytes and, if they are well formed, its fields.
func describeAction(encoded []byte) object {
	described := object{"bytes": hexutil.Bytes(encoded)}
	switch a, err := record.DecodeAction(encoded); {
	case err != nil:
	case a.Claim != nil:
		described["claim"] = a.Claim
	case a.Split != nil:
		described["split"] = a.Split
	case a.Payout != nil:
		described["payout"] = a.Payout
	case a.Conflict != nil:
		described["conflict"] = object{
			"receipts": []promise.Receipt{a.Conflict.A, a.Conflict.B},
			"reporter": a.Conflict.Reporter,
		}
	case a.OperatorTx != nil:
		described["move"] = describeOperatorTx(a.OperatorTx)
	}
	return described
}

func describeOperatorTx(tx *record.OperatorTx) object {
	described := object{
		"kind":      quantity(tx.Kind),
		"nonce":     quantity(tx.Nonce),
		"amount":    wei(tx.Amount),
		"signer":    tx.Signer,
		"tag":       quantity(tx.Tag),
		"signature": hexutil.Bytes(tx.Signature[:]),
	}
	if tx.Chain != nil {
		described["chain"] = tx.Chain.Name
	}
	if len(tx.Funding) > 0 {
		described["funding"] = hexutil.Bytes(tx.Funding)
	}
	if tx.Balances != "" {
		described["balances"] = hexutil.Bytes(tx.Balances)
	}
	return described
}
