package e2e

import (
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/e2e/harness"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
)

// Guarantees: G39.
func TestASuccessorsOperatorCanCallAnOldKeyStolen(t *testing.T) {
	t.Parallel()
	dir, port := harness.Reserve(t)
	network, err := devnet.Up(t.Context(), devnet.Options{Dir: dir, Port: port, Binary: harness.Binary, Genesis: func(g *genesis.Genesis) {
		g.Chains = g.Chains[:2]
	}})
	check(t, err)
	t.Cleanup(func() { check(t, network.Stop()) })
	g := connect(t, network.Config.Of(config.Gateway)[0].URL())
	alice := g.newAccount()
	kept := g.promise(t, bundle(alice.nextTx(ferrow)))
	g.checkHonored(t, kept)
	forged := fileOf(t, harness.HiddenLike(t, dir, kept, 7))
	check(t, network.Stop())

	succeeds(t, "recover", "apply", "--dir", dir, "--successor", "--lose-chain-blocks")
	g, _ = resume(t, dir, port)
	for _, signer := range network.Config.Genesis.Signers {
		said := succeeds(t, "collateral", "retire-signer", signer.Hex(), "--stolen", "--dir", dir)
		check(t, expect(strings.Contains(said, "is in the record") && strings.Contains(said, "share the fund"), "the command says %s", said))
	}
	succeeds(t, "claim", "--dir", dir, forged) // The fund can still pay it.
	equal(t, "what was paid", g.paidTo(t, alice), kept.Promise.Penalty.Dec())
	g.checkHonored(t, g.promise(t, bundle(alice.nextTx(ferrow))))
	checkOutsidersAgree(t, dir, g)
}
