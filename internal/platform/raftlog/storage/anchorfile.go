package storage

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math"
	"os"
	"path/filepath"
	"sync"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/keelhaul/keelhaul/internal/core/protobuf"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
)

// An anchor's file has two slots, which are written in turn, so that a torn write leaves the one before it. A slot holds a
// CRC-32C, a length, and an encoded slot. Only the pages that it uses are written, so the file takes little space, and once
// a page has been used, writing it changes no metadata.
const (
	slotBytes       = 512 << 10
	slotHeaderBytes = 8
	pageBytes       = 4 << 10
	// MaxCarryBytes is the most that Options.CarryBytes may be. The rest of a slot suffices for Notes with all names.
	MaxCarryBytes = slotBytes - 64<<10
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// A slot is one write of an Anchor. The valid slot with the higher Serial counts, and an even Serial lies first.
type slot struct {
	Serial  uint64           `pb:"1"`
	Anchor  Anchor           `pb:"2"`
	Entries []protocol.Entry `pb:"3"`
}

// An anchorFile is the open file of an Anchor.
type anchorFile struct {
	file   disk.File
	last   slot
	buffer []byte

	// writing is held from before a group's first write of the anchor until after its last. It guards last, buffer and err.
	writing sync.Mutex
	err     error // err is that of a write that has failed. The next would overwrite the only sound slot.

	planned Anchor // planned is what the anchor will be once every group that has begun is finished. Only begin uses it.
}

// openAnchor opens or creates an anchor's file, and makes what it has read durable.
func openAnchor(fsys disk.FS, path, dataDir string) (*anchorFile, error) {
	if inside, err := filepath.Rel(dataDir, path); err == nil && filepath.IsLocal(inside) {
		return nil, fmt.Errorf("the anchor would go back with %s; set --anchors to a directory outside it", dataDir)
	}
	a := &anchorFile{last: slot{Anchor: Anchor{IsLost: true}}}
	err := disk.MakeDir(fsys, filepath.Dir(path))
	if err == nil {
		a.file, err = fsys.OpenFile(path, os.O_RDWR|os.O_CREATE)
	}
	if err != nil {
		return nil, fmt.Errorf("%w; set --anchors to a writable directory that is never backed up", err)
	}
	err = a.file.LockToWrite(math.MaxInt)
	isInUse := errors.Is(err, disk.ErrInUse)
	if err != nil && !isInUse {
		return nil, errors.Join(fmt.Errorf("%w; the anchors need a file system with working locks", err), a.file.Close())
	}
	stored := make([]byte, 2*slotBytes)
	isReadable, err := disk.ReadAround(a.file, stored, 0)
	a.take(stored[:slotBytes])
	a.take(stored[slotBytes:])
	switch {
	case err != nil:
	case isInUse:
		err = a.replace(fsys)
	case !isReadable && a.last.Serial == 0: // One unreadable slot counts as a torn one, but this fault may be the whole volume's, and pass.
		err = fmt.Errorf("the disk cannot read the anchor %s; start again once it can, or if it never will, delete that file", path)
	}
	err = errors.Join(err, fsys.SyncDir(filepath.Dir(path)))
	if err == nil && !a.last.Anchor.IsLost { // A process that died may have left it unsynced, and the next write takes the other.
		err = a.store()
	}
	if err != nil {
		return nil, errors.Join(err, a.file.Close())
	}
	return a, nil
}

// replace leaves the file to another process of the same node, which has another data directory, and begins a new one. This
// process is then as on a new machine, and the other's anchor ends with it.
func (a *anchorFile) replace(fsys disk.FS) error {
	path := a.file.Name()
	if err := fsys.Remove(path); err != nil {
		return err
	}
	file, err := fsys.OpenFile(path, os.O_RDWR|os.O_CREATE)
	if err != nil {
		return err
	}
	a.file, file, a.last.Anchor.IsLost = file, a.file, true
	return errors.Join(a.file.LockToWrite(math.MaxInt), file.Close())
}

// take makes a stored slot the last one, if it is valid, and the latest so far.
func (a *anchorFile) take(stored []byte) {
	end := slotHeaderBytes + int(binary.BigEndian.Uint32(stored[4:]))
	if end > slotBytes || binary.BigEndian.Uint32(stored) != crc32.Checksum(stored[4:end], castagnoli) {
		return
	}
	var s slot
	if protobuf.Decode(stored[slotHeaderBytes:end], &s) != nil || s.Serial <= a.last.Serial {
		return
	}
	for i, e := range s.Entries {
		index := s.Anchor.Base.Index + 1 + uint64(i)
		s.Anchor.Carried = append(s.Anchor.Carried, &pb.Entry{Index: &index, Term: &e.Term, Data: e.Data})
	}
	a.last = s
}

// write durably replaces the anchor.
func (a *anchorFile) write(anchor Anchor) error {
	if a.err != nil {
		return a.err
	}
	a.last = slot{Serial: a.last.Serial + 1, Anchor: anchor, Entries: a.last.Entries[:0]}
	for _, e := range anchor.Carried {
		a.last.Entries = append(a.last.Entries, protocol.Entry{Term: e.GetTerm(), Data: e.Data})
	}
	a.err = a.store()
	return a.err
}

// store makes the last slot durable.
func (a *anchorFile) store() error {
	b := protobuf.Append(append(a.buffer[:0], make([]byte, slotHeaderBytes)...), &a.last)
	if len(b) > slotBytes {
		return fmt.Errorf("an anchor of %d bytes does not fit in %s", len(b), a.file.Name())
	}
	binary.BigEndian.PutUint32(b[4:], uint32(len(b)-slotHeaderBytes))
	binary.BigEndian.PutUint32(b, crc32.Checksum(b[4:], castagnoli))
	a.buffer = append(b, make([]byte, -len(b)&(pageBytes-1))...) // Linux might have to read a page that is written in part.
	if _, err := a.file.WriteAt(a.buffer, int64(a.last.Serial%2)*slotBytes); err != nil {
		return err
	}
	return a.file.Sync()
}

// begin makes a group of writes durable in the log, through writeLog. Unless it fails, finish must follow.
func (a *anchorFile) begin(writes []Write, carryBytes int, writeLog func() error) (p AnchorPlan, err error) {
	p = a.planned.Plan(writes, carryBytes)
	a.planned = p.Next
	if p.FollowsLog && p.Lowered == nil {
		err = writeLog() // The anchor may still be writing the group before.
		a.writing.Lock()
	} else {
		a.writing.Lock()
		err = a.writeBeside(p, writeLog)
	}
	if err != nil {
		a.writing.Unlock()
	}
	return p, err
}

// writeBeside writes the log, and makes the writes of the anchor that go before it or beside it.
func (a *anchorFile) writeBeside(p AnchorPlan, writeLog func() error) error {
	if p.Lowered != nil {
		if err := a.write(*p.Lowered); err != nil {
			return err
		}
	}
	if p.FollowsLog {
		return writeLog()
	}
	anchored := make(chan error, 1)
	go func() { anchored <- a.write(p.Next) }()
	return errors.Join(writeLog(), <-anchored)
}

// finish makes the writes of the anchor that follow the log's, and lets the next group have the anchor.
func (a *anchorFile) finish(p AnchorPlan) error {
	defer a.writing.Unlock()
	if p.FollowsLog {
		if err := a.write(p.Next); err != nil {
			return err
		}
	}
	if p.Repeats {
		return a.write(p.Next)
	}
	return nil
}
