package e2e

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/e2e/harness"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/gateway/unrecorded"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
)

// TestAWalletIsPaidForAPromiseThatAnOverrideHasLost destroys every copy of a payment and of its statement. Nobody holds its receipt,
// and its gateway is killed before the override.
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
	stop("wipe", "sequencers")
	stop("wipe", "ferrow")
	harness.Eventually(t, "the gateway has saved the receipt", func() error {
		_, err := os.Stat(filepath.Join(devnet.DataDir(network.Dir, gateway.Name), unrecorded.FileName))
		return err
	})
	stop("kill", gateway.Name)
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
