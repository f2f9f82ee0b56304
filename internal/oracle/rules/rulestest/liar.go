package rulestest

import (
	"math/rand/v2"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/oracle/record"
	"github.com/keelhaul/keelhaul/promise"
)

// A RandomPlayer plays an operator who promises, hides, repeats and contradicts at random, and clients who answer in kind.
type RandomPlayer struct {
	*Game
	Draw      func(n int) int // from 0 to n-1
	Made      []*promise.Promise
	Deposited uint64
}

func (l *RandomPlayer) newPromise() *promise.Promise {
	p := l.Promise(uint64(l.Draw(400)), max(l.Height+uint64(l.Draw(25)), 3)-3)
	p.Beneficiary = common.Address{byte(l.Draw(3))}
	for range 1 + l.Draw(2) {
		chain := l.Draw(2)
		p.Legs = append(p.Legs, l.Leg(chain, l.Headers[chain].Number+promise.BlockNumber(l.Draw(3)), promise.Position(l.Draw(2)), byte(1+l.Draw(2))))
	}
	l.Made = append(l.Made, p)
	return p
}

func (l *RandomPlayer) oldPromise() *promise.Promise {
	if len(l.Made) == 0 {
		return l.newPromise()
	}
	return l.Made[len(l.Made)-1-l.Draw(min(len(l.Made), 12))]
}

// PlayBlock makes and cuts one block.
func (l *RandomPlayer) PlayBlock() *record.BlockVerdicts {
	var actions []*record.Action
	var move *record.OperatorTx
	for range l.Draw(6) {
		switch l.Draw(9) {
		case 0, 1:
			l.AddStatement(l.newPromise())
		case 2: // The statement of what may have been claimed first.
			if p := l.oldPromise(); p.Sequence == l.Body.First+promise.Sequence(l.Body.Count) {
				l.AddStatement(p)
			}
		case 3, 4:
			l.Seal(l.Draw(2), []byte{byte(l.Draw(3)), byte(l.Draw(3))}[:l.Draw(3)]...)
		case 5:
			actions = append(actions, l.ClaimOf(l.oldPromise()))
		case 6:
			actions = append(actions, l.ClaimOf(l.newPromise()))
		case 7:
			actions = append(actions, l.ConflictOf(l.oldPromise(), l.newPromise()))
		case 8:
			move = l.OperatorTxOf(record.OperatorTxKind(l.Draw(3)), uint64(1+l.Draw(900)), common.Address{}).OperatorTx
		}
	}
	if move != nil {
		if actions = append(actions, &record.Action{OperatorTx: move}); move.Kind != record.Withdraw {
			l.Deposited += move.Amount.Uint64()
		}
	}
	return l.EndBlock(actions...)
}

// PlayedGame returns a seeded history with every kind of event.
func PlayedGame(t *testing.T, blocks uint64) *Game {
	l := &RandomPlayer{Game: SmallGame(t), Draw: rand.New(rand.NewPCG(1, 2)).IntN}
	l.EndBlock(l.OperatorTxOf(record.AddSigner, 0, AddressOf(UnlistedKey)))
	for l.Height < blocks {
		if l.PlayBlock(); l.Height == 60 {
			l.EndBlock(l.OperatorTxOf(record.RetireSigner, 0, AddressOf(StandbyKey)))
		}
	}
	return l.Game
}
