package verdictstore

import (
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/recordstore"
	"github.com/keelhaul/keelhaul/internal/record/rules"
)

// A Replay judges a stored record afresh, and changes nothing in it.
type Replay struct {
	Genesis *genesis.Genesis
	// DataDirs are data directories of settlement members. A member stores a block before it sends that block to an
	// oracle, so the longest of the members' records has every block that an oracle has seen.
	DataDirs []string
	// Archive is the directory of an archive to start from, or empty.
	Archive string
	// To is the block to stop at, if the record reaches it.
	To uint64
}

// Run returns the state at the end, and the block that the replay started from. That block is 0, unless the record is
// pruned and there is no archive.
func (r Replay) Run(ctx context.Context) (state *rules.State, from uint64, err error) {
	records := openMemberRecords(r.DataDirs)
	defer records.close()
	if err := records.checkOneHistory(); err != nil {
		return nil, 0, err
	}
	if r.Archive != "" {
		state, err = r.fromArchive(ctx, records)
	} else {
		state, from, err = r.fromMembers(ctx, records)
	}
	if err == nil && state.Height < r.To {
		err = records.checkEnd()
	}
	return state, from, err
}

// fromMembers replays the members' copies, from the earliest state from which they lead to the end.
func (r Replay) fromMembers(ctx context.Context, records *memberRecords) (state *rules.State, from uint64, err error) {
	problems := []error{records.checkFound()}
	for _, start := range records.copies {
		state, err := r.firstStateOf(start)
		if err != nil {
			problems = append(problems, fmt.Errorf("%s: %w", start.dir, err))
			continue
		}
		from := state.Height
		for _, c := range records.copies {
			if c.first > state.OldestNeeded() {
				break
			}
			if err := reapply(ctx, state, c.Store, min(c.last, r.To), func(*record.Block) {}); err != nil {
				return nil, 0, fmt.Errorf("%s: %w", c.dir, err)
			}
		}
		if state.Height >= min(records.end, r.To) {
			return state, from, nil
		}
		problems = append(problems, fmt.Errorf("the record from %s breaks off at block %d", start.dir, state.Height))
	}
	return nil, 0, errors.Join(append(problems, records.problems...)...)
}

// firstStateOf returns the earliest state to which a copy's blocks can be applied.
func (r Replay) firstStateOf(c memberRecord) (*rules.State, error) {
	if c.first == 1 {
		return rules.NewState(r.Genesis), nil
	}
	state, err := readCheckpoint(r.Genesis, c.dir)
	if err == nil {
		state, err = startingState(r.Genesis, state, c.Store)
	}
	if err == nil && state.Height > r.To {
		err = fmt.Errorf("the history before block %d is pruned; replay it from an archive", state.Height)
	}
	return state, err
}

var errReachedTarget = errors.New("the last block has been reached")

// fromArchive applies the archive's blocks, and then the members' later blocks, if there are any. The rules need the
// blocks of the look-back, which fromArchive keeps in a temporary store.
func (r Replay) fromArchive(ctx context.Context, records *memberRecords) (*rules.State, error) {
	files, err := listArchive(r.Archive)
	if err != nil {
		return nil, err
	}
	if len(files) == 0 {
		return nil, fmt.Errorf("%s has no archive files; name the directory that keelhaul archive wrote", r.Archive)
	}
	dir, err := os.MkdirTemp("", "keelhaul-replay-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(dir)
	recent, err := recordstore.Open(dir, disk.Options{})
	if err != nil {
		return nil, err
	}
	defer recent.Close()

	state := rules.NewState(r.Genesis)
	apply := func(b *record.Block) error {
		if state.Height == r.To {
			return errReachedTarget
		}
		verdicts, err := state.ApplyBlock(b, recent)
		if err != nil {
			return err
		}
		if err := records.checkLastBlocks(b); err != nil {
			return err
		}
		return errors.Join(recent.Append(b, verdicts), recent.Prune(state.OldestNeeded(), 0, 0), ctx.Err())
	}
	for i := 0; err == nil && i < len(files) && state.Height < r.To; i++ {
		if files[i].First != state.Height+1 {
			return nil, fmt.Errorf("%s starts with block %d, but block %d is next; restore the missing file",
				files[i].Path, files[i].First, state.Height+1)
		}
		err = files[i].read(apply)
	}
	for i := 0; err == nil && i < len(records.copies); i++ {
		err = applyRest(state, records.copies[i].Store, r.To, apply)
	}
	if errors.Is(err, errReachedTarget) {
		err = nil
	}
	return state, err
}

// applyRest calls apply with the blocks of rest that follow the state, up to block to.
func applyRest(state *rules.State, rest *recordstore.Store, to uint64, apply func(*record.Block) error) error {
	_, last := rest.Range()
	for state.Height < min(last, to) {
		b, err := rest.Block(state.Height + 1)
		if err == nil {
			err = apply(b)
		}
		if err != nil {
			return fmt.Errorf("go on from the archive, which ends with block %d: %w", state.Height, err)
		}
	}
	return nil
}
