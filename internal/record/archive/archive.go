package archive

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/verdictstore"
)

const (
	// archiveName is the pattern of an archive file's name, which gives the file's first and last block.
	archiveName = "%012d-%012d.blocks"
	// archiveBytes is the size limit of an archive file. A file ends with the block that takes it past the limit.
	archiveBytes = 256 << 20
)

// A File holds blocks First to Last as chunks, and then a checksum. It is never changed.
type File struct {
	Path        string
	First, Last uint64
}

// List returns the files of an archive in order.
func List(dir string) ([]File, error) { return ListOn(disk.OS, dir) }

// ListOn is List for any file system.
func ListOn(fsys disk.FS, dir string) ([]File, error) {
	entries, err := fsys.ReadDir(dir)
	var files []File
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) != filepath.Ext(archiveName) {
			continue
		}
		file := File{Path: filepath.Join(dir, entry.Name())}
		if _, err := fmt.Sscanf(entry.Name(), archiveName, &file.First, &file.Last); err != nil {
			return nil, fmt.Errorf("%s is not named after its blocks; give it back its name", file.Path)
		}
		files = append(files, file)
	}
	return files, err
}

// LastBlock returns the last block of the archive in dir, or 0 if it has none.
func LastBlock(dir string) (uint64, error) {
	files, err := List(dir)
	if len(files) == 0 {
		return 0, err
	}
	return files[len(files)-1].Last, err
}

// Read yields the file's blocks. Its error names the file.
func (a File) Read(yield func(*record.Block) error) error { return a.ReadOn(disk.OS, yield) }

