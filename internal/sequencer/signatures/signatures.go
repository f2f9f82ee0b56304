// Package signatures keeps the signatures that the leaders have made. The record has every promise but no signature, so a
// gateway needs both to rebuild an old receipt.
//
// The log is a directory of segments, each named after its first sequence number, with records of one size. Nothing is
// synced or repaired, and nothing waits for the disk: a lost signature only leaves a look-up with the bare promise.
package signatures

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/promise"
)

// Dir is the log's directory within a sequencer's data directory.
const Dir = "signatures"

const (
	// A record is a protocol.KeptSignature and its checksum.
	recordBytes = 8 + 8 + 4 + 8 + 65 + crc32.Size
	// maxSegments is into how many files the log's size is divided. Pruning deletes whole files.
	maxSegments   = 16
	segmentSuffix = ".signed"
	// writeInterval is how much a process that is killed loses.
	writeInterval = 100 * time.Millisecond
	// maxUnwritten bounds the signatures that wait for a stalled disk.
	maxUnwritten = 1 << 17
	// maxDisorder is how many records a search reads on each side of its result. Batches are signed concurrently, so
	// they are only nearly in order.
	maxDisorder = 256
)

// A Log is the log of one sequencer. Any goroutine may call Add and Find.
type Log struct {
	FS       disk.FS
	Dir      string
	MaxBytes int64
	// Sign, unless it is nil, returns what signatures it can for a range of promises that has none.
	Sign func(from, end promise.Sequence) []protocol.KeptSignature
	// Share, unless it is nil, gets the signatures of Add and Sign, for the AddShared of other logs.
	Share func([]protocol.KeptSignature)

	mu sync.Mutex
	// own and shared wait to be written.
	own, shared []protocol.KeptSignature
}

// Of returns what a Log keeps of a signed batch.
func Of(b promise.Batch, signature promise.Signature) protocol.KeptSignature {
	return protocol.KeptSignature{
		First: b.FirstSequence, Epoch: b.Epoch, Count: b.Count, RootStart: [8]byte(b.Root[:]), Signature: signature,
	}
}

func endOf(kept *protocol.KeptSignature) promise.Sequence {
	return kept.First + promise.Sequence(kept.Count)
}

func sorted(signatures []protocol.KeptSignature) []protocol.KeptSignature {
	slices.SortFunc(signatures, func(a, b protocol.KeptSignature) int { return cmp.Compare(a.First, b.First) })
	return signatures
}

// Add keeps a batch's signature. The nil Log keeps nothing.
func (l *Log) Add(b promise.Batch, signature promise.Signature) {
	if l == nil {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.own) < maxUnwritten {
		l.own = append(l.own, Of(b, signature))
	}
}

// AddShared keeps the signatures of another sequencer.
func (l *Log) AddShared(signatures []protocol.KeptSignature) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.shared) < maxUnwritten {
		l.shared = append(l.shared, signatures...)
	}
}

// takeUnwritten returns the waiting signatures in order, with those that Sign has for their holes from next on.
func (l *Log) takeUnwritten(next promise.Sequence) []protocol.KeptSignature {
	l.mu.Lock()
	own, shared := l.own, l.shared
	l.own, l.shared = nil, nil
	l.mu.Unlock()
	for _, kept := range append(sorted(slices.Concat(own, shared)), protocol.KeptSignature{First: math.MaxUint64}) {
		if next < kept.First && l.Sign != nil {
			own = append(own, l.Sign(next, kept.First)...)
		}
		next = max(next, endOf(&kept))
	}
	if len(own) > 0 && l.Share != nil {
		l.Share(own)
	}
	return sorted(slices.Concat(own, shared))
}

// writtenEnd returns the sequence number after the last record on the disk, or 0.
func (l *Log) writtenEnd() promise.Sequence {
	segments, _ := disk.ListOn(l.FS, l.Dir, segmentSuffix)
	if len(segments) == 0 {
		return 0
	}
	var end promise.Sequence
	for record := range slices.Chunk(l.recordsAround(segments[len(segments)-1], math.MaxUint64), recordBytes) {
		if kept := decode(record); kept != nil {
			end = max(end, endOf(kept))
		}
	}
	return end
}

