package whole

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/promise"
)

func (r *request) beneficiary() common.Address { return cmp.Or(r.limits.Beneficiary, r.sender.address) }

// payOnTerms gets a quote, and binds a request to a beneficiary, a penalty and a limit. Often a holder then tries to get
// other legs or terms admitted first.
func (u *users) payOnTerms(sender *user, legs nodes) {
	if len(u.requests) > 0 {
		u.crySplit(anyOf(u.requests...))
	}
	r := u.compose(sender, legs, anyAmount())
	if !u.quote(r) {
		return
	}
	u.limit(r)
	r.limits.Beneficiary = anyOf(u.all...).address
	r.limits.Penalty = anyOf(0, hexutil.Uint64(1+rand.N(u.penaltyOf(r).Uint64())))
	// The lower the minimum, the more a report of a split may gain. Release 6 refuses one of zero.
	if least := anyOf[hexutil.Uint64](0, 1); rand.N(2) == 0 && (least > 0 || u.Genesis.FirstRelease() >= genesis.Release7) {
		r.limits.MinPenalty = &least
	}
	r = u.bind(r)
	if rand.N(2) == 0 {
		_ = u.send(u.hijack(r), u.anyGateway()) // send judges the answer.
	}
	u.sendUntilDecided(r)
	u.claimGreedily(r) // That is before its statement.
	u.claimGreedily(anyOf(u.requests...))
}

// quote reports whether the network has quoted a request, and so holds bindings. The users cause no demand.
func (u *users) quote(r *request) bool {
	var legs []map[string]any
	for _, tx := range r.txs {
		legs = append(legs, map[string]any{
			"chainId": (*hexutil.Big)(tx.ChainId()), "to": tx.To(), "gas": hexutil.Uint64(tx.Gas()), "data": hexutil.Bytes(tx.Data()),
		})
	}
	type quotedLeg struct{ GasPrice hexutil.Big }
	var quote struct {
		Legs    []quotedLeg
		Penalty hexutil.Big
	}
	err := call(u.anyGateway().URL(), &quote, "keelhaul_quote", map[string]any{"legs": legs})
	reason := refusalIn(err).Reason
	u.judge.counts["quote: "+reason]++
	isRight := quote.Penalty.ToInt().Cmp(u.penaltyOf(r)) == 0 && slices.EqualFunc(quote.Legs, r.txs,
		func(leg quotedLeg, tx *types.Transaction) bool { return leg.GasPrice.ToInt().Cmp(tx.GasFeeCap()) == 0 })
	mayFail := isUndecided(reason) || reason == "chain_lagging" || reason == "unknown_chain" && u.isLeaving(r)
	if err == nil && !isRight || err != nil && !mayFail {
		u.judge.violate(validAnswers, "the request of %v got the quote %+v: %v", r.sent, quote, err)
	}
	return err == nil
}

// bind returns a request like r, whose legs are bound to each other and to its limits.
func (u *users) bind(r *request) *request {
	bundle := promise.Bundle{Beneficiary: r.beneficiary(), ExpiresAtMs: uint64(r.limits.ExpiresAtMs)}
	bundle.MinPenalty = *bundle.Penalty.SetUint64(uint64(r.limits.Penalty))
	if least := r.limits.MinPenalty; least != nil {
		bundle.MinPenalty.SetUint64(uint64(*least))
	}
	withKey := func(tx *types.Transaction, key common.Hash) types.TxData {
		return &types.DynamicFeeTx{
			ChainID: tx.ChainId(), Nonce: tx.Nonce(), GasFeeCap: tx.GasFeeCap(), To: tx.To(), Value: tx.Value(), Data: tx.Data(),
			Gas:        tx.Gas() + promise.BindingGas,
			AccessList: types.AccessList{{Address: promise.BindingAddress, StorageKeys: []common.Hash{key}}},
		}
	}
	for _, tx := range r.txs {
		leg := promise.BundleLeg{Sender: r.sender.address}
		leg.Digest = types.LatestSignerForChainID(tx.ChainId()).Hash(types.NewTx(withKey(tx, common.Hash{})))
		for _, limit := range r.limits.Blocks {
			if uint64(limit.ChainID) == tx.ChainId().Uint64() {
				leg.MinBlock, leg.MaxBlock = promise.BlockNumber(limit.Min), promise.BlockNumber(limit.Max)
			}
		}
		bundle.Legs = append(bundle.Legs, leg)
	}
	var txs []*types.Transaction
	for _, tx := range r.txs {
		txs = append(txs, types.MustSignNewTx(r.sender.key, types.LatestSignerForChainID(tx.ChainId()), withKey(tx, bundle.Hash())))
	}
	bound := u.newRequest(r.sender, txs...)
	bound.limits, bound.isBound, bound.bundle = r.limits, true, &bundle
	return bound
}

