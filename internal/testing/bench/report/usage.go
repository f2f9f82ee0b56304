package report

import (
	"maps"
	"slices"

	"github.com/keelhaul/keelhaul/internal/testing/history"
)

// Usage holds one process's mean use of resources in the measured phases, and its peaks over the whole run.
type Usage struct {
	Role          string  `json:"role"`
	Cores         float64 `json:"cores"`
	PeakMemoryMiB float64 `json:"peakMemoryMiB"`
	DiskMiB       float64 `json:"diskMiB"`
	WrittenMBps   float64 `json:"writtenMBps"`
	PeerMBps      float64 `json:"peerMBps"` // what the process sent to other nodes, before TLS
	SentMBps      float64 `json:"sentMBps,omitempty"`
	ReceivedMBps  float64 `json:"receivedMBps,omitempty"`

	last *history.Usage
}

// addUsage adds the use of resources and the stages' latencies. The growth between two samples counts in proportion to
// how much of that interval lies in the measured phases.
func (r *Report) addUsage(h *history.History) {
	measured := measuredSpans(h.Workload)
	length := 0.0
	for _, s := range measured {
		length += float64(s.to - s.from)
	}
	r.Nodes = map[string]*Usage{}
	stages := make([]distribution, len(history.Stages))
	var leader leaderCosts
	for sample := range h.Usage {
		node := r.Nodes[sample.Node]
		if node == nil {
			node = &Usage{Role: sample.Role, last: sample}
			r.Nodes[sample.Node] = node
		}
		between := span{node.last.At, sample.At}
		grown := growth(node.last, sample)
		for _, s := range measured {
			if overlap := between.overlap(s); overlap > 0 {
				share := float64(overlap) / float64(between.to-between.from)
				node.add(grown, share/length)
				leader.add(&grown, share)
				stolen := float64(sample.Stolen.Since(node.last.Stolen)) / float64(between.to-between.from)
				r.StolenCores = max(r.StolenCores, stolen)
				for _, b := range grown.Buckets {
					stages[b.Stage].add(b, share)
				}
			}
		}
		node.PeakMemoryMiB = max(node.PeakMemoryMiB, float64(sample.MemoryBytes)/(1<<20))
		node.DiskMiB = max(node.DiskMiB, float64(sample.DiskBytes)/(1<<20))
		node.last = sample
	}
	r.addStages(stages)
	r.Leader = leader.perRequest()
	r.addRoles()
}

// growth returns what the counters gained between two samples. If one of the process's own counters fell, the process
// has restarted, and its counters count from zero.
func growth(before, after *history.Usage) history.Usage {
	grown := history.Usage{
		CPU:           after.CPU - before.CPU,
		WrittenBytes:  after.WrittenBytes - before.WrittenBytes,
		Requests:      after.Requests - before.Requests,
		PeerBytes:     after.PeerBytes - before.PeerBytes,
		LoopBusy:      after.LoopBusy - before.LoopBusy,
		LinkBusy:      after.LinkBusy - before.LinkBusy,
		BookBusy:      after.BookBusy - min(after.BookBusy, before.BookBusy),
		SentBytes:     after.SentBytes - min(after.SentBytes, before.SentBytes),
		ReceivedBytes: after.ReceivedBytes - min(after.ReceivedBytes, before.ReceivedBytes),
	}
	restarted := after.CPU < before.CPU || after.WrittenBytes < before.WrittenBytes ||
		after.Requests < before.Requests || len(after.Buckets) != len(before.Buckets)
	for i := 0; !restarted && i < len(after.Buckets); i++ {
		b := after.Buckets[i]
		restarted = b.Count < before.Buckets[i].Count
		b.Count -= before.Buckets[i].Count
		grown.Buckets = append(grown.Buckets, b)
	}
	if restarted {
		sent, received := grown.SentBytes, grown.ReceivedBytes
		grown = *after
		grown.SentBytes, grown.ReceivedBytes = sent, received
	}
	return grown
}

// add adds the growth of the counters, times weight. The weight is per microsecond, and one byte per microsecond is one
// megabyte per second.
func (u *Usage) add(grown history.Usage, weight float64) {
	u.Cores += weight * float64(grown.CPU)
	u.WrittenMBps += weight * float64(grown.WrittenBytes)
	u.PeerMBps += weight * float64(grown.PeerBytes)
	u.SentMBps += weight * float64(grown.SentBytes)
	u.ReceivedMBps += weight * float64(grown.ReceivedBytes)
}

// addRoles sums the nodes' figures by role. A role gets no network figures if any of its nodes has none.
func (r *Report) addRoles() {
	byRole := func(figure func(*Usage) float64) map[string]float64 {
		sums := map[string]float64{}
		for _, name := range slices.Sorted(maps.Keys(r.Nodes)) {
			sums[r.Nodes[name].Role] += figure(r.Nodes[name])
		}
		return sums
	}
	r.Cores = byRole(func(u *Usage) float64 { return u.Cores })
	r.PeakMemoryMiB = byRole(func(u *Usage) float64 { return u.PeakMemoryMiB })
	r.DiskMiB = byRole(func(u *Usage) float64 { return u.DiskMiB })
	r.WrittenMBps = byRole(func(u *Usage) float64 { return u.WrittenMBps })
	r.SentMBps = byRole(func(u *Usage) float64 { return u.SentMBps })
	r.ReceivedMBps = byRole(func(u *Usage) float64 { return u.ReceivedMBps })
	for _, node := range r.Nodes {
		if node.last.SentBytes == 0 {
			delete(r.SentMBps, node.Role)
			delete(r.ReceivedMBps, node.Role)
		}
	}
}
