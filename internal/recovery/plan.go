package recovery

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/chain/salvage"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/anchor"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog/storage"
	"github.com/keelhaul/keelhaul/internal/record/rules"
	"github.com/keelhaul/keelhaul/internal/settlement"
	"github.com/keelhaul/keelhaul/promise"
)

// Choices are what the operator decides, and the inputs that would make a plan differ from run to run.
type Choices struct {
	// Successor asks for a successor. Without it, a plan that needs one cannot be applied.
	Successor bool
	// LoseChainBlocks allows a plan that may undo final transactions to be applied.
	LoseChainBlocks bool
	// TrustPages and IgnorePages have the IDs of the doubted certificates whose pages count, and do not.
	TrustPages, IgnorePages []string
	// End, unless it is 0, is the operator's word that no later block was published. It stands in for lost anchors.
	End uint64
	// Fund is the most that a successor pays for claims of this network's receipts, and Stolen has the keys that call for
	// it. See setFund.
	Fund   *uint256.Int
	Stolen []common.Address
	// TrustReplacedKeys allows a plan without a Fund to be applied, although a key was replaced and not retired.
	TrustReplacedKeys bool
	// Operator, unless it is zero, becomes a successor's operator.
	Operator common.Address
	// ClaimFor is for how long a successor takes such claims. IsClaimForDefault says that the operator has named no time.
	ClaimFor          time.Duration
	IsClaimForDefault bool
	// InPlace says that the result is to replace the directories from which the nodes run.
	InPlace bool

	Now    time.Time
	Random io.Reader
}

// An Outcome is what a plan makes of a network.
type Outcome int

const (
	// Recovered means that the directories are those of an earlier recovery, and have not been started yet.
	Recovered Outcome = iota
	// NewGroup gives settlement a new Raft group under the same genesis.
	NewGroup
	// Successor makes a network with another genesis.
	Successor
)

// A Plan says how a network comes back. It reads from its Survey, which must stay open.
type Plan struct {
	Outcome Outcome
	// Obstacles says why the genesis cannot stay, and Losses what does not come back.
	Obstacles, Losses []string

	choices Choices
	record  *mergedRecord
	chains  []*salvage.Remains
	// carried has, by chain, the legs that a successor seals.
	carried map[int]salvage.OpenLegs
	// shared has, by chain, the last of the record's final blocks that a successor continues.
	shared []promise.BlockNumber
	// booked has each chain's last final block as of the cashbook, if that is later than the record. uncovered says which chains
	// have payouts that it lacks.
	booked    []protocol.Header
	uncovered map[int]bool
	// mayEndEarly is true unless the record provably has the last final block, and undoesFinality if a final transaction
	// may not come back.
	mayEndEarly, undoesFinality bool
	terms                       []string // what a successor does for the users of this network
	// trustsReplacedKey is true if, by default, no fund limits a key that was replaced and not retired.
	trustsReplacedKey bool

	// engines has, by node, the directories that a successor's engines get copies of.
	engines map[string]string
	// offset is that of settlement.Past.
	offset uint64

	next     *config.Network
	files    map[string][]byte // the files of next's configuration that are new, apart from network.toml
	founding *settlement.Founding
}

// Plan works out how the network comes back. It writes nothing.
func (s *Survey) Plan(ctx context.Context, choices Choices) (*Plan, error) {
	p, err := s.gather(ctx, choices)
	if err != nil {
		return nil, err
	}
	isRerun := choices.InPlace && s.isUnstarted()
	if len(p.Obstacles) == 0 && isRerun && (!choices.Successor || p.record.state.Height == 0) {
		return p, p.checkRerun()
	}
	p.checkEnd()
	if len(p.Obstacles) == 0 && !choices.Successor {
		err = p.planNewGroup(ctx)
	} else if err = p.planSuccessor(ctx); err == nil {
		err = p.addMissingNodes()
	}
	if err != nil {
		return nil, err
	}
	p.noteLostImports()
	return p, p.next.Topology.Validate(p.next.Genesis.Founding()) // A node does so when it starts.
}

