package ratelimit

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// oldHolding returns a holding of the given amount, whose grace period is long over.
func oldHolding(t *testing.T, p *pool, a *principal, amount int64) *holding {
	t.Helper()
	h := &holding{pool: p, principal: a}
	if evicted, ok := h.take(amount); !ok || len(evicted) > 0 {
		t.Fatalf("there is no room for %d", amount)
	}
	h.since = h.since.Add(-time.Minute)
	return h
}

func TestAFullPoolEvictsTheLargestHoldingOfTheLargestPrincipal(t *testing.T) {
	p := newPool(100, 100, sizeWeightedByAge)
	heavy, light := new(principal), new(principal)
	oldHolding(t, p, light, 40)
	oldHolding(t, p, heavy, 25)
	largest := oldHolding(t, p, heavy, 35)
	newcomer := &holding{pool: p, principal: new(principal)}
	if evicted, ok := newcomer.take(10); !ok || !slices.Equal(evicted, []*holding{largest}) {
		t.Fatalf("the newcomer got %t, and evicted %v", ok, evicted)
	}
	if _, ok := largest.take(1); ok {
		t.Fatal("an evicted holding took more")
	}
}

func TestTheLargestHolderCannotEvictOthers(t *testing.T) {
	p := newPool(100, 100, sizeWeightedByAge)
	shared := new(principal)
	oldHolding(t, p, new(principal), 30)
	oldHolding(t, p, shared, 10)
	if evicted, ok := oldHolding(t, p, shared, 60).take(1); ok || len(evicted) > 0 {
		t.Fatalf("it got %t, and evicted %v", ok, evicted)
	}
}

func TestALargeMessageGetsPastSmallHoldingsAtItsOwnAddress(t *testing.T) {
	p := newPool(10_000, 1000, sizeWeightedByAge)
	shared := new(principal)
	for range 1000 {
		oldHolding(t, p, shared, 1)
	}
	if evicted, ok := (&holding{pool: p, principal: shared}).take(500); !ok || len(evicted) != 500 {
		t.Fatalf("it got %t, and evicted %d", ok, len(evicted))
	}
}

func TestAPoolNeverExceedsItsCapacities(t *testing.T) {
	const capacity, principalCapacity = 1000, 300
	p := newPool(capacity, principalCapacity, sizeWeightedByAge)
	random := rand.New(rand.NewPCG(1, 2))
	principals, holdings := make([]principal, 8), make([]*holding, 50)
	for range 20_000 {
		i := random.IntN(len(holdings))
		if holdings[i] == nil || holdings[i].closed {
			holdings[i] = &holding{pool: p, principal: &principals[random.IntN(len(principals))]}
		}
		switch random.IntN(8) {
		case 0:
			holdings[i].end()
		case 1:
			holdings[i].release(random.Int64N(100))
		default:
			holdings[i].take(1 + random.Int64N(100))
		}
		total, byPrincipal := int64(0), map[*principal]int64{}
		for _, h := range holdings {
			if h != nil && h.amount > 0 {
				total += h.amount
				byPrincipal[h.principal] += h.amount
			}
		}
		if total > capacity || total != p.used || len(byPrincipal) != len(p.shares) {
			t.Fatalf("%d principals hold %d, and the pool counts %d with %d",
				len(byPrincipal), total, len(p.shares), p.used)
		}
		for _, held := range byPrincipal {
			if held > principalCapacity {
				t.Fatalf("a principal holds %d", held)
			}
		}
	}
}
