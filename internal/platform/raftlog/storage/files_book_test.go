package storage

import (
	"bufio"
	"bytes"
	"fmt"
	"math/big"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/checkpoint"
	"github.com/keelhaul/keelhaul/internal/platform/disk/memfs"
	"github.com/keelhaul/keelhaul/internal/sequencer/admission"
	"github.com/keelhaul/keelhaul/promise"
)

var bookFiles = Options{Streams: admission.Streams, LogBytes: 4 << 10}

// A bookLog is a sequencer's log, with the fingerprint that its book has after each entry.
type bookLog struct {
	genesis      *genesis.Genesis
	entries      []*pb.Entry   // entries starts at index 1.
	fingerprints []common.Hash // fingerprints starts at index 0.
}

// newBookLog makes a promise on each of two chains in every entry. The first chain includes its legs. The second chain
// never does, so its legs outlive their entries. The entries are far enough apart in time for statements to expire.
func newBookLog(t *testing.T, last uint64) *bookLog {
	l := &bookLog{genesis: genesis.Default(time.Unix(1000, 0))}
	l.genesis.Chains = l.genesis.Chains[:2]
	empty := &checkpoint.Reader{Streams: make([]checkpoint.Records, len(admission.Streams))}
	book, err := admission.Restore(l.genesis, empty)
	if err != nil {
		t.Fatal(err)
	}
	l.fingerprints = append(l.fingerprints, book.Fingerprint())
	for index := uint64(1); index <= last; index++ {
		status := &admission.SettlementStatus{
			Height:   index,
			Recorded: book.NextSequence - 1,
			Escrow:   l.genesis.Escrow,
			Chains:   make([]admission.ChainFinality, 2),
		}
		if index > 1 {
			final := promise.BlockNumber(index - 1)
			inclusions := []protocol.Inclusion{{Block: final, End: 1}}
			status.Chains[0] = admission.ChainFinality{Final: final, After: final - 1, Inclusions: inclusions}
		}
		entry := admission.Entry{ElapsedMs: 8000, Settlement: status}
		for chain, first := range []uint64{index, 1} {
			window := admission.BlockWindow{First: promise.BlockNumber(first), SealHeight: 1000, Healthy: true}
			entry.Windows = append(entry.Windows, window)
			entry.Frames = append(entry.Frames, transferRequest(&l.genesis.Chains[chain], byte(index)))
		}
		l.entries = append(l.entries, &pb.Entry{Index: new(index), Term: new(uint64(1)), Data: entry.Encode()})
		if err := applyToBook(book, l.entries[index-1]); err != nil {
			t.Fatal(err)
		}
		l.fingerprints = append(l.fingerprints, book.Fingerprint())
	}
	if promises := book.NextSequence - 1; uint64(promises) != 2*last || uint64(book.Final(0)) != last-1 {
		t.Fatalf("%d entries made %d promises and %d final blocks", last, promises, book.Final(0))
	}
	return l
}

// transferRequest returns an encoded request for one transfer. The transfer needs no real signature, since the book
// trusts the gateway to have recovered the sender.
func transferRequest(chain *genesis.Chain, sender byte) []byte {
	price := new(big.Int).SetUint64(2 * chain.BaseFee)
	raw, _ := types.NewTx(&types.DynamicFeeTx{
		ChainID: new(big.Int).SetUint64(chain.ChainID), Gas: 21_000, To: &common.Address{0, sender},
		GasFeeCap: price, GasTipCap: price, Value: big.NewInt(1), R: big.NewInt(int64(sender)),
	}).MarshalBinary()
	tx := ethtx.Tx{Raw: raw, Hash: crypto.Keccak256Hash(raw), From: common.Address{sender}}
	return protocol.AppendRequest(nil, &protocol.Request{MaxBlocksAhead: 3, Txs: []ethtx.Tx{tx}})
}

func applyToBook(book *admission.Book, stored *pb.Entry) error {
	entry, err := admission.DecodeEntry(stored.Data)
	if err == nil {
		book.Apply(EntryID{Index: stored.GetIndex(), Term: stored.GetTerm()}, entry, func(*admission.Decisions) {})
	}
	return err
}

