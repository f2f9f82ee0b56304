package wallet

import (
	"encoding/json"
	"errors"
	"math/big"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/e2e/harness"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/record/verdictstore"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
	"github.com/keelhaul/keelhaul/promise"
)

func injectInto(t *testing.T, network *harness.Network, do, target string) (undo func()) {
	t.Helper()
	_, end, err := network.Inject(t.Context(), devnet.Fault{Do: do, Target: target})
	must(t, err)
	return func() { must(t, end(t.Context())) }
}

// TestOldReceiptsAndSplitsArePaidFromAnArchive claims, with the command and with both clients, long after the chain and every
// member have pruned the blocks (G37, G48).
// Guarantees: G37, G48.
func TestOldReceiptsAndSplitsArePaidFromAnArchive(t *testing.T) {
	t.Parallel()
	harness.InstallNodeModules(t, root)
	run(t, "npm", "run", "build", "--workspace", "sdk")
	network := harness.Start(t, devnet.Options{
		Binary: buildSplitter(t),
		Genesis: func(g *genesis.Genesis) {
			g.Chains, g.SlotMs, g.SettlementBlockMs, g.GraceBlocks, g.ClaimWindow = g.Chains[:2], 600, 100, 60, 20
		},
		Tuning: func(u *config.Tuning) { u.RetainMiB, u.RetainFor = 1, time.Millisecond },
	})
	ctx, victim, nodes := t.Context(), newUser(t, network), network.Nodes()
	archive := nodes[slices.IndexFunc(nodes, func(n devnet.Node) bool { return n.Name == "oracle-2" })]
	restart := injectInto(t, network, "kill", archive.Name)
	must(t, verdictstore.KeepForGood(disk.OS, archive.DataDir))
	restart()
	address := harness.FreeAddress(t)
	outsider := harness.Command(t, harness.Binary, "follow", "record", "--archive", "--url", network.Gateway(0),
		"--data", t.TempDir(), "--listen", address)
	must(t, outsider.Start())
	t.Cleanup(func() { _ = outsider.Wait() }) // The test's end interrupts it.

	c, err := client.Dial(ctx, network.Gateway(0))
	must(t, err)
	refused := sendRefusedBundle(t, c, victim)
	alone, err := c.Promise(ctx, refused.Txs[:1], client.Options{})
	must(t, err)
	verdict, err := c.WaitVerdict(ctx, alone)
	must(t, err)
	var filling *client.Future
	for filler, i := c.Pipeline(ctx, newUser(t, network).key), 0; i < 1000; i++ { // Only whole files are pruned.
		filling = filler.Send(client.Options{}, client.Call{Chain: "ferrow"})
	}
	_, err = filling.Wait()
	must(t, err)
	awaitWithin(t, 3*time.Minute, "the chain has pruned the leg", func() bool {
		return errors.Is(jsonrpc.Call(ctx, network.Gateway(0)+"/chain/ferrow", nil, "eth_getTransactionReceipt", refused.Txs[0].Hash()), refusal.Pruned)
	})
	hidden := func(position promise.Position) (r *promise.Receipt, text, file string) {
		r, file = harness.HiddenLike(t, network.Dir, alone, position), filepath.Join(t.TempDir(), "receipt.json")
		encoded, err := json.Marshal(r)
		must(t, errors.Join(err, os.WriteFile(file, encoded, 0o600)))
		return r, string(encoded), file
	}
	for _, member := range network.Config.Of(config.Settlement) {
		awaitWithin(t, 3*time.Minute, member.Name+" has pruned the promise", func() bool {
			return errors.Is(jsonrpc.Call(ctx, member.URL(), nil, "keelhaul_getVerdicts", hexutil.Uint64(verdict.SettlementBlock)), refusal.Pruned)
		})
	}

	if err := c.Claim(ctx, alone); !errors.Is(err, client.ErrClaimExpired) || !strings.Contains(err.Error(), "nothing is owed") {
		t.Errorf("the claim of an honored promise gets %v", err)
	}
	first, _, _ := hidden(100)
	_, second, _ := hidden(101)
	_, _, third := hidden(102)
	for range 2 {
		// The split comes first, since the hidden receipts have its transaction at other positions.
		must(t, c.ReportSplit(ctx, refused.bundle, refused.Txs[0], nil))
		refused.reportBySDK(t, network)
		if verdict, err := c.WaitVerdict(ctx, first); err != nil || verdict.Status != client.Broken {
			t.Fatalf("the Go client gets %+v, %v", verdict, err)
		}
		if out := run(t, "node", "e2e/wallet/late.js", network.Gateway(1), second); out != "broken" {
			t.Errorf("the SDK gets %s", out)
		}
		run(t, harness.Binary, "claim", "--url", network.Gateway(0), third)
	}

	// While the operator's archive is away, nobody says that a receipt has lapsed, and the outsider's will do.
	injectInto(t, network, "kill", archive.Name)
	fourth, _, file := hidden(103)
	if err := jsonrpc.Call(ctx, network.Config.Of(config.Settlement)[0].URL(), nil, "keelhaul_claim", fourth); !errors.Is(err, refusal.Unavailable) {
		t.Errorf("without the archive, a claim gets %v", err)
	}
	run(t, harness.Binary, "claim", "--url", network.Gateway(0), "--archive", "http://"+address, file)
	want := new(big.Int).Mul(alone.Promise.Penalty.ToBig(), big.NewInt(4))
	if paid, err := c.Balance(ctx, victim.address); err != nil || paid.Cmp(want.Add(want, refused.Options.Penalty)) != 0 {
		t.Errorf("%v wei are paid, and not %v: %v", paid, want, err)
	}
}

