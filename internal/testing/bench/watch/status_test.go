package watch

import (
	"context"
	"errors"
	"net/http/httptest"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
	"github.com/keelhaul/keelhaul/internal/testing/history"
	"github.com/keelhaul/keelhaul/internal/testing/workload"
)

func TestANodeThatWasReadyIsUpUntilItRestarts(t *testing.T) {
	w := &Watcher{run: new(history.Run), health: map[string]health{}}
	for i, step := range []struct {
		pid       int
		ready, up bool
	}{{1, false, false}, {1, true, true}, {1, false, true}, {2, false, false}, {2, false, false}, {2, true, true}} {
		w.noteStatus(devnet.Node{}, devnet.Status{PID: step.pid, Ready: step.ready}, devnet.Status{})
		if w.health[""].up != step.up {
			t.Fatalf("after poll %d, up is %v", i, !step.up)
		}
	}
}

// A sequencer is ready for a second, and behind from then on. Its calls go wrong from 2 s to 6 s. While it is down, the loss of
// the leader would be an outage, in which the audit excuses any gap.
func TestASequencerIsDownOnlyWhileItIsSilentOrGone(t *testing.T) {
	const step = 100 * time.Millisecond
	for name, c := range map[string]struct {
		trouble          func(at time.Duration) error
		downFrom, downTo time.Duration
	}{
		"one call fails": {trouble: func(at time.Duration) error {
			if at == 3*time.Second {
				return errors.New("connection reset")
			}
			return nil
		}},
		"a link fills": {trouble: func(at time.Duration) error { time.Sleep(at - 2*time.Second); return nil }},
		"it is paused": {
			trouble:  func(at time.Duration) error { time.Sleep(6*time.Second - at); return nil },
			downFrom: 3750 * time.Millisecond, downTo: 6 * time.Second,
		},
		"it does not listen": {
			trouble:  func(time.Duration) error { return syscall.ECONNREFUSED },
			downFrom: 2 * time.Second, downTo: 6 * time.Second,
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			w, node, began := &Watcher{run: new(history.Run), health: map[string]health{}}, devnet.Node{Role: config.Sequencer}, time.Now()
			ctx, cancel := context.WithCancel(t.Context())
			go w.followStatus(ctx, node, func() (s devnet.Status, err error) {
				at := time.Since(began)
				if at >= 2*time.Second && at < 6*time.Second {
					err = c.trouble(at)
				}
				return devnet.Status{PID: 1, Ready: at < time.Second}, err
			})
			for at := 3 * step; at < 12*time.Second; at += step {
				time.Sleep(at - time.Since(began))
				synctest.Wait()
				if isDown := at >= c.downFrom && at < c.downTo; w.isHealthy(node.Name) == isDown {
					t.Errorf("%s: after %v, up is %t", name, at, isDown)
					break
				}
			}
			cancel()
			time.Sleep(statusTimeout)
		})
	}
}

func TestACallOfANodeThatHasEndedIsRefused(t *testing.T) {
	server := httptest.NewServer(nil)
	server.Close()
	if _, err := (devnet.Node{URL: server.URL}).StatusWithin(t.Context(), statusTimeout); !errors.Is(err, syscall.ECONNREFUSED) {
		t.Errorf("the error is %v", err)
	}
}

func TestARestartedSequencerIsUpWhileItCatchesUpBesideAMajority(t *testing.T) {
	for _, c := range []struct{ isIntact, hasMajority bool }{{true, true}, {true, false}, {false, true}} {
		w := &Watcher{run: new(history.Run), health: map[string]health{"a": {up: true, upPID: 1}, "b": {up: true}, "c": {up: c.hasMajority}}}
		for _, name := range []string{"a", "b", "c"} {
			w.nodes = append(w.nodes, devnet.Node{Name: name, Role: config.Sequencer})
		}
		for range 2 { // The second time, the leader is lost.
			w.noteStatus(w.nodes[0], devnet.Status{PID: 2, Intact: c.isIntact}, devnet.Status{})
			if up := w.isHealthy("a"); up != (c.isIntact && c.hasMajority) {
				t.Errorf("%+v: up is %t", c, up)
			}
			w.noteDown(w.nodes[1])
		}
	}
}

// A node whose disk is stalled still answers, and may call itself ready.
func TestAStallIsAnOutageOnlyIfItHitsMostSequencers(t *testing.T) {
	stalls, err := workload.Load("../../../../workloads/stalls.json")
	if err != nil {
		t.Fatal(err)
	}
	w := &Watcher{run: &history.Run{Workload: stalls}, health: map[string]health{}}
	for name, role := range map[string]config.Role{
		"first": config.Sequencer, "second": config.Sequencer, "third": config.Sequencer,
		"gateway": config.Gateway, "settlement": config.Settlement, "quay": config.ChainRole,
	} {
		w.nodes = append(w.nodes, devnet.Node{Name: name, Role: role})
		w.health[name] = health{up: true}
	}
	for _, step := range []struct {
		node   string
		change int
		outage bool
	}{{"first", 1, false}, {"first", 1, false}, {"second", 1, true}, {"first", -1, true}, {"first", -1, false}} {
		w.Faulted([]string{step.node}, step.change)
		if w.outage(0) != step.outage {
			t.Fatalf("after the step %+v, the outage is %v", step, !step.outage)
		}
	}
}

func TestOnlyStalledSequencersMakeAStall(t *testing.T) {
	w := &Watcher{nodes: []devnet.Node{{Name: "sequencer", Role: config.Sequencer}, {Name: "quay", Role: config.ChainRole}}}
	up, stalled := health{up: true}, health{up: true, faults: 1, stalled: true}
	for _, c := range []struct {
		sequencer, quay health
		want            history.Subject
	}{
		{stalled, up, history.Stall}, {health{}, up, history.Outage}, {stalled, stalled, history.Outage},
		{up, up, history.Outage}, // The outage has ended a moment ago.
	} {
		w.health = map[string]health{"sequencer": c.sequencer, "quay": c.quay}
		if got := w.kindOfOutage(); got != c.want {
			t.Errorf("%+v gives subject %d", c, got)
		}
	}
}
