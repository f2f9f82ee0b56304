package e2e

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/big"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/keelhaul/keelhaul/e2e/harness"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/record/rules"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
	"github.com/keelhaul/keelhaul/promise"
)

// resume runs the network in dir, and returns a client and a function that stops the network.
func resume(t *testing.T, dir string, port int) (g *gateway, stop func()) {
	t.Helper()
	network, err := devnet.Up(t.Context(), devnet.Options{Dir: dir, Port: port, Binary: harness.Binary})
	check(t, err)
	stop = func() { check(t, network.Stop()) }
	t.Cleanup(stop)
	return connect(t, network.Config.Of(config.Gateway)[0].URL()), stop
}

// staysDown starts the network in dir, and checks that it serves nobody and names the command to run.
func staysDown(t *testing.T, dir string) {
	t.Helper()
	ctx, cancel := context.WithCancel(t.Context())
	var starting sync.WaitGroup
	defer starting.Wait()
	defer cancel()
	starting.Go(func() {
		if network, err := devnet.Up(ctx, devnet.Options{Dir: dir, Binary: harness.Binary}); err == nil {
			t.Error("the network serves", network.Stop())
		}
	})
	harness.Eventually(t, "the status and the log name the command", func() error {
		status, _ := keelhaul(t, "status", "--dir", dir).Output() // It fails, since the network has problems.
		log, err := os.ReadFile(devnet.LogFile(dir, "settlement-1"))
		isNamed := strings.Contains(string(status), "keelhaul recover") && strings.Contains(string(log), "keelhaul recover")
		return errors.Join(err, expect(isNamed, "the status is:\n%s", status))
	})
	fails(t, "stop all nodes", "recover", "plan", "--dir", dir)
}

func fileOf(t *testing.T, r *promise.Receipt) string {
	text, err := json.Marshal(r)
	path := filepath.Join(t.TempDir(), "receipt.json")
	check(t, errors.Join(err, os.WriteFile(path, text, 0o600)))
	return path
}

