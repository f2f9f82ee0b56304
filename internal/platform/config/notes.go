package config

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/textfile"
)

// NotesFile holds the Notes in the operator's directory. No node reads it.
const NotesFile = "notes.json"

// Notes are what the operator's commands have done, as far as a recovery must know it even if no node's disk does.
type Notes struct {
	// Signers has each key that may have been registered, and Retired each whose retirement was ordered.
	Signers []common.Address `json:"signers,omitempty"`
	Retired []common.Address `json:"retired,omitempty"`
	// Discarded has each key that was given up while it was not registered.
	Discarded []common.Address `json:"discarded,omitempty"`
	// Operator is the last key that was ordered to become the operator's.
	Operator common.Address `json:"operator,omitzero"`
	// Release is the latest whose start was ordered.
	Release genesis.Release `json:"release,omitempty"`
	// Pauses has the last ordered pause, or confirmed resumption, of each chain, by its name.
	Pauses map[string]PauseNote `json:"pauses,omitempty"`
	// Deposits has the operator nonce of each deposit, by the hash of the transfer that pays it.
	Deposits map[common.Hash]uint64 `json:"deposits,omitempty"`
	// DepositTags has the tags of the commands that may have announced each transfer. It counts as the first one's.
	DepositTags map[common.Hash][]uint64 `json:"depositTags,omitempty"`
}

// A PauseNote says when a chain was paused or resumed, in Unix milliseconds.
type PauseNote struct {
	Paused bool  `json:"paused"`
	TimeMs int64 `json:"timeMs"`
}

// AddSigner adds a key to Signers, unless it is there, and takes it out of Discarded.
func (notes *Notes) AddSigner(address common.Address) {
	notes.Discarded = slices.DeleteFunc(notes.Discarded, func(a common.Address) bool { return a == address })
	if !slices.Contains(notes.Signers, address) {
		notes.Signers = append(notes.Signers, address)
	}
}

// ReadNotes returns the notes, which are empty if there is no file.
func (n *Network) ReadNotes(fsys disk.FS) (*Notes, error) {
	notes := &Notes{Pauses: map[string]PauseNote{}, Deposits: map[common.Hash]uint64{}, DepositTags: map[common.Hash][]uint64{}}
	path := filepath.Join(n.Dir, NotesFile)
	text, err := readSmallFile(fsys, path)
	if err == nil {
		text, err = io.ReadAll(textfile.NewReader(bytes.NewReader(text)))
	}
	if err == nil {
		err = json.Unmarshal(text, notes)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("read %s: %w; put a good copy in its place, or else move it away", path, err)
	}
	return notes, nil
}

// Note durably changes the notes.
func (n *Network) Note(change func(*Notes)) error {
	lock, err := disk.LockDir(n.Dir)
	if err != nil {
		return err
	}
	defer lock.Close()
	return n.noteLocked(change)
}

// noteLocked is Note for a caller that holds the lock on the directory.
func (n *Network) noteLocked(change func(*Notes)) error {
	notes, err := n.ReadNotes(disk.OS)
	if err != nil {
		return err
	}
	change(notes)
	return replaceFile(filepath.Join(n.Dir, NotesFile), append(must(json.MarshalIndent(notes, "", "  ")), '\n'), 0o644)
}
