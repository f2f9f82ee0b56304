package machine

import (
	"github.com/keelhaul/keelhaul/internal/chain/engine"
	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/evm"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

// sealClosed seals the closed blocks, as far as the engine has executed them.
func (c *Chain) sealClosed() {
	s := c.state
	before := s.Head()
	for s.Head().Header.Number < s.closed && !c.noteBooked() && c.knowsNextPayments() {
		b := s.nextBlock()
		result, isReady := c.engine.Execute(&engine.Order{Header: b.Header, Legs: b.legs})
		if !isReady {
			break
		}
		s.complete(b, result)
		s.sealBlock(b, c.store.Append)
	}
	if s.Head() != before {
		c.state.sync(c.store)
	}
}

// complete applies the credits of the result of nextBlock, and finishes its header. result is nil on a simulated chain.
func (s *State) complete(b *Block, result *engine.Execution) {
	if credits := s.addOutcome(b, result, true); result != nil || b.Header.Payments != "" {
		b.Header.StateDigest = s.digestAfter(b, credits)
	}
}

// addOutcome is complete without the StateDigest, and returns the credits. apply is false if the accounts already reflect them.
func (s *State) addOutcome(b *Block, result *engine.Execution, apply bool) (added []Transfer) {
	credits := b.Header.Credits(s.genesis)
	if result != nil {
		b.Header.Executed, b.Header.GasUsed, b.execution = result.Header, result.GasUsed, result
		credits = append(credits, result.Credits...)
	}
	for address, amount := range credits.All {
		t := b.transfers.add(CreditOf(s.Rules(), address, amount))
		if added = append(added, *t); apply {
			t.applyTo(s.accounts)
		}
	}
	return added
}

// withoutBlocks calls read while the transfers of some blocks are undone.
func (s *State) withoutBlocks(blocks []*Block, read func()) {
	var pages transferList
	for _, b := range blocks {
		pages = append(pages, b.transfers...)
	}
	for _, page := range pages {
		for _, t := range page {
			s.accounts.Undo(t.From, t.To, widen(t.debit), widen(t.value))
		}
	}
	read()
	for _, page := range pages {
		for _, t := range page {
			t.applyTo(s.accounts)
		}
	}
}

// mayLackCredits reports whether a leg for b costs more than its sender has, while the credits of an earlier block are
// not known. Another node of the chain may have made that block final already. The leg must then wait, so that which
// positions are void never depends on the speed of the engine.
func (s *State) mayLackCredits(b *Block, tx *verifiedTx) bool {
	return b.Header.Number > s.Head().Header.Number+1 && s.creditsAtSeals() && tx.valid && !s.canPay(&tx.Tx)
}

func (s *State) canPay(tx *ethtx.Tx) bool {
	sender, maxCost := s.accounts.Get(tx.From), tx.MaxCost()
	return !maxCost.Gt(&sender.Balance)
}

// forSettlement returns a sealed block that is not final yet, as the chain posts it.
func (b *Block) forSettlement() protocol.RollupBlock {
	posted := b.RollupBlock
	if e := b.execution; e != nil {
		if e.Txs == nil {
			e.Txs = engine.WithFillers(b.Header.ChainID, b.legs, e.FillerNonce)
		}
		posted.Body = (&evm.Body{Txs: e.Txs, Credits: e.Credits}).Encode()
	}
	return posted
}
