// Package checkpoint stores the state of a replicated machine incrementally, so that a checkpoint costs what has
// changed since the last one, and can be taken every second.
//
// The state is split by how long its parts live:
//
//   - Streams are append-only logs that belong to the machine. A checkpoint appends what is new, and says from which
//     record on each stream is still needed.
//   - Entries of the replicated log that the machine still refers to are not stored twice. They are copied only when that
//     log is about to drop them.
//   - The head holds all the rest, in full, and names the ranges of the streams and the entries that belong to it.
//
// Invariants:
//   - A head is written only when everything that it names is durable, and is the only point of commit. So a power cut
//     at any moment leaves the last checkpoint or the one before it.
//   - Nothing that the newest durable head names is ever pruned.
//   - Open checks each head against what the disk really holds, and goes back to an earlier one if something is missing.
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

// A EntryID names an entry of the replicated log.
type EntryID struct{ Index, Term uint64 }

// A Log is a run of numbered records, as disk.Log offers it. One goroutine changes it while others read.
type Log interface {
	First() uint64
	Next() uint64
	ReadInto(number uint64, buffer []byte) ([]byte, error)
	Append(parts ...[]byte) error
	Sync() error
	Cut(number uint64) error
	Prune(number uint64) error
	Reset(first uint64) error
}

// Logs are where a Store keeps its data.
type Logs struct {
	Heads, Copies Log
	Streams       []Log
}

// An EntrySource reads the term and the data of an entry from the replica's own log.
type EntrySource func(index uint64) (term uint64, data []byte, err error)

// A Span is the records from First up to Next.
type Span struct{ First, Next uint64 }

func (s Span) within(log Log) bool {
	return s.Next <= log.Next() && (log.First() <= s.First || s.First == s.Next)
}

type head struct {
	At      EntryID
	Streams []Span
	Copies  Span
	Entries []uint64 // the indexes of those that the machine refers to, in order
	Data    []byte
}

// A Store holds the checkpoints of one replica. Save runs on one goroutine at a time. The rest may run beside it.
type Store struct {
	logs   Logs
	source EntrySource

	mu      sync.Mutex
	head    *head                  // the newest that is durable
	copies  map[uint64]uint64      // the record of each copied entry, by index
	sending map[*frameWriter]*head // what each running Send has come to; while there are any, nothing is pruned
}

// Open finds the newest checkpoint whose parts are all there, and cuts off whatever was written after it. If there is
// none, it empties the logs, and the store holds the state before any entry. logFirst is the oldest index in source.
func Open(logs Logs, source EntrySource, logFirst uint64) (*Store, error) {
	s := &Store{logs: logs, source: source}
	next := logs.Heads.Next()
	for ; next > logs.Heads.First(); next-- {
		h, err := s.readHead(next - 1)
		if err != nil {
			return nil, err
		}
		if s.copies = s.findParts(h, logFirst); s.copies != nil {
			s.head = h
			break
		}
	}
	if s.head == nil {
		return s, s.empty()
	}
	err := cutAt(logs.Heads, next) // first, so that no later head outlives its parts
	for i, stream := range logs.Streams {
		err = cmp.Or(err, cutAt(stream, s.head.Streams[i].Next))
	}
	return s, cmp.Or(err, cutAt(logs.Copies, s.head.Copies.Next))
}

func cutAt(log Log, next uint64) error {
	if log.Next() == next {
		return nil
	}
	return log.Cut(next)
}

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
		return nil, fmt.Errorf("the checkpoint has %d streams, and this machine %d", len(h.Streams), len(s.logs.Streams))
	}
	return h, nil
}

func (h *head) encode() []byte {
	fields, _ := rlp.EncodeToBytes(h) // has no field that can fail
	return append([]byte{formatVersion}, fields...)
}

// findParts returns where the copied entries of a head lie, or nil if any of its parts is missing.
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
	// A log that holds the head's own entry holds the same history before it.
	term, _, err := s.source(h.At.Index)
	sameHistory := err == nil && term == h.At.Term
	for _, index := range h.Entries {
		if _, copied := copies[index]; !copied && (!sameHistory || index < logFirst) {
			return nil
		}
	}
	return copies
}

// A Saver writes one checkpoint of a machine, on a goroutine beside it. It appends to the machine's streams. It returns the
// head's data, and the indexes of the entries that a Reader must be able to give back, in order.
type Saver func(streams []*Appender) (data []byte, entries []uint64, err error)

// An Appender adds to one stream. It remembers its first error, which then fails the checkpoint.
type Appender struct {
	log  Log
	span Span
	err  error
}

// Next returns the number that the next record will have.
func (a *Appender) Next() uint64 { return a.span.Next }

// Append adds a record, which it does not keep.
func (a *Appender) Append(record []byte) {
	if a.err == nil {
		a.err = a.log.Append(record)
		a.span.Next++
	}
}

// KeepFrom says that this checkpoint needs no record before that number.
func (a *Appender) KeepFrom(number uint64) { a.span.First = number }

// Save makes a checkpoint durable. The replicated log must be durable up to at. Afterwards it may drop its entries before
// logFirst. After an error the store must not be used again.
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
	}
	if err != nil {
		return err
	}
	if h.Copies, err = s.copyEntries(entries, logFirst); err != nil {
		return err
	}
	if err := s.commit(h); err != nil {
		return err
	}
	sending := s.headsBeingSent() // A transfer that starts later starts from h.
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

// copyEntries copies those of the entries that lie before logFirst, and returns the span of the copies that they need.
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

func (s *Store) addCopy(index uint64, data []byte) (number uint64, err error) {
	number = s.logs.Copies.Next()
	if err := s.logs.Copies.Append(binary.BigEndian.AppendUint64(nil, index), data); err != nil {
		return 0, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.copies[index] = number
	return number, nil
}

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

func (s *Store) prune(h *head) error {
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
		if number, copied = s.copyOf(index); !copied { // It may have been copied, and dropped, just now.
			return nil, err
		}
	}
	record, err := s.logs.Copies.ReadInto(number, nil)
	if err != nil {
		return nil, err
	}
	return record[8:], nil
}

// A Reader gives a machine one checkpoint. Its methods may run on several goroutines.
type Reader struct {
	At EntryID
	// Data is what the Saver returned. It is empty if there is no checkpoint, and the machine starts afresh.
	Data    []byte
	Streams []Records
	Entries []uint64
	// Entry returns the data of one of Entries.
	Entry func(index uint64) ([]byte, error)
}

// Records are the part of a stream that belongs to a checkpoint.
type Records struct {
	Span
	// Read returns a record, in buffer if that is large enough. It also reads the records that later checkpoints append,
	// until they are pruned.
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
