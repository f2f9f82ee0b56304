package gateway

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/valyala/fastjson"

	"github.com/keelhaul/keelhaul/internal/core/api"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/gateway/sequenced"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/promise"
)

const (
	// statusTimeout is below the 2 s after which a client leaves a silent gateway.
	statusTimeout = 1800 * time.Millisecond
	// detailTimeout limits a call without which there is still an answer.
	detailTimeout = 500 * time.Millisecond
	// legTimeout is how long a chain has to say whether a leg is in its block. It leaves time to ask another leg's chain.
	legTimeout = time.Second
	// furtherBlocks is how much further back another oracle must reach to count. All prune at slightly different times.
	furtherBlocks = 60
)

// history answers the methods that look promises up by a transaction's hash or by their beneficiary.
type history struct {
	net       *config.Network
	oracles   relay
	feed      *sequenced.Feed
	askLeader func(context.Context) error
}

// mountHistory gives the methods a relay of their own, so that long statements hold up no verdict.
func (g *gateway) mountHistory(methods jsonrpc.Methods) {
	h := history{g.node.Net, newRelay(g.node.Net, config.Oracle), g.feed, g.askLeader}
	methods["keelhaul_getTransactionStatus"] = h.transactionStatus
	methods["keelhaul_getStatement"] = h.statement
}

// askLeader waits for the leader's answer to a query that finds nothing.
func (g *gateway) askLeader(ctx context.Context) error {
	_, err := g.LatestReceipt(ctx, common.Hash{})
	return err
}

// A transactionStatus is the result of keelhaul_getTransactionStatus.
type transactionStatus struct {
	Stage string `json:"stage"`
	// Receipt is a *promise.Receipt, or has only the promise if no sequencer has its signature.
	Receipt any         `json:"receipt"`
	Paid    hexutil.Big `json:"paid"`
}

// transactionStatus implements keelhaul_getTransactionStatus. An oracle searches the record, and a sequencer the promises
// that come after it.
func (h history) transactionStatus(ctx context.Context, p jsonrpc.Params) (any, error) {
	var txHash common.Hash
	if err := p.Bind(&txHash); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	var found api.FoundPromise
	if err := h.oracles.read(ctx, &found, "keelhaul_findPromise", txHash); err != nil {
		return nil, refusal.Unavailable.Because("no oracle can search the record now")
	}
	if found.Promise == nil || found.Status == "broken" {
		end, err := h.feed.NextSequence(ctx, h.askLeader)
		var newer *promise.Receipt
		if err == nil {
			newer, err = h.feed.Find(ctx, txHash, promise.Sequence(found.Recorded)+1, end)
		}
		if newer != nil {
			stage, err := h.openStage(ctx, &newer.Promise)
			return &transactionStatus{Stage: stage, Receipt: newer}, err
		}
		if err != nil {
			return nil, refusal.Unavailable.Because("the record has no unbroken promise for it, and no sequencer can search the newer ones now")
		}
	}
	if found.Promise == nil && found.IsPruned {
		h.askOraclesIfQuick(ctx, &found, "keelhaul_findPromise", txHash, true)
	}
	if found.Promise == nil {
		return nil, nil
	}
	return h.recordedStatus(ctx, txHash, &found)
}

