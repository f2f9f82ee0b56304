package report

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
)

// Print writes the summary for people.
func (r *Report) Print(w io.Writer) {
	sections := []func(io.Writer){
		r.printTraffic, r.printPhases, r.printFaults, r.printStages, r.printUsage, r.printVerdicts, r.printSearch,
	}
	for _, section := range sections {
		table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
		section(table)
		table.Flush()
	}
}

func (c *Counts) describe() string {
	text := fmt.Sprintf("%d offered, %d receipts, %d unanswered", c.Offered, c.Receipts, c.Unanswered)
	for _, reason := range slices.Sorted(maps.Keys(c.Refused)) {
		text += fmt.Sprintf(", %d %s", c.Refused[reason], reason)
	}
	return text
}

func describeMs(percentiles map[string]float64) string {
	return fmt.Sprintf("p50 %.2f, p99 %.2f, p99.9 %.2f, max %.2f ms",
		percentiles["p50"], percentiles["p99"], percentiles["p999"], percentiles["max"])
}

func (r *Report) printTraffic(w io.Writer) {
	fmt.Fprintf(w, "\n%s, seed %d\n", r.Workload, r.Seed)
	fmt.Fprintf(w, "  requests\t%s\n", r.describe())
	fmt.Fprintf(w, "  rate\t%.0f receipts a second; the longest gap was %.0f ms\n", r.ReceiptsPerSecond, r.LongestGapMs)
	fmt.Fprintf(w, "  latency\t%s; p99 %.2f ms in the worst 10 s\n",
		describeMs(r.LatencyMs), r.LatencyMs["worstWindowP99"])
	fmt.Fprintf(w, "  of it, sending late\t%s\n", describeMs(r.LatenessMs))
	if r.Receipts < r.Offered {
		fmt.Fprintf(w, "  of receipts alone\t%s\n", describeMs(r.ReceiptLatencyMs))
	}
	if r.BundleLatencyMs["max"] > 0 {
		fmt.Fprintf(w, "  of bundles' receipts\t%s\n", describeMs(r.BundleLatencyMs))
	}
	if r.ResultLatencyMs["max"] > 0 {
		fmt.Fprintf(w, "  with results\t%s; %d got none, and count as timeouts\n", describeMs(r.ResultLatencyMs), r.WithoutResults)
	}
	if len(r.Refused) > 0 {
		fmt.Fprintf(w, "  of refusals alone\t%s; %d were needless, and count as timeouts above\n",
			describeMs(r.RefusalLatencyMs), r.NeedlessRefusals)
	}
	if r.StolenCores >= 0.5 {
		fmt.Fprintf(w,
			"  stolen CPU\tup to %.1f cores in a second: this machine is virtual and its host is busy, which adds to the latency\n",
			r.StolenCores)
	}
	fmt.Fprintf(w, "  to the promised seal\tp50 %.0f, p99 %.0f ms\n", r.ToSealMs["p50"], r.ToSealMs["p99"])
	fmt.Fprintf(w, "  leader changes\t%d\n", r.LeaderChanges)
	for _, kind := range slices.Sorted(maps.Keys(r.Noise)) {
		fmt.Fprintf(w, "  %s noise\t%s\n", kind, r.Noise[kind].describe())
	}
}

func (r *Report) printPhases(w io.Writer) {
	for i, phase := range r.Phases {
		fmt.Fprintf(w, "\nPhase %d, %g to %g s", i+1, phase.From, phase.To)
		if !phase.Measured {
			fmt.Fprint(w, ", not measured")
		}
		fmt.Fprintf(w, ": %s\n  latency %s\n", phase.describe(), describeMs(phase.LatencyMs))
		fmt.Fprintln(w, "  chain\tlegs promised\trefused\tblocks\tfull: mean\tmedian\tmost\tone leg: p50\tp99")
		for _, c := range phase.Chains {
			fmt.Fprintf(w, "  %s\t%d\t%d\t%d\t%.1f%%\t%.1f%%\t%.1f%%\t%.1f\t%.1f\n", c.Name, c.LegsPromised, c.LegsRefused,
				c.Blocks, 100*c.MeanFull, 100*c.MedianFull, 100*c.MostFull, c.LatencyMs["p50"], c.LatencyMs["p99"])
		}
	}
}

func (r *Report) printFaults(w io.Writer) {
	if len(r.Faults) == 0 {
		return
	}
	fmt.Fprintln(w, "\nFault\thit\tat\toutstanding\tgap\trecovery\tready\tback\tnew leaders\tsettled: p50\tp99")
	for _, f := range r.Faults {
		hit, settled := strings.Join(f.Nodes, ", "), "-\t-"
		if len(f.Nodes) > 3 {
			hit = fmt.Sprint(len(f.Nodes), " nodes")
		}
		if l := f.SettledLatencyMs; l != nil {
			settled = fmt.Sprintf("%.1f\t%.1f ms", l["p50"], l["p99"])
		}
		fmt.Fprintf(w, "  %s %s\t%s\t%g s\t%d\t%.0f ms\t%s\t%s\t%s\t%d\t%s\n", f.Do, f.Target, hit, f.At, f.Outstanding,
			f.GapMs, f.Recovery(), f.Ready(), describeTime(f.BackMs, "-"), f.LeaderChanges, settled)
	}
	if r.CalmLatencyMs["max"] > 0 {
		fmt.Fprintf(w, "Away from the faults, the latency was %s.\n", describeMs(r.CalmLatencyMs))
	}
}

