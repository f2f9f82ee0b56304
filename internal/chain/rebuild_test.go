package chain

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/rlp"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/node"
	"github.com/keelhaul/keelhaul/internal/testing/knownbug"
	"github.com/keelhaul/keelhaul/promise"
)

// finalBlocks is how many blocks the chain of a diskRig has. Block n holds alice's transfer with nonce n-1.
const finalBlocks = 4

// A diskRig has a chain's data directory, and stands in for the peers from which that disk is rebuilt.
type diskRig struct {
	*rig // the chain as settlement knows it
	dir  string
	// segmentBytes is the size of the files that store writes. At first each has one log record.
	segmentBytes int64

	book   *State   // has the sequencers' accounts
	logged [][]byte // the transactions in each sequencer's log
	// stopsAt has, for each peer that fails, the first block that the peer cannot send.
	stopsAt map[string]promise.BlockNumber
	oldest  promise.BlockNumber // the first block that settlement retains
	// remembered is the first block of which settlement has a fingerprint.
	remembered promise.BlockNumber
	// newMember is optional, and names a member that retains and remembers only the last block.
	newMember string
	// beforeLog is optional. It runs before a sequencer sends its transactions, and may keep it from doing so.
	beforeLog func(ctx context.Context, sequencer string) bool
}

func newDiskRig(t *testing.T) *diskRig {
	r := &diskRig{rig: newReadyRig(t), dir: t.TempDir(), segmentBytes: 1}
	for nonce := range uint64(finalBlocks) {
		r.legs(promise.BlockNumber(nonce+1), 0, alice.pay(nonce))
		r.seal()
	}
	r.book = r.state
	return r
}

// store writes log records to the data directory, and returns the log's files.
func (r *diskRig) store(records ...[]byte) []string {
	log, err := disk.Open(filepath.Join(r.dir, logDir), disk.Options{SegmentBytes: r.segmentBytes})
	want(r.t, "error", err, nil)
	for _, record := range records {
		want(r.t, "error", log.Append(record), nil)
	}
	want(r.t, "error", log.Close(), nil)
	files, _ := disk.List(filepath.Join(r.dir, logDir), ".log")
	return files
}

// storeWithBadBit writes the whole log to one file, and flips a bit at that distance from the start of block 2's legs.
func (r *diskRig) storeWithBadBit(distance int) {
	r.segmentBytes = 1 << 20
	path := r.store(r.records...)[0]
	content, err := os.ReadFile(path)
	want(r.t, "error", err, nil)
	content[bytes.Index(content, r.records[2])+distance] ^= 1
	want(r.t, "error", os.WriteFile(path, content, 0o644), nil)
}

// open opens the data directory for the chain with the given index.
func (r *diskRig) open(chain int) (*diskStore, *State, error) {
	network := &config.Network{Genesis: r.genesis, Topology: config.Topology{Tuning: config.DefaultTuning()}}
	for _, name := range []string{"a", "b", "c"} {
		network.Nodes = append(network.Nodes, config.Node{Name: name, Role: config.Sequencer})
	}
	d, state, err := openStore(&node.Node{Net: network, DataDir: r.dir, Logger: slog.New(slog.DiscardHandler)}, chain)
	if err == nil {
		d.fetch = r.serve
	}
	return d, state, err
}

