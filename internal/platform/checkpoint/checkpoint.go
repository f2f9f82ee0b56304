// Package checkpoint stores the state of a replicated state machine incrementally. A checkpoint costs only what has
// changed since the previous one, so one can be taken every second.
//
// The state is split by how long its parts live:
//
//   - Streams are append-only logs that belong to the state machine. A checkpoint appends the new log records to each
//     stream, and says from which log record on the stream is still needed.
//   - Entries of the replicated log that the state machine still refers to are not stored twice. An entry is copied
//     only when the replicated log is about to drop it.
//   - The head holds all the rest of the state, in full. It also names the ranges of the streams, and the entries, that
//     belong to the checkpoint.
//
// # Invariants
//
//   - A head is written only when everything that it names is durable, and writing the head is what commits a
//     checkpoint. So a power cut at any moment leaves the checkpoint that was being saved, or the previous one.
//   - Nothing that the newest durable head names is ever pruned.
//   - Open checks each head against what the disk really holds, and falls back to an earlier head if a part is missing.
//
// # Files
//
// checkpoint.go saves checkpoints, recovers them after a restart and reads them. transfer.go sends a checkpoint to
// another replica. Package memlog has logs in memory for tests, and package raftlog decides when checkpoints are taken.
package checkpoint

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"

	"github.com/ethereum/go-ethereum/rlp"
)

// formatVersion is the first byte of a head.
const formatVersion = 1

// keptHeads is how many heads stay on disk, so that damage to the newest data need not cost the whole state.
const keptHeads = 8

// spareCopies is how many copies that are no longer needed may always stay, so that a few needed ones seldom move.
const spareCopies = 64

// maxBytesDuringSend bounds what the logs may grow by while transfers keep them from being pruned. It is over a minute
// of full load. Transfers that take longer are broken off.
const maxBytesDuringSend = 1 << 30

// indexBytes is the size of the index that precedes an entry's data in the log of copies.
const indexBytes = 8

// An EntryID identifies an entry of the replicated log by its index and term.
type EntryID struct{ Index, Term uint64 }

// A Log is a sequence of numbered log records. disk.Log implements Log, and documents the methods. One goroutine
// changes a Log while others read it.
type Log interface {
	First() uint64
	Next() uint64
	ReadInto(number uint64, buffer []byte) ([]byte, error)
	Append(parts ...[]byte) error
	Sync() error
	TruncateFrom(number uint64) error
	Prune(number uint64) error
	Reset(first uint64) error
}

// Logs are where a Store keeps its data.
type Logs struct {
	Heads   Log   // Heads has one log record for each checkpoint.
	Copies  Log   // Copies has the entries that are still needed after the replicated log drops them.
	Streams []Log // Streams are the state machine's own logs.
}

// An EntrySource reads the term and the data of an entry from the replica's own log.
type EntrySource func(index uint64) (term uint64, data []byte, err error)

// A Span is the log records from First to Next-1.
type Span struct{ First, Next uint64 }

// within reports whether log holds all of the span. The log must reach Next even if the span is empty.
func (s Span) within(log Log) bool {
	holdsStart := log.First() <= s.First || s.First == s.Next
	return holdsStart && s.Next <= log.Next()
}

// A head describes one checkpoint. It is stored as formatVersion, followed by its RLP encoding.
type head struct {
	At      EntryID  // At is the last entry that the state includes.
	Streams []Span   // Streams has the needed part of each stream.
	Copies  Span     // Copies is the needed part of the log of copies.
	Entries []uint64 // Entries has the indexes of the entries that the state refers to, in order.
	Data    []byte   // Data is the rest of the state, as the Saver returned it.
}

// A Store holds the checkpoints of one replica. Calls of Save must not overlap. The other methods may run concurrently
// with Save.
type Store struct {
	logs   Logs
	source EntrySource
	// unprunedBytes counts what Save has appended since it last pruned.
	unprunedBytes int64

	mu     sync.Mutex        // mu guards the fields below.
	head   *head             // head is the newest durable head.
	copies map[uint64]uint64 // copies maps the index of each copied entry to its number in logs.Copies.
	// sending holds the head that each running Send has reached. Nothing is pruned while sending is not empty.
	sending map[*chunkWriter]*head
}

