package copies

import (
	"bufio"
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/wire"
	"github.com/keelhaul/keelhaul/promise"
)

// A copy needs only some checkpoint and the blocks after it, and a rebuild needs only one copy. So the keepers take turns at a
// chain's checkpoints, and a rebuild begins with the keeper that has the newest. See journal/fewer-bytes.md.

const (
	// maxTurns keeps a copy's checkpoint within three of the chain's, whose blocks take at most three quarters of RetainMiB.
	maxTurns = 3
	// headOnly is the argument with which protocol.ChainCheckpoint asks for no more than a checkpoint's block. A keeper of
	// release 6 sends the whole checkpoint, which begins alike.
	headOnly = "head"
	// headTimeout is the most that a silent keeper delays a rebuild.
	headTimeout = 200 * time.Millisecond
)

// wantsCheckpoint reports whether the copy should take the checkpoint that its chain offers.
func (k *Keeper) wantsCheckpoint(m *Manifest) bool {
	own := promise.BlockNumber(k.checkpoint.Load())
	if m.Checkpoint <= own {
		return false
	}
	preventsPruning := own < m.Floor || k.isFull.Load()
	return k.hasTurn(m.Serial) || own == 0 || preventsPruning || !k.canRebuild(m.Checkpoint)
}

// hasTurn reports whether the checkpoint with that Manifest.Serial is for this keeper.
func (k *Keeper) hasTurn(serial uint64) bool {
	if serial == 0 || k.Peers == nil {
		return true
	}
	peers := slices.Sorted(slices.Values(k.Peers()))
	rank, _ := slices.BinarySearch(peers, k.Name)
	turns := uint64(min(len(peers)+1, maxTurns))
	// Chains that save at the same time begin with different keepers.
	return (serial+uint64(k.Genesis.ChainByName(k.Chain)))%turns == uint64(rank)%turns
}

// NewestFirst returns the keepers in the order of their checkpoints. Those that name none come last.
func NewestFirst(ctx context.Context, fetch Fetch, keepers []string) []string {
	ctx, cancel := context.WithTimeout(ctx, headTimeout)
	defer cancel()
	heads := make([]checkpointHead, len(keepers))
	var questions sync.WaitGroup
	for i, keeper := range keepers {
		read := func(in *bufio.Reader) error { return wire.ReadRLP(in, &heads[i]) }
		questions.Go(func() { _ = fetch(ctx, keeper, protocol.ChainCheckpoint, []byte(headOnly), read) })
	}
	questions.Wait()
	blockOf := func(keeper string) promise.BlockNumber { return heads[slices.Index(keepers, keeper)].Final.Number }
	return slices.SortedStableFunc(slices.Values(keepers), func(a, b string) int { return cmp.Compare(blockOf(b), blockOf(a)) })
}
