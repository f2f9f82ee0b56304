package verdictstore

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/manifest"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/recordstore"
	"github.com/keelhaul/keelhaul/internal/record/rules"
)

// memberRecords are the copies of the record in some members' data directories, opened read-only. Each copy may start
// and end at another block, so the offline commands use them all.
type memberRecords struct {
	copies []memberRecord // in the order of their first blocks
	// end is the last block that any copy is known to have held, even if it cannot be read now.
	end uint64
	// intactEnd is the last block of the longest copy that could be read to its end.
	intactEnd uint64
	// problems has an error for each copy that could be read only in part, or not at all.
	problems []error
}

// A memberRecord is the readable part of one member's copy of the record.
type memberRecord struct {
	*recordstore.Store
	dir         string
	first, last uint64
}

// openMemberRecords opens the copies in dataDirs. A directory without a record is no problem, since its member may be
// new.
func openMemberRecords(dataDirs []string) *memberRecords {
	m := new(memberRecords)
	for _, dir := range dataDirs {
		store, end, err := openMemberRecord(dir)
		if err != nil { // The member may have been pruning.
			if store != nil {
				store.Close()
			}
			store, end, err = openMemberRecord(dir)
		}
		if store != nil {
			first, last := store.Range()
			m.copies = append(m.copies, memberRecord{store, dir, first, last})
		}
		m.end = max(m.end, end)
		if err != nil {
			m.problems = append(m.problems, err)
		} else {
			m.intactEnd = max(m.intactEnd, end)
		}
	}
	slices.SortStableFunc(m.copies, func(a, b memberRecord) int { return cmp.Compare(a.first, b.first) })
	return m
}

// openMemberRecord opens the copy in dir, if there is one, and returns the last block that it is known to have held. If
// the copy is damaged, it returns both the part before the damage and an error.
func openMemberRecord(dir string) (store *recordstore.Store, end uint64, err error) {
	// A checkpoint is written only after its blocks. One that cannot be read says nothing about them.
	_ = disk.ReadFile(filepath.Join(dir, checkpointFile), func(r *bufio.Reader) error {
		encoded, err := io.ReadAll(r)
		end = rules.HeightOf(encoded)
		return err
	})
	end = max(end, markedEnd(dir))
	store, err = recordstore.Open(filepath.Join(dir, recordDir), disk.Options{ReadOnly: true})
	if errors.Is(err, disk.ErrNoRecord) && end == 0 {
		return nil, 0, nil
	}
	if err != nil {
		return nil, end, err
	}
	_, last := store.Range()
	if store.Damage() != nil || last < end {
		err = fmt.Errorf("the record in %s is damaged after block %d; restart that member, which repairs it", dir, last)
	}
	return store, max(end, last), err
}

func (m *memberRecords) close() {
	for _, c := range m.copies {
		c.Close()
	}
}

// start returns the first block from which the copies, taken together, have no gap.
func (m *memberRecords) start() (start uint64) {
	var reached uint64
	for _, c := range m.copies {
		if start == 0 || c.first > reached+1 {
			start = c.first
		}
		reached = max(reached, c.last)
	}
	return start
}

var errNoRecord = errors.New("found no settlement record")

// RequireRecords fails if one of the data directories has no copy of the record. It is for directories that the user
// has named, where a missing record means a wrong path and not a new member.
func RequireRecords(dataDirs []string) error {
	for _, dir := range dataDirs {
		if files, err := os.ReadDir(filepath.Join(dir, recordDir)); len(files) == 0 {
			missing := fmt.Errorf("%w in %s; name a settlement member's data directory", errNoRecord, dir)
			return errors.Join(missing, err)
		}
	}
	return nil
}

// RequireNetwork fails unless the records in the data directories are known to be of the network g.
func RequireNetwork(g *genesis.Genesis, dataDirs []string) error {
	for _, dir := range dataDirs {
		isMarked, err := checkNetworkMark(g, dir)
		claimed, matches := manifest.IsOfNetwork(disk.OS, dir, g.Hash())
		if claimed && !matches {
			err = errOtherNetwork(dir)
		}
		if err == nil && !isMarked && !claimed {
			err = checkFirstBlock(g, dir)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// checkFirstBlock fails unless the copy in dir, if there is one, starts from the genesis g. It is for a bare copy that
// has no mark of its network, because it is young or from an earlier version.
func checkFirstBlock(g *genesis.Genesis, dir string) error {
	store, _, _ := openMemberRecord(dir) // The command reports a copy's problems when it reads that copy.
	if store == nil {
		return nil
	}
	defer store.Close()
	if oldest, _ := store.Range(); oldest > 1 {
		return fmt.Errorf("the record in %s does not name its network; if it is of this one, create the empty file %s",
			dir, networkMark(g, dir))
	}
	if first, err := store.Block(1); err == nil && first.ParentHash != g.Hash() {
		return errOtherNetwork(dir)
	}
	return nil
}

func errOtherNetwork(dir string) error {
	return fmt.Errorf("%s holds the record of another network; name the data directories of this one", dir)
}

// checkLastBlocks fails if a copy ends with another block in the place of b. A replay reads nothing else of a copy that
// ends within its archive.
func (m *memberRecords) checkLastBlocks(b *record.Block) error {
	for _, c := range m.copies {
		if c.last != b.Number {
			continue
		}
		if stored, err := c.Block(c.last); err == nil && contradicts(stored, b) {
			return errOtherNetwork(c.dir)
		}
	}
	return nil
}

// checkOneHistory fails if two copies are of different histories. A copy's last block covers all its earlier ones.
func (m *memberRecords) checkOneHistory() error {
	for _, c := range m.copies {
		last, err := c.Block(c.last)
		if err != nil {
			continue
		}
		for _, other := range m.copies {
			if b, err := other.Block(max(c.last, other.first)); err == nil && contradicts(b, last) {
				return fmt.Errorf("%s and %s hold two different records; name only the directories of one with --data, "+
					"and see Disaster in docs/operating.md", c.dir, other.dir)
			}
		}
	}
	return nil
}

// checkFound fails if no copy could be opened.
func (m *memberRecords) checkFound() error {
	if len(m.copies) == 0 {
		return errors.Join(errNoRecord, errors.Join(m.problems...))
	}
	return nil
}

// checkEnd fails if the record may go on beyond the readable blocks. If an intact copy makes up for the others, it only
// warns of those.
func (m *memberRecords) checkEnd() error {
	if m.intactEnd < m.end || m.intactEnd == 0 {
		return errors.Join(m.problems...)
	}
	for _, problem := range m.problems {
		slog.Warn("another member's record was used", "reason", problem)
	}
	return nil
}
