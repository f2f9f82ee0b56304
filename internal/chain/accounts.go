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

// accountsChunkRows is the number of accounts in one chunk of a transfer to a sequencer. The sequencer puts each chunk
// in a Raft entry, and an entry of this size takes it only a few milliseconds.
const accountsChunkRows = 4096

// AccountsAfter returns a snapshot of the accounts after the given block. It returns nil unless that block is final and
// no later block holds a leg. A later leg can come only from a sequencer that has missed an override. The sequencers
// learn of such a leg from settlement, and then ask for a later block.
func (s *State) AccountsAfter(block promise.BlockNumber) *accounts.Snapshot {
	if s.final < block || len(s.heldAfter(block)) > 0 {
		return nil
	}
	return s.accounts.Snapshot()
}

// sendAccounts serves the transfer protocol.ChainAccounts, in which a sequencer imports the chain's accounts after an
// override. Only a sequencer may ask, because the accounts reflect legs that are not public yet.
func (a *api) sendAccounts(asker config.Node, argument []byte, w io.Writer) error {
	var block promise.BlockNumber
	if asker.Role != config.Sequencer || rlp.DecodeBytes(argument, &block) != nil {
		return transport.ErrForbidden
	}
	var snapshot *accounts.Snapshot
	if err := a.readState(context.Background(), func(s *State) { snapshot = s.AccountsAfter(block) }); err != nil {
		return err
	}
	if snapshot == nil {
		return errors.New("that block is not yet known to be final, or a later block holds a leg")
	}
	return rlp.Encode(w, snapshot.Chunks(accountsChunkRows))
}
