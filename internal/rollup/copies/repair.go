package copies

import (
	"bufio"
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protobuf"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/wire"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/rollup/blockstore"
	"github.com/keelhaul/keelhaul/promise"
)

// holeRetryInterval is how long a Repairer leaves the holes alone that its peers could not fill.
const holeRetryInterval = 10 * time.Second

// A span is the argument of the transfer protocol.OldBlocks.
type span struct {
	Last  blockstore.ID       `pb:"1"`
	First promise.BlockNumber `pb:"2"`
}

// ServeOldBlocks serves the transfer protocol.OldBlocks.
func ServeOldBlocks(store *blockstore.Store, argument []byte, w io.Writer) (err error) {
	var wanted span
	if err := protobuf.Decode(argument, &wanted); err != nil {
		return err
	}
	var record []byte
	for b := store.Find(wanted.Last); b != nil && b.Header.Number >= wanted.First; b = store.Find(b.Parent()) {
		for _, part := range b.Parts {
			if record, err = store.Read(part, record); err != nil {
				return err
			}
			if err := writeItem(w, record); err != nil {
				return err
			}
		}
	}
	return nil
}

// ServeCheckpoint serves the transfer protocol.ChainCheckpoint. Its errors are those of disk.ReadFile.
func ServeCheckpoint(path string, w io.Writer) error {
	return disk.ReadFile(path, func(in *bufio.Reader) error {
		_, err := in.WriteTo(w)
		return err
	})
}

// A Repairer fills the holes of a Store with the blocks of its peers. It is for one goroutine.
type Repairer struct {
	// Check, if it is set, may refuse a block. That counts as a failure of the peer, so the block is asked for again.
	Check func(*protocol.Header) error

	store         *blockstore.Store
	fetch         Fetch
	peers         []string // in the order in which to ask
	maxBlockBytes int
	brought       promise.BlockNumber // the chain's first block, which no store has
	scrubber      disk.Scrubber

	// The last pass that got its answers covered the blocks from first to last, when the Store had that many losses.
	first, last promise.BlockNumber
	losses      uint64
	retryAt     time.Time // when to ask again for the holes that it left; zero if there is nothing to ask for
	lost        Denied
}

// NewRepairer returns a Repairer for the blocks of a chain with those rules.
func NewRepairer(store *blockstore.Store, rules *genesis.Chain, fetch Fetch, peers []string) *Repairer {
	const maxPositionBytes = 256 // what a position takes beside its transaction, if it has a log record to itself
	maxBlockBytes := int(rules.PeakByteLimit()) + genesis.MaxPositions*maxPositionBytes
	return &Repairer{store: store, fetch: fetch, peers: slices.Clone(peers), maxBlockBytes: maxBlockBytes, brought: rules.BroughtNumber, scrubber: store.NewScrubber()}
}

// SetPeers replaces the peers. If they are the same, it keeps the order in which they are asked.
func (r *Repairer) SetPeers(peers []string) {
	if !slices.Equal(slices.Sorted(slices.Values(peers)), slices.Sorted(slices.Values(r.peers))) {
		r.peers = slices.Clone(peers)
	}
}

// Repair confirms the blocks from first up to the final block last, newest first, and fetches the missing ones. It
// skips what an earlier call has covered, but reads a part of that again. If it succeeds, most peers lack any block that is
// still missing.
func (r *Repairer) Repair(ctx context.Context, first promise.BlockNumber, last blockstore.ID) error {
	r.scrubber.Step(time.Now(), r.store, uint64(r.store.Oldest()), uint64(last.Number))
	losses, from := r.store.Losses(), first
	isRetryDue := !r.retryAt.IsZero() && time.Now().After(r.retryAt)
	if losses == r.losses && first >= r.first && !isRetryDue {
		from = max(first, r.last+1)
	} else {
		r.last, r.retryAt, r.lost = 0, time.Time{}, Denied{}
	}
	for next := last; ; {
		hole, err := r.Fill(ctx, from, next)
		if err != nil {
			return err
		}
		if hole == nil {
			break
		}
		if len(r.peers)-len(hole.Failures) < Quorum(len(r.peers)) {
			return errors.Join(hole.Failures...)
		}
		r.retryAt = time.Now().Add(holeRetryInterval)
		next = lastBefore(r.store, hole.Number)
		if r.noteLost(ctx, next.Number, hole); next.Number == 0 {
			break
		}
	}
	r.first, r.last, r.losses = first, last.Number, losses
	return nil
}