// hijack returns a request that a holder could make of a bound one.
func (u *users) hijack(r *request) *request {
	other := u.newRequest(r.sender, r.txs[:1+rand.N(len(r.txs))]...)
	other.limits, other.isBound, other.mustBeRefused = r.limits, true, true
	if len(other.txs) == len(r.txs) {
		other.limits.Beneficiary[0]++
	}
	// A late copy with r's own ID would rightly get r's promise.
	other.limits.Salt[0] = 1
	other.id = common.Hash{}
	return other
}

// broadcastAlone has a wallet send one leg of a bound bundle.
func (u *users) broadcastAlone(bundle *request) {
	if len(bundle.txs) == 1 {
		return
	}
	r := u.newRequest(bundle.sender, anyOf(bundle.txs...))
	r.isBound, r.mustBeRefused = true, true
	if err := u.broadcast(r.txs[0]); err != nil {
		u.noteFailure(r, err)
	} else {
		u.judge.violate(validAnswers, "a wallet got the bound leg %s admitted alone", r.txs[0].Hash())
	}
}

// crySplit reports each leg of a bound request that has landed as a split. The operator is honest, so none may be paid.
func (u *users) crySplit(r *request) {
	for i := 0; i < len(r.txs) && r.bundle != nil; i++ {
		var landed *struct{ BlockNumber, TransactionIndex hexutil.Uint64 }
		if call(u.walletURL(r.txs[i].ChainId().Uint64()), &landed, "eth_getTransactionReceipt", r.txs[i].Hash()) != nil || landed == nil {
			continue
		}
		raw := r.parameter().Txs
		err := call(u.anyGateway().URL(), nil, "keelhaul_reportSplit", map[string]any{
			"tx": raw[i], "otherTx": anyOf(raw...), "bundle": hexutil.Bytes(r.bundle.AppendPacked(nil)),
			"blockNumber": landed.BlockNumber, "position": landed.TransactionIndex,
		})
		reason := refusalIn(err).Reason
		u.judge.counts["false report of a split: "+reason]++
		if err == nil && u.wasOverriddenSince(r.sent) {
			u.calledPaid = append(u.calledPaid, promise.Leg{
				ChainID: r.txs[i].ChainId().Uint64(), BlockNumber: promise.BlockNumber(landed.BlockNumber),
				Position: promise.Position(landed.TransactionIndex), TxHash: r.txs[i].Hash(),
			})
		} else if err == nil || reason != "no_split" && !isUndecided(reason) {
			u.judge.violate(rightVerdict, "leg %d of the request of %v was reported as a split, and got: %v", i, r.sent, err)
		}
	}
}

// judgeCalledPaid checks that a split was called paid only for the leg of a broken promise that was claimed. That payment stands
// for the split's, and judgeLedger sees any other.
func (w *world) judgeCalledPaid(final *outcome) {
	for _, leg := range w.users.calledPaid {
		isClaimed := slices.ContainsFunc(w.claimedPromises(), func(p *promise.Promise) bool { return slices.Contains(p.Legs, leg) })
		isBroken := slices.ContainsFunc(final.promises, func(p *judgedPromise) bool {
			return p.verdict.Status == "broken" && slices.Contains(p.Legs, leg)
		})
		if !isClaimed || !isBroken {
			w.judge.violate(rightVerdict, "the split of %+v was called paid, and no claim of a broken promise has that leg", leg)
		}
		w.judge.counts["splits that a claim has paid"]++
	}
}
