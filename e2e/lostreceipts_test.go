package e2e

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/e2e/harness"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
)

// TestAWalletIsPaidForAPromiseThatAnOverrideHasLost destroys every copy of a payment and of its statement. Nobody holds its receipt,
// and its gateway is killed right after the answer.
// Guarantees: G33.
func TestAWalletIsPaidForAPromiseThatAnOverrideHasLost(t *testing.T) {
	t.Parallel()
	network := harness.Start(t, devnet.Options{Genesis: func(g *genesis.Genesis) { g.Chains, g.SlotMs = g.Chains[:2], 500 }})
	gateway := network.Config.Of(config.Gateway)[0]
	g := connect(t, gateway.URL())
	kept := g.promise(t, bundle(g.newAccount().nextTx(ferrow)))
	g.checkHonored(t, kept)

	var starts []func()
	stop := func(how, target string) {
		_, start := inject(t, network, devnet.Fault{Do: how, Target: target})
		starts = append(starts, start)
	}
	for _, member := range network.Config.Names(config.Settlement) {
		stop("kill", member)
	}
	alice := g.newAccount()
	call[common.Hash](t, g.url+"/chain/ferrow", "eth_sendRawTransaction", bundle(alice.nextTx(ferrow)).Txs[0])
	stop("kill", gateway.Name)
	stop("wipe", "sequencers")
	stop("wipe", "ferrow")
	for _, start := range starts {
		start()
	}
	harness.Eventually(t, "the override", func() error {
		output, err := keelhaul(t, "admin", "--dir", network.Dir, "override", "--accept-lost-promises").CombinedOutput()
		return expect(err == nil, "%v: %s", err, output)
	})
	for deadline := time.Now().Add(2 * time.Minute); g.paidTo(t, alice) == "0" && time.Now().Before(deadline); {
		time.Sleep(200 * time.Millisecond)
	}
	equal(t, "what was paid", g.paidTo(t, alice), kept.Promise.Penalty.Dec())
}

// TestAWalletIsPaidForAPromiseThatASuccessorHasLost destroys every copy of a payment that was promised while settlement was down.
// The operator then stops the gateway, which has heard the leader until the end.
// Guarantees: G34.
func TestAWalletIsPaidForAPromiseThatASuccessorHasLost(t *testing.T) {
	t.Parallel()
	dir, port := harness.Reserve(t)
	network, err := devnet.Up(t.Context(), devnet.Options{Dir: dir, Port: port, Binary: harness.Binary, Genesis: func(g *genesis.Genesis) {
		g.Chains, g.SlotMs = g.Chains[:2], 500
	}})
	check(t, err)
	t.Cleanup(func() { check(t, network.Stop()) })
	fail := func(how, target string) {
		_, _, err := network.Inject(t.Context(), devnet.Fault{Do: how, Target: target})
		check(t, err)
	}
	g := connect(t, network.Config.Of(config.Gateway)[0].URL())
	kept := g.promise(t, bundle(g.newAccount().nextTx(ferrow)))
	g.checkHonored(t, kept)
	for _, member := range network.Config.Names(config.Settlement) {
		fail("kill", member)
	}
	alice := g.newAccount()
	call[common.Hash](t, g.url+"/chain/ferrow", "eth_sendRawTransaction", bundle(alice.nextTx(ferrow)).Txs[0])
	fail("wipe", "ferrow")
	check(t, network.Stop())

	succeeds(t, "recover", "apply", "--dir", dir, "--successor", "--lose-chain-blocks")
	g, _ = resume(t, dir, port)
	for deadline := time.Now().Add(time.Minute); g.paidTo(t, alice) == "0" && time.Now().Before(deadline); {
		time.Sleep(200 * time.Millisecond)
	}
	equal(t, "what was paid", g.paidTo(t, alice), kept.Promise.Penalty.Dec())
}

// TestAWalletIsPaidForAFinalPaymentThatARecoveryFromABackupUndoes leaves only a backup and the gateways' disks. A payment from before
// the backup stays, and earns nothing.
// Guarantees: G34.
func TestAWalletIsPaidForAFinalPaymentThatARecoveryFromABackupUndoes(t *testing.T) {
	t.Parallel()
	dir, port := harness.Reserve(t)
	network, err := devnet.Up(t.Context(), devnet.Options{Dir: dir, Port: port, Binary: harness.Binary, Genesis: func(g *genesis.Genesis) {
		g.Chains, g.SlotMs = g.Chains[:2], 500
	}})
	check(t, err)
	t.Cleanup(func() { check(t, network.Stop()) })
	gateway := network.Config.Of(config.Gateway)[0]
	g := connect(t, gateway.URL())
	alice, bob := g.newAccount(), g.newAccount()
	kept := g.promise(t, bundle(bob.nextTx(ferrow)))
	g.checkHonored(t, kept)
	backup, next := filepath.Join(t.TempDir(), "backup"), filepath.Join(t.TempDir(), "next")
	succeeds(t, "backup", "--dir", dir, "--out", backup)
	call[common.Hash](t, g.url+"/chain/ferrow", "eth_sendRawTransaction", bundle(alice.nextTx(ferrow)).Txs[0])
	g.checkHonored(t, g.promise(t, bundle(g.newAccount().nextTx(ferrow))))
	g.checkHonored(t, g.promise(t, bundle(g.newAccount().nextTx(ferrow)))) // By now the gateway has heard that the payment is recorded.
	check(t, network.Stop())

	succeeds(t, "recover", "apply", "--config", devnet.ConfigDir(dir), "--out", next, "--successor", "--lose-chain-blocks",
		backup, devnet.DataDir(dir, gateway.Name))
	g, _ = resume(t, next, port)
	for deadline := time.Now().Add(time.Minute); g.paidTo(t, alice) == "0" && time.Now().Before(deadline); {
		time.Sleep(200 * time.Millisecond)
	}
	equal(t, "what was paid", g.paidTo(t, alice), kept.Promise.Penalty.Dec())
	equal(t, "what was paid for the payment that stays", g.paidTo(t, bob), "0")
}