// checkRestart restores a book and replays the log, as a sequencer does.
func (l *bookLog) checkRestart(fsys *memfs.FS, saved, written uint64) error {
	s, err := start(fsys, bookFiles)
	if err != nil {
		return err
	}
	defer s.close()
	at := s.stored.Checkpoint.Index
	if at < saved || s.store.Last() < written {
		return fmt.Errorf("the checkpoint is at %d and the log ends at %d, want at least %d and %d",
			at, s.store.Last(), saved, written)
	}
	book, err := admission.Restore(l.genesis, s.Checkpoint())
	if err != nil {
		return err
	}
	for _, entry := range s.store.entries {
		if err := applyToBook(book, entry); err != nil {
			return err
		}
	}
	if book.Fingerprint() != l.fingerprints[s.store.Last()] {
		return fmt.Errorf("the checkpoint at %d and the log up to %d give another book", at, s.store.Last())
	}
	return nil
}

// A bookReplica is a sequencer's book and files. Before every change to the files, it checks what a power cut would
// leave.
type bookReplica struct {
	t     *testing.T
	log   *bookLog
	files recovered
	book  *admission.Book

	mu             sync.Mutex // mu guards the fields below, since files are also removed in the background.
	saved, written uint64     // saved and written are the checkpoint and the last entry that were reported durable.
	cuts           uint64
	failure        error
}

func newBookReplica(t *testing.T, log *bookLog) *bookReplica {
	r, fsys := &bookReplica{t: t, log: log}, memfs.New()
	var err error
	r.files, err = start(fsys, bookFiles)
	r.must(err)
	r.must(r.restore(r.files.Checkpoint()))
	r.must(r.files.Write([]Write{{Reset: 1}}))
	fsys.Observe(func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.cuts++
		if r.failure == nil {
			r.failure = log.checkRestart(fsys.PowerCut(0.5, r.cuts), r.saved, r.written)
		}
	})
	t.Cleanup(func() {
		fsys.Observe(nil)
		r.files.close()
	})
	return r
}

func (r *bookReplica) must(err error) {
	r.t.Helper()
	if err != nil {
		r.t.Fatal(err)
	}
}

func (r *bookReplica) restore(in *checkpoint.Reader) (err error) {
	r.book, err = admission.Restore(r.log.genesis, in)
	return err
}

func (r *bookReplica) noteDurable(saved, written uint64) {
	r.t.Helper()
	r.mu.Lock()
	defer r.mu.Unlock()
	r.must(r.failure)
	r.saved, r.written = saved, written
}

// advance writes and applies the entries up to last, and saves a checkpoint there.
func (r *bookReplica) advance(last uint64) (logFirst uint64) {
	r.t.Helper()
	entries := r.log.entries[r.written:last]
	r.must(r.files.Write([]Write{{Entries: entries}}))
	r.noteDurable(r.saved, last)
	for _, entry := range entries {
		r.must(applyToBook(r.book, entry))
	}
	logFirst, err := r.files.Save(EntryID{Index: last, Term: 1}, r.book.Checkpoint(), false)
	r.must(err)
	r.noteDurable(last, last)
	return logFirst
}

func TestAPowerCutLeavesASequencerItsBook(t *testing.T) {
	t.Parallel()
	log := newBookLog(t, 26)
	first, second := newBookReplica(t, log), newBookReplica(t, log)
	first.advance(4)
	first.advance(16)
	if logFirst := first.advance(20); logFirst < 4 {
		t.Fatalf("the log still begins at %d, so no leg has outlived its entry", logFirst)
	}

	second.advance(2)
	var transfer bytes.Buffer
	first.must(first.files.Send(&transfer))
	second.must(second.files.Receive(bufio.NewReader(&transfer), second.restore))
	second.must(second.files.Write([]Write{{Adopt: true, Reset: 21}}))
	second.noteDurable(20, 20)
	second.advance(23)
	second.advance(26)
}
