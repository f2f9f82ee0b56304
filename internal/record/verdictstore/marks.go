package verdictstore

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
)

// A record's blocks do not say which network they are of once block 1 is pruned, and never say that they are the last.
// A Store therefore leaves two marks.
const (
	// networkSuffix ends the name of an empty file that names the genesis. It lies among the blocks' files, so that a
	// bare copy of those has it too.
	networkSuffix = ".network"
	// endFile has the last block that the Store held when it was closed. It is not written for every block, because a
	// copy of a running node's directory would then seem to have lost blocks.
	endFile = "record.end"
)

func networkMark(g *genesis.Genesis, dir string) string {
	return filepath.Join(dir, recordDir, fmt.Sprintf("%x%s", g.Hash().Bytes()[:8], networkSuffix))
}

// checkNetworkMark reports whether the record in dir names its network, and fails if that is not g.
func checkNetworkMark(g *genesis.Genesis, dir string) (isMarked bool, err error) {
	marks, err := disk.List(filepath.Join(dir, recordDir), networkSuffix)
	for _, mark := range marks {
		if mark != networkMark(g, dir) {
			return true, errOtherNetwork(dir)
		}
	}
	return len(marks) > 0, err
}

// markNetwork durably notes that the record in dir is of the network g.
func markNetwork(g *genesis.Genesis, dir string) error {
	if err := os.WriteFile(networkMark(g, dir), nil, 0o644); err != nil {
		return err
	}
	return disk.OS.SyncDir(filepath.Join(dir, recordDir))
}

// markedEnd returns the block that the end mark in dir names, or 0 if there is none that can be read.
func markedEnd(dir string) (end uint64) {
	_ = disk.ReadFile(filepath.Join(dir, endFile), func(r *bufio.Reader) error {
		return binary.Read(r, binary.BigEndian, &end)
	})
	return end
}

// markEnd raises the end mark to the last block, which must be durable.
func (store *Store) markEnd() error {
	last := store.Head().Height
	if last <= markedEnd(store.dir) {
		return nil
	}
	return disk.WriteFile(filepath.Join(store.dir, endFile), func(w io.Writer) error {
		return binary.Write(w, binary.BigEndian, last)
	})
}
