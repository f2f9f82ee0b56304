package offer

import (
	"cmp"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog"
)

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
	network *config.Network

	reach      gatewayReach
	processors processors
	measured   *raftlog.Reach // nil until the first call of measure
}

// NewMeter returns the meter of the replica with the name self.
func NewMeter(replica Replica, self string, network *config.Network) *Meter {
	return &Meter{replica: replica, self: self, network: network, reach: gatewayReach{links: map[string]*gatewayLink{}}}
}

// Reach returns what Measure last found, or nil.
func (o *Meter) Reach() *raftlog.Reach { return o.measured }

// Interval returns protocol.Heartbeat.Interval.
func (o *Meter) Interval(now time.Time) uint64 { return uint64(o.reach.clock(now)) }

// Hear notes that a gateway has sent a frame.
func (o *Meter) Hear(gateway string) { o.reach.hear(gateway) }

// HearAck notes a gateway's answer to a heartbeat.
func (o *Meter) HearAck(now time.Time, gateway string, ack *protocol.HeartbeatAck) {
	o.reach.hearAck(now, gateway, ack)
}

// SlowRoundTrip returns what the slower round trips to a gateway keep taking, or 0 if it is not heard. Until there
// are enough of them, it returns the plain round trip.
func (o *Meter) SlowRoundTrip(gateway string) time.Duration {
	if link := o.reach.links[gateway]; link != nil {
		return cmp.Or(link.slowTrip.Value(), link.roundTrip)
	}
	return 0
}

// AddReading takes a reading of the processor time.
func (o *Meter) AddReading(reading Reading) { o.processors.add(reading) }

// Measure runs once in each heartbeat interval. It updates the replica's offer, and returns a report for the peers.
func (o *Meter) Measure(now time.Time) *protocol.ChainStatusReport {
	o.reach.advance(now, o.replica.Timing().Jitter)
	gateways := o.reach.useful()
	leads, isOverloaded := o.replica.Leader() == o.self, o.reach.ran < o.reach.overloadedUntil
	o.measured = &raftlog.Reach{
		Gateways: len(gateways), IsShortOfCores: o.processors.isShort(leads, isOverloaded), IsDamaged: disk.FoundDamage(),
		RoundTrip: o.reach.usualRoundTrip(o.thatCount(gateways)), Stall: o.processors.stall(leads, isOverloaded),
		IsOverloaded: isOverloaded, IsFavored: o.isFavored(o.self),
	}
	return &protocol.ChainStatusReport{UsedMillicores: uint64(1000 * o.processors.used)}
}

// isFavored reports whether a node is in the zone that should lead, as network.toml now has it.
func (o *Meter) isFavored(name string) bool {
	if len(o.network.Zones) == 0 {
		return false
	}
	topology := o.network.CurrentTopology()
	node, _ := topology.Node(name)
	return topology.Tuning.LeadZone != "" && topology.Zones[node.Host()] == topology.Tuning.LeadZone
}

// thatCount returns the gateways in the zone that should lead, or all of them if it has none. No distance to the other
// zones then makes a healthy replica in that zone seem slow.
func (o *Meter) thatCount(gateways []string) []string {
	if !slices.ContainsFunc(gateways, o.isFavored) {
		return gateways
	}
	return slices.DeleteFunc(gateways, func(gateway string) bool { return !o.isFavored(gateway) })
}

// HandleReport notes how much processor time the leader needs.
func (o *Meter) HandleReport(from string, m *protocol.ChainStatusReport) {
	if from == o.replica.Leader() {
		o.processors.leaderUses = float64(m.UsedMillicores) / 1000
	}
}
