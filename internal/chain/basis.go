package chain

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"sync"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
)

// A savedBasis keeps the latest basis that came with a Ping in a file of its own. Refusals bring no legs, so no log
// record would hold it. It changes only with the sequencers' leader, or after their disks have stalled.
type savedBasis struct {
	path   string
	onDisk protocol.Basis // Only the goroutine that calls save uses it.

	mu     sync.Mutex
	latest protocol.Basis
}

// load reads the file. One that is missing or damaged knows of no basis, like a new disk.
func (b *savedBasis) load() error {
	var basis protocol.Basis
	err := disk.ReadFile(b.path, func(in *bufio.Reader) error { return binary.Read(in, binary.BigEndian, &basis) })
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, disk.ErrCorrupt) {
		return nil
	}
	b.onDisk, b.latest = basis, basis
	return err
}

// note takes a basis for the next save, unless a later one is known.
func (b *savedBasis) note(basis protocol.Basis) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.latest = b.latest.Max(basis)
}

// save writes the latest basis, if the file has another.
func (b *savedBasis) save() error {
	b.mu.Lock()
	latest := b.latest
	b.mu.Unlock()
	if latest == b.onDisk {
		return nil
	}
	b.onDisk = latest
	return disk.WriteFile(b.path, func(w io.Writer) error { return binary.Write(w, binary.BigEndian, latest) })
}
