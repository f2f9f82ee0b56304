package offer

import (
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/cores"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog"
)

// TolerableDelay is the sequencers' raftlog.Config.TolerableDelay. A request may need six round trips, which must stay
// below the 3 s of a failover.
const TolerableDelay = 450 * time.Millisecond

// An Replica is what this package uses of raftlog.Replica.
type Replica interface {
	Leader() string
	Timing() raftlog.Timing
}

// A Meter measures the sequencer's part of what this replica could deliver as the leader: the gateways that it
// reaches (reach.go), and the processor time that it can have (processors.go). Package raftlog judges the leader by it.
type Meter struct {
	replica Replica
	self    string

	reach      gatewayReach
	processors processors
	measured   *raftlog.Reach // nil until the first call of measure
}

// NewMeter returns the meter of the replica with the name self.
func NewMeter(replica Replica, self string) *Meter {
	return &Meter{replica: replica, self: self, reach: gatewayReach{links: map[string]*gatewayLink{}}}
}

// Reach returns what Measure last found, or nil.
func (o *Meter) Reach() *raftlog.Reach { return o.measured }

// Interval returns protocol.Heartbeat.Interval.
func (o *Meter) Interval() uint64 { return o.reach.heartbeat }

// Hear notes that a gateway has sent a frame.
func (o *Meter) Hear(gateway string) { o.reach.hear(gateway) }

// HearAck notes a gateway's answer to a heartbeat.
func (o *Meter) HearAck(gateway string, ack *protocol.HeartbeatAck) {
	o.reach.hearAck(gateway, ack)
}

// AddReading takes a reading of the processor time.
func (o *Meter) AddReading(reading cores.Use) { o.processors.add(reading) }

// Measure runs once in each heartbeat interval. It updates the replica's offer, and returns a report for the peers.
func (o *Meter) Measure() *protocol.ChainStatusReport {
	o.reach.advance(o.replica.Timing().Jitter)
	gateways, roundTrip := o.reach.useful()
	leads := o.replica.Leader() == o.self
	// A request takes one round trip to its gateway for two between the sequencers.
	delay := roundTrip/2 + o.processors.delay(leads)
	o.measured = &raftlog.Reach{Gateways: len(gateways), Delay: delay, IsDamaged: disk.FoundDamage()}
	return &protocol.ChainStatusReport{UsedMillicores: uint64(1000 * o.processors.used)}
}

// HandleReport notes how much processor time the leader needs.
func (o *Meter) HandleReport(from string, m *protocol.ChainStatusReport) {
	if from == o.replica.Leader() {
		o.processors.leaderUses = float64(m.UsedMillicores) / 1000
	}
}