// gather begins a plan with the record and the chains that the sources give, and with the obstacles that their gaps are.
func (s *Survey) gather(ctx context.Context, choices Choices) (p *Plan, err error) {
	if len(s.records) == 0 && len(s.archives) == 0 && len(s.chains) == 0 {
		return nil, errors.New("found no data of this network; name its data directories, backups and archives")
	}
	p = &Plan{choices: choices, next: &config.Network{Genesis: s.Network.Genesis, Topology: s.Network.Topology}}
	if err := binary.Read(choices.Random, binary.BigEndian, &p.offset); err != nil {
		return nil, err
	}
	if p.age() > settlement.MaxRecoveryAge {
		return nil, fmt.Errorf("this machine's clock shows the year %d; set it, and try again", choices.Now.Year())
	}
	if err := s.checkMembers(); err != nil {
		return nil, err
	}
	if p.record, err = s.merge(ctx); err != nil {
		return nil, err
	}
	if err := p.chooseCashbook(); err != nil {
		return nil, err
	}
	if err := p.adoptCashbook(); err != nil {
		return nil, err
	}
	if err := p.findChains(); err != nil {
		return nil, err
	}
	p.checkRecord()
	if len(p.Obstacles) == 0 {
		err = p.salvageChains(ctx, true)
	}
	return p, err
}

func (p *Plan) obstacle(format string, args ...any) {
	p.Obstacles = append(p.Obstacles, fmt.Sprintf(format, args...))
}

// doubtEnd notes an obstacle that means that more may have been final than the surviving record shows.
func (p *Plan) doubtEnd(format string, args ...any) {
	p.mayEndEarly = true
	p.obstacle(format, args...)
}

func (p *Plan) loss(format string, args ...any) {
	p.Losses = append(p.Losses, fmt.Sprintf(format, args...))
}

func (p *Plan) term(format string, args ...any) {
	p.terms = append(p.terms, fmt.Sprintf(format, args...))
}

// membersWith returns how many members have a complete log of the present group that meets a condition.
func (s *Survey) membersWith(condition func(memberLog) bool) int {
	members := map[string]bool{}
	for _, l := range s.logs {
		if l.isCurrent && l.IsComplete && condition(l) {
			members[l.member] = true
		}
	}
	return len(members)
}

func (s *Survey) memberCount() int { return len(s.Network.Names(config.Settlement)) }

// isUnstarted reports whether every member's log is as Apply wrote it in place. What Apply wrote elsewhere stays
// unchanged however long its copies serve, so it proves nothing.
func (s *Survey) isUnstarted() bool {
	if wasInPlace, _ := exists(s.FS, filepath.Join(s.Network.Dir, replacedTopology)); !wasInPlace {
		return false
	}
	isFounded := s.Network.SettlementGroup != 0 || s.Network.Genesis.Succession != nil
	isFresh := func(l memberLog) bool { return l.Last == storage.FoundingEntry() && l.Height >= s.highestSeen() }
	return isFounded && s.membersWith(isFresh) == s.memberCount()
}

// anchored returns the members whose present anchors are at hand.
func (s *Survey) anchored() []string { return anchor.Present(s.Network, s.stamps) }

// hasEveryEntry reports whether most members have a log that has not gone back. Each committed entry is then in the
// best of them.
func (p *Plan) hasEveryEntry() bool {
	s := p.record.Survey
	return 2*s.membersWith(func(l memberLog) bool {
		if slices.Contains(s.anchored(), l.member) {
			return l.Height >= s.anchors[l.member].Height
		}
		return p.choices.End > 0 && l.Height >= p.choices.End
	}) > s.memberCount() && s.bestLog().Height >= s.highestSeen()
}