func (r *diskRig) serve(ctx context.Context, from, name string, argument []byte, read func(*bufio.Reader) error) error {
	var out bytes.Buffer
	stop, fails := r.stopsAt[from]
	switch {
	case name == protocol.RollupBlocks:
		var span struct{ From, To promise.BlockNumber }
		want(r.t, "error", rlp.DecodeBytes(argument, &span), nil)
		if from == r.newMember {
			span.From = finalBlocks
		}
		for number := max(span.From, r.oldest); number <= span.To && (!fails || number != stop); number++ {
			_ = rlp.Encode(&out, r.state.block(number).RollupBlock)
		}
		if fails {
			out.WriteByte(0xff) // The transfer breaks off.
		}
	case fails:
		return errors.New("this node has not caught up")
	case name == protocol.RollupFingerprints:
		var span struct{ From, To promise.BlockNumber }
		want(r.t, "error", rlp.DecodeBytes(argument, &span), nil)
		for number := max(span.From, r.remembered, 1); number <= span.To && from != r.newMember; number++ {
			fingerprint := protocol.Fingerprint(r.state.block(number).hash)
			_ = rlp.Encode(&out, protocol.RollupFingerprint{Number: number, Fingerprint: fingerprint})
		}
	case name == protocol.FinalState:
		out.Write(make([]byte, 8))
		_ = r.book.accounts.Snapshot().Write(&out)
	case r.beforeLog == nil || r.beforeLog(ctx, from):
		_ = rlp.Encode(&out, r.logged)
	}
	return read(bufio.NewReader(&out))
}

// rebuild starts the chain on its disk, lets it try one rebuild, and stops it.
func (r *diskRig) rebuild() error {
	d, state, err := r.open(0)
	want(r.t, "error", err, nil)
	defer d.log.Close()
	_, err = d.rebuild(context.Background(), RebuildTarget{
		Number: finalBlocks, Hash: r.state.head().hash, Known: state.final, Sequence: state.sequence,
		Members: []string{"l1", "l2"}, Sequencers: []string{"b", "c"}, own: state,
	})
	return err
}

// wantTransactions checks that the disk has the transactions of exactly the given blocks.
func (r *diskRig) wantTransactions(blocks ...promise.BlockNumber) {
	r.t.Helper()
	if got := r.blocksWithTransactions(); !slices.Equal(got, blocks) {
		r.t.Fatalf("the disk has the transactions of blocks %v, want %v", got, blocks)
	}
}

// blocksWithTransactions checks that the disk restores to the last final block, and lists the blocks whose transactions
// it has.
func (r *diskRig) blocksWithTransactions() (got []promise.BlockNumber) {
	r.t.Helper()
	d, state, err := r.open(0)
	want(r.t, "error", err, nil)
	defer d.log.Close()
	want(r.t, "restored", !state.needsRebuild && state.head().hash == r.state.head().hash, true)
	for number := promise.BlockNumber(1); number <= finalBlocks; number++ {
		b, err := d.history.block(number)
		if err != nil {
			continue
		}
		want(r.t, "block hash", b.hash, r.state.block(number).hash)
		for tx, err := range (&api{history: d.history}).transactions(b, 0, wholeBlock) {
			if err == nil && tx.From == alice.address && tx.Hash == hashOf(alice.pay(uint64(number-1))) {
				got = append(got, number)
			}
		}
	}
	return got
}

func TestARebuildKeepsAndFetchesEveryTransactionThatStillExists(t *testing.T) {
	for name, c := range map[string]struct {
		prepare func(*diskRig)
		want    []promise.BlockNumber
	}{
		"an old disk, on which block 2 is not sealed": {
			func(r *diskRig) { r.store(r.records[:3]...) }, []promise.BlockNumber{1, 2, 4},
		},
		"an empty disk": {func(*diskRig) {}, []promise.BlockNumber{4}},
		"a disk with another block 2": {func(r *diskRig) {
			other := newReadyRig(r.t)
			other.legs(1, 0, alice.pay(0))
			other.legs(2, 0, alice.pay(1), bob.pay(0))
			other.seal()
			other.seal()
			r.store(other.records...)
		}, []promise.BlockNumber{1, 2, 4}},
		"a disk with damage in block 2": {func(r *diskRig) {
			want(r.t, "error", os.WriteFile(r.store(r.records...)[2], []byte("damage"), 0o644), nil)
		}, []promise.BlockNumber{1, 3, 4}},
		"a file with a bad bit in block 2": {func(r *diskRig) { r.storeWithBadBit(0) }, []promise.BlockNumber{1, 3, 4}},
		"a disk that ends before settlement's oldest block": {func(r *diskRig) {
			r.store(r.records[:2]...)
			d, state, _ := r.open(0)
			state.finalize(1)
			err := d.writeCheckpoint(context.Background(), state.Checkpoint(d.log.Next()), math.Inf(1))
			want(r.t, "error", errors.Join(err, d.log.Close()), nil)
			r.oldest = 4
		}, []promise.BlockNumber{1, 4}},
		"such a disk without a checkpoint, and a new member": {func(r *diskRig) {
			r.store(r.records[:2]...)
			r.oldest, r.newMember = 4, "l1"
		}, []promise.BlockNumber{1, 4}},
	} {
		t.Run(name, func(t *testing.T) {
			r := newDiskRig(t)
			r.logged = [][]byte{bob.pay(9), alice.pay(3)}
			c.prepare(r)
			want(t, "error", r.rebuild(), nil)
			r.wantTransactions(c.want...)
		})
	}
}