// ReadOn is Read for any file system.
func (a File) ReadOn(fsys disk.FS, yield func(*record.Block) error) error {
	err := disk.ReadFileOn(fsys, a.Path, func(r *bufio.Reader) error {
		for number := a.First; number <= a.Last; number++ {
			b, err := record.ReadBlock(r)
			if err == nil {
				err = yield(b)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
	if errors.Is(err, disk.ErrCorrupt) {
		return fmt.Errorf("%w; restore that file from a copy", err)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", a.Path, err)
	}
	return nil
}

// A Witness fails if it knows that a block is not in the network's record.
type Witness func(number uint64, hash common.Hash) error

// AddTo adds to the archive in dir the blocks that it lacks. It returns the new files, even if it could not add all
// blocks. It adds nothing if one of the witnesses rejects the last block.
func (s Source) AddTo(ctx context.Context, dir string, witnesses ...Witness) (added []File, err error) {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	lock, err := disk.TryLockDir(dir)
	if err != nil {
		return nil, fmt.Errorf("%s: %w; run one keelhaul archive at a time", dir, err)
	}
	defer lock.Close()
	files, err := List(dir)
	if err != nil {
		return nil, err
	}
	d, err := s.open()
	if err != nil {
		return nil, err
	}
	defer d.close()
	if len(d.copies) == 0 {
		return nil, verdictstore.ErrNoRecord
	}
	run := d.lastRun()
	if err := d.checkWith(witnesses, run.Last); err != nil {
		return nil, err
	}
	next, last := run.First, run.Last
	if len(files) > 0 {
		next = files[len(files)-1].Last + 1
		if err := d.checkAgreeWith(files[len(files)-1]); err != nil {
			return nil, err
		}
	} else if next > 1 {
		slog.Warn("the record has been pruned, so this archive keeps its blocks but cannot be replayed", "first", next)
	}
	added, err = d.writeFiles(ctx, dir, next, last)
	if err != nil {
		return added, err
	}
	if run.Last+1 < next && s.To == nil {
		err = fmt.Errorf("the archive has blocks up to %d, and the members only up to %d; "+
			"their disks are old, or this is the archive of another network", next-1, run.Last)
	}
	all := slices.Concat(files, added)
	return added, errors.Join(
		cmp.Or(err, s.checkReached(last)), d.checkArchivedIn(all), checkNoGap(all), checkRetained(files, run.First))
}

// writeFiles archives the blocks from next to last, or as many as come before a gap.
func (d *disks) writeFiles(ctx context.Context, dir string, next, last uint64) (added []File, err error) {
	for next <= last && ctx.Err() == nil {
		if d.copyWith(next) == nil {
			return added, fmt.Errorf("%w; unless another node has them, start an archive in another directory, which keeps "+
				"the later blocks but cannot be replayed, and add to it more often", d.checkHas(next, last))
		}
		file, err := d.writeFile(dir, next, last)
		if err != nil {
			return added, err
		}
		added, next = append(added, file), file.Last+1
	}
	return added, ctx.Err()
}

// checkArchivedIn fails unless an archive's files have the blocks that lie before the disks' last run. Otherwise the
// operator might delete their only copy.
func (d *disks) checkArchivedIn(files []File) error {
	runs := d.runs()
	for _, run := range runs[:max(0, len(runs)-1)] {
		i := slices.IndexFunc(files, func(file File) bool { return file.First <= run.Last && run.Last <= file.Last })
		if i < 0 || run.First < files[0].First {
			return fmt.Errorf("blocks %d to %d are left out, because they start before this archive; "+
				"keep them in another archive, with --to %[2]d", run.First, run.Last)
		}
		if err := d.checkAgreeWith(files[i]); err != nil {
			return err
		}
	}
	return nil
}

// checkWith fails if one of the witnesses rejects a block.
func (d *disks) checkWith(witnesses []Witness, number uint64) error {
	c := d.copyWith(number)
	for i := 0; c != nil && i < len(witnesses); i++ {
		hash, _ := c.HashOf(number)
		if err := witnesses[i](number, hash); err != nil {
			return fmt.Errorf("%s: %w", c.Dir, err)
		}
	}
	return nil
}

// checkRetained checks that an archive's files are intact from block start on, which is the oldest that the members
// hold, so that a loss is noticed while it can be made good. To read the older files too would take ever longer.
func checkRetained(files []File, start uint64) error {
	if len(files) > 0 && files[0].First > start {
		return fmt.Errorf("the blocks before %s are missing; restore their file, or start another archive", files[0].Path)
	}
	for _, file := range files {
		if file.Last < start {
			continue
		}
		if err := disk.ReadFile(file.Path, func(*bufio.Reader) error { return nil }); err != nil {
			return fmt.Errorf("%w; restore that file from a copy, or start another archive", err)
		}
	}
	return nil
}

// checkNoGap checks that each of an archive's files starts where the one before it ends.
func checkNoGap(files []File) error {
	for i := 1; i < len(files); i++ {
		if next := files[i-1].Last + 1; files[i].First != next {
			return fmt.Errorf("%s should start with block %d; restore the missing file, or start another archive",
				files[i].Path, next)
		}
	}
	return nil
}

// checkAgreeWith fails if a copy is of another record than a file of the archive.
func (d *disks) checkAgreeWith(file File) error {
	return file.Read(func(b *record.Block) error {
		if d.checkAgree(b.Number, b.Hash, file.Path) != nil {
			return errors.New("this is the record of another network or history; choose another directory")
		}
		return nil
	})
}

// writeFile writes one file with the blocks from first on, up to last, a gap or archiveBytes. The file gets its name
// only when it is complete.
func (d *disks) writeFile(dir string, first, last uint64) (File, error) {
	file := File{First: first, Last: first - 1}
	unfinished := filepath.Join(dir, "unfinished")
	err := disk.WriteFile(unfinished, func(w io.Writer) error {
		for size := 0; size < archiveBytes && file.Last < last && d.copyWith(file.Last+1) != nil; file.Last++ {
			b, err := d.block(file.Last + 1)
			if err == nil {
				err = record.WriteChunk(w, b.Bytes)
			}
			if err != nil {
				return err
			}
			size += len(b.Bytes)
		}
		return nil
	})
	if err != nil {
		return file, err
	}
	file.Path = filepath.Join(dir, fmt.Sprintf(archiveName, file.First, file.Last))
	return file, errors.Join(os.Chmod(unfinished, 0o444), disk.Rename(unfinished, file.Path))
}
