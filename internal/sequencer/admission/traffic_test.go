package admission

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/promise"
)

// A traffic makes the entries of a busy network, with about the mix of workloads/steady.json. It is the same in each run.
type traffic struct {
	genesis                     *genesis.Genesis
	accounts, perEntry, entryMs int
	isDisorderly                bool // whether there are void legs, queries, and requests that wait for earlier nonces
	isUneven                    bool // whether the first chain gets most legs, and a request seldom overspends

	random   *rand.Rand
	ms       uint64
	sent     uint64
	nonces   []uint32
	promised promise.Sequence
	counts   map[[2]uint64]promise.Position // the legs that were promised, by chain ID and block
}

func newTraffic(accounts, perEntry, entryMs int) *traffic {
	g := genesis.Default(time.Unix(1000, 0))
	g.Escrow = genesis.Ether(4_000_000)
	for i := range g.Chains {
		g.Chains[i].GasLimit = 1e11
	}
	return &traffic{
		genesis: g, accounts: accounts, perEntry: perEntry, entryMs: entryMs, random: rand.New(rand.NewPCG(1, 2)),
		nonces: make([]uint32, accounts*len(g.Chains)), counts: map[[2]uint64]promise.Position{},
	}
}

// next returns the next entry. The decisions of each entry must be passed to note.
func (t *traffic) next() []byte {
	const perFrame = 75
	entry := Entry{Rules: Rules7, ElapsedMs: uint64(t.entryMs), Frames: make([][]byte, (t.perEntry-1)/perFrame+1)}
	open := t.ms/2000 + 2
	for range t.genesis.Chains {
		entry.Windows = append(entry.Windows, BlockWindow{First: promise.BlockNumber(open), SealHeight: open * 2})
	}
	if t.ms%1000 == 0 {
		entry.Settlement = t.status()
	}
	requests := make([]*protocol.Request, t.perEntry)
	for i := range requests {
		requests[i] = t.request()
	}
	if t.isDisorderly {
		slices.Reverse(requests)
	}
	for i, r := range requests {
		r.Origin = protocol.Origin{Run: 1, Number: t.sent + uint64(i)}
		entry.Frames[i/perFrame] = protocol.AppendRequest(entry.Frames[i/perFrame], r)
	}
	t.ms += uint64(t.entryMs)
	return entry.Encode()
}

func (t *traffic) note(decisions *Decisions) {
	var p promise.Promise
	for _, d := range decisions.List {
		if d.Batch != nil {
			t.promised = d.Sequence()
			d.Batch.Promise(int(t.promised-d.Batch.First), &p)
			for _, l := range p.Legs {
				t.counts[[2]uint64{l.ChainID, uint64(l.BlockNumber)}]++
			}
		}
	}
}

func (t *traffic) status() *SettlementStatus {
	status := &SettlementStatus{Height: t.ms/1000 + 1, Escrow: t.genesis.Escrow, Recorded: t.promised}
	for i, c := range t.genesis.Chains {
		final := (t.ms+3000-uint64(i%2)*1000)/2000 - 1
		finality := ChainFinality{Final: promise.BlockNumber(final)}
		if end := t.counts[[2]uint64{c.ChainID, final}]; end > 0 {
			finality.Inclusions = []protocol.Inclusion{{Block: finality.Final, End: end}}
			if t.isDisorderly {
				finality.Inclusions[0].Voids = []promise.Position{end / 3, end / 2}
			}
		}
		status.Chains = append(status.Chains, finality)
	}
	return status
}

func (t *traffic) request() *protocol.Request {
	chains := len(t.genesis.Chains)
	chain := t.random.IntN(chains)
	overspendEvery := uint64(500)
	if t.isUneven {
		chain, overspendEvery = chain*t.random.IntN(2), 300_000
	}
	sender, from := t.account(0.3)
	if t.sent++; t.isDisorderly && t.sent%20 == 1 {
		return &protocol.Request{Kind: protocol.KindBalance, Chain: uint8(chain), Sender: from}
	}
	r := &protocol.Request{
		MaxBlocksAhead: 3, TakesLess: true, MayWait: true, MayWaitForGap: t.isDisorderly, Client: 1 << 31,
	}
	if overspends := t.sent%overspendEvery == 0; overspends {
		r.Txs = append(r.Txs, t.transaction(chain, from, t.nonces[sender*chains+chain], new(uint256.Int).Lsh(t.genesis.InitialBalance, 1)))
		return r
	}
	for len(r.Txs) == 0 || t.random.Float64() < 0.25 && len(r.Txs) < 3 {
		var value uint256.Int
		if t.random.Float64() < 0.5 {
			value.SetOne()
		}
		r.Txs = append(r.Txs, t.transaction(chain, from, t.nonces[sender*chains+chain], &value))
		t.nonces[sender*chains+chain]++
		chain = (chain + 1) % chains
	}
	return r
}

func (t *traffic) account(hotShare float64) (int, common.Address) {
	n := t.random.IntN(t.accounts)
	if t.random.Float64() < hotShare {
		n = t.random.IntN(1 + t.random.IntN(1000))
	}
	return n, addressOf(n)
}

func addressOf(n int) (address common.Address) {
	binary.BigEndian.PutUint64(address[12:], uint64(n))
	return address
}

func (t *traffic) transaction(chain int, from common.Address, nonce uint32, value *uint256.Int) ethtx.Tx {
	_, to := t.account(0.6)
	out := rlp.NewEncoderBuffer(nil)
	defer out.Flush()
	list := out.List()
	for _, field := range [...]uint64{t.genesis.Chains[chain].ChainID, uint64(nonce), gwei, gwei, 100_000} {
		out.WriteUint64(field)
	}
	out.WriteBytes(to[:])
	out.WriteUint256(value)
	out.WriteBytes(make([]byte, 340))
	out.ListEnd(out.List())
	out.WriteUint64(1)
	out.WriteBytes(common.MaxHash[:])
	out.WriteBytes(common.MaxHash[:])
	out.ListEnd(list)
	tx := ethtx.Tx{Raw: out.AppendToBytes([]byte{2}), From: from}
	binary.BigEndian.PutUint64(tx.Hash[:], t.random.Uint64())
	return tx
}
