package main

import (
	"context"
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

// witnessRecord adds a problem if the record has lost the block that the directory has seen, and otherwise notes a later one.
func witnessRecord(ctx context.Context, network *config.Network, o *monitor.Overview) {
	if o.Verdicts == nil || !network.IsOperators() {
		return
	}
	seen, err := network.ReadSeen(disk.OS)
	if err != nil {
		o.Problems = append(o.Problems, err.Error())
		return
	}
	g := network.Genesis
	if !g.HasFreeEther() && time.Since(time.UnixMilli(max(seen.BackupMs, g.TimeMs))) > backupInterval {
		o.Notes = append(o.Notes, "this directory has made no backup for over a day; the loss of all disks would undo everything since the last")
	}
	if seen.Block > 0 {
		switch hash, isAgreed := hashOfMostMembers(ctx, network, seen.Block); {
		case !isAgreed:
			return
		case hash != prunedBlock && hash != seen.Hash:
			o.Problems = append([]string{fmt.Sprintf("settlement has lost blocks: %s has seen a block %d that the members lack, so their disks "+
				"and anchors have gone back; stop all nodes at once, and run keelhaul recover plan", config.SeenFile, seen.Block)}, o.Problems...)
			return
		}
	}
	block := max(o.Verdicts.SettlementBlock, 2) - 1 // Not every member has the newest yet.
	if hash, isAgreed := hashOfMostMembers(ctx, network, block); isAgreed && hash != prunedBlock && hash != (common.Hash{}) {
		if err := network.NoteSeen(config.Seen{Block: block, Hash: hash}); err != nil {
			o.Notes = append(o.Notes, fmt.Sprintf("%s was not updated: %v", config.SeenFile, err))
		}
	}
}

// prunedBlock stands for the hash of a block that a member no longer has.
var prunedBlock = common.MaxHash

// hashOfMostMembers returns the hash that most members give a block, which is zero if they have proved that it does not exist yet.
func hashOfMostMembers(ctx context.Context, network *config.Network, number uint64) (agreed common.Hash, isAgreed bool) {
	ctx, cancel := context.WithTimeout(ctx, hashTimeout)
	defer cancel()
	var mu sync.Mutex
	var calls sync.WaitGroup
	urls, votes := network.CallURLs(config.Settlement)(), map[common.Hash]int{}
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
			if votes[block.Hash]++; 2*votes[block.Hash] > len(urls) {
				agreed, isAgreed = block.Hash, true
				cancel()
			}
		})
	}
	calls.Wait()
	return agreed, isAgreed
}
