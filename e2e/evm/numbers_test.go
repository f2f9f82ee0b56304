package evm

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/keelhaul/keelhaul/e2e/harness"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
)

const oldNumber = 400_000_000

// wantNumbersKept asks a chain that has joined with the block oldNumber about its blocks.
func (n *tally) wantNumbersKept() {
	t := n.t
	call := func(result any, method string, params ...any) error {
		return jsonrpc.Call(t.Context(), n.Gateway(0)+"/chain/"+n.chain, result, method, params...)
	}
	harness.Eventually(t, "the chain answers for its blocks", func() error {
		const returnsNumber = "0x435f5260205ff3"
		var seen common.Hash
		var earliest, first, second, zero struct {
			Number           hexutil.Uint64
			Hash, ParentHash common.Hash
		}
		var unknown *struct{}
		err := errors.Join(call(&seen, "eth_call", map[string]string{"data": returnsNumber}, "latest"),
			call(&earliest, "eth_getBlockByNumber", "earliest", false), call(&zero, "eth_getBlockByNumber", "0x0", false),
			call(&first, "eth_getBlockByNumber", hexutil.Uint64(oldNumber), false), call(&second, "eth_getBlockByNumber", hexutil.Uint64(oldNumber+1), false),
			call(&unknown, "eth_getTransactionReceipt", common.Hash{1}), call(nil, "eth_getLogs", map[string]string{"fromBlock": "earliest"}),
			call(nil, "eth_feeHistory", "0x400", "latest", []int{50}))
		if err == nil && (seen.Big().Uint64() <= oldNumber || earliest != first || second.ParentHash != first.Hash || zero.Number != 0 || unknown != nil) {
			err = fmt.Errorf("a contract sees block %d; the earliest is %v, the first two %v and %v, and block 0 %v", seen.Big(), earliest, first, second, zero)
		}
		return err
	})
	if err := call(nil, "eth_getBlockByNumber", hexutil.Uint64(oldNumber-1), false); !errors.Is(err, refusal.Pruned) {
		t.Errorf("a block of the old chain gives %v", err)
	}
}

// TestAJoinedChainCountsOnFromItsOldNumber takes such a chain through a recovery before its first block, the loss of its disks, another
// recovery and its departure.
// Guarantees: G46, G56.
func TestAJoinedChainCountsOnFromItsOldNumber(t *testing.T) {
	t.Parallel()
	n, add := startWithDump(t, "--host", devnet.Loopback)
	n.keelhaul("must be below", append(add, "--number", "4000000000")...)
	run(t, harness.Binary, append(add, "--number", fmt.Sprint(oldNumber), "--config", n.Config.Dir)...) // This starts no node.
	n.keelhaul("another --number", add...)
	backup := filepath.Join(t.TempDir(), "backup")
	n.keelhaul("", "backup", "--out", backup)
	must(t, errors.Join(n.Stop(), os.RemoveAll(devnet.DataDir(n.Dir, ""))))
	n.keelhaul("", "recover", "apply", "--successor", "--lose-chain-blocks", backup)
	n.resume()
	first := n.send(n.contract, nil, func() {})
	if n.calls++; first.BlockNumber <= oldNumber {
		t.Fatalf("the first promise is for block %d", first.BlockNumber)
	}
	n.wantNumbersKept()
	harness.Succeeds(t, harness.Binary, "follow", "chain", n.chain, "--url", n.Gateway(0), "--once")

	must(t, errors.Join(n.Stop(), os.RemoveAll(devnet.DataDir(n.Dir, n.chain)), os.RemoveAll(devnet.DataDir(n.Dir, devnet.EngineName(n.chain)))))
	n.resume()
	n.count(func() {})
	n.wantNumbersKept()
	n.wantReceipt(n.Gateway(0)+"/chain/"+n.chain, first)

	must(t, n.Stop())
	harness.CheckInventory(t, n.Dir, backup)
	n.keelhaul("", "recover", "apply", "--successor")
	n.resume()
	n.count(func() {})
	n.wantNumbersKept()
	n.leave(devnet.DataDir(n.Dir, n.chain))
}

// Release 6 let every chain join at block 0, and the upgrade asks for a repeat of that command.
func TestOnlyANewChainIsRefusedForAContractThatReadsTheNumber(t *testing.T) {
	t.Parallel()
	n, add := startWithDump(t, "--host", devnet.Loopback)
	dump, root := dumpOfStockGeth(t, types.GenesisAlloc{n.contract: {Nonce: 1, Balance: common.Big0, Code: common.FromHex("435f55")}})
	add[slices.Index(add, "--import")+1], add[slices.Index(add, "--state-root")+1] = dump, root.Hex()
	n.keelhaul("add --number", add...)
	run(t, harness.Binary, append(add, "--number", "0", "--config", n.Config.Dir)...) // This starts no node.
	run(t, harness.Binary, append(add, "--config", n.Config.Dir)...)
}
