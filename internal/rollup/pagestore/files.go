package pagestore

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"

	"github.com/ethereum/go-ethereum/rlp"

	"github.com/keelhaul/keelhaul/internal/core/page"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
)

const (
	// Dir is where a member or a chain's node keeps its pages, within its data directory.
	Dir = "cashbook"
	// suffix ends the name of a page's file, which begins with the page's height.
	suffix = ".v1.page"
	// maxPageBytes is more than a snapshot of twenty million rows takes.
	maxPageBytes = 2 << 30
	// maxAttestationBytes is several times what one takes with its certificate.
	maxAttestationBytes = 4 << 10
)

// errMalformed is wrapped by the error for a file or a transfer that holds no page.
var errMalformed = errors.New("not a page of the cashbook")

// A Signed is a page with an attestation of it, as a file holds it and a transfer sends it.
type Signed struct {
	Attestation protocol.Attestation
	Encoded     []byte

	id   page.ID
	page *page.Page
}

// NewSigned decodes a page, and fails unless the attestation names it. It does not check the signature.
func NewSigned(a *protocol.Attestation, encoded []byte) (*Signed, error) {
	id, p, err := page.Decode(encoded)
	if err == nil && id != a.Page {
		err = errors.New("its attestation names another")
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errMalformed, err)
	}
	return &Signed{*a, encoded, id, p}, nil
}

func readSigned(in *bufio.Reader) (*Signed, error) {
	var a protocol.Attestation
	err := rlp.NewStream(in, maxAttestationBytes).Decode(&a)
	length, errOfLength := binary.ReadUvarint(in)
	if err = cmp.Or(err, errOfLength); err != nil || length > maxPageBytes {
		return nil, errors.Join(errMalformed, err)
	}
	encoded, err := io.ReadAll(io.LimitReader(in, int64(length))) // A false length gets no memory.
	if err != nil {
		return nil, err
	}
	return NewSigned(&a, encoded)
}

func pathOf(dataDir string, height uint64) string {
	return filepath.Join(dataDir, Dir, fmt.Sprintf("%020d%s", height, suffix))
}

// writeTo writes the RLP of the attestation, the length of the page, and the page.
func (p *Signed) writeTo(w io.Writer) error {
	attestation, err := rlp.EncodeToBytes(&p.Attestation)
	if err != nil {
		return err
	}
	_, err = w.Write(binary.AppendUvarint(attestation, uint64(len(p.Encoded))))
	if err == nil {
		_, err = w.Write(p.Encoded)
	}
	return err
}

func (p *Signed) write(fsys disk.FS, dataDir string) error {
	return disk.WriteFileOn(fsys, pathOf(dataDir, p.id.Height), p.writeTo)
}

// readFile returns nil if the file is missing or damaged.
func readFile(fsys disk.FS, path string) (p *Signed, err error) {
	err = disk.ReadFileOn(fsys, path, func(in *bufio.Reader) error {
		p, err = readSigned(in)
		return err
	})
	if errors.Is(err, fs.ErrNotExist) || disk.IsDamage(err) || errors.Is(err, errMalformed) {
		return nil, nil
	}
	return p, err
}

// Read visits the intact pages in a data directory, oldest first, and changes nothing there. It returns how many are damaged.
func Read(fsys disk.FS, dataDir string, visit func(*Signed)) (damaged int, err error) {
	paths, err := disk.ListOn(fsys, filepath.Join(dataDir, Dir), suffix)
	for _, path := range paths {
		switch p, err := readFile(fsys, path); {
		case err != nil:
			return damaged, err
		case p == nil || path != pathOf(dataDir, p.id.Height):
			damaged++
		default:
			visit(p)
		}
	}
	return damaged, err
}

// removeBefore removes the files of the pages before a height.
func removeBefore(fsys disk.FS, dataDir string, height uint64) error {
	paths, err := disk.ListOn(fsys, filepath.Join(dataDir, Dir), "")
	for _, path := range paths {
		if path < pathOf(dataDir, height) {
			err = errors.Join(err, fsys.Remove(path))
		}
	}
	return err
}
