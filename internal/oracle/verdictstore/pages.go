package verdictstore

import (
	"context"
	"encoding/json"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/oracle/record"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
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

func (store *Store) getSettlementBlock(ctx context.Context, p jsonrpc.Params) (any, error) {
	var tag blockTag
	var asked *page
	if err := p.Bind(&tag, &asked); err != nil {
		return nil, err
	}
	if tag.latest {
		if err := store.awaitProofInMember(ctx); err != nil {
			return nil, err
		}
	}
	number, found, err := store.resolve(ctx, tag)
	if !found {
		return nil, err
	}
	b := record.Genesis(store.genesis)
	if number > 0 {
		if b, err = store.blocks.Block(number); err != nil {
			return nil, err
		}
	}
	result := object{
		"number":         quantity(b.Number),
		"hash":           b.Hash,
		"parentHash":     b.ParentHash,
		"timeMs":         quantity(b.TimeMs),
		"firstSequence":  quantity(b.First),
		"statementCount": quantity(b.Count),
		"actionCount":    quantity(len(b.Actions)),
	}
	if asked != nil && asked.List == "none" {
		return result, nil
	}
	result["rollupBlocks"] = mapSlice(b.Rollups, describeRollup)
	if asked != nil {
		result["items"], result["next"], err = asked.itemsOf(b)
	}
	return result, err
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

func describeRollup(r *record.Rollup) object {
	h := &r.Header
	return object{
		"chainId": quantity(h.ChainID), "number": quantity(h.Number), "hash": h.Hash(), "parentHash": h.ParentHash,
		"txRoot": h.TxRoot, "stateDigest": h.StateDigest, "gasUsed": quantity(h.GasUsed),
		"positions": quantity(r.Count()),
	}
}

func describePromise(p *promise.Promise) json.RawMessage { return p.AppendJSON(nil) }

// describeAction returns an action's bytes and, if they are well formed, its fields.
func describeAction(encoded []byte) object {
	described := object{"bytes": hexutil.Bytes(encoded)}
	switch a, err := record.DecodeAction(encoded); {
	case err != nil:
	case a.Claim != nil:
		described["claim"] = a.Claim
	case a.Conflict != nil:
		described["conflict"] = object{
			"receipts": []promise.Receipt{a.Conflict.A, a.Conflict.B},
			"reporter": a.Conflict.Reporter,
		}
	default:
		tx := a.OperatorTx
		described["move"] = object{
			"kind":      quantity(tx.Kind),
			"nonce":     quantity(tx.Nonce),
			"amount":    wei(tx.Amount),
			"signer":    tx.Signer,
			"tag":       quantity(tx.Tag),
			"signature": hexutil.Bytes(tx.Signature[:]),
		}
	}
	return described
}
