package disk

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"
)

// Background writes go in pieces of paceBytes, paceRest apart: at most about 120 MB/s for each writer,
// and never more than a millisecond of the device's time in front of an fsync.
const (
	paceBytes = 256 << 10
	paceRest  = 2 * time.Millisecond
)

// WriteFile replaces path with what write produces, and a checksum. A crash leaves the old file or the new one.
// The old one stays beside it as a spare, for the next call to write over.
func WriteFile(path string, write func(io.Writer) error) error {
	f, err := openSpare(path + SpareSuffix)
	if err != nil {
		return err
	}
	sum := crc32.New(castagnoli)
	out := bufio.NewWriterSize(io.MultiWriter(Paced(f), sum), paceBytes)
	if err = write(out); err == nil {
		err = out.Flush()
	}
	if err == nil {
		_, err = f.Write(sum.Sum(nil))
	}
	if err == nil {
		err = endHere(f)
	}
	if err = errors.Join(err, f.Close()); err != nil {
		return fmt.Errorf("write %s: %w", path, errors.Join(err, free(f.Name())))
	}
	if err := swap(f.Name(), path); err != nil {
		return err
	}
	return syncDir(filepath.Dir(path))
}

// List returns the paths in dir that end in suffix, in order; none if there is no dir. filepath.Glob would take dir
// for a pattern too, and a directory that it cannot read for an empty one.
func List(dir, suffix string) (paths []string, err error) {
	entries, err := os.ReadDir(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		if strings.HasSuffix(entry.Name(), suffix) {
			paths = append(paths, filepath.Join(dir, entry.Name()))
		}
	}
	return paths, err
}

// Rename gives a file another name in its directory, durably.
func Rename(from, to string) error {
	if err := os.Rename(from, to); err != nil {
		return err
	}
	return syncDir(filepath.Dir(to))
}

// endHere durably cuts f where it was last written.
func endHere(f *os.File) error {
	size, err := f.Seek(0, io.SeekCurrent)
	if err != nil {
		return err
	}
	return errors.Join(f.Truncate(size), f.Sync())
}

// ReadFile checks all of a file that WriteFile wrote, and only then gives it to read. The error wraps
// fs.ErrNotExist or ErrCorrupt if the file is missing or damaged.
func ReadFile(path string, read func(*bufio.Reader) error) error {
	f, err := openToRead(path)
	if err != nil {
		return err
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil {
		return err
	}
	size, sum, want := info.Size()-crc32.Size, crc32.New(castagnoli), make([]byte, crc32.Size)
	if _, err := io.CopyBuffer(sum, io.NewSectionReader(f, 0, max(0, size)), make([]byte, min(paceBytes, info.Size()+1))); err != nil {
		return err
	}
	if _, err := f.ReadAt(want, size); err != nil || !bytes.Equal(want, sum.Sum(nil)) {
		return fmt.Errorf("%s: %w", path, ErrCorrupt)
	}
	return read(bufio.NewReaderSize(io.NewSectionReader(f, 0, size), paceBytes))
}

// Unhurried returns a writer for a checkpoint of l, that keeps to bytesPerSecond since l needs the same disk. It
// speeds up if l grows at more than two thirds of that, because l cannot be pruned until it is done. Once ctx has
// ended it waits no more, so that it does not hold up a node that stops.
func (l *Log) Unhurried(ctx context.Context, out io.Writer, bytesPerSecond float64) io.Writer {
	return &unhurried{ctx: ctx, out: out, log: l, rate: bytesPerSecond, from: l.appended.Load(), start: time.Now()}
}

type unhurried struct {
	ctx           context.Context
	out           io.Writer
	log           *Log
	rate          float64
	from, written int64
	start         time.Time
}

func (u *unhurried) Write(p []byte) (int, error) {
	for u.written > paceBytes+(u.log.appended.Load()-u.from)*3/2 && float64(u.written) > u.rate*time.Since(u.start).Seconds() && u.ctx.Err() == nil {
		time.Sleep(paceRest)
	}
	u.written += int64(len(p))
	return u.out.Write(p)
}

// Paced returns a writer that fills f from its start, without a burst of writes to the device.
func Paced(f *os.File) io.Writer { return &pacedWriter{file: f} }

type pacedWriter struct {
	file          *os.File
	size, written int64
	next          time.Time // for a piece
}

// Write leaves its last piece on the way, so that the caller makes the next one meanwhile.
func (w *pacedWriter) Write(p []byte) (int, error) {
	n, err := w.file.Write(p)
	for w.size += int64(n); err == nil && w.written+paceBytes <= w.size; w.written += paceBytes {
		time.Sleep(time.Until(w.next))
		// On a device that is slower than the pace, pieces would otherwise pile up in front of the log's fsync.
		err = awaitWriteBack(w.file, max(0, w.written-paceBytes), paceBytes)
		writeBack(w.file, w.written, paceBytes)
		w.next = time.Now().Add(paceRest)
	}
	return n, err
}
