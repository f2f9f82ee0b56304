package main

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/ops/monitor"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
)

// The operator's directory is a witness that no snapshot of the nodes' machines takes back. See config.Seen.

const (
	// hashTimeout is how long the members have to name a block's hash.
	hashTimeout = time.Second
	// backupInterval is the age from which status points out a public network's last backup.
	backupInterval = 24 * time.Hour
)

// witnessRecord fails if the record has lost the block that the directory has seen, and otherwise notes a later one.
func witnessRecord(ctx context.Context, network *config.Network, o *monitor.Overview) error {
	if o.Verdicts == nil || !network.IsOperators() {
		return nil
	}
	seen, err := network.ReadSeen(disk.OS)
	if err != nil {
		return err
	}
	g := network.Genesis
	if !g.HasFreeEther() && time.Since(time.UnixMilli(max(seen.BackupMs, g.TimeMs))) > backupInterval {
		o.Notes = append(o.Notes, "this directory has made no backup for over a day; the loss of all disks would undo everything since the last")
	}
	hash, isKnown := seen.Hash, true
	if seen.Block > 0 {
		if hash, isKnown = askForHash(ctx, network, config.Settlement, seen.Block); hash == prunedBlock {
			hash, isKnown = askForHash(ctx, network, config.Oracle, seen.Block)
		}
	}
	if seen.IsLost = (seen.IsLost && hash != seen.Hash) || (isKnown && hash != prunedBlock && hash != seen.Hash); seen.IsLost {
		return errors.Join(fmt.Errorf("settlement has lost blocks: %s has seen a block %d that the members lack, so their disks and anchors "+
			"have gone back; stop all nodes at once, and run keelhaul recover plan", config.SeenFile, seen.Block), network.NoteSeen(seen))
	} else if !isKnown {
		return nil
	}
	block := max(o.Verdicts.SettlementBlock, 2) - 1 // Not every member has the newest yet.
	if hash, isKnown := askForHash(ctx, network, config.Settlement, block); isKnown && hash != prunedBlock && hash != (common.Hash{}) {
		if err := network.NoteSeen(config.Seen{Block: block, Hash: hash}); err != nil {
			o.Notes = append(o.Notes, fmt.Sprintf("%s was not updated: %v", config.SeenFile, err))
		}
	}
	return nil
}

// prunedBlock stands for the hash of a block that the nodes no longer have.
var prunedBlock = common.MaxHash

// askForHash returns the hash that most members give a block, or that any oracle does, since those keep different lengths of the
// record. It is zero if they have proved that the block does not exist yet.
func askForHash(ctx context.Context, network *config.Network, role config.Role, number uint64) (hash common.Hash, isKnown bool) {
	ctx, cancel := context.WithTimeout(ctx, hashTimeout)
	defer cancel()
	var mu sync.Mutex
	var calls sync.WaitGroup
	urls, votes := network.CallURLs(role)(), map[common.Hash]int{}
	isEnough := func(hash common.Hash) bool {
		if role == config.Oracle {
			return hash != prunedBlock
		}
		return 2*votes[hash] > len(urls)
	}
	for _, url := range urls {
		calls.Go(func() {
			var block struct{ Hash common.Hash }
			err := jsonrpc.Call(ctx, url, &block, "keelhaul_getSettlementBlock", hexutil.Uint64(number), map[string]string{"list": "none"})
			if refusal.IsForgotten(err) {
				block.Hash = prunedBlock
			} else if err != nil {
				return
			}
			mu.Lock()
			defer mu.Unlock()
			if votes[block.Hash]++; !isKnown && isEnough(block.Hash) {
				hash, isKnown = block.Hash, true
				cancel()
			}
		})
	}
	if calls.Wait(); !isKnown && votes[prunedBlock] > 0 {
		return prunedBlock, true
	}
	return hash, isKnown
}
