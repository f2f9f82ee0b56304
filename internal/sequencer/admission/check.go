package admission

import (
	"math"
	"slices"

	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/accounts"
	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/promise"
)

// A plan is what check works out about a request, for admit to carry out. The book itself changes only after every
// check has passed.
type plan struct {
	legs [promise.MaxLegs]plannedLeg
	// check fills in the beneficiary, the penalty and the deadline of promise, and admit fills in the rest.
	promise promise.Promise
	// exposure is the promise's penalty, entered as either an ordinary or a large one.
	exposure exposure
	// shortfall is what the sender lacks, if the refusal is InsufficientFunds.
	shortfall uint256.Int
	// senders are the final accounts of the request's senders, or nil if it has waited. found is the buffer that holds them.
	senders, found []accounts.Account
	// statements and starts are the reused buffers in which a frame's batch grows.
	statements []byte
	starts     []uint32
}

// A plannedLeg is what check works out about one leg.
type plannedLeg struct {
	chain    int // an index into Book.chains
	block    promise.BlockNumber
	debit    uint256.Int      // the fee plus the value
	account  accounts.Account // the sender's account, without the effects of its open legs
	minPrice uint64           // the lowest gas price that buys the leg's space
	isResold bool             // whether the leg takes room that a spill left behind
}

// check applies every rule of admission to a request, and returns the first refusal. If there is none, b.plan describes
// the promise. check changes nothing but b.plan. A new rule goes here: see the package comment.
func (b *Book) check(e *Entry, r *protocol.Request) Decision {
	g, p := b.genesis, &b.plan.promise
	p.Beneficiary = r.Payee()
	p.Deadline = 0
	if refused := b.findChains(r); refused.Refusal != refusal.None {
		return refused
	}
	for i := range r.Txs {
		if refused := b.checkSender(r.Txs, i); refused.Refusal != refusal.None {
			return refused
		}
		if chain := b.plan.legs[i].chain; e.AccountsFull && b.chains[chain].addsAccount(&r.Txs[i], e.AdmitsCalls) {
			c := b.chains[chain]
			if price, offered := c.accountPrice(e), r.Txs[i].GasPrice(c.HeaderBaseFee()); price == 0 || offered.LtUint64(price) {
				return Decision{Refusal: refusal.AccountLimit, Chain: uint8(chain), Number: price}
			}
		}
	}
	if p.Penalty = b.limits.rates.Full(p.Penalty, new(r.PenaltyTerms())); p.Penalty.Lt(&r.MinPenalty) {
		return Decision{Refusal: refusal.PenaltyTooLow, Amount: p.Penalty.Clone()}
	}
	for i := range r.Txs {
		planned := &b.plan.legs[i]
		if refused := b.findBlock(r, i); refused.Refusal != refusal.None {
			return refused
		}
		window := &b.chains[planned.chain].window
		// The window has the settlement height at which its first block seals. A later block seals whole slots after
		// that, which are rounded up to settlement blocks.
		laterMs := int64(planned.block-window.First) * g.Slot(planned.chain)
		sealHeight := window.SealHeight + uint64((laterMs+g.SettlementBlockMs-1)/g.SettlementBlockMs)
		p.Deadline = max(p.Deadline, sealHeight+g.GraceBlocks)
	}
	b.discountOwnEther(r)
	if refused := b.checkPrices(r.Txs); refused.Refusal != refusal.None {
		return refused
	}
	refused := b.checkPenalty(len(r.Txs))
	if refused.Refusal != refusal.None && r.TakesLess {
		b.lowerPenalty(r)
		refused = b.checkPenalty(len(r.Txs))
	}
	return refused
}