// TestARolledBackNetworkStaysDownAndItsSuccessorsPayOldReceiptsOnce takes every disk but one chain's back. Later it
// loses every disk of the successor, and goes on from a backup.
// Guarantees: G35.
func TestARolledBackNetworkStaysDownAndItsSuccessorsPayOldReceiptsOnce(t *testing.T) {
	t.Parallel()
	dir, port := harness.Reserve(t)
	data, snapshot, backup := devnet.DataDir(dir, ""), filepath.Join(dir, "snapshot"), t.TempDir()
	g, stop := resume(t, dir, port)
	alice := g.newAccount()
	balance := func() string {
		return call[*hexutil.Big](t, g.chainURL(ferrow), "eth_getBalance", alice.address, "latest").String()
	}
	early := g.promise(t, bundle(alice.nextTx(ferrow)))
	g.checkHonored(t, early)
	paidEarly, claimedLast := harness.HiddenLike(t, dir, early, 7), harness.HiddenLike(t, dir, early, 8)
	succeeds(t, "claim", "--dir", dir, fileOf(t, paidEarly))
	succeeds(t, "admin", "--dir", dir, "pause", "tallis")
	stop()
	check(t, os.CopyFS(snapshot, os.DirFS(data)))

	g, stop = resume(t, dir, port)
	kept, undone := g.promise(t, bundle(alice.nextTx(ferrow))), g.promise(t, bundle(alice.peekTx(quay)))
	g.checkHonored(t, kept, undone)
	oldDomain, oldBalance := g.Domain, balance()
	stop()
	check(t, errors.Join(
		os.RemoveAll(filepath.Join(snapshot, "ferrow")), os.Rename(filepath.Join(data, "ferrow"), filepath.Join(snapshot, "ferrow")),
		os.RemoveAll(data), os.Rename(snapshot, data),
	))
	staysDown(t, dir)

	oldConfig := t.TempDir()
	check(t, os.CopyFS(oldConfig, os.DirFS(devnet.ConfigDir(dir))))
	fails(t, "What will be lost", "recover", "apply", "--dir", dir)
	fails(t, "--lose-chain-blocks", "recover", "apply", "--dir", dir, "--successor")
	succeeds(t, "recover", "apply", "--dir", dir, "--successor", "--lose-chain-blocks")
	fails(t, "another genesis", "chain", "--config", devnet.ConfigDir(dir), "--name", "ferrow",
		"--data", filepath.Join(data+".before-recovery-1", "ferrow"))
	g, stop = resume(t, dir, port)
	check(t, expect(g.Domain != oldDomain, "the domain is the old one"))
	equal(t, "the balance on Ferrow", balance(), oldBalance)
	g.checkHonored(t, early)
	claimAll := func(penalties int64, receipts ...*promise.Receipt) {
		t.Helper()
		for _, r := range receipts {
			succeeds(t, "verify", "--dir", dir, fileOf(t, r))
			succeeds(t, "claim", "--dir", dir, fileOf(t, r))
		}
		want := new(big.Int).Mul(big.NewInt(penalties), early.Promise.Penalty.ToBig())
		equal(t, "what was paid", g.paidTo(t, alice), want.String())
	}
	claimAll(2, early, paidEarly, kept, undone, undone)
	fresh := g.promise(t, bundle(alice.nextTx(ferrow), alice.nextTx(quay)))
	check(t, expect(fresh.Promise.Sequence > undone.Promise.Sequence, "a sequence number is used again"))
	lastOpen := undone.Promise.Legs[0].BlockNumber + genesis.MaxBlocksAhead
	check(t, expect(fresh.Promise.Legs[1].BlockNumber > lastOpen, "a block is promised that the predecessor had open"))
	g.checkHonored(t, kept, fresh)
	fails(t, "tallis is paused", "status", "--dir", dir)
	oldBalance = balance()
	succeeds(t, "backup", "--config", devnet.ConfigDir(dir), "--out", backup)
	fails(t, "not empty", "backup", "--dir", dir, "--out", backup)
	stop()

	oldMember := filepath.Join(data+".before-recovery-1", "settlement-1")
	fails(t, "a successor has taken", "settlement", "--config", oldConfig, "--name", "settlement-1", "--data", oldMember)
	fails(t, "ALL of that successor", "recover", "apply", "--config", oldConfig, "--out", t.TempDir(), "--successor", oldMember)

	second := filepath.Join(t.TempDir(), "second")
	succeeds(t, "recover", "apply", "--config", devnet.ConfigDir(dir), "--out", second, "--successor", "--lose-chain-blocks", backup)
	g, stop = resume(t, second, port)
	equal(t, "the balance on Ferrow", balance(), oldBalance)
	claimAll(3, paidEarly, undone, claimedLast, claimedLast, fresh)
	g.checkHonored(t, early, kept, fresh, g.promise(t, bundle(alice.nextTx(ferrow))))
	checkOutsidersAgree(t, second, g)
	stop()
}

// TestASuccessorPaysALateClaimFromItsPredecessorsDisk claims a hidden receipt whose window had closed before the recovery.
// Guarantees: G37.
func TestASuccessorPaysALateClaimFromItsPredecessorsDisk(t *testing.T) {
	t.Parallel()
	dir, port := harness.Reserve(t)
	network, err := devnet.Up(t.Context(), devnet.Options{Dir: dir, Port: port, Binary: harness.Binary, Genesis: func(g *genesis.Genesis) {
		g.Chains, g.SlotMs, g.SettlementBlockMs, g.GraceBlocks, g.ClaimWindow = g.Chains[:2], 600, 100, 60, 20
	}})
	check(t, err)
	t.Cleanup(func() { check(t, network.Stop()) })
	g := connect(t, network.Config.Of(config.Gateway)[0].URL())
	alice := g.newAccount()
	kept := g.promise(t, bundle(alice.nextTx(ferrow)))
	g.checkHonored(t, kept)
	hidden := fileOf(t, harness.HiddenLike(t, dir, kept, 7))
	end := kept.Promise.Deadline + rules.LookbackBlocks(network.Config.Genesis)
	for deadline := time.Now().Add(3 * time.Minute); time.Now().Before(deadline); time.Sleep(200 * time.Millisecond) {
		var latest struct{ SettlementBlock hexutil.Uint64 }
		if jsonrpc.Call(t.Context(), g.url, &latest, "keelhaul_getVerdicts", "latest") == nil && uint64(latest.SettlementBlock) > end {
			break
		}
	}
	check(t, network.Stop())

	succeeds(t, "recover", "apply", "--dir", dir, "--successor", "--lose-chain-blocks")
	g, _ = resume(t, dir, port)
	archive := filepath.Join(devnet.DataDir(dir, "")+".before-recovery-1", "oracle-1")
	fails(t, "an archive of the predecessor", "claim", "--dir", dir, hidden)
	fails(t, "claim_expired", "claim", "--dir", dir, "--archive", archive, fileOf(t, kept))
	fails(t, "holds no record", "claim", "--dir", dir, "--archive", t.TempDir(), hidden)
	member := filepath.Join(filepath.Dir(archive), "settlement-1")
	for _, archives := range [][]string{{"--archive", member, "--archive", archive}, {"--archive", archive}} {
		succeeds(t, append([]string{"claim", "--dir", dir, hidden}, archives...)...)
		equal(t, "what was paid", g.paidTo(t, alice), kept.Promise.Penalty.Dec())
	}
}

