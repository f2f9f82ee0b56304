package settlement

import (
	"cmp"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog/voting"
	"github.com/keelhaul/keelhaul/internal/platform/witness"
)

// The members' witnesses are the sequencers, the chains and the oracles. Each says how far it has seen the record, and
// package witness weighs that. The chains and the oracles have the voices. A chain proves its answer with a
// protocol.Attestation.

// askInterval is how often restarted members ask their witnesses.
const askInterval = 50 * time.Millisecond

// An errSilent says for which witnesses an election waits.
type errSilent witness.Verdict

func (e errSilent) Error() string {
	return fmt.Sprintf("most members have restarted, and must learn from other nodes how far the record went; %s; "+
		"without the operator's key, restart one member with --waive %s", (*witness.Verdict)(&e).Remedy(), strings.Join(e.Awaited, ","))
}

func errBehind(by string, reach uint64) error {
	return fmt.Errorf("the best log ends with block %d, but later ones are known to %s, so disks were rolled back "+
		"or have lost data; %s", reach, by, recoverAdvice)
}

func errOtherRecord(by string) error {
	return fmt.Errorf("%s knows blocks that this record lacks, so two different records exist; %s", by, recoverAdvice)
}

// A blockIndex is what witnesses reads of the member's record.
type blockIndex interface {
	HashOf(height uint64) (hash common.Hash, isKnown bool)
}

// witnesses is what the other roles have told a member.
type witnesses struct {
	*witness.Hearing
	topology  *config.Topology        // the newest
	rules     func() *genesis.Genesis // with the record's list of chains
	isGenuine func(*protocol.Attestation) bool
	blocks    blockIndex

	askedAt time.Time
	// waivedAtStart has the nodes of --waive, until the member first has a leader. It outlasts the restarts of its peers.
	waivedAtStart []string
	// unchecked holds, by node, the oldest report that the record has not been found to fit.
	unchecked map[string]*protocol.Seen
	// stopped names a node that is proven to know a block that is not this record's, and contradiction says how. They are
	// never cleared.
	stopped       *witness.Stop
	contradiction error
}

func newWitnesses(
	log witness.Replica, topology *config.Topology, rules func() *genesis.Genesis,
	isGenuine func(*protocol.Attestation) bool, blocks blockIndex,
) *witnesses {
	w := &witnesses{topology: topology, rules: rules, isGenuine: isGenuine, blocks: blocks, unchecked: map[string]*protocol.Seen{}}
	w.stopped = new(witness.Stop)
	w.Hearing = witness.NewHearing(log, w.nodes)
	return w
}

func (w *witnesses) nodes() []witness.Node {
	nodes := slices.Concat(
		witness.Nodes(voting.OwnNode, w.topology.Names(config.Sequencer)...),
		witness.Nodes(voting.Oracle, w.topology.Names(config.Oracle)...),
	)
	for _, chain := range w.chains() {
		nodes = append(nodes, witness.Nodes(voting.ChainNode, w.topology.WitnessesOfChain(chain)...)...)
	}
	return witness.Place(nodes, w.topology)
}

// chains returns the record's running chains, and those of the topology whose addition the record may have lost.
func (w *witnesses) chains() (names []string) {
	g := w.rules()
	for _, c := range g.Running {
		names = append(names, c.Name)
	}
	isRecorded := func(name string) bool { return g.ChainByName(name) >= 0 }
	return append(names, slices.DeleteFunc(w.topology.ChainNames(), isRecorded)...)
}

func (w *witnesses) isOperators(name string) bool {
	n, _ := w.topology.Node(name)
	return n.Role == config.Sequencer || n.Role == config.Oracle
}

// ask sends the ticket to the witnesses that take messages, if that is due.
func (w *witnesses) ask(now time.Time, net protocol.Sender) {
	if now.Sub(w.askedAt) < askInterval {
		return
	}
	w.askedAt = now
	for _, n := range w.nodes() {
		if n.Kind != voting.Oracle {
			net.Send(n.Name, &protocol.WantSeen{Ticket: w.Ticket()})
		}
	}
}

// hear notes a node's report, and returns whether it is that node's first answer in this election.
func (w *witnesses) hear(name string, seen protocol.Seen) (isFirst bool) {
	if w.isOperators(name) {
		w.Believe(name, witness.Block(seen.Height))
	} else if a := seen.Attestation; a != nil { // A chain saves each before it acts on the block, so any later one is made up.
		seen.Height, seen.Hash = a.Height, a.Hash
	}
	if old := w.unchecked[name]; old == nil || w.Ticket() != 0 {
		w.unchecked[name] = &seen
	}
	return w.Answer(name, seen.Ticket, witness.Block(seen.Height))
}

