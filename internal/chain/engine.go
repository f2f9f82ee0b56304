package chain

import (
	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/evm"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/rollup/blockstore"
)

// An Engine executes a chain's blocks. All else is the same for every engine: the State orders the legs, voids those
// that their senders' accounts do not cover, and takes the most that each of the others can cost. The log has all that
// an engine returns, so a restart, a rebuild and a recovery need no engine.
type Engine interface {
	// Execute returns the result of the block after the last sealed one. It runs on the event loop, and must not wait.
	// The chain asks again at each tick until the result is ready. It may instead ask for another block, after a rebuild.
	Execute(*Order) (result *Execution, isReady bool)
	// Err says why the chain should get no more promises for now, or is nil.
	Err() error
}

// An Order is a block that takes no more legs. It never changes.
type Order struct {
	// Header lacks what only the execution can tell.
	Header protocol.Header
	// Legs is nil on a simulated chain.
	Legs []blockstore.Leg
}

// An Execution is what an EVM adds to a block.
type Execution struct {
	blockstore.Outcome
	Header  genesis.EncodedHeader
	GasUsed uint64
	// Txs has the transaction of each position, fillers included. It is nil if the Execution comes from the log.
	Txs [][]byte
}

// simulated is the Engine of a chain without contracts. There a leg uses all its gas, and pays its value to its
// recipient. The State has done just that when the leg arrived, so nothing is left to add.
type simulated struct{}

func (simulated) Execute(*Order) (*Execution, bool) { return nil, true }

func (simulated) Err() error { return nil }

// sealClosed seals the closed blocks, as far as the engine has executed them.
func (c *Chain) sealClosed() {
	s := c.state
	before := s.head()
	for s.head().Header.Number < s.closed && c.knowsNextPayments() {
		b := s.nextBlock()
		result, isReady := c.engine.Execute(&Order{b.Header, b.legs})
		if !isReady {
			break
		}
		s.complete(b, result)
		s.sealBlock(b, c.store.Append)
	}
	if s.head() != before {
		c.sync()
	}
}

// sync makes the log durable, and with it the blocks that are sealed by now.
func (c *Chain) sync() {
	s, last := c.state, c.state.head().Header.Number
	c.store.Sync(func() { s.durable = max(s.durable, last) })
}

// complete applies the credits of the result of nextBlock, and finishes its header. result is nil on a simulated chain.
func (s *State) complete(b *block, result *Execution) {
	if credits := s.addOutcome(b, result, true); result != nil || b.Header.Payments != "" {
		b.Header.StateDigest = s.digestAfter(b, credits)
	}
}

// addOutcome is complete without the StateDigest, and returns the credits. apply is false if the accounts already reflect them.
func (s *State) addOutcome(b *block, result *Execution, apply bool) (added []transfer) {
	credits := b.Header.Credits(s.genesis)
	if result != nil {
		b.Header.Executed, b.Header.GasUsed, b.execution = result.Header, result.GasUsed, result
		credits = append(credits, result.Credits...)
	}
	for address, amount := range credits.All {
		t := b.transfers.add(creditOf(s.rules(), address, amount))
		if added = append(added, *t); apply {
			t.applyTo(s.accounts)
		}
	}
	return added
}

// withoutBlocks calls read while the transfers of some blocks are undone.
func (s *State) withoutBlocks(blocks []*block, read func()) {
	var pages transferList
	for _, b := range blocks {
		pages = append(pages, b.transfers...)
	}
	for _, page := range pages {
		for _, t := range page {
			s.accounts.Undo(t.from, t.to, widen(t.debit), widen(t.value))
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
func (s *State) mayLackCredits(b *block, tx *verifiedTx) bool {
	return b.Header.Number > s.head().Header.Number+1 && s.creditsAtSeals() && tx.valid && !s.canPay(&tx.Tx)
}

func (s *State) canPay(tx *ethtx.Tx) bool {
	sender, maxCost := s.accounts.Get(tx.From), tx.MaxCost()
	return !maxCost.Gt(&sender.Balance)
}

// forSettlement returns a sealed block that is not final yet, as the chain posts it.
func (b *block) forSettlement() protocol.RollupBlock {
	posted := b.RollupBlock
	if e := b.execution; e != nil {
		if e.Txs == nil {
			e.Txs = withFillers(b.Header.ChainID, b.legs, e.FillerNonce)
		}
		posted.Body = (&evm.Body{Txs: e.Txs, Credits: e.Credits}).Encode()
	}
	return posted
}

// withFillers returns the transactions of an EVM block with these legs. nonce is that of the first filler.
func withFillers(chainID uint64, legs []blockstore.Leg, nonce uint64) [][]byte {
	txs := make([][]byte, len(legs))
	for i := range legs {
		if txs[i] = legs[i].Raw; len(txs[i]) == 0 {
			txs[i] = evm.Filler(chainID, nonce)
			nonce++
		}
	}
	return txs
}
