package disk

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"time"
)

// WriteFile is WriteFileOn for the real file system.
func WriteFile(path string, write func(io.Writer) error) error { return WriteFileOn(OS, path, write) }

// WriteFileOn replaces the file at path with what write produces, followed by a checksum. A crash leaves the old file
// or the new one. The old file stays in the directory as a recycled file, which the next call overwrites.
func WriteFileOn(fsys FS, path string, write func(io.Writer) error) error {
	f, err := openRecycled(fsys, path+RecycledSuffix)
	if err != nil {
		return err
	}
	err = errors.Join(fill(fsys, f, write), f.Close())
	if err != nil {
		return fmt.Errorf("write %s: %w", path, errors.Join(err, removeGradually(fsys, f.Name())))
	}
	if err := fsys.Exchange(f.Name(), path); err != nil {
		return err
	}
	return fsys.SyncDir(filepath.Dir(path))
}

// OverwriteFileOn is WriteFileOn for content that is always of one size, and that fits in a sector with its checksum. A
// device writes a sector whole, so the file is overwritten in place, with one fsync instead of three. The caller must
// have synced the directory since the process started.
func OverwriteFileOn(fsys FS, path string, content []byte) error {
	if !writable(fsys, path) {
		return WriteFileOn(fsys, path, func(out io.Writer) error {
			_, err := out.Write(content)
			return err
		})
	}
	f, err := fsys.OpenFile(path, os.O_WRONLY)
	if err != nil {
		return err
	}
	stored := binary.BigEndian.AppendUint32(bytes.Clone(content), crc32.Checksum(content, castagnoli))
	_, err = f.WriteAt(stored, 0)
	return errors.Join(err, f.Truncate(int64(len(stored))), f.Sync(), f.Close())
}

// fill durably replaces the content of f with what write produces, followed by its checksum.
func fill(fsys FS, f File, write func(io.Writer) error) error {
	sum := crc32.New(castagnoli)
	paced := newPacedWriter(fsys, f)
	out := bufio.NewWriterSize(io.MultiWriter(paced, sum), pieceBytes)
	if err := write(out); err != nil {
		return err
	}
	if err := out.Flush(); err != nil {
		return err
	}
	if _, err := paced.Write(sum.Sum(nil)); err != nil {
		return err
	}
	if err := f.Truncate(paced.size); err != nil {
		return err
	}
	return f.Sync()
}

// Rename durably gives a file another name in the same directory.
func Rename(from, to string) error {
	if err := OS.Rename(from, to); err != nil {
		return err
	}
	return OS.SyncDir(filepath.Dir(to))
}

// ReadFile is ReadFileOn for the real file system.
func ReadFile(path string, read func(*bufio.Reader) error) error { return ReadFileOn(OS, path, read) }

// ReadFileOn verifies the whole of a file that WriteFileOn wrote, and only then passes its content to read. The error
// wraps fs.ErrNotExist if the file is missing, and ErrCorrupt if the file is damaged.
func ReadFileOn(fsys FS, path string, read func(*bufio.Reader) error) error {
	f, err := openToRead(fsys, path)
	if err != nil {
		return err
	}
	defer f.Close()
	fileSize, err := f.Size()
	if err != nil {
		return err
	}
	size := fileSize - crc32.Size
	sum := crc32.New(castagnoli)
	want := make([]byte, crc32.Size)
	buffer := make([]byte, min(pieceBytes, fileSize+1)) // io.CopyBuffer panics if its buffer is empty.
	if _, err := io.CopyBuffer(sum, io.NewSectionReader(f, 0, max(0, size)), buffer); err != nil {
		return err
	}
	// A failed read is no proof of damage, and callers replace what is damaged.
	if _, err := f.ReadAt(want, max(0, size)); err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	if size < 0 || !bytes.Equal(want, sum.Sum(nil)) {
		return fmt.Errorf("%s: %w", path, ErrCorrupt)
	}
	return read(bufio.NewReaderSize(io.NewSectionReader(f, 0, size), int(min(pieceBytes, pageEnd(fileSize)))))
}

// RateLimitedWriter returns a writer for a checkpoint of l. The writer keeps to bytesPerSecond, since l needs the same
// disk. It speeds up if l grows at more than two thirds of that rate, because l cannot be pruned until the checkpoint
// is complete. Once ctx has ended the writer no longer waits, so that it does not delay a node that is stopping.
func (l *Log) RateLimitedWriter(ctx context.Context, out io.Writer, bytesPerSecond float64) io.Writer {
	return &rateLimitedWriter{
		ctx:             ctx,
		out:             out,
		log:             l,
		rate:            bytesPerSecond,
		appendedAtStart: l.appended.Load(),
		start:           time.Now(),
	}
}

// A rateLimitedWriter is the writer that Log.RateLimitedWriter returns.
type rateLimitedWriter struct {
	ctx             context.Context
	out             io.Writer
	log             *Log
	rate            float64 // rate is in bytes a second.
	appendedAtStart int64   // appendedAtStart is the value of log.appended at start.
	written         int64   // written counts the bytes passed to out.
	start           time.Time
}

// mustWait reports whether the writer is ahead of both its rate and one and a half times the log's growth.
func (w *rateLimitedWriter) mustWait() bool {
	logGrowth := w.log.appended.Load() - w.appendedAtStart
	aheadOfLog := w.written > pieceBytes+logGrowth*3/2
	aheadOfRate := float64(w.written) > w.rate*time.Since(w.start).Seconds()
	return aheadOfLog && aheadOfRate && w.ctx.Err() == nil
}

func (w *rateLimitedWriter) Write(p []byte) (int, error) {
	for w.mustWait() {
		time.Sleep(pieceInterval)
	}
	w.written += int64(len(p))
	return w.out.Write(p)
}

// Paced returns a writer that fills f from its start, and sends the data to the device in paced pieces.
func Paced(f *os.File) io.Writer { return newPacedWriter(OS, osFile{f}) }

// A pacedWriter appends to a file, and writes back each piece as soon as the piece is complete.
type pacedWriter struct {
	pacer
	file     File
	size     int64         // size counts the bytes written to file.
	written  int64         // written is the offset up to which file has been written back to the device.
	maxDelay time.Duration // maxDelay is how much longer the writer may back off, in total.
}

func newPacedWriter(fsys FS, f File) *pacedWriter {
	return &pacedWriter{pacer: pacer{fsys: fsys}, file: f, maxDelay: defaultMaxSyncDelay}
}

func (w *pacedWriter) Write(p []byte) (int, error) {
	n, err := w.file.WriteAt(p, w.size)
	w.size += int64(n)
	for ; err == nil && w.written+pieceBytes <= w.size; w.written += pieceBytes {
		var backedOff time.Duration
		backedOff, err = w.writeBack(w.file, w.written, pieceInterval, w.maxDelay)
		w.maxDelay -= backedOff
	}
	return n, err
}