// Open finds the newest checkpoint that is complete, and drops whatever was written after that checkpoint. If no
// checkpoint is complete, Open empties the logs, and the store holds the state before any entry. logFirst is the oldest
// index in source.
func Open(logs Logs, source EntrySource, logFirst uint64) (*Store, error) {
	s := &Store{logs: logs, source: source}
	next := logs.Heads.Next()
	for ; next > logs.Heads.First(); next-- {
		h, err := s.readHead(next - 1)
		if err != nil {
			return nil, err
		}
		s.copies = s.findParts(h, logFirst)
		if s.copies != nil {
			s.head = h
			break
		}
	}
	if s.head == nil {
		return s, s.empty()
	}
	// The heads are truncated first. Otherwise a crash could leave a later head, and new log records could take the
	// numbers of its lost parts.
	err := truncateTo(logs.Heads, next)
	for i, stream := range logs.Streams {
		err = cmp.Or(err, truncateTo(stream, s.head.Streams[i].Next))
	}
	return s, cmp.Or(err, truncateTo(logs.Copies, s.head.Copies.Next))
}

// truncateTo makes next the number of the log's next record.
func truncateTo(log Log, next uint64) error {
	if log.Next() == next {
		return nil
	}
	return log.TruncateFrom(next)
}

// empty drops everything in the logs, and makes the store hold the state before any entry.
func (s *Store) empty() error {
	s.head = &head{Streams: make([]Span, len(s.logs.Streams))}
	s.copies = map[uint64]uint64{}
	for _, log := range append([]Log{s.logs.Heads, s.logs.Copies}, s.logs.Streams...) {
		if log.Next() == 0 {
			continue
		}
		if err := log.Reset(0); err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) readHead(number uint64) (*head, error) {
	record, err := s.logs.Heads.ReadInto(number, nil)
	if err != nil {
		return nil, err
	}
	return s.decodeHead(record)
}

func (s *Store) decodeHead(record []byte) (*head, error) {
	if len(record) == 0 || record[0] != formatVersion {
		return nil, fmt.Errorf("the checkpoint is not in format %d; run the version that wrote it", formatVersion)
	}
	h := new(head)
	if err := rlp.DecodeBytes(record[1:], h); err != nil {
		return nil, fmt.Errorf("the checkpoint's head: %w", err)
	}
	if len(h.Streams) != len(s.logs.Streams) {
		return nil, fmt.Errorf("the checkpoint has %d streams, and this machine %d",
			len(h.Streams), len(s.logs.Streams))
	}
	return h, nil
}

func (h *head) encode() []byte {
	fields, _ := rlp.EncodeToBytes(h) // A head has no field whose encoding can fail.
	return append([]byte{formatVersion}, fields...)
}

// findParts checks that every part of a checkpoint is on the disk. It returns the value for Store.copies, or nil if a
// part is missing.
func (s *Store) findParts(h *head, logFirst uint64) map[uint64]uint64 {
	for i, span := range h.Streams {
		if !span.within(s.logs.Streams[i]) {
			return nil
		}
	}
	if !h.Copies.within(s.logs.Copies) {
		return nil
	}
	copies := map[uint64]uint64{}
	var record []byte
	for number := h.Copies.First; number < h.Copies.Next; number++ {
		var err error
		if record, err = s.logs.Copies.ReadInto(number, record); err != nil {
			return nil
		}
		copies[binary.BigEndian.Uint64(record)] = number
	}
	// A replicated log that holds the head's own entry has the same history before that entry.
	term, _, err := s.source(h.At.Index)
	sameHistory := err == nil && term == h.At.Term
	for _, index := range h.Entries {
		_, copied := copies[index]
		inLog := sameHistory && index >= logFirst
		if !copied && !inLog {
			return nil
		}
	}
	return copies
}

// A Saver writes one checkpoint of a state machine, on another goroutine than the state machine's. It appends to the
// streams. It returns the head's data, and the sorted indexes of the entries that a Reader must be able to return.
type Saver func(streams []*Appender) (data []byte, entries []uint64, err error)

// An Appender adds log records to one stream. It remembers its first error, which then fails the checkpoint.
type Appender struct {
	log   Log
	span  Span
	bytes int64
	err   error
}

// Next returns the number that the next log record will have.
func (a *Appender) Next() uint64 { return a.span.Next }

// Append adds a log record. The caller may reuse the slice afterwards.
func (a *Appender) Append(record []byte) {
	if a.err == nil {
		a.err = a.log.Append(record)
		a.span.Next++
		a.bytes += int64(len(record))
	}
}

// KeepFrom declares that this checkpoint needs no log record before the given number.
func (a *Appender) KeepFrom(number uint64) { a.span.First = number }

// Save makes a checkpoint durable. The replicated log must already be durable up to at. After Save, the replicated log
// may drop its entries before logFirst. After an error, the store must not be used again.
func (s *Store) Save(at EntryID, logFirst uint64, save Saver) error {
	appenders := make([]*Appender, len(s.logs.Streams))
	for i, log := range s.logs.Streams {
		appenders[i] = &Appender{log: log, span: s.current().Streams[i]}
	}
	data, entries, err := save(appenders)
	h := &head{At: at, Entries: entries, Data: data}
	for _, a := range appenders {
		err = cmp.Or(err, a.err)
		h.Streams = append(h.Streams, a.span)
		s.unprunedBytes += a.bytes
	}
	if err != nil {
		return err
	}
	if err := s.moveOldCopies(entries); err != nil {
		return err
	}
	if h.Copies, err = s.copyEntries(entries, logFirst); err != nil {
		return err
	}
	if err := s.commit(h); err != nil {
		return err
	}
	if s.unprunedBytes > maxBytesDuringSend {
		s.breakOffTransfers()
	}
	// A running transfer may need entries that h no longer names, so those are copied too. A transfer that starts after
	// this point starts from h.
	sending := s.headsBeingSent()
	for _, older := range sending {
		if _, err := s.copyEntries(older.Entries, logFirst); err != nil {
			return err
		}
	}
	if len(sending) > 0 {
		return nil
	}
	return s.prune(h)
}

// copyEntries copies each of the entries that lies before logFirst and has no copy yet. It returns a span of
// logs.Copies that covers every copy of the entries.
func (s *Store) copyEntries(entries []uint64, logFirst uint64) (Span, error) {
	first := uint64(math.MaxUint64)
	for _, index := range entries {
		number, copied := s.copyOf(index)
		if !copied && index >= logFirst {
			continue
		}
		if !copied {
			_, data, err := s.source(index)
			if err != nil {
				return Span{}, err
			}
			if number, err = s.addCopy(index, data); err != nil {
				return Span{}, err
			}
		}
		first = min(first, number)
	}
	next := s.logs.Copies.Next()
	return Span{min(first, next), next}, nil
}

// moveOldCopies copies an entry again once the copies that follow its own are more than twice as many as the entries
// need. A log is pruned only at its start, so one entry that is needed for long would keep all later copies too.
func (s *Store) moveOldCopies(entries []uint64) error {
	isUncopied := func(index uint64) bool {
		_, copied := s.copyOf(index)
		return !copied
	}
	needed := slices.DeleteFunc(slices.Clone(entries), isUncopied)
	keptCopies := uint64(2*len(needed) + spareCopies)
	next := s.logs.Copies.Next()
	for _, index := range needed {
		if number, _ := s.copyOf(index); next-number > keptCopies {
			data, err := s.entry(index)
			if err != nil {
				return err
			}
			if _, err := s.addCopy(index, data); err != nil {
				return err
			}
		}
	}
	return nil
}

// addCopy appends an entry to logs.Copies, and returns the number of the copy.
func (s *Store) addCopy(index uint64, data []byte) (number uint64, err error) {
	number = s.logs.Copies.Next()
	if err := s.logs.Copies.Append(binary.BigEndian.AppendUint64(nil, index), data); err != nil {
		return 0, err
	}
	s.unprunedBytes += int64(len(data))
	s.mu.Lock()
	defer s.mu.Unlock()
	s.copies[index] = number
	return number, nil
}

// copyOf returns the number of an entry's copy, if the entry has one.
func (s *Store) copyOf(index uint64) (number uint64, copied bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	number, copied = s.copies[index]
	return number, copied
}

// commit makes a head's parts durable, and then the head.
func (s *Store) commit(h *head) error {
	for _, log := range append([]Log{s.logs.Copies}, s.logs.Streams...) {
		if err := log.Sync(); err != nil {
			return err
		}
	}
	if err := s.logs.Heads.Append(h.encode()); err != nil {
		return err
	}
	if err := s.logs.Heads.Sync(); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.head = h
	return nil
}

// prune drops the log records that h does not need, and all but the newest keptHeads heads.
func (s *Store) prune(h *head) error {
	s.unprunedBytes = 0
	s.mu.Lock()
	maps.DeleteFunc(s.copies, func(_, number uint64) bool { return number < h.Copies.First })
	s.mu.Unlock()
	heads := s.logs.Heads
	err := errors.Join(heads.Prune(heads.Next()-min(heads.Next(), keptHeads)), s.logs.Copies.Prune(h.Copies.First))
	for i, stream := range s.logs.Streams {
		err = errors.Join(err, stream.Prune(h.Streams[i].First))
	}
	return err
}

// FirstNeededEntry returns the oldest entry of the replicated log that the newest checkpoint cannot do without.
func (s *Store) FirstNeededEntry() uint64 {
	h := s.current()
	for _, index := range h.Entries {
		if _, copied := s.copyOf(index); !copied {
			return min(index, h.At.Index)
		}
	}
	return h.At.Index
}

// current returns the newest durable head.
func (s *Store) current() *head {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.head
}

// entry returns the data of an entry that a head names.
func (s *Store) entry(index uint64) ([]byte, error) {
	number, copied := s.copyOf(index)
	if !copied {
		_, data, err := s.source(index)
		if err == nil {
			return data, nil
		}
		// A concurrent Save may have just copied the entry, and let the replicated log drop it.
		number, copied = s.copyOf(index)
		if !copied {
			return nil, err
		}
	}
	record, err := s.logs.Copies.ReadInto(number, nil)
	if err != nil {
		return nil, err
	}
	return record[indexBytes:], nil
}

// A Reader gives a state machine one checkpoint. It may be used from several goroutines at once.
type Reader struct {
	// At is the last entry that the state includes.
	At EntryID
	// Data is what the Saver returned. Data is empty if there is no checkpoint, and the state machine then starts from
	// its initial state.
	Data []byte
	// Streams has the checkpoint's part of each stream.
	Streams []Records
	// Entries has the indexes that the Saver returned.
	Entries []uint64
	// Entry returns the data of one of Entries.
	Entry func(index uint64) ([]byte, error)
}

// Records are the part of a stream that belongs to a checkpoint.
type Records struct {
	Span
	// Read returns a log record, in buffer if buffer is large enough. Read can also return the log records that later
	// checkpoints append, until they are pruned.
	Read func(number uint64, buffer []byte) ([]byte, error)
}

// Reader returns the newest checkpoint.
func (s *Store) Reader() *Reader { return s.reader(s.current()) }

func (s *Store) reader(h *head) *Reader {
	r := &Reader{At: h.At, Data: h.Data, Entries: slices.Clip(h.Entries), Entry: s.entry}
	for i, span := range h.Streams {
		r.Streams = append(r.Streams, Records{span, s.logs.Streams[i].ReadInto})
	}
	return r
}