func describeTime(ms *float64, ifNone string) string {
	if ms == nil {
		return ifNone
	}
	return fmt.Sprintf("%.0f ms", *ms)
}

// Recovery formats RecoveryMs for the summary and the page.
func (f Fault) Recovery() string { return describeTime(f.RecoveryMs, "never") }

// Ready formats ReadyMs for the summary and the page.
func (f Fault) Ready() string { return describeTime(f.ReadyMs, "-") }

func (r *Report) printStages(w io.Writer) {
	fmt.Fprintln(w, "\nStage\tsamples\tp50\tp99\tp99.9")
	for _, s := range r.Stages {
		fmt.Fprintf(w, "  %s %s\t%d\t%.2f\t%.2f\t%.2f ms\n", s.Role, s.Name, s.Samples, s.P50Ms, s.P99Ms, s.P999Ms)
	}
	fmt.Fprintf(w, "For each request, the leader sent %.0f bytes, and its busiest serial stage took %.1f µs.\n",
		r.Leader.BytesOut, r.Leader.SerialMicros)
}

func (r *Report) printUsage(w io.Writer) {
	fmt.Fprintln(w, "\nRole\tcores\tpeak memory\tlargest node\tpeak disk\tlargest node\tdisk writes\tnetwork out, in")
	for _, role := range slices.Sorted(maps.Keys(r.Cores)) {
		var largest Usage
		for _, node := range r.Nodes {
			if node.Role == role {
				largest.PeakMemoryMiB = max(largest.PeakMemoryMiB, node.PeakMemoryMiB)
				largest.DiskMiB = max(largest.DiskMiB, node.DiskMiB)
			}
		}
		network := "-"
		if sent, known := r.SentMBps[role]; known {
			network = fmt.Sprintf("%.1f, %.1f MB/s", sent, r.ReceivedMBps[role])
		}
		fmt.Fprintf(w, "  %s\t%.2f\t%.0f MiB\t%.0f\t%.0f MiB\t%.0f\t%.1f MB/s\t%s\n",
			role, r.Cores[role], r.PeakMemoryMiB[role], largest.PeakMemoryMiB,
			r.DiskMiB[role], largest.DiskMiB, r.WrittenMBps[role], network)
	}
}

func (r *Report) printVerdicts(w io.Writer) {
	fmt.Fprintf(w, "\nOver the whole run, %d promises were honored and %d broken.\n", r.Honored, r.Broken)
	if r.Broken > 0 {
		fmt.Fprintf(w, "  %s wei was paid: p50 %.0f ms and at most %.0f ms after the missed seal.\n",
			r.Paid, r.ToPaymentMs["p50"], r.ToPaymentMs["max"])
	}
	for _, m := range r.Misses {
		fmt.Fprintf(w, "  %d legs missed on %s, of promises made from %d to %d s, and were paid within %d ms. The first of their receipts came at %.3f s.\n",
			m.Legs, m.Chain, m.From, m.To, m.PaidWithinMs, m.FirstReceiptAt)
	}
	if r.Others != (Others{}) {
		fmt.Fprintf(w, "  Of promises that no client of this run holds, %d were honored and %d broken.\n",
			r.Others.Honored, r.Others.Broken)
	}
	if len(r.Violations) == 0 {
		fmt.Fprintln(w, "The audit is clean.")
		return
	}
	fmt.Fprintf(w, "The audit found violations:\n  %s\n", strings.Join(r.Violations, "\n  "))
}

func (r *Report) printSearch(w io.Writer) {
	if r.Search == nil {
		return
	}
	fmt.Fprintln(w, "\nRate\treceipts/s\tp50\tp99\tp99.9\tworst 10 s\tsent late\tnodes' cores\tbench's")
	for _, t := range r.Search.Trials {
		l := t.LatencyMs
		fmt.Fprintf(w, "  %.0f\t%.0f\t%.2f\t%.2f\t%.2f\t%.2f\t%.2f ms\t%.1f\t%.1f\t%s\n",
			t.Rate, t.ReceiptsPerSecond, l["p50"], l["p99"], l["p999"], l["worstWindowP99"],
			t.LatenessMs["p99"], t.NodeCores, t.BenchCores, t.Verdict())
	}
	fmt.Fprintln(w, r.Search.Conclusion())
}
