package memfs

import (
	"cmp"
	"maps"
	"slices"
)

const pageBytes = 4096

// A page is never changed once it is in a state, so copies of a file system share their pages.
type page [pageBytes]byte

// A state is the content of a file or of a directory.
type state struct {
	size    int64
	pages   map[int64]*page // pages holds a file's pages by index. A missing page is all zeros.
	entries map[string]int  // entries maps each name in a directory to an inode number.
}

func (s state) clone() state {
	return state{size: s.size, pages: maps.Clone(s.pages), entries: maps.Clone(s.entries)}
}

var zeros page

func (s *state) page(index int64) *page { return cmp.Or(s.pages[index], &zeros) }

// copyOfPage returns a page that the caller may change.
func (s *state) copyOfPage(index int64) *page { return new(*s.page(index)) }

func (s *state) truncate(size int64) {
	maps.DeleteFunc(s.pages, func(index int64, _ *page) bool { return index*pageBytes >= size })
	if index := size / pageBytes; s.pages[index] != nil {
		last := s.copyOfPage(index)
		clear(last[size%pageBytes:])
		s.pages[index] = last
	}
	s.size = size
}

// A step is the unit of change that a power cut keeps or drops. A step must make sense even if earlier steps were
// dropped.
type step func(*state)

// An inode is a file or a directory.
type inode struct {
	isDir    bool
	current  state  // current is what reads see.
	synced   state  // synced is what every power cut keeps.
	unsynced []step // unsynced are the steps that lead from synced to current.

	readers int  // readers counts the open files that hold LockToRead.
	writing bool // writing is set while an open file holds LockToWrite.
}

func newInode(isDir bool) *inode {
	empty := state{pages: map[int64]*page{}}
	if isDir {
		empty = state{entries: map[string]int{}}
	}
	return &inode{isDir: isDir, current: empty, synced: empty.clone()}
}

// applyStep applies a step to the current state, and remembers the step as unsynced.
func (n *inode) applyStep(s step) {
	s(&n.current)
	n.unsynced = append(n.unsynced, s)
}

func (n *inode) sync() {
	for _, s := range n.unsynced {
		s(&n.synced)
	}
	n.unsynced = nil
}

// afterPowerCut returns a copy of the inode that has the synced state, and each unsynced step that survives.
func (n *inode) afterPowerCut(survives func() bool) *inode {
	left := n.synced.clone()
	for _, s := range n.unsynced {
		if survives() {
			s(&left)
		}
	}
	return &inode{isDir: n.isDir, current: left, synced: left.clone()}
}

// afterRestart returns a copy of the inode that has the same states and steps, and no locks.
func (n *inode) afterRestart() *inode {
	return &inode{
		isDir:    n.isDir,
		current:  n.current.clone(),
		synced:   n.synced.clone(),
		unsynced: slices.Clone(n.unsynced),
	}
}
