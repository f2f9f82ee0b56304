package sequencer

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"time"

	"github.com/ethereum/go-ethereum/rlp"

	"github.com/keelhaul/keelhaul/internal/core/accounts"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/wire"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/node"
	"github.com/keelhaul/keelhaul/internal/platform/transport"
	"github.com/keelhaul/keelhaul/internal/sequencer/admission"
	"github.com/keelhaul/keelhaul/promise"
)

// sendFinalState serves the transfer protocol.FinalState, which gives a chain its final accounts from the book.
func (h *nodeHost) sendFinalState(requester config.Node, _ []byte, w io.Writer) error {
	if requester.Role != config.ChainRole {
		return transport.ErrForbidden
	}
	var block promise.BlockNumber
	var snapshot *accounts.Snapshot
	// The book has no snapshot while it closes a final block, which takes only a few entries.
	for snapshot == nil {
		var current bool
		err := h.Call(context.Background(), func() {
			chain := h.Net.Genesis.ChainByName(requester.Name)
			current = h.sequencer.Replica.Current()
			if current {
				block, snapshot = h.sequencer.Book().FinalAccounts(chain)
			}
		})
		if err != nil || !current {
			return errors.Join(errors.New("this sequencer has not caught up"), err)
		}
		time.Sleep(node.TickEvery)
	}
	return errors.Join(binary.Write(w, binary.BigEndian, block), snapshot.Write(w))
}

// sendLoggedTransactions serves the transfer protocol.LoggedTransactions, from which a chain that has lost blocks gets
// their transactions again.
func (h *nodeHost) sendLoggedTransactions(requester config.Node, _ []byte, w io.Writer) error {
	if requester.Role != config.ChainRole {
		return transport.ErrForbidden
	}
	chainID := h.Net.Genesis.Chains[h.Net.Genesis.ChainByName(requester.Name)].ChainID
	for data := range h.files.Entries {
		if err := rlp.Encode(w, transactionsIn(data, chainID)); err != nil {
			return err
		}
	}
	return nil
}

// transactionsIn returns one chain's transactions in the data of a log entry. Raft's own entries have none.
func transactionsIn(data []byte, chainID uint64) (raws [][]byte) {
	entry, err := admission.DecodeEntry(data)
	if err != nil {
		return nil
	}
	var request protocol.Request
	for _, frame := range entry.Frames {
		for in := (wire.Reader{Rest: frame}); in.More(); {
			protocol.ReadRequest(&in, &request)
			for i := range request.Txs {
				if request.Txs[i].ChainID == chainID {
					raws = append(raws, request.Txs[i].Raw)
				}
			}
		}
	}
	return raws
}
