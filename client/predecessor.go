package client

import (
	"errors"
	"fmt"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/promise"
)

// ErrNetworkReplaced says that the nodes now serve another network, such as a successor. Its record starts anew, so no
// position in a stream carries over. Dial again.
var ErrNetworkReplaced = errors.New("the nodes now serve another network; check their URLs, and dial again")

// A Predecessor is a network whose place this one has taken, and whose receipts it pays.
type Predecessor struct {
	Domain  promise.Domain
	Signers []RetiredSigner
	// EndMs is when it was replaced, in Unix milliseconds.
	EndMs hexutil.Uint64
}

// PredecessorOf returns the predecessor that signed a receipt, or nil. The deadline of such a receipt counts the blocks
// of that network, and means nothing in this one. It can be claimed until the settlement block OldClaimsUntil.
func (n *Network) PredecessorOf(r *promise.Receipt) *Predecessor {
	for i := range n.Predecessors {
		if p := &n.Predecessors[i]; r.Verify(p.Domain, registeredFor(r, p.Signers)) == nil {
			return p
		}
	}
	return nil
}

// checkSealsBeforeEnd rejects a predecessor's receipt for a block that it cannot have promised. Whoever has an old key
// could otherwise pass one off as the promise of a coming block.
func (n *Network) checkSealsBeforeEnd(r *promise.Receipt, predecessor *Predecessor) error {
	latest := time.UnixMilli(int64(predecessor.EndMs)).Add(genesis.MaxBlocksAhead*n.longestSlot(r.Promise.Legs) + maxClockSkew)
	seal, err := n.lastSeal(&r.Promise)
	if err == nil && seal.After(latest) {
		return fmt.Errorf("%w: its network had been replaced before its block", promise.ErrInvalidReceipt)
	}
	return err
}
