package admission

import (
	"errors"
	"math/bits"
	"slices"
	"sort"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/keelhaul/keelhaul/internal/core/wire"
	"github.com/keelhaul/keelhaul/internal/platform/batchcrypto/keccak"
	"github.com/keelhaul/keelhaul/internal/platform/checkpoint"
	"github.com/keelhaul/keelhaul/internal/platform/flatmap"
	"github.com/keelhaul/keelhaul/promise"
)

const (
	// inMemoryMs is how long a batch stays in memory. Most repeated requests arrive within that time.
	inMemoryMs = 3000
	// archiveMs is how long a batch stays on disk: the retry window, plus the time that an answer may wait for the
	// disk.
	archiveMs = retryWindowMs + 2000
	// runBytes is about the size of a stored run of batches, which is read whole to find one.
	runBytes = 8 << 10
)

// These are the kinds of log record in the stream of statements. Each log record starts with its kind.
const (
	batchesRecord = iota // batches, as appendBatch writes them
	brokenRecord         // the RLP of brokenRequests
)

// ErrForgotten is the error for a promise that has left the archive.
var ErrForgotten = errors.New("the promise is no longer stored")

// An Archive holds the promises of the retry window, for requests that are repeated. Statements never change, so each
// is written once, by the next checkpoint. Memory holds only the newest promises, and an index of 11 bytes for each of
// the others.
//
// Replicas need not agree on their archives. An Archive is safe on any goroutine, and the book never waits for its
// index or its disk.
type Archive struct {
	addedMu sync.Mutex
	added   []*Batch // the batches that the book has added and nobody has indexed yet

	mu     sync.Mutex
	recent []*Batch // the batches in memory, in sequence order
	stored []storedRun
	index  requestIndex
	read   func(number uint64, buffer []byte) ([]byte, error) // reads a log record of the statements stream
}

// A storedRun describes a log record that holds consecutive batches.
type storedRun struct {
	record  uint64
	next    promise.Sequence // the sequence number after the run's last promise
	clockMs uint64           // the book's clock at the run's last batch
}

// add hands the archive a new batch. It takes only addedMu, which nobody holds for long.
func (a *Archive) add(batch *Batch) {
	a.addedMu.Lock()
	defer a.addedMu.Unlock()
	a.added = append(a.added, batch)
}

// lock takes mu, and indexes the batches that the book has added. So the signer or the next checkpoint does the
// indexing, and the book does not.
func (a *Archive) lock() {
	a.mu.Lock()
	a.addedMu.Lock()
	added := a.added
	a.added = nil
	a.addedMu.Unlock()
	for _, batch := range added {
		a.index.addBatch(batch)
	}
	a.recent = append(a.recent, added...)
}

func (a *Archive) find(hash uint64, first, next promise.Sequence) (sequence promise.Sequence, found bool) {
	a.lock()
	defer a.mu.Unlock()
	return a.index.find(hash, first, next)
}

// Recent returns the batch of a promise if the batch is in memory, and otherwise nil.
func (a *Archive) Recent(sequence promise.Sequence) *Batch {
	a.lock()
	defer a.mu.Unlock()
	return batchOf(a.recent, sequence)
}

// Batch returns the batch of a promise, from the disk if need be.
func (a *Archive) Batch(sequence promise.Sequence) (*Batch, error) {
	batch, run, err := a.locate(sequence)
	if batch != nil || err != nil {
		return batch, err
	}
	for in := (wire.Reader{Rest: run}); in.More(); {
		batch, count := readBatch(&in)
		if in.Err == nil && batch.First <= sequence && sequence < batch.First+promise.Sequence(count) {
			batch.statements = slices.Clone(batch.statements) // so that a caller who keeps the batch does not keep the run
			return &batch, batch.findStatements(count)
		}
	}
	return nil, ErrForgotten
}

// Scan passes to visit the batch of a promise and the later ones, until that returns false. It reads each stored run once, whereas
// Batch reads it for each of its batches, which at a light load are dozens.
func (a *Archive) Scan(from promise.Sequence, visit func(first, next promise.Sequence, statements []byte) bool) error {
	for {
		recent, run, err := a.locate(from)
		if err != nil {
			return err
		}
		before := from
		if recent != nil {
			if from = recent.next(); !visit(recent.First, from, recent.statements) {
				return nil
			}
		}
		for in := (wire.Reader{Rest: run}); in.More(); {
			batch, count := readBatch(&in)
			if next := batch.First + promise.Sequence(count); in.Err == nil && batch.First <= from && from < next {
				if from = next; !visit(batch.First, next, batch.statements) {
					return nil
				}
			}
		}
		if from == before {
			return ErrForgotten
		}
	}
}

