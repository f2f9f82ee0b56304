package gateway

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/valyala/fastjson"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/gateway/resolver"
	"github.com/keelhaul/keelhaul/internal/gateway/sequenced"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/promise"
)

const (
	// statusTimeout is below the 2 s after which a client leaves a silent gateway.
	statusTimeout = 1800 * time.Millisecond
)

// history answers the methods that look promises up by a transaction's hash or by their beneficiary.
type history struct {
	oracles  relay
	feed     *sequenced.Feed
	resolver *resolver.Resolver
	// lostUntilMs is the gateway's method of that name.
	lostUntilMs func() uint64
	domain      promise.Domain
}

// newHistory gives the methods a relay of their own, so that long statements hold up no verdict.
func (g *gateway) newHistory() history {
	return history{newRelay(g.node.Net, config.Oracle), g.feed, g.wallets.Resolver, g.lostUntilMs, g.node.Net.Genesis.Domain()}
}

func (g *gateway) mountHistory(methods jsonrpc.Methods) {
	methods["keelhaul_getTransactionStatus"] = g.history.transactionStatus
	methods["keelhaul_getOpenPromises"] = g.openPromises
	methods["keelhaul_getStatement"] = g.history.statement
}

// ReceiptAfter implements resolver.Sequencers. The leader finds a request of one leg by its index, and then only the few
// promises after that one are searched.
func (g *gateway) ReceiptAfter(ctx context.Context, txHash common.Hash, after promise.Sequence) (*promise.Receipt, error) {
	end, alone, err := g.nextSequence(ctx, txHash)
	if err != nil {
		return nil, err
	}
	if alone == nil || alone.Promise.Sequence <= after || alone.Promise.Sequence >= end {
		return g.feed.Find(ctx, txHash, after+1, end)
	}
	newer, err := g.feed.Find(ctx, txHash, alone.Promise.Sequence+1, end)
	if err != nil {
		return nil, err
	}
	return cmp.Or(newer, alone), nil
}

// nextSequence returns a number beyond every promise that was made before the call. A heartbeat may be older than a receipt that
// another gateway has given, so it asks the leader about a transaction, and returns the LatestReceipt of that too.
func (g *gateway) nextSequence(ctx context.Context, txHash common.Hash) (end promise.Sequence, latest *promise.Receipt, err error) {
	if latest, err = g.LatestReceipt(ctx, txHash); err != nil {
		return 0, nil, err
	}
	if end := g.bookEnd.Load(); end != nil {
		return end.NextSequence, latest, nil
	}
	return 0, nil, refusal.Unavailable
}

// WereOverridden implements resolver.Sequencers.
func (g *gateway) WereOverridden() bool { return g.leaderLog.Load() > 0 }

// lostUntilMs returns a time after which no promise was made that an override or a recovery may have lost, or 0.
func (g *gateway) lostUntilMs() (untilMs uint64) {
	rules := g.node.Net.Current()
	if heard := g.pipeline.Heard(); heard != nil {
		for i := range min(len(heard.Slots), len(rules.Chains)) {
			if last := heard.Slots[i].LastLostBlock; last > 0 {
				untilMs = max(untilMs, uint64(rules.SealMs(i, last)))
			}
		}
	}
	if untilMs == 0 && (g.WereOverridden() || rules.Succession != nil) { // The leader does not say.
		return uint64(g.LatestTime().UnixMilli())
	}
	return untilMs
}

// A transactionStatus is the result of keelhaul_getTransactionStatus.
type transactionStatus struct {
	Stage string `json:"stage"`
	// Receipt is a *promise.Receipt, or has only the promise if no sequencer has its signature.
	Receipt any         `json:"receipt"`
	Paid    hexutil.Big `json:"paid"`
	// Legs says, for a broken promise, what has become of each leg's transaction.
	Legs []string `json:"legs,omitempty"`
}

// fateNames are the values of transactionStatus.Legs. A transaction is called missed only with proof.
var fateNames = map[resolver.Fate]string{
	resolver.Landed: "landed", resolver.Absent: "missed", resolver.Open: "open", resolver.Unknown: "unknown",
	resolver.Forgotten: "pruned",
}

