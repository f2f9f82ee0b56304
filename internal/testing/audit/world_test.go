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
	promised  = 1500 // at ten a second, the run is long enough for the audit to forget its early parts
	lastBlock = promised/20 + 2
	penalty   = 1000
	gasLimit  = 1_000_000
	// brokenIndex is the promise whose second leg misses its block. That promise is paid.
	brokenIndex = 500
)

// A world is an honest run that is built in three steps: promise, seal and settle. A test may tamper with the world
// after each step.
//
// Promise i is requested at i/10 s, and has sequence number 2i+1 and a leg on chain 0. Every fourth promise has a leg
// on chain 1 too. The even sequence numbers belong to another client. Block n seals at 2n s, and becomes final in
// settlement block 2n+1.
type world struct {
	history.Run
	promises                  []*history.Request
	refused, duplicate, noise *history.Request
	dropped                   map[common.Hash]bool
	hidden                    map[int]bool // promises whose answer never reached the client

	blocks       [2][]*history.Block // by number
	settlement   []*history.Settlement
	observations []*history.Observation
	collateral   []*history.Collateral
	balances     []*history.Balance
}

// hashOf returns a stand-in hash that is derived from the printed parts.
func hashOf(parts ...any) common.Hash { return crypto.Keccak256Hash(fmt.Appendln(nil, parts...)) }

// promise creates the requests and their receipts.
func (w *world) promise() {
	g := genesis.Default(time.UnixMilli(1e12))
	g.Chains = g.Chains[:2]
	g.Chains[0].GasLimit = gasLimit
	g.Chains[1].GasLimit = gasLimit
	w.Run = history.Run{Genesis: g, StartMs: g.TimeMs, Workload: &workload.Workload{Accounts: senders}}
	w.dropped = map[common.Hash]bool{hashOf(brokenIndex, 1): true}
	w.hidden = map[int]bool{300: true}
	var nonces [senders][2]uint32
	for i := range promised {
		sender := uint32(i % senders)
		block := promise.BlockNumber(i/20 + 2)
		r := &history.Request{
			Sender:    sender,
			Scheduled: history.Time(i) * second / 10,
			Latency:   5000,
			Attempts:  1,
			Outcome:   history.Promised,
		}
		r.Receipt = &history.Receipt{
			Sequence:    promise.Sequence(2*i + 1),
			Epoch:       promise.Epoch(1 + i/700),
			Deadline:    uint64(2*block + 30),
			Penalty:     uint256.Int{penalty},
			Beneficiary: common.Address{byte(sender), 1},
		}
		for chain, every := range []int{1, 4} {
			if i%every != 0 {
				continue
			}
			leg := history.Leg{
				Chain: uint8(chain), Nonce: nonces[sender][chain], Gas: 30_000, Bytes: 200, Recipient: sender,
				Hash: hashOf(i, chain), Block: block, Position: promise.Position(i % 20 / every),
			}
			r.Legs = append(r.Legs, leg)
			if !w.dropped[leg.Hash] {
				nonces[sender][chain]++
			}
		}
		w.promises = append(w.promises, r)
	}
	w.refused = &history.Request{
		Scheduled: 20 * second,
		Attempts:  1,
		Outcome:   history.Refused,
		Refusal:   refusal.BlockFull,
		Legs:      []history.Leg{{Hash: hashOf("refused")}},
	}
	w.noise = &history.Request{
		Kind:      workload.Invalid,
		Scheduled: 20 * second,
		Attempts:  1,
		Outcome:   history.Refused,
		Refusal:   refusal.Malformed,
		Legs:      []history.Leg{{Hash: hashOf("noise")}},
	}
	w.duplicate = new(*w.promises[100])
	w.duplicate.Kind = workload.Duplicate
	w.duplicate.Legs = slices.Clone(w.duplicate.Legs)
	w.duplicate.Receipt = new(*w.duplicate.Receipt)
	w.duplicate.Scheduled = w.duplicate.Scheduled + history.TimeOf(history.MaxEcho)
	w.duplicate.Latency = 9 * second
}

