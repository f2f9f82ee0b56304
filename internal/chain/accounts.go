package chain

import (
	"context"
	"errors"
	"io"

	"github.com/ethereum/go-ethereum/rlp"

	"github.com/keelhaul/keelhaul/internal/core/accounts"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/transport"
	"github.com/keelhaul/keelhaul/promise"
)

// pieceRows keep the log entry that carries them to a few milliseconds of a sequencer's time.
const pieceRows = 4096

// AccountsAfter captures the accounts if that block is final, and otherwise returns nil.
func (s *State) AccountsAfter(block promise.BlockNumber) *accounts.Snapshot {
	if s.final < block {
		return nil
	}
	return s.accounts.Snapshot()
}

// sendAccounts is the transfer protocol.ChainAccounts.
func (a *api) sendAccounts(asker config.Node, argument []byte, w io.Writer) error {
	var block promise.BlockNumber
	if asker.Role != config.Sequencer || rlp.DecodeBytes(argument, &block) != nil {
		return transport.ErrForbidden
	}
	var snapshot *accounts.Snapshot
	if err := a.read(context.Background(), func(s *State) { snapshot = s.AccountsAfter(block) }); err != nil {
		return err
	}
	if snapshot == nil {
		return errors.New("that block is not yet known to be final")
	}
	return rlp.Encode(w, snapshot.Chunks(pieceRows))
}