// Run writes the signatures until ctx ends.
func (l *Log) Run(ctx context.Context, log *slog.Logger) {
	var last error
	next := l.writtenEnd()
	for isLast := false; !isLast; {
		select {
		case <-time.After(writeInterval):
		case <-ctx.Done():
			isLast = true
		}
		signatures := l.takeUnwritten(next)
		if len(signatures) == 0 {
			continue
		}
		next = max(next, endOf(&signatures[len(signatures)-1]))
		err := l.write(signatures)
		if err != nil && last == nil {
			log.Warn("cannot keep signatures, so later look-ups will give these promises unsigned", "error", err)
		}
		last = err
	}
}

func (l *Log) segmentFrom(first promise.Sequence) string {
	return filepath.Join(l.Dir, fmt.Sprintf("%020d%s", first, segmentSuffix))
}

// write appends signatures to the last segment or, if that is full, to a new one.
func (l *Log) write(signatures []protocol.KeptSignature) error {
	records := make([]byte, 0, len(signatures)*recordBytes)
	for i := range signatures {
		start := len(records)
		records, _ = binary.Append(records, binary.BigEndian, &signatures[i]) // Its size is fixed.
		records = binary.BigEndian.AppendUint32(records, crc32.ChecksumIEEE(records[start:]))
	}
	segments, err := disk.ListOn(l.FS, l.Dir, segmentSuffix)
	if n := len(segments); n > 0 {
		if err := l.appendTo(segments[n-1], records); !errors.Is(err, errFull) {
			return err
		}
	} else if err = cmp.Or(err, disk.MakeDir(l.FS, l.Dir)); err != nil {
		return err
	}
	for _, oldest := range segments[:max(0, len(segments)+1-maxSegments)] {
		if err := l.FS.Remove(oldest); err != nil {
			return err
		}
	}
	return l.appendTo(l.segmentFrom(signatures[0].First), records)
}

var errFull = errors.New("the segment is full")

// appendTo writes records after a segment's last whole one.
func (l *Log) appendTo(segment string, records []byte) error {
	f, err := l.FS.OpenFile(segment, os.O_WRONLY|os.O_CREATE)
	if err != nil {
		return err
	}
	size, err := f.Size()
	if size > 0 && size+int64(len(records)) > l.MaxBytes/maxSegments {
		err = errFull
	}
	if err == nil {
		_, err = f.WriteAt(records, size-size%recordBytes)
	}
	return errors.Join(err, f.Close())
}

// Find returns the signature of a promise's batch, or nil.
func (l *Log) Find(sequence promise.Sequence) *protocol.KeptSignature {
	segments, _ := disk.ListOn(l.FS, l.Dir, segmentSuffix)
	end, _ := slices.BinarySearch(segments, l.segmentFrom(sequence+1))
	for _, segment := range slices.Backward(segments[max(0, end-2):end]) { // The last may begin with a straggler.
		for record := range slices.Chunk(l.recordsAround(segment, sequence), recordBytes) {
			// Decoding every record would take most of a look-up's time.
			first, count := promise.Sequence(binary.BigEndian.Uint64(record)), promise.Sequence(binary.BigEndian.Uint32(record[16:]))
			if first > sequence || sequence-first >= count {
				continue
			}
			if kept := decode(record); kept != nil {
				return kept
			}
		}
	}
	return nil
}

// recordsAround returns the records of a segment among which that of a promise must be.
func (l *Log) recordsAround(segment string, sequence promise.Sequence) []byte {
	f, err := l.FS.OpenFile(segment, os.O_RDONLY)
	if err != nil {
		return nil
	}
	defer f.Close()
	read := func(first, count int) []byte {
		records := make([]byte, count*recordBytes)
		f.ReadAt(records, int64(first)*recordBytes) // What is not read fails its checksum.
		return records
	}
	size, _ := f.Size()
	after := sort.Search(int(size/recordBytes), func(i int) bool {
		kept := decode(read(i, 1))
		return kept != nil && kept.First > sequence
	})
	return read(max(0, after-maxDisorder), 2*maxDisorder)
}

// decode returns nil for a damaged record.
func decode(record []byte) *protocol.KeptSignature {
	kept := new(protocol.KeptSignature)
	size, err := binary.Decode(record, binary.BigEndian, kept)
	if err != nil || binary.BigEndian.Uint32(record[size:]) != crc32.ChecksumIEEE(record[:size]) {
		return nil
	}
	return kept
}