// storeLostHistory writes a disk that holds other blocks as final, and returns the log's files.
func (r *diskRig) storeLostHistory(blocks promise.BlockNumber) []string {
	lost := newReadyRig(r.t)
	for nonce := range uint64(blocks) {
		lost.legs(promise.BlockNumber(nonce+1), 0, bob.pay(nonce))
		lost.seal()
	}
	files := r.store(lost.records...)
	d, state, _ := r.open(0)
	state.finalize(blocks)
	err := d.writeCheckpoint(context.Background(), state.Checkpoint(d.log.Next()), math.Inf(1))
	want(r.t, "error", errors.Join(err, d.log.Close()), nil)
	return files
}

func TestARebuildKeepsTheTransactionsOfABlockBeyondOneThatIsLost(t *testing.T) {
	r := &diskRig{rig: newReadyRig(t), dir: t.TempDir(), segmentBytes: 1}
	for nonce := range uint64(4) {
		r.legs(1, promise.Position(nonce), alice.pay(nonce))
	}
	for range finalBlocks {
		r.seal()
	}
	r.book = r.state
	want(t, "error", os.WriteFile(r.store(r.records...)[1], []byte("damage"), 0o644), nil)
	want(t, "error", r.rebuild(), nil)

	d, _, err := r.open(0)
	want(t, "error", err, nil)
	defer d.log.Close()
	b, err := d.history.block(1)
	want(t, "error", err, nil)
	var gas []uint64 // the cumulative gas at each position, in transfers, or 0 if the transaction is pruned
	for position := range promise.Position(4) {
		for tx, err := range (&api{history: d.history}).transactions(b, position, position) {
			if errors.Is(err, refusal.Pruned) {
				gas = append(gas, 0)
			} else if err == nil && tx.Hash == hashOf(alice.pay(uint64(position))) {
				gas = append(gas, tx.cumulativeGas/tx.Gas)
			}
		}
	}
	want(t, "the gas", fmt.Sprint(gas), "[1 0 3 4]")
}

func TestARebuildWithdrawsTheBlocksOfACutLogThatOnlyTheCheckpointCallsFinal(t *testing.T) {
	r := newDiskRig(t)
	r.logged = [][]byte{alice.pay(0)}
	want(t, "error", os.WriteFile(r.storeLostHistory(2)[2], []byte("damage"), 0o644), nil)
	want(t, "error", r.rebuild(), nil)
	r.wantTransactions(1)
}

func TestARebuildRefusesADiskWhoseFinalBlocksAreOfALostHistory(t *testing.T) {
	for _, oldest := range []promise.BlockNumber{1, 2} {
		r := newDiskRig(t)
		r.storeLostHistory(1)
		r.oldest = oldest
		want(t, "refused", errors.Is(r.rebuild(), errOtherHistory), true)
	}
}

func TestARebuildRefusesALostHistoryWhoseBlocksSettlementHasPruned(t *testing.T) {
	r := newDiskRig(t)
	r.storeLostHistory(1)
	r.oldest = finalBlocks
	r.newMember = "l1"
	want(t, "refused", errors.Is(r.rebuild(), errOtherHistory), true)
}

