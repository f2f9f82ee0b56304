package recovery

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/lru"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/archive"
	"github.com/keelhaul/keelhaul/internal/record/rules"
	"github.com/keelhaul/keelhaul/internal/record/verdictstore"
	"github.com/keelhaul/keelhaul/promise"
)

// cachedBlocks and cachedArchiveFiles bound the memory of a merge. The rules seldom look beyond the newest few blocks.
const cachedBlocks, cachedArchiveFiles = 64, 2

// errNeedsHole stops a merge before a block that cannot be judged without one that has not survived.
var errNeedsHole = errors.New("the rules need a block that is on no disk")

// A mergedRecord is the record that the sources give together, from one checkpoint on. It is its own rules.History.
type mergedRecord struct {
	*Survey
	state *rules.State
	// recent has the surviving blocks of the state's look-back, by number, and finalAt finds their rollup blocks.
	recent  map[uint64]*recentBlock
	finalAt map[rollupID]uint64
	// older has the blocks before the look-back that no store has, and that the merge has judged.
	older map[uint64]*recentBlock
	// unvouched describes the changes to the ledger that no two members have signed.
	unvouched []string

	blocks       lru.BasicLRU[uint64, *record.Block]
	archiveFiles lru.BasicLRU[string, []*record.Block]
}

type rollupID struct {
	chainID uint64
	number  promise.BlockNumber
}

// A recentBlock is what a merge keeps in memory of a block.
type recentBlock struct {
	hash     common.Hash
	span     record.Span // of its statements
	rollups  []rollupID
	verdicts *record.BlockVerdicts
	built    *record.Block // nil unless only a log has the block
}

func readJudged(c *verdictstore.Copy, number uint64) (*record.Block, *record.BlockVerdicts, error) {
	b, err := c.Block(number)
	if err != nil {
		return nil, nil, err
	}
	verdicts, _, err := c.BlockVerdicts(number)
	return b, verdicts, err
}

// stored returns a block with its verdicts from the first store on which both are intact, or mended, or nil.
func (s *Survey) stored(number uint64) (*record.Block, *record.BlockVerdicts) {
	for _, c := range s.records {
		if b, verdicts, err := readJudged(c, number); err == nil {
			return b, verdicts
		}
	}
	return s.mend(number)
}

func (s *Survey) recordDirs() (dirs []string) {
	for _, c := range s.records {
		dirs = append(dirs, c.Dir)
	}
	return dirs
}

// checkAgrees fails if a store has another block than the one that a source has.
func (s *Survey) checkAgrees(source string, number uint64, hash common.Hash) error {
	for _, c := range s.records {
		if own, isKnown := c.HashOf(number); isKnown && own != hash {
			return fmt.Errorf("%s and %s differ at block %d, so the record has forked; choose one history, leave out "+
				"the other's directories with --without, and add --successor", source, c.Dir, number)
		}
	}
	return nil
}

// bestLog returns the log of the present group that Raft would elect, or nil.
func (s *Survey) bestLog() (best *memberLog) {
	for i, l := range s.logs {
		if l.isCurrent && (best == nil || l.IsLaterThan(best.StoppedLog)) {
			best = &s.logs[i]
		}
	}
	return best
}

// checkpoints returns the states from which a merge can start, from the latest back to the genesis.
func (s *Survey) checkpoints() []*rules.State {
	starts := []*rules.State{rules.NewState(s.Network.Genesis)}
	for _, c := range s.records {
		if c.Saved != nil {
			starts = append(starts, c.Saved)
		}
	}
	slices.SortFunc(starts, func(a, b *rules.State) int { return cmp.Compare(b.Height, a.Height) })
	return starts
}

// merge returns the record that reaches furthest, and among those one without holes.
func (s *Survey) merge(ctx context.Context) (best *mergedRecord, err error) {
	for _, c := range s.records {
		first, last := c.Range()
		for number := first; number <= last; number++ {
			if hash, isKnown := c.HashOf(number); isKnown {
				if err := s.checkAgrees(c.Dir, number, hash); err != nil {
					return nil, err
				}
			}
		}
	}
	var bestStart *rules.State
	for _, start := range s.checkpoints() {
		m, err := s.mergeFrom(ctx, start, math.MaxUint64)
		if errors.Is(err, errNeedsHole) { // That has left the state half changed.
			m, err = s.mergeFrom(ctx, start, m.state.Height-1)
		}
		if err != nil {
			return nil, err
		}
		if best == nil || m.state.Height > best.state.Height || (m.state.Height == best.state.Height && m.holes() == 0) {
			best, bestStart = m, start
		}
		if best.holes() == 0 {
			break
		}
	}
	return best, s.checkCheckpoint(ctx, bestStart)
}

