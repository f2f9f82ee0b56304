package chain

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
	s := serve(t, newReadyRig(t))
	addresses := []common.Address{alice.address, bob.address, carol, {9}}
	random := rand.New(rand.NewPCG(1, 2))
	nonces := map[common.Address]uint64{}
	var after [blocks + 1][]accounts.Account
	for number := promise.BlockNumber(1); number <= blocks; number++ {
		// Most blocks are empty. In the others, addresses fall on both sides of maxPositionsOfAddress.
		for position := range promise.Position([]int{0, 0, 0, 0, 0, 3, 0, 20}[number%8]) {
			sender := []wallet{alice, bob}[random.IntN(2)]
			var raw []byte // Position 1 is void.
			if position != 1 {
				raw = sender.pay(nonces[sender.address], func(tx *types.DynamicFeeTx) {
					tx.To, tx.Value = &addresses[random.IntN(3)], big.NewInt(random.Int64N(1e18))
				})
				nonces[sender.address]++
			}
			s.legs(number, position, raw)
		}
		for _, address := range addresses {
			after[number] = append(after[number], s.state.accounts.Get(address))
		}
		s.seal()
		s.settlementStatus(number, number)
	}
	check := func() {
		t.Helper()
		for number := hexutil.Uint64(blocks - accountDepth); number <= blocks; number++ {
			for i, address := range addresses {
				account := after[number][i]
				want(t, "the balance at "+number.String(), call[string](s, "eth_getBalance", address, number), account.Balance.Hex())
				nonce := call[hexutil.Uint64](s, "eth_getTransactionCount", address, number)
				want(t, "the nonce at "+number.String(), uint64(nonce), account.Nonce)
			}
		}
		s.wantRefusal(refusal.Pruned, "eth_getBalance", carol, hexutil.Uint64(blocks-accountDepth-1))
	}
	check()

	var checkpoint bytes.Buffer
	want(t, "error", s.state.Checkpoint(s.Next()).Write(&checkpoint), nil)
	restarted, err := s.restore(checkpoint.Bytes())
	want(t, "error", err, nil)
	want(t, "the blocks in memory", len(restarted.sealed), 1)
	restarted.shown = blocks
	s.Chain.state = restarted
	s.api.addressIndexes.indexes = nil
	check()
}

func TestAddressIndexesAreBoundedAndAFailureIsNotKept(t *testing.T) {
	var cache addressIndexCache
	_, err := cache.of(t.Context(), 0, func() (*addressIndex, error) { return nil, refusal.Pruned })
	want(t, "error", err, error(refusal.Pruned))
	for number := range promise.BlockNumber(3 * accountDepth) {
		_, err := cache.of(t.Context(), number, func() (*addressIndex, error) { return new(addressIndex), nil })
		want(t, "error", err, nil)
	}
	want(t, "the indexes kept", len(cache.indexes), accountDepth)
}

// BenchmarkAnAccount128BlocksBack reads from the busiest chain of workloads/steady.json, which has 31,200 legs in a block.
// Of those, 30% have one of 1,000 senders, and 60% one of 500 recipients. It writes about 1 GB.
func BenchmarkAnAccount128BlocksBack(b *testing.B) {
	const blocks, runs, legsInRun = 128, 1950, 16
	g := genesis.Default(genesisTime)
	log, err := disk.Open(b.TempDir(), disk.Options{})
	want(b, "error", err, nil)
	defer log.Close()
	address := func(hot int64, hotShare float64) common.Address {
		if rand.Float64() >= hotShare {
			hot = 3_000_000
		}
		return common.BigToAddress(big.NewInt(rand.Int64N(hot)))
	}
	template := alice.pay(0, func(tx *types.DynamicFeeTx) { tx.Data = make([]byte, 100) })
	for number := promise.BlockNumber(1); number <= blocks; number++ {
		for i := range promise.Position(runs) {
			run := blockstore.Run{Start: protocol.Cursor{Block: number, Next: i * legsInRun}}
			for range legsInRun {
				raw := bytes.Replace(template, carol[:], address(500, 0.6).Bytes(), 1)
				hash := common.BigToHash(big.NewInt(rand.Int64()))
				run.Legs = append(run.Legs, blockstore.Leg{Hash: hash, From: address(1000, 0.3), Raw: raw})
			}
			want(b, "error", log.Append(run.AppendTo(nil)), nil)
		}
		want(b, "error", log.Append(blockstore.EncodeSeal(&protocol.Header{Number: number}, runs*legsInRun)), nil)
	}
	a := &api{rules: &g.Chains[0], history: historyOf(b, log, g)}
	read := func() {
		account := address(1000, 0.3)
		for number := promise.BlockNumber(blocks); number > 0; number-- {
			_, err := a.changeInBlock(b.Context(), account, number)
			want(b, "error", err, nil)
		}
	}
	heapMiB := func() float64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return float64(stats.HeapAlloc) / (1 << 20)
	}
	_, err = a.history.block(blocks)
	want(b, "error", err, nil)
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
