package damage

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/batchrepr"
	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"
	"github.com/cockroachdb/pebble/v2/wal"
)

// Pebble's manifest lists its tables, and its logs have the writes that are in no table yet. Pebble takes a bad record of the manifest
// for its end, deletes the tables that later records have added, and replays whichever logs it finds, even if one is lost. The database then has its
// newest writes, and older values in place of some earlier ones. No read can tell.

// CheckForHoles returns an error that wraps ErrCorrupt if Pebble would open a database without some of its earlier writes. Call it
// before Pebble opens that. The newest writes may be missing, as after a power cut.
func CheckForHoles(dir string) error {
	name, err := atomicfs.ReadMarker(vfs.Default, dir, "manifest")
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil // Pebble has yet to create it.
	case err != nil:
		return err
	case name == "":
		return checkIsNew(dir)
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
	var next uint64 // the number of the write after the last one so far, or 0
	for _, log := range logs {
		if log.Num < m.firstLog {
			continue
		}
		first, end := readWrites(log)
		switch {
		case first == 0:
			continue
		case next > 0 && first > next, next == 0 && log.Num > m.firstLog && !m.mayEndWith(first-1):
			return fmt.Errorf("%w: the writes before those of the log %s are lost", ErrCorrupt, log.Num)
		}
		next = end
	}
	return nil
}

// checkIsNew is for a directory in which no marker names a manifest. Pebble would delete its tables, and replay its logs into a new database.
func checkIsNew(dir string) error {
	names, err := vfs.Default.List(dir)
	hasTables := slices.ContainsFunc(names, func(name string) bool { return filepath.Ext(name) == tableSuffix })
	if isOfOldFormat := slices.Contains(names, "CURRENT"); hasTables && !isOfOldFormat {
		return fmt.Errorf("%w: no file names the manifest", ErrCorrupt)
	}
	return err
}

// A manifest is what Pebble would learn from that file.
type manifest struct {
	firstLog wal.NumWAL // the first that it replays
	// lastWrites has the number of the last write before each record, from the one that has set firstLog on.
	lastWrites []uint64
	// isInherited is set if firstLog comes from an earlier manifest, whose records are gone.
	isInherited bool
	endsBadly   bool
}

// mayEndWith reports whether the tables can end with a write, although the first log is missing or empty. That is so after a start,
// which skips a number for its logs, and numbers its writes on from the last record.
func (m *manifest) mayEndWith(write uint64) bool {
	const beforeFirstWrite = 9 // Pebble reserves the numbers up to this.
	if len(m.lastWrites) == 0 {
		return write == beforeFirstWrite
	}
	return slices.Contains(m.lastWrites, write) || m.isInherited && write < m.lastWrites[0]
}

func readManifest(path string) (m manifest, err error) {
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
	isFirst := false // Only a manifest's first record names the comparer.
	for len(edit) > 1 {
		number, size := binary.Uvarint(edit[1:])
		if size <= 0 {
			return
		}
		switch edit[0] {
		case comparerTag: // The number is the length of a name.
			size += int(min(number, uint64(len(edit)-1-size)))
			isFirst = true
		case firstLogTag:
			m.firstLog, m.lastWrites, m.isInherited = wal.NumWAL(number), nil, isFirst
		case nextFileTag:
		case lastWriteTag:
			if number > 0 {
				m.lastWrites = append(m.lastWrites, number)
			}
		default:
			return
		}
		edit = edit[1+size:]
	}
}

// readWrites returns the number of a log's first write, and that of the one after its last. Both are 0 if it is empty.
func readWrites(log wal.LogicalLog) (first, end uint64) {
	batches := log.OpenForRead()
	defer batches.Close()
	for {
		start := make([]byte, batchrepr.HeaderLen)
		batch, _, err := batches.NextRecord()
		if err == nil {
			_, err = io.ReadFull(batch, start)
		}
		if err != nil { // Pebble stops here too.
			return first, end
		}
		header, _ := batchrepr.ReadHeader(start) // It is long enough.
		first, end = cmp.Or(first, uint64(header.SeqNum)), uint64(header.SeqNum)+uint64(header.Count)
	}
}
