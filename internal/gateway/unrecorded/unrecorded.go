// Package unrecorded claims the receipts that a gateway has given, and whose statements an override or a successor may have lost. A
// plain wallet holds no receipt, so nobody else could claim its penalty.
//
// A Keeper holds each receipt until the leader says that the record has its statement. Nothing waits for it.
package unrecorded

import (
	"context"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/promise"
)

const (
	// maxKept bounds the receipts that wait for their statements, and also those that wait to be claimed. Statements take under 2 s,
	// so it is reached only while settlement is down. The oldest receipts then go, since their legs have long been delivered.
	maxKept = 1 << 18
	// claimsAtOnce is a sixteenth of the actions that a settlement block takes.
	claimsAtOnce = 256
	// pause follows a round of claims that was empty, or of which some got no answer.
	pause = time.Second
)

// An Answer is the part of the leader's answer from which a receipt can be built. It shares that message's memory.
type Answer struct {
	Sequence  promise.Sequence
	Statement []byte
	Proof     []common.Hash
	Batch     *protocol.SignedBatch
}

// A Keeper holds a gateway's latest receipts. Any goroutine may call its methods.
type Keeper struct {
	mu sync.Mutex
	// kept has the arguments of Keep, oldest first, and count is the number of their Answers.
	kept  [][]Answer
	count int
	// lost has the answers that are to be claimed, oldest first.
	lost []Answer
	// heardAt is the time of the last heartbeat, and keptAt that of the last Keep. hasNews is set if that came after the last save.
	heardAt, keptAt time.Time
	hasNews         bool

	fsys disk.FS
	path string
	// savedUpTo is the highest sequence number in the file, or 0. It belongs to Run.
	savedUpTo promise.Sequence
}

// New returns a Keeper that holds nothing, and has its file in a directory.
func New(fsys disk.FS, dir string) *Keeper {
	return &Keeper{fsys: fsys, path: filepath.Join(dir, FileName)}
}

// Keep takes over some answers.
func (k *Keeper) Keep(answers []Answer) {
	if len(answers) == 0 {
		return
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	k.kept, k.count, k.hasNews = append(k.kept, answers), k.count+len(answers), true
	k.keptAt = time.Now()
	for k.count > maxKept {
		k.dropOldest()
	}
}

func (k *Keeper) dropOldest() {
	k.count -= len(k.kept[0])
	k.kept[0], k.kept = nil, k.kept[1:]
}

// Hear takes the leader's heartbeat. It forgets the receipts whose statements are recorded, and has those of earlier logs claimed.
func (k *Keeper) Hear(now time.Time, leader *protocol.Heartbeat) {
	isUnrecorded := func(a Answer) bool { return a.Sequence >= leader.Fence && a.Sequence > leader.Recorded }
	k.mu.Lock()
	defer k.mu.Unlock()
	k.heardAt = now
	for len(k.kept) > 0 && !slices.ContainsFunc(k.kept[0], isUnrecorded) {
		for _, a := range k.kept[0] {
			if a.Sequence < leader.Fence && len(k.lost) < maxKept {
				k.lost = append(k.lost, a)
			}
		}
		k.dropOldest()
	}
}

// Run claims the lost receipts until ctx ends, and repeats each claim until settlement has decided it. It also keeps the file.
func (k *Keeper) Run(ctx context.Context, log *slog.Logger, claim func(context.Context, *Answer) error) {
	for {
		var round []Answer
		if ctx.Err() == nil {
			round = k.takeLost()
		}
		undecided := claimAll(ctx, log, round, claim)
		k.mu.Lock()
		k.lost = slices.Insert(k.lost, 0, undecided...)
		k.mu.Unlock()
		isStopping := ctx.Err() != nil
		if err := k.updateFile(isStopping); err != nil {
			log.Warn("cannot save the last receipts; keep this gateway running until the sequencers serve", "err", err)
		}
		if isStopping {
			return
		}
		if len(round) > 0 && len(undecided) == 0 {
			continue
		}
		select {
		case <-ctx.Done():
		case <-time.After(pause):
		}
	}
}

// takeLost returns the next round's answers. The newest come first, since their legs are the likeliest to be lost too.
func (k *Keeper) takeLost() (round []Answer) {
	k.mu.Lock()
	defer k.mu.Unlock()
	rest := max(0, len(k.lost)-claimsAtOnce)
	round = slices.Clone(k.lost[rest:])
	if k.lost = slices.Delete(k.lost, rest, len(k.lost)); rest == 0 {
		k.lost = nil
	}
	return round
}

// claimAll makes all claims at once, and returns those that must be repeated.
func claimAll(ctx context.Context, log *slog.Logger, round []Answer, claim func(context.Context, *Answer) error) (undecided []Answer) {
	errs := make([]error, len(round))
	var claims sync.WaitGroup
	for i := range round {
		claims.Go(func() { errs[i] = claim(ctx, &round[i]) })
	}
	claims.Wait()
	for i, err := range errs {
		if refusal.IsForGood(err) {
			log.Warn("settlement refuses the claim of a receipt from before an override", "sequence", round[i].Sequence, "err", err)
		} else if err != nil {
			undecided = append(undecided, round[i])
		}
	}
	if len(undecided) < len(round) {
		log.Info("settlement has answered claims of receipts from before an override", "count", len(round)-len(undecided))
	}
	return undecided
}