// locate returns the batch of a promise if that is in memory, and otherwise the batches of the only stored run that can have it.
func (a *Archive) locate(sequence promise.Sequence) (recent *Batch, run []byte, err error) {
	a.lock()
	recent, runs := batchOf(a.recent, sequence), a.stored
	a.mu.Unlock()
	if recent != nil {
		return recent, nil, nil
	}
	i := sort.Search(len(runs), func(i int) bool { return runs[i].next > sequence })
	if i == len(runs) {
		return nil, nil, ErrForgotten
	}
	record, err := a.read(runs[i].record, nil)
	if err != nil {
		return nil, nil, err
	}
	return nil, record[1:], nil
}

// An archiveSave is what one checkpoint asks of the archive.
type archiveSave struct {
	// The promises before next must be stored.
	next promise.Sequence
	// A restart needs the promises from oldestNeeded on, however old they are.
	oldestNeeded promise.Sequence
	clockMs      uint64
	broken       []brokenRequest
}

// save appends the unsaved batches and broken requests to the statements stream, and drops what has expired.
func (a *Archive) save(out *checkpoint.Appender, s archiveSave) {
	a.lock()
	unsaved := a.recent
	if n := len(a.stored); n > 0 {
		unsaved = batchesFrom(unsaved, a.stored[n-1].next)
	}
	unsaved = slices.Clone(unsaved[:len(unsaved)-len(batchesFrom(unsaved, s.next))])
	a.mu.Unlock()

	var runs []storedRun
	record := []byte{batchesRecord}
	for i, batch := range unsaved {
		record = appendBatch(record, batch)
		if len(record) >= runBytes || i == len(unsaved)-1 {
			runs = append(runs, storedRun{record: out.Next(), next: batch.next(), clockMs: batch.clockMs})
			out.Append(record)
			record = record[:1]
		}
	}
	// Broken requests follow their batches in the stream, and so are kept at least as long.
	for chunk := range slices.Chunk(s.broken, runBytes/common.HashLength) {
		list, _ := rlp.EncodeToBytes(chunk) // No field can fail to encode.
		out.Append(append([]byte{brokenRecord}, list...))
	}

	a.mu.Lock()
	defer a.mu.Unlock()
	a.stored = append(a.stored, runs...)
	a.expire(s)
	if len(a.stored) > 0 {
		out.KeepFrom(a.stored[0].record)
	} else {
		out.KeepFrom(out.Next())
	}
}

// expire drops old batches from memory, and older runs from the index. The caller holds mu.
func (a *Archive) expire(s archiveSave) {
	for len(a.recent) > 0 && a.recent[0].next() <= s.next && a.recent[0].clockMs+inMemoryMs <= s.clockMs {
		a.recent[0] = nil
		a.recent = a.recent[1:]
	}
	for len(a.stored) > 0 && a.stored[0].next <= s.oldestNeeded && a.stored[0].clockMs+archiveMs <= s.clockMs {
		a.index.forgetBefore(a.stored[0].next)
		a.stored = a.stored[1:]
	}
}

// appendBatch appends the stored form of a batch.
func appendBatch(b []byte, batch *Batch) []byte {
	for _, field := range [...]uint64{uint64(batch.Epoch), uint64(batch.First), batch.clockMs, uint64(batch.Count())} {
		b = wire.AppendUint(b, field)
	}
	return wire.AppendBytes(b, batch.statements)
}

// readBatch reads what appendBatch wrote. The batch's statements point into the input, and the batch is unusable until
// findStatements has run.
func readBatch(in *wire.Reader) (batch Batch, count uint64) {
	batch.Epoch = promise.Epoch(in.Uint())
	batch.First = promise.Sequence(in.Uint())
	batch.clockMs = in.Uint()
	count = in.Uint()
	batch.statements = in.Bytes()
	return batch, count
}

// findStatements rebuilds starts, and fails unless the batch has exactly count statements.
func (b *Batch) findStatements(count uint64) error {
	in := wire.Reader{Rest: b.statements}
	for in.More() {
		b.starts = append(b.starts, uint32(len(b.statements)-len(in.Rest)))
		in.SkipStatement()
	}
	if count == 0 || uint64(len(b.starts)) != count {
		in.Fail()
	}
	return in.Err
}

// A requestIndex finds the sequence number of a request. It is a list of hash tables, each for a run of sequence
// numbers, and forgets by dropping a whole table.
type requestIndex struct {
	tables []*indexTable    // oldest first
	oldest promise.Sequence // the first sequence number that is not forgotten
	// firstSlots is about the size of the first table, if it is known that many promises will come.
	firstSlots int

	// These are the buffers of addBatch, with an element for each promise that has one leg, and may have a salt.
	singles            []int
	txHashes, unsalted []common.Hash
}

