package sequencer

import (
	"cmp"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/keelhaul/keelhaul/internal/core/api"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/node"
	"github.com/keelhaul/keelhaul/internal/sequencer/admission"
	"github.com/keelhaul/keelhaul/promise"
)

// counters counts events for the metrics.
type counters struct {
	placedAnew    uint64 // how often this replica has placed entries anew
	leaderChanges uint64
	decidedEpoch  promise.Epoch // the epoch of the last decided entry
}

func (c *counters) countPlacedAnew() { c.placedAnew++ }

// countLeaderChange is given the epoch of each decided entry, and counts the leaders that commit an entry. Leaders
// whose entries this replica meets while catching up do not count.
func (c *counters) countLeaderChange(epoch promise.Epoch, hasCaughtUp bool) {
	if epoch != c.decidedEpoch && c.decidedEpoch != 0 && hasCaughtUp {
		c.leaderChanges++
	}
	c.decidedEpoch = epoch
}

// The rest of this file runs only when someone asks for /status or /metrics.

func (s *Sequencer) chainHealth(chain int) api.ChainHealth {
	health := api.ChainHealth{Name: s.chains.links[chain].name, Paused: s.keeper.book.Paused(chain)}
	if status := s.chains.links[chain].bestStatus(s.now); status.Known {
		health.DelayMs = &status.DelayMs
	}
	health.Exhausted = s.keeper.book.Exhausted(chain)
	health.Accepting = s.Serving() && s.openSlot(chain).Accepting
	return health
}

// status returns whether the replica is ready, and the fields that a sequencer adds to /status.
func (s *Sequencer) status() (ready bool, extra map[string]any) {
	var chains []api.ChainHealth
	for i := range s.keeper.book.Genesis().Running {
		chains = append(chains, s.chainHealth(i))
	}
	var activeSigners []common.Address
	if s.settlement.status != nil {
		activeSigners = s.settlement.status.Signers
	}
	return s.Replica.Current() && !s.isOverridden(), map[string]any{
		"state":         s.State(),
		"leader":        s.Serving(),
		"epoch":         s.Replica.Term(),
		"sequence":      s.keeper.book.NextSequence - 1,
		"outstanding":   s.keeper.book.Outstanding(time.Now().UnixMilli()),
		"chains":        chains,
		"replicas":      s.Replica.List(),
		"earlierRules":  s.keeper.book.Rules < admission.LatestRules,
		"unheard":       s.Replica.Contact().Unheard,
		"signer":        *s.key.address,
		"registered":    s.settlement.status != nil && !s.key.isInactive(),
		"activeSigners": activeSigners,
		"rollback":      s.settlement.rollback.isProven,
		"problem":       cmp.Or(s.settlement.rollback.problem(), s.witnesses.problem()),
	}
}

// registerMetrics registers the replica's gauges and counters.
func (h *nodeHost) registerMetrics() {
	h.Gauge("keelhaul_sequencer_leader", "1 if this replica leads and takes requests.", nil, node.OneIf(func() bool { return h.sequencer.Serving() }))
	h.Gauge("keelhaul_sequencer_signer_unknown",
		"1 if this replica's key is not an active signer at settlement, so that it cannot lead.", nil,
		node.OneIf(func() bool { return h.sequencer.key.isInactive() }))
	h.Gauge("keelhaul_sequencer_sharing",
		"Above 0 while the load makes gateways and followers take work from the leader.", nil,
		func() float64 { return float64(h.sequencer.load.level) })
	h.Gauge("keelhaul_sequencer_epoch", "The newest epoch that this replica knows.", nil,
		func() float64 { return float64(h.sequencer.Replica.Term()) })
	h.Gauge("keelhaul_sequencer_sequence", "The last promise in this replica's book.", nil,
		func() float64 { return float64(h.sequencer.keeper.book.NextSequence - 1) })
	h.Gauge("keelhaul_sequencer_outstanding", "Promises whose blocks have not all sealed.", nil,
		func() float64 { return float64(h.sequencer.keeper.book.Outstanding(time.Now().UnixMilli())) })
	h.Gauge("keelhaul_sequencer_reserved_ether", "The penalties of all open promises, recorded or not.", nil,
		func() float64 { return genesis.InEther(h.sequencer.keeper.book.Reserved()) })
	h.Gauge("keelhaul_sequencer_escrow_ether", "The escrow that may back promises, reserved or not.", nil,
		func() float64 { return genesis.InEther(h.sequencer.keeper.book.Escrow) })
	h.Metrics.NewCounterFunc(prometheus.CounterOpts{
		Name: "keelhaul_sequencer_leader_changes_total",
		Help: "New leaders that this replica has seen since it caught up.",
	}, h.Reading(func() float64 { return float64(h.sequencer.counters.leaderChanges) }))
	h.Metrics.NewCounterFunc(prometheus.CounterOpts{
		Name: "keelhaul_sequencer_placed_anew_total",
		Help: "Times that this leader found entries late, and chose their blocks again.",
	}, h.Reading(func() float64 { return float64(h.sequencer.counters.placedAnew) }))
	h.Metrics.NewCounterFunc(prometheus.CounterOpts{
		Name: "keelhaul_sequencer_repeats_declined_total",
		Help: "Repeats of old requests that got outcome_unknown because too many were waiting.",
	}, func() float64 { return float64(h.repeats.declined.Load()) })
	h.registerChainMetrics()
	h.registerBookMetrics()
}
