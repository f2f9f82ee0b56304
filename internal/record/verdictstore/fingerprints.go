package verdictstore

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/promise"
)

// A Store remembers the fingerprints of its blocks long after it has pruned them. With those, a node that was away
// learns that its own blocks are of the same history, and need not set them aside. Members compare their
// records by them too. A member also remembers those of the chains' blocks, by which a chain checks an old disk. A Store
// carries on if it cannot write one, and then does not know that block.
const (
	fingerprintsDir = "fingerprints"
	// uncheckedFingerprintsFile is where earlier versions kept the fingerprints, without checksums.
	uncheckedFingerprintsFile = "record.fingerprints"
	// recordFingerprints covers 48 days at a block a second, in 48 MiB.
	recordFingerprints = 1 << 22
	// chainFingerprints covers 24 days at a block every 2 s, in 12 MiB for each chain.
	chainFingerprints = 1 << 20
)

func (store *Store) recordRing() fingerprintRing {
	return fingerprintRing{filepath.Join(store.dir, fingerprintsDir, recordDir), recordFingerprints}
}

func (store *Store) chainRing(chainID uint64) fingerprintRing {
	return fingerprintRing{filepath.Join(store.dir, fingerprintsDir, fmt.Sprint("chain-", chainID)), chainFingerprints}
}

// chainsToRemember returns the chains whose fingerprints the Store keeps. No chain asks an oracle.
func (store *Store) chainsToRemember() []genesis.Chain {
	if store.isOracle {
		return nil
	}
	return store.genesis.Chains
}

// remember notes the fingerprints of a block and of its rollup blocks, which are durable from the next saved checkpoint
// on. That is also when a file that cannot be written is reported.
func (store *Store) remember(b *record.Block) {
	_ = store.recordRing().write(b.Number, b.Hash)
	for _, chain := range store.chainsToRemember() {
		var first uint64
		var hashes []common.Hash
		for i := range b.Rollups {
			if header := &b.Rollups[i].Header; header.ChainID == chain.ChainID {
				first = cmp.Or(first, uint64(header.Number))
				hashes = append(hashes, header.Hash(store.genesis))
			}
		}
		if len(hashes) > 0 {
			_ = store.chainRing(chain.ChainID).write(first, hashes...)
		}
	}
}

// RollupFingerprints yields the fingerprints that the Store knows of a chain's final blocks from one number to another.
func (store *Store) RollupFingerprints(
	chain int, from, to promise.BlockNumber, yield func(protocol.RollupFingerprint) error,
) error {
	newest, err := store.newestRollup(chain)
	if err != nil {
		return err
	}
	ring, last := store.chainRing(newest.Header.ChainID), newest.Header.Number
	oldest := max(last, chainFingerprints) - chainFingerprints + 1
	for number := max(from, oldest); number <= min(to, last) && err == nil; number++ {
		if fingerprint := ring.read(uint64(number)); fingerprint != 0 {
			err = yield(protocol.RollupFingerprint{Number: number, Fingerprint: fingerprint})
		}
	}
	return err
}

// Describe returns the Store's side of a comparison with a record that ends at height.
func (store *Store) Describe(height uint64) (d protocol.VoterHead) {
	end := store.Head().Height
	d.Height = min(height, end)
	if hash, isRetained := store.HashOf(d.Height); isRetained {
		d.Fingerprint = protocol.Fingerprint(hash)
	} else {
		d.Fingerprint = store.recordRing().read(d.Height)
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
	return own.Height == height && own.Differs(protocol.VoterHead{Fingerprint: protocol.Fingerprint(hash)})
}

// forgetFingerprints durably forgets all fingerprints, for a Store that may be changing to another history.
func (store *Store) forgetFingerprints() error {
	return errors.Join(os.RemoveAll(filepath.Join(store.dir, fingerprintsDir)), disk.OS.SyncDir(store.dir))
}

// syncFingerprints makes the fingerprints durable, or warns that it cannot.
func (store *Store) syncFingerprints() {
	_ = os.Remove(filepath.Join(store.dir, uncheckedFingerprintsFile)) // It only takes up room.
	err := store.recordRing().sync()
	for _, chain := range store.chainsToRemember() {
		err = errors.Join(err, store.chainRing(chain.ChainID).sync())
	}
	if err != nil {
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
		if header.Parent == protocol.Fingerprint(hash) && keepsAsMuch {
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
