package sequencer

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"time"

	"github.com/ethereum/go-ethereum/rlp"

	"github.com/keelhaul/keelhaul/internal/core/accounts"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/node"
	"github.com/keelhaul/keelhaul/internal/platform/transport"
	"github.com/keelhaul/keelhaul/promise"
)

func (h *nodeHost) FetchAccounts(chain int, block promise.BlockNumber) {
	go func() {
		var pieces [][]byte
		err := h.Transport.Fetch(context.Background(), h.Net.Genesis.Chains[chain].Name, protocol.ChainAccounts, rlp.AppendUint64(nil, uint64(block)), func(in *bufio.Reader) (err error) {
			pieces, err = h.readPieces(in)
			return err
		})
		if err != nil {
			h.Logger.Warn("could not fetch a chain's accounts; will try again", "error", err)
			time.Sleep(time.Second)
		}
		h.Post(func(time.Time) { h.sequencer.Adopt(chain, block, pieces) })
	}()
}

// readPieces returns all of a chain's accounts, or none. It cannot use wire.ReadRLP, which stops short of the chain's
// word that the transfer is whole, and bounds a value to fewer accounts than a chain may have.
func (h *nodeHost) readPieces(in *bufio.Reader) ([][]byte, error) {
	whole, err := io.ReadAll(in) // On a stream, rlp would allocate whatever length the chain claims.
	if err != nil {
		return nil, err
	}
	var pieces [][]byte
	if err := rlp.DecodeBytes(whole, &pieces); err != nil {
		return nil, err
	}
	for _, piece := range pieces { // A bad one must not reach the log, where nothing could be done about it.
		if _, err := accounts.Load(bufio.NewReader(bytes.NewReader(piece)), h.Net.Genesis.InitialBalance); err != nil {
			return nil, err
		}
	}
	return pieces, nil
}

// sendFinalState is the transfer protocol.FinalState.
func (h *nodeHost) sendFinalState(asker config.Node, _ []byte, w io.Writer) error {
	if asker.Role != config.ChainRole {
		return transport.ErrForbidden
	}
	var block promise.BlockNumber
	var snapshot *accounts.Snapshot
	for current := true; snapshot == nil; time.Sleep(node.TickEvery) {
		err := h.Call(context.Background(), func() {
			chain := h.Net.Genesis.ChainByName(asker.Name)
			if current = h.sequencer.Replica.Current() && !h.sequencer.book.ImportingAccounts(chain); current {
				block, snapshot = h.sequencer.book.FinalAccounts(chain)
			}
		})
		if err != nil || !current {
			return errors.Join(errors.New("this sequencer has not caught up"), err)
		}
	}
	return errors.Join(binary.Write(w, binary.BigEndian, block), snapshot.Write(w))
}