func awaitWithin(t *testing.T, limit time.Duration, what string, holds func() bool) {
	t.Helper()
	for end := time.Now().Add(limit); !holds(); time.Sleep(200 * time.Millisecond) {
		if time.Now().After(end) {
			t.Fatalf("waited %v until %s", limit, what)
		}
	}
}

// TestASplitAcrossAnOverrideIsPaidOnce loses the statement of a leg that has landed alone, with all sequencers' disks (G48).
// Guarantees: G48.
func TestASplitAcrossAnOverrideIsPaidOnce(t *testing.T) {
	t.Parallel()
	harness.InstallNodeModules(t, root)
	run(t, "npm", "run", "build", "--workspace", "sdk")
	network := harness.Start(t, devnet.Options{Binary: buildSplitter(t), Genesis: func(g *genesis.Genesis) {
		g.Chains, g.SlotMs = g.Chains[:2], 500
	}})
	ctx, victim := t.Context(), newUser(t, network)
	c, err := client.Dial(ctx, network.Gateway(0))
	must(t, err)
	refused := sendRefusedBundle(t, c, victim)
	first, err := c.Pipeline(ctx, newUser(t, network).key).Send(client.Options{}, client.Call{Chain: "ferrow"}).Wait()
	must(t, err)
	_, err = c.WaitVerdict(ctx, first) // The chain has now heard of settlement, and goes on without it.
	must(t, err)
	var resume []func()
	for _, name := range network.Config.Names(config.Settlement) {
		resume = append(resume, injectInto(t, network, "kill", name))
	}
	lost, err := c.Promise(ctx, refused.Txs[:1], client.Options{})
	must(t, err)
	awaitWithin(t, time.Minute, "the leg is sealed", func() bool {
		var status struct{ Sealed promise.BlockNumber }
		response, err := http.Get(network.Config.Of(config.ChainRole)[0].URL() + "/status")
		must(t, err)
		must(t, errors.Join(json.NewDecoder(response.Body).Decode(&status), response.Body.Close()))
		return status.Sealed >= lost.Promise.Legs[0].BlockNumber
	})
	resume = append(resume, injectInto(t, network, "wipe", "sequencers"))
	for _, undo := range resume {
		undo()
	}
	harness.Eventually(t, "the override", func() error {
		_, err := tryRun(t, "", harness.Binary, "admin", "--dir", network.Dir, "override", "--accept-lost-promises")
		return err
	})

	// The victim's next transactions pass the leg's position, and take the other leg's nonce.
	var next *client.Future
	awaitWithin(t, 2*time.Minute, "the chains reopen", func() bool {
		chains := c.Network().Chains
		next = c.Pipeline(ctx, victim.key).Send(client.Options{}, client.Call{Chain: chains[0].Name}, client.Call{Chain: chains[1].Name})
		_, err := next.Wait()
		return err == nil
	})
	receipt, _ := next.Wait()
	_, err = c.WaitVerdict(ctx, receipt)
	must(t, err)
	if err := c.ReportSplit(ctx, refused.bundle, refused.Txs[0], nil); !errors.Is(err, client.ErrNoSplit) {
		t.Errorf("without the replacement, the report gets %v", err)
	}
	replacement := next.Txs()[1]
	refused.reportByCommand(t, network, "--replacement", hexOf(t, replacement))
	must(t, c.ReportLostSplit(ctx, refused.bundle, refused.Txs[0], refused.Txs[1], replacement))
	refused.reportBySDK(t, network, hexOf(t, replacement))
	if paid, err := c.Balance(ctx, victim.address); err != nil || paid.Cmp(refused.Options.Penalty) != 0 {
		t.Errorf("%v wei are paid: %v", paid, err)
	}
}
