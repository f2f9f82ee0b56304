// Package memlog is a checkpoint.Log in memory, for tests and the simulation. It knows which records a power cut would lose.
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

// A Fuse lets the logs that share it make a number of changes, and fails all later ones. The nil Fuse never blows.
type Fuse struct{ ChangesLeft int }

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

// A Log is empty if it is zero. One goroutine may change it while others read.
type Log struct {
	Fuse *Fuse

	mu            sync.RWMutex
	first, synced uint64
	records       [][]byte
}

func (l *Log) First() uint64 {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.first
}

func (l *Log) Next() uint64 {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.next()
}

func (l *Log) next() uint64 { return l.first + uint64(len(l.records)) }

func (l *Log) ReadInto(number uint64, buffer []byte) ([]byte, error) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	if number < l.first || number >= l.next() {
		return nil, errNoRecord
	}
	return append(buffer[:0], l.records[number-l.first]...), nil
}

func (l *Log) Append(parts ...[]byte) error {
	return l.change(func() { l.records = append(l.records, slices.Concat(parts...)) })
}

func (l *Log) Sync() error { return l.change(func() { l.synced = l.next() }) }

func (l *Log) Cut(number uint64) error { return l.change(func() { l.cut(number) }) }

func (l *Log) Prune(number uint64) error {
	return l.change(func() {
		if keep := min(number, l.synced); keep > l.first {
			l.first, l.records = keep, l.records[keep-l.first:]
		}
	})
}

func (l *Log) Reset(first uint64) error {
	return l.change(func() { l.first, l.synced, l.records = first, first, nil })
}

func (l *Log) change(do func()) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	err := l.Fuse.change()
	if err == nil {
		do()
	}
	return err
}

func (l *Log) cut(next uint64) {
	l.first = min(l.first, next)
	l.records, l.synced = slices.Clip(l.records[:next-l.first]), next
}

// A Disk is the logs of one checkpoint.Store.
type Disk []*Log

// NewDisk returns empty logs for a machine with that many streams.
func NewDisk(streams int) Disk {
	d := make(Disk, 2+streams)
	for i := range d {
		d[i] = new(Log)
	}
	return d
}

// Logs returns the disk as a Store takes it.
func (d Disk) Logs() checkpoint.Logs {
	logs := checkpoint.Logs{Heads: d[0], Copies: d[1]}
	for _, stream := range d[2:] {
		logs.Streams = append(logs.Streams, stream)
	}
	return logs
}

// SetFuse gives all the logs one fuse, or none.
func (d Disk) SetFuse(fuse *Fuse) {
	for _, l := range d {
		l.Fuse = fuse
	}
}

// Clone returns a copy that changes apart from d.
func (d Disk) Clone() Disk {
	clone := make(Disk, len(d))
	for i, l := range d {
		clone[i] = &Log{first: l.first, synced: l.Next(), records: slices.Clone(l.records)}
	}
	return clone
}

// Crash loses some of the records that are not synced, in each log by itself.
func (d Disk) Crash(random *rand.Rand) {
	for _, l := range d {
		l.Fuse = nil
		l.cut(l.synced + random.Uint64N(l.Next()-l.synced+1))
	}
}

// Damage cuts one log anywhere, as a failed checksum does.
func (d Disk) Damage(random *rand.Rand) {
	l := d[random.IntN(len(d))]
	l.cut(l.first + random.Uint64N(l.Next()-l.first+1))
}
