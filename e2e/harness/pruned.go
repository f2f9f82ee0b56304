package harness

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strings"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
)

// HasPruned returns nil if a node has deleted the start of its history, or keeps no history.
func HasPruned(ctx context.Context, node devnet.Node) error {
	var err error
	const first = hexutil.Uint64(1)
	switch node.Role {
	case config.Sequencer:
		segments, _ := filepath.Glob(filepath.Join(node.DataDir, "log", "*.log"))
		hasFirst := len(segments) == 0 || strings.HasPrefix(strings.TrimLeft(filepath.Base(segments[0]), "0"), "1.")
		if hasFirst {
			return fmt.Errorf("its log is %v", segments)
		}
		return nil
	case config.ChainRole:
		err = jsonrpc.Call(ctx, node.URL, nil, "eth_getBlockByNumber", first, false)
	case config.Settlement:
		err = jsonrpc.Call(ctx, node.URL, nil, "keelhaul_getSettlementBlock", first)
	case config.Oracle:
		err = jsonrpc.Call(ctx, node.URL, nil, "keelhaul_getVerdicts", first)
	default:
		return nil
	}
	if !errors.Is(err, refusal.Pruned) {
		return fmt.Errorf("asked for block 1, it answers %v", err)
	}
	return nil
}
