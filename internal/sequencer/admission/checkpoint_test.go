package admission

import (
	"bufio"
	"bytes"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/core/wire"
	"github.com/keelhaul/keelhaul/internal/platform/checkpoint"
	"github.com/keelhaul/keelhaul/internal/platform/checkpoint/memlog"
	"github.com/keelhaul/keelhaul/internal/testing/fuzztest"
	"github.com/keelhaul/keelhaul/promise"
)

// A history is a random run of a book: requests and their repeats, missed legs, promises that are recorded late, halted
// chains and overrides. The map named given models the retry window.
type history struct {
	*rig
	random *rand.Rand
	sent   []*protocol.Request
	given  map[common.Hash]givenPromise // the newest of each request, since the last override
	nonces [2]map[common.Address]uint64 // by chain, after its final blocks
	halted [2]bool
	// vary, if set, changes each new request before it is encoded.
	vary func([]spend) *protocol.Request
}

// givenPromise is the hash of a promise that a request got, and the book's clock in that promise's batch.
type givenPromise struct {
	hash    common.Hash
	clockMs uint64
}

// newHistory returns a history that draws its events from seed. Its blocks are larger than those of newRig, an account
// may fill half of a block, and the grace period is 8 settlement blocks.
func newHistory(t *testing.T, seed uint64) *history {
	r := newRig(t, func(g *genesis.Genesis) {
		g.Chains[ferrow].GasLimit = 4_000_000
		g.Chains[quay].GasLimit = 500_000
		g.GraceBlocks = 8
		g.AccountGasShareBps, g.RecipientSurcharge = 5000, 1
	})
	return &history{rig: r, random: rand.New(rand.NewPCG(seed, 0)), given: map[common.Hash]givenPromise{}}
}

// oneIn returns true with a probability of 1/n.
func (h *history) oneIn(n int) bool { return h.random.IntN(n) == 0 }

// step applies one random entry, after any import of accounts that is due, and checks the answers against the model.
func (h *history) step() {
	for chain := range h.chains {
		if _, wanted := h.AccountsWanted(chain); wanted {
			h.apply(Entry{AccountsChunk: &AccountsChunk{
				Chain:    uint8(chain),
				First:    true,
				Last:     true,
				Accounts: []byte{0},
			}})
			h.nonces[chain] = nil
		}
	}
	e := Entry{ElapsedMs: h.random.Uint64N(1500), Stale: h.oneIn(30)}
	if h.oneIn(3) {
		e.Settlement = h.nextStatus()
	}
	if h.oneIn(400) {
		e.Override = &Override{
			NextSequence: h.NextSequence + 1<<32,
			Closed:       []promise.BlockNumber{h.windows[ferrow].First + 3, h.windows[quay].First + 3},
		}
		clear(h.given)
	}
	var requests []*protocol.Request
	nonces := map[spend]uint64{}
	for range h.random.IntN(3) {
		var frame []byte
		for range 1 + h.random.IntN(12) {
			requests = append(requests, h.nextRequest(nonces))
			frame = protocol.AppendRequest(frame, requests[len(requests)-1])
		}
		if h.oneIn(10) { // A request that is cut short ends the frame. Its first transaction is whole.
			whole := protocol.AppendRequest(nil, h.request(spend{from: 200}, spend{from: 201}))
			frame = append(frame, whole[:len(whole)-1]...)
			requests = append(requests, nil)
		}
		e.Frames = append(e.Frames, frame)
	}
	for i, d := range h.apply(e) {
		if i < len(requests) && requests[i] != nil {
			h.checkAnswer(requests[i].ID, d)
		}
	}
}

// nextRequest draws a request. One in three repeats an earlier request or asks for its receipt, and the others have one
// to three new legs. nonces counts the nonces that each sender has used in requests that the book has not decided yet.
func (h *history) nextRequest(nonces map[spend]uint64) *protocol.Request {
	if len(h.sent) > 0 && h.oneIn(3) {
		earlier := h.sent[len(h.sent)-1-h.random.IntN(min(len(h.sent), 1<<h.random.IntN(11)))]
		if h.oneIn(3) {
			return &protocol.Request{Kind: protocol.KindReceipt, ID: earlier.ID}
		}
		return earlier
	}
	var spends []spend
	for range 1 + h.random.IntN(3) {
		sender := spend{chain: h.random.IntN(5) / 4, from: byte(h.random.IntN(100))}
		s := sender
		s.nonce = h.chains[s.chain].nextNonce(common.Address{s.from}) + nonces[sender]
		s.to = byte(h.random.IntN(100))
		s.value = uint256.NewInt(h.random.Uint64N(1e16))
		nonces[sender]++
		spends = append(spends, s)
	}
	request := h.request(spends...)
	if h.vary != nil {
		request = h.vary(spends)
	}
	in := wire.Reader{Rest: protocol.AppendRequest(nil, request)}
	withID := &protocol.ReadRequests(&in, make([]protocol.Request, 1))[0]
	h.sent = append(h.sent, withID)
	return withID
}

