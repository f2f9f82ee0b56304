package evm

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"fmt"
	"io"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rlp"
)

// StateVersion is that of the format of a copy of a state, which the engine's package statecopy describes and reads.
const StateVersion = 1

// A StateHead is the first item of a copy of a state, and all that a node reads of it. It names the block after which the
// state was copied.
type StateHead struct {
	Version uint64
	Number  uint64
	Hash    common.Hash
}

// PeekStateHead returns the head of a copy, and leaves it in the reader. The error is io.EOF if the input is empty.
func PeekStateHead(in *bufio.Reader) (head StateHead, err error) {
	const mostBytes = 64
	start, err := in.Peek(mostBytes)
	if len(start) == 0 {
		return head, err
	}
	_, _, rest, err := rlp.Split(start)
	if err == nil {
		err = rlp.DecodeBytes(start[:len(start)-len(rest)], &head)
	}
	if err != nil || head.Version != StateVersion {
		return StateHead{}, fmt.Errorf("this is no copy of an EVM chain's state in version %d", StateVersion)
	}
	return head, nil
}

// These are the kinds of the entries of a copy.
const (
	AccountEntry byte = iota + 1 // the hash of an address, and the account in the library's slim RLP
	CodeEntry                    // the hash of some code, and that code
	SlotEntry                    // the hash of a slot's key, and the RLP of its value
	EndEntry
)

// MaxEntryBytes bounds the value of an entry.
const MaxEntryBytes = 1 << 20

// StateBlocks is the second item of a copy.
type StateBlocks struct {
	Block    *types.Block
	Receipts types.Receipts
	// Ancestors has the block's parent, then that one's, and so on.
	Ancestors []*types.Header
}

// A StateWriter writes a copy. It must be given the accounts in the order of their keys, each followed by its slots in theirs.
// After a failed write, every method fails.
type StateWriter struct {
	out     *bufio.Writer
	entry   []byte
	hasCode map[common.Hash]bool
}

// NewStateWriter begins the copy of the state after a block.
func NewStateWriter(to io.Writer, b *StateBlocks) *StateWriter {
	w := &StateWriter{out: bufio.NewWriterSize(to, 1<<16), hasCode: map[common.Hash]bool{types.EmptyCodeHash: true}}
	_, _ = w.out.Write(append(encode(StateHead{StateVersion, b.Block.NumberU64(), b.Block.Hash()}), encode(b)...))
	return w
}

func (w *StateWriter) write(kind byte, key common.Hash, value []byte) error {
	w.entry = append(binary.AppendUvarint(append(append(w.entry[:0], kind), key[:]...), uint64(len(value))), value...)
	_, err := w.out.Write(w.entry)
	return err
}

// Account writes an account. It calls readCode unless an earlier account has had the same code.
func (w *StateWriter) Account(key common.Hash, a *types.StateAccount, readCode func(common.Hash) []byte) error {
	codeHash := common.BytesToHash(a.CodeHash)
	if err := w.write(AccountEntry, key, types.SlimAccountRLP(*a)); err != nil || w.hasCode[codeHash] {
		return err
	}
	code := readCode(codeHash)
	if w.hasCode[codeHash] = true; len(code) == 0 {
		return fmt.Errorf("the code %s cannot be read", codeHash)
	}
	return w.write(CodeEntry, codeHash, code)
}

// Slot writes a slot of the last account, given the RLP of its value.
func (w *StateWriter) Slot(key common.Hash, encoded []byte) error {
	return w.write(SlotEntry, key, encoded)
}

// Close ends the copy.
func (w *StateWriter) Close() error {
	return cmp.Or(w.write(EndEntry, common.Hash{}, nil), w.out.Flush())
}
