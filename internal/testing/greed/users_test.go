package greed

import (
	"crypto/ecdsa"
	"encoding/binary"
	"math/big"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/rules/rulestest"
	"github.com/keelhaul/keelhaul/promise"
)

// A ticket is a promise, with all that its holder knows.
type ticket struct {
	promise.Promise
	receipt *promise.Receipt
	request *protocol.Request
	txs     []*types.Transaction
	keys    []*ecdsa.PrivateKey
	bundle  *promise.Bundle // nil unless the legs are bound
	// statedAt is the settlement block of its statement, or 0.
	statedAt uint64
	// replacement has taken the nonce of the missed leg with the index replaced, unless it is nil.
	replacement *ticket
	replaced    int
}

// users try to get paid as often as they can.
type users struct {
	*network
	tickets []*ticket
}

func (u *users) newKey() *ecdsa.PrivateKey {
	return crypto.ToECDSAUnsafe(crypto.Keccak256(binary.BigEndian.AppendUint64(nil, u.random.Uint64())))
}

// buy asks for a promise on random terms, with a leg of each key on the chain of the same index.
func (u *users) buy(keys []*ecdsa.PrivateKey, chains []*chain) *ticket {
	r := &protocol.Request{MaxBlocksAhead: 3, TakesLess: !u.happens(4)}
	r.Penalty.SetUint64(anyOf[uint64](u.random, 0, 0, 0, 1, 2e5, 5e5, 3e6, 1e8))
	r.MinPenalty.SetUint64(min(anyOf[uint64](u.random, 0, 0, 1, 4e5), r.Penalty.Uint64()-1))
	if r.TakesAnyPenalty = r.MinPenalty.IsZero() && u.happens(2); r.MinPenalty.IsZero() && !r.TakesAnyPenalty {
		r.MinPenalty = r.Penalty
	}
	t := &ticket{request: r, keys: keys}
	var legs []client.UnsignedLeg
	for i, c := range chains {
		price := new(big.Int).SetUint64(c.BaseFee * anyOf[uint64](u.random, 1, 1, 2, 8, 30))
		legs = append(legs, client.UnsignedLeg{From: rulestest.AddressOf(keys[i]), Tx: &types.DynamicFeeTx{
			ChainID: new(big.Int).SetUint64(c.ChainID), To: &common.Address{1}, Gas: 21_000 + u.random.Uint64N(9000), GasFeeCap: price, GasTipCap: price,
		}})
	}
	if !u.happens(4) {
		var err error
		t.bundle, err = client.Bind(legs, client.Options{})
		rulestest.Must(u.t, err)
		t.bundle.Penalty, t.bundle.MinPenalty = r.Penalty, r.MinPenalty // The client would not bind all of these.
		for _, leg := range legs {
			leg.Tx.AccessList[0].StorageKeys[0] = t.bundle.Hash()
		}
	}
	for i, leg := range legs {
		signed := types.MustSignNewTx(keys[i], types.LatestSignerForChainID(leg.Tx.ChainID), leg.Tx)
		raw, _ := signed.MarshalBinary()
		t.txs, r.Txs = append(t.txs, signed), append(r.Txs, ethtx.Tx{Raw: raw, Hash: signed.Hash(), From: leg.From})
	}
	p := u.ask(r)
	if p == nil {
		return nil
	}
	t.Promise, t.receipt = *p, u.Receipt(p, rulestest.SignerKey)
	u.tickets, u.unstated = append(u.tickets, t), append(u.unstated, t)
	u.judgeBacking(t)
	return t
}

// buyBundle asks for a promise of one to three legs.
func (u *users) buyBundle() {
	var keys []*ecdsa.PrivateKey
	var chains []*chain
	for range anyOf(u.random, 1, 2, 2, 3) {
		keys, chains = append(keys, u.newKey()), append(chains, anyOf(u.random, append(u.chains[:1:1], u.chains...)...))
	}
	u.buy(keys, chains)
}

// replaceMissedLeg has another transaction take the nonce of a leg that an override has lost.
func (u *users) replaceMissedLeg(t *ticket) {
	for i, leg := range t.Legs {
		c := u.chainOf(leg)
		if t.statedAt == 0 && t.replacement == nil && c.finalAt[leg.BlockNumber] != 0 && c.legs[leg.BlockNumber][leg.Position] != leg.TxHash {
			t.replacement, t.replaced = u.buy(t.keys[i:i+1], []*chain{c}), i
		}
	}
}

// report says that a leg was included without its bundle.
func (u *users) report(t *ticket, leg int) {
	if t.bundle == nil {
		return
	}
	split := &record.Split{
		Tx: t.request.Txs[leg].Raw, Bundle: t.bundle.AppendPacked(nil), OtherTx: anyOf(u.random, t.request.Txs...).Raw,
		BlockNumber: hexutil.Uint64(t.Legs[leg].BlockNumber), Position: hexutil.Uint64(t.Legs[leg].Position),
	}
	if other := t.replacement; other != nil {
		split.OtherTx = t.request.Txs[t.replaced].Raw
		split.Replacement = &record.IncludedTx{
			Tx: other.request.Txs[0].Raw, BlockNumber: hexutil.Uint64(other.Legs[0].BlockNumber), Position: hexutil.Uint64(other.Legs[0].Position),
		}
	}
	u.send(&record.Action{Split: split})
}

// press claims a receipt, and reports all its legs.
func (u *users) press(t *ticket) {
	u.send(&record.Action{Claim: t.receipt})
	for leg := range t.Legs {
		u.report(t, leg)
	}
}

// act does what the users do in one settlement block. Only the holders of lost receipts wait, so that a report can come first.
func (u *users) act() {
	for range 5 {
		u.buyBundle()
	}
	for _, t := range u.tickets {
		isLost := t.statedAt == 0 && t.Sequence < u.Body.First
		switch {
		case isLost && u.happens(4):
			u.replaceMissedLeg(t)
			u.report(t, u.random.IntN(len(t.Legs)))
		case !isLost && t.statedAt == 0 && u.happens(3), u.happens(60):
			u.press(t)
		}
	}
}

// thief is the beneficiary of what the holder of a stolen key signs.
var thief = common.Address{0xbd}

// forge claims a made-up promise with a skipped number, in the name of the stolen key.
func (u *users) forge(skipped promise.Sequence, deadline uint64) {
	p := &promise.Promise{
		Sequence: skipped + skippedNumbers - 1, RequestID: common.Hash{byte(u.Height)}, Beneficiary: thief, Deadline: deadline,
		Legs: []promise.Leg{{ChainID: anyOf(u.random, u.chains...).ChainID, BlockNumber: 1}},
	}
	p.Penalty.SetUint64(anyOf[uint64](u.random, 1e8, 1e15))
	u.send(&record.Action{Claim: u.Receipt(p, rulestest.StandbyKey)})
}
