package whole

import (
	"context"
	"math/big"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
	"github.com/keelhaul/keelhaul/promise"
)

// act does one thing that users do, on some chains. Half of the time, that is to pay.
func (u *users) act(sender *user) {
	var legs nodes
	for range anyOf(1, 1, 2, 3) {
		legs = append(legs, anyOf(u.of(config.ChainRole)...))
	}
	habit := anyOf(u.pay, anyOf(
		u.repeat, u.overspend, u.skipNonce, u.sendBurst, u.readNonce, u.resendLeg, u.payAndWait, u.payInTime, u.payOnTerms,
		u.payOutOfOrder, u.payInNextBlocks, u.payInNextBlocks,
	))
	habit(sender, legs)
}

// anyOf makes a choice that is no part of the script.
func anyOf[T any](choices ...T) T { return choices[rand.N(len(choices))] }

func anyAmount() *big.Int { return big.NewInt(1 + rand.Int64N(1e15)) }

// walletURL returns where a wallet finds a chain at some gateway.
func (n *network) walletURL(chainID uint64) string {
	return n.anyGateway().URL() + "/chain/" + n.Genesis.Chains[n.Genesis.ChainByID(chainID)].Name
}

func (n *network) anyGateway() *node { return anyOf(n.of(config.Gateway)...) }

func (u *users) pay(sender *user, legs nodes) {
	givesUp := func() bool {
		return u.isStopped || slices.ContainsFunc(legs, func(n *node) bool { return n.chainID() == u.leavingID })
	}
	if waited, _ := u.obtain(sender, legs, givesUp); !u.isLeaving(waited.request) {
		u.waits = append(u.waits, waited)
	}
}

func (u *users) repeat(sender *user, _ nodes) {
	if sender.last != nil {
		_ = u.send(sender.last, u.anyGateway()) // Here and below, send judges the answer.
	}
}

func (u *users) overspend(sender *user, legs nodes) {
	r := u.compose(sender, legs, genesis.Ether(16*userEther).ToBig())
	r.mustBeRefused = true
	_ = u.send(r, u.anyGateway())
}

// skipNonce sends a bundle whose second leg leaves a gap.
func (u *users) skipNonce(sender *user, legs nodes) {
	three := u.compose(sender, nodes{legs[0], legs[0], legs[0]}, anyAmount())
	r := u.newRequest(sender, three.txs[0], three.txs[2])
	r.mustBeRefused = true
	if refused := refusalIn(u.send(r, u.anyGateway())); refused.Reason == "nonce_too_high" {
		u.noteNonce(sender, uint64(refused.ChainID), uint64(refused.ExpectedNonce))
	}
}

func (u *users) readNonce(sender *user, legs nodes) {
	var next hexutil.Uint64
	if call(u.walletURL(legs[0].chainID()), &next, "eth_getTransactionCount", sender.address, "pending") == nil {
		u.noteNonce(sender, legs[0].chainID(), uint64(next))
	}
}

// payInTime sends a request with a time limit or a last block, until its outcome is known.
func (u *users) payInTime(sender *user, legs nodes) {
	r := u.compose(sender, legs, anyAmount())
	u.limit(r)
	u.sendUntilDecided(r)
}

func (u *users) limit(r *request) {
	limit := time.Now().Add(rand.N(anyOf(50*time.Millisecond, 3*time.Second))).UnixMilli()
	if chainID := r.txs[0].ChainId().Uint64(); rand.N(2) == 0 {
		last := 1 + u.Genesis.BlockAt(u.Genesis.ChainByID(chainID), limit)
		r.limits.Blocks = []blockLimit{{ChainID: hexutil.Uint64(chainID), Max: hexutil.Uint64(last)}}
		if limit%3 != 0 {
			r.date()
		}
	} else {
		r.limits.ExpiresAtMs = hexutil.Uint64(limit)
	}
}

// date gives a request with a last block a first one: that of its sender's last promise, if that was for the same chain.
func (r *request) date() {
	if r.sender.last == nil {
		return
	}
	limit := &r.limits.Blocks[0]
	for _, leg := range r.sender.last.receipts[0].Promise.Legs {
		if leg.ChainID == uint64(limit.ChainID) && uint64(leg.BlockNumber) <= uint64(limit.Max) {
			limit.Min, r.datedBy = hexutil.Uint64(leg.BlockNumber), r.sender.last
		}
	}
}

func (u *users) sendUntilDecided(r *request) {
	for ; !u.isStopped; time.Sleep(10 * retryPause) {
		err := u.send(r, u.anyGateway())
		if err == nil {
			r.sender.pass(r)
			r.sender.last = r
		}
		if err == nil || !isUndecided(refusalIn(err).Reason) {
			return
		}
	}
}

// resendLeg broadcasts a promised transaction again, as wallets do. A refusal would make the user pay twice.
func (u *users) resendLeg(sender *user, _ nodes) {
	if sender.last == nil {
		return
	}
	if sender.last.isBound {
		u.broadcastAlone(sender.last)
		return
	}
	r, asked := u.newRequest(sender, anyOf(sender.last.txs...)), u.now()
	r.isFromWallet, r.hadNoAnswer = true, true
	err := u.broadcast(r.txs[0])
	if reason := refusalIn(err).Reason; err == nil || (reason != "already_known" && !isUndecided(reason)) {
		u.setbacks = append(u.setbacks, setback{sender.last.receipts[0], asked, u.now(), "a resend got " + reason})
	}
}

func (u *users) broadcast(tx *types.Transaction) error {
	raw := hexutil.Bytes(must(tx.MarshalBinary()))
	return call(u.walletURL(tx.ChainId().Uint64()), nil, "eth_sendRawTransaction", raw)
}

// payAndWait waits for a transaction's inclusion, while an impatient wallet broadcasts it again and again.
func (u *users) payAndWait(sender *user, legs nodes) {
	r := u.compose(sender, legs[:1], anyAmount())
	r.isFromWallet, r.hadNoAnswer = true, true
	waiting, stop := context.WithCancel(context.Background())
	var landed struct {
		BlockNumber, TransactionIndex hexutil.Uint64
		KeelhaulReceipt               *promise.Receipt
	}
	go func() {
		defer stop()
		if call(u.walletURL(legs[0].chainID()), &landed, "eth_sendRawTransactionSync", r.parameter().Txs[0]) != nil {
			return
		}
		if kept := landed.KeelhaulReceipt; kept != nil {
			u.noteReceipt(r, kept)
			leg := kept.Promise.Legs[0]
			if uint64(leg.BlockNumber) != uint64(landed.BlockNumber) ||
				uint64(leg.Position) != uint64(landed.TransactionIndex) {
				u.judge.violate(validAnswers, "a transaction in block %d came with a promise of %+v",
					landed.BlockNumber, leg)
			}
		}
	}()
	const resendPause = 700 * time.Millisecond
	for rpcclient.Sleep(waiting, resendPause); waiting.Err() == nil; rpcclient.Sleep(waiting, resendPause) {
		_ = u.broadcast(r.txs[0])
	}
}
