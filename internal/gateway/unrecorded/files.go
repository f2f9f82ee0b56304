package unrecorded

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/protobuf"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/promise"
)

// DirName is that of a Keeper's directory, in a gateway's data directory. It holds the marks, and numbered volumes.
//
// Each volume is a disk.Log. One log would not do, since a log keeps an index in memory, and reads all its records when it opens.
const DirName = "receipts"

const (
	marksName = "marks"
	// volumeBytes is the size at which the next volume begins.
	volumeBytes = 64 << 20
)

// savedRecord is the format of a volume's records.
type savedRecord struct {
	Batches []savedBatch `pb:"1"`
}

type savedBatch struct {
	Batch     promise.Batch     `pb:"1"`
	Tree      []byte            `pb:"2"`
	Signature promise.Signature `pb:"3"`
	Promises  []savedPromise    `pb:"4"`
}

type savedPromise struct {
	Sequence  promise.Sequence `pb:"1"`
	Statement []byte           `pb:"2"`
	Proof     []common.Hash    `pb:"3"`
}

// An encoder makes records. It reuses its memory, so each is valid until the next.
type encoder struct {
	record   savedRecord
	promises []savedPromise
	bytes    []byte
}

func (e *encoder) encode(answers []Answer) []byte {
	e.record.Batches, e.promises = e.record.Batches[:0], slices.Grow(e.promises[:0], len(answers))
	first := 0
	for i, a := range answers {
		e.promises = append(e.promises, savedPromise{a.Sequence, a.Statement, a.Proof})
		if i+1 == len(answers) || answers[i+1].Batch != a.Batch {
			e.record.Batches = append(e.record.Batches, savedBatch{a.Batch.Batch, a.Batch.Tree, a.Batch.Signature, e.promises[first:]})
			first = i + 1
		}
	}
	e.bytes = protobuf.Append(e.bytes[:0], &e.record)
	return e.bytes
}

func decode(encoded []byte) (answers []Answer, err error) {
	var record savedRecord
	if err := protobuf.Decode(encoded, &record); err != nil {
		return nil, errors.Join(disk.ErrCorrupt, err)
	}
	for _, saved := range record.Batches {
		batch := &protocol.SignedBatch{Batch: saved.Batch, Tree: saved.Tree, Signature: saved.Signature}
		for _, p := range saved.Promises {
			answers = append(answers, Answer{p.Sequence, p.Statement, p.Proof, batch})
		}
	}
	return answers, nil
}

func volumePath(dir string, number uint64) string {
	return filepath.Join(dir, fmt.Sprintf("%012d", number))
}

// listVolumes returns the numbers of the volumes, in order.
func listVolumes(fsys disk.FS, dir string) (numbers []uint64, err error) {
	paths, err := disk.ListDirs(fsys, dir)
	for _, path := range paths {
		if number, err := strconv.ParseUint(filepath.Base(path), 10, 64); err == nil {
			numbers = append(numbers, number)
		}
	}
	return numbers, err
}

func openVolume(fsys disk.FS, dir string, number uint64, readOnly bool) (*disk.Log, error) {
	return disk.Open(volumePath(dir, number), disk.Options{
		FS: fsys, SegmentBytes: volumeBytes / 8, CachedSegments: 1, KeepHoles: true, MaxSyncDelay: syncEvery, ReadOnly: readOnly,
	})
}

// sizeOf returns the bytes that a volume's files take.
func sizeOf(fsys disk.FS, dir string, number uint64) (bytes int64, err error) {
	paths, err := disk.ListOn(fsys, volumePath(dir, number), "")
	for _, path := range paths {
		f, err := fsys.OpenFile(path, os.O_RDONLY)
		if err != nil {
			return 0, err
		}
		size, err := f.Size()
		if err = errors.Join(err, f.Close()); err != nil {
			return 0, err
		}
		bytes += size
	}
	return bytes, err
}

// readBackward passes the records of all volumes to take, from the last on, until that returns false. It logs and skips what is
// damaged. It goes on after any other failure too, and returns those.
func readBackward(fsys disk.FS, dir string, log *slog.Logger, take func([]Answer) bool) error {
	numbers, failures := listVolumes(fsys, dir)
	goesOn := true
	for i := len(numbers) - 1; i >= 0 && goesOn; i-- {
		volume, err := openVolume(fsys, dir, numbers[i], true)
		if errors.Is(err, disk.ErrNoRecord) || errors.Is(err, fs.ErrNotExist) { // It was never written, or has just been pruned.
			continue
		}
		if err != nil {
			failures = errors.Join(failures, err)
			continue
		}
		damaged := 0
		for next := volume.Next(); next > volume.First() && goesOn; next-- {
			var answers []Answer
			encoded, err := volume.Read(next - 1)
			if err == nil {
				answers, err = decode(encoded)
			}
			switch {
			case err == nil:
				goesOn = take(answers)
			case disk.IsDamage(err):
				damaged++
			default:
				failures = errors.Join(failures, err)
			}
		}
		if damaged > 0 {
			log.Warn("some saved receipts are damaged; if they were lost, and no other copy has them, their holders must claim them",
				"dir", volumePath(dir, numbers[i]), "records", damaged)
		}
		failures = errors.Join(failures, volume.Close())
	}
	return failures
}

// readMarks returns empty marks if the file is missing, and with any error.
func readMarks(fsys disk.FS, dir string) (m marks, err error) {
	err = disk.ReadFileOn(fsys, filepath.Join(dir, marksName), func(in *bufio.Reader) error {
		encoded, err := io.ReadAll(in)
		return errors.Join(err, protobuf.Decode(encoded, &m))
	})
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return marks{}, err
	}
	return m, nil
}

func writeMarks(fsys disk.FS, dir string, m *marks) error {
	return disk.WriteFileOn(fsys, filepath.Join(dir, marksName), func(out io.Writer) error {
		_, err := out.Write(protobuf.Encode(m))
		return err
	})
}
