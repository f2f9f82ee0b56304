package unrecorded

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/protobuf"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/promise"
)

// An override or a successor may come long after the loss, and the gateway may restart meanwhile. So a Keeper saves what it holds
// when it stops, and once it has heard of no leader or no new promise for a while. It writes nothing while the network serves, but to
// empty that file again. keelhaul recover merges its copies for a successor, which begins with an override.

// FileName is that of the file, in a gateway's data directory.
const FileName = "unrecorded-receipts"

// saveAfter is longer than a failover, and than a restart of the sequencers, which may share the disk.
const saveAfter = 5 * time.Second

// savedFile is the file's format.
type savedFile struct {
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

// Load takes over the receipts that an earlier process has saved. It must precede Keep and Run.
func (k *Keeper) Load() error {
	file, err := readFile(k.fsys, k.path)
	if err != nil {
		return err
	}
	for _, saved := range file.Batches {
		batch := &protocol.SignedBatch{Batch: saved.Batch, Tree: saved.Tree, Signature: saved.Signature}
		var answers []Answer
		for _, p := range saved.Promises {
			answers, k.savedUpTo = append(answers, Answer{p.Sequence, p.Statement, p.Proof, batch}), max(k.savedUpTo, p.Sequence)
		}
		k.Keep(answers)
	}
	k.hasNews = false
	return nil
}

// updateFile saves the receipts if they are in danger, and empties the file once none of its receipts is left.
func (k *Keeper) updateFile(isStopping bool) error {
	k.mu.Lock()
	isInDanger := isStopping || time.Since(k.heardAt) >= saveAfter || time.Since(k.keptAt) >= saveAfter
	saves := k.hasNews && isInDanger && k.count+len(k.lost) > 0
	isSettled := k.savedUpTo > 0 && len(k.lost) == 0 && (len(k.kept) == 0 || k.kept[0][0].Sequence > k.savedUpTo)
	var held [][]Answer
	if saves {
		held, k.hasNews = append([][]Answer{slices.Clone(k.lost)}, k.kept...), false
	}
	k.mu.Unlock()
	if !saves && !isSettled {
		return nil
	}
	var file savedFile
	var last *protocol.SignedBatch
	k.savedUpTo = 0
	for _, a := range slices.Concat(held...) {
		if a.Batch != last {
			last, file.Batches = a.Batch, append(file.Batches, savedBatch{Batch: a.Batch.Batch, Tree: a.Batch.Tree, Signature: a.Batch.Signature})
		}
		batch := &file.Batches[len(file.Batches)-1]
		batch.Promises, k.savedUpTo = append(batch.Promises, savedPromise{a.Sequence, a.Statement, a.Proof}), max(k.savedUpTo, a.Sequence)
	}
	return file.write(k.fsys, k.path)
}

// Merge gives a data directory the receipts of all those in from. Any of them may be an old copy, and a claim too many is harmless.
func Merge(fsys disk.FS, from []string, to string) error {
	var all savedFile
	for _, dir := range from {
		path := filepath.Join(dir, FileName)
		file, err := readFile(fsys, path)
		if err != nil {
			return fmt.Errorf("%w; move %s away to go on, and the holders of its receipts must claim them", err, path)
		}
		all.Batches = append(all.Batches, file.Batches...)
	}
	if len(all.Batches) == 0 {
		return nil
	}
	slices.SortStableFunc(all.Batches, func(a, b savedBatch) int { return cmp.Compare(a.Batch.FirstSequence, b.Batch.FirstSequence) })
	return all.write(fsys, filepath.Join(to, FileName))
}

// readFile takes a missing file for an empty one.
func readFile(fsys disk.FS, path string) (file savedFile, err error) {
	err = disk.ReadFileOn(fsys, path, func(in *bufio.Reader) error {
		encoded, err := io.ReadAll(in)
		return errors.Join(err, protobuf.Decode(encoded, &file))
	})
	if errors.Is(err, fs.ErrNotExist) {
		return file, nil
	}
	return file, err
}

func (f *savedFile) write(fsys disk.FS, path string) error {
	return disk.WriteFileOn(fsys, path, func(out io.Writer) error {
		_, err := out.Write(protobuf.Encode(f))
		return err
	})
}
