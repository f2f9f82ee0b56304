package unrecorded

import (
	"context"
	"log/slog"
	"maps"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/promise"
)

func keep(k *Keeper, sequences ...promise.Sequence) {
	var answers []Answer
	for _, sequence := range sequences {
		answers = append(answers, Answer{Sequence: sequence})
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
		k := New()
		keep(k, 1, 2)
		keep(k, 3, 4)
		k.Hear(&protocol.Heartbeat{Recorded: 2})
		k.Hear(&protocol.Heartbeat{}) // A leader of release 6 says nothing.
		if claims := claimsOf(t, k, succeed); len(claims) > 0 {
			t.Fatalf("without an override, the claims are %v", claims)
		}
		keep(k, 1000)
		keep(k, 5) // The old leader's last answer comes late.
		k.Hear(&protocol.Heartbeat{Fence: 1000, Recorded: 999})
		k.Hear(&protocol.Heartbeat{Fence: 1000, Recorded: 1000})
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
	k := New()
	for sequence := range promise.Sequence(maxKept + 10) {
		keep(k, sequence)
	}
	k.Hear(&protocol.Heartbeat{Fence: 2 * maxKept})
	if round := k.takeLost(); len(k.lost)+len(round) != maxKept || k.lost[0].Sequence != 10 || round[len(round)-1].Sequence != maxKept+9 {
		t.Errorf("%d receipts wait from %d on, and the first round has %d", len(k.lost), k.lost[0].Sequence, len(round))
	}
}