func TestARebuildShowsNoBlockThatNoMemberCanConfirm(t *testing.T) {
	r := newDiskRig(t)
	r.logged = [][]byte{alice.pay(3)}
	r.storeLostHistory(1)
	r.oldest, r.remembered = finalBlocks, finalBlocks
	r.stopsAt = map[string]promise.BlockNumber{"l2": 0}
	want(t, "a rebuild without a majority of the members fails", r.rebuild() != nil, true)
	r.stopsAt = nil
	want(t, "error", r.rebuild(), nil)
	d, _, err := r.open(0)
	want(t, "error", err, nil)
	defer d.log.Close()
	knownbug.Expect(t, 364, func() error {
		if b, err := d.history.block(1); err == nil && b.hash != r.state.block(1).hash {
			return errors.New("the chain shows block 1 of the lost history")
		}
		return nil
	})
}

func TestARebuildKeepsTheFinalBlocksThatNoMemberRemembers(t *testing.T) {
	r := newDiskRig(t)
	r.oldest, r.remembered = finalBlocks, finalBlocks
	files := r.store(r.records...)
	d, state, err := r.open(0)
	want(t, "error", err, nil)
	state.finalize(finalBlocks)
	want(t, "error", d.writeCheckpoint(t.Context(), state.Checkpoint(d.log.Next()), checkpointRate), nil)
	want(t, "error", d.log.Close(), nil)
	for _, file := range files[2:6] { // Nothing is left of blocks 2 and 3.
		want(t, "error", os.WriteFile(file, []byte("damage"), 0o644), nil)
	}
	want(t, "error", r.rebuild(), nil)
	r.wantTransactions(1, 4)
}

func TestAChainThatStartsPostsAgainTheFinalBlocksThatSettlementHasLost(t *testing.T) {
	r := newDiskRig(t)
	r.store(r.records...)
	d, state, err := r.open(0)
	want(t, "error", err, nil)
	defer d.log.Close()
	state.finalize(3)
	started := newRig(t)
	started.state = state
	started.settlementStatusWithHash(1, r.state.block(1).hash, 1)
	_, reposts := drain[Repost](started)
	want(t, "the number of reposts", len(reposts), 1)
	post, err := d.history.postFor(*reposts[0])
	want(t, "error", err, nil)
	want(t, "the post", fmt.Sprint(post.Blocks), fmt.Sprint([]any{r.state.block(2).RollupBlock, r.state.block(3).RollupBlock}))

	reposts[0].Settled.FinalHash[0]++
	want(t, "the error for another history", d.handleRepost(*reposts[0]), errOtherHistory)
}

func TestAChainWithAnIncompleteDiskGoesOnAfterSettlementHasGoneBack(t *testing.T) {
	r := newDiskRig(t)
	r.store(r.records...)
	d, state, err := r.open(0)
	want(t, "error", err, nil)
	defer d.log.Close()
	state.finalize(3)
	state.needsRebuild = true
	started := newRig(t)
	started.state = state
	started.phase = discarded
	started.settlementStatusWithHash(1, r.state.block(1).hash, 1)
	knownbug.Expect(t, 450, func() error {
		if _, reposts := drain[Repost](started); len(reposts) == 0 && started.phase == discarded {
			return errors.New("the chain neither posts its blocks again, nor rebuilds")
		}
		return nil
	})
}

// A backup may have the payments that this disk has lost.
func TestAChainWithAnIncompleteDiskGivesUpNoFinalBlockByItself(t *testing.T) {
	r := newDiskRig(t)
	r.state.finalize(3)
	r.state.needsRebuild, r.phase = true, discarded
	status := protocol.SettlementStatus{Height: 5, Chains: []protocol.ChainFinality{{Final: 1, FinalHash: r.state.block(1).hash}}}
	for range 2 {
		r.now = r.now.Add(tick)
		status.ProvenMs = uint64(r.now.UnixMilli())
		r.deliver("l1", &status)
	}
	want(t, "the chain rebuilds", r.target != nil, false)
}

