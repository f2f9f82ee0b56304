// Package memlog implements checkpoint.Log in memory, for tests and the simulation. A [Log] tracks which of its records
// a power cut could lose. A [Disk] groups the logs of one checkpoint.Store, and injects crashes and damage into them.
package memlog

import (
	"errors"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/keelhaul/keelhaul/internal/platform/checkpoint"
)

// ErrPowerCut is the error of a Log whose Fuse has blown.
var ErrPowerCut = errors.New("the power is cut")

var errNoRecord = errors.New("no such record")

// A Fuse simulates a power cut. It lets the logs that share it make ChangesLeft more changes, and then blows: all later
// changes fail. A nil Fuse never blows.
type Fuse struct{ ChangesLeft int }

// change counts one change, or returns ErrPowerCut if the fuse has blown.
func (f *Fuse) change() error {
	if f == nil {
		return nil
	}
	if f.ChangesLeft == 0 {
		return ErrPowerCut
	}
	f.ChangesLeft--
	return nil
}

// A Log is a checkpoint.Log in memory. The zero Log is empty. One goroutine may change a Log while others read it.
type Log struct {
	Fuse *Fuse

	mu      sync.RWMutex
	first   uint64 // first is the number of records[0].
	synced  uint64 // synced is the number of the first record that a crash may lose.
	records [][]byte
}

// First returns the number of the oldest record.
func (l *Log) First() uint64 {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.first
}

// Next returns the number that the next record will have.
func (l *Log) Next() uint64 {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.next()
}

func (l *Log) next() uint64 { return l.first + uint64(len(l.records)) }

// ReadInto returns a copy of a record, in buffer if buffer is large enough.
func (l *Log) ReadInto(number uint64, buffer []byte) ([]byte, error) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	if number < l.first || number >= l.next() {
		return nil, errNoRecord
	}
	return append(buffer[:0], l.records[number-l.first]...), nil
}

// Append adds one record, which is the concatenation of parts.
func (l *Log) Append(parts ...[]byte) error {
	return l.change(func() { l.records = append(l.records, slices.Concat(parts...)) })
}

// Sync makes all records durable.
func (l *Log) Sync() error { return l.change(func() { l.synced = l.next() }) }

// TruncateFrom drops the records from number on, and makes the remaining records durable.
func (l *Log) TruncateFrom(number uint64) error { return l.change(func() { l.truncateFrom(number) }) }

// Prune drops the synced records before number.
func (l *Log) Prune(number uint64) error {
	return l.change(func() {
		if keep := min(number, l.synced); keep > l.first {
			l.records = l.records[keep-l.first:]
			l.first = keep
		}
	})
}

// Reset drops every record, and makes first the number of the next record.
func (l *Log) Reset(first uint64) error {
	return l.change(func() {
		l.first = first
		l.synced = first
		l.records = nil
	})
}

// change runs do under the lock, unless the fuse has blown.
func (l *Log) change(do func()) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	err := l.Fuse.change()
	if err == nil {
		do()
	}
	return err
}

func (l *Log) truncateFrom(next uint64) {
	l.first = min(l.first, next)
	l.records = slices.Clip(l.records[:next-l.first])
	l.synced = next
}

// A Disk is the logs of one checkpoint.Store: the heads, the copies, and then the streams.
type Disk []*Log

// NewDisk returns empty logs for a state machine with the given number of streams.
func NewDisk(streams int) Disk {
	d := make(Disk, 2+streams)
	for i := range d {
		d[i] = new(Log)
	}
	return d
}

// Logs returns the logs in the form that checkpoint.Open takes.
func (d Disk) Logs() checkpoint.Logs {
	logs := checkpoint.Logs{Heads: d[0], Copies: d[1]}
	for _, stream := range d[2:] {
		logs.Streams = append(logs.Streams, stream)
	}
	return logs
}

// SetFuse makes all the logs share one fuse, which may be nil.
func (d Disk) SetFuse(fuse *Fuse) {
	for _, l := range d {
		l.Fuse = fuse
	}
}

// Clone returns an independent copy of d, in which every record is synced.
func (d Disk) Clone() Disk {
	clone := make(Disk, len(d))
	for i, l := range d {
		clone[i] = &Log{first: l.first, synced: l.Next(), records: slices.Clone(l.records)}
	}
	return clone
}

// Crash drops a random suffix of the unsynced records of each log, and removes the fuse.
func (d Disk) Crash(random *rand.Rand) {
	for _, l := range d {
		l.Fuse = nil
		l.truncateFrom(l.synced + random.Uint64N(l.Next()-l.synced+1))
	}
}

// Damage truncates one random log at a random record, as a failed checksum does.
func (d Disk) Damage(random *rand.Rand) {
	l := d[random.IntN(len(d))]
	l.truncateFrom(l.first + random.Uint64N(l.Next()-l.first+1))
}