// findChains plans the chain and the debit of each leg, and sets the planned penalty to the sum of their fees.
func (b *Book) findChains(r *protocol.Request) Decision {
	p := &b.plan.promise
	p.Penalty = uint256.Int{}
	for i := range r.Txs {
		index := b.indexOf(r.Txs[i].ChainID)
		if index < 0 || !b.chains[index].IsOpen() {
			return Decision{Refusal: refusal.UnknownChain, Chain: uint8(max(index, 0))}
		}
		if b.wouldDestroyEther(b.chains[index], &r.Txs[i]) {
			return Decision{Refusal: refusal.Unsupported, Chain: uint8(index), Leg: uint8(i)}
		}
		if !b.chains[index].accepts() {
			return Decision{Refusal: refusal.ChainLagging, Chain: uint8(index)}
		}
		fee, debit := b.chains[index].cost(&r.Txs[i])
		b.plan.legs[i] = plannedLeg{chain: index, debit: debit}
		p.Penalty.Add(&p.Penalty, &fee)
	}
	return Decision{}
}

// lowerPenalty lowers the planned penalty to the most that is on sale. It goes no lower than the request allows, nor
// than the ordinary penalty that the legs would buy at the base fee. So a higher fee never gets a request refused.
func (b *Book) lowerPenalty(r *protocol.Request) {
	g, p := b.genesis, &b.plan.promise
	large := b.backedPenalty(p)
	ordinary := least(large, *g.LargePenalty)
	for i := range r.Txs {
		c := b.chains[b.plan.legs[i].chain]
		left := c.Budget.available(&b.limits, c.window.Healthy)
		large, ordinary = least(large, left.Large), least(ordinary, left.Ordinary)
	}
	floor := least(b.floorOf(r), p.Penalty)
	if large.Gt(g.LargePenalty) {
		p.Penalty = most(large, floor)
	} else {
		p.Penalty = most(ordinary, floor)
	}
}

// floorOf returns the lowest penalty that a request may get, once its chains are planned.
func (b *Book) floorOf(r *protocol.Request) uint256.Int {
	var baseFees uint256.Int
	for i := 0; i < len(r.Txs) && !b.isDeposit(r); i++ {
		baseFees.Add(&baseFees, new(r.Txs[i].BaseFee(b.chains[b.plan.legs[i].chain].Chain)))
	}
	return b.limits.rates.Floor(baseFees, new(r.PenaltyTerms()))
}

// preferSpentNonce replaces a refusal with NonceTooLow if a final block has used the nonce of one of txs. No wait can
// mend that, and it is the refusal after which gateways and clients look whether the payment has been made already.
// It changes only the reason, and so no promise depends on it.
func (b *Book) preferSpentNonce(txs []ethtx.Tx, refused Decision) Decision {
	neverExisted := refused.Refusal == refusal.UnknownChain && b.chains[refused.Chain].IsOpen()
	if neverExisted || refused.Refusal == refusal.NonceTooLow {
		return refused
	}
	for i := range txs {
		tx, index := &txs[i], b.indexOf(txs[i].ChainID)
		if index < 0 || !b.chains[index].hasTrueAccounts() {
			continue
		}
		if c := b.chains[index]; tx.Nonce < b.senderAccount(c, txs, i).Nonce {
			next := c.nextNonce(tx.From)
			return Decision{Refusal: refusal.NonceTooLow, Chain: uint8(index), Leg: uint8(i), Number: next}
		}
	}
	return refused
}

// unlessForgotten replaces UnknownChain with Pruned if the book lacks the nonces of one of the chains. Clients take
// UnknownChain to mean that no copy of the request was ever admitted, and only the nonces show that. It changes only the
// reason, and so no promise depends on it.
func (b *Book) unlessForgotten(txs []ethtx.Tx, refused Decision) Decision {
	neverExisted := func(tx ethtx.Tx) bool { return b.indexOf(tx.ChainID) < 0 }
	if refused.Refusal != refusal.UnknownChain || slices.ContainsFunc(txs, neverExisted) {
		return refused
	}
	if slices.ContainsFunc(txs, func(tx ethtx.Tx) bool { return !b.chains[b.indexOf(tx.ChainID)].hasTrueAccounts() }) {
		refused.Refusal = refusal.Pruned
	}
	return refused
}

