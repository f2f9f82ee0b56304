package rules_test

import (
	"crypto/ecdsa"
	"maps"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/evm"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/payments"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/rules/rulestest"
	"github.com/keelhaul/keelhaul/internal/record/transit"
)

// An economy moves ether at random through a record, and through a model of its chains. Bob makes all deposits.
type economy struct {
	*rulestest.Game
	*rand.Rand
	t       *testing.T
	chains  []*modelChain
	holders []*holder // Bob, the operator and two more
	// isPoor says that the collateral soon runs out. The operator then withdraws nothing.
	isPoor bool
	total  int64
	// claims and withdrawals are what a successor would need repeated.
	claims      []*record.Action
	withdrawals []uint64
}

// A holder is an account, with the least and the most that it should have in all places together.
type holder struct {
	key         *ecdsa.PrivateKey
	address     common.Address
	least, most int64
	recent      earnings
}

// earnings are what the ledger has given a holder since the last backup.
type earnings struct {
	// late sums the penalties that no successor awards again, because their legs have landed.
	late, claimable int64
	// listed and unlisted are the balances of removed chains whose disks have them, and of the others.
	listed, unlisted int64
	// hasOwnerless says that there is a chain of the latter kind.
	hasOwnerless bool
	// paidTo has the payouts to each chain. refundable sums those to a listed chain that has left since, and a surety that
	// has come back. paidOn sums the payouts that followed the first of these.
	paidTo             [3]int64
	refundable, paidOn int64
	// charged is what the holder's surety has repaid.
	charged int64
	// prepaid is the prepaid advance at the backup, and left is what the holder has not paid out at the loss.
	prepaid, left int64
}

// A modelChain is what a chain's own disk has.
type modelChain struct {
	balances            map[common.Address]uint256.Int
	headers             []protocol.Header
	transfers           []transit.Transfer
	payouts             []*record.Action
	isRemoved, isListed bool
}

// guaranteed is the index of the chain that has a surety if the seed is even. Ferrow is never removed.
const guaranteed = 2

func newEconomy(t *testing.T, seed uint64) *economy {
	e := &economy{t: t, Rand: rand.New(rand.NewPCG(seed, 0))}
	e.isPoor = e.IntN(4) == 0
	e.Game = publicGame(t, func(g *genesis.Genesis) {
		g.Chains, g.Escrow = genesis.Default(time.Unix(0, 0)).Chains[:3], uint256.NewInt(100_000)
		if e.isPoor {
			g.Escrow, g.Bond = uint256.NewInt(200), uint256.NewInt(20)
		}
		if seed%2 == 0 {
			g.Chains[guaranteed].FeeRecipient = rulestest.Bob
		}
	})
	for _, key := range []*ecdsa.PrivateKey{rulestest.BobKey, rulestest.OperatorKey, rulestest.UnlistedKey, rulestest.StandbyKey} {
		e.holders = append(e.holders, &holder{key: key, address: rulestest.AddressOf(key)})
	}
	for range e.Config.Chains {
		e.chains = append(e.chains, &modelChain{balances: map[common.Address]uint256.Int{rulestest.Bob: {500}}})
		e.bob().gain(500)
	}
	e.total = e.bob().most + weiOf(e.Ledger.Sum())
	return e
}

func weiOf(n uint256.Int) int64 { return int64(n.Uint64()) }

func (e *economy) bob() *holder      { return e.holders[0] }
func (e *economy) operator() *holder { return e.holders[1] }

func (h *holder) gain(wei int64) { h.least, h.most = h.least+wei, h.most+wei }

func (c *modelChain) add(address common.Address, wei int64) {
	c.balances[address] = uint256.Int{uint64(weiOf(c.balances[address]) + wei)}
}

// part draws all of an amount, or else some of it.
func (e *economy) part(wei int64) int64 { return min(wei, 1+e.Int64N(2*max(wei, 1))) }

