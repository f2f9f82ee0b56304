package sequencer

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/node"
)

// registerChainMetrics registers the gauges that each chain has.
func (h *nodeHost) registerChainMetrics() {
	h.chainGauge("chain_delay_seconds", "The round trip of a leg from the replica that is nearest, or the wait so far.",
		func(s *Sequencer, chain int) float64 {
			return float64(s.chains.Status(s.now, chain).DelayMs) / 1000
		})
	h.chainFlag("chain_accepting", "1 if this replica leads and makes promises on the chain.",
		func(s *Sequencer, chain int) bool { return s.chainHealth(chain).Accepting })
	h.chainFlag("chain_paused", "1 if the operator has paused the chain.",
		func(s *Sequencer, chain int) bool { return s.eras.IsPaused(chain) })
	h.chainGauge("ordinary_budget_used_ratio",
		"The part of the chain's budget for ordinary penalties that is open or lately lost.",
		func(s *Sequencer, chain int) float64 {
			use := s.book.BudgetUse(chain)
			return genesis.InEther(use.Ordinary) / genesis.InEther(use.OrdinaryLimit)
		})
	h.chainGauge("large_budget_used_ratio", "The part of the chain's budget for large penalties that is open.",
		func(s *Sequencer, chain int) float64 {
			use := s.book.BudgetUse(chain)
			return genesis.InEther(use.Large) / genesis.InEther(use.LargeLimit)
		})
	h.chainFlag("large_loss", "1 while large penalties are off sale because the chain has had a large loss.",
		func(s *Sequencer, chain int) bool { return s.book.BudgetUse(chain).CoolingDown })
	h.chainGauge("suggested_gas_price_gwei", "The gas price that wallets are told to pay.",
		func(s *Sequencer, chain int) float64 { return float64(s.openSlot(chain).SuggestedGasPrice) / 1e9 })
}

// chainGauge registers a gauge with a value for each of the book's chains that has not left.
func (h *nodeHost) chainGauge(name, help string, read func(s *Sequencer, chain int) float64) {
	gauges := h.Metrics.NewGaugeVec(prometheus.GaugeOpts{Name: "keelhaul_sequencer_" + name, Help: help}, []string{"chain"})
	h.AtScrape(func() {
		for chain, c := range h.sequencer.book.Genesis().Chains {
			if c.HasLeft() {
				gauges.DeleteLabelValues(c.Name)
			} else {
				gauges.WithLabelValues(c.Name).Set(read(h.sequencer, chain))
			}
		}
	})
}

func (h *nodeHost) chainFlag(name, help string, holds func(s *Sequencer, chain int) bool) {
	h.chainGauge(name, help, func(s *Sequencer, chain int) float64 {
		return node.OneIf(func() bool { return holds(s, chain) })()
	})
}
