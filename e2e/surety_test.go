package e2e

import (
	"math/big"
	"testing"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
	"github.com/keelhaul/keelhaul/promise"
)

// TestASuretyRepaysAHaltOfItsChainAndNoOutageOfTheSequencers breaks one promise in each way.
//
// Guarantees: G52.
func TestASuretyRepaysAHaltOfItsChainAndNoOutageOfTheSequencers(t *testing.T) {
	t.Parallel()
	g := startGame(t, devnet.Options{Genesis: func(g *genesis.Genesis) { g.Chains, g.GraceBlocks = g.Chains[:2], 10 }})
	front := connect(t, g.Gateway(0))
	g.collateral("deposit", "5", "--surety", "ferrow")
	wantRepaid := func(broken *promise.Receipt, want *big.Int) {
		t.Helper()
		equal(t, "the verdict", g.oracle.awaitVerdict(t, broken).Status, "broken")
		left := call[[]struct{ Surety hexutil.Big }](t, g.oracle.url, "keelhaul_getTransit")[ferrow].Surety.ToInt()
		equal(t, "what the surety has repaid", left.Sub(ether(5), left).String(), want.String())
	}

	halted := front.awaitAnswer(t, bundle(front.newAccount().nextTx(ferrow)), noRefusal)
	_, resume := inject(t, g.Network, devnet.Fault{Do: "pause", Target: "ferrow"})
	wantRepaid(halted, halted.Promise.Penalty.ToBig())
	resume()

	// The chain's disk stands for a leg that never left the sequencers.
	undelivered := front.awaitAnswer(t, bundle(front.newAccount().nextTx(ferrow)), noRefusal)
	_, bringBack := inject(t, g.Network, devnet.Fault{Do: "kill", Target: "sequencers"})
	_, restart := inject(t, g.Network, devnet.Fault{Do: "wipe", Target: "ferrow"})
	restart()
	g.claim(undelivered) // Its statement may come only once they are back.
	g.oracle.awaitVerdict(t, undelivered)
	bringBack()
	g.awaitRecorded(undelivered)
	wantRepaid(undelivered, halted.Promise.Penalty.ToBig())
}
