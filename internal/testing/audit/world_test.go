package audit

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/testing/history"
	"github.com/keelhaul/keelhaul/internal/testing/workload"
	"github.com/keelhaul/keelhaul/promise"
)

const (
	second    = history.Time(1e6)
	senders   = 50
	promised  = 1500 // ten a second: long enough for the audit to forget its early parts
	lastBlock = promised/20 + 2
	penalty   = 1000
	gasLimit  = 1_000_000
	// The second leg of this promise misses its block, and is paid for.
	unlucky = 500
)

// A world is an honest run, built in three steps, after each of which a test may tamper with it. Promise i is
// asked for at i/10 s, has sequence 2i+1 and a leg on chain 0, and every fourth has one on chain 1 too. The even
// sequence numbers are another client's. Block n seals at 2n s, and is final in settlement block 2n+1.
type world struct {
	history.Run
	promises                  []*history.Request
	refused, duplicate, noise *history.Request
	dropped                   map[common.Hash]bool
	hidden                    map[int]bool // promises whose answer never reached the client

	blocks     [2][]*history.Block // by number
	settlement []*history.Settlement
	sightings  []*history.Observation
	collateral []*history.Collateral
	balances   []*history.Balance
}

func hashOf(parts ...any) common.Hash { return crypto.Keccak256Hash(fmt.Appendln(nil, parts...)) }

func (w *world) promise() {
	g := genesis.Default(time.UnixMilli(1e12))
	g.Chains = g.Chains[:2]
	g.Chains[0].GasLimit, g.Chains[1].GasLimit = gasLimit, gasLimit
	w.Run = history.Run{Genesis: g, StartMs: g.TimeMs, Workload: &workload.Workload{Accounts: senders}}
	w.dropped, w.hidden = map[common.Hash]bool{hashOf(unlucky, 1): true}, map[int]bool{300: true}
	var nonces [senders][2]uint32
	for i := range promised {
		sender, block := uint32(i%senders), promise.BlockNumber(i/20+2)
		r := &history.Request{Sender: sender, Scheduled: history.Time(i) * second / 10, Latency: 5000, Attempts: 1, Outcome: history.Promised}
		r.Receipt = &history.Receipt{
			Sequence: promise.Sequence(2*i + 1), Epoch: promise.Epoch(1 + i/700), Deadline: uint64(2*block + 30), Penalty: uint256.Int{penalty}, Beneficiary: common.Address{byte(sender), 1},
		}
		for chain, every := range []int{1, 4} {
			if i%every != 0 {
				continue
			}
			leg := history.Leg{
				Chain: uint8(chain), Nonce: nonces[sender][chain], Gas: 30_000, Bytes: 200, Recipient: sender,
				Hash: hashOf(i, chain), Block: block, Position: promise.Position(i % 20 / every),
			}
			if r.Legs = append(r.Legs, leg); !w.dropped[leg.Hash] {
				nonces[sender][chain]++
			}
		}
		w.promises = append(w.promises, r)
	}
	w.refused = &history.Request{Scheduled: 20 * second, Attempts: 1, Outcome: history.Refused, Refusal: refusal.BlockFull, Legs: []history.Leg{{Hash: hashOf("refused")}}}
	w.noise = &history.Request{Kind: workload.Invalid, Scheduled: 20 * second, Attempts: 1, Outcome: history.Refused, Refusal: refusal.Malformed, Legs: []history.Leg{{Hash: hashOf("noise")}}}
	w.duplicate = new(*w.promises[100])
	w.duplicate.Kind, w.duplicate.Legs, w.duplicate.Receipt = workload.Duplicate, slices.Clone(w.duplicate.Legs), new(*w.duplicate.Receipt)
	w.duplicate.Scheduled, w.duplicate.Latency = w.duplicate.Scheduled+history.TimeOf(history.MaxEcho), 9*second
}

func (w *world) seal() {
	for chain := range w.blocks {
		for number := range promise.BlockNumber(lastBlock + 1) {
			block := new(history.Block)
			block.Header.ChainID, block.Header.Number = w.Genesis.Chains[chain].ChainID, number
			w.blocks[chain] = append(w.blocks[chain], block)
		}
	}
	for _, r := range w.promises {
		for _, leg := range r.Legs {
			block := w.blocks[leg.Chain][leg.Block]
			block.Hashes = append(block.Hashes, make([]common.Hash, max(0, int(leg.Position)+1-len(block.Hashes)))...)
			if !w.dropped[leg.Hash] {
				block.Hashes[leg.Position] = leg.Hash
				block.Header.GasUsed += uint64(leg.Gas)
			}
		}
	}
}

