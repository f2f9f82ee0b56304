package whole

import (
	"crypto/ecdsa"
	"math/big"
	"math/rand/v2"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/payments"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/transit"
	"github.com/keelhaul/keelhaul/promise"
)

// money is what has been moved between the ledger and the chains. moneyjudge.go judges it.
type money struct {
	// payee holds hidden, a receipt that the operator has signed and broken. So every story has a penalty to pay out.
	payee  *ecdsa.PrivateKey
	hidden *promise.Receipt
	orders []*order
	// guaranteed is the chain that has had a surety since pledgedAt, or nil.
	guaranteed *node
	guarantor  common.Address
	pledgedAt  moment
	// pledgedBy is a settlement block that has the surety.
	pledgedBy uint64
	// liveness has the settlement blocks from 1 on that keepLiveness has read.
	liveness []liveness
	// startedAt is when startPayouts began, by which time the latest release was in force.
	startedAt moment
	// sponsors have each been paid newcomerEther, and have passed that on to a user on the added chain.
	sponsors []common.Address
	// returned has what each holder had on a public chain when it left, and returnedPayouts what payouts' recipients had.
	returned        map[common.Address]*big.Int
	returnedPayouts big.Int
	// operators has the keys that have replaced the first operator's.
	operators []common.Address
	withdrawn withdrawn
}

// suretyEther is more than a chain's budget, so the surety causes no refusal.
const suretyEther = 5000

// An order is a signed payout. Each has a recipient of its own, whose balance thus shows how often it was credited.
type order struct {
	promise.Payout
	// acceptedAt is when a node first said that it is in the record, or never.
	acceptedAt  moment
	hadNoAnswer bool
}

// startPayouts has every user, and the payee, pay out whatever they are paid, until the users stop.
func (w *world) startPayouts() {
	m := &w.money
	m.startedAt, w.users.mayWithdraw = w.now(), true
	m.payee = crypto.ToECDSAUnsafe(crypto.Keccak256([]byte("payee")))
	if w.script.keepsRecord && anyOf(true, false) {
		w.pledgeSurety()
	}
	m.hidden = w.claimHidden(0, crypto.PubkeyToAddress(m.payee.PublicKey), genesis.Ether(1))
	for _, key := range w.payers() {
		w.users.running.Go(func() {
			for !w.users.isStopped {
				w.payOutOn(anyOf(w.of(config.ChainRole)...), key)
				time.Sleep(rand.N(3 * time.Second))
			}
		})
	}
	if anyOf(true, false) {
		w.depositFromChain()
	}
	if rand.N(3) == 0 {
		w.replaceOperator()
	}
}

// pledgeSurety gives some chain a surety.
func (w *world) pledgeSurety() {
	m := &w.money
	m.guaranteed = anyOf(w.of(config.ChainRole)...)
	m.guarantor = w.orderDeposit(suretyEther, "--surety", m.guaranteed.Name)
	m.pledgedAt = w.now()
	member := w.of(config.Settlement)[0]
	w.insist(nothingLost, member, "its latest block", func() error {
		_, err := w.readers.settlementBlock(member, "latest")
		return err
	})
	m.pledgedBy = w.readers.height
}

// signHidden returns a receipt for a promise that no sequencer has made.
func (w *world) signHidden(p promise.Promise) *promise.Receipt {
	hidden := &promise.Receipt{Promise: p, Batch: promise.Batch{Epoch: 1, FirstSequence: p.Sequence, Count: 1, Root: p.Hash()}}
	hidden.Signature = must(w.Genesis.Domain().Sign(hidden.Batch, must(w.SigningKey(w.of(config.Sequencer)[0].Name))))
	return hidden
}

// claimHidden signs a promise that is broken and in no statement, and claims its penalty.
func (w *world) claimHidden(index promise.Sequence, beneficiary common.Address, penalty *uint256.Int) *promise.Receipt {
	p := promise.Promise{
		Sequence: 1<<61 + index, Beneficiary: beneficiary, Penalty: *penalty,
		Deadline: w.readers.height, Legs: []promise.Leg{{ChainID: w.Genesis.Chains[0].ChainID, Position: promise.Position(index)}},
	}
	hidden, member := w.signHidden(p), w.of(config.Settlement)[0]
	w.insist(rightVerdict, member, "a claim", func() error { return call(member.URL(), nil, "keelhaul_claim", hidden) })
	return hidden
}

func (w *world) payers() []*ecdsa.PrivateKey {
	keys := []*ecdsa.PrivateKey{w.money.payee}
	for _, u := range w.users.all {
		keys = append(keys, u.key)
	}
	return keys
}

// A ledgerAccount is the result of keelhaul_getPayouts.
type ledgerAccount struct {
	Balance, PaidOut hexutil.Big
	Nonce            hexutil.Uint64
	Payouts          []struct{ Status string }
}

