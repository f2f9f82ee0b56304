package config

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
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
	// Operator is the last key that was ordered to become the operator's. Only the commands of release 6 rely on it.
	Operator common.Address `json:"operator,omitzero"`
	// Orders has the last order of each kind. It is kept in OrdersFile.
	Orders map[string]OrderNote `json:"-"`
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
	notes.Orders = map[string]OrderNote{}
	if err := cmp.Or(n.readNote(fsys, NotesFile, notes), n.readNote(fsys, OrdersFile, &notes.Orders)); err != nil {
		return nil, err
	}
	if notes.Orders == nil { // The file says null.
		notes.Orders = map[string]OrderNote{}
	}
	if notes.Operator != (common.Address{}) && notes.Operator != notes.Orders[OperatorOrder].Address {
		notes.NoteOperator(OrderNote{Address: notes.Operator})
	}
	return notes, nil
}

func (n *Network) readNote(fsys disk.FS, name string, into any) error {
	path := filepath.Join(n.Dir, name)
	text, err := readSmallFile(fsys, path)
	if err == nil {
		err = json.Unmarshal(text, into)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("read %s: %w; put a good copy in its place, or else move it away", path, err)
	}
	return nil
}

func jsonText(value any) []byte { return append(must(json.MarshalIndent(value, "", "  ")), '\n') }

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
	hadOrders := len(notes.Orders) > 0
	change(notes)
	// The operator in NotesFile counts if the files differ, so that one is written first.
	if err := replaceFile(filepath.Join(n.Dir, NotesFile), jsonText(notes), 0o644); err != nil || (len(notes.Orders) == 0 && !hadOrders) {
		return err
	}
	return replaceFile(filepath.Join(n.Dir, OrdersFile), notes.OrdersText(), 0o644)
}