func TestARunningChainStartsOverOnceSettlementIsProvedToHaveGoneBack(t *testing.T) {
	r := newDiskRig(t)
	older := protocol.SettlementStatus{Height: 5, Chains: []protocol.ChainFinality{{Final: 1, FinalHash: r.state.block(1).hash}}}
	newer := protocol.SettlementStatus{Height: 9, Chains: []protocol.ChainFinality{{Final: 3, FinalHash: r.state.block(3).hash}}}
	answer := func(status protocol.SettlementStatus, withProof bool) (reposts []*Repost) {
		r.now = r.now.Add(repostTimeout)
		if status.AskedMs = uint64(r.now.UnixMilli()); withProof {
			status.ProvenMs = status.AskedMs
		}
		r.deliver("l1", &status)
		_, reposts = drain[Repost](r.rig)
		return reposts
	}
	answer(newer, false)
	for range 2 {
		want(t, "a stale status is ignored", len(answer(older, false)) == 0 && r.checked(), true)
	}
	want(t, "a proof is wanted", r.proofWanted.Load(), true)
	want(t, "the reposts after the proof", len(answer(older, true)), 1)
	newer.Height = 6
	answer(newer, false)
	want(t, "the chain goes on", r.checked(), true)
}

func TestAChainsTransactionsOutliveItsDiskAndTheSequencersLogs(t *testing.T) {
	r := newDiskRig(t)
	want(t, "error", r.rebuild(), nil)
	knownbug.Expect(t, 52, func() error {
		if got := r.blocksWithTransactions(); !slices.Contains(got, 3) {
			return fmt.Errorf("only blocks %v still have their transactions", got)
		}
		return nil
	})
}

// An override has dropped the legs of the last blocks from the book, and the chain lost its disk before the import.
func TestARebuildExecutesTheFinalTransactionsThatOnlyTheSequencersLogsHave(t *testing.T) {
	for _, inBook := range []uint64{0, 2} {
		r, book := newDiskRig(t), newReadyRig(t)
		for nonce := range inBook {
			book.legs(1, promise.Position(nonce), alice.pay(nonce))
		}
		r.book = book.state
		r.logged = [][]byte{alice.pay(0), alice.pay(1), alice.pay(3)}
		want(t, "a rebuild without one transaction fails", r.rebuild() != nil, true)
		r.logged = append(r.logged, alice.pay(2))
		want(t, "error", r.rebuild(), nil)
		r.wantTransactions(1, 2, 3, 4)
	}
}

func TestADamagedLengthInTheLogLosesNoTransaction(t *testing.T) {
	const lengthAt = -8
	for i := range 3 {
		r := newDiskRig(t)
		r.storeWithBadBit(lengthAt + i)
		want(t, "error", r.rebuild(), nil)
		r.wantTransactions(1, 2, 3, 4)
	}
}

func TestADamagedCheckpointIsRecomputedFromTheLog(t *testing.T) {
	r := newDiskRig(t)
	r.store(r.records...)
	want(t, "error", os.WriteFile(filepath.Join(r.dir, checkpointFile), []byte("damage"), 0o644), nil)
	r.wantTransactions(1, 2, 3, 4)
}

func TestARebuildThatIsCutShortKeepsTheHighestPromiseAndItsProgress(t *testing.T) {
	r := newDiskRig(t)
	r.store(r.records[:2]...)
	r.logged = [][]byte{alice.pay(1)}
	r.stopsAt = map[string]promise.BlockNumber{"l1": 3, "l2": 3}
	want(t, "the rebuild failed", r.rebuild() != nil, true)

	d, state, err := r.open(0)
	want(t, "error", errors.Join(err, d.log.Close()), nil)
	want(t, "the highest sequence number", state.sequence, 100)
	want(t, "phase", New(new(config.Topology), state, nil, nil).phase, discarded)

	r.logged, r.stopsAt = nil, nil
	want(t, "error", r.rebuild(), nil)
	r.wantTransactions(1, 2)
}