// checkRecord notes each sign that the merged record lacks a block.
func (p *Plan) checkRecord() {
	m, g := p.record, p.rules()
	if highest := m.highestSeen(); highest > m.state.Height {
		p.doubtEnd("block %d was final, but the surviving record ends with block %d", highest, m.state.Height)
	}
	hash, isKnown := m.hashOf(m.seen.Block)
	if m.seen.Block > m.state.Height || (m.seen.Block > 0 && (isKnown || m.seen.IsLost) && hash != m.seen.Hash) {
		p.doubtEnd("%s has seen a final block %d that the surviving record lacks", config.SeenFile, m.seen.Block)
	}
	if m.hasSuccessor {
		p.undoesFinality = true
		p.obstacle("a successor has taken this network's place; if anything of it is left, recover with its configuration")
		p.loss("ALL of that successor: its final blocks, its payments and its receipts")
	}
	if holes := m.holes(); holes > 0 {
		p.obstacle("%d of the blocks %d to %d, which the rules need, are damaged everywhere", holes,
			m.state.OldestNeeded(), m.state.Height)
	}
	for _, member := range m.Network.Names(config.Settlement) {
		point := m.anchors[member]
		if hash, isKnown := m.hashOf(point.Height); point.Height > 0 && isKnown && hash != point.Hash {
			p.doubtEnd("%s has published another block %d", member, point.Height)
		}
	}
	for i, c := range m.state.SettlementStatus().Chains {
		knowsBetter := func(d *salvage.StoppedDisk) bool {
			final := &d.Saved.Final
			return final.Number > c.Final || (final.Number == c.Final && final.Hash(g) != c.FinalHash)
		}
		if slices.ContainsFunc(m.chains[g.Chains[i].Name], knowsBetter) {
			p.doubtEnd("%s has seen blocks become final that the surviving record lacks", g.Chains[i].Name)
		}
	}
}

// checkEnd notes if nothing proves that the record ends where it seems to. A member moves its anchor before it publishes
// a block, so all anchors together prove it, as do most logs.
func (p *Plan) checkEnd() {
	if height := p.record.state.Height; p.choices.End > max(height, p.record.highestSeen()) {
		p.doubtEnd("--end names block %d, but the surviving record ends with block %d", p.choices.End, height)
	}
	switch m := p.record; {
	case p.isEndProven():
	case len(m.anchored()) == m.memberCount():
		p.doubtEnd("the anchors have gone back too, so later blocks than %d may have been final", m.highestSeen())
	default:
		p.doubtEnd("only %d of %d members' anchors are at hand, and too few intact logs, so later blocks than %d may "+
			"have been final; if you are certain where the record ends, say so with --end", len(m.anchored()), m.memberCount(), m.highestSeen())
	}
}

func (p *Plan) isEndProven() bool {
	return p.record.hasEveryAnchor() || p.hasEveryEntry() || p.choices.End > 0
}

// hasEveryAnchor reports whether all members' anchors are at hand, and no source shows that they have gone back.
func (s *Survey) hasEveryAnchor() bool {
	var highest uint64
	for _, point := range s.anchors {
		highest = max(highest, point.Height)
	}
	return len(s.anchored()) == s.memberCount() && highest >= s.published
}

// salvageChains puts each chain together, up to its last final block or as far as it goes.
func (p *Plan) salvageChains(ctx context.Context, onlyFinal bool) error {
	err := p.salvageChainsBy(ctx, p.record.state.OldestNeeded(), onlyFinal)
	if err == nil && !onlyFinal {
		err = p.record.judgeArchived(ctx, p.lastIntact().OldestNeeded())
	}
	// A chain that ends before the look-back may end with blocks that never became final. Only the older record tells.
	isInDoubt := func(c *salvage.Remains) bool { return !c.FollowsRecord() }
	if err == nil && !onlyFinal && slices.ContainsFunc(p.chains, isInDoubt) {
		return p.salvageChainsBy(ctx, p.record.first(), onlyFinal)
	}
	return err
}

