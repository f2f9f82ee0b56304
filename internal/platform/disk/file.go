package disk

import (
	"bufio"
	"bytes"
	"context"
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

// WriteFileOn replaces path with what write produces, and a checksum. A crash leaves the old file or the new one.
// The old one stays beside it as a spare, for the next call to write over.
func WriteFileOn(fsys FS, path string, write func(io.Writer) error) error {
	f, err := openSpare(fsys, path+RecycledSuffix)
	if err != nil {
		return err
	}
	err = errors.Join(fill(fsys, f, write), f.Close())
	if err != nil {
		return fmt.Errorf("write %s: %w", path, errors.Join(err, free(fsys, f.Name())))
	}
	if err := fsys.Exchange(f.Name(), path); err != nil {
		return err
	}
	return fsys.SyncDir(filepath.Dir(path))
}

// fill durably makes what write produces, and its checksum, the whole content of f.
func fill(fsys FS, f File, write func(io.Writer) error) error {
	sum := crc32.New(castagnoli)
	paced := newPacedWriter(fsys, f)
	out := bufio.NewWriterSize(io.MultiWriter(paced, sum), paceBytes)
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

// Rename gives a file another name in its directory, durably.
func Rename(from, to string) error {
	if err := OS.Rename(from, to); err != nil {
		return err
	}
	return OS.SyncDir(filepath.Dir(to))
}

// ReadFile is ReadFileOn for the real file system.
func ReadFile(path string, read func(*bufio.Reader) error) error { return ReadFileOn(OS, path, read) }

// ReadFileOn checks all of a file that WriteFileOn wrote, and only then gives it to read. The error wraps
// fs.ErrNotExist or ErrCorrupt if the file is missing or damaged.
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
	size, sum, want := fileSize-crc32.Size, crc32.New(castagnoli), make([]byte, crc32.Size)
	if _, err := io.CopyBuffer(sum, io.NewSectionReader(f, 0, max(0, size)), make([]byte, min(paceBytes, fileSize+1))); err != nil {
		return err
	}
	if _, err := f.ReadAt(want, size); err != nil || !bytes.Equal(want, sum.Sum(nil)) {
		return fmt.Errorf("%s: %w", path, ErrCorrupt)
	}
	return read(bufio.NewReaderSize(io.NewSectionReader(f, 0, size), paceBytes))
}

// RateLimitedWriter returns a writer for a checkpoint of l, that keeps to bytesPerSecond since l needs the same disk. It
// speeds up if l grows at more than two thirds of that, because l cannot be pruned until it is done. Once ctx has
// ended it waits no more, so that it does not hold up a node that stops.
func (l *Log) RateLimitedWriter(ctx context.Context, out io.Writer, bytesPerSecond float64) io.Writer {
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
func Paced(f *os.File) io.Writer { return newPacedWriter(OS, osFile{f}) }

type pacedWriter struct {
	pacer
	file          File
	size, written int64
	patience      time.Duration // that is left
}

func newPacedWriter(fsys FS, f File) *pacedWriter {
	return &pacedWriter{pacer: pacer{fsys: fsys}, file: f, patience: defaultPatience}
}

func (w *pacedWriter) Write(p []byte) (int, error) {
	n, err := w.file.WriteAt(p, w.size)
	w.size += int64(n)
	for ; err == nil && w.written+paceBytes <= w.size; w.written += paceBytes {
		var backedOff time.Duration
		backedOff, err = w.writeBack(w.file, w.written, paceRest, w.patience)
		w.patience -= backedOff
	}
	return n, err
}