func TestARebuildAsksTheNextPeerWhenOneFails(t *testing.T) {
	for name, stopsAt := range map[string]map[string]promise.BlockNumber{
		"a sequencer that is cut off": {"b": 0},
		"a member with damage":        {"l1": 2},
		"two members with damage":     {"l1": 3, "l2": 2},
	} {
		t.Run(name, func(t *testing.T) {
			r := newDiskRig(t)
			r.stopsAt = stopsAt
			want(t, "error", r.rebuild(), nil)
			r.wantTransactions()
		})
	}
}

func TestAChainRefusesADiskThatItDoesNotUnderstandAndLeavesItAlone(t *testing.T) {
	for name, c := range map[string]struct {
		chain   int
		prepare func(*diskRig) error
	}{
		"another chain's":       {1, func(*diskRig) error { return nil }},
		"an unknown log record": {0, func(r *diskRig) error { r.store(bytes.Repeat([]byte{9}, 50)); return nil }},
		"a later version's": {0, func(r *diskRig) error {
			return os.WriteFile(filepath.Join(r.dir, checkpointPrefix+"2"), nil, 0o644)
		}},
		"an unknown checkpoint": {0, func(r *diskRig) error {
			return disk.WriteFile(filepath.Join(r.dir, checkpointFile), func(w io.Writer) error {
				return rlp.Encode(w, "?")
			})
		}},
		"a checkpoint that cannot be opened": {0, func(r *diskRig) error {
			return os.Symlink(checkpointFile, filepath.Join(r.dir, checkpointFile))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			r := newDiskRig(t)
			r.store(r.records...)
			want(t, "error", c.prepare(r), nil)
			before := r.store()
			_, _, err := r.open(c.chain)
			want(t, "refused", err != nil, true)
			want(t, "the log is kept", slices.Equal(r.store(), before), true)
		})
	}
}

// newPrunableStore returns an open store whose checkpoint needs none of its final blocks.
func newPrunableStore(t *testing.T) (*diskRig, *diskStore) {
	r := newDiskRig(t)
	r.store(r.records...)
	d, _, err := r.open(0)
	want(t, "error", err, nil)
	d.history.setCheckpointBlock(finalBlocks)
	return r, d
}

func TestAStartFreesTheBlocksThatALoweredLimitMakesSurplus(t *testing.T) {
	r, d := newPrunableStore(t)
	r.state.finalize(finalBlocks)
	want(t, "error", d.writeCheckpoint(t.Context(), r.state.Checkpoint(d.log.Next()), checkpointRate), nil)
	want(t, "error", d.log.Close(), nil)
	d.node.Net.Tuning.RetainMiB = 0 // Every block is surplus.
	d, _, err := openStore(d.node, 0)
	want(t, "error", err, nil)
	defer d.log.Close()
	spare, err := disk.List(filepath.Join(r.dir, logDir), disk.RecycledSuffix)
	want(t, "error", err, nil)
	want(t, "pruned", d.log.First() > 0, true)
	want(t, "spare files", len(spare), 0)
}

func TestBlocksAgeByTheSettlementHeightAlsoAcrossRestarts(t *testing.T) {
	r, d := newPrunableStore(t)
	const finalAt = 1 << 30
	maxAge := uint64(d.node.Net.Tuning.RetainFor.Milliseconds() / r.genesis.SettlementBlockMs)
	for _, age := range []uint64{0, maxAge / 2, maxAge, maxAge + 1} {
		d.noteFinal(finalAt+age, finalBlocks)
		want(t, "error", d.indexAndPrune(), nil)
		want(t, fmt.Sprint("pruned at the age of ", age), d.log.First() > 0, age > maxAge)
		want(t, "error", d.log.Close(), nil)
		if age <= maxAge {
			var err error
			d, _, err = r.open(0)
			want(t, "error", err, nil)
			d.history.setCheckpointBlock(finalBlocks)
		}
	}
}

