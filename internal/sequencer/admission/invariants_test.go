package admission

import (
	"errors"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/core/wire"
	"github.com/keelhaul/keelhaul/promise"
)

// Each case plants a bug between check and admit, so that admit gets a request which check should have refused.
func TestEachAssertionFiresOnItsBug(t *testing.T) {
	large := exposure{Large: *uint256.NewInt(1)}
	for _, c := range []struct {
		name string
		want error
		bug  func(*rig, *chain, *sender)
	}{
		{"no bug", nil, func(*rig, *chain, *sender) {}},
		{"a sequence number is skipped", wholeRequests, func(r *rig, _ *chain, _ *sender) { r.NextSequence++ }},
		{"a leg count is left behind", wholeRequests, func(r *rig, _ *chain, _ *sender) {
			r.openLegs.counts = append(r.openLegs.counts, 1)
		}},
		{"an earlier block", orderedLegs, func(r *rig, _ *chain, _ *sender) { r.plan.legs[0].block-- }},
		{"too much gas", blockLimits, func(_ *rig, c *chain, _ *sender) { c.blocks[0].used.gas = c.GasLimit }},
		{"too many bytes", blockLimits, func(_ *rig, c *chain, _ *sender) { c.blocks[0].used.bytes = c.ByteLimit() }},
		{"a promised nonce", nextNonce, func(_ *rig, _ *chain, s *sender) { s.nonce++ }},
		{"a gap after the account's nonce", nextNonce, func(_ *rig, _ *chain, s *sender) { *s = sender{} }},
		{"a recovering sender", nextNonce, func(_ *rig, _ *chain, s *sender) { s.recovering = true }},
		{"a promised balance", coveredDebits, func(r *rig, _ *chain, s *sender) {
			s.debit = amount(r.genesis.InitialBalance[:])
		}},
		{"an exhausted escrow", reservedPenalties, func(r *rig, _ *chain, _ *sender) {
			r.collateral.reserved = r.Escrow
		}},
		{"more released than reserved", reservedPenalties, func(r *rig, _ *chain, _ *sender) {
			r.collateral.release(&common.Address{1}, uint256.NewInt(4*plainPenalty))
		}},
		{"a lost budget", chainBudget, func(r *rig, c *chain, _ *sender) { c.Budget.Lost = r.limits.ordinary }},
		{"large penalties sold out", chainBudget, func(r *rig, c *chain, _ *sender) {
			r.plan.exposure = large
			c.Budget.Open.Large = r.limits.large
		}},
		{"a large penalty after a large loss", chainBudget, func(r *rig, c *chain, _ *sender) {
			r.plan.exposure = large
			c.Budget.Cooldown = 1
		}},
		{"a higher price", minimumPrice, func(r *rig, _ *chain, _ *sender) { r.plan.legs[0].minPrice = gwei + 1 }},
	} {
		t.Run(c.name, func(t *testing.T) {
			r := busyRig(t)
			in := wire.Reader{Rest: protocol.AppendRequest(nil, r.request(spend{from: 1, nonce: 1}))}
			request := &protocol.ReadRequests(&in, make([]protocol.Request, 1))[0]
			if d := r.check(&Entry{Windows: r.windows}, request); d.Refusal != refusal.None {
				t.Fatal(d.Refusal)
			}
			batch := &Batch{First: r.NextSequence, firstCount: r.openLegs.next()}
			c.bug(r, r.chains[ferrow], r.chains[ferrow].senders.Open(&common.Address{1}))
			defer func() {
				if got := recover(); got != any(c.want) {
					t.Errorf("the panic is %v; want %v", got, c.want)
				}
			}()
			r.admit(request, new(common.Hash), txRef{}, batch)
		})
	}
}

// Each case damages a book before it is saved. Ferrow's block 5 holds the legs of promises 1, 2 and 3, of which the
// first and the last have the same sender.
func TestRestoreNamesTheInvariantThatACheckpointViolates(t *testing.T) {
	for _, c := range []struct {
		name   string
		want   error
		damage func(*rig, *chain)
	}{
		{"no damage", nil, func(*rig, *chain) {}},
		{"a leg is missing", wholeRequests, func(_ *rig, c *chain) { c.blocks[0].legs.count-- }},
		{"a block is empty", wholeRequests, func(_ *rig, c *chain) { c.blocks[0].legs.count = 0 }},
		{"legs are out of order", orderedLegs, func(_ *rig, c *chain) { c.blocks[0].legs.at(0).sequence = 3 }},
		{"a leg has no promise", orderedLegs, func(_ *rig, c *chain) { c.blocks[0].legs.at(2).sequence = 9 }},
		{"blocks are out of order", orderedLegs, func(r *rig, c *chain) {
			r.promised(spend{from: 3, gas: 90_000})
			c.blocks[1].Number = 4
		}},
		{"a block is overfull", blockLimits, func(_ *rig, c *chain) { c.GasLimit = 50_000 }},
		{"a nonce is promised twice", nextNonce, func(_ *rig, c *chain) {
			c.blocks[0].legs.at(2).ref = c.blocks[0].legs.at(0).ref
		}},
		{"a nonce is spent", nextNonce, func(_ *rig, c *chain) {
			c.accounts.Transfer(common.Address{2}, common.Address{}, uint256.NewInt(1), new(uint256.Int))
		}},
		{"a balance is too low", coveredDebits, func(r *rig, _ *chain) {
			r.genesis.InitialBalance = uint256.NewInt(1)
		}},
		{"a penalty is released early", reservedPenalties, func(r *rig, _ *chain) { r.release(r.batches[1], 0) }},
		{"a penalty is not counted", chainBudget, func(_ *rig, c *chain) { c.Budget.Open = exposure{} }},
	} {
		t.Run(c.name, func(t *testing.T) {
			r := busyRig(t)
			r.promised(spend{from: 1, nonce: 1})
			c.damage(r, r.chains[ferrow])
			r.save(0)
			if _, err := Restore(r.genesis, r.store.Reader()); !errors.Is(err, c.want) {
				t.Fatalf("the error is %v; want %v", err, c.want)
			}
		})
	}
}

func TestTheBookGoesOnAndIsRestoredAfterTheEscrowFalls(t *testing.T) {
	r := newRig(t, func(g *genesis.Genesis) { g.LargePenalty = uint256.NewInt(plainPenalty) })
	r.promised(spend{from: 1}, spend{from: 1, nonce: 1}) // a large penalty
	r.promised(spend{from: 2})
	r.status.Escrow = uint256.NewInt(1)
	r.sendStatus()
	r.save(0)
	r.restart()
	r.refused(refusal.CollateralExhausted, r.request(spend{from: 3}))

	r.status.Escrow = r.genesis.Escrow
	r.finalize(ferrow, protocol.Inclusion{Block: 5, End: 3, Voids: []promise.Position{2}})
	r.promised(spend{from: 3})
}
