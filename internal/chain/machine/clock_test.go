package machine

import (
	"testing"
	"time"

	. "github.com/keelhaul/keelhaul/internal/chain/chaintest"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/testing/clocktest"
)

// wrongClocks says by how much the clocks of the sequencers a, b and c, and that of settlement's leader, are ahead.
type wrongClocks struct {
	sequencers [3]time.Duration
	settlement time.Duration
}

// A clockRig gives the chain times with a monotonic reading, and keeps the true time apart.
type clockRig struct {
	*rig
	truth time.Time
}

func newClockRig(t *testing.T) *clockRig {
	r := &clockRig{newRig(t), GenesisTime.Add(time.Minute)}
	withMonotonic := time.Now()
	r.Now = withMonotonic.Add(r.truth.Sub(withMonotonic))
	return r
}

func (r *clockRig) step(d time.Duration) { r.Now = clocktest.Suspend(r.T, r.Now, d) }

// listen lets the peers speak for two seconds, and returns by how much the time in the chain's last Pong was ahead.
func (r *clockRig) listen(others wrongClocks) (ahead time.Duration, last *protocol.Pong) {
	for range 2 * time.Second / Tick {
		if r.Run(Tick); r.Synced != nil {
			r.Synced()
		}
		r.truth = r.truth.Add(Tick)
		r.deliver("l1", &protocol.SettlementStatus{
			AskedMs: uint64(r.Now.UnixMilli()), Release: genesis.LatestRelease,
			AnnouncedMs: uint64(r.truth.Add(others.settlement).UnixMilli()) + protocol.NoticeMs(r.Genesis),
			Chains:      []protocol.ChainFinality{{FinalHash: r.state.Block(0).Hash}},
		})
		for i, name := range []string{"a", "b", "c"} {
			r.deliver(name, &protocol.Ping{SentMs: uint64(r.truth.Add(others.sequencers[i]).UnixMilli())})
		}
	}
	_, pongs := Drain[protocol.Pong](r)
	last = pongs[len(pongs)-1]
	return time.UnixMilli(int64(last.ChainMs)).Sub(r.truth), last
}

func all(d time.Duration) wrongClocks { return wrongClocks{[3]time.Duration{d, d, d}, d} }

// Guarantees: G26, G29.
func TestAChainFollowsAStepOfItsClockOnlyAsFarAsTheOtherRolesDo(t *testing.T) {
	const hour, year = time.Hour, 365 * 24 * time.Hour
	for name, c := range map[string]struct {
		step    time.Duration
		others  wrongClocks
		running time.Duration // what a running chain believes
		started time.Duration // what one believes that starts with this clock
	}{
		"a small step":                     {5 * time.Second, wrongClocks{}, 5 * time.Second, 5 * time.Second},
		"its own, ahead":                   {year, wrongClocks{}, 0, 0},
		"its own, back":                    {-hour, wrongClocks{}, 0, 0},
		"with one sequencer":               {hour, wrongClocks{sequencers: [3]time.Duration{hour}}, 0, 0},
		"with settlement's leader too":     {hour, wrongClocks{[3]time.Duration{hour}, hour}, 0, hour},
		"with all sequencers":              {hour, wrongClocks{sequencers: all(hour).sequencers}, 0, hour},
		"everybody's, as after suspension": {hour, all(hour), hour, hour},
		"everybody's, back":                {-30 * time.Second, all(-30 * time.Second), -30 * time.Second, -30 * time.Second},
		"further than everybody's":         {year, all(hour), hour, hour},
		"only the sequencers'":             {0, wrongClocks{sequencers: all(-hour).sequencers}, 0, 0},
		"only settlement's":                {0, wrongClocks{settlement: -hour}, 0, 0},
	} {
		running := newClockRig(t)
		running.listen(wrongClocks{})
		for r, want := range map[*clockRig]time.Duration{running: c.running, newClockRig(t): c.started} {
			r.step(c.step)
			if ahead, _ := r.listen(c.others); ahead != want {
				t.Errorf("%s: the chain is %v ahead, want %v; it was running: %v", name, ahead, want, r == running)
			}
			if _, fields := r.Describe(r.Now); (fields["problem"] != nil) != (want != c.step || r.state.hasUnrecordedGap()) {
				t.Errorf("%s: its problem is %v", name, fields["problem"])
			}
			r.step(-c.step)
			if ahead, _ := r.listen(wrongClocks{}); ahead != 0 {
				t.Errorf("%s: with right clocks, the chain is %v ahead", name, ahead)
			}
		}
	}
}

func TestAGapNeedsSettlementsWord(t *testing.T) {
	r := newClockRig(t)
	r.step(2 * time.Hour)
	if r.listen(wrongClocks{sequencers: all(2 * time.Hour).sequencers}); len(r.state.Rules().Gaps) > 0 {
		t.Errorf("the chain has left the gaps %v", r.state.Rules().Gaps)
	}
}

func TestAfterALongStopAChainAwaitsSettlementsWordBeforeItMakesUpForTheSlots(t *testing.T) {
	r := newClockRig(t)
	r.step(time.Hour)
	stopped := all(time.Hour)
	stopped.settlement = 0
	r.listen(stopped)
	if due, lastUsed := r.lastToSeal(r.Now), r.lastUsedBlock(); due != lastUsed {
		t.Errorf("the chain would seal up to block %d, though a gap can begin after block %d", due, lastUsed)
	}
	if r.listen(all(time.Hour)); len(r.state.Rules().Gaps) != 1 {
		t.Errorf("the chain has left the gaps %v", r.state.Rules().Gaps)
	}
}

// Guarantees: G26.
func TestAChainGetsNoPromisesWhileTheRecordLacksItsGap(t *testing.T) {
	r := newClockRig(t)
	r.FollowRules(r.Genesis)
	r.listen(wrongClocks{})
	r.step(2 * time.Hour)
	r.listen(all(2 * time.Hour))
	r.step(-2 * time.Hour)
	if _, pong := r.listen(wrongClocks{}); len(r.state.Rules().Gaps) != 1 || !pong.Stalled {
		t.Fatalf("with the gaps %v, the chain says %+v", r.state.Rules().Gaps, pong)
	}
	r.FollowRules(r.Genesis.WithGap(0, r.state.Rules().Gaps[0]))
	if _, pong := r.listen(wrongClocks{}); pong.Stalled {
		t.Error("the chain gets no promises, although the record has its gap")
	}
}
