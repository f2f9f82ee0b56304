// Package witness lets restarted sequencers, and restarted members, hear the other nodes before they elect a leader.
//
// An anchor shows that a replica has forgotten nothing, unless it went back together with its disk. Only other nodes can
// know of that, and they are the witnesses. Package voting says how many must agree. This package keeps what they say:
//
//   - Each question has a ticket, which stands for the processes of the voters. Only an answer that echoes it shows that its
//     witness knows nothing more, since an earlier one may be from before the loss. No answer expires, and no timer stands in for one.
//   - A witness that is believed can object with any report. A chain is believed only with a proof. Its bare claim to know
//     more counts as silence.
//   - An election may pass over silent witnesses. The role checks each when it returns, and stops if it knows better.
//
// The check comes before the election because a leader writes to every disk at once. Raft would then rank those disks above
// a newer one that the operator puts back.
package witness

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog/voting"
)

// lateAnswerWait is how long an election that could do without some witnesses still waits for them. It proves nothing. It only
// lets a witness that runs object in time, although others are quicker, and so is longer than tellInterval.
const lateAnswerWait = 350 * time.Millisecond

// A Point is a place in a history: an entry of the sequencers' log, or a Block of the record.
type Point = protocol.Basis

// Block returns the Point of a block of the record.
func Block(height uint64) Point { return Point{Index: height} }

// A Node is a witness.
type Node struct {
	Name string
	Kind voting.WitnessKind
	// Place is that of voting.Witness.
	Place string
}

// Place gives the nodes their places, and returns them.
func Place(nodes []Node, topology *config.Topology) []Node {
	for i := range nodes {
		listed, _ := topology.Node(nodes[i].Name)
		nodes[i].Place = cmp.Or(topology.Zones[listed.Host()], listed.Host())
	}
	return nodes
}

// Nodes returns the witnesses of one kind that have those names.
func Nodes(kind voting.WitnessKind, names ...string) (nodes []Node) {
	for _, name := range names {
		nodes = append(nodes, Node{Name: name, Kind: kind})
	}
	return nodes
}

// A Replica is what a Hearing uses of raftlog.Replica.
type Replica interface {
	Leader() string
	Trust() raftlog.Trust
	Voters() []raftlog.Voter
}

// A Hearing is what one replica has heard of its witnesses. It belongs to the replica's event loop.
type Hearing struct {
	replica Replica
	nodes   func() []Node

	ticket uint64           // that of the election that is under way, or 0
	claims map[string]Point // by witness, the furthest that it has answered to that ticket
	waived map[string]bool
	// beganAt is when the election had its first ticket. isEarly holds for lateAnswerWait from then on.
	beganAt time.Time
	isEarly bool
	// passedOver has the witnesses without which the last election was held, until each has been checked.
	passedOver map[string]bool

	known   Point // the furthest that is believed
	knownBy string

	hadLeaderAt time.Time // or when the replica started
}

// NewHearing returns the hearing of a replica that has just started. nodes returns its present witnesses.
func NewHearing(replica Replica, nodes func() []Node) *Hearing {
	return &Hearing{
		replica: replica, nodes: nodes,
		claims: map[string]Point{}, waived: map[string]bool{}, passedOver: map[string]bool{},
	}
}

// Follow begins the hearing anew whenever the voters' processes change, and ends it once most voters are trusted. It
// reports whether the witnesses are to be asked now.
func (h *Hearing) Follow(now time.Time) (isAsking bool) {
	trust, hasLeader := h.replica.Trust(), h.replica.Leader() != ""
	if hasLeader || h.hadLeaderAt.IsZero() {
		h.hadLeaderAt = now
	}
	switch {
	case !trust.TooFewTrusted:
		h.begin(0)
	case !hasLeader && trust.Incarnations != 0:
		if h.ticket == 0 {
			h.beganAt = now
		}
		h.isEarly = now.Sub(h.beganAt) < lateAnswerWait
		h.begin(trust.Incarnations)
		return true
	}
	return false
}

func (h *Hearing) begin(ticket uint64) {
	if ticket == h.ticket {
		return
	}
	if ticket == 0 {
		for _, n := range h.nodes() {
			if _, hasAnswered := h.claims[n.Name]; !hasAnswered {
				h.passedOver[n.Name] = true
			}
		}
	}
	h.ticket = ticket
	clear(h.claims)
	clear(h.waived)
}