// An indexTable is a hash table with open addressing. A slot holds the upper bits of a request's hash. Its lower
// distanceBits hold the distance of the sequence number from first, plus one, so that an empty slot is zero.
type indexTable struct {
	first, last promise.Sequence
	slots       []uint64
	used        int
}

const (
	distanceBits = 24
	distanceMask = 1<<distanceBits - 1
	// A new table has twice the slots of the full table before it, between leastSlots and mostSlots. The largest table
	// holds 5 s of full load.
	leastSlots, mostSlots = 1 << 6, 1 << 18
)

// hashOf hashes a request ID with a key that is random for each process, since users can choose their IDs.
func hashOf(id *common.Hash) uint64 {
	return flatmap.Hash((*[16]byte)(id[:16])) ^ bits.RotateLeft64(flatmap.Hash((*[16]byte)(id[16:])), 32)
}

// saltedHashOf is the second hash under which a salted promise for one transaction is indexed. id is that transaction's
// request ID with the zero salt.
func saltedHashOf(id *common.Hash) uint64 { return ^hashOf(id) }

// addBatch indexes each promise by its request's ID and, where Batch.unsaltedID gives another, by that too. It computes
// those side by side, because they would otherwise take most of a restart.
func (x *requestIndex) addBatch(batch *Batch) {
	var p promise.Promise
	x.singles, x.txHashes = x.singles[:0], x.txHashes[:0]
	for i := range batch.Count() {
		if !batch.mayBeSalted(i) {
			continue
		}
		if batch.Promise(i, &p); len(p.Legs) == 1 {
			x.singles, x.txHashes = append(x.singles, i), append(x.txHashes, p.Legs[0].TxHash)
		}
	}
	x.unsalted = append(x.unsalted[:0], x.txHashes...)
	keccak.SumAll(x.unsalted, func(i int, b []byte) []byte {
		var zeroSalt common.Hash
		return append(append(b, x.txHashes[i][:]...), zeroSalt[:]...)
	})
	single := 0
	for i := range batch.Count() {
		id, sequence := batch.RequestID(i), batch.First+promise.Sequence(i)
		x.add(hashOf(&id), sequence)
		if single < len(x.singles) && x.singles[single] == i {
			if x.unsalted[single] != id {
				x.add(saltedHashOf(&x.unsalted[single]), sequence)
			}
			single++
		}
	}
}

func (x *requestIndex) add(hash uint64, sequence promise.Sequence) {
	t := x.tableFor(sequence)
	probe := hash
	for *t.slot(probe) != 0 {
		probe++
	}
	*t.slot(probe) = hash&^distanceMask | (uint64(sequence-t.first) + 1)
	t.last = sequence
	t.used++
}

func (t *indexTable) slot(probe uint64) *uint64 { return &t.slots[probe&uint64(len(t.slots)-1)] }

// tableFor returns the table for a new sequence number. It starts a table when the last one is three quarters full, or
// when the distance does not fit in a slot.
func (x *requestIndex) tableFor(sequence promise.Sequence) *indexTable {
	slots := min(max(1<<bits.Len(uint(x.firstSlots)), leastSlots), mostSlots)
	if n := len(x.tables); n > 0 {
		t := x.tables[n-1]
		full := 4*t.used >= 3*len(t.slots)
		if !full && uint64(sequence-t.first) < distanceMask {
			return t
		}
		if full {
			slots = min(2*len(t.slots), mostSlots)
		}
	}
	x.tables = append(x.tables, &indexTable{first: sequence, slots: make([]uint64, slots)})
	return x.tables[len(x.tables)-1]
}

// find returns the highest sequence number from first up to next whose request has the same hash.
func (x *requestIndex) find(hash uint64, first, next promise.Sequence) (newest promise.Sequence, found bool) {
	for _, t := range slices.Backward(x.tables) {
		for probe := hash; *t.slot(probe) != 0; probe++ {
			slot := *t.slot(probe)
			sequence := t.first + promise.Sequence(slot&distanceMask) - 1
			sameHash := slot&^distanceMask == hash&^distanceMask
			if sameHash && max(first, x.oldest, newest) <= sequence && sequence < next {
				newest, found = sequence, true
			}
		}
		if found {
			break
		}
	}
	return newest, found
}

func (x *requestIndex) forgetBefore(sequence promise.Sequence) {
	x.oldest = sequence
	x.tables = slices.DeleteFunc(x.tables, func(t *indexTable) bool { return t.last < sequence })
}