// checkOutsidersAgree checks that a replay and an oracle with only public files reach a successor's digest.
func checkOutsidersAgree(t *testing.T, dir string, g *gateway) {
	type verdicts struct {
		SettlementBlock hexutil.Uint64
		Digest          string
	}
	want := call[verdicts](t, g.url, "keelhaul_getVerdicts", "latest")
	replayed := succeeds(t, "replay", "--dir", dir, "--to", fmt.Sprint(uint64(want.SettlementBlock)))
	check(t, expect(strings.Contains(replayed, want.Digest), "the replay lacks %s:\n%s", want.Digest, replayed))

	own := t.TempDir()
	for _, name := range []string{config.GenesisFile, config.TopologyFile} {
		text, err := os.ReadFile(filepath.Join(devnet.ConfigDir(dir), name))
		check(t, errors.Join(err, os.WriteFile(filepath.Join(own, name), text, 0o600)))
	}
	port, release, err := devnet.ReservePorts()
	check(t, err)
	t.Cleanup(release)
	oracle := config.Node{Name: "outsider", Role: config.Oracle, HTTP: fmt.Sprint("127.0.0.1:", port)}
	check(t, config.EditTopology(own, func(network *config.Network) error {
		network.Nodes = append(network.Nodes, oracle)
		answer, err := http.Get(network.Of(config.Settlement)[0].URL() + "/inheritance")
		check(t, err)
		defer answer.Body.Close()
		inheritance, err := io.ReadAll(answer.Body)
		return errors.Join(err, os.WriteFile(filepath.Join(own, config.InheritanceFile), inheritance, 0o600))
	}))
	check(t, keelhaul(t, devnet.NodeArgs(oracle, own, t.TempDir())...).Start())
	equal(t, "the outsider's digest", call[verdicts](t, oracle.URL(), "keelhaul_getVerdicts", want.SettlementBlock), want)
}

// TestAWholeRecordGetsANewGroupThatOldDisksCannotJoin recovers a network whose members are intact, so that a chain must
// rebuild from the copies that the recovery wrote. It then recovers from the loss of two members' disks.
func TestAWholeRecordGetsANewGroupThatOldDisksCannotJoin(t *testing.T) {
	t.Parallel()
	dir, port := harness.Reserve(t)
	g, stop := resume(t, dir, port)
	alice, domain := g.newAccount(), g.Domain
	receipts := []*promise.Receipt{g.promise(t, bundle(alice.nextTx(ferrow)))}
	g.checkHonored(t, receipts...)
	for _, lost := range [][]string{{"ferrow"}, {"settlement-1", "settlement-2"}} {
		stop()
		for _, name := range lost {
			check(t, os.RemoveAll(devnet.DataDir(dir, name)))
		}
		if len(lost) > 1 {
			staysDown(t, dir)
		}
		t.Log(succeeds(t, "recover", "apply", "--dir", dir))
		g, stop = resume(t, dir, port)
		equal(t, "the domain", g.Domain, domain)
		receipts = append(receipts, g.promise(t, bundle(alice.nextTx(ferrow))))
		g.checkHonored(t, receipts...)
	}
	stop()
	old := devnet.DataDir(dir, "settlement-1.before-recovery-1")
	fails(t, "group", "settlement", "--config", devnet.ConfigDir(dir), "--name", "settlement-1", "--data", old)
}
