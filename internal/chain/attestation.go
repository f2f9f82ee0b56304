package chain

import (
	"errors"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/rlp"
)

// maxProofBytes bounds what is read of a file that may be damaged.
const maxProofBytes = 4096

// A proofFile keeps the newest protocol.Attestation or protocol.Voucher, so that a chain that has restarted can still
// prove how far the record or the promises went. It is overwritten in place, and fsynced only before a checkpoint. A
// torn write leaves a proof that nobody accepts.
type proofFile[T any] struct {
	path   string
	newest atomic.Pointer[T]

	mutex   sync.Mutex
	written *T
}

func loadProof[T any](dataDir, name string) *proofFile[T] {
	f := &proofFile[T]{path: filepath.Join(dataDir, name)}
	file, err := os.Open(f.path)
	if err != nil {
		return f
	}
	defer file.Close()
	if stored := new(T); rlp.NewStream(file, maxProofBytes).Decode(stored) == nil {
		f.written = stored
		f.newest.Store(stored)
	}
	return f
}

// save writes the newest proof, and fsyncs it if durably is set.
func (f *proofFile[T]) save(durably bool) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	newest := f.newest.Load()
	if newest == nil || (newest == f.written && !durably) {
		return nil
	}
	f.written = newest
	encoded, err := rlp.EncodeToBytes(newest)
	if err != nil {
		return err
	}
	file, err := os.OpenFile(f.path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	if _, err = file.Write(encoded); err == nil && durably {
		err = file.Sync()
	}
	return errors.Join(err, file.Close())
}

func (d *diskStore) saveProofs(durably bool) error {
	return errors.Join(d.attestation.save(durably), d.voucher.save(durably))
}
