package store

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/keelhaul/keelhaul/internal/platform/checkpoint"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
)

const (
	// pieceBytes is the size of the log records into which a state is cut.
	pieceBytes = 256 << 10
	// stateSegmentBytes and headsSegmentBytes are about the most that old checkpoints take beside the newest two.
	stateSegmentBytes = 4 << 20
	headsSegmentBytes = 16 << 10
)

// ErrNoCheckpoint means that no checkpoint was saved, or that it is damaged.
var ErrNoCheckpoint = errors.New("no intact checkpoint")

// Checkpoints keeps the newest checkpoint of a state that is saved whole. It is a checkpoint.Store with one stream,
// which holds the state's bytes. Calls of Save must not overlap, and a Load fails if a Save ends meanwhile.
type Checkpoints struct {
	fs      disk.FS
	oldFile string
	logs    []*disk.Log
	store   *checkpoint.Store // store is nil if a read-only directory has no checkpoints.
}

// OpenCheckpoints opens or creates the checkpoints in dir. Of the options, FS and ReadOnly count, and SegmentBytes may
// lower the size of the files. oldFile, if not empty, is where the previous release kept the checkpoint, as a whole
// file. Load reads that file until the first Save removes it.
func OpenCheckpoints(dir, oldFile string, options disk.Options) (c *Checkpoints, err error) {
	c = &Checkpoints{fs: cmp.Or(options.FS, disk.OS), oldFile: oldFile}
	open := func(name string, segmentBytes int64) checkpoint.Log {
		if err != nil {
			return nil
		}
		var log *disk.Log
		log, err = disk.Open(filepath.Join(dir, name), disk.Options{
			FS: c.fs, ReadOnly: options.ReadOnly, KeepHoles: true,
			SegmentBytes: min(segmentBytes, cmp.Or(options.SegmentBytes, segmentBytes)),
		})
		if err != nil {
			return nil
		}
		c.logs = append(c.logs, log)
		if options.ReadOnly {
			return readOnlyLog{intactEnd{log}}
		}
		return intactEnd{log}
	}
	logs := checkpoint.Logs{Heads: open("heads", headsSegmentBytes), Copies: open("copies", headsSegmentBytes)}
	logs.Streams = []checkpoint.Log{open("state", stateSegmentBytes)}
	if errors.Is(err, disk.ErrNoRecord) {
		return c, nil
	}
	if err == nil {
		noEntries := func(uint64) (uint64, []byte, error) { return 0, nil, disk.ErrNoRecord }
		c.store, err = checkpoint.Open(logs, noEntries, 0)
	}
	if err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

// An intactEnd is the part of a log that follows its last hole.
type intactEnd struct{ *disk.Log }

func (l intactEnd) First() uint64 {
	if holes := l.Holes(); len(holes) > 0 {
		return holes[len(holes)-1].Last + 1
	}
	return l.Log.First()
}

// A readOnlyLog keeps what checkpoint.Open would drop, which a running node may be about to commit.
type readOnlyLog struct{ intactEnd }

func (readOnlyLog) TruncateFrom(uint64) error { return nil }
func (readOnlyLog) Reset(uint64) error        { return nil }

// Save durably replaces the checkpoint with what write produces. at is the block that the state has reached. After an
// error, Save must not be called again.
func (c *Checkpoints) Save(at uint64, write func(io.Writer) error) error {
	err := c.store.Save(checkpoint.EntryID{Index: at}, 0, func(streams []*checkpoint.Appender) ([]byte, []uint64, error) {
		pieces := &pieceWriter{stream: streams[0]}
		pieces.stream.KeepFrom(pieces.stream.Next())
		out := bufio.NewWriterSize(pieces, pieceBytes)
		err := errors.Join(write(out), out.Flush())
		return binary.AppendVarint(nil, pieces.size), nil, err
	})
	if err != nil || c.oldFile == "" {
		return err
	}
	for _, path := range []string{c.oldFile, c.oldFile + disk.RecycledSuffix} {
		if err := c.fs.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// A pieceWriter appends what it is given to a stream.
type pieceWriter struct {
	stream *checkpoint.Appender
	size   int64
}

func (w *pieceWriter) Write(p []byte) (int, error) {
	for piece := range slices.Chunk(p, pieceBytes) {
		w.stream.Append(piece)
	}
	w.size += int64(len(p))
	return len(p), nil
}

// newest returns the newest checkpoint, whose Data is empty if there is none.
func (c *Checkpoints) newest() *checkpoint.Reader {
	if c.store == nil {
		return new(checkpoint.Reader)
	}
	return c.store.Reader()
}

// At returns the block that the last Save named, or 0.
func (c *Checkpoints) At() uint64 { return c.newest().At.Index }

// Size returns how many bytes the last Save wrote, or 0.
func (c *Checkpoints) Size() int64 {
	size, _ := binary.Varint(c.newest().Data)
	return size
}

// Load passes the newest checkpoint to read. It returns ErrNoCheckpoint if there is none, or if read meets damage.
func (c *Checkpoints) Load(read func(*bufio.Reader) error) (err error) {
	switch newest := c.newest(); {
	case len(newest.Data) > 0:
		pieces := &pieceReader{Records: newest.Streams[0]}
		err = read(bufio.NewReader(pieces))
		err = cmp.Or(pieces.err, err) // A decoder may hide the cause.
	case c.oldFile != "":
		err = disk.ReadFileOn(c.fs, c.oldFile, read)
	default:
		return ErrNoCheckpoint
	}
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, disk.ErrCorrupt) {
		return ErrNoCheckpoint
	}
	return err
}

// A pieceReader reads the log records of a checkpoint as one run of bytes.
type pieceReader struct {
	checkpoint.Records
	piece, unread []byte
	err           error
}

func (r *pieceReader) Read(p []byte) (int, error) {
	if len(r.unread) == 0 {
		if r.First == r.Next {
			return 0, io.EOF
		}
		if r.piece, r.err = r.Records.Read(r.First, r.piece); r.err != nil {
			return 0, r.err
		}
		r.unread = r.piece
		r.First++
	}
	n := copy(p, r.unread)
	r.unread = r.unread[n:]
	return n, nil
}

// Close releases the files.
func (c *Checkpoints) Close() (err error) {
	for _, log := range c.logs {
		err = errors.Join(err, log.Close())
	}
	return err
}
