package admission

import (
	"cmp"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/evm"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/promise"
)

// A contract in a sealed block may have paid any sender, which the book learns only once that block is final. So that a sender who has
// got nothing does not wait for that, the leader asks the chain, and puts the answer into the chain's window. An answer can only end
// a wait with a refusal. No promise rests on it.

// SendersAwaitingCredits returns the senders about whose credits a chain should be asked, oldest first.
func (b *Book) SendersAwaitingCredits(chain int) (senders []common.Address) {
	c := b.chains[chain]
	for i := 0; c.IsEVM() && i < len(b.waiting.all) && len(senders) < protocol.MaxCreditedSenders; i++ {
		w := b.waiting.all[i]
		if w.Cause.State != forCredits {
			continue
		}
		if tx := &w.request.Txs[w.Cause.Leg]; tx.ChainID == c.ChainID && !slices.Contains(senders, tx.From) {
			senders = append(senders, tx.From)
		}
	}
	return senders
}

// causeToAwaitContracts returns what a leg without funds may wait for on an EVM chain.
func (b *Book) causeToAwaitContracts(r *protocol.Request, leg uint8, arrivalMs uint64) cause {
	c, sender := b.chainOf(r, int(leg)), &r.Txs[leg].From
	first, last := b.blocksWithUnknownCredits(c, arrivalMs)
	if first == 0 {
		return cause{}
	}
	sum, isKnown := c.reportedCredits(sender, last)
	if !isKnown && b.Rules >= Rules12 {
		return cause{forCredits, leg, first}
	}
	open := c.openCredits(sender)
	arriving, _ := c.arrivingPayouts(sender)
	if isKnown && sum.Add(&sum, &open).Add(&sum, &arriving).Lt(&b.plan.shortfall) {
		return cause{}
	}
	return cause{forFinality, leg, first}
}

// blocksWithUnknownCredits returns the first and the last block that are sealed by a time and not final, and in which a contract may have
// paid anyone, or zeros. The chain already shows such a payment.
func (b *Book) blocksWithUnknownCredits(c *chain, unixMs uint64) (first, last promise.BlockNumber) {
	const clockSkewMs = 250
	sealed := b.genesis.BlockAt(b.indexOf(c.ChainID), int64(unixMs)+clockSkewMs)
	for _, open := range c.blocks {
		runsCode := c.IsEVM() && open.used.gas > open.used.positions*params.TxGas
		if runsCode && open.Number > c.Final && open.Number <= sealed {
			first, last = cmp.Or(first, open.Number), open.Number
		}
	}
	return first, last
}

// reportedCredits returns at least what the blocks after the final one, up to last, have credited to an address, if the chain has said.
func (c *chain) reportedCredits(address *common.Address, last promise.BlockNumber) (_ uint256.Int, isKnown bool) {
	report := &c.window.Credited
	if report.After > c.Final || report.Through < last {
		return uint256.Int{}, false
	}
	for credited, sum := range evm.Credits(report.Sums).All {
		if credited == *address {
			return sum, true
		}
	}
	return uint256.Int{}, false
}

// knowsCreditsOf reports whether the chain has said what a request in the state forCredits waits to hear.
func (b *Book) knowsCreditsOf(w *waiter) bool {
	c := b.chainOf(&w.request, int(w.Cause.Leg))
	_, last := b.blocksWithUnknownCredits(c, w.TimeMs)
	_, isKnown := c.reportedCredits(&w.request.Txs[w.Cause.Leg].From, last)
	return isKnown
}