func (w *world) settle() {
	for height := range uint64(2*lastBlock + 40) {
		w.settlement = append(w.settlement, &history.Settlement{
			Height: height, Hash: hashOf(height), ParentHash: hashOf(height - 1), Digest: hashOf("digest", height), TimeMs: uint64(w.StartMs) + 1000*height,
		})
	}
	for chain, blocks := range w.blocks {
		var parent common.Hash
		for number, block := range blocks {
			block.Header.ParentHash, block.Header.TxRoot = cmp.Or(block.Header.ParentHash, parent), protocol.TxRoot(block.Hashes)
			block.Hash = block.Header.Hash()
			parent = block.Hash
			at := w.settlement[2*number+1]
			at.Final = append(at.Final, history.Final{Chain: uint8(chain), Number: promise.BlockNumber(number), Hash: block.Hash})
		}
	}
	paid := make([]uint64, senders)
	for _, r := range w.promises {
		w.rule(r, paid)
	}
	escrow := uint64(1e9)
	w.collateral = append(w.collateral, &history.Collateral{Escrow: uint256.Int{escrow}})
	for sender, amount := range paid {
		w.balances = append(w.balances, &history.Balance{Address: common.Address{byte(sender), 1}, Paid: uint256.Int{amount}})
		escrow -= amount
	}
	w.collateral = append(w.collateral, &history.Collateral{Height: 2*lastBlock + 1, Escrow: uint256.Int{escrow}})
	w.sightings = append(w.sightings,
		&history.Observation{Subject: history.OracleDigest, Number: 9, Hash: w.settlement[9].Digest},
		&history.Observation{Subject: history.FinalBlock, Number: 9, Hash: w.blocks[0][9].Hash})
}

func (w *world) rule(r *history.Request, paid []uint64) {
	verdict := history.Broken{Sequence: r.Receipt.Sequence, PromiseHash: r.PromiseHash(w.Genesis), Beneficiary: r.Receipt.Beneficiary, Paid: r.Receipt.Penalty}
	for i, leg := range r.Legs {
		if w.blocks[leg.Chain][leg.Block].Hashes[leg.Position] != leg.Hash {
			verdict.MissedLegs = append(verdict.MissedLegs, uint64(i))
		}
	}
	at := w.judgedIn(r)
	if verdict.MissedLegs == nil {
		at.Honored = append(at.Honored, history.Range{First: verdict.Sequence, Count: 2})
		return
	}
	at.Broken = append(at.Broken, verdict)
	at.Lookups = append(at.Lookups, history.Lookup{Sequence: verdict.Sequence, Status: "broken", Paid: verdict.Paid, MissedLegs: verdict.MissedLegs, Height: at.Height})
	paid[r.Sender] += penalty
}

func (w *world) judgedIn(r *history.Request) *history.Settlement {
	return w.settlement[2*r.Legs[0].Block+1]
}

// unjudge takes the verdict on an honored promise out of the record, and returns it.
func (w *world) unjudge(i int) history.Range {
	at, verdict := w.judgedIn(w.promises[i]), history.Range{First: w.promises[i].Receipt.Sequence, Count: 2}
	at.Honored = slices.DeleteFunc(at.Honored, func(r history.Range) bool { return r == verdict })
	return verdict
}

// payment returns the verdict on the unlucky promise, and forgets its lookup.
func (w *world) payment() *history.Broken {
	at := w.judgedIn(w.promises[unlucky])
	at.Lookups = nil
	return &at.Broken[0]
}

// stall holds back the answers to the promises from that one on, for a while.
func (w *world) stall(from int, length history.Time) {
	until := w.promises[from].Scheduled + length
	for _, r := range w.promises[from:] {
		r.Latency += until.Since(r.Scheduled)
	}
}

func (w *world) history() *history.History {
	requests := []*history.Request{w.refused, w.duplicate, w.noise}
	for i, r := range w.promises {
		if w.hidden[i] {
			r = &history.Request{Sender: r.Sender, Scheduled: r.Scheduled, Latency: history.TimeOf(history.Timeout), Legs: r.Legs}
		}
		requests = append(requests, r)
	}
	slices.SortStableFunc(requests, func(a, b *history.Request) int { return cmp.Compare(a.Done(), b.Done()) })
	h := &history.History{
		Run: w.Run, Requests: slices.Values(requests), Settlement: slices.Values(w.settlement),
		Sightings: slices.Values(w.sightings), Collateral: slices.Values(w.collateral), Balances: slices.Values(w.balances),
	}
	for _, blocks := range w.blocks {
		h.Blocks = append(h.Blocks, slices.Values(blocks))
	}
	return h
}