// recordedStatus returns the status of a promise that an oracle has found.
func (h history) recordedStatus(ctx context.Context, txHash common.Hash, found *api.FoundPromise) (any, error) {
	var p promise.Promise
	parsed, err := fastjson.ParseBytes(found.Promise)
	if err != nil || p.FromJSON(parsed) != nil {
		return nil, refusal.Unavailable.Because("an oracle sent a malformed promise; tell the operator")
	}
	status := &transactionStatus{Stage: "broken", Receipt: map[string]any{"promise": found.Promise}, Paid: found.Paid}
	switch found.Status {
	case "honored":
		status.Stage = "final"
	case "pending":
		if status.Stage, err = h.openStage(ctx, &p); err != nil {
			return nil, err
		}
	}
	briefly, cancel := context.WithTimeout(ctx, detailTimeout) // Find needs a leader, and Rebuild does not.
	defer cancel()
	receipt, err := h.feed.Find(briefly, txHash, p.Sequence, p.Sequence+1)
	if receipt == nil && (found.Status != "pending" || errors.Is(err, refusal.Pruned)) { // Otherwise it may not be released.
		receipt = h.feed.Rebuild(ctx, p.Sequence, func(first promise.Sequence, count uint32) []byte {
			var statements hexutil.Bytes
			h.askOraclesIfQuick(ctx, &statements, "keelhaul_getPromiseLog", hexutil.Uint64(first), hexutil.Uint64(count))
			return statements
		})
	}
	if receipt != nil && receipt.Promise.Hash() == p.Hash() {
		status.Receipt = receipt
	}
	return status, nil
}

// openStage returns the stage of a promise that has no verdict. It is included once each leg's chain shows the leg. It is
// promised only if a leg is known to be missing, so that the stage never goes back.
func (h history) openStage(ctx context.Context, p *promise.Promise) (string, error) {
	var unknown error
	for _, leg := range p.Legs {
		isMissing, err := h.isMissing(ctx, leg)
		if isMissing {
			return "promised", nil
		}
		unknown = cmp.Or(unknown, err)
	}
	return "included", unknown
}

// isMissing reports whether a leg is not in its block, or not yet. The gateway's clock may be slow, so it decides only if
// the chain does not answer.
func (h history) isMissing(ctx context.Context, leg promise.Leg) (bool, error) {
	rules := h.net.Current()
	chain := rules.ChainByID(leg.ChainID)
	if chain < 0 {
		return false, errChainsNotKnown
	}
	name := rules.Chains[chain].Name
	var landed *struct{ BlockNumber hexutil.Uint64 }
	nodes := jsonrpc.NewHedgedCaller(relayHedgeDelay, h.net.ChainURLs(name))
	asking, cancel := context.WithTimeout(ctx, legTimeout)
	defer cancel()
	err := h.oracles.reads.Do(asking, func() error { return nodes.Call(asking, &landed, "eth_getTransactionReceipt", leg.TxHash) })
	switch {
	case err == nil:
		return landed == nil || promise.BlockNumber(landed.BlockNumber) != leg.BlockNumber, nil
	case time.Now().UnixMilli() < rules.SealMs(chain, leg.BlockNumber):
		return true, nil
	}
	return false, refusal.Unavailable.Because("it has a promise, but %s does not say now whether block %d has the leg", name, leg.BlockNumber)
}

// askOraclesIfQuick makes a call that can only improve an answer. After a failure, result is as it was.
func (h history) askOraclesIfQuick(ctx context.Context, result any, method string, params ...any) {
	ctx, cancel := context.WithTimeout(ctx, detailTimeout)
	defer cancel()
	_ = h.oracles.read(ctx, result, method, params...)
}

// statement implements keelhaul_getStatement. If one oracle has pruned a part of the period, another may have it.
func (h history) statement(ctx context.Context, p jsonrpc.Params) (any, error) {
	var query json.RawMessage
	if err := p.Bind(&query); err != nil {
		return nil, err
	}
	result, err := h.oracles.method("keelhaul_getStatement", h.oracles.read, refusal.Unavailable)(ctx, p)
	if err != nil || fastjson.Exists(query, "cursor") {
		return result, err
	}
	page := result.(jsonrpc.Encoded)
	var period struct {
		Pruned    bool
		FromBlock hexutil.Uint64
	}
	if json.Unmarshal(page, &period) == nil && period.Pruned {
		before := max(period.FromBlock, furtherBlocks+2) - furtherBlocks
		h.askOraclesIfQuick(ctx, &page, "keelhaul_getStatement", query, before)
	}
	return page, nil
}