// lastIntact returns the latest known state in which no block had become final that the chains may have lost.
func (p *Plan) lastIntact() *rules.State {
	for _, state := range append([]*rules.State{p.record.state}, p.record.checkpoints()...) {
		isKept := true
		for i := range min(len(state.Chains), len(p.chains)) {
			isKept = isKept && (p.rules().Chains[i].HasLeft() || state.Chains[i].Final.Header.Number <= p.chains[i].LastProven())
		}
		if isKept {
			return state
		}
	}
	return rules.NewState(p.record.Network.Genesis)
}

// salvageChainsBy is salvageChains by what the settlement blocks from first on show as final.
func (p *Plan) salvageChainsBy(ctx context.Context, first uint64, onlyFinal bool) error {
	g := p.rules()
	headers, err := p.record.finalHeaders(first)
	if err != nil {
		return err
	}
	p.chains, p.uncovered = nil, map[int]bool{}
	for i, c := range p.record.state.SettlementStatus().Chains {
		salvage := salvage.Salvage{Genesis: g, Chain: i, Disks: p.record.chains[g.Chains[i].Name], Covers: p.covers(i)}
		salvage.NoteFinal(append(headers[i], p.lastFinal(i)))
		if g.Chains[i].HasLeft() {
			p.chains = append(p.chains, salvage.Ended(p.lastFinal(i)))
			continue
		}
		if onlyFinal {
			salvage.Limit = &c.Final
		}
		remains, err := salvage.Run()
		if err = errors.Join(err, ctx.Err()); err != nil {
			return fmt.Errorf("%s: %w", g.Chains[i].Name, err)
		}
		p.chains = append(p.chains, remains)
		if head := remains.Head().Number; onlyFinal && head < c.Final {
			p.obstacle("the final block %d of %s is on none of these disks", head+1, g.Chains[i].Name)
		}
	}
	return nil
}

func (p *Plan) age() time.Duration { return p.choices.Now.Sub(time.UnixMilli(p.next.Genesis.TimeMs)) }

// past collects what the remains know of eras and sequence numbers.
func (p *Plan) past() settlement.Past {
	past := settlement.Past{
		Sequence: max(p.record.state.Recorded, promise.Sequence(p.record.Network.SettlementGroup)),
		Age:      p.age(),
		Offset:   p.offset,
	}
	if run := p.record.cashbook; run != nil {
		past.Sequence = max(past.Sequence, run.Recorded)
	}
	// A group that has promised has made blocks, so a whole record ends later than any recovery that it has been through.
	if last, _, _ := p.record.read(p.record.state.Height); last != nil {
		recorded := time.UnixMilli(int64(last.TimeMs)).Sub(time.UnixMilli(p.next.Genesis.TimeMs))
		if recorded <= settlement.MaxRecoveryAge {
			past.Age = max(past.Age, recorded)
		}
	}
	for _, l := range p.record.logs {
		if l.Last.Index > 0 {
			past.Logs = append(past.Logs, l.StoppedLog)
		}
	}
	for _, c := range p.chains {
		basis, sequence := c.Witnessed()
		past.Basis, past.Sequence = past.Basis.Max(basis), max(past.Sequence, sequence)
	}
	return past
}

func (p *Plan) planNewGroup(ctx context.Context) error {
	if err := p.record.judgeArchived(ctx, p.record.first()); err != nil {
		return err
	}
	p.Outcome = NewGroup
	p.founding = &settlement.Founding{Genesis: p.next.Genesis, End: p.record.state, Voters: p.next.VotersOfOverride()}
	if p.hasEveryEntry() {
		p.founding.Past.Logs = []*settlement.StoppedLog{p.record.bestLog().StoppedLog}
	} else {
		p.founding.Past, p.founding.Overrides, p.founding.Paused = p.past(), true, p.paused()
		p.loss("the sequencers' log, as in an override, because most members' logs are gone: the last receipts may " +
			"need a claim")
	}
	p.noteUnsettledBlocks()
	// A group's number lies above the sequence number to which it jumps. So the next recovery jumps further, even if
	// nothing but network.toml is left of this group.
	floor := p.record.Network.SettlementGroup
	if p.founding.Overrides {
		_, sequence := p.founding.Past.Beyond(p.next.Genesis)
		floor = uint64(sequence)
	}
	var random uint32
	err := binary.Read(p.choices.Random, binary.BigEndian, &random)
	p.next.Refound(config.Settlement)
	p.next.SettlementGroup = floor + 1 + uint64(random)
	return err
}

