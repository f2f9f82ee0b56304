package node

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/disk"
)

// A sequencer remembers the names of the gateways that have connected, also across restarts. If the operator's
// directory was restored from a backup, nothing else may know that such a name is taken.
const (
	seenGatewaysFile     = "gateways-seen"
	seenGatewaysInterval = time.Second
)

// loadSeenGateways reads the names that earlier processes have saved. The node does without a file that is damaged.
func (n *Node) loadSeenGateways() {
	read := func(in *bufio.Reader) error { return json.NewDecoder(in).Decode(&n.seenBeforeStart) }
	err := disk.ReadFile(filepath.Join(n.DataDir, seenGatewaysFile), read)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		n.Logger.Warn("cannot read the names of earlier gateways", "error", err)
	}
}

// saveSeenGateways saves the names whenever seen returns a new one, until ctx ends. After a failure it tries again.
func (n *Node) saveSeenGateways(ctx context.Context, seen func() []string) {
	ticker := time.NewTicker(seenGatewaysInterval)
	defer ticker.Stop()
	for saved := len(n.seenBeforeStart); ctx.Err() == nil; {
		select {
		case <-ticker.C:
		case <-ctx.Done():
		}
		names := slices.Compact(slices.Sorted(slices.Values(slices.Concat(n.seenBeforeStart, seen()))))
		write := func(out io.Writer) error { return json.NewEncoder(out).Encode(names) }
		if len(names) > saved && disk.WriteFile(filepath.Join(n.DataDir, seenGatewaysFile), write) == nil {
			saved = len(names)
		}
	}
}