// checkPenalty checks the planned penalty against the escrow, and against each chain's budget for penalties.
func (b *Book) checkPenalty(legs int) Decision {
	if reason := b.checkCollateral(&b.plan.promise); reason != refusal.None {
		return Decision{Refusal: reason}
	}
	b.plan.exposure = exposureOf(b.genesis, &b.plan.promise.Penalty)
	for i := range legs {
		chain := b.plan.legs[i].chain
		if !b.chains[chain].Budget.admits(&b.limits, b.chains[chain].window.Healthy, &b.plan.exposure) {
			return Decision{Refusal: refusal.ExposureLimit}
		}
	}
	return Decision{}
}

// senderAccount returns the final account of the sender of leg i, in the request that is being judged.
func (b *Book) senderAccount(c *chain, txs []ethtx.Tx, i int) accounts.Account {
	if b.plan.senders != nil {
		return b.plan.senders[i]
	}
	return c.accounts.Get(txs[i].From)
}

// checkSender checks the nonce and the cost of leg i against its sender's final account, the sender's open legs, and
// the earlier legs of the same request.
func (b *Book) checkSender(txs []ethtx.Tx, i int) Decision {
	tx, planned := &txs[i], &b.plan.legs[i]
	c := b.chains[planned.chain]
	planned.account = b.senderAccount(c, txs, i)
	account := &planned.account
	s, open := c.senders.Get(&tx.From)
	if !open {
		s.nonce = account.Nonce
	}
	// A refusal reserves nothing, so the nonce that it names does not count the request's own legs.
	refused := Decision{Chain: uint8(planned.chain), Leg: uint8(i), Number: s.nonce}
	needed := tx.MaxCost()
	needed.Add(&needed, s.debit.wide())
	for j := range i {
		if txs[j].ChainID == tx.ChainID && txs[j].From == tx.From {
			s.nonce++
			needed.Add(&needed, &b.plan.legs[j].debit)
		}
	}
	switch {
	case account.BroughtCode:
		refused.Refusal, refused.Number = refusal.Unsupported, protocol.SenderHasCode
	case s.recovering:
		refused.Refusal = refusal.SenderRecovering
	case tx.Nonce < s.nonce:
		refused.Refusal = refusal.NonceTooLow
	case tx.Nonce > s.nonce:
		refused.Refusal = refusal.NonceTooHigh
	case needed.Gt(&account.Balance):
		refused.Refusal = refusal.InsufficientFunds
		b.plan.shortfall.Sub(&needed, &account.Balance)
	}
	return refused
}