// maxRejudged bounds the blocks that are judged again to check a checkpoint. That takes minutes at full load.
const maxRejudged = 4096

// checkCheckpoint fails if any other disk's checkpoint, and the blocks since, give another state than start. No hash covers a
// checkpoint, so one member could otherwise write itself any balance, and second it in another directory. Older releases kept less in theirs.
func (s *Survey) checkCheckpoint(ctx context.Context, start *rules.State) error {
	own := slices.IndexFunc(s.records, func(c *verdictstore.Copy) bool { return c.Saved == start })
	if own < 0 {
		return nil
	}
	others := slices.DeleteFunc(slices.Clone(s.records), func(c *verdictstore.Copy) bool {
		return c.Saved == nil || c.Saved == start || c.Saved.Height > start.Height || c.Saved.Height+maxRejudged < start.Height ||
			c.Saved.Release() < genesis.Release6
	})
	slices.SortStableFunc(others, func(a, b *verdictstore.Copy) int { return cmp.Compare(b.Saved.Height, a.Saved.Height) })
	for _, other := range others {
		switch m, err := s.mergeFrom(ctx, other.Saved, start.Height); {
		case errors.Is(err, errNeedsHole) || (err == nil && m.state.Height < start.Height):
		case err != nil:
			return err
		case !bytes.Equal(m.state.Checkpoint(), start.Checkpoint()):
			return fmt.Errorf("%s and %s give different ledgers at block %d, so one has a false checkpoint; leave each out in turn "+
				"with --without, and keep the one that agrees with the other disks", s.records[own].Dir, other.Dir, start.Height)
		}
	}
	return nil
}

// mergeFrom judges the blocks that follow a checkpoint, as far as they go, but not beyond last.
func (s *Survey) mergeFrom(ctx context.Context, start *rules.State, last uint64) (*mergedRecord, error) {
	state, err := rules.Restore(s.Network.Genesis, start.Checkpoint())
	if err != nil {
		return nil, err
	}
	m := &mergedRecord{
		Survey: s, state: state, recent: map[uint64]*recentBlock{}, finalAt: map[rollupID]uint64{},
		older:        map[uint64]*recentBlock{},
		blocks:       lru.NewBasicLRU[uint64, *record.Block](cachedBlocks),
		archiveFiles: lru.NewBasicLRU[string, []*record.Block](cachedArchiveFiles),
	}
	for number := state.OldestNeeded(); number <= state.Height && ctx.Err() == nil; number++ {
		if b, verdicts := s.stored(number); b != nil {
			m.remember(b, verdicts)
		}
	}
	for state.Height < last && ctx.Err() == nil {
		b, isBuilt, err := m.next()
		if b == nil || err != nil {
			return m, err
		}
		verdicts, err := state.ApplyBlock(b, m)
		if err != nil {
			return m, err
		}
		if kept := m.remember(b, verdicts); isBuilt {
			kept.built = b
		}
		m.forget(state.OldestNeeded() - 1)
	}
	return m, ctx.Err()
}

// judgeArchived lets read find the blocks from first on that only archives have, and that lie before the checkpoint from
// which the merge began. An archive has no verdicts, so they are worked out from an earlier checkpoint.
func (m *mergedRecord) judgeArchived(ctx context.Context, first uint64) error {
	last := m.state.OldestNeeded() - 1
	for _, start := range m.checkpoints() {
		for last >= first && !m.isOnlyArchived(last) {
			last--
		}
		if last < first || start.Height >= last {
			continue
		}
		part, err := m.mergeFrom(ctx, start, last)
		if err != nil && !errors.Is(err, errNeedsHole) {
			return err
		}
		maps.Copy(m.older, part.older)
		maps.Copy(m.older, part.recent)
		if part.recent[last] != nil {
			last = start.Height
		}
	}
	return nil
}

