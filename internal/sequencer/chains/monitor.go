package chains

import (
	"slices"
	"sort"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/sequencer/admission"
	"github.com/keelhaul/keelhaul/internal/sequencer/book"
	"github.com/keelhaul/keelhaul/internal/sequencer/timing"
	"github.com/keelhaul/keelhaul/promise"
)

// Every replica pings every chain to measure the chain's delay, and reports the resulting chain status to its peers. A
// chain can pull its legs from any replica, so the leader chooses block windows by the best status of all replicas.

const (
	// historyLength bounds the unanswered pings and the samples of progress, which both grow by one in each heartbeat
	// interval. The bound amounts to ten seconds, far beyond any delay at which a chain still gets promises.
	historyLength = 400
	// normalPingAge is how old the newest answered ping may be when nothing is wrong: one heartbeat interval until the
	// next ping is sent, and one more for a late tick and the answer. Any further age counts as delay.
	normalPingAge = 2 * timing.HeartbeatInterval
	// promptRoundTrip is the longest round trip of a ping whose answer is taken as a reading of the chain's clock.
	promptRoundTrip = 2 * timing.HeartbeatInterval
	// IdlePingRounds is in how many heartbeat intervals an idle chain gets one ping from a follower. After four, a chain
	// would take the follower for dead.
	IdlePingRounds = 3
	// distantRoundTrip takes its place while no answer is prompt. Without any reading, an old report would pass for new.
	distantRoundTrip = 300 * time.Millisecond
	// reportTransit allows for the time that a peer's report is in transit, which makes a ping look newer than it is.
	reportTransit = 10 * time.Millisecond
	// lostBlockMargin is how long before its seal a block counts as lost, which means that the legs of an inherited
	// entry could no longer reach the block.
	lostBlockMargin = 50 * time.Millisecond
)

// A Replica is what this package uses of raftlog.Replica.
type Replica interface {
	Leader() string
	Current() bool
}

// A Monitor knows how far away each chain is, and which legs the chain holds.
type Monitor struct {
	replica Replica
	book    *book.View
	tuning  *config.Tuning
	sender  protocol.Sender
	peers   func() []string // the names of the other sequencers

	links    []chainLink      // one for each of the book's chains
	topology *config.Topology // the last that SetNodes got
	nodes    map[string]*Node // the links' nodes, by name
	all      []*Node          // the same, by chain, with each standby after its twin
	progress []progress       // where the book stood at each recent heartbeat, oldest first

	offer protocol.ChainStatusReport // the last report, without its chains

	firstPing      uint64 // the ID of each link's first ping
	rounds         int    // counts the heartbeat intervals
	disconnections uint64 // counts the news of chains' connections that have closed
}

// NewMonitor returns a monitor that has no chains yet. The seed must differ at every start, so that the answer to a
// ping from an earlier start is not taken for the answer to a new ping.
func NewMonitor(
	replica Replica, book *book.View, network *config.Network, sender protocol.Sender, peers func() []string, seed uint64,
) *Monitor {
	return &Monitor{
		replica: replica, book: book, tuning: &network.Tuning, sender: sender, peers: peers, topology: &network.Topology,
		firstPing: seed >> 1, // The top bit is clear, so ping IDs never overflow.
	}
}

// Count returns how many chains the monitor has.
func (cm *Monitor) Count() int { return len(cm.links) }

// Status returns a chain's status as measured by the replica that reaches the chain fastest.
func (cm *Monitor) Status(now time.Time, chain int) protocol.ChainStatus {
	return cm.links[chain].bestStatus(now)
}

// OwnStatus returns a chain's status as this replica has measured it.
func (cm *Monitor) OwnStatus(now time.Time, chain int) protocol.ChainStatus {
	return cm.links[chain].ownStatus(now)
}

// IsLagging reports whether a chain that seems to run is too far away to get promises.
func (cm *Monitor) IsLagging(now time.Time, chain int) bool {
	link := &cm.links[chain]
	return link.bestStatus(now).DelayMs > timing.Millis(cm.tuning.LagLimit) && !link.disconnected()
}

// AddChain adds a link to the book's next chain.
func (cm *Monitor) AddChain(name string) {
	cm.links = append(cm.links, chainLink{name: name})
	cm.SetNodes(cm.topology)
}

// HandleDisconnect notes that a node's connection has closed. The leader is told at once, because only its followers can
// tell it whether the chain has died or one link was reset.
func (cm *Monitor) HandleDisconnect(now time.Time, node string) {
	if peer := cm.Node(node); peer != nil {
		cm.disconnections++
		peer.handleDisconnect(now)
		cm.SendReport(now, new(cm.offer), false)
	}
}

// AllKnown reports whether each chain but the given ones has answered some replica.
func (cm *Monitor) AllKnown(now time.Time, except admission.ChainSet) bool {
	for chain := range cm.book.Genesis().Running {
		if !except.Has(chain) && !cm.links[chain].bestStatus(now).Known {
			return false
		}
	}
	return true
}