func (e *economy) openChain() int {
	for {
		if chain := e.IntN(len(e.chains)); !e.chains[chain].isRemoved {
			return chain
		}
	}
}

// step plays one random event to its end.
func (e *economy) step() {
	latest := max(e.Headers[0].Number, e.Headers[1].Number, e.Headers[2].Number) // The chains keep time with each other.
	for chain, c := range e.chains {
		for !c.isRemoved && e.Headers[chain].Number <= latest {
			e.SealPayouts(chain, uint64(len(c.payouts)))
		}
	}
	e.EndBlock()
	h, chain := e.holders[e.IntN(len(e.holders))], e.openChain()
	switch event := e.IntN(20); {
	case event < 5 && h != e.operator():
		e.breakPromise(h, chain)
	case event < 5 && !e.isPoor:
		e.withdraw()
	case event < 14:
		e.payOut(h, chain, e.part(weiOf(e.Ledger.Balance(h.address))-weiOf(e.Transit.Account(h.address).Unfunded())))
	case event < 17:
		e.transfer(h, chain)
	case event < 19:
		e.deposit(chain)
	case chain != ferrow:
		e.remove(chain, e.IntN(2) == 0)
	}
}

func (e *economy) surety() int64 {
	if s := e.Transit.Chains[guaranteed].Surety; s != nil {
		return weiOf(s.Amount)
	}
	return 0
}

func (e *economy) breakPromise(h *holder, chain int) {
	penalty, isLate := 1+e.Int64N(200), e.IntN(5) == 0
	e.t.Logf("a promise to %.2x breaks on chain %d, for %d wei; its leg lands: %v", h.address[:], chain, penalty, isLate)
	p := e.Promise(uint64(penalty), e.Height+3, e.Leg(chain, e.Headers[chain].Number, 99, 1))
	p.Beneficiary = h.address
	if chain == guaranteed {
		e.bob().gain(-min(penalty, e.surety()))
		e.bob().recent.charged += min(penalty, e.surety())
	}
	e.AddStatement(p)
	e.EndBlock()
	if h.gain(penalty); isLate {
		h.recent.late += penalty
	} else {
		h.recent.claimable += penalty
		e.claims = append(e.claims, e.ClaimOf(p))
	}
}

func (e *economy) withdraw() {
	wei := 1 + e.Uint64N(300)
	e.t.Logf("the operator withdraws %d wei", wei)
	if s := e.Config.Succession; s != nil { // Until then it would count as a repeat.
		e.EndBlocksUntil(s.ClaimsUntil)
	}
	e.EndBlock(e.OperatorTxOf(record.Withdraw, wei, common.Address{}))
	e.operator().gain(int64(wei))
	e.operator().recent.claimable += int64(wei)
	if e.withdrawals = append(e.withdrawals, wei); e.IntN(4) > 0 {
		e.EndBlocksUntil(e.Ledger.Withdrawals[0].Due)
	}
}

func (e *economy) payOut(h *holder, chain int, wei int64) {
	c := e.chains[chain]
	if wei <= 0 {
		return
	}
	e.t.Logf("%.2x pays %d wei out to chain %d", h.address[:], wei, chain)
	a := e.PayoutOf(e.Transit.Account(h.address).Nonce, chain, uint64(wei))
	a.Payout.Account, a.Payout.To, a.Tag = h.address, h.address, e.Uint64()|1
	must(e.t, a.Payout.Sign(e.Config.Domain(), h.key))
	e.EndBlock(a)
	e.SealPayouts(chain, uint64(len(c.payouts)), a)
	e.EndBlock()
	c.payouts, c.headers = append(c.payouts, a), append(c.headers, e.Headers[chain])
	c.add(h.address, wei)
	if h.recent.paidTo[chain] += wei; h.recent.refundable > 0 {
		h.recent.paidOn += wei
	}
}

