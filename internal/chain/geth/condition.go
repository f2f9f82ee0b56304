package geth

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"os"
	"path/filepath"

	"github.com/keelhaul/keelhaul/internal/core/evm/engineapi"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
	"github.com/keelhaul/keelhaul/promise"
)

// archiveFile, in the engine's directory, repeats the node's mark of an archive. So the loss of either disk leaves one.
const archiveFile = "geth/chain-archive"

func (c Client) archivePath() string { return filepath.Join(filepath.Dir(c.JWTFile), archiveFile) }

// IsOfArchive reports whether the engine's directory has been that of an archive.
func (c Client) IsOfArchive() bool {
	_, err := os.Stat(c.archivePath())
	return err == nil
}

// Condition returns what the engine has last said of its database.
func (e *Engine) Condition() engineapi.Condition {
	return *cmp.Or(e.condition.Load(), new(engineapi.Condition))
}

// IsOutdated reports whether the engine that has last answered is of release 6. It seals blocks, but serves no read of those.
func (e *Engine) IsOutdated() bool { return e.isOutdated.Load() }

// RefreshCondition asks the engine for what Condition and IsOutdated return.
func (e *Engine) RefreshCondition(ctx context.Context) error {
	var now engineapi.Condition
	if err := e.Client.Call(ctx, &now, "eth_condition"); err != nil {
		if answered, isAnswer := errors.AsType[*Error](err); isAnswer && answered.Code == jsonrpc.CodeNoMethod {
			e.isOutdated.Store(true)
		}
		return err
	}
	if now.Damage != "" && now.Damage != e.Condition().Damage {
		e.logger.Error("the engine's disk has failed a read", "error", now.Damage)
	}
	e.condition.Store(&now)
	e.isOutdated.Store(false)
	return nil
}

// tendDirectory notes the engine's condition, marks an archive's directory, and frees the databases that are no longer needed, until
// ctx ends. Whatever fails is tried again.
func (e *Engine) tendDirectory(ctx context.Context) {
	var rebuiltAt promise.BlockNumber // the next block, when the engine was last seen to lack a final one or a database aside
	for ; ctx.Err() == nil; rpcclient.Sleep(ctx, 2*pollInterval) {
		final, _ := e.Disk.StateWanted()
		hasCaughtUp := e.holdsState(ctx, final)
		if e.RefreshCondition(ctx) != nil {
			continue
		}
		now := e.Condition()
		if e.Disk.IsArchive() && !e.Client.IsOfArchive() {
			_ = disk.WriteFile(e.Client.archivePath(), func(io.Writer) error { return nil })
		}
		// An engine that has sealed a final block since needs no state from aside. The blocks that it lacks may be only there.
		switch {
		case !now.HasAside || !hasCaughtUp || rebuiltAt == 0:
			rebuiltAt = e.nextBlock()
		case final.Number > rebuiltAt && now.Blocks <= e.retention().FirstBlock:
			_ = e.Client.callStates(ctx, http.MethodDelete, "aside", nil, func(*bufio.Reader) error { return nil })
		}
	}
}
