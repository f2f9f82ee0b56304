package history

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"

	"github.com/ethereum/go-ethereum/rlp"

	"github.com/keelhaul/keelhaul/internal/platform/disk"
)

// On disk, one load generator's history is a directory. Each stream is a disk.Log, and each log record is a chunk of
// RLP items. The manifest is written last, and its counts reveal a stream that has lost its end.
const (
	manifestFile = "run.json"
	format       = 3
	chunkBytes   = 128 << 10
	// A log allocates its space one segment at a time, and keeps a file open for each segment. So streams with many
	// items get large segments, and the other streams get small ones.
	busySegment  = 8 << 20
	quietSegment = 1 << 20

	requestsStream     = "requests"
	blocksStream       = "blocks-" // followed by the chain's name
	settlementStream   = "settlement"
	observationsStream = "sightings" // the name is part of the format
	collateralStream   = "collateral"
	balancesStream     = "balances"
	usageStream        = "usage"
)

// A manifest is the content of run.json. Counts holds the number of items in each stream.
type manifest struct {
	Format int `json:"format"`
	Run
	Counts map[string]uint64 `json:"counts"`
}

// A Writer streams a history to disk.
type Writer struct {
	Requests     Stream[Request]
	Blocks       []Stream[Block]
	Settlement   Stream[Settlement]
	Observations Stream[Observation]
	Collateral   Stream[Collateral]
	Balances     Stream[Balance]
	Usage        Stream[Usage]

	dir   string
	run   *Run
	files []*file
}

// A Stream appends items of one kind to a history. It is safe for concurrent use. Writer.Close reports its errors.
type Stream[T any] struct{ file *file }

// Add appends an item.
func (s Stream[T]) Add(item *T) { s.file.add(item) }

// Create starts a history in the new directory dir. The caller may go on filling in run until Close.
func Create(dir string, run *Run) (*Writer, error) {
	if err := errors.Join(os.MkdirAll(filepath.Dir(dir), 0o755), os.Mkdir(dir, 0o755)); err != nil {
		return nil, fmt.Errorf("%w; give the history a directory of its own", err)
	}
	w := &Writer{dir: dir, run: run}
	var failure error
	open := func(name string, segment int64) *file {
		// A log that keeps holes has an index, so no Append waits for an fsync.
		log, err := disk.Open(filepath.Join(dir, name), disk.Options{SegmentBytes: segment, KeepHoles: true})
		failure = errors.Join(failure, err)
		w.files = append(w.files, &file{name: name, log: log})
		return w.files[len(w.files)-1]
	}
	w.Requests.file = open(requestsStream, busySegment)
	w.Settlement.file = open(settlementStream, quietSegment)
	w.Observations.file = open(observationsStream, quietSegment)
	w.Collateral.file = open(collateralStream, quietSegment)
	w.Balances.file = open(balancesStream, quietSegment)
	w.Usage.file = open(usageStream, quietSegment)
	for _, chain := range run.Genesis.Chains {
		w.Blocks = append(w.Blocks, Stream[Block]{open(blocksStream+chain.Name, busySegment)})
	}
	return w, failure
}

// Close syncs the streams, and then writes the manifest, which makes the history complete.
func (w *Writer) Close() (err error) {
	m := manifest{Format: format, Run: *w.run, Counts: map[string]uint64{}}
	for _, f := range w.files {
		f.flush()
		m.Counts[f.name] = f.count
		err = errors.Join(err, f.err, f.log.Sync(), f.log.Close())
	}
	text, encodeErr := json.MarshalIndent(m, "", "  ")
	if err = errors.Join(err, encodeErr); err != nil {
		return fmt.Errorf("write the history to %s: %w", w.dir, err)
	}
	return os.WriteFile(filepath.Join(w.dir, manifestFile), append(text, '\n'), 0o644)
}

// A file is the log of one stream, with the chunk of items that has not been appended yet.
type file struct {
	name string
	log  *disk.Log

	mu    sync.Mutex
	chunk bytes.Buffer
	count uint64
	err   error // the first error; later items are dropped
}

func (f *file) add(item any) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.err == nil {
		f.err = rlp.Encode(&f.chunk, item)
		f.count++
	}
	if f.chunk.Len() >= chunkBytes {
		f.flush()
	}
}

func (f *file) flush() {
	if f.err == nil && f.chunk.Len() > 0 {
		f.err = f.log.Append(f.chunk.Bytes())
	}
	f.chunk.Reset()
}