// seal builds the chains' blocks from the promised legs that were not dropped.
func (w *world) seal() {
	for chain := range w.blocks {
		for number := range promise.BlockNumber(lastBlock + 1) {
			block := new(history.Block)
			block.Header.ChainID = w.Genesis.Chains[chain].ChainID
			block.Header.Number = number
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

// settle builds the settlement blocks, the verdicts and the balances.
func (w *world) settle() {
	for height := range uint64(2*lastBlock + 40) {
		w.settlement = append(w.settlement, &history.Settlement{
			Height:     height,
			Hash:       hashOf(height),
			ParentHash: hashOf(height - 1),
			Digest:     hashOf("digest", height),
			TimeMs:     uint64(w.StartMs) + 1000*height,
		})
	}
	for chain, blocks := range w.blocks {
		var parent common.Hash
		for number, block := range blocks {
			block.Header.ParentHash = cmp.Or(block.Header.ParentHash, parent)
			block.Header.TxRoot = protocol.TxRoot(block.Hashes)
			block.Hash = block.Header.Hash(w.Genesis)
			parent = block.Hash
			at := w.settlement[2*number+1]
			at.Final = append(at.Final, history.Final{
				Chain:  uint8(chain),
				Number: promise.BlockNumber(number),
				Hash:   block.Hash,
			})
		}
	}
	paid := make([]uint64, senders)
	for _, r := range w.promises {
		w.addVerdict(r, paid)
	}
	escrow := uint64(1e9)
	w.collateral = append(w.collateral, &history.Collateral{Escrow: uint256.Int{escrow}})
	for sender, amount := range paid {
		w.balances = append(w.balances, &history.Balance{
			Address: common.Address{byte(sender), 1},
			Paid:    uint256.Int{amount},
		})
		escrow -= amount
	}
	w.collateral = append(w.collateral, &history.Collateral{Height: 2*lastBlock + 1, Escrow: uint256.Int{escrow}})
	w.observations = append(w.observations,
		&history.Observation{Subject: history.OracleDigest, Number: 9, Hash: w.settlement[9].Digest},
		&history.Observation{Subject: history.FinalBlock, Number: 9, Hash: w.blocks[0][9].Hash})
}

// addVerdict adds a request's verdict to the settlement block that judges it. If a leg is not at its promised position,
// the verdict is broken, and addVerdict adds the penalty to the sender's element of paid.
func (w *world) addVerdict(r *history.Request, paid []uint64) {
	verdict := history.Broken{
		Sequence:    r.Receipt.Sequence,
		PromiseHash: r.PromiseHash(w.Genesis),
		Beneficiary: r.Receipt.Beneficiary,
		Paid:        r.Receipt.Penalty,
	}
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
	at.Lookups = append(at.Lookups, history.Lookup{
		Sequence:   verdict.Sequence,
		Status:     "broken",
		Paid:       verdict.Paid,
		MissedLegs: verdict.MissedLegs,
		Height:     at.Height,
	})
	paid[r.Sender] += penalty
}

// judgedIn returns the settlement block that holds a request's verdict.
func (w *world) judgedIn(r *history.Request) *history.Settlement {
	return w.settlement[2*r.Legs[0].Block+1]
}

// removeVerdict takes the verdict on honored promise i out of the record, and returns the verdict.
func (w *world) removeVerdict(i int) history.Range {
	at := w.judgedIn(w.promises[i])
	verdict := history.Range{First: w.promises[i].Receipt.Sequence, Count: 2}
	at.Honored = slices.DeleteFunc(at.Honored, func(r history.Range) bool { return r == verdict })
	return verdict
}

// payment returns the verdict on the broken promise. It removes that promise's lookup, so that a change to the verdict
// does not also make the oracles disagree.
func (w *world) payment() *history.Broken {
	at := w.judgedIn(w.promises[brokenIndex])
	at.Lookups = nil
	return &at.Broken[0]
}

// stall delays the answers to promise from, and to later promises, until length after that promise was requested.
func (w *world) stall(from int, length history.Time) {
	until := w.promises[from].Scheduled + length
	for _, r := range w.promises[from:] {
		r.Latency += until.Since(r.Scheduled)
	}
}

// history returns the world as the bench would have recorded it. A hidden promise appears as a request that timed out.
func (w *world) history() *history.History {
	requests := []*history.Request{w.refused, w.duplicate, w.noise}
	for i, r := range w.promises {
		if w.hidden[i] {
			r = &history.Request{
				Sender:    r.Sender,
				Scheduled: r.Scheduled,
				Latency:   history.TimeOf(history.Timeout),
				Legs:      r.Legs,
			}
		}
		requests = append(requests, r)
	}
	slices.SortStableFunc(requests, func(a, b *history.Request) int { return cmp.Compare(a.Done(), b.Done()) })
	h := &history.History{
		Run: w.Run, Requests: slices.Values(requests), Settlement: slices.Values(w.settlement),
		Observations: slices.Values(w.observations),
		Collateral:   slices.Values(w.collateral),
		Balances:     slices.Values(w.balances),
	}
	for _, blocks := range w.blocks {
		h.Blocks = append(h.Blocks, slices.Values(blocks))
	}
	return h
}
