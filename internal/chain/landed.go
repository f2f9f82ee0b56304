package chain

import (
	"context"
	"fmt"
	"io"

	"github.com/ethereum/go-ethereum/rlp"

	"github.com/keelhaul/keelhaul/internal/config"
	"github.com/keelhaul/keelhaul/internal/mesh"
	"github.com/keelhaul/keelhaul/internal/protocol"
)

// landedBytes keeps the log entry that carries them from looking like a silent leader.
const landedBytes = 1 << 20

// sendLanded is the transfer protocol.LandedTxs.
func (a *api) sendLanded(asker config.Node, argument []byte, w io.Writer) error {
	var after protocol.Cursor
	if asker.Role != config.Sequencer || rlp.DecodeBytes(argument, &after) != nil {
		return mesh.ErrForbidden
	}
	t, err := a.tips(context.Background())
	if err != nil {
		return err
	}
	if after.Block > t.final {
		return fmt.Errorf("block %d is not yet known to be final", after.Block)
	}
	txs, err := a.history.landed(after)
	if err != nil {
		return err
	}
	return rlp.Encode(w, txs)
}

func (h *history) landed(after protocol.Cursor) (txs []protocol.Landed, err error) {
	e, err := h.block(after.Block)
	if err != nil {
		return nil, err
	}
	bytes := 0
	for _, p := range e.pieces {
		if p.hashes == 0 || p.start.Count+p.hashes <= after.Count || bytes >= landedBytes {
			continue
		}
		r, err := h.bodies(e, p)
		if err != nil {
			return nil, err
		}
		for _, leg := range r.legs[max(after.Count, r.start.Count)-r.start.Count:] {
			txs, bytes = append(txs, protocol.Landed{From: leg.from, Raw: leg.raw}), bytes+len(leg.raw)
		}
	}
	return txs, nil
}