func (e *economy) transfer(to *holder, chain int) {
	from, c := e.holders[e.IntN(2)*e.IntN(len(e.holders))], e.chains[chain]
	wei := e.part(weiOf(c.balances[from.address]))
	e.t.Logf("%.2x sends %d wei to %.2x on chain %d", from.address[:], wei, to.address[:], chain)
	c.add(from.address, -wei)
	c.add(to.address, wei)
	from.gain(-wei)
	to.gain(wei)
}

func (e *economy) deposit(chain int) {
	c := e.chains[chain]
	wei := e.part(min(weiOf(c.balances[rulestest.Bob]), weiOf(e.Transit.Supply(e.Rules(), chain))))
	if wei == 0 {
		return
	}
	nonce := uint64(len(c.transfers))
	raw := e.TransferOf(chain, nonce, uint64(wei))
	a := e.DepositOf(record.OperatorTxKind(e.IntN(2)), uint64(wei), raw, nil)
	if e.Transit.Chains[guaranteed].Surety != nil && chain != guaranteed && !e.chains[guaranteed].isRemoved && e.IntN(2) == 0 {
		a = e.DepositOf(record.DepositSurety, uint64(wei), raw, &record.ChainTerms{Name: e.Config.Chains[guaranteed].Name})
	}
	e.t.Logf("Bob deposits %d wei from chain %d: %s", wei, chain, a.OperatorTx.Purpose())
	e.EndBlock(a)
	e.SealTransfer(chain, raw)
	e.SealPayouts(chain, uint64(len(c.payouts)))
	e.EndBlock()
	d := transit.Deposit{TxHash: crypto.Keccak256Hash(raw), From: rulestest.Bob, Nonce: nonce, Amount: a.OperatorTx.Amount}
	c.transfers = append(c.transfers, transit.Transfer{Deposit: d, Purpose: a.OperatorTx.Purpose()})
	c.add(rulestest.Bob, -wei)
	c.add(payments.DepositVault, wei)
	if a.OperatorTx.Kind != record.DepositSurety {
		e.bob().gain(-wei)
	}
}

func (e *economy) remove(chain int, isListed bool) {
	if !e.Transit.Chains[chain].Advanced.IsZero() { // The command would stop.
		return
	}
	c, terms := e.chains[chain], &record.ChainTerms{Name: e.Config.Chains[chain].Name}
	c.isRemoved, c.isListed = true, isListed
	e.t.Logf("chain %d is removed; its disk has its balances: %v", chain, c.isListed)
	endBlock := func(actions ...*record.Action) {
		e.Body.Actions = append(e.Body.Actions, record.Complete(e.Height+1))
		e.EndBlock(actions...)
	}
	state := func(balances evm.Credits) {
		tx := &record.OperatorTx{Kind: record.ReturnBalances, Nonce: e.Nonce(), Chain: terms, Balances: string(balances)}
		must(e.t, tx.Sign(e.Genesis, rulestest.OperatorKey))
		endBlock(&record.Action{OperatorTx: tx})
	}
	if chain == guaranteed {
		e.bob().recent.listed += e.surety()
		e.bob().recent.refundable += e.surety()
	}
	endBlock(e.ChainTxOf(record.RemoveChain, terms))
	due, _ := new(transit.Exit).Due(maps.All(c.balances))
	for _, a := range due {
		state(evm.Credits{}.Append(a.Address, &a.Balance))
	}
	state(nil)
	if endBlock(); !e.Rules().Chains[chain].HasLeft() {
		e.t.Fatal("the chain stays")
	}
	for _, h := range e.holders {
		if c.isListed {
			h.recent.listed += weiOf(c.balances[h.address])
			h.recent.refundable += min(h.recent.paidTo[chain], weiOf(c.balances[h.address]))
		} else {
			h.recent.hasOwnerless = true
			h.recent.unlisted += weiOf(c.balances[h.address])
		}
	}
}
