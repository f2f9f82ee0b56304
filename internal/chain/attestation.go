package chain

import (
	"errors"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/rlp"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

// maxAttestationBytes bounds what is read of a file that may be damaged.
const maxAttestationBytes = 4096

// An attestationFile keeps the newest protocol.Attestation, so that a chain that has restarted can still prove how far
// the record went. It is overwritten in place, and fsynced only before a checkpoint: after a power cut, only the
// checkpoint says that a block was final. A torn write leaves a signature that nobody accepts.
type attestationFile struct {
	path   string
	newest atomic.Pointer[protocol.Attestation]

	mutex   sync.Mutex
	written *protocol.Attestation
}

func loadAttestation(dataDir string) *attestationFile {
	f := &attestationFile{path: filepath.Join(dataDir, "attestation")}
	file, err := os.Open(f.path)
	if err != nil {
		return f
	}
	defer file.Close()
	if stored := new(protocol.Attestation); rlp.NewStream(file, maxAttestationBytes).Decode(stored) == nil {
		f.written = stored
		f.newest.Store(stored)
	}
	return f
}

// save writes the newest attestation, and fsyncs it if durably is set.
func (f *attestationFile) save(durably bool) error {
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