// isOnlyArchived reports whether an archive has a block that read does not find.
func (m *mergedRecord) isOnlyArchived(number uint64) bool {
	holds := func(file archive.File) bool { return file.First <= number && number <= file.Last }
	if m.older[number] != nil || !slices.ContainsFunc(m.archives, holds) {
		return false
	}
	b, _ := m.stored(number)
	return b == nil
}

// next returns the block that follows the state, or nil. isBuilt says that it comes from a log.
func (m *mergedRecord) next() (b *record.Block, isBuilt bool, err error) {
	number := m.state.Height + 1
	if b = m.find(number, func(b *record.Block) bool { return b.ParentHash == m.state.Hash }); b != nil {
		return b, false, m.checkAgrees("an archive", number, b.Hash)
	}
	if log := m.bestLog(); log != nil {
		b, err = log.BlockAfter(m.state)
	}
	// The last entry of an old log may never have been committed.
	if b == nil || m.state.CheckNextBlock(b) != nil || m.checkAgrees("", number, b.Hash) != nil {
		return nil, false, err
	}
	for _, point := range m.anchors {
		if point.Height == number && point.Hash != b.Hash {
			return nil, false, nil
		}
	}
	// The open block may be ended only where the record ends.
	if number > m.bestLog().Height && m.highestSeen() >= number {
		return nil, false, nil
	}
	return b, true, nil
}

// highestSeen returns the last block that any source shows to have existed.
func (s *Survey) highestSeen() uint64 {
	highest := s.published
	for _, point := range s.anchors {
		highest = max(highest, point.Height)
	}
	for _, c := range s.records {
		_, last := c.Range()
		highest = max(highest, last)
	}
	return highest
}

// find returns a block with that number from a store or an archive, if it fits, or nil.
func (m *mergedRecord) find(number uint64, fits func(*record.Block) bool) *record.Block {
	for _, c := range m.records {
		if b, err := c.Block(number); err == nil && fits(b) {
			return b
		}
	}
	if b, _ := m.mend(number); b != nil && fits(b) {
		return b
	}
	for _, file := range m.archives {
		if number < file.First || number > file.Last {
			continue
		}
		blocks, isCached := m.archiveFiles.Get(file.Path)
		if !isCached {
			// A damaged file gives no blocks, and the plan then says that they are missing.
			blocks, _ = m.readArchiveFile(file)
			m.archiveFiles.Add(file.Path, blocks)
		}
		if i := number - file.First; i < uint64(len(blocks)) && fits(blocks[i]) {
			return blocks[i]
		}
	}
	return nil
}

func (m *mergedRecord) remember(b *record.Block, verdicts *record.BlockVerdicts) *recentBlock {
	kept := &recentBlock{hash: b.Hash, span: record.Span{First: b.First, Count: b.Count}, verdicts: verdicts}
	for _, r := range b.Rollups {
		id := rollupID{r.Header.ChainID, r.Header.Number}
		kept.rollups, m.finalAt[id] = append(kept.rollups, id), b.Number
	}
	m.recent[b.Number] = kept
	m.blocks.Add(b.Number, b)
	return kept
}

func (m *mergedRecord) forget(number uint64) {
	if old := m.recent[number]; old != nil {
		for _, id := range old.rollups {
			delete(m.finalAt, id)
		}
		delete(m.recent, number)
		if b, _ := m.stored(number); b == nil {
			m.older[number] = old
		}
	}
}

// holes returns how many blocks of the look-back have not survived.
func (m *mergedRecord) holes() int { return m.holesAt(m.state.Height) }

func (m *mergedRecord) holesAt(height uint64) int {
	return int(height+1-m.state.OldestNeededAt(height)) - len(m.recent)
}

// first returns the first block that read may find.
func (m *mergedRecord) first() uint64 {
	oldest := m.state.OldestNeeded()
	for number := range m.older {
		oldest = min(oldest, number)
	}
	for _, c := range m.records {
		if first, last := c.Range(); first <= last {
			oldest = min(oldest, first)
		}
	}
	return oldest
}

