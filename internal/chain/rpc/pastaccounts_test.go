package rpc

import (
	"bytes"
	"math/big"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"

	"bufio"

	"github.com/holiman/uint256"

	. "github.com/keelhaul/keelhaul/internal/chain/chaintest"
	"github.com/keelhaul/keelhaul/internal/chain/machine"
	"github.com/keelhaul/keelhaul/internal/chain/machinetest"
	"github.com/keelhaul/keelhaul/internal/core/accounts"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/rollup/blockstore"
	"github.com/keelhaul/keelhaul/promise"
)

func TestAccountsAreReadable128BlocksBackAlsoAfterARestart(t *testing.T) {
	const blocks = accountDepth + 4
	s := serve(t, machinetest.NewReadyRig(t))
	addresses := []common.Address{Alice.Address, Bob.Address, Carol, {9}}
	random := rand.New(rand.NewPCG(1, 2))
	nonces := map[common.Address]uint64{}
	var after [blocks + 1][]accounts.Account
	for number := promise.BlockNumber(1); number <= blocks; number++ {
		// Most blocks are empty. In the others, addresses fall on both sides of maxPositionsOfAddress.
		for position := range promise.Position([]int{0, 0, 0, 0, 0, 3, 0, 20}[number%8]) {
			sender := []Wallet{Alice, Bob}[random.IntN(2)]
			var raw []byte // Position 1 is void.
			if position != 1 {
				raw = sender.Pay(nonces[sender.Address], func(tx *types.DynamicFeeTx) {
					tx.To, tx.Value = &addresses[random.IntN(3)], big.NewInt(random.Int64N(1e18))
				})
				nonces[sender.Address]++
			}
			s.Legs(number, position, raw)
		}
		for _, address := range addresses {
			after[number] = append(after[number], s.State.Account(address))
		}
		s.seal()
		s.SettlementStatus(number, number)
	}
	check := func() {
		t.Helper()
		for number := hexutil.Uint64(blocks - accountDepth); number <= blocks; number++ {
			for i, address := range addresses {
				account := after[number][i]
				Want(t, "the balance at "+number.String(), call[string](s, "eth_getBalance", address, number), account.Balance.Hex())
				nonce := call[hexutil.Uint64](s, "eth_getTransactionCount", address, number)
				Want(t, "the nonce at "+number.String(), uint64(nonce), account.Nonce)
			}
		}
		s.wantRefusal(refusal.Pruned, "eth_getBalance", Carol, hexutil.Uint64(blocks-accountDepth-1))
	}
	check()

	var checkpoint bytes.Buffer
	Want(t, "error", s.State.Checkpoint(s.Next()).Write(&checkpoint), nil)
	restarted, err := s.Restore(checkpoint.Bytes())
	Want(t, "error", err, nil)
	Want(t, "the first block in memory", restarted.FirstInMemory(), blocks)
	s.Resume(restarted)
	s.api.chain = s.Chain
	s.api.addressIndexes.indexes = nil
	check()
}

func TestAddressIndexesAreBoundedAndAFailureIsNotKept(t *testing.T) {
	var cache addressIndexCache
	_, err := cache.of(t.Context(), 0, func() (*addressIndex, error) { return nil, refusal.Pruned })
	Want(t, "error", err, error(refusal.Pruned))
	for number := range promise.BlockNumber(3 * accountDepth) {
		_, err := cache.of(t.Context(), number, func() (*addressIndex, error) { return new(addressIndex), nil })
		Want(t, "error", err, nil)
	}
	Want(t, "the indexes kept", len(cache.indexes), accountDepth)
}

