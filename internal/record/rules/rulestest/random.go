package rulestest

import (
	"math/rand/v2"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/promise"
)

// A RandomPlayer plays an operator who makes, hides, repeats and contradicts promises at random, and clients who claim
// the promises and report the conflicts.
type RandomPlayer struct {
	*Game
	// Draw returns a random number from 0 to n-1.
	Draw func(n int) int
	// Made holds every promise so far, recorded or not.
	Made []*promise.Promise
	// Deposited is the sum of the deposits since a test last cleared it.
	Deposited uint64
}

// newPromise makes a promise whose deadline lies from 3 blocks in the past to 21 blocks ahead.
func (r *RandomPlayer) newPromise() *promise.Promise {
	p := r.Promise(uint64(r.Draw(400)), max(r.Height+uint64(r.Draw(25)), 3)-3)
	p.Beneficiary = common.Address{byte(r.Draw(3))}
	for range 1 + r.Draw(2) {
		chain := r.Draw(2)
		block := r.Headers[chain].Number + promise.BlockNumber(r.Draw(3))
		position := promise.Position(r.Draw(2))
		tx := byte(1 + r.Draw(2))
		p.Legs = append(p.Legs, r.Leg(chain, block, position, tx))
	}
	r.Made = append(r.Made, p)
	return p
}

// oldPromise returns one of the last 12 promises, or a new one if there is none.
func (r *RandomPlayer) oldPromise() *promise.Promise {
	if len(r.Made) == 0 {
		return r.newPromise()
	}
	return r.Made[len(r.Made)-1-r.Draw(min(len(r.Made), 12))]
}

// PlayBlock fills one block with up to five random events, and ends it.
func (r *RandomPlayer) PlayBlock() *record.BlockVerdicts {
	var actions []*record.Action
	var tx *record.OperatorTx
	for range r.Draw(6) {
		switch r.Draw(9) {
		case 0, 1:
			r.AddStatement(r.newPromise())
		case 2: // Record a promise that may have been claimed first.
			if p := r.oldPromise(); p.Sequence == r.Body.First+promise.Sequence(r.Body.Count) {
				r.AddStatement(p)
			}
		case 3, 4:
			r.Seal(r.Draw(2), []byte{byte(r.Draw(3)), byte(r.Draw(3))}[:r.Draw(3)]...)
		case 5:
			actions = append(actions, r.ClaimOf(r.oldPromise()))
		case 6:
			actions = append(actions, r.ClaimOf(r.newPromise()))
		case 7:
			actions = append(actions, r.ConflictOf(r.oldPromise(), r.newPromise()))
		case 8:
			tx = r.OperatorTxOf(record.OperatorTxKind(r.Draw(3)), uint64(1+r.Draw(900)), common.Address{}).OperatorTx
		}
	}
	if tx != nil {
		actions = append(actions, &record.Action{OperatorTx: tx})
		if tx.Kind != record.Withdraw {
			r.Deposited += tx.Amount.Uint64()
		}
	}
	return r.EndBlock(actions...)
}

// PlayedGame returns a seeded history with every kind of event.
func PlayedGame(t *testing.T, blocks uint64) *Game {
	r := &RandomPlayer{Game: SmallGame(t), Draw: rand.New(rand.NewPCG(1, 2)).IntN}
	r.EndBlock(r.OperatorTxOf(record.AddSigner, 0, AddressOf(UnlistedKey)))
	for r.Height < blocks {
		r.PlayBlock()
		if r.Height == 60 {
			r.EndBlock(r.OperatorTxOf(record.RetireSigner, 0, AddressOf(StandbyKey)))
		}
	}
	return r.Game
}
