package evm

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/big"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/e2e/harness"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
	"github.com/keelhaul/keelhaul/promise"
)

// loggingTally is the code of a contract that counts its calls, and logs each count.
const loggingTally = "5f54600101805f555f52" + "60205fa0"

// errDenied marks an answer that is wrong, as opposed to a failed read.
var errDenied = errors.New("a wrong answer")

// A callLog has the promises of a tally's user, who calls nothing but the contract. So each call's count is its nonce plus one.
type callLog struct {
	*tally
	mu       sync.Mutex
	receipts []*promise.Receipt
	shown    []promise.Leg // those that a read has found in their place
	// garbled is the engine whose disk may have damage. It can report that at any time, until it is wiped.
	garbled string
}

// TestAJoinedChainKeepsItsHistoryThroughFaultsAndLeaves has a user call a joined chain, and read its past, without a pause. Each
// fault of an engine or a disk comes together with that of another role. The standby is an archive, and the chain leaves from it.
//
// Guarantees under load: G1, G24, G28, G56.
func TestAJoinedChainKeepsItsHistoryThroughFaultsAndLeaves(t *testing.T) {
	t.Parallel()
	harness.LinkGeth(t, harness.Binary)
	harness.TakeCores(t, harness.BusyNetwork)
	const standby = "skerry.standby"
	d := &callLog{tally: &tally{t: t, chain: "skerry", user: newPerson("user"), contract: common.Address{0xc0}}}
	dump, root := dumpOfStockGeth(t, types.GenesisAlloc{
		d.user.address: {Balance: genesis.Ether(1e6).ToBig()},
		d.contract:     {Nonce: 1, Balance: common.Big0, Code: common.FromHex(loggingTally)},
	})
	d.Network = harness.Start(t, devnet.Options{Gateways: 1, Genesis: func(g *genesis.Genesis) {
		g.Chains = g.Chains[:1]
		g.SlotMs, g.SettlementBlockMs, g.GraceBlocks = 1000, 250, 120
	}})
	must(t, os.WriteFile(filepath.Join(d.Config.Dir, standby+".archive"), nil, 0o644))
	d.keelhaul("", "admin", "add-chain", d.chain, "--chain-id", "7007", "--evm", "--import", dump, "--state-root", root.Hex())
	d.keelhaul("", "admin", "add-standby", d.chain)

	c, err := client.Dial(t.Context(), d.Gateway(0))
	must(t, err)
	using, stop := context.WithCancel(t.Context())
	var users sync.WaitGroup
	defer users.Wait()
	defer stop()
	users.Go(func() { d.keepCalling(using, c) })
	users.Go(func() { d.keepReading(using) })

	engine, archive := devnet.EngineName(d.chain), devnet.EngineName(standby)
	for _, faults := range [][]devnet.Fault{
		{{Do: "kill", Target: engine}, {Do: "kill", Target: archive}}, // A restart turns an engine's recent writes into tables.
		{{Do: "garble", Target: engine}, {Do: "kill", Target: "leader"}},
		{{Do: "wipe", Target: archive}, {Do: "wipe", Target: "settlement-1"}},
		{{Do: "wipe", Target: d.chain}, {Do: "wipe", Target: engine}, {Do: "wipe", Target: "leader"}},
		{{Do: "garble", Target: archive}, {Do: "kill", Target: "oracle-1"}},
	} {
		d.awaitCalls()
		t.Logf("%s: %v", time.Now().Format(time.StampMilli), faults)
		d.suffer(faults)
	}
	d.awaitCalls()
	stop()
	users.Wait()

	for _, receipt := range d.receipts {
		verdict, err := c.WaitVerdict(t.Context(), receipt)
		if must(t, err); verdict.Status != client.Honored {
			t.Fatalf("the promise of %+v is %s", receipt.Promise.Legs[0], verdict.Status)
		}
	}
	nodes := d.Nodes()
	d.wantAll(nodes[slices.IndexFunc(nodes, func(n devnet.Node) bool { return n.Name == standby })].URL)
	var calls hexutil.Uint64
	must(t, jsonrpc.Call(t.Context(), d.url(), &calls, "eth_getTransactionCount", d.user.address, "latest"))
	d.calls = int64(calls)
	t.Logf("%d promises were honored, of %d calls", len(d.receipts), calls)

	must(t, errors.Join(d.StopNode(d.chain), d.StopNode(standby)))
	out := filepath.Join(t.TempDir(), "geth")
	d.keelhaul("", "leave", d.chain, "--data", devnet.DataDir(d.Dir, standby), "--out", out)
	d.wantAll(d.goOnAlone(out))
}

func (d *callLog) url() string { return d.Gateway(0) + "/chain/" + d.chain }

func (d *callLog) keepCalling(ctx context.Context, c *client.Client) {
	sender := c.Pipeline(d.t.Context(), d.user.key)
	for ; ctx.Err() == nil; rpcclient.Sleep(ctx, 50*time.Millisecond) {
		if receipt, err := sender.Send(client.Options{}, client.Call{Chain: d.chain, To: d.contract, Gas: 90_000}).Wait(); err == nil {
			d.mu.Lock()
			d.receipts = append(d.receipts, receipt)
			d.mu.Unlock()
		}
	}
}