// nextStatus makes a block final on some chains, and moves their block windows.
func (h *history) nextStatus() *SettlementStatus {
	h.status.Height++
	if h.oneIn(2) {
		h.status.Recorded = max(
			h.status.Recorded, h.NextSequence-1-promise.Sequence(h.random.Uint64N(uint64(min(h.NextSequence, 10)))),
		)
	}
	for i, c := range h.chains {
		h.halted[i] = h.halted[i] != h.oneIn(15)
		window, status := &h.windows[i], &h.status.Chains[i]
		if h.halted[i] || h.oneIn(3) {
			continue
		}
		*window = BlockWindow{
			First:      window.First + 1,
			SealHeight: h.status.Height + 1,
			Healthy:    true,
			HeldAfter:  window.First - 3,
			Due:        window.First - 3,
		}
		if h.oneIn(10) { // The chain has acknowledged nothing of a block that is due.
			window.Due++
		}
		status.Final, status.Inclusions = window.HeldAfter, nil
		if block := c.block(status.Final); block != nil {
			status.Inclusions = []protocol.Inclusion{h.execute(i, block)}
		}
	}
	return &h.status
}

// execute executes a block as a chain does. Some legs may miss, and then so do the later ones of their senders.
func (h *history) execute(chain int, b *block) protocol.Inclusion {
	if h.nonces[chain] == nil {
		h.nonces[chain] = map[common.Address]uint64{}
	}
	inclusion := protocol.Inclusion{Block: b.Number, End: b.legs.count}
	faulty := h.oneIn(4)
	if faulty {
		inclusion.End = promise.Position(1 + h.random.Uint32N(uint32(inclusion.End)))
	}
	for position := range inclusion.End {
		l := b.legs.at(position)
		var tx ethtx.Tx
		if err := tx.Parse(l.raw); err != nil {
			h.Fatal(err)
		}
		missed := tx.Nonce != h.nonces[chain][l.from] || (faulty && h.oneIn(10))
		if missed {
			inclusion.Voids = append(inclusion.Voids, position)
		} else {
			h.nonces[chain][l.from]++
		}
	}
	return inclusion
}

// checkAnswer checks that a promise belongs to its request and is not below the fence, and that a request that is
// repeated within the retry window gets its earlier promise.
func (h *history) checkAnswer(id common.Hash, d Decision) {
	h.Helper()
	earlier, known := h.given[id]
	var hash common.Hash
	if d.Batch != nil {
		p := promiseOf(d)
		hash = p.Hash()
		if p.RequestID != id || p.Sequence < h.Fence {
			h.Fatalf("request %s got %+v, and the fence is %d", id, p, h.Fence)
		}
	}
	if known && h.ClockMs < earlier.clockMs+retryWindowMs && hash != earlier.hash {
		h.Fatalf("after %d ms, request %s got %+v in place of its promise", h.ClockMs-earlier.clockMs, id, d)
	}
	if d.Batch != nil {
		h.given[id] = givenPromise{hash, d.Batch.clockMs}
	}
}

// allLegs reads all of a chain's legs in messages of about maxBytes, and joins the messages of each block.
func (r *rig) allLegs(chain, maxBytes int) (blocks []protocol.Legs) {
	var after protocol.Cursor
	for m := r.Legs(chain, after, maxBytes); m != nil; m = r.Legs(chain, after, maxBytes) {
		if m.First == 0 {
			blocks = append(blocks, protocol.Legs{Block: m.Block})
		}
		joined := &blocks[len(blocks)-1]
		if joined.Block != m.Block || int(m.First) != len(joined.Txs) {
			r.Fatalf("the legs from position %d of block %d leave a gap", m.First, m.Block)
		}
		joined.Txs = append(joined.Txs, m.Txs...)
		joined.Sequence = m.Sequence
		after = protocol.Cursor{Block: m.Block, Next: promise.Position(len(joined.Txs))}
	}
	return blocks
}