// findBlock plans the block of leg i, and the price of its space there. The block is chosen for all of the request's
// legs on that chain together, so those legs always share a block. The recipient's share is checked for each leg.
func (b *Book) findBlock(r *protocol.Request, i int) Decision {
	g := b.genesis
	tx := &r.Txs[i]
	planned := &b.plan.legs[i]
	c := b.chains[planned.chain]
	// space is what all the request's legs on this chain take.
	var space usage
	// recipientGas is the gas of all those legs that go to this recipient. recipientGasBefore counts only the ones
	// before leg i.
	var recipientGas, recipientGasBefore uint64
	for j := range r.Txs {
		if other := &r.Txs[j]; other.ChainID == tx.ChainID {
			space = space.plus(c.usageOf(other))
			if other.To == tx.To {
				recipientGas += other.Gas
			}
			if other.To == tx.To && j < i {
				recipientGasBefore += other.Gas
			}
		}
	}
	block, used := c.blockFor(space)
	planned.block = block
	planned.isResold = c.fitsRoomLeftBehind(space)

	// Space in the first open block costs the base fee, and space in a later block costs more; see price.go.
	minPrice := c.backlogPrice(g, space)
	share, executesInTime := g.RecipientShare(c.Chain), true
	if c.IsEVM() { // One token may be a chain's whole trade, and a caller could hide any recipient behind a contract.
		share = math.MaxUint64
		var ofExecution uint64
		ofExecution, executesInTime = b.priceOfExecution(c, tx, space)
		if b.Rules < Rules10 || !c.mayExceedShare(tx, space) {
			minPrice = c.priceOfUnpaidGas(tx, used.unpaidGas+space.unpaidGas, minPrice)
		}
		minPrice = max(ofExecution, minPrice)
	}
	// recipientUsed is the gas that earlier promises to this recipient take in the block. It is left at 0 where even its
	// bound is too low for any rule below. c.recipientGas does not apply to a block that is still empty.
	var recipientUsed uint64
	if used.positions > 0 && 2*(*c.recipientGas.bound(&tx.To)+recipientGas) >= share {
		recipientUsed, _ = c.exactRecipientGas().exact.Get(&tx.To)
	}
	// The recipient's share is the most gas of one block that may go to one recipient. The price rises once half of
	// that share is used. A bundle's earlier legs count as used, or else one bundle could take most of a share at the
	// base fee.
	if 2*(recipientUsed+recipientGasBefore) >= share {
		minPrice = max(minPrice, c.recipientPrice(g, c.recipientLoad(g, recipientUsed+recipientGas)))
	}
	planned.minPrice = minPrice

	chain := uint8(planned.chain)
	acceptable := r.BlocksOn(tx.ChainID)
	last := min(b.lastBlockFor(r, planned.chain), c.First+c.maxBlocksAhead-1)
	switch tail, _ := c.tail(); {
	case tail < acceptable.Min && (block < acceptable.Min || !b.expiresBeforeOpening(r)):
		// A leg in a later block would close the tail for everyone else, which only one that does not fit may do.
		return Decision{Refusal: refusal.TooEarly, Chain: chain, Leg: uint8(i)}
	case c.First > last:
		return Decision{Refusal: refusal.Unavailable, Chain: chain, Number: protocol.BlocksHaveClosed}
	case isAfterLastBlock(r, tx.ChainID, block) || !c.holds(space) || block > last:
		return Decision{Refusal: refusal.BlockFull, Chain: chain}
	case !executesInTime:
		return Decision{Refusal: refusal.ChainLagging, Chain: chain}
	case recipientUsed+recipientGas > share || b.exceedsWithdrawals(r.Txs, i):
		return Decision{Refusal: refusal.AccountBusy, Chain: chain}
	}
	return Decision{}
}

// isAfterLastBlock reports whether a block of one of a request's chains is later than the request has named.
func isAfterLastBlock(r *protocol.Request, chainID uint64, block promise.BlockNumber) bool {
	last := r.BlocksOn(chainID).Max
	return (last != 0 && block > last) || (r.LastBlock != 0 && chainID == r.Txs[0].ChainID && block > r.LastBlock)
}

// checkPrices checks that each leg pays the price of its space. A refusal names the chain of the dearest leg that does
// not, and a price that is enough for all the request's legs on that chain.
func (b *Book) checkPrices(txs []ethtx.Tx) (refused Decision) {
	legs := b.plan.legs[:len(txs)]
	for i := range legs {
		planned := &legs[i]
		offered := txs[i].GasPrice(b.chains[planned.chain].HeaderBaseFee())
		if offered.LtUint64(planned.minPrice) && planned.minPrice > refused.Number {
			refused = Decision{Refusal: refusal.Underpriced, Chain: uint8(planned.chain), Number: planned.minPrice}
		}
	}
	for i := range legs {
		if refused.Refusal != refusal.None && legs[i].chain == int(refused.Chain) {
			refused.Number = max(refused.Number, legs[i].minPrice)
		}
	}
	return refused
}
