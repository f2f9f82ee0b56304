package query

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/record/verdictstore"
)

// Status returns what the node adds to /status.
func (q *Service) Status() map[string]any {
	head, ether := q.store.Head(), genesis.InEther
	c := &head.Collateral
	status := map[string]any{
		"settlementBlock": head.Height, "digest": head.Digest, "recorded": head.Recorded,
		"honored": head.Honored, "broken": head.Broken, "pending": head.Pending,
		"registryVersion": head.RegistryVersion,
		"record":          q.store.Phase().String(), "missingBlocks": q.missingBlocks(),
		"ether": map[string]float64{
			"escrow": ether(c.Escrow), "reserved": ether(c.Reserved), "bond": ether(c.Bond),
			"burned": ether(c.Burned), "debt": ether(c.Debt), "paid": ether(head.Paid),
		},
	}
	status["releaseInForce"] = head.SettlementStatus.Release
	if len(head.EtherAtCap) > 0 {
		status["etherAtCap"] = head.EtherAtCap
	}
	if head.UnaccountedWei.Sign() != 0 {
		status["problem"] = "the sum of all ether has changed by " + head.UnaccountedWei.String() +
			" wei, which no rule explains; see EtherUnaccounted in docs/alerts.md"
	}
	if problem := q.store.Problem(); problem != "" {
		status["problem"] = problem
	}
	return status
}

// missingBlocks counts the blocks in the record's holes.
func (q *Service) missingBlocks() (count uint64) {
	for _, hole := range q.blocks.Holes() {
		count += hole.Last - hole.First + 1
	}
	return count
}

// RegisterMetrics registers the node's metrics.
func (q *Service) RegisterMetrics(metrics promauto.Factory) {
	type Head = verdictstore.Head
	gauge := func(name, help string, value func(*Head) float64) {
		metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "keelhaul_" + name, Help: help},
			func() float64 { return value(q.store.Head()) })
	}
	ether := genesis.InEther
	gauge("settlement_block",
		"The last settlement block that was judged.", func(h *Head) float64 { return float64(h.Height) })
	gauge("record_missing_blocks", "Retained blocks that are missing or damaged on this disk.",
		func(*Head) float64 { return float64(q.missingBlocks()) })
	gauge("recorded_sequence",
		"The last promise of the log that is in the record.", func(h *Head) float64 { return float64(h.Recorded) })
	gauge("promises_pending",
		"Recorded promises that await a verdict.", func(h *Head) float64 { return float64(h.Pending) })
	gauge("promises_honored",
		"Promises honored since the genesis.", func(h *Head) float64 { return float64(h.Honored) })
	gauge("promises_broken", "Promises broken since the genesis.", func(h *Head) float64 { return float64(h.Broken) })
	gauge("escrow_ether",
		"The escrow, with its reserved part.", func(h *Head) float64 { return ether(h.Collateral.Escrow) })
	gauge("reserved_ether",
		"The escrow that backs recorded promises.", func(h *Head) float64 { return ether(h.Collateral.Reserved) })
	gauge("bond_ether", "The bond.", func(h *Head) float64 { return ether(h.Collateral.Bond) })
	gauge("burned_ether",
		"What has been slashed from the bond and burned.", func(h *Head) float64 { return ether(h.Collateral.Burned) })
	gauge("paid_ether", "Penalties paid at verdicts since the genesis.", func(h *Head) float64 { return ether(h.Paid) })
	gauge("unaccounted_wei", "By how much the sum of all ether has changed without a cause, since the node started.",
		func(h *Head) float64 { wei, _ := h.UnaccountedWei.Float64(); return wei })
	gauge("withdrawals_at_cap_ether", "Users' withdrawals that wait until the operator renews their chains' caps.", func(h *Head) (sum float64) {
		for _, waiting := range h.EtherAtCap {
			sum += waiting
		}
		return sum
	})
	gauge("debt_ether", "Penalties that could not be paid.", func(h *Head) float64 { return ether(h.Collateral.Debt) })
}