// payOutOn moves a part of a balance to a chain. It may then replay the order, or send one with another recipient.
func (w *world) payOutOn(chain *node, key *ecdsa.PrivateKey) {
	var account ledgerAccount
	address := crypto.PubkeyToAddress(key.PublicKey)
	if call(w.anyGateway().URL(), &account, "keelhaul_getPayouts", address) != nil || account.Balance.ToInt().Sign() == 0 {
		return
	}
	o := &order{acceptedAt: never, Payout: promise.Payout{
		Account: address, Nonce: uint64(account.Nonce), ChainID: chain.chainID(), To: w.newRecipient(),
	}}
	part := anyOf[int64](1, 3)
	if key == w.money.payee {
		part = 50
	}
	o.Amount.SetFromBig(new(big.Int).Div(account.Balance.ToInt(), big.NewInt(part)))
	check(o.Sign(w.Genesis.Domain(), key))
	w.money.orders = append(w.money.orders, o)
	for range anyOf(1, 1, 2) {
		w.sendOrder(o)
	}
	if rand.N(4) == 0 {
		forged := &order{acceptedAt: never, Payout: o.Payout}
		forged.Nonce, forged.To = o.Nonce+anyOf[uint64](0, 1), w.newRecipient()
		w.money.orders = append(w.money.orders, forged)
		if w.sendOrder(forged); forged.acceptedAt != never {
			w.judge.violate(paidOutOnce, "a forged payout was accepted")
		}
		forged.hadNoAnswer = false
	}
}

func (w *world) newRecipient() common.Address {
	return common.BigToAddress(big.NewInt(1<<32 + int64(len(w.money.orders))))
}

func (w *world) sendOrder(o *order) {
	err := call(anyOf(w.anyGateway(), anyOf(w.of(config.Settlement)...)).URL(), nil, "keelhaul_payout", o.Payout)
	reason := refusalIn(err).Reason
	switch {
	case err != nil:
		w.judge.counts["payout refused: "+reason]++
		o.hadNoAnswer = o.hadNoAnswer || reason == "" || reason == "outcome_unknown"
	case o.acceptedAt != never:
		w.judge.violate(paidOutOnce, "payout %d of %s was accepted twice", o.Nonce, o.Account)
	default:
		o.acceptedAt = w.now()
	}
}

// depositFromChain adds to the escrow out of the balance of the operator's own user. It does not wait for finality.
func (w *world) depositFromChain() {
	sender, member, leg := w.users.all[0], w.of(config.Settlement)[0], anyOf(w.of(config.ChainRole)...)
	chain := w.Genesis.Chains[w.Genesis.ChainByID(leg.chainID())]
	id := new(big.Int).SetUint64(chain.ChainID)
	toVault := func(data []byte) *types.Transaction {
		return types.MustSignNewTx(sender.key, types.LatestSignerForChainID(id), &types.DynamicFeeTx{
			ChainID: id, Nonce: sender.nonces[chain.ChainID], GasFeeCap: new(big.Int).SetUint64(chain.BaseFee),
			Gas: ethtx.IntrinsicGas(data, false), To: &payments.DepositVault, Value: anyAmount(), Data: data,
		})
	}
	unannounced := w.users.newRequest(sender, toVault(nil))
	unannounced.mustBeRefused = true
	_ = w.users.send(unannounced, w.anyGateway()) // A receipt would be a violation.
	transfer := toVault([]byte(transit.ForEscrow))
	var before struct{ OperatorNonce hexutil.Uint64 }
	w.insist(commandsWork, member, "the collateral", func() error { return call(member.URL(), &before, "keelhaul_collateral") })
	tx := &record.OperatorTx{Kind: record.DepositEscrow, Nonce: uint64(before.OperatorNonce), Funding: must(transfer.MarshalBinary())}
	tx.Amount.SetFromBig(transfer.Value())
	w.signOrder(tx, w.operator())
	w.insist(commandsWork, member, "a deposit", func() error {
		return call(member.URL(), nil, "keelhaul_move", hexutil.Bytes((&record.Action{OperatorTx: tx}).Encode()))
	})
	r := w.users.newRequest(sender, transfer)
	waited := wait{request: r, from: w.now(), needed: nodes{leg}}
	if err := w.users.insistOn(&waited, func() bool { return w.now()-waited.from > settleLimit }); err != nil {
		w.judge.violate(validAnswers, "an announced deposit gets no promise: %v", err)
		return
	}
	sender.pass(r)
	sender.last = r
	w.judge.counts["deposits from a chain"]++
}

func (r *request) paysVault() bool {
	return *r.txs[0].To() == payments.DepositVault && !isWithdrawal(r.txs[0])
}
