package copies

import (
	"bufio"
	"context"
	"errors"
	"io"
	"time"

	"github.com/ethereum/go-ethereum/rlp"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/promise"
)

// peerInterval is how long a keeper goes without a feed before it turns to the other keepers, and how often it does so.
const peerInterval = time.Second

// A peerCopier completes a copy from the other keepers, while no node of the chain feeds it. Without that, members that
// were replaced one by one while a chain is down would end up with no copy of it.
type peerCopier struct {
	*Keeper
	fetch    Fetch
	repairer *Repairer
	log      *disk.Log
	dueAt    time.Time
}

func (p *peerCopier) postpone() { p.dueAt = time.Now().Add(peerInterval) }

// completeIfDue fetches what the copy lacks up to the record's final block.
func (p *peerCopier) completeIfDue(ctx context.Context) error {
	final, isKnown := p.Final()
	if !isKnown || time.Now().Before(p.dueAt) || p.holding.reaches(final.Number) {
		return nil
	}
	defer p.postpone()
	peers := p.Peers()
	first, silence := p.oldestCopied(ctx, peers, final.Number)
	p.holding.noteOffer(first)
	p.repairer.SetPeers(peers)
	if err := p.repairer.Repair(ctx, first, final); err != nil {
		return err
	}
	if err := p.completeIndex(ctx, p.fetch, peers, first, final); err != nil {
		return err
	}
	for _, peer := range peers {
		if p.canRebuild(final.Number) {
			break
		}
		read := func(in *bufio.Reader) error {
			if _, err := in.Peek(1); errors.Is(err, io.EOF) {
				return nil
			}
			return p.saveCheckpoint(ctx, in, p.log)
		}
		silence = errors.Join(silence, p.fetch(ctx, peer, protocol.ChainCheckpoint, nil, read), p.fetchState(ctx, p.fetch, peer))
	}
	p.hasAskedInVain.Store(!p.proveWhole(final.Number) && silence == nil)
	return silence
}

// oldestCopied returns the first block that any keeper has, or else final. The error is that of the peers which did not
// answer.
func (p *peerCopier) oldestCopied(ctx context.Context, peers []string, final promise.BlockNumber) (first promise.BlockNumber, err error) {
	first = final
	note := func(oldest promise.BlockNumber) {
		if oldest > 0 {
			first = min(first, oldest)
		}
	}
	note(p.store.Oldest())
	for _, peer := range peers {
		var oldest promise.BlockNumber
		read := func(in *bufio.Reader) error { return rlp.Decode(in, &oldest) }
		err = errors.Join(err, p.fetch(ctx, peer, protocol.OldestCopied, nil, read))
		note(oldest)
	}
	return first, err
}

// ServeOldest serves the transfer protocol.OldestCopied.
func (k *Keeper) ServeOldest(_ []byte, w io.Writer) error {
	if !k.isLoaded.Load() {
		return errLoading
	}
	return rlp.Encode(w, k.store.Oldest())
}
