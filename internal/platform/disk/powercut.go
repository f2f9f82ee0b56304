package disk

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"
	"sync/atomic"
)

// comingCut is the latest result of ExpectPowerCut, or nil.
var comingCut atomic.Pointer[PowerCut]

// A PowerCut is a fault for tests. It remembers how to take back each change to a file of OS, until the file is synced.
type PowerCut struct {
	// mu is held during each change, and from Strike on.
	mu       sync.Mutex
	changes  int // changes counts those that were ever remembered.
	unsynced []change
	files    []*changedFile
	err      error
}

// A changedFile is a file with a descriptor of the PowerCut's own, which outlasts the file's name and other descriptors.
type changedFile struct {
	*os.File
	identity os.FileInfo
}

// A change has what a file held before it was written or truncated.
type change struct {
	number       int
	file         *changedFile
	offset, size int64
	content      []byte
}

// ExpectPowerCut begins to remember the changes of the whole process. That takes as much memory as they overwrite, so
// Strike should follow soon. Earlier changes count as if the kernel had written them back.
func ExpectPowerCut() *PowerCut {
	c := new(PowerCut)
	comingCut.Store(c)
	return c
}

// Strike takes back every remembered change that no finished sync covers, and returns how many those were. Names stay as
// they are. No write or sync returns afterwards, so the caller must end the process.
func (c *PowerCut) Strike() (lost int, err error) {
	c.mu.Lock()
	for _, old := range slices.Backward(c.unsynced) {
		_, err := old.file.WriteAt(old.content, old.offset)
		c.err = errors.Join(c.err, err, old.file.Truncate(old.size))
	}
	return len(c.unsynced), c.err
}

// beforeChange remembers a range of a file if a power cut is expected. The caller calls done after its change.
func beforeChange(f *os.File, offset, bytes int64) (done func()) {
	c := comingCut.Load()
	if c == nil {
		return func() {}
	}
	c.mu.Lock()
	c.err = errors.Join(c.err, c.remember(f, offset, bytes))
	return c.mu.Unlock
}

func (c *PowerCut) remember(f *os.File, offset, bytes int64) error {
	info, err := f.Stat()
	if err != nil {
		return err
	}
	i := slices.IndexFunc(c.files, func(known *changedFile) bool { return os.SameFile(known.identity, info) })
	if i < 0 {
		own, err := os.OpenFile(fmt.Sprintf("/proc/self/fd/%d", f.Fd()), os.O_RDWR, 0)
		if err != nil {
			return err
		}
		i, c.files = len(c.files), append(c.files, &changedFile{own, info})
	}
	content := make([]byte, max(0, min(bytes, info.Size()-offset)))
	if _, err := c.files[i].ReadAt(content, offset); err != nil && err != io.EOF {
		return err
	}
	c.changes++
	c.unsynced = append(c.unsynced, change{c.changes, c.files[i], offset, info.Size(), content})
	return nil
}

// beforeSync notes which changes a sync covers, if a power cut is expected. The caller calls done after the sync.
func beforeSync(f *os.File) (done func()) {
	c := comingCut.Load()
	if c == nil {
		return func() {}
	}
	info, _ := f.Stat() // The sync fails too if this does.
	c.mu.Lock()
	defer c.mu.Unlock()
	covered := c.changes
	return func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.unsynced = slices.DeleteFunc(c.unsynced, func(old change) bool {
			return old.number <= covered && os.SameFile(old.file.identity, info)
		})
	}
}
