package monitor

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"text/tabwriter"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
)

// Print writes the overview for a terminal. The problems come last, so that they are next to the prompt.
func (o *Overview) Print(w io.Writer) error {
	out := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(out, "NODE\tSTATE\tPROGRESS\tVERSION")
	for _, n := range o.Nodes {
		state := string(n.State)
		if n.Leader {
			state += ", leads"
		}
		fmt.Fprintf(out, "%s\t%s\t%s\t%s\n", n.Name, state, n.Detail, n.Version)
	}
	fmt.Fprintln(out, "\nCHAIN\tSTATE\tLAG\tSEALED\tFINAL\tLAST BLOCK")
	for _, c := range o.Chains {
		c.print(out)
	}
	fmt.Fprintln(out)
	o.printTotals(out)
	fmt.Fprintln(out)
	if len(o.Problems) == 0 {
		fmt.Fprintf(out, "All %d nodes are ready, and every chain gets promises.\n", len(o.Nodes))
	}
	for _, note := range o.Notes {
		fmt.Fprintln(out, "NOTE:", note)
	}
	for _, problem := range o.Problems {
		fmt.Fprintln(out, "PROBLEM:", problem)
	}
	return out.Flush()
}

func (c *Chain) print(out io.Writer) {
	state := "refusing"
	if c.Accepting {
		state = "accepting"
	} else if c.Paused {
		state = "paused"
	}
	delay := "-"
	if c.DelayMs != nil {
		delay = fmt.Sprintf("%d ms", *c.DelayMs)
	}
	blocks := "-\t-\t-"
	if i := slices.IndexFunc(c.Blocks, func(b Block) bool { return b.Number == c.Sealed }); i >= 0 {
		blocks = fmt.Sprintf("%d\t%d\t%.0f%% full, %d legs", c.Sealed, c.Final, 100*c.Blocks[i].Full, c.Blocks[i].Legs)
	}
	fmt.Fprintf(out, "%s\t%s\t%s\t%s\n", c.Name, state, delay, blocks)
}

func (o *Overview) printTotals(out io.Writer) {
	if o.Leader != "" {
		fmt.Fprintf(out, "Leader\t%s, in epoch %d, with %d promises outstanding\n", o.Leader, o.Epoch, o.Outstanding)
	}
	if next := genesis.LatestRelease; o.Release > 0 && o.Release < next && o.CheckAllRun(next) == nil {
		fmt.Fprintf(out, "Release\t%d; all nodes run release %d, which keelhaul admin finish-upgrade starts\n", o.Release, next)
	}
	if t := o.Traffic; t != nil {
		fmt.Fprintf(out, "Receipts\t%.0f a second", t.ReceiptsPerSecond)
		if t.P99Ms != nil {
			fmt.Fprintf(out, "; from gateway to leader and back, p50 %.1f ms and p99 %.1f ms", *t.P50Ms, *t.P99Ms)
		}
		fmt.Fprintln(out)
		for _, reason := range slices.Sorted(maps.Keys(t.RefusedPerSecond)) {
			fmt.Fprintf(out, "Refused\t%.0f a second as %s\n", t.RefusedPerSecond[reason], reason)
		}
	}
	if v := o.Verdicts; v != nil {
		e := v.Ether
		fmt.Fprintf(out, "Verdicts\t%d honored, %d broken and %d pending, at settlement block %d\n",
			v.Honored, v.Broken, v.Pending, v.SettlementBlock)
		fmt.Fprintf(out, "Ether\t%s in escrow, %s of it reserved; %s in the bond; %s paid out\n",
			formatEther(e.Escrow), formatEther(e.Reserved), formatEther(e.Bond), formatEther(e.Paid))
	}
}

// formatEther rounds an amount to four decimals, and omits trailing zeros.
func formatEther(amount float64) string {
	rounded, _ := strconv.ParseFloat(fmt.Sprintf("%.4f", amount), 64)
	return strconv.FormatFloat(rounded, 'f', -1, 64)
}