// firstUnpruned is first, but leaves out an old copy's blocks before a gap that every later copy has pruned. A member that had them
// would call that gap lost.
func (m *mergedRecord) firstUnpruned() uint64 {
	var highestFirst uint64
	for _, c := range m.records {
		if first, last := c.Range(); first <= min(last, m.state.Height) {
			highestFirst = max(highestFirst, first)
		}
	}
	floor := m.state.OldestNeeded()
	for _, c := range m.records {
		if first, last := c.Range(); first <= last && last >= highestFirst {
			floor = min(floor, first)
		}
	}
	for ; floor > 1; floor-- {
		if b, _, err := m.read(floor - 1); b == nil && err == nil {
			break
		}
	}
	return floor
}

// read returns a block with its verdicts, or nil if they have not survived.
func (m *mergedRecord) read(number uint64) (*record.Block, *record.BlockVerdicts, error) {
	kept := cmp.Or(m.recent[number], m.older[number])
	if kept == nil {
		b, verdicts := m.stored(number)
		return b, verdicts, nil
	}
	b, _ := m.blocks.Get(number)
	if b = cmp.Or(b, kept.built); b == nil {
		if b = m.find(number, func(b *record.Block) bool { return b.Hash == kept.hash }); b == nil {
			return nil, nil, fmt.Errorf("block %d can no longer be read; stop all nodes, and try again", number)
		}
		m.blocks.Add(number, b)
	}
	return b, kept.verdicts, nil
}

// hashOf returns the hash of a block of the record, if it is known.
func (m *mergedRecord) hashOf(number uint64) (hash common.Hash, isKnown bool) {
	if kept := cmp.Or(m.recent[number], m.older[number]); kept != nil {
		return kept.hash, true
	}
	for i := 0; i < len(m.records) && !isKnown; i++ {
		hash, isKnown = m.records[i].HashOf(number)
	}
	return hash, isKnown
}

// finalHeaders returns, by chain, the headers of the final blocks that the state and the blocks from first on show.
func (m *mergedRecord) finalHeaders(first uint64) (headers [][]protocol.Header, err error) {
	for i := range m.state.Chains {
		headers = append(headers, []protocol.Header{protocol.StartHeader(m.state.Rules(), i), m.state.Chains[i].Final.Header})
	}
	for number := first; number <= m.state.Height; number++ {
		b, _, err := m.read(number)
		if err != nil {
			return nil, err
		} else if b == nil {
			continue
		}
		for _, r := range b.Rollups {
			chain := m.state.Rules().ChainByID(r.Header.ChainID)
			headers[chain] = append(headers[chain], r.Header)
		}
	}
	return headers, nil
}

// errNotRecent is the error of a lookup that finds nothing, while the block after the look-back is being judged.
func (m *mergedRecord) errNotRecent() error {
	if m.holesAt(m.state.Height-1) > 0 {
		return errNeedsHole
	}
	return refusal.Pruned
}

// Statement implements rules.History.
func (m *mergedRecord) Statement(sequence promise.Sequence) (*promise.Promise, uint64, error) {
	for number, kept := range m.recent {
		if uint64(sequence-kept.span.First) < kept.span.Count {
			b, _, err := m.read(number)
			if err != nil {
				return nil, 0, err
			}
			return b.Statement(sequence), number, nil
		}
	}
	return nil, 0, m.errNotRecent()
}

// Position implements rules.History.
func (m *mergedRecord) Position(chainID uint64, block promise.BlockNumber, at promise.Position) (common.Hash, uint64, error) {
	id := rollupID{chainID, block}
	number, isRecent := m.finalAt[id]
	if !isRecent {
		return common.Hash{}, 0, m.errNotRecent()
	}
	b, _, err := m.read(number)
	if err != nil {
		return common.Hash{}, 0, err
	}
	return b.Rollups[slices.Index(m.recent[number].rollups, id)].At(at), number, nil
}

// Block implements rules.History.
func (m *mergedRecord) Block(number uint64) (*record.Block, error) {
	if m.recent[number] == nil {
		return nil, m.errNotRecent()
	}
	b, _, err := m.read(number)
	return b, err
}

// Forgotten implements rules.History. Only queries need it.
func (m *mergedRecord) Forgotten(common.Hash) (record.Verdict, bool) { return record.Verdict{}, false }