func TestAClockThatAChainSharesWithAllSequencersPrunesNothingYoung(t *testing.T) {
	r, d := newPrunableStore(t)
	defer d.log.Close()
	d.node.Net.Tuning.RetainFor = time.Hour
	r.state.finalize(finalBlocks)
	p := &process{Chain: r.Chain, disk: d}
	for _, step := range []time.Duration{0, 2 * time.Hour, time.Second} {
		r.now = r.now.Add(step)
		for _, sequencer := range []string{"a", "b", "c"} {
			r.ping(sequencer, protocol.Cursor{})
		}
		r.finality.height++
		p.Tick(r.now)
		want(t, "error", d.indexAndPrune(), nil)
		want(t, "the first log record", d.log.First(), 0)
	}
}

func TestARebuildKeepsTheIntactBlocksThatSettlementHasPruned(t *testing.T) {
	for name, c := range map[string]struct {
		damaged int // Log record 2n-2 has the legs of block n, and the next has its seal.
		want    []promise.BlockNumber
	}{
		"damage in the legs of block 1": {0, []promise.BlockNumber{2, 3, 4}},
		"damage in the seal of block 1": {1, []promise.BlockNumber{1, 2, 3, 4}},
		"damage in the legs of block 2": {2, []promise.BlockNumber{1, 3, 4}},
		"damage in the seal of block 2": {3, []promise.BlockNumber{1, 2, 3, 4}},
	} {
		t.Run(name, func(t *testing.T) {
			r := newDiskRig(t)
			r.oldest = 4
			want(t, "error", os.WriteFile(r.store(r.records...)[c.damaged], []byte("damage"), 0o644), nil)
			want(t, "error", r.rebuild(), nil)
			r.wantTransactions(c.want...)
		})
	}
}

func TestARebuildTakesNoBlockFromItsOwnDiskThatIsNotFinal(t *testing.T) {
	r, other := newDiskRig(t), newReadyRig(t)
	other.legs(1, 0, alice.pay(0), bob.pay(0))
	for range 3 {
		other.seal()
	}
	r.store(other.records...)
	r.oldest = 4
	want(t, "error", r.rebuild(), nil)
	r.wantTransactions()
}

func TestARebuildGetsTransactionsFromASequencerThatHasNotPingedYet(t *testing.T) {
	r := newDiskRig(t)
	r.logged = [][]byte{alice.pay(3)}
	r.beforeLog = func(_ context.Context, sequencer string) bool { return sequencer == "a" }
	want(t, "error", r.rebuild(), nil)
	r.wantTransactions(4)
}

func TestARebuildIsTriedAgainUnlessAMajoritySendTheirTransactions(t *testing.T) {
	r := newDiskRig(t)
	r.stopsAt = map[string]promise.BlockNumber{"a": 0, "b": 0}
	want(t, "the rebuild failed", r.rebuild() != nil, true)
}

func TestARebuildWaitsForSlowLogsButNotForASingleStraggler(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newDiskRig(t)
		r.logged = [][]byte{alice.pay(3)}
		takes := map[string]time.Duration{"a": time.Hour, "b": time.Minute, "c": time.Minute}
		r.beforeLog = func(ctx context.Context, sequencer string) bool {
			select {
			case <-time.After(takes[sequencer]):
			case <-ctx.Done():
			}
			return ctx.Err() == nil
		}
		started := time.Now()
		want(t, "error", r.rebuild(), nil)
		r.wantTransactions(4)
		want(t, "the rebuild went on without the straggler", time.Since(started) < 2*time.Minute, true)
	})
}

func TestARebuildTakesItsBlocksFromTheMemberThatRetainsMost(t *testing.T) {
	r := newDiskRig(t)
	r.logged = [][]byte{alice.pay(0), alice.pay(3)}
	r.newMember = "l1"
	want(t, "error", r.rebuild(), nil)
	r.wantTransactions(1, 4)
}

func TestTheHighestPromiseBeyondDamageIsRemembered(t *testing.T) {
	r := newDiskRig(t)
	r.storeWithBadBit(0)
	for range 2 {
		d, state, err := r.open(0)
		want(t, "error", errors.Join(err, d.log.Close()), nil)
		want(t, "the highest sequence number", state.sequence, 100*finalBlocks)
	}
}
