package verdictstore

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
	"github.com/keelhaul/keelhaul/internal/record/recordstore"
)

const (
	// archiveName is the pattern of an archive file's name, which gives the file's first and last block.
	archiveName = "%012d-%012d.blocks"
	// archiveBytes is the size limit of an archive file. A file ends with the block that takes it past the limit.
	archiveBytes = 256 << 20
)

// An ArchiveFile holds blocks First to Last as chunks, and then a checksum. It is never changed.
type ArchiveFile struct {
	Path        string
	First, Last uint64
}

// listArchive returns the files of an archive in order.
func listArchive(dir string) ([]ArchiveFile, error) {
	entries, err := os.ReadDir(dir)
	var files []ArchiveFile
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) != filepath.Ext(archiveName) {
			continue
		}
		file := ArchiveFile{Path: filepath.Join(dir, entry.Name())}
		if _, err := fmt.Sscanf(entry.Name(), archiveName, &file.First, &file.Last); err != nil {
			return nil, fmt.Errorf("%s is not named after its blocks; give it back its name", file.Path)
		}
		files = append(files, file)
	}
	return files, err
}

// ArchiveEnd returns the last block of the archive in dir, or 0 if it has none.
func ArchiveEnd(dir string) (uint64, error) {
	files, err := listArchive(dir)
	if len(files) == 0 {
		return 0, err
	}
	return files[len(files)-1].Last, err
}

// read yields the file's blocks. Its error names the file.
func (a ArchiveFile) read(yield func(*record.Block) error) error {
	err := disk.ReadFile(a.Path, func(r *bufio.Reader) error {
		for number := a.First; number <= a.Last; number++ {
			b, err := readBlock(r)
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

// readBlock reads one chunk, and decodes it as a block.
func readBlock(r *bufio.Reader) (*record.Block, error) {
	chunk, err := record.ReadChunk(r)
	if err != nil {
		return nil, err
	}
	return record.Decode(chunk)
}

// Archive adds to the archive in dir the blocks that it lacks, from the data directories of some settlement members. It
// only reads those, so the members may be running. It returns the new files, even if it could not add all blocks.
// It adds nothing from a copy whose last block one of the witnesses rejects.
func Archive(
	ctx context.Context, dataDirs []string, dir string, witnesses ...func(number uint64, hash common.Hash) error,
) (added []ArchiveFile, err error) {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	lock, err := disk.TryLockDir(dir)
	if err != nil {
		return nil, fmt.Errorf("%s: %w; run one keelhaul archive at a time", dir, err)
	}
	defer lock.Close()
	files, err := listArchive(dir)
	if err != nil {
		return nil, err
	}
	records := openMemberRecords(dataDirs)
	defer records.close()
	if err := cmp.Or(records.checkFound(), records.checkOneHistory()); err != nil {
		return nil, err
	}
	next := records.start()
	if len(files) > 0 {
		next = files[len(files)-1].Last + 1
	} else if next > 1 {
		slog.Warn("the record has been pruned, so this archive keeps its blocks but cannot be replayed", "first", next)
	}
	var skipped []memberRecord
	for _, c := range records.copies {
		if c.last+1 < next || c.last < c.first {
			skipped = append(skipped, c)
			continue
		}
		if err := c.checkWith(witnesses); err != nil {
			return added, err
		}
		if c.first > next {
			return added, errMissing(next, c.first-1, records.problems)
		}
		if len(files) > 0 {
			if err := checkContinues(files[len(files)-1], c); err != nil {
				return added, err
			}
		}
		for next <= c.last && ctx.Err() == nil {
			file, err := writeArchiveFile(c.Store, dir, next, c.last)
			if err != nil {
				return added, err
			}
			added, files = append(added, file), append(files, file)
			next = file.Last + 1
		}
	}
	if err = cmp.Or(ctx.Err(), records.checkEnd()); err == nil && records.end+1 < next {
		err = fmt.Errorf("the archive has blocks up to %d, and the members only up to %d; "+
			"their disks are old, or this is the archive of another network", next-1, records.end)
	}
	for _, c := range skipped {
		err = errors.Join(err, c.checkArchivedIn(files))
	}
	return added, errors.Join(err, checkNoGap(files), checkRetained(files[:len(files)-len(added)], records.start()))
}

// checkArchivedIn fails unless an archive's files have the blocks of a copy from which nothing was added. Otherwise the
// operator might delete their only copy.
func (c memberRecord) checkArchivedIn(files []ArchiveFile) error {
	if c.last < c.first {
		return nil
	}
	i := slices.IndexFunc(files, func(file ArchiveFile) bool { return file.First <= c.last && c.last <= file.Last })
	if i < 0 || c.first < files[0].First {
		return fmt.Errorf("blocks %d to %d of %s are left out, because they start before this archive; "+
			"archive that directory alone, in another archive", c.first, c.last, c.dir)
	}
	if err := checkContinues(files[i], c); err != nil {
		return fmt.Errorf("the blocks of %s are left out: %w", c.dir, err)
	}
	return nil
}

// checkWith fails if one of the witnesses rejects the copy's last block.
func (c memberRecord) checkWith(witnesses []func(number uint64, hash common.Hash) error) error {
	last, err := c.Block(c.last)
	for i := 0; err == nil && i < len(witnesses); i++ {
		err = witnesses[i](last.Number, last.Hash)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", c.dir, err)
	}
	return nil
}

// checkRetained checks that an archive's files are intact from block start on, which is the oldest that the members
// hold, so that a loss is noticed while it can be made good. To read the older files too would take ever longer.
func checkRetained(files []ArchiveFile, start uint64) error {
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
func checkNoGap(files []ArchiveFile) error {
	for i := 1; i < len(files); i++ {
		if next := files[i-1].Last + 1; files[i].First != next {
			return fmt.Errorf("%s should start with block %d; restore the missing file, or start another archive",
				files[i].Path, next)
		}
	}
	return nil
}

// errMissing returns the error for blocks that an archive needs next, and that no readable copy of the record has.
func errMissing(first, last uint64, problems []error) error {
	if len(problems) > 0 {
		return fmt.Errorf("blocks %d to %d are on no disk that can be read: %w", first, last, errors.Join(problems...))
	}
	return fmt.Errorf("blocks %d to %d were pruned before they were archived; unless another member has them, start "+
		"an archive in another directory, which keeps the later blocks but cannot be replayed, "+
		"and add to it more often", first, last)
}

// checkContinues checks that a copy which holds a block of an archive file, or the next, is of the same record.
func checkContinues(file ArchiveFile, c memberRecord) error {
	stored, err := c.Block(min(file.Last+1, c.last))
	if err != nil {
		return err
	}
	return file.read(func(b *record.Block) error {
		if contradicts(stored, b) {
			return errors.New("this is the record of another network or history; choose another directory")
		}
		return nil
	})
}

// writeArchiveFile writes one file with the blocks from first on, up to last or archiveBytes. The file gets its name
// only when it is complete.
func writeArchiveFile(store *recordstore.Store, dir string, first, last uint64) (ArchiveFile, error) {
	file := ArchiveFile{First: first, Last: first - 1}
	unfinished := filepath.Join(dir, "unfinished")
	err := disk.WriteFile(unfinished, func(w io.Writer) error {
		for size := 0; size < archiveBytes && file.Last < last; file.Last++ {
			b, err := store.Block(file.Last + 1)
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