// hasOwnDisk reports whether a chain's data directory is among the sources. If not, a new group leaves it alone, since
// it may know more than they do.
func (p *Plan) hasOwnDisk(index int) bool {
	return slices.ContainsFunc(p.record.chains[p.rules().Chains[index].Name], (*salvage.StoppedDisk).IsOwn)
}

// finalOf returns a chain's last block that the merged record shows as final.
func (p *Plan) finalOf(chain int) promise.BlockNumber {
	return p.record.state.Chains[chain].Final.Header.Number
}

// missingConsent returns the flags without which the plan may not be applied.
func (p *Plan) missingConsent() (flags []string) {
	if p.Outcome == Successor && !p.choices.Successor {
		flags = append(flags, "--successor")
	}
	if p.undoesFinality && !p.choices.LoseChainBlocks {
		flags = append(flags, "--lose-chain-blocks")
	}
	if p.trustsReplacedKey && !p.choices.TrustReplacedKeys {
		flags = append(flags, "--trust-replaced-keys")
	}
	return flags
}

// String describes the plan for the operator.
func (p *Plan) String() string {
	var text strings.Builder
	list := func(heading string, items []string) {
		if len(items) > 0 {
			fmt.Fprintf(&text, "\n%s\n  - %s\n", heading, strings.Join(items, "\n  - "))
		}
	}
	switch state := p.record.state; p.Outcome {
	case Recovered:
		return "These directories have been recovered already. Start the nodes.\n"
	case NewGroup:
		fmt.Fprintf(&text, "Plan: a new settlement group, under the same genesis.\n"+
			"The record is whole up to block %d, %s.\n", state.Height, state.Hash)
	case Successor:
		fmt.Fprintf(&text, "Plan: a successor network, with another genesis and new signing keys.\n"+
			"It inherits the record up to block %d, %s.\n", state.Height, state.Hash)
	}
	if last, _, _ := p.record.read(p.record.state.Height); last != nil {
		madeAt := time.UnixMilli(int64(last.TimeMs))
		fmt.Fprintf(&text, "That block is from %s, %s ago. If the network served after that, these disks and anchors are old ones.\n",
			madeAt.UTC().Format(time.RFC3339), p.choices.Now.Sub(madeAt).Round(time.Second))
	}
	list("Nothing of this network was found in:", p.record.fruitless)
	list("Left out, since they belong to another network, which may be a successor of this one:", p.record.foreign)
	list("Left out, since their manifest-*.owner is lost or unreadable. Restore it from a copy of the same node to have them used:", p.record.unclaimed)
	list("Their orders do not count, since they lack this configuration's keys/operator.key and operator.authority.key:", p.record.strangers)
	list("The genesis cannot stay, unless you find more disks, backups, archives or anchors:", p.Obstacles)
	list("No two members vouch for these changes to the ledger; if you doubt a disk, leave it out with --without:", p.record.unvouched)
	list("What will be lost:", p.Losses)
	if len(p.Losses) == 0 {
		text.WriteString("\nNo block, balance or verdict will be lost.\n")
	}
	list("What the successor does:", p.terms)
	if flags := p.missingConsent(); len(flags) > 0 {
		fmt.Fprintf(&text, "\nTo accept this, run keelhaul recover apply with %s.\n", strings.Join(flags, " and "))
	}
	return text.String()
}
