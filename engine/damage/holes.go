package damage

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/batchrepr"
	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"
	"github.com/cockroachdb/pebble/v2/wal"
)

// Pebble's manifest lists its tables, and its logs have the writes that are in no table yet. Pebble takes a bad record of the manifest
// for its end, deletes the tables that later records have added, and replays whichever logs it finds. The database then has its
// newest writes, and older values in place of some earlier ones. No read can tell.

// CheckForHoles returns an error that wraps ErrCorrupt if Pebble would open a database without some of its earlier writes. Call it
// before Pebble opens that. The newest writes may be missing, as after a power cut.
func CheckForHoles(dir string) error {
	name, err := atomicfs.ReadMarker(vfs.Default, dir, "manifest")
	if errors.Is(err, fs.ErrNotExist) || (err == nil && name == "") {
		return nil // Pebble has yet to create it.
	} else if err != nil {
		return err
	}
	m, err := readManifest(filepath.Join(dir, name))
	if err != nil {
		return err
	}
	logs, err := wal.Scan(wal.Dir{FS: vfs.Default, Dirname: dir})
	if err != nil {
		return err
	}
	// A power cut can tear the last record. But Pebble deletes a log only once the record that replaces it is durable.
	if _, hasLog := logs.Get(m.firstLog); m.endsBadly && !hasLog {
		return fmt.Errorf("%w: %s has a bad record", ErrCorrupt, name)
	}
	next := m.lastWrite + 1
	for _, log := range logs {
		if log.Num < m.firstLog {
			continue
		}
		if next, err = followWrites(log, next); err != nil {
			return err
		}
	}
	return nil
}

// A manifest is what Pebble would learn from that file.
type manifest struct {
	firstLog wal.NumWAL // the first that it replays
	// lastWrite is the number of the last write before the last record. No table has a later one.
	lastWrite uint64
	endsBadly bool
}

func readManifest(path string) (manifest, error) {
	const beforeFirstWrite = 9 // Pebble reserves the numbers up to this.
	m := manifest{lastWrite: beforeFirstWrite}
	file, err := vfs.Default.Open(path)
	if err != nil {
		return m, err
	}
	defer file.Close()
	for records := record.NewReader(file, 0); ; {
		var edit []byte
		r, err := records.Next()
		if err == nil {
			edit, err = io.ReadAll(r)
		}
		if err != nil {
			m.endsBadly = err != io.EOF
			return m, nil
		}
		m.apply(edit)
	}
}

// apply reads the first fields of a record, each of which is a tag and a number. Pebble does not export its decoder.
func (m *manifest) apply(edit []byte) {
	const comparerTag, firstLogTag, nextFileTag, lastWriteTag = 1, 2, 3, 4
	for len(edit) > 1 {
		number, size := binary.Uvarint(edit[1:])
		if size <= 0 {
			return
		}
		switch edit[0] {
		case comparerTag: // The number is the length of a name.
			size += int(min(number, uint64(len(edit)-1-size)))
		case firstLogTag:
			m.firstLog = wal.NumWAL(number)
		case nextFileTag:
		case lastWriteTag:
			m.lastWrite = max(m.lastWrite, number)
		default:
			return
		}
		edit = edit[1+size:]
	}
}

// followWrites returns the number of the write after a log's last. It fails if the log begins later than at next.
func followWrites(log wal.LogicalLog, next uint64) (uint64, error) {
	batches := log.OpenForRead()
	defer batches.Close()
	for {
		start := make([]byte, batchrepr.HeaderLen)
		batch, _, err := batches.NextRecord()
		if err == nil {
			_, err = io.ReadFull(batch, start)
		}
		if err != nil { // Pebble stops here too, and fails unless this is the last log.
			return next, nil
		}
		header, _ := batchrepr.ReadHeader(start) // It is long enough.
		if first := uint64(header.SeqNum); first > next {
			return next, fmt.Errorf("%w: the writes from %d to %d are in no table and no log", ErrCorrupt, next, first-1)
		}
		next = max(next, uint64(header.SeqNum)+uint64(header.Count))
	}
}