// hearPeer notes what another member has heard of the witnesses.
func (w *witnesses) hearPeer(report *protocol.DiskReport, ticket uint64) {
	w.Believe(report.Witnessed.By, witness.Block(report.Witnessed.Height))
	if ticket == w.Ticket() {
		for _, name := range report.Cleared {
			w.Waive(name) // The report itself objects to a log that lacks what they have seen.
		}
	}
}

// cleared returns the witnesses that this member does without, or has heard name no later block than the given one.
func (w *witnesses) cleared(height uint64) []string {
	for _, name := range w.waivedAtStart {
		w.Waive(name)
	}
	return w.Cleared(witness.Block(height))
}

// furthest returns the highest block that is believed.
func (w *witnesses) furthest() protocol.Witnessed {
	known, by := w.Known()
	return protocol.Witnessed{Height: known.Index, By: by}
}

// waiveAtStart takes the nodes of --waive.
func (w *witnesses) waiveAtStart(names []string) error {
	for _, name := range names {
		if _, isListed := w.topology.Node(name); !isListed && !slices.Contains(w.chains(), name) {
			return fmt.Errorf("--waive names %q, which is no chain, and no node in network.toml", name)
		}
	}
	w.waivedAtStart = names
	return nil
}

// isBelieved reports whether a report can stop the member. Outside an election, the bare word of the operator's nodes does
// so only if the last election has passed them over. Otherwise one faulty oracle could stop a running network.
func (w *witnesses) isBelieved(name string, seen *protocol.Seen) bool {
	if w.isOperators(name) {
		return w.Ticket() != 0 || w.WasPassedOver(name)
	}
	return seen.Attestation != nil && w.isGenuine(seen.Attestation)
}

// compare checks the reports against a record that ends with the given block, and returns those that go beyond it. In an
// election it believes the chains that can prove such a block.
func (w *witnesses) compare(height uint64) (beyond map[string]*protocol.Seen) {
	for _, name := range slices.Sorted(maps.Keys(w.unchecked)) {
		seen := w.unchecked[name]
		hash, isKnown := w.blocks.HashOf(seen.Height)
		switch {
		case isKnown && seen.Hash != (common.Hash{}) && seen.Hash != hash && w.isBelieved(name, seen):
			w.contradict(name, errOtherRecord(name))
		case seen.Height <= height:
			w.NoteChecked(name)
			delete(w.unchecked, name)
		case w.Ticket() != 0 && seen.Height > w.furthest().Height && w.isBelieved(name, seen):
			w.Believe(name, witness.Block(seen.Height))
		}
	}
	return maps.Clone(w.unchecked)
}

// contradict stops the member.
func (w *witnesses) contradict(objector string, how error) {
	w.stopped.Set(objector)
	w.contradiction = how
}

// keepStopIn makes a contradiction outlast the process.
func (w *witnesses) keepStopIn(dataDir string, logger *slog.Logger) (err error) {
	if w.stopped, err = witness.OpenStop(dataDir, logger); err == nil && w.stopped.IsSet {
		w.contradiction = errOtherRecord(cmp.Or(w.stopped.Objector, "a witness"))
	}
	return err
}

// checkEnd is given some reports, and a block that the record had not passed when they had all come.
func (w *witnesses) checkEnd(reports map[string]*protocol.Seen, end uint64) {
	for _, name := range slices.Sorted(maps.Keys(reports)) {
		if seen := reports[name]; seen.Height > end && w.isBelieved(name, seen) {
			w.contradict(name, errBehind(name, end))
		} else if seen.Height > end && w.unchecked[name] == seen {
			delete(w.unchecked, name)
		}
	}
}

// judge says whether a log that ends with the given block may be elected. The error is nil if the witnesses agree.
func (w *witnesses) judge(reach uint64, isNew bool) (witness.Verdict, error) {
	verdict := w.Judge(witness.Block(reach), isNew)
	if verdict.Objector != "" {
		return verdict, errBehind(verdict.Objector, reach)
	} else if !verdict.Agrees() {
		return verdict, errSilent(verdict)
	}
	return verdict, nil
}
