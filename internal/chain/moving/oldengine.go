package moving

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"

	"github.com/keelhaul/keelhaul/internal/chain/geth"
	"github.com/keelhaul/keelhaul/internal/core/evm"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/inventory"
)

// Once a chain has pruned, no block before the copy of its state can be executed again. Only the node's engine has the receipts and
// logs of those that the chain still serves, so the new directory begins as a copy of that engine's.

const databaseDir = "geth/chaindata"

// oldEngine returns the directory of the chain's engine that lies beside From, or "".
func (d *Departure) oldEngine() (string, error) {
	dir := filepath.Clean(d.From) + geth.DirSuffix
	if _, err := os.Stat(filepath.Join(dir, databaseDir)); errors.Is(err, fs.ErrNotExist) {
		return "", nil
	}
	isOwn, err := geth.IsEngineOf(disk.OS, dir, evm.GenesisFile(d.Genesis, d.Chain))
	if !isOwn {
		return "", err
	}
	return dir, nil
}

// adoptEngine copies an engine's database, and has all of the copy read. An engine finds damage only where it reads.
func (d *Departure) adoptEngine(ctx context.Context, from, to string) error {
	if err := geth.Prepare(to, evm.GenesisFile(d.Genesis, d.Chain)); err != nil {
		return err
	}
	if err := copyEngine(from, to); err != nil {
		return err
	}
	output, err := exec.CommandContext(ctx, d.Program, "--datadir", to, "--check").CombinedOutput()
	if err == nil || ctx.Err() != nil {
		return ctx.Err()
	}
	reason, _, _ := bytes.Cut(output, []byte("\n"))
	return fmt.Errorf("%s is damaged (%w: %.200s); take the other node's directories, or move it away, and leave without the receipts and "+
		"logs from before the last copy of the state", from, err, reason)
}

// copyEngine copies an engine's database as a crash would leave it. An engine may outlive its node, and then seldom writes.
func copyEngine(from, to string) (err error) {
	const attempts = 5
	for range attempts {
		before := listFiles(filepath.Join(from, databaseDir))
		if err = os.RemoveAll(filepath.Join(to, databaseDir)); err == nil {
			err = inventory.CopyTree(disk.OS, filepath.Join(from, databaseDir), filepath.Join(to, databaseDir))
		}
		if slices.Equal(before, listFiles(filepath.Join(from, databaseDir))) {
			return err
		}
	}
	return fmt.Errorf("%s keeps changing; stop its engine", from)
}

// listFiles describes each file in a directory, so that any change shows. What it cannot read, the copy fails on.
func listFiles(dir string) (files []string) {
	_ = inventory.Walk(disk.OS, dir, func(name string, _ bool) error {
		if info, err := os.Stat(filepath.Join(dir, name)); err == nil {
			files = append(files, fmt.Sprint(name, info.Size(), info.ModTime()))
		}
		return nil
	})
	return files
}
