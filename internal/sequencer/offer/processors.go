package offer

import (
	"context"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/cores"
)

// Other programs, a quota or the host of a virtual machine may leave a leader too little processor time. A busy leader is
// no sign of that, because in plain overload every leader would be busy. So each replica compares the cores that it could
// have with those that the leader uses. Machines that are alike, or one that the replicas share, then favor no follower.

const (
	// ProcessorInterval is how often a replica measures its processor time.
	ProcessorInterval = 500 * time.Millisecond
	// processorReadings is how many readings count. Only a shortage that lasts for all of them counts against a leader,
	// and any of them counts against a follower.
	processorReadings = 6
	// saturatedDelay stands for the delay of a replica that would need all the cores that it can have. The delay falls
	// with the square of that share. So a leader makes way if it uses over four fifths of its cores, and a follower has
	// about half as many again.
	saturatedDelay = TolerableDelay * 3 / 2
)

// processors is what a replica knows of the processor time that it has, and that a leader needs. The unit is one core.
type processors struct {
	readings   []cores.Use // the latest, oldest first
	used       float64     // by this process, in the last reading
	leaderUses float64     // from the leader's last report
}

func (p *processors) add(reading cores.Use) {
	p.readings = append(p.readings[max(0, len(p.readings)+1-processorReadings):], reading)
	p.used = reading.Used
}

// delay returns what a shortage of processors would add to each commit if this replica led.
func (p *processors) delay(leads bool) time.Duration {
	if leads && len(p.readings) < processorReadings {
		return 0
	}
	least, most := 1.0, 0.0
	for _, reading := range p.readings {
		available := max(reading.Used+reading.Spare, 0.001)
		least = min(least, reading.Used/available)
		most = max(most, max(p.leaderUses, reading.Used)/available)
	}
	share := min(most, 1)
	if leads {
		share = least
	}
	return time.Duration(share * share * float64(saturatedDelay))
}

// WatchProcessors gives take readings of the processor time until ctx ends, if the system tells it.
func WatchProcessors(ctx context.Context, take func(cores.Use)) {
	meter := cores.NewMeter()
	for {
		if reading, ok := meter.Read(time.Now()); ok {
			take(reading)
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(ProcessorInterval):
		}
	}
}
