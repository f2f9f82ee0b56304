package evm

import (
	"bufio"
	"fmt"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/rlp"
)

// StateVersion is that of the format of a copy of a state, which the package statecopy of the engine defines.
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