// expectSame compares two books, and what the other nodes can read from them.
func (r *rig) expectSame(other *rig) {
	r.Helper()
	if r.Fingerprint() != other.Fingerprint() {
		r.Fatalf("the books differ after entry %d", r.last().Index)
	}
	read := func(r *rig, maxBytes int) (all []any) {
		for chain := range r.chains {
			legs, size := r.Backlog(chain, protocol.Cursor{})
			all = append(
				all, r.allLegs(chain, maxBytes), legs, size, r.CommitCursor(chain), r.Slot(chain, &r.windows[chain]),
				r.BudgetUse(chain),
			)
		}
		return append(all, r.Statements(r.Recorded+1, 1<<30), r.Outstanding(0), r.Busy())
	}
	if got, want := read(other, 300), read(r, 1<<30); !reflect.DeepEqual(got, want) {
		r.Fatalf("after entry %d the other book reads\n%v; want\n%v", r.last().Index, got, want)
	}
}

// follow decides the leader's entries that this rig lacks. Unlike the leader, it leaves each entry's cleanup for later.
func (r *rig) follow(leader *rig) {
	for r.windows = leader.windows; len(r.log) < len(leader.log); {
		r.log = append(r.log, leader.log[len(r.log)])
		r.Decide(r.last(), r.decode(r.last().Index), func(*Decisions) {})
	}
}

// fetch replaces the rig's checkpoints with a peer's newest, as a replica with an empty disk does.
func (r *rig) fetch(peer *checkpoint.Store) {
	var transfer bytes.Buffer
	if err := peer.Send(&transfer); err != nil {
		r.Fatal(err)
	}
	r.disk = memlog.NewDisk(len(Streams))
	_, err := checkpoint.Receive(bufio.NewReader(&transfer), r.disk.Logs(), r.entry, func(in *checkpoint.Reader) error {
		r.logFirst = in.At.Index + 1
		return nil
	})
	if err != nil {
		r.Fatal(err)
	}
	r.restart()
}

// The book that answers is saved every few entries, and restarted at any time. The other never sees a checkpoint.
func TestARestoredBookIsTheSameBookAndKeepsItsPromises(t *testing.T) {
	var broken, closing, disowned bool // which rare states were restored
	for seed := range uint64(6) {
		h := newHistory(t, seed)
		steady := newRig(t, func(g *genesis.Genesis) { *g = *h.genesis })
		for range 400 {
			h.step()
			steady.follow(h.rig)
			if h.oneIn(3) {
				h.save(h.random.Uint64N(10))
				broken = broken || len(h.broken.list) > 0
				closing = closing || slices.ContainsFunc(h.chains, (*chain).closing)
				disowned = disowned || len(h.batches) > 0 && h.batches[0].First < h.Fence
			}
			switch h.random.IntN(12) {
			case 0, 1:
				h.disk.Crash(h.random)
				h.restart()
			case 2:
				h.fetch(h.store)
			default:
				continue
			}
			steady.expectSame(h.rig)
		}
		steady.expectSame(h.rig)
		h.expectToForget()
	}
	if !broken || !closing || !disowned {
		t.Fatalf(
			"checkpoints had broken requests: %t; a block being closed: %t; disowned promises: %t", broken, closing,
			disowned,
		)
	}
}

// expectToForget lets every deadline and the retry window pass, and checks that no promise is left anywhere.
func (h *history) expectToForget() {
	h.status.Height += 1000
	h.sendStatus()
	h.save(0)
	h.apply(Entry{ElapsedMs: archiveMs})
	for len(h.broken.list) > 0 && h.broken.unsaved == 0 {
		h.apply(Entry{})
	}
	h.save(0)
	for range 2 {
		for id := range h.given {
			if h.ask(&protocol.Request{Kind: protocol.KindReceipt, ID: id}).Batch != nil {
				h.Fatalf("request %s is still known", id)
			}
		}
		a := h.archive
		stream := h.disk.Logs().Streams[statementsStream]
		if len(a.recent)+len(a.stored)+len(a.index.tables)+len(h.broken.byID) > 0 || stream.First() < stream.Next() {
			h.Fatalf(
				"the archive has %d batches, %d runs and %d tables", len(a.recent), len(a.stored), len(a.index.tables),
			)
		}
		h.restart()
	}
}

