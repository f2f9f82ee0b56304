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
	health := api.ChainHealth{Name: s.book.Genesis().Chains[chain].Name, Paused: s.eras.IsPaused(chain)}
	if status := s.chains.Status(s.now, chain); status.Known {
		health.DelayMs = &status.DelayMs
	}
	health.Exhausted = s.book.Exhausted(chain)
	health.NeedsUpgrade = s.Serving() && s.book.NeedsUpgrade()
	if s.Serving() {
		slot := s.openSlot(chain)
		health.Accepting, health.ClosedBecause = slot.Accepting, slot.Closure.String()
	}
	return health
}

// status returns whether the replica is ready, and the fields that a sequencer adds to /status.
func (s *Sequencer) status() (ready bool, extra map[string]any) {
	var chains []api.ChainHealth
	for i := range s.book.Genesis().Running {
		chains = append(chains, s.chainHealth(i))
	}
	var activeSigners []common.Address
	if s.settlement.Status() != nil {
		activeSigners = s.settlement.Status().Signers
	}
	return s.Replica.Current() && !s.eras.IsOverridden(), map[string]any{
		"state":         s.State(),
		"leader":        s.Serving(),
		"epoch":         s.Replica.Term(),
		"sequence":      s.book.NextSequence() - 1,
		"outstanding":   s.book.Outstanding(time.Now().UnixMilli()),
		"chains":        chains,
		"replicas":      s.Replica.List(),
		"earlierRules":  s.book.Rules() < admission.LatestRules,
		"intact":        s.Replica.IsTrustedOrIntact(),
		"unheard":       s.Replica.Contact().Unheard,
		"slow":          s.Replica.Slowness(),
		"signer":        *s.key.Address(),
		"registered":    s.key.IsActive(),
		"activeSigners": activeSigners,
		"rollback":      s.settlement.IsRolledBack(),
		"problem":       cmp.Or(s.settlement.Problem(), s.witnesses.Problem(s.now)),
	}
}

// registerMetrics registers the replica's gauges and counters.
func (h *nodeHost) registerMetrics() {
	h.Gauge("keelhaul_sequencer_leader", "1 if this replica leads and takes requests.", nil, node.OneIf(func() bool { return h.sequencer.Serving() }))
	h.Gauge("keelhaul_sequencer_signer_unknown",
		"1 if this replica's key is not an active signer at settlement, so that it cannot lead.", nil,
		node.OneIf(func() bool { return h.sequencer.key.IsInactive() }))
	h.Gauge("keelhaul_sequencer_epoch", "The newest epoch that this replica knows.", nil,
		func() float64 { return float64(h.sequencer.Replica.Term()) })
	h.Gauge("keelhaul_sequencer_sequence", "The last promise in this replica's book.", nil,
		func() float64 { return float64(h.sequencer.book.NextSequence() - 1) })
	h.Gauge("keelhaul_sequencer_outstanding", "Promises whose blocks have not all sealed.", nil,
		func() float64 { return float64(h.sequencer.book.Outstanding(time.Now().UnixMilli())) })
	h.Gauge("keelhaul_sequencer_reserved_ether", "The penalties of all open promises, recorded or not.", nil,
		func() float64 { return genesis.InEther(h.sequencer.book.Reserved()) })
	h.Gauge("keelhaul_sequencer_escrow_ether", "The escrow that may back promises, reserved or not.", nil,
		func() float64 { return genesis.InEther(h.sequencer.book.Escrow()) })
	h.Metrics.NewCounterFunc(prometheus.CounterOpts{
		Name: "keelhaul_sequencer_leader_changes_total",
		Help: "New leaders that this replica has seen since it caught up.",
	}, h.Reading(func() float64 { return float64(h.sequencer.counters.leaderChanges) }))
	h.Metrics.NewCounterFunc(prometheus.CounterOpts{
		Name: "keelhaul_sequencer_placed_anew_total",
		Help: "Times that this leader found entries late, and chose their blocks again.",
	}, h.Reading(func() float64 { return float64(h.sequencer.counters.placedAnew) }))
	h.registerChainMetrics()
	h.registerBookMetrics()
}

// registerBookMetrics registers the measures of the book's own stage.
func (h *nodeHost) registerBookMetrics() {
	h.Metrics.NewCounterFunc(prometheus.CounterOpts{
		Name: "keelhaul_sequencer_book_busy_seconds_total",
		Help: "How long the book has decided requests or closed legs, on the event loop or beside it.",
	}, h.Reading(func() float64 { return h.sequencer.book.Work().Busy.Seconds() }))
	h.Metrics.NewCounterFunc(prometheus.CounterOpts{
		Name: "keelhaul_sequencer_late_parsings_total",
		Help: "Entries that the event loop parsed itself, because parsing them ahead had not finished.",
	}, h.Reading(func() float64 { return float64(h.sequencer.book.Work().LateParsings) }))
}
