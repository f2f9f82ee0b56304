package oracle

import (
	"context"
	"errors"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/witness"
	"github.com/keelhaul/keelhaul/internal/record/verdictstore"
)

// testify tells every member how far this oracle has the record, until ctx ends. Members that have restarted need that,
// since their disks may have gone back.
func testify(ctx context.Context, network *config.Network, store *verdictstore.Store) error {
	witness.KeepTelling(ctx, network, func() protocol.Seen { return lastSeen(store) })
	return nil
}

// objectToFork tells the members what the oracle has, if it ends because their record is another. It cannot start again.
func objectToFork(end error, network *config.Network, store *verdictstore.Store) error {
	if errors.Is(end, verdictstore.ErrFork) {
		witness.TellOnce(network, lastSeen(store))
	}
	return end
}

func lastSeen(store *verdictstore.Store) protocol.Seen {
	_, last := store.Blocks().Range()
	seen := protocol.Seen{Height: max(last, store.Head().Height)}
	seen.Hash, _ = store.Blocks().HashOf(seen.Height)
	return seen
}