// keepReading follows the calls as they land, and reads earlier ones again. A read may fail, but not deny what one has shown.
func (d *callLog) keepReading(ctx context.Context) {
	for ; ctx.Err() == nil; rpcclient.Sleep(ctx, 10*time.Millisecond) {
		d.mu.Lock()
		unseen, shown := d.receipts[len(d.shown):], d.shown
		d.mu.Unlock()
		if len(shown) > 0 {
			if err := d.read(d.url(), shown[rand.N(len(shown))]); errors.Is(err, errDenied) {
				d.t.Error(err)
				return
			}
		}
		if len(unseen) > 0 && d.read(d.url(), unseen[0].Promise.Legs[0]) == nil {
			d.mu.Lock()
			d.shown = append(d.shown, unseen[0].Promise.Legs[0])
			d.mu.Unlock()
		}
	}
}

// read checks a call's place and its count.
func (d *callLog) read(url string, leg promise.Leg) error {
	var receipt *types.Receipt
	var tx *struct{ Nonce hexutil.Uint64 }
	err := jsonrpc.Call(d.t.Context(), url, &receipt, "eth_getTransactionReceipt", leg.TxHash)
	if err == nil && receipt != nil { // An error of this call must not hide a null of that one.
		err = jsonrpc.Call(d.t.Context(), url, &tx, "eth_getTransactionByHash", leg.TxHash)
	}
	if err != nil {
		return err
	}
	if receipt == nil || tx == nil {
		return fmt.Errorf("%w: %+v is unknown", errDenied, leg)
	}
	isInPlace := receipt.BlockNumber.Uint64() == uint64(leg.BlockNumber) && receipt.TransactionIndex == uint(leg.Position)
	if !isInPlace || len(receipt.Logs) != 1 || new(big.Int).SetBytes(receipt.Logs[0].Data).Uint64() != uint64(tx.Nonce)+1 {
		return fmt.Errorf("%w: %+v, with the nonce %d, has the receipt %+v", errDenied, leg, tx.Nonce, receipt)
	}
	return nil
}

// wantAll fails unless an endpoint has every promised call.
func (d *callLog) wantAll(url string) {
	for _, receipt := range d.receipts {
		harness.Eventually(d.t, url+" has every call", func() error { return d.read(url, receipt.Promise.Legs[0]) })
	}
}

// awaitCalls waits until the reader has found some more calls.
func (d *callLog) awaitCalls() {
	count := func() int {
		d.mu.Lock()
		defer d.mu.Unlock()
		return len(d.shown)
	}
	goal := count() + 20
	harness.Eventually(d.t, "more calls land", func() error {
		if landed := count(); landed < goal {
			return fmt.Errorf("%d of %d have", landed, goal)
		}
		return nil
	})
}

// suffer injects faults at once, undoes them, and waits until all nodes work again. An engine that is garbled is killed first.
func (d *callLog) suffer(faults []devnet.Fault) {
	t, garbled := d.t, ""
	var undos []func(context.Context) error
	for _, fault := range faults {
		if fault.Do == "garble" {
			fault.Do, garbled, d.garbled = "kill", fault.Target, fault.Target
		} else if fault.Do == "wipe" && fault.Target == d.garbled {
			d.garbled = ""
		}
		_, undo, err := d.Inject(t.Context(), fault)
		must(t, err)
		undos = append(undos, undo)
	}
	if garbled != "" {
		garbleTables(t, devnet.DataDir(d.Dir, garbled))
	}
	for _, undo := range undos {
		must(t, undo(t.Context()))
	}
	d.awaitCalls()
	restartedAt := time.Now()
	harness.Eventually(t, "every node is ready", func() error {
		if d.garbled != "" && time.Since(restartedAt) > 10*time.Second {
			d.restartDamaged(d.garbled)
			restartedAt = time.Now()
		}
		for _, node := range d.Nodes() {
			if err := node.Ready(t.Context()); err != nil && node.Role != devnet.Engine {
				return fmt.Errorf("%s: %w", node.Name, err)
			}
		}
		return nil
	})
}

// restartDamaged restarts an engine, which ends its report of damage. Pebble ends the process with a panic if a compaction meets
// a bad checksum. That is taken out of the log, where any other panic fails the test.
func (d *callLog) restartDamaged(engine string) {
	t, path := d.t, devnet.LogFile(d.Dir, engine)
	_, undo, err := d.Inject(t.Context(), devnet.Fault{Do: "kill", Target: engine})
	must(t, err)
	log, err := os.ReadFile(path)
	log, _, _ = bytes.Cut(log, []byte("panic: fatal: on-disk corruption"))
	must(t, errors.Join(err, os.Truncate(path, int64(len(log))), undo(t.Context())))
}

// garbleTables flips a bit in each KiB of the first half of an engine's tables. That spares their indexes, so they still open.
func garbleTables(t *testing.T, dir string) {
	tables, err := filepath.Glob(filepath.Join(dir, "geth", "chaindata", "*.sst"))
	if must(t, err); len(tables) == 0 {
		t.Fatal("the engine has no table")
	}
	for _, path := range tables {
		table, err := os.ReadFile(path)
		for i := 100; i < len(table)/2; i += 1 << 10 {
			table[i] ^= 1
		}
		must(t, errors.Join(err, os.WriteFile(path, table, 0o600)))
	}
}
