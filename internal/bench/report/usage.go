package report

import "github.com/keelhaul/keelhaul/internal/history"

// Usage is one process's mean cores in the measured phases, and its peaks over the whole run.
type Usage struct {
	Role          string  `json:"role"`
	Cores         float64 `json:"cores"`
	PeakMemoryMiB float64 `json:"peakMemoryMiB"`
	DiskMiB       float64 `json:"diskMiB"`

	last *history.Usage
}

func (r *Report) addUsage(h *history.History) {
	measured, length := measuredSpans(h.Workload), 0.0
	for _, s := range measured {
		length += float64(s.to - s.from)
	}
	r.Nodes = map[string]*Usage{}
	for sample := range h.Usage {
		node := r.Nodes[sample.Node]
		if node == nil {
			node = &Usage{Role: sample.Role, last: sample}
			r.Nodes[sample.Node] = node
		}
		used, between := sample.CPU, span{node.last.At, sample.At}
		if used >= node.last.CPU { // Otherwise the process has restarted.
			used -= node.last.CPU
		}
		for _, s := range measured {
			if overlap := between.overlap(s); overlap > 0 {
				node.Cores += float64(used) * float64(overlap) / float64(between.to-between.from) / length
			}
		}
		node.PeakMemoryMiB, node.DiskMiB = max(node.PeakMemoryMiB, float64(sample.MemoryBytes)/(1<<20)), max(node.DiskMiB, float64(sample.DiskBytes)/(1<<20))
		node.last = sample
	}
	r.Cores, r.PeakMemoryMiB, r.DiskMiB = map[string]float64{}, map[string]float64{}, map[string]float64{}
	for _, node := range r.Nodes {
		r.Cores[node.Role] += node.Cores
		r.PeakMemoryMiB[node.Role] += node.PeakMemoryMiB
		r.DiskMiB[node.Role] += node.DiskMiB
	}
}
