package verdictstore

import "sync"

const CheckpointEvery = checkpointEvery

func (s *Store) Mutex() *sync.RWMutex { return &s.mu }
func (s *Store) SavedAt() uint64      { return s.checkpoints.savedAt }

// DelayNextSave holds up the write of the checkpoint that was taken last.
func (s *Store) DelayNextSave() (release func()) {
	released, encode := make(chan struct{}), s.checkpoints.unsaved
	s.checkpoints.unsaved = func() []byte { <-released; return encode() }
	return func() { close(released) }
}
