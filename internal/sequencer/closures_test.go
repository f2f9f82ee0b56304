package sequencer

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/sequencer/timing"
)

func TestALeaderSaysOnceWhyAChainGetsNoPromises(t *testing.T) {
	r := newRig(t)
	r.Receive(r.now, "settlement", &protocol.SettlementStatus{
		AskedMs: uint64(r.now.UnixMilli()), Height: 1, Escrow: genesis.Ether(1), Chains: make([]protocol.ChainFinality, r.chains.Count()),
	})
	var log strings.Builder
	r.logger = slog.New(slog.NewTextHandler(&log, nil))
	play := func(d time.Duration, cause protocol.Closure) {
		for range d / timing.HeartbeatInterval {
			r.run(timing.HeartbeatInterval)
			r.Receive(r.now, "ferrow", &protocol.Pong{
				ID: r.host.lastPing["ferrow"], ChainMs: uint64(r.now.UnixMilli()), Stalled: cause != protocol.NotClosed, StalledBy: cause,
			})
		}
	}
	linesWith := func(text string) int { return strings.Count(log.String(), text) }
	full := protocol.MembersLackSpace
	play(closureLogDelay/2, protocol.NotClosed)
	play(closureLogDelay/2, full)
	play(closureLogDelay/2, protocol.NotClosed)
	if linesWith("chain=ferrow") > 0 {
		t.Errorf("a short closure is logged:\n%s", &log)
	}
	play(3*closureLogDelay, full)
	if health := r.chainHealth(0); health.Accepting || health.ClosedBecause != full.String() || r.openSlot(0).Closure != full {
		t.Errorf("the chain's health is %+v", health)
	}
	play(closureLogDelay/2, protocol.NotClosed)
	if linesWith(full.String()) != 1 || linesWith(`again" chain=ferrow`) != 1 || r.chainHealth(0).ClosedBecause != "" {
		t.Errorf("the log is:\n%s", &log)
	}
}
