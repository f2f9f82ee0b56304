package gateway

import (
	"math"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/config"
	"github.com/keelhaul/keelhaul/internal/limit"
	"github.com/keelhaul/keelhaul/internal/node"
	"github.com/keelhaul/keelhaul/internal/protocol"
	"github.com/keelhaul/keelhaul/internal/refusal"
)

// A crowd is clients before a gateway that serves a fixed number of requests each millisecond, in order.
type crowd struct {
	shedder
	strain  strain
	now     time.Time
	waiting []*caller
	limit   int64 // the shedder's last word
}

// A caller is one connection.
type caller struct {
	address *int64 // its load
	every   int    // milliseconds between its messages
	calls   int    // in each
	load    int64
}

func callers(count int, address *int64, every, calls int) (all []*caller) {
	for range count {
		all = append(all, &caller{address: address, every: every, calls: calls})
	}
	return all
}

const servedEachMs = 100

// run returns how many calls were served, and how many were refused in each group.
func (c *crowd) run(d time.Duration, groups ...[]*caller) (served int, refused []int64) {
	refused = make([]int64, len(groups))
	for ms := range int(d.Milliseconds()) {
		p := pressure{answered: int64(min(servedEachMs, len(c.waiting)))}
		for g, group := range groups {
			for i, from := range group {
				if (ms+i*from.every/len(group))%from.every == 0 && !c.offer(from) {
					refused[g], p.refused = refused[g]+int64(from.calls), true
				}
			}
		}
		for _, from := range c.waiting[:p.answered] {
			*from.address--
			from.load--
		}
		c.waiting, c.now, served = c.waiting[p.answered:], c.now.Add(time.Millisecond), served+int(p.answered)
		queueing := time.Duration(len(c.waiting)/servedEachMs)*time.Millisecond >= slowQueue
		p.backlog, p.strained = int64(len(c.waiting)), c.strain.observe(c.now, queueing) || len(c.waiting) >= maxBacklog
		c.limit = c.ceiling(c.now, p)
	}
	return served, refused
}

func (c *crowd) offer(from *caller) bool {
	calls := int64(from.calls)
	if (limit.Load{Account: *from.address, Connection: from.load + calls}).Weight() >= c.limit {
		return false
	}
	*from.address, from.load = *from.address+calls, from.load+calls
	for range calls {
		c.waiting = append(c.waiting, from)
	}
	return true
}

func TestTheHeaviestClientLosesFirst(t *testing.T) {
	home, away := new(int64), new(int64)
	for name, cast := range map[string]struct {
		honest, flood []*caller
		lostAtOnset   int64
	}{
		"16 connections":      {callers(100, home, 10, 1), callers(16, away, 5, 100), 0},
		"the largest batches": {callers(100, home, 10, 1), callers(16, away, 50, 1000), 0},
		"at the same address": {callers(100, home, 10, 1), callers(16, home, 5, 100), 0},
		// While the flood's first backlog is worked off, it gets so little that a market maker can be as heavy.
		"many light connections, beside a market maker's one": {callers(1, home, 1, 8), callers(3000, away, 10, 1), 32},
	} {
		c, honest, flood := crowd{now: time.Unix(1e9, 0), limit: math.MaxInt64}, cast.honest, cast.flood
		*home, *away = 0, 0
		if _, refused := c.run(3*time.Second, honest, flood); refused[0] > cast.lostAtOnset {
			t.Errorf("%s: %d honest calls refused as the flood began", name, refused[0])
		}
		served, refused := c.run(2*time.Second, honest, flood)
		if refused[0] > 0 || served < 2000*servedEachMs*99/100 || len(c.waiting) > leastRoom/2 {
			t.Errorf("%s: %d honest calls refused, %d calls served and %d waiting", name, refused[0], served, len(c.waiting))
		}
		if c.run(overloadMemory+time.Millisecond, honest); c.limit != math.MaxInt64 {
			t.Errorf("%s: the shedding outlasts the flood", name)
		}
	}
}

func TestOverloadByEqualClientsKeepsTheQueueShort(t *testing.T) {
	var users []*caller
	for range 3000 {
		users = append(users, callers(1, new(int64), 10, 1)...)
	}
	c := crowd{now: time.Unix(1e9, 0), limit: math.MaxInt64}
	if served, _ := c.run(5*time.Second, users); served < 5000*servedEachMs*99/100 || len(c.waiting) > leastRoom+3*servedEachMs {
		t.Errorf("%d served and %d waiting", served, len(c.waiting))
	}
}

func TestOnlyAnOverloadedLineGivesUpOnOldRequests(t *testing.T) {
	l, now := line{attended: true}, time.Unix(1e9, 0)
	for turn := range 4 {
		for range maxTurn {
			l.join(&errand{ticket: ticket{ask: protocol.AskPromise, started: now.Add(time.Duration(turn/2) * 3 * time.Second)}})
		}
	}
	for turn, c := range []struct {
		after time.Duration
		want  error
	}{{2 * time.Second, nil}, {3500 * time.Millisecond, refusal.Overloaded}, {3500 * time.Millisecond, nil}} {
		if got := l.take(now.Add(c.after))[0].err; got != c.want {
			t.Errorf("turn %d got %v, want %v", turn, got, c.want)
		}
	}
}

func TestABurstIsNotShed(t *testing.T) {
	c := crowd{now: time.Unix(1e9, 0), limit: math.MaxInt64}
	if _, refused := c.run(300*time.Millisecond, callers(1, new(int64), 1, 3*servedEachMs)); refused[0] > 0 {
		t.Errorf("%d refused", refused[0])
	}
}

func TestHeavyClientsLeaveRoomInTheBacklog(t *testing.T) {
	const rawBytes, units = 2 << 20, 4 << 10 // the largest request, which is twice as long in hex
	for _, attackers := range []int{1, 5, 50} {
		g := newGateway(&node.Node{Net: &config.Network{Genesis: defaults}})
		loads, bytes := make([]int64, attackers), 0
		for turn := range 1000 {
			if load := &loads[turn%attackers]; g.admit(limit.Load{Account: *load, Connection: units}, 1) {
				*load += units
				bytes += rawBytes
				g.share.Store(shareOfBacklog(0, bytes))
			}
		}
		if bytes < maxBacklogBytes/2 || bytes >= maxBacklogBytes || !g.admit(limit.Load{Connection: 1}, 1) {
			t.Errorf("%d attackers took %d bytes of %d", attackers, bytes, maxBacklogBytes)
		}
	}
}
