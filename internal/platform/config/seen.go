package config

import (
	"path/filepath"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/platform/disk"
)

// SeenFile holds a Seen in the operator's directory. No node reads it.
const SeenFile = "seen.json"

// Seen is the last final block that the operator's commands have seen. No snapshot of the nodes' machines has it, so it tells when
// all of those have gone back, with their anchors.
type Seen struct {
	Genesis common.Hash `json:"genesis"`
	Block   uint64      `json:"block"`
	Hash    common.Hash `json:"hash"`
	// IsLost says that the nodes have denied that block. It is remembered, since they will prune the block that has its number.
	IsLost bool `json:"lost,omitempty"`
	// BackupMs is when the last backup was made, or 0.
	BackupMs int64 `json:"backupMs,omitempty"`
}

// ReadSeen returns what has been seen of this network, which is block 0 if the file is missing or is about a predecessor.
func (n *Network) ReadSeen(fsys disk.FS) (seen Seen, err error) {
	if err = n.readNote(fsys, SeenFile, &seen); err != nil || seen.Genesis != n.Genesis.Hash() {
		seen = Seen{Genesis: n.Genesis.Hash()}
	}
	return seen, err
}

// NoteSeen durably notes a block and a backup, unless they are earlier than the noted ones.
func (n *Network) NoteSeen(next Seen) error {
	lock, err := disk.LockDir(n.Dir)
	if err != nil {
		return err
	}
	defer lock.Close()
	seen, err := n.ReadSeen(disk.OS)
	if err != nil {
		return err
	}
	if next.Block >= seen.Block {
		seen.Block, seen.Hash, seen.IsLost = next.Block, next.Hash, next.IsLost
	}
	seen.BackupMs = max(seen.BackupMs, next.BackupMs)
	return replaceFile(filepath.Join(n.Dir, SeenFile), jsonText(seen), 0o644)
}

// IsOperators reports whether the directory is the operator's, and not one that was shipped to a host.
func (n *Network) IsOperators() bool {
	_, err := readSmallFile(disk.OS, filepath.Join(n.Dir, keyFile(OperatorName, "crt")))
	return err == nil
}
