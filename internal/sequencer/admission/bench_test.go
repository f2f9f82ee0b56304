package admission

import (
	"encoding/binary"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/checkpoint"
	"github.com/keelhaul/keelhaul/internal/platform/heap"
	"github.com/keelhaul/keelhaul/promise"
)

// BenchmarkReplay applies b.N requests of 40,000 a second from 3 million accounts, as a restarted replica does.
// The cost is in cache misses, so it needs a full book: -benchtime 3000000x.
func BenchmarkReplay(b *testing.B) {
	g := genesis.Default(time.Unix(1000, 0))
	for i := range g.Chains {
		g.Chains[i].GasLimit = 1e10
	}
	heap.Configure(heap.Settings{GarbageBytes: 128 << 20, HugePageBytes: 8 << 30}) // as a sequencer does
	log := steadyLog(g, b.N)
	runtime.GC()
	book := New(g)
	b.ResetTimer()
	for i, data := range log {
		entry, err := DecodeEntry(data)
		if err != nil {
			b.Fatal(err)
		}
		book.Apply(checkpoint.EntryID{Index: uint64(i + 1), Term: 1}, entry, func(decisions *Decisions) {
			if reason := decisions.List[0].Refusal; reason != refusal.None {
				b.Fatal(reason)
			}
		})
	}
}

// steadyLog returns one entry for each millisecond of steady traffic, in which every leg is included.
func steadyLog(g *genesis.Genesis, requests int) (log [][]byte) {
	const perMs, accounts = 40, 3_000_000
	random := rand.New(rand.NewPCG(1, 2))
	nonces := make([]uint64, accounts*len(g.Chains))
	counts := map[[2]uint64]uint32{}
	account := func(hot float64) (int, common.Address) {
		n := random.IntN(accounts)
		if random.Float64() < hot {
			n = random.IntN(1 + random.IntN(1000))
		}
		return n, common.BytesToAddress(binary.BigEndian.AppendUint64(nil, uint64(n)))
	}
	data, signature := make([]byte, 340), common.MaxHash
	for ms := range uint64(requests+perMs-1) / perMs {
		open := ms/2000 + 2
		entry := Entry{ElapsedMs: 1, Windows: make([]BlockWindow, len(g.Chains)), Frames: make([][]byte, 2)}
		if ms%1000 == 0 {
			entry.Settlement = &SettlementStatus{
				Height:   ms/1000 + 1,
				Escrow:   g.Escrow,
				Recorded: promise.Sequence(ms * perMs),
				Chains:   make([]ChainFinality, len(g.Chains)),
			}
		}
		for i := range g.Chains {
			entry.Windows[i] = BlockWindow{First: promise.BlockNumber(open), SealHeight: open * 2}
			if entry.Settlement != nil {
				final := (ms+3000-uint64(i%2)*1000)/2000 - 1
				entry.Settlement.Chains[i].Final = promise.BlockNumber(final)
				if count := promise.Position(counts[[2]uint64{uint64(i), final}]); count > 0 {
					entry.Settlement.Chains[i].Inclusions = []protocol.Inclusion{{
						Block: promise.BlockNumber(final),
						End:   count,
					}}
				}
			}
		}
		for i := range perMs {
			request := protocol.Request{MaxBlocksAhead: 3, TakesLess: true, MayWait: true, Client: 1 << 31, Connection: 1000}
			chain := random.IntN(len(g.Chains))
			sender, from := account(0.3)
			for more := true; more; {
				_, to := account(0.6)
				nonce := &nonces[sender*len(g.Chains)+chain]
				fields, _ := rlp.EncodeToBytes([]any{
					g.Chains[chain].ChainID, *nonce, uint(1e9), uint(1e9), uint(1e5), to, uint(1), data, []any{},
					uint(1), signature, signature,
				})
				tx := ethtx.Tx{Raw: append([]byte{2}, fields...), From: from}
				binary.BigEndian.PutUint64(tx.Hash[:], random.Uint64())
				request.Txs = append(request.Txs, tx)
				*nonce++
				counts[[2]uint64{uint64(chain), open}]++
				more = random.Float64() < 0.23 && len(request.Txs) < 3
				chain = (chain + 1) % len(g.Chains)
			}
			entry.Frames[2*i/perMs] = protocol.AppendRequest(entry.Frames[2*i/perMs], &request)
		}
		log = append(log, entry.Encode())
	}
	return log
}