// Ticket returns what a question must carry now. It is 0 if no election needs witnesses.
func (h *Hearing) Ticket() uint64 { return h.ticket }

// Answer notes how far a witness says that the history goes, if it echoes the ticket. It reports whether that is the
// witness's first such answer.
func (h *Hearing) Answer(name string, ticket uint64, claim Point) (isFirst bool) {
	if ticket == 0 || ticket != h.ticket {
		return false
	}
	before, hasAnswered := h.claims[name]
	h.claims[name] = before.Max(claim)
	return !hasAnswered
}

// Believe notes that the history has reached a point. No log that ends before it is elected, whatever is waived.
func (h *Hearing) Believe(name string, known Point) {
	if h.known.Before(known) {
		h.known, h.knownBy = known, name
	}
}

// Known returns the furthest point that is believed, and on whose word.
func (h *Hearing) Known() (known Point, by string) { return h.known, h.knownBy }

// Waive lets the election that is under way do without a witness.
func (h *Hearing) Waive(name string) {
	if h.ticket != 0 {
		h.waived[name] = true
	}
}

// Cleared returns the witnesses that are waived, or have answered that the history ends by a point.
func (h *Hearing) Cleared(end Point) []string {
	names := slices.Collect(maps.Keys(h.waived))
	for name, claim := range h.claims {
		if !end.Before(claim) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// WasPassedOver reports whether an election has done without a witness, which has not been checked since.
func (h *Hearing) WasPassedOver(name string) bool { return h.passedOver[name] }

// NoteChecked says that a witness has been found to know nothing that the elected log lacks.
func (h *Hearing) NoteChecked(name string) { delete(h.passedOver, name) }

// A Verdict is what the witnesses say of one log.
type Verdict struct {
	// Witnesses is for raftlog.Advice, whose LogInDoubt must also be set unless the Verdict Agrees.
	Witnesses []voting.Witness
	// Objector is a witness that is believed, and knows more than the log, or "".
	Objector string
	// Awaited names the witnesses that have not agreed, unless one objects or the election can do without them. Needed is how
	// many more voices must agree, or 0 if all must.
	Awaited []string
	Needed  int
}

// Agrees reports whether the witnesses let the log be elected.
func (v *Verdict) Agrees() bool { return v.Objector == "" && len(v.Awaited) == 0 }

// Judge weighs the answers against a log that ends at a point.
//
// isNew says that all voters are empty, as in a new network. They have no anchors to show that they are intact, and most
// voices stand in for the rest all the same.
func (h *Hearing) Judge(end Point, isNew bool) (v Verdict) {
	nodes := h.nodes()
	for _, n := range nodes {
		claim, hasAnswered := h.claims[n.Name]
		v.Witnesses = append(v.Witnesses, voting.Witness{
			Kind: n.Kind, Voice: genesis.ChainNameOfNode(n.Name), Place: n.Place,
			HasAnswered: hasAnswered || h.waived[n.Name], KnowsMore: end.Before(claim) && !h.waived[n.Name],
		})
	}
	if end.Before(h.known) {
		v.Witnesses = append(v.Witnesses, voting.Witness{Kind: voting.OwnNode, HasAnswered: true, KnowsMore: true})
		v.Objector = h.knownBy
		return v
	}
	lacking, isIntact := voting.VoicesLacking(v.Witnesses), h.replica.Trust().HasIntactMajority
	mayFound := isNew && voting.VoicesLackingToFound(v.Witnesses) == 0
	for i, n := range nodes {
		w := &v.Witnesses[i]
		switch hasVoice := n.Kind != voting.OwnNode; {
		case w.HasAnswered && !w.KnowsMore:
		case h.isEarly && !w.HasAnswered && !h.isLostVoter(n.Name):
			v.Awaited = append(v.Awaited, n.Name)
		case mayFound && hasVoice:
			w.HasAnswered, w.KnowsMore = true, false
		case !isIntact || (hasVoice && lacking > 0):
			v.Awaited = append(v.Awaited, n.Name)
		}
	}
	if isIntact {
		v.Needed = lacking
	}
	return v
}

// isLostVoter reports whether this replica has run all along, and has missed a voter for longer than lateAnswerWait already.
func (h *Hearing) isLostVoter(name string) bool {
	isLost := func(v raftlog.Voter) bool { return v.Name == name && !v.IsHeard }
	return h.replica.Trust().IsTrusted && slices.ContainsFunc(h.replica.Voters(), isLost)
}
