package rpcclient

import (
	"context"
	"io"
	"math/rand/v2"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"time"
)

// A gateway limps if it answers, but a request would be clearly quicker by way of another. Its answer to a probe says how
// far away the leader is, and the probe itself shows how far away the gateway is. The SDK has the same rules.

const (
	// A client checks its gateway after slowCallsToCheck calls that each took slowCall or longer.
	slowCall         = 8 * time.Millisecond
	slowCallsToCheck = 3
	// checkPause is the least time between two checks.
	checkPause = time.Second
	// farLeader is the least round trip to the leader with which a gateway can limp.
	farLeader = 5 * time.Millisecond
)

// A Way is the two round trips of a request through one gateway.
type Way struct{ ToGateway, ToLeader time.Duration }

// LimpsBeside reports whether a client should leave w for the other way. That must be clearly quicker, and its gateway in
// far better shape, so that clients do not crowd from one overloaded gateway to the next.
func (w Way) LimpsBeside(other Way) bool {
	isQuicker := other.ToGateway+other.ToLeader < (w.ToGateway+w.ToLeader)*3/4-3*time.Millisecond
	return isQuicker && w.isFarBeside(other)
}

func (w Way) isFarBeside(other Way) bool { return w.ToLeader >= max(farLeader, 3*other.ToLeader) }

// IsFitBeside reports whether a client that has left w should come back from the other way. That takes more than not to limp:
// the margins are half as large, and a delay that both gateways have excuses nothing.
func (w Way) IsFitBeside(other Way) bool {
	return !w.isSlowerThan(other) || w.ToLeader < max(farLeader, other.ToLeader+farLeader/2)
}

// isSlowerThan reports whether w is slower than the other way by more than probes vary.
func (w Way) isSlowerThan(other Way) bool {
	return other.ToGateway+other.ToLeader < (w.ToGateway+w.ToLeader)*7/8-1500*time.Microsecond
}

var leaderTiming = regexp.MustCompile(`\bleader;dur=([0-9]{1,7}(?:\.[0-9]+)?)`)

// probeWay measures the way through a gateway. ok is false unless the gateway answers, and has a leader.
func probeWay(ctx context.Context, gateway string) (way Way, ok bool) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, gateway, nil)
	if err != nil {
		return way, false
	}
	began := time.Now()
	response, err := HTTPClient.Do(request)
	if err != nil {
		return way, false
	}
	defer response.Body.Close()
	way.ToGateway = time.Since(began)
	_, _ = io.CopyN(io.Discard, response.Body, progressBytes) // Only then is the connection used again.
	for _, timing := range response.Header.Values("Server-Timing") {
		if match := leaderTiming.FindStringSubmatch(timing); match != nil {
			ms, _ := strconv.ParseFloat(match[1], 64) // The pattern admits only numbers.
			way.ToLeader, ok = time.Duration(ms*float64(time.Millisecond)), true
		}
	}
	return way, ok
}

// findBetter returns the first of others beside which a gateway limps, or "". They are probed only if the leader is far from
// that gateway. A probe may have to connect, so both are probed again if the other is nearer to the leader.
func findBetter(gateway string, others []string) string {
	ctx, cancel := context.WithTimeout(context.Background(), maxCheck)
	defer cancel()
	first, ok := probeWay(ctx, gateway)
	if !ok || first.ToLeader < farLeader {
		return ""
	}
	isBetter := func(other string) bool {
		if way, ok := probeWay(ctx, other); !ok || !first.isFarBeside(way) {
			return false
		}
		own, ownOK := probeWay(ctx, gateway)
		way, ok := probeWay(ctx, other)
		return ownOK && ok && own.LimpsBeside(way)
	}
	others = others[:min(len(others), maxAlternatives)]
	began, found := time.Now(), make(chan string, len(others))
	for _, other := range others {
		go func() {
			if !isBetter(other) {
				other = ""
			}
			found <- other
		}()
	}
	// The order decides, and not who answers soonest, or all clients would go to the nearest gateway.
	var second string
	var patience <-chan time.Time
	for range others {
		select {
		case better := <-found:
			if better == others[0] {
				return better
			} else if better != "" {
				second, patience = better, time.After(time.Since(began)+lastChance)
			}
		case <-patience:
			return second
		}
	}
	return second
}

// probeTwice is probeWay, in which the quicker of two probes counts, since one may have to connect, or meet a pause.
func probeTwice(ctx context.Context, gateway string) (Way, bool) {
	first, firstOK := probeWay(ctx, gateway)
	way, ok := probeWay(ctx, gateway)
	way.ToGateway = min(way.ToGateway, first.ToGateway)
	return way, firstOK && ok
}

// isFitAgain reports whether a gateway is fit beside the current one, or either does not say where its leader is.
func isFitAgain(gateway, current string) bool {
	ctx, cancel := context.WithTimeout(context.Background(), maxCheck)
	defer cancel()
	own, ok := probeTwice(ctx, gateway)
	if !ok || own.ToLeader < farLeader {
		return ctx.Err() == nil
	}
	other, ok := probeTwice(ctx, current)
	return !ok || own.IsFitBeside(other)
}

// othersAfter returns the servers but one, beginning with the next after it.
func othersAfter(server string, servers []string) []string {
	at := slices.Index(servers, server)
	return slices.Concat(servers[at+1:], servers[:max(at, 0)])
}

// Limps says when to check whether a client's gateway limps. The zero value is ready, and safe for concurrent use.
type Limps struct {
	mu         sync.Mutex
	slowCalls  int
	isChecking bool
	dueAt      time.Time
}

// Note is given the time that a call for a promise took at a gateway. If a check is due, it runs in the background, and
// calls leaveFor if it finds a better gateway.
func (l *Limps) Note(took time.Duration, gateway string, gateways []string, leaveFor func(better string)) {
	if took < slowCall || len(gateways) < 2 {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.slowCalls++; l.slowCalls == slowCallsToCheck { // Clients that check later see what the earlier ones' leaving has done.
		l.dueAt = time.Now().Add(max(0, time.Until(l.dueAt)) + rand.N(checkPause))
	}
	if l.slowCalls < slowCallsToCheck || l.isChecking || time.Now().Before(l.dueAt) {
		return
	}
	l.slowCalls, l.isChecking = 0, true
	go func() {
		if better := findBetter(gateway, othersAfter(gateway, gateways)); better != "" {
			leaveFor(better)
		}
		l.mu.Lock()
		defer l.mu.Unlock()
		l.isChecking, l.dueAt = false, time.Now().Add(checkPause)
	}()
}

// LeaveIfLimping is Limps.Note for a pool of gateways, which then prefers the better one.
func (p *Pool) LeaveIfLimping(took time.Duration, gateway string) {
	if took < slowCall {
		return
	}
	urls, preferred := p.ordered(), p.preferred.Load()
	if urls[int(preferred)%len(urls)] != gateway {
		return
	}
	p.limps.Note(took, gateway, urls, func(better string) {
		p.preferred.CompareAndSwap(preferred, int32(slices.Index(urls, better)))
	})
}
