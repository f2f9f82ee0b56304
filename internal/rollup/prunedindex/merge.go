package prunedindex

import "slices"

// A lookup reads every table, so their number is bounded. A quiet chain, and each gap that has been filled, leave small ones. Those
// are merged before any is dropped, so that only the bound on bytes moves the horizon.

func maxTables(maxBytes int64) int { return int(max(minTables, maxBytes/bytesPerTable)) }

// fullEntries returns the size at which a table takes no more blocks.
func (x *Index) fullEntries() int { return int(min(x.maxBytes/fullTables/entryBytes, maxTableEntries)) }

// mergeIfCrowded makes room for one more table. It writes every table anew, since the log can free only its oldest records. The
// caller holds changing.
func (x *Index) mergeIfCrowded() error {
	v, most := x.view.Load(), maxTables(x.maxBytes)
	if len(v.tables) < most {
		return nil
	}
	groups := v.groups(x.fullEntries())
	if len(groups) > most*3/4 { // Most are apart, so the next table would need the same again.
		return nil
	}
	for _, group := range groups {
		merged, err := x.readGroup(group)
		if err == nil && merged != nil {
			err = x.store(merged)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// groups returns the intact tables in runs without a gap, each of which fits into one table.
func (v *view) groups(fullEntries int) (groups [][]*storedTable) {
	var last *storedTable
	var entries int
	for _, t := range v.tables {
		if t.isDamaged.Load() || t.isEmpty() {
			continue
		}
		if last == nil || last.End != t.First || entries+t.entries > fullEntries {
			groups, entries = append(groups, nil), 0
		}
		groups[len(groups)-1], last, entries = append(groups[len(groups)-1], t), t, entries+t.entries
	}
	return groups
}

// readGroup returns one table for a run, or nil if a part of that is damaged.
func (x *Index) readGroup(group []*storedTable) (*table, error) {
	merged := &table{Span: Span{group[0].First, group[len(group)-1].End}}
	err := x.readTables(&view{tables: group}, []Span{merged.Span}, func(t *table) error {
		merged.entries = append(merged.entries, t.entries...)
		return nil
	})
	if slices.ContainsFunc(group, func(t *storedTable) bool { return t.isDamaged.Load() }) {
		return nil, err
	}
	return merged, err
}
