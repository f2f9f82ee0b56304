package history

import (
	"context"
	"path/filepath"
	"sync"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/node"
	"github.com/keelhaul/keelhaul/internal/sequencer/signatures"
	"github.com/keelhaul/keelhaul/promise"
)

const (
	// retainDivisor gives the part of Tuning.RetainMiB that old signatures may take. That lasts as long as the record does,
	// unless batches have fewer than two promises on average.
	retainDivisor = 4
	// maxResigned bounds the batches that a leader signs for one hole among the kept signatures. It is a second of full
	// load.
	maxResigned = 4096
)

// KeepSignatures keeps the signature of each batch on the disks of all sequencers, until stop is called.
func (s *Streamer) KeepSignatures(n *node.Node) (stop func()) {
	kept := &signatures.Log{
		FS: disk.OS, Dir: filepath.Join(n.DataDir, signatures.Dir), MaxBytes: n.Net.Tuning.RetainMiB << 20 / retainDivisor,
		Sign: s.resign,
		Share: func(own []protocol.KeptSignature) {
			for _, peer := range n.Net.CurrentTopology().Names(config.Sequencer) {
				if peer != n.Name {
					n.Transport.Send(peer, &protocol.Signatures{Kept: own})
				}
			}
		},
	}
	s.signer.Kept = kept
	s.renewer.members = func() []string { return n.Net.CurrentTopology().Names(config.Settlement) }
	ctx, cancel := context.WithCancel(context.Background())
	var writer sync.WaitGroup
	writer.Go(func() { kept.Run(ctx, n.Logger) })
	return func() {
		cancel()
		writer.Wait()
	}
}

// NoteDecided tells the streamer how far the book has come, and whether this replica serves. It runs on the event loop.
func (s *Streamer) NoteDecided(decided Release, isServing bool) {
	s.isServing.Store(isServing)
	if s.decided.Load().Release != decided {
		close(s.decided.Swap(&publishedRelease{decided, make(chan struct{})}).superseded)
	}
}

// resign signs the last batches of a range, as far as a leader has decided it. Their first signer may have died before it
// passed its signatures on, or no gateway was waiting for them.
func (s *Streamer) resign(from, end promise.Sequence) (kept []protocol.KeptSignature) {
	decided := s.decided.Load()
	if !s.isServing.Load() {
		return nil
	}
	for end = min(end, decided.Next); end > max(from, decided.Fence, 1) && len(kept) < maxResigned; {
		signed, _ := s.signer.SignedBatchOf(decided.Archive, end-1)
		if signed == nil {
			break
		}
		kept, end = append(kept, signatures.Of(signed.Batch, signed.Signature)), signed.Batch.FirstSequence
	}
	return kept
}
