package rpc

import (
	"context"
	"io/fs"
	"os"
	"slices"
	"sync"
)

// maxCheckpointsRead is of how many checkpoints the public may have downloads under way. A checkpoint that has been
// replaced keeps its space on the disk for as long as it has a reader.
const maxCheckpointsRead = 2

// stateReaders enforces maxCheckpointsRead, by ending the downloads of the oldest checkpoint.
type stateReaders struct {
	mu    sync.Mutex
	files []*heldCheckpoint // oldest first
}

// A heldCheckpoint is a checkpoint that has downloads, all of which end with its context.
type heldCheckpoint struct {
	file    fs.FileInfo
	readers int
	ctx     context.Context
	end     context.CancelFunc
}

// join counts a download of a file, until leave is called. The download must end when the context does.
func (s *stateReaders) join(file fs.FileInfo) (ctx context.Context, leave func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.files = slices.DeleteFunc(s.files, func(c *heldCheckpoint) bool { return c.readers == 0 })
	i := slices.IndexFunc(s.files, func(c *heldCheckpoint) bool { return os.SameFile(c.file, file) })
	if i < 0 {
		if len(s.files) == maxCheckpointsRead {
			s.files[0].end()
			s.files = s.files[1:]
		}
		added := &heldCheckpoint{file: file}
		added.ctx, added.end = context.WithCancel(context.Background())
		i, s.files = len(s.files), append(s.files, added)
	}
	c := s.files[i]
	c.readers++
	return c.ctx, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		c.readers--
	}
}