// TestTheBookGoesOnWhileItIsSavedAndRead runs a saver and a signer concurrently with the book, as in a sequencer. Each
// checkpoint must be the book as it was captured.
func TestTheBookGoesOnWhileItIsSavedAndRead(t *testing.T) {
	h := newHistory(t, 1)
	for range 60 {
		at := h.last()
		want := h.Fingerprint()
		saver := h.Checkpoint()
		known := &Decisions{Archive: h.archive, first: h.Fence, next: h.NextSequence}
		var recent []common.Hash
		for id, given := range h.given {
			if h.ClockMs < given.clockMs+retryWindowMs {
				recent = append(recent, id)
			}
		}
		var concurrent sync.WaitGroup
		concurrent.Go(func() {
			if err := h.store.Save(at, 0, saver); err != nil {
				t.Error(err)
			}
		})
		concurrent.Go(func() {
			for _, id := range recent[:min(len(recent), 50)] {
				sequence, _ := known.FindEarlier(&id, false)
				batch, err := known.Archive.Batch(sequence)
				if err != nil {
					t.Errorf("the promise of %s cannot be read: %v", id, err)
					return
				}
				var p promise.Promise
				batch.Promise(int(sequence-batch.First), &p)
				if p.RequestID != id {
					t.Errorf("request %s found the promise of %s", id, p.RequestID)
				}
			}
		})
		for range 4 {
			h.step()
		}
		concurrent.Wait()
		if restored, err := Restore(h.genesis, h.store.Reader()); err != nil || restored.Fingerprint() != want {
			t.Fatalf("the checkpoint at entry %d is not the book that was captured (%v)", at.Index, err)
		}
	}
}

func TestARequestWhoseLegMissedGetsNoSecondPromiseWithinTheWindow(t *testing.T) {
	r := newRig(t)
	first := r.promised(spend{from: 1})
	r.status.Chains[ferrow].Final = 5
	r.sendStatus()
	r.apply(Entry{ElapsedMs: retryWindowMs - 1})
	r.save(0)
	r.restart()
	if again := r.promised(spend{from: 1}); again.Hash() != first.Hash() {
		t.Fatalf("the request got promise %d as well", again.Sequence)
	}
	r.apply(Entry{ElapsedMs: 1})
	second := r.promised(spend{from: 1})
	if again := r.promised(spend{from: 1}); second.Sequence == first.Sequence || again.Hash() != second.Hash() {
		t.Fatalf("after the window the request got promise %d, and then %d", second.Sequence, again.Sequence)
	}
}

// The log keeps a late entry with its original block windows. A restored book must have the entry's legs in the blocks
// of the new windows, by which the entry was decided.
func TestLegsThatWerePlacedAnewAreRestoredInTheirNewBlock(t *testing.T) {
	r := newRig(t)
	request := r.request(spend{from: 1}, spend{chain: quay, from: 1})
	late := Entry{Windows: r.windows, Frames: [][]byte{protocol.AppendRequest(nil, request)}}
	placing := Entry{
		Windows:    []BlockWindow{{First: 9, SealHeight: 18}, {First: 8, SealHeight: 17}},
		Decided:    r.last().Index,
		PlacesAnew: true,
	}
	for _, e := range []Entry{late, placing} {
		r.log = append(r.log, e.Encode())
		held := r.decode(r.last().Index)
		if held.Decided != e.Decided || held.PlacesAnew != e.PlacesAnew {
			t.Fatalf("the log has %+v; want %+v", held, e)
		}
		held.Windows = placing.Windows
		r.Apply(r.last(), held, func(*Decisions) {})
	}
	before := r.Fingerprint()
	r.save(0)
	r.restart()
	for chain, block := range []promise.BlockNumber{9, 8} {
		want := []protocol.Legs{{Block: block, Txs: [][]byte{request.Txs[chain].Raw}, Sequence: 1}}
		if got := r.allLegs(chain, 1000); !reflect.DeepEqual(got, want) || r.Fingerprint() != before {
			t.Fatalf("chain %d is sent %+v; want %+v, from the same book", chain, got, want)
		}
	}
	p := promiseOf(r.ask(request))
	r.at(p.Legs[0], 9, 0)
	if p.Deadline != 18+r.genesis.GraceBlocks {
		t.Fatalf("the deadline is %d", p.Deadline)
	}
	r.refused(refusal.NonceTooLow, r.request(spend{from: 1}))
}

func TestTheIndexStaysSmallWhenSequenceNumbersJump(t *testing.T) {
	var index requestIndex
	fuzztest.LimitAllocations(t, nil, func() {
		for jump := range uint64(100) {
			batch := &Batch{First: promise.Sequence(jump << 32)}
			batch.add(&promise.Promise{})
			index.addBatch(batch)
		}
	})
}