// A Hole is a block that no peer has sent.
type Hole struct {
	blockstore.ID
	Failures []error // one for each peer that has not said that it lacks the block
}

// Fill is like Repair, but skips nothing, and ends at the first hole that it cannot fill. What it adds is durable.
func (r *Repairer) Fill(ctx context.Context, first promise.BlockNumber, last blockstore.ID) (*Hole, error) {
	wanted, hole := span{last, max(first, r.brought+1)}, new(Hole)
	var deniers []string // the peers that lack the hole's block
	for asked := 0; r.skipPresent(&wanted); asked++ {
		if hole.ID != wanted.Last {
			hole, asked, deniers = &Hole{ID: wanted.Last}, 0, nil
		}
		if asked >= len(r.peers) {
			if err := r.mend(ctx, hole.ID, deniers); IsDiskError(err) {
				return nil, err
			} else if err != nil {
				return hole, nil
			}
			continue
		}
		argument := protobuf.Encode(&wanted)
		read := func(in *bufio.Reader) error { return r.receive(in, &wanted) }
		err := r.fetch(ctx, r.peers[0], protocol.OldBlocks, argument, read)
		if err := errors.Join(onlyDiskError(err), OwnDisk(r.store.Sync())); err != nil {
			return nil, err
		}
		if err != nil {
			hole.Failures = append(hole.Failures, err)
		} else {
			deniers = append(deniers, r.peers[0])
		}
		if hole.ID == wanted.Last {
			r.peers = append(r.peers[1:], r.peers[0])
		}
	}
	return nil, nil
}

// skipPresent confirms the blocks at the end of a span that the Store has, and takes them and the pruned ones off the
// span. It reports whether any block is left.
func (r *Repairer) skipPresent(wanted *span) bool {
	wanted.First = max(wanted.First, r.store.Floor())
	for wanted.Last.Number >= wanted.First {
		b := r.store.Confirm(wanted.Last)
		if b == nil {
			return true
		}
		wanted.Last = b.Parent()
	}
	return false
}

// receive adds the blocks of a transfer to the Store, until the transfer ends or reaches a block that is not needed.
func (r *Repairer) receive(in *bufio.Reader, wanted *span) error {
	for {
		if _, err := in.Peek(1); errors.Is(err, io.EOF) {
			return nil
		}
		records, err := r.readBlock(in)
		if err == nil {
			err = r.add(wanted.Last, records)
		}
		if err != nil {
			return err
		}
		next := wanted.Last.Number - 1
		if !r.skipPresent(wanted) || wanted.Last.Number != next {
			return nil
		}
	}
}

// add checks a block, and adds it to the Store.
func (r *Repairer) add(id blockstore.ID, records [][]byte) error {
	if r.Check != nil {
		seal, err := blockstore.Decode(records[len(records)-1])
		if err == nil {
			err = r.Check(&seal.Header)
		}
		if err != nil {
			return err
		}
	}
	err := r.store.Add(id, records)
	if errors.Is(err, blockstore.ErrMismatch) {
		return err
	}
	return OwnDisk(err)
}

// readBlock reads log records up to a seal.
func (r *Repairer) readBlock(in *bufio.Reader) (records [][]byte, err error) {
	for bytes := 0; bytes <= r.maxBlockBytes && len(records) <= genesis.MaxPositions; {
		record, err := readItem(in, nil)
		if err != nil {
			return nil, err
		}
		records = append(records, record)
		bytes += len(record)
		if blockstore.IsSeal(record) {
			return records, nil
		}
	}
	return nil, wire.ErrMalformed
}
