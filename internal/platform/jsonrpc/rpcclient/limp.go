package rpcclient

import (
	"context"
	"io"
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
	isQuicker := other.ToGateway+other.ToLeader < (w.ToGateway+w.ToLeader)*7/8-1500*time.Microsecond
	return !isQuicker || w.ToLeader < max(farLeader, other.ToLeader+farLeader/2)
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
	found := make(chan string, len(others))
	for _, other := range others {
		go func() {
			if !isBetter(other) {
				other = ""
			}
			found <- other
		}()
	}
	for range others {
		if better := <-found; better != "" {
			return better
		}
	}
	return ""
}

// isFitAgain reports whether a gateway is fit beside the current one, or either does not say where its leader is.
// A probe may have to connect, or meet a pause, so the quicker of two counts.
func isFitAgain(gateway, current string) bool {
	ctx, cancel := context.WithTimeout(context.Background(), maxCheck)
	defer cancel()
	probeTwice := func(server string) (Way, bool) {
		first, firstOK := probeWay(ctx, server)
		way, ok := probeWay(ctx, server)
		way.ToGateway = min(way.ToGateway, first.ToGateway)
		return way, firstOK && ok
	}
	own, ok := probeTwice(gateway)
	if !ok || own.ToLeader < farLeader {
		return ctx.Err() == nil
	}
	other, ok := probeTwice(current)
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
	if l.slowCalls++; l.slowCalls < slowCallsToCheck || l.isChecking || time.Now().Before(l.dueAt) {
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
	urls, preferred := p.urls(), p.preferred.Load()
	if urls[int(preferred)%len(urls)] != gateway {
		return
	}
	p.limps.Note(took, gateway, urls, func(better string) {
		p.preferred.CompareAndSwap(preferred, int32(slices.Index(urls, better)))
	})
}
