package verdictstore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"os"
	"path/filepath"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

// A fingerprintRing is a file with the fingerprints of the last size blocks. A block's number gives the place of its
// entry. A fingerprint that differs can stop a node, so each entry has a checksum, which covers the number too. An
// entry that is damaged, missing or of another block then counts as unknown.
type fingerprintRing struct {
	path string
	size uint64
}

// ringEntryBytes is the size of a fingerprint and its checksum.
const ringEntryBytes = 8 + crc32.Size

func ringEntry(block, fingerprint uint64) []byte {
	covered := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, block), fingerprint)
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(nil, fingerprint), crc32.ChecksumIEEE(covered))
}

func (r fingerprintRing) offset(block uint64) int64 { return int64(block%r.size) * ringEntryBytes }

// update opens the file, which it creates if need be, for one call of use.
func (r fingerprintRing) update(use func(*os.File) error) error {
	if err := os.MkdirAll(filepath.Dir(r.path), 0o755); err != nil {
		return err
	}
	f, err := os.OpenFile(r.path, os.O_WRONLY|os.O_CREATE, 0o644)
	if err != nil {
		return err
	}
	return errors.Join(use(f), f.Close())
}

// write notes the hashes of consecutive blocks, from first on.
func (r fingerprintRing) write(first uint64, hashes ...common.Hash) error {
	return r.update(func(f *os.File) error {
		for i, hash := range hashes {
			block := first + uint64(i)
			if _, err := f.WriteAt(ringEntry(block, protocol.Fingerprint(hash)), r.offset(block)); err != nil {
				return err
			}
		}
		return nil
	})
}

func (r fingerprintRing) sync() error { return r.update((*os.File).Sync) }

// read returns a block's fingerprint, or 0 if it is unknown.
func (r fingerprintRing) read(block uint64) uint64 {
	f, err := os.Open(r.path)
	if err != nil {
		return 0
	}
	defer f.Close()
	entry := make([]byte, ringEntryBytes)
	_, err = f.ReadAt(entry, r.offset(block))
	fingerprint := binary.BigEndian.Uint64(entry)
	if err != nil || !bytes.Equal(entry, ringEntry(block, fingerprint)) {
		return 0
	}
	return fingerprint
}
