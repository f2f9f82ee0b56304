package admission

import (
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/ethtx"
	"github.com/keelhaul/keelhaul/internal/protocol"
	"github.com/keelhaul/keelhaul/internal/refusal"
	"github.com/keelhaul/keelhaul/promise"
)

// A plan is what check finds out about a request. The book itself changes only after every check has passed.
type plan struct {
	legs       [promise.MaxLegs]plannedLeg
	promise    promise.Promise // its beneficiary, penalty and deadline
	statements []byte
}

type plannedLeg struct {
	chain int
	block uint64
	debit uint256.Int
}

func (b *Book) check(e *Entry, r *protocol.Request) Decision {
	g, p := b.genesis, &b.plan.promise
	p.Beneficiary, p.Penalty, p.Deadline = r.Txs[0].From, uint256.Int{}, 0
	for i := range r.Txs {
		index := g.ChainByID(r.Txs[i].ChainID)
		if index < 0 {
			return Decision{Refusal: refusal.UnknownChain}
		}
		if !b.chains[index].accepts(&e.Gates[index]) {
			return Decision{Refusal: refusal.ChainLagging, Chain: uint8(index)}
		}
		fee, debit := r.Txs[i].Cost(g.Chains[index].BaseFee)
		b.plan.legs[i] = plannedLeg{chain: index, debit: debit}
		p.Penalty.Add(&p.Penalty, &fee)
	}
	for i := range r.Txs {
		if refused := b.checkSender(r.Txs, i); refused.Refusal != refusal.None {
			return refused
		}
	}
	if p.Penalty.Mul(&p.Penalty, uint256.NewInt(g.PenaltyMultiple)).Gt(g.MaxPenalty) {
		p.Penalty = *g.MaxPenalty
	}
	if p.Penalty.Lt(&r.MinPenalty) {
		return Decision{Refusal: refusal.PenaltyTooLow}
	}
	var named uint16
	for i := range r.Txs {
		planned := &b.plan.legs[i]
		named |= 1 << planned.chain
		if reason := b.findBlock(r, i); reason != refusal.None {
			return Decision{Refusal: reason, Chain: uint8(planned.chain)}
		}
		gate := &e.Gates[planned.chain]
		laterMs := int64(planned.block-gate.First) * g.SlotMs
		p.Deadline = max(p.Deadline, gate.SealHeight+uint64((laterMs+g.SettlementBlockMs-1)/g.SettlementBlockMs)+g.GraceBlocks)
	}
	return Decision{Refusal: b.collateral.check(g, &b.Escrow, p, named)}
}

// checkSender checks leg i against its sender's open promises, and the earlier legs of the same request.
func (b *Book) checkSender(txs []ethtx.Tx, i int) Decision {
	tx, planned := &txs[i], &b.plan.legs[i]
	c := b.chains[planned.chain]
	account := c.accounts.Get(tx.From)
	s, open := c.senders.Get(&tx.From)
	if !open {
		s.nonce = account.Nonce
	}
	for j := range i {
		if txs[j].ChainID == tx.ChainID && txs[j].From == tx.From {
			s.nonce++
			s.debit.Add(&s.debit, &b.plan.legs[j].debit)
		}
	}
	refused := Decision{Chain: uint8(planned.chain), Number: s.nonce}
	switch {
	case s.recovering:
		refused.Refusal = refusal.SenderRecovering
	case tx.Nonce < s.nonce:
		refused.Refusal = refusal.NonceTooLow
	case tx.Nonce > s.nonce:
		refused.Refusal = refusal.NonceTooHigh
	case s.debit.Add(&s.debit, &planned.debit).Gt(&account.Balance):
		refused.Refusal = refusal.InsufficientFunds
	}
	return refused
}

// findBlock plans the block of leg i. All of a request's legs on one chain share a block, so they get one answer.
func (b *Book) findBlock(r *protocol.Request, i int) refusal.Reason {
	tx, planned := &r.Txs[i], &b.plan.legs[i]
	c := b.chains[planned.chain]
	var gas, bytes, recipientGas uint64
	for j := range r.Txs {
		if other := &r.Txs[j]; other.ChainID == tx.ChainID {
			gas, bytes = gas+other.Gas, bytes+uint64(len(other.Raw))
			if other.To == tx.To {
				recipientGas += other.Gas
			}
		}
	}
	tail, tailGas, tailBytes := c.tail()
	if planned.block = tail; tailGas+gas > c.GasLimit || tailBytes+bytes > c.ByteLimit() {
		planned.block++
	} else if tailBytes > 0 {
		promised, _ := c.busy.Get(&tx.To)
		recipientGas += promised
	}
	switch {
	case gas > c.GasLimit || bytes > c.ByteLimit() || planned.block >= c.First+r.MaxBlocksAhead:
		return refusal.BlockFull
	case recipientGas*10_000 > c.GasLimit*b.genesis.AccountGasShareBps:
		return refusal.AccountBusy
	}
	return refusal.None
}