// BenchmarkAnAccount128BlocksBack reads from the busiest chain of workloads/steady.json, which has 31,200 legs in a block.
// Of those, 30% have one of 1,000 senders, and 60% one of 500 recipients. It writes about 1 GB.
func BenchmarkAnAccount128BlocksBack(b *testing.B) {
	const blocks, runs, legsInRun = 128, 1950, 16
	g := genesis.Default(GenesisTime)
	log, err := disk.Open(b.TempDir(), disk.Options{})
	Want(b, "error", err, nil)
	defer log.Close()
	address := func(hot int64, hotShare float64) common.Address {
		if rand.Float64() >= hotShare {
			hot = 3_000_000
		}
		return common.BigToAddress(big.NewInt(rand.Int64N(hot)))
	}
	template := Alice.Pay(0, func(tx *types.DynamicFeeTx) { tx.Data = make([]byte, 100) })
	for number := promise.BlockNumber(1); number <= blocks; number++ {
		for i := range promise.Position(runs) {
			run := blockstore.Run{Start: protocol.Cursor{Block: number, Next: i * legsInRun}}
			for range legsInRun {
				raw := bytes.Replace(template, Carol[:], address(500, 0.6).Bytes(), 1)
				hash := common.BigToHash(big.NewInt(rand.Int64()))
				run.Legs = append(run.Legs, blockstore.Leg{Hash: hash, From: address(1000, 0.3), Raw: raw})
			}
			Want(b, "error", log.Append(run.AppendTo(nil)), nil)
		}
		Want(b, "error", log.Append(blockstore.EncodeSeal(&protocol.Header{Number: number}, runs*legsInRun)), nil)
	}
	a := &api{rules: &g.Chains[0], history: historyOf(b, log, g)}
	read := func() {
		account := address(1000, 0.3)
		for number := promise.BlockNumber(blocks); number > 0; number-- {
			_, err := a.changeInBlock(b.Context(), account, number)
			Want(b, "error", err, nil)
		}
	}
	heapMiB := func() float64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return float64(stats.HeapAlloc) / (1 << 20)
	}
	_, err = a.history.Block(blocks)
	Want(b, "error", err, nil)
	before, began := heapMiB(), time.Now()
	read()
	first := time.Since(began)
	grown := heapMiB() - before
	for b.Loop() {
		read()
	}
	b.ReportMetric(first.Seconds(), "s/first")
	b.ReportMetric(grown, "MiB")
}

func TestPastBalancesAndImportsCountOnlyThePaymentsUpToTheirBlock(t *testing.T) {
	const blocks = 16 // The chain keeps only half of them in memory.
	operator, dave := common.Address{0x0e}, common.Address{0xda}
	r := machinetest.NewRig(t)
	r.Genesis.Operator, r.Genesis.Chains[0].FeeRecipient, r.Due = operator, Alice.Address, new(protocol.DuePayments)
	r.Resume(machine.NewState(r.Genesis, 0))
	s := serve(t, r)
	for number := promise.BlockNumber(1); number <= blocks; number++ {
		s.OrderPayout(number, operator, uint256.NewInt(1))
		s.Legs(number, 0, Bob.Pay(uint64(number-1)))
		s.seal()
		s.SettlementStatus(number, number)
	}
	for number := range uint64(blocks + 1) {
		balance := new(uint256.Int).AddUint64(s.Genesis.InitialBalance, number*(1+Fee/2))
		Want(t, "a past balance", call[string](s, "eth_getBalance", operator, hexutil.Uint64(number)), balance.Hex())
	}

	s.OrderPayout(blocks+1, dave, uint256.NewInt(1))
	s.Rig.Seal()
	s.Deliver("a", &protocol.WantAccounts{Block: blocks})
	_, answers := Drain[protocol.Accounts](s.Rig)
	table, err := accounts.Load(bufio.NewReader(bytes.NewReader(answers[0].Chunk)), s.Genesis.Funding())
	Want(t, "error", err, nil)
	Want(t, "the block of the import", answers[0].AsOf, blocks)
	Want(t, "the imported accounts", table.Digest(), s.State.Block(blocks).Header.StateDigest)
	Want(t, "their number", answers[0].Total, uint64(table.Rows()))
}
