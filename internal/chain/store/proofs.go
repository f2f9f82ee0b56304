package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/rlp"

	"github.com/keelhaul/keelhaul/internal/chain/machine"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
)

// maxProofBytes bounds what is read of a file that may be damaged.
const maxProofBytes = 4096

// A proofFile keeps the newest protocol.Attestation or protocol.Voucher, so that a chain that has restarted can still
// prove how far the record or the promises went. It is overwritten in place. A torn write leaves a claim without a
// proof, which matters only if the replicas' logs end before it.
type proofFile[T any] struct {
	path   string
	newest atomic.Pointer[T]

	mutex   sync.Mutex
	durable *T // the last that this process has fsynced
}

func loadProof[T any](dataDir, name string) *proofFile[T] {
	f := &proofFile[T]{path: filepath.Join(dataDir, name)}
	f.newest.Store(readProof[T](disk.OS, f.path))
	return f
}

// readProof returns nil if the file is missing or damaged.
func readProof[T any](fsys disk.FS, path string) *T {
	file, err := fsys.OpenFile(path, os.O_RDONLY)
	if err != nil {
		return nil
	}
	defer file.Close()
	content := make([]byte, maxProofBytes)
	n, _ := file.ReadAt(content, 0) // It ends with the file.
	_, _, rest, err := rlp.Split(content[:n])
	encoded, stored := content[:n-len(rest)], new(T)
	if err != nil || rlp.DecodeBytes(encoded, stored) != nil {
		return nil
	}
	if bytes.HasPrefix(rest, []byte(checksumMark)) && !bytes.HasPrefix(rest, checksumOf(encoded)) {
		return nil
	}
	return stored
}

// checksumMark begins the checksum after a proof, which release 6 neither writes nor reads. Without one, a flipped bit could raise
// the proof's height, and no true proof would replace it.
const checksumMark = "crc1"

func checksumOf(encoded []byte) []byte {
	return binary.BigEndian.AppendUint32([]byte(checksumMark), crc32.ChecksumIEEE(encoded))
}

// save makes the newest proof durable.
func (f *proofFile[T]) save() error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	newest := f.newest.Load()
	if newest == f.durable {
		return nil
	}
	encoded, err := rlp.EncodeToBytes(newest)
	if err != nil {
		return err
	}
	file, err := disk.OS.OpenFile(f.path, os.O_RDWR|os.O_CREATE)
	if err != nil {
		return err
	}
	if _, err = file.WriteAt(append(encoded, checksumOf(encoded)...), 0); err == nil {
		if err = file.Sync(); err == nil && f.durable == nil {
			err = disk.OS.SyncDir(filepath.Dir(f.path))
		}
		if err == nil {
			f.durable = newest
		}
	}
	return errors.Join(err, file.Close())
}

// Proofs returns what the disk has kept of the chain's evidence.
func (d *Store) Proofs() machine.Proofs {
	p := machine.Proofs{Attestation: d.attestation.newest.Load(), Voucher: d.voucher.newest.Load()}
	if marks := d.ages.marks; len(marks) > 0 {
		p.Height = marks[len(marks)-1].Height
	}
	return p
}

// SavedAttestation returns the attestation in a data directory that no Store has open, or nil.
func SavedAttestation(fsys disk.FS, dataDir string) *protocol.Attestation {
	return readProof[protocol.Attestation](fsys, filepath.Join(dataDir, "attestation"))
}

func (d *Store) keepIfNewest(a *protocol.Attestation) {
	for a != nil {
		known := d.attestation.newest.Load()
		if (known != nil && known.Height >= a.Height) || d.attestation.newest.CompareAndSwap(known, a) {
			return
		}
	}
}