// statusOptions are the second parameter of keelhaul_getTransactionStatus.
type statusOptions struct {
	// Exact asks for the stage none in place of null.
	Exact bool
}

// UnmarshalJSON refuses an unknown member, which would not be honored.
func (o *statusOptions) UnmarshalJSON(text []byte) error {
	type object statusOptions
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	return decoder.Decode((*object)(o))
}

// describeBreak sets the stage and the legs of a promise whose verdict is broken.
func (s *transactionStatus) describeBreak(fates []resolver.Fate) {
	s.Stage = "broken"
	for _, fate := range fates {
		if fate != resolver.Absent {
			s.Stage = "paid"
		}
		s.Legs = append(s.Legs, fateNames[fate])
	}
}

// transactionStatus implements keelhaul_getTransactionStatus.
func (h history) transactionStatus(ctx context.Context, p jsonrpc.Params) (any, error) {
	var txHash common.Hash
	var options statusOptions
	if err := p.Bind(&txHash, new(&options)); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	found, err := h.resolver.NewestPromise(ctx, txHash)
	switch {
	case err != nil, found.Promise == nil && !options.Exact:
		return nil, err
	case found.Promise == nil:
		return map[string]any{"stage": "none", "sinceMs": hexutil.Uint64(max(found.SinceMs(), h.lostUntilMs()))}, nil
	}
	status := &transactionStatus{Stage: "promised", Paid: found.Paid}
	switch found.Status {
	case resolver.Honored:
		status.Stage = "final"
	case resolver.Broken:
		status.describeBreak(h.resolver.FatesOfLegs(ctx, txHash, found))
	default:
		if isIncluded, err := h.resolver.IsIncluded(ctx, found.Promise); err != nil {
			return nil, err
		} else if isIncluded {
			status.Stage = "included"
		}
	}
	if receipt := h.receiptOf(ctx, found); receipt != nil {
		status.Receipt = receipt
	} else {
		status.Receipt = map[string]json.RawMessage{"promise": found.Promise.AppendJSON(nil)}
	}
	return status, nil
}

// receiptOf returns the receipt of a promise that was found, or nil if no sequencer has its signature.
func (h history) receiptOf(ctx context.Context, found *resolver.Search) *promise.Receipt {
	if found.Receipt != nil {
		return found.Receipt
	}
	return h.feed.Receipt(ctx, h.domain, found.Promise, found.Status != resolver.Pending, func(first promise.Sequence, count uint32) []byte {
		var statements hexutil.Bytes
		// Without the statements, the answer has the bare promise.
		_ = h.oracles.read(ctx, &statements, "keelhaul_getPromiseLog", hexutil.Uint64(first), hexutil.Uint64(count))
		return statements
	})
}

// statement implements keelhaul_getStatement. If one oracle has pruned a part of the period, another may have it.
func (h history) statement(ctx context.Context, p jsonrpc.Params) (any, error) {
	var query json.RawMessage
	if err := p.Bind(&query); err != nil {
		return nil, err
	}
	result, err := h.oracles.method("keelhaul_getStatement", h.oracles.read, refusal.Unavailable)(ctx, p)
	if err != nil || fastjson.Exists(query, "cursor", "place") {
		return result, err
	}
	ctx, cancel := context.WithTimeout(ctx, relayTimeout)
	defer cancel()
	for page := result.(jsonrpc.Encoded); ; {
		var period struct {
			Pruned            bool
			FromBlock, FromMs hexutil.Uint64
		}
		if json.Unmarshal(page, &period) != nil || !period.Pruned || period.FromBlock <= 1 {
			return page, nil
		}
		var isFound bool
		ask := func(call resolver.Call) error { return call("keelhaul_getStatement", query, period.FromBlock) }
		err := h.oracles.reads.DoInTime(ctx, func() (err error) {
			isFound, err = h.resolver.AskForOlder(ctx, uint64(period.FromMs), &page, ask)
			return err
		})
		if err != nil {
			return nil, resolver.ErrNoArchive
		} else if !isFound {
			return page, nil
		}
	}
}
