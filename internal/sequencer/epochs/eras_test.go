package epochs

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/sequencer/admission"
	"github.com/keelhaul/keelhaul/internal/sequencer/book"
)

func TestAChainStaysPausedWhileANewLogHasYetToDecideItsOverride(t *testing.T) {
	g := genesis.Default(time.Now())
	state := &book.State{Book: admission.New(g)}
	log := Log{Era: 2}
	eras := NewView(nil, state.View(nil, log.Era), log, nil)
	held := protocol.Held{Basis: protocol.Basis{Term: 1, Index: 1}, Paused: []uint64{g.Chains[1].ChainID}}
	eras.Hear(&protocol.SettlementStatus{Eras: protocol.Eras{Held: held}})
	if eras.IsPaused(0) || !eras.IsPaused(1) {
		t.Error("before the override is decided, the pauses are not those that settlement holds")
	}
	if state.Book.Fence = 1; eras.IsPaused(1) {
		t.Error("after that, the book does not count")
	}
}
