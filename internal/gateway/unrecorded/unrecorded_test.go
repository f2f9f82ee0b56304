package unrecorded

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/disk/memfs"
	"github.com/keelhaul/keelhaul/internal/testing/knownbug"
	"github.com/keelhaul/keelhaul/promise"
)

func keep(k *Keeper, sequences ...promise.Sequence) {
	var answers []Answer
	batch := &protocol.SignedBatch{Batch: promise.Batch{FirstSequence: sequences[0]}}
	for _, sequence := range sequences {
		answers = append(answers, Answer{Sequence: sequence, Statement: []byte{byte(sequence)}, Batch: batch})
	}
	k.Keep(answers)
}

// claimsOf runs a Keeper for a minute, and counts the claims of each receipt. answer gets the number of earlier ones.
func claimsOf(t *testing.T, k *Keeper, answer func(sequence promise.Sequence, earlier int) error) map[promise.Sequence]int {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var mu sync.Mutex
	claims := map[promise.Sequence]int{}
	k.Run(ctx, slog.New(slog.DiscardHandler), func(_ context.Context, a *Answer) error {
		mu.Lock()
		defer mu.Unlock()
		claims[a.Sequence]++
		return answer(a.Sequence, claims[a.Sequence]-1)
	})
	return claims
}

func succeed(promise.Sequence, int) error { return nil }

func TestOnlyTheReceiptsThatAnOverrideMayHaveLostAreClaimed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k := New(memfs.New(), "/")
		keep(k, 1, 2)
		keep(k, 3, 4)
		k.Hear(time.Now(), &protocol.Heartbeat{Recorded: 2})
		k.Hear(time.Now(), &protocol.Heartbeat{}) // A leader of release 6 says nothing.
		if claims := claimsOf(t, k, succeed); len(claims) > 0 {
			t.Fatalf("without an override, the claims are %v", claims)
		}
		keep(k, 1000)
		keep(k, 5) // The old leader's last answer comes late.
		k.Hear(time.Now(), &protocol.Heartbeat{Fence: 1000, Recorded: 999})
		k.Hear(time.Now(), &protocol.Heartbeat{Fence: 1000, Recorded: 1000})
		claims := claimsOf(t, k, func(sequence promise.Sequence, earlier int) error {
			switch {
			case sequence == 3 && earlier < 2:
				return refusal.Unavailable
			case sequence == 4:
				return refusal.ClaimExpired
			}
			return nil
		})
		if want := map[promise.Sequence]int{3: 3, 4: 1, 5: 1}; !maps.Equal(claims, want) || k.count != 0 {
			t.Errorf("the claims are %v, want %v, and %d receipts are left", claims, want, k.count)
		}
	})
}

func TestAFullKeeperForgetsItsOldestReceipts(t *testing.T) {
	k := New(memfs.New(), "/")
	for sequence := range promise.Sequence(maxKept + 10) {
		keep(k, sequence)
	}
	k.Hear(time.Now(), &protocol.Heartbeat{Fence: 2 * maxKept})
	if round := k.takeLost(); len(k.lost)+len(round) != maxKept || k.lost[0].Sequence != 10 || round[len(round)-1].Sequence != maxKept+9 {
		t.Errorf("%d receipts wait from %d on, and the first round has %d", len(k.lost), k.lost[0].Sequence, len(round))
	}
}

func TestReceiptsOutliveTheGatewayUntilTheyAreClaimed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fsys := memfs.New()
		k := New(fsys, "/")
		keep(k, 1)
		keep(k, 2, 3)
		k.Hear(time.Now(), &protocol.Heartbeat{Recorded: 1})
		claimsOf(t, k, succeed) // The leader is silent meanwhile.
		for _, want := range []map[promise.Sequence]int{{2: 1, 3: 1}, {}} {
			fsys = fsys.Restart()
			k = New(fsys, "/")
			if err := k.Load(); err != nil {
				t.Fatal(err)
			}
			if len(want) > 0 && (k.count != 2 || k.kept[0][1].Statement[0] != 3 || k.kept[0][1].Batch.Batch.FirstSequence != 2) {
				t.Fatalf("the file has %+v", k.kept)
			}
			k.Hear(time.Now(), &protocol.Heartbeat{Fence: 1000})
			if claims := claimsOf(t, k, succeed); !maps.Equal(claims, want) {
				t.Errorf("after a restart the claims are %v, want %v", claims, want)
			}
		}
	})
}

func TestReceiptsAreSavedAtAStopAndWhileSettlementIsDownAlthoughTheLeaderIsHeard(t *testing.T) {
	for _, isKilled := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			fsys := memfs.New()
			k := New(fsys, "/")
			keep(k, 2)
			k.Hear(time.Now(), &protocol.Heartbeat{Recorded: 1})
			ctx, stop := context.WithCancel(t.Context())
			defer stop()
			go k.Run(ctx, slog.New(slog.DiscardHandler), nil)
			synctest.Wait()
			if !isKilled {
				stop()
			}
			for range saveAfter/pause + 1 {
				time.Sleep(pause)
				k.Hear(time.Now(), &protocol.Heartbeat{Recorded: 1})
			}
			synctest.Wait()
			next := New(fsys.Restart(), "/")
			if err := next.Load(); err != nil || next.count != 1 {
				t.Errorf("if killed is %t, %d receipts are saved: %v", isKilled, next.count, err)
			}
		})
	}
}

func TestAReceiptIsClaimedAlthoughItsGatewayDiedWithTheSequencers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fsys := memfs.New()
		k := New(fsys, "/")
		k.Hear(time.Now(), &protocol.Heartbeat{Recorded: 1})
		keep(k, 2)
		k = New(fsys.Restart(), "/")
		if err := k.Load(); err != nil {
			t.Fatal(err)
		}
		k.Hear(time.Now(), &protocol.Heartbeat{Fence: 1000})
		knownbug.Expect(t, 4703, func() error {
			if claimsOf(t, k, succeed)[2] == 0 {
				return errors.New("nobody claims the receipt, so a plain wallet gets no penalty")
			}
			return nil
		})
	})
}