// A progress is the next sequence number of this replica's book at one heartbeat.
type progress struct {
	next promise.Sequence
	at   time.Time
}

// Ping sends a Ping to each chain of a turn. A follower lets the idle chains take turns. The leader cannot, because it would see
// trouble later, and sell large penalties meanwhile (G14).
func (cm *Monitor) Ping(
	now time.Time, turn Turn, leading bool, settlementHeight uint64, sequencers *protocol.ReplicaList,
	openSlot func(chain int) protocol.OpenSlot,
) {
	if turn.number == 0 {
		cm.rounds++
	}
	for i := range cm.book.Genesis().Running {
		if !turn.Has(i) {
			continue
		}
		c := &cm.links[i]
		if !leading && (cm.rounds+i)%IdlePingRounds != 0 && cm.isIdle(now, i) {
			for _, n := range c.nodes {
				n.skipped += timing.HeartbeatInterval
			}
			continue
		}
		m := protocol.Ping{
			SentMs:            uint64(now.UnixMilli()),
			CommitCursor:      cm.book.CommitCursor(i),
			Final:             cm.book.Final(i),
			Closed:            max(cm.book.FirstOpen(i), 1) - 1,
			Leading:           leading,
			SuggestedGasPrice: openSlot(i).SuggestedGasPrice,
			Skipped:           max(cm.book.Fence(), 1) - 1,
			Behind:            cm.book.MayLackSignedLegs(),
			Sequencers:        sequencers,
			SettlementHeight:  settlementHeight,
		}
		if leading {
			m.Unfunded = cm.book.SendersAwaitingCredits(i)
		}
		for _, n := range c.nodes {
			m.ID = n.nextPing
			n.nextPing++
			n.unanswered = append(n.unanswered[max(0, len(n.unanswered)-historyLength):], ping{now, m.Final})
			cm.sender.Send(n.name, new(m))
		}
	}
}

// isIdle reports whether a chain has no open leg, can inherit none in a failover, and has answered every ping promptly.
func (cm *Monitor) isIdle(now time.Time, chain int) bool {
	isLate := func(n *nodeLink) bool {
		return len(n.unanswered) > 0 || timing.Elapsed(n.clock.at, now) >= IdlePingRounds*timing.HeartbeatInterval
	}
	mayInherit := cm.replica.Leader() == "" || cm.book.MayLackSignedLegs()
	hasLegs := cm.book.CommitCursor(chain) != protocol.Cursor{}
	return !hasLegs && !mayInherit && !slices.ContainsFunc(cm.links[chain].nodes, isLate)
}

// SendReport adds this replica's status of every chain to a report, and sends it to the leader. All peers get it if
// toAll is set, or if there is no leader, because any of them may then have to choose block windows soon.
func (cm *Monitor) SendReport(now time.Time, report *protocol.ChainStatusReport, toAll bool) {
	cm.offer = *report
	cm.progress = append(cm.progress[max(0, len(cm.progress)-historyLength):], progress{cm.book.NextSequence(), now})
	// The pings of a replica that is behind ask too little of a chain to say anything about the chain's delay.
	if !cm.replica.Current() {
		return
	}
	report.Next = cm.book.NextSequence()
	for i := range cm.links {
		status := cm.OwnStatus(now, i)
		_, status.Disconnected = cm.links[i].closedAt()
		report.Chains = append(report.Chains, status)
	}
	leader := cm.replica.Leader()
	for _, peer := range cm.peers() {
		if toAll || leader == "" || leader == peer {
			cm.sender.Send(peer, report)
		}
	}
}

// HandleReport keeps a peer's report, and adds to the reported delays the time by which the peer's book trails this
// book. A peer whose log arrives late cannot know that, and a chain that pulls from that peer answers the peer's pings
// at once, however late the legs are.
func (cm *Monitor) HandleReport(now time.Time, from string, m *protocol.ChainStatusReport) {
	var lagMs uint64
	firstAhead := sort.Search(len(cm.progress), func(i int) bool { return cm.progress[i].next > m.Next })
	if firstAhead < len(cm.progress) {
		lagMs = timing.Millis(now.Sub(cm.progress[firstAhead].at))
	}
	for i, status := range m.Chains[:min(len(m.Chains), len(cm.links))] {
		status.DelayMs += lagMs
		status.ArrivalMs += lagMs
		if status.Disconnected {
			cm.disconnections++
		}
		cm.links[i].keepReport(report{ChainStatus: status, at: now, from: from})
	}
}

// IsLost reports whether legs that are sent now could no longer reach a block.
func (cm *Monitor) IsLost(now time.Time, chain int, block promise.BlockNumber) bool {
	status := cm.links[chain].bestStatus(now)
	lastLost := cm.book.Genesis().BlockAt(chain, int64(status.ArrivalMs)+lostBlockMargin.Milliseconds())
	return status.Known && block <= lastLost
}
