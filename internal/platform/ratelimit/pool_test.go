package ratelimit

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// oldHolding returns a holding of the given amount, whose grace period is long over.
func oldHolding(t *testing.T, p *pool, a *account, amount int64) *holding {
	t.Helper()
	h := &holding{pool: p, account: a}
	if evicted, ok := h.take(amount); !ok || len(evicted) > 0 {
		t.Fatalf("there is no room for %d", amount)
	}
	h.since = h.since.Add(-time.Minute)
	return h
}

func TestAFullPoolEvictsTheLargestHoldingOfTheLargestAccount(t *testing.T) {
	p := newPool(100, 100, sizeWeightedByAge)
	heavy, light := new(account), new(account)
	oldHolding(t, p, light, 40)
	oldHolding(t, p, heavy, 25)
	largest := oldHolding(t, p, heavy, 35)
	newcomer := &holding{pool: p, account: new(account)}
	if evicted, ok := newcomer.take(10); !ok || !slices.Equal(evicted, []*holding{largest}) {
		t.Fatalf("the newcomer got %t, and evicted %v", ok, evicted)
	}
	if _, ok := largest.take(1); ok {
		t.Fatal("an evicted holding took more")
	}
}

func TestTheLargestHolderCannotEvictOthers(t *testing.T) {
	p := newPool(100, 100, sizeWeightedByAge)
	shared := new(account)
	oldHolding(t, p, new(account), 30)
	oldHolding(t, p, shared, 10)
	if evicted, ok := oldHolding(t, p, shared, 60).take(1); ok || len(evicted) > 0 {
		t.Fatalf("it got %t, and evicted %v", ok, evicted)
	}
}

func TestALargeMessageGetsPastSmallHoldingsAtItsOwnAddress(t *testing.T) {
	p := newPool(10_000, 1000, sizeWeightedByAge)
	shared := new(account)
	for range 1000 {
		oldHolding(t, p, shared, 1)
	}
	if evicted, ok := (&holding{pool: p, account: shared}).take(500); !ok || len(evicted) != 500 {
		t.Fatalf("it got %t, and evicted %d", ok, len(evicted))
	}
}

func TestAPoolNeverExceedsItsCapacities(t *testing.T) {
	const capacity, accountCapacity = 1000, 300
	p := newPool(capacity, accountCapacity, sizeWeightedByAge)
	random := rand.New(rand.NewPCG(1, 2))
	accounts, holdings := make([]account, 8), make([]*holding, 50)
	for range 20_000 {
		i := random.IntN(len(holdings))
		if holdings[i] == nil || holdings[i].closed {
			holdings[i] = &holding{pool: p, account: &accounts[random.IntN(len(accounts))]}
		}
		switch random.IntN(8) {
		case 0:
			holdings[i].end()
		case 1:
			holdings[i].release(random.Int64N(100))
		default:
			holdings[i].take(1 + random.Int64N(100))
		}
		total, byAccount := int64(0), map[*account]int64{}
		for _, h := range holdings {
			if h != nil && h.amount > 0 {
				total += h.amount
				byAccount[h.account] += h.amount
			}
		}
		if total > capacity || total != p.used || len(byAccount) != len(p.shares) {
			t.Fatalf("%d accounts hold %d, and the pool counts %d with %d",
				len(byAccount), total, len(p.shares), p.used)
		}
		for _, held := range byAccount {
			if held > accountCapacity {
				t.Fatalf("an account holds %d", held)
			}
		}
	}
}
