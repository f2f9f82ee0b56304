package history

import (
	"bufio"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/lru"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/keelhaul/keelhaul/internal/core/protobuf"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/wire"
	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
	"github.com/keelhaul/keelhaul/internal/sequencer/answer"
	"github.com/keelhaul/keelhaul/internal/sequencer/signatures"
	"github.com/keelhaul/keelhaul/promise"
)

// A contract cannot tell when a receipt was signed, so it takes none of a retired key. A sequencer therefore signs an old batch
// again, if two things hold. It has kept a signature of that batch, so the new one makes no conflict that the old one did not.
// And a member has the batch's promises in the record, so neither a gateway nor a stolen key can have made them up.

const (
	// recordTimeout bounds the wait for all members together. The same client's later searches wait meanwhile.
	recordTimeout = 400 * time.Millisecond
	// maxRecordFetches bounds the renewals that ask the members at once.
	maxRecordFetches = 4
	// keptRenewals is how many new signatures stay in memory.
	keptRenewals = 4096
)

// A renewer signs old batches with this sequencer's key.
type renewer struct {
	signer  *answer.Signer
	members func() []string
	fetch   func(ctx context.Context, from, name string, argument []byte, read func(*bufio.Reader) error) error
	fetches *fairqueue.Queue

	status  atomic.Pointer[protocol.SettlementStatus]
	renewed *lru.Cache[protocol.KeptSignature, protocol.KeptSignature]
	// turn selects the member to ask first. It moves on when one fails.
	turn atomic.Uint32
}

// NoteStatus tells the streamer which keys are active. It runs on the event loop, and status may be nil.
func (s *Streamer) NoteStatus(status *protocol.SettlementStatus) {
	if s.renewer.status.Load() != status {
		s.renewer.status.Store(status)
	}
}

func (r *renewer) activeSigners() []common.Address {
	if status := r.status.Load(); status != nil {
		return status.Signers
	}
	return nil
}

// renew returns a new signature in place of a kept one, which may be nil. It returns nil if it cannot.
func (r *renewer) renew(ctx context.Context, kept *protocol.KeptSignature) *protocol.KeptSignature {
	if kept == nil || !slices.Contains(r.activeSigners(), crypto.PubkeyToAddress(r.signer.Key.PublicKey)) {
		return nil
	}
	if renewed, isKnown := r.renewed.Get(*kept); isKnown {
		return &renewed
	}
	batch := promise.Batch{Epoch: kept.Epoch, FirstSequence: kept.First, Count: kept.Count}
	_ = r.fetches.Do(ctx, func() error { // A failure leaves the root zero.
		batch.Root = r.recordedRoot(ctx, kept)
		return nil
	})
	if batch.Root == (common.Hash{}) || [8]byte(batch.Root[:]) != kept.RootStart {
		return nil
	}
	signature, err := r.signer.Domain.Sign(batch, r.signer.Key)
	if err != nil {
		return nil
	}
	renewed := signatures.Of(batch, signature)
	r.renewed.Add(*kept, renewed)
	return &renewed
}

// recordedRoot returns the root over the record's promises with a batch's numbers, or zero if no member gives them.
func (r *renewer) recordedRoot(ctx context.Context, kept *protocol.KeptSignature) common.Hash {
	ctx, cancel := context.WithTimeout(ctx, recordTimeout)
	defer cancel()
	members, want := r.members(), protobuf.Encode(&protocol.WantRecorded{First: kept.First, Count: kept.Count})
	for i := 0; i < len(members) && ctx.Err() == nil; i++ {
		var recorded protocol.Recorded
		read := func(in *bufio.Reader) error { return protobuf.Read(in, &recorded) }
		var err error
		fairqueue.Wait(ctx, func() {
			err = r.fetch(ctx, members[int(r.turn.Load())%len(members)], protocol.RecordedTransfer, want, read)
		})
		in, promises := wire.Reader{Rest: recorded.Statements}, make([]promise.Promise, min(kept.Count, protocol.MaxFrameRequests))
		for j := range promises {
			in.Statement(&promises[j], kept.First+promise.Sequence(j))
		}
		if err == nil && in.Err == nil && len(promises) > 0 {
			return promise.NewTree(promise.HashAll(promises)).Root()
		}
		r.turn.Add(1)
	}
	return common.Hash{}
}
