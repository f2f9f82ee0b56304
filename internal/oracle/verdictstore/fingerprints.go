package verdictstore

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"
	"os"
	"path/filepath"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/oracle/record"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
)

// A Store remembers the fingerprints of its blocks long after it has pruned them. With those, a node that was away
// learns that its own blocks are of the same history, and need not set them aside. Members compare their
// records by them too.
//
// The file is a ring, in which a block's number gives its place. It has no checksums, because an entry that is damaged,
// missing or of another block merely fails to match. For the same reason, a Store carries on if it cannot write one.
const (
	fingerprintsFile = "record.fingerprints"
	fingerprintBytes = 8
	// fingerprintCount covers 48 days at a block a second, in 32 MiB.
	fingerprintCount = 1 << 22
)

func fingerprintOf(hash common.Hash) uint64 { return binary.BigEndian.Uint64(hash[:fingerprintBytes]) }

func fingerprintOffset(block uint64) int64 { return int64(block%fingerprintCount) * fingerprintBytes }

// withFingerprints opens the file, which it creates if need be, for one call of use.
func (store *Store) withFingerprints(use func(*os.File) error) error {
	f, err := os.OpenFile(filepath.Join(store.dir, fingerprintsFile), os.O_RDWR|os.O_CREATE, 0o644)
	if err != nil {
		return err
	}
	return errors.Join(use(f), f.Close())
}

// remember notes a block's fingerprint, which is durable from the next saved checkpoint on. That is also when a
// file that cannot be written is reported.
func (store *Store) remember(b *record.Block) {
	_ = store.withFingerprints(func(f *os.File) error {
		_, err := f.WriteAt(binary.BigEndian.AppendUint64(nil, fingerprintOf(b.Hash)), fingerprintOffset(b.Number))
		return err
	})
}

// recall returns a block's fingerprint. If the Store does not know it, the result is 0 or another block's.
func (store *Store) recall(block uint64) uint64 {
	var entry [fingerprintBytes]byte
	_ = store.withFingerprints(func(f *os.File) error {
		_, err := f.ReadAt(entry[:], fingerprintOffset(block))
		return err
	})
	return binary.BigEndian.Uint64(entry[:])
}

// Describe returns the Store's side of a comparison with a record that ends at height.
func (store *Store) Describe(height uint64) (d protocol.VoterHead) {
	end := store.Head().Height
	d.Height = min(height, end)
	if hash, isRetained := store.HashOf(d.Height); isRetained {
		d.Fingerprint = fingerprintOf(hash)
	} else if d.Height > 0 && end-d.Height < fingerprintCount {
		d.Fingerprint = store.recall(d.Height)
	}
	if last, err := store.blocks.Block(end); err == nil {
		d.EndMs = last.TimeMs
	}
	return d
}

// MayContinue reports whether the Store's history may go on in the place of another that was described to it. That is
// so if either is empty, or both have the same block. If one no longer knows that block, the two ended far apart, and
// the one that ended earlier is outdated or lost.
func (store *Store) MayContinue(other protocol.VoterHead) bool {
	own := store.Describe(other.Height)
	if own.Fingerprint != 0 && other.Fingerprint != 0 {
		return own.Fingerprint == other.Fingerprint
	}
	return other.Height == 0 || own.EndMs >= other.EndMs
}

// Contradicts reports whether the Store has, or had before pruning it, another block at that height.
func (store *Store) Contradicts(height uint64, hash common.Hash) bool {
	own := store.Describe(height)
	return own.Height == height && own.Differs(protocol.VoterHead{Fingerprint: fingerprintOf(hash)})
}

// forgetFingerprints durably forgets all fingerprints, for a Store that may be changing to another history.
func (store *Store) forgetFingerprints() error {
	return errors.Join(os.RemoveAll(filepath.Join(store.dir, fingerprintsFile)), disk.OS.SyncDir(store.dir))
}

// syncFingerprints makes the fingerprints durable, or warns that it cannot.
func (store *Store) syncFingerprints() {
	if err := store.withFingerprints((*os.File).Sync); err != nil {
		store.log.Warn("cannot keep the fingerprints of the blocks; nodes that were away may set theirs aside", "error", err)
	}
}

// isConfirmed reports whether the Store's blocks all belong to the history that the sources of these headers have. It
// takes half of the sources, so that one member which lies cannot make an oracle erase its blocks. A source that has
// pruned by lower limits of retention does not count, because this Store is meant to keep such blocks.
func (store *Store) isConfirmed(headers []StreamHeader) bool {
	_, last := store.blocks.Range()
	hash, isRetained := store.HashOf(last)
	retainMiB, retainMs := store.retention()
	confirmations := 0
	for _, header := range headers {
		keepsAsMuch := header.RetainMiB >= retainMiB && header.RetainMs >= retainMs
		if header.Parent == fingerprintOf(hash) && keepsAsMuch {
			confirmations++
		}
	}
	return isRetained && 2*confirmations >= len(headers)
}

// retention returns the Store's limits of retention, as a StreamHeader states them.
func (store *Store) retention() (mib, ms uint64) {
	return uint64(store.tuning.RetainMiB), uint64(store.tuning.RetainFor.Milliseconds())
}

// prunedByFile holds the limits of retention by which a Store last pruned. They may have been raised since.
const prunedByFile = "record.pruned-by"

// markPruned notes that the Store has just pruned blocks by its present limits.
func (store *Store) markPruned() error {
	mib, ms := store.retention()
	if markedMiB, markedMs := store.prunedBy(); markedMiB == mib && markedMs == ms {
		return nil
	}
	return disk.WriteFile(filepath.Join(store.dir, prunedByFile), func(w io.Writer) error {
		return binary.Write(w, binary.BigEndian, [2]uint64{mib, ms})
	})
}

// prunedBy returns the limits by which the Store last pruned, or zeros if it does not know them.
func (store *Store) prunedBy() (mib, ms uint64) {
	var limits [2]uint64
	read := func(r *bufio.Reader) error { return binary.Read(r, binary.BigEndian, &limits) }
	if disk.ReadFile(filepath.Join(store.dir, prunedByFile), read) != nil {
		return 0, 0
	}
	return limits[0], limits[1]
}
