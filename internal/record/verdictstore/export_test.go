package verdictstore

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/disk"
)

const CheckpointEvery = checkpointEvery

func (s *Store) Mutex() *sync.RWMutex { return &s.mu }
func (s *Store) SavedAt() uint64      { return s.checkpoints.savedAt }
func (s *Store) AwaitSave() error     { return s.checkpoints.awaitSave() }

// Consult is ConsultMembers without a network. A nil member never answers.
func (s *Store) Consult(members map[string]*Store) {
	s.consult(&jury{
		members: func() []string { return slices.Sorted(maps.Keys(members)) },
		ask: func(ctx context.Context, member string, q question) (*opinion, error) {
			if members[member] == nil {
				<-ctx.Done()
				return nil, ctx.Err()
			}
			return members[member].opinionOn(q, true), nil
		},
	})
}

// DelayNextSave holds up the write of the checkpoint that was taken last.
func (s *Store) DelayNextSave() (release func()) {
	released, encode := make(chan struct{}), s.checkpoints.unsaved
	s.checkpoints.unsaved = func() [][]byte { <-released; return encode() }
	return func() { close(released) }
}

func WriteRoots(dir string, keepsAll bool, first uint64, roots []byte) error {
	return (&rootFiles{disk.OS, dir, keepsAll}).write(first, roots)
}

// ReadCheckpoint reads the start of a stream as the Pull of an empty Store does.
func ReadCheckpoint(ctx context.Context, source Source, timeout time.Duration) (checkpoint []byte, err error) {
	err = openStream(ctx, source, 1, timeout, new(StreamHeader), func(in streamReader) (err error) {
		checkpoint, err = in.checkpoint()
		return err
	})
	return checkpoint, err
}

// PretendSpace makes an oracle's store, if it uses spare space, find that many GiB free on a disk of 400.
func (s *Store) PretendSpace(freeGiB *uint64) {
	if spare := s.checkpoints.spare; spare != nil {
		spare.measure = func() (uint64, uint64, error) { return *freeGiB << 30, 400 << 30, nil }
	}
}
