package pauses

import (
	"runtime/metrics"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// counters are what the kernel and Go's runtime have counted so far. Those that a system lacks stay zero.
type counters struct {
	stolen map[int64]time.Duration // stolen has the time that the host has withheld from each core.
	totals
}

type totals struct {
	// memoryPressure and cpuPressure are the times in which some thread of the machine waited for memory, or for a core.
	memoryPressure, cpuPressure time.Duration
	// The rest are the process's own. A slow first touch of a page shows as time in the kernel, or as stolen.
	worldStopped, inKernel time.Duration
	collections, faults    int64
}

// A growth is what the counters have gained in a window.
type growth struct {
	stolen time.Duration // stolen is the most that one core has lost.
	totals
}

func (c *counters) since(before counters) (g growth) {
	for core, stolen := range c.stolen {
		if earlier, isKnown := before.stolen[core]; isKnown {
			g.stolen = max(g.stolen, stolen-earlier)
		}
	}
	g.totals = totals{
		memoryPressure: c.memoryPressure - before.memoryPressure, cpuPressure: c.cpuPressure - before.cpuPressure,
		worldStopped: c.worldStopped - before.worldStopped, inKernel: c.inKernel - before.inKernel,
		collections: c.collections - before.collections, faults: c.faults - before.faults,
	}
	return g
}

func readCounters() (c counters) {
	var usage unix.Rusage
	if unix.Getrusage(unix.RUSAGE_SELF, &usage) == nil {
		c.inKernel, c.faults = time.Duration(usage.Stime.Nano()), usage.Minflt+usage.Majflt
	}
	samples := []metrics.Sample{
		{Name: "/gc/cycles/total:gc-cycles"}, {Name: "/sched/pauses/total/gc:seconds"}, {Name: "/sched/pauses/total/other:seconds"},
	}
	metrics.Read(samples)
	c.collections = int64(samples[0].Value.Uint64())
	for _, sample := range samples[1:] {
		histogram := sample.Value.Float64Histogram()
		for i, count := range histogram.Counts {
			c.worldStopped += time.Duration(count) * seconds(max(0, histogram.Buckets[i]))
		}
	}
	system, err := procfs.NewDefaultFS()
	if err != nil {
		return c
	}
	c.memoryPressure, c.cpuPressure = pressure(system, "memory"), pressure(system, "cpu")
	machine, _ := system.Stat()
	c.stolen = map[int64]time.Duration{}
	for core, times := range machine.CPU {
		c.stolen[core] = seconds(times.Steal)
	}
	return c
}

func pressure(system procfs.FS, resource string) time.Duration {
	stats, err := system.PSIStatsForResource(resource)
	if err != nil || stats.Some == nil {
		return 0
	}
	return time.Duration(stats.Some.Total) * time.Microsecond
}

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }
