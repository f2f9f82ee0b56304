package sequencer

import (
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog"
)

// TolerableDelay is the sequencers' raftlog.Config.TolerableDelay. A request may need six round trips, which must stay
// below the 3 s of a failover.
const TolerableDelay = 450 * time.Millisecond

// An offerMeter measures the sequencer's part of what this replica could deliver as the leader: the gateways that it
// reaches (reach.go), and the processor time that it can have (processors.go). Package raftlog judges the leader by it.
type offerMeter struct {
	*environment

	reach      gatewayReach
	processors processors
	measured   *raftlog.Reach // nil until the first call of measure
}

func newOfferMeter(env *environment) *offerMeter {
	return &offerMeter{environment: env, reach: gatewayReach{links: map[string]*gatewayLink{}}}
}

// measure runs once in each heartbeat interval. It updates the replica's offer, and returns a report for the peers.
func (o *offerMeter) measure() *protocol.ChainStatusReport {
	o.reach.advance(o.Replica.Timing().Jitter)
	gateways, roundTrip := o.reach.useful()
	leads := o.Replica.Leader() == o.Replica.Self
	// A request takes one round trip to its gateway for two between the sequencers.
	delay := roundTrip/2 + o.processors.delay(leads)
	o.measured = &raftlog.Reach{Gateways: len(gateways), Delay: delay, IsDamaged: disk.FoundDamage()}
	return &protocol.ChainStatusReport{UsedMillicores: uint64(1000 * o.processors.used)}
}

// handleReport notes how much processor time the leader needs.
func (o *offerMeter) handleReport(from string, m *protocol.ChainStatusReport) {
	if from == o.Replica.Leader() {
		o.processors.leaderUses = float64(m.UsedMillicores) / 1000
	}
}
