package offer

import (
	"cmp"
	"context"
	"math"
	"runtime"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/cores"
)

// Other programs, a quota or the host of a virtual machine may leave a leader too little processor time. A busy leader is
// no sign of that, because in plain overload every leader would be busy. So each replica compares the cores that it could
// have with those that the leader uses. Machines that are alike, or one that the replicas share, then favor no follower.

const (
	// ProcessorInterval is how often a replica measures its processor time.
	ProcessorInterval = 250 * time.Millisecond
	// processorReadings is how many readings count. Only a shortage that lasts for all of them counts against a leader,
	// and any of them counts against a follower.
	processorReadings = 9
	// stallReadings is how many readings must show a stall: a leader's latest, or any of a follower's.
	stallReadings = 3
	// overloadReadings replaces both for a leader behind which requests pile up, since its gateways would soon shed them.
	overloadReadings = 2
	// A process looks for stalls by sleeping for stallProbe.
	stallProbe = 5 * time.Millisecond
	// A leader is short of cores if it uses over leadersShare of those that it can have. A follower is if the leader's use
	// would be over followersShare of its own.
	leadersShare, followersShare = 0.8, 0.6
	// A leader behind which requests pile up is also short of cores if it stalls for starvingStall at a time. The cores that
	// stand idle are then of no use to it. A follower is if it stalls for half as long.
	starvingStall = 12 * time.Millisecond
)

// A Reading describes one ProcessorInterval.
type Reading struct {
	cores.Use
	// Stall is for how long at a time the process was kept from running, as by a quota, and not by its own work.
	Stall time.Duration
}

// processors is what a replica knows of the processor time that it has, and that a leader needs. The unit is one core.
type processors struct {
	readings   []Reading // the latest, oldest first
	used       float64   // by this process, in the last reading
	leaderUses float64   // from the leader's last report
}

func (p *processors) add(reading Reading) {
	p.readings = append(p.readings[max(0, len(p.readings)+1-processorReadings):], reading)
	p.used = reading.Used
}

// isShort returns raftlog.Reach.IsShortOfCores.
func (p *processors) isShort(leads, isOverloaded bool) bool {
	if stall := p.stall(leads, isOverloaded); leads && isOverloaded && stall >= starvingStall || !leads && stall >= starvingStall/2 {
		return true
	}
	readings, needed := p.readings, processorReadings
	if isOverloaded {
		needed = overloadReadings
	}
	if leads && len(readings) < needed {
		return false
	} else if leads {
		readings = readings[len(readings)-needed:]
	}
	least, most := 1.0, 0.0
	for _, reading := range readings {
		available := max(reading.Used+reading.Spare, 0.001)
		least = min(least, reading.Used/available)
		most = max(most, max(p.leaderUses, reading.Used)/available)
	}
	if leads {
		return least > leadersShare
	}
	return most > followersShare
}

// stall returns the usual Reading.Stall. A noisy host stalls all replicas at random, so the measure favors the leader.
func (p *processors) stall(leads, isOverloaded bool) time.Duration {
	readings, needed := p.readings, stallReadings
	if leads && isOverloaded {
		needed = overloadReadings
	}
	if len(readings) < needed {
		return 0
	} else if leads {
		readings = readings[len(readings)-needed:]
	}
	sorted := slices.SortedFunc(slices.Values(readings), func(a, b Reading) int { return cmp.Compare(b.Stall, a.Stall) })
	return sorted[needed-1].Stall
}

// WatchProcessors gives take readings of the processor time until ctx ends, if the system tells it.
func WatchProcessors(ctx context.Context, take func(Reading)) {
	meter := cores.NewMeter()
	meter.Read(time.Now())
	for probe := ProcessorInterval; ctx.Err() == nil; {
		overslept, took := probeStalls(probe)
		use, ok := meter.Read(time.Now())
		if !ok {
			continue
		}
		take(Reading{use, usualStall(overslept, took, stalledShare(use, runtime.GOMAXPROCS(0)))})
		probe = stallProbe
	}
}

// stalledShare returns how much of the time stalls must fill to count. The probe may wait for the process's own work, which
// any leader would have. On a crowded machine that explains some stalls, and with most threads busy, all of them.
func stalledShare(use cores.Use, threads int) float64 {
	switch {
	case use.Used > 0.6*float64(threads):
		return math.Inf(1)
	case use.Spare < 0.5 && use.Used > 0.25:
		return 0.5
	}
	return 0.1
}

// probeStalls takes one ProcessorInterval, in sleeps of the given length, and returns by how much each was too long.
func probeStalls(probe time.Duration) (overslept []time.Duration, took time.Duration) {
	began := time.Now()
	for time.Since(began) < ProcessorInterval {
		slept := time.Now()
		time.Sleep(probe)
		overslept = append(overslept, time.Since(slept)-probe)
	}
	return overslept, time.Since(began)
}

// usualStall returns the greatest length such that the stalls of that length or more fill a share of the time. A timer may
// be late by a millisecond on its own.
func usualStall(stalls []time.Duration, within time.Duration, share float64) time.Duration {
	slices.Sort(stalls)
	var filled time.Duration
	for _, stall := range slices.Backward(stalls) {
		if filled += stall; float64(filled) >= share*float64(within) {
			return max(stall-time.Millisecond, 0)
		}
	}
	return 0
}
