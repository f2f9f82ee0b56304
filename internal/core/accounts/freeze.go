package accounts

import "github.com/ethereum/go-ethereum/common"

// An overwritten is the state that an account had before a transfer.
type overwritten struct {
	owner owner
	row   uint32
	state state
}

// Freeze lets another goroutine be the writer until Thaw, which may make only transfers. Meanwhile the caller may use Get
// and Has, which give the accounts as they were at the Freeze. Both then take about a microsecond.
func (s *Set) Freeze() { s.directory.isFrozen = true }

// Thaw shows the transfers since Freeze. The other goroutine must have finished.
func (s *Set) Thaw() {
	s.directory.isFrozen, s.directory.overwritten = false, s.directory.overwritten[:0]
}

// Peek is a Get that ignores Freeze. Any goroutine may call it, but only while none changes the table or its Set.
func (t *Table) Peek(address *common.Address) Account { return t.account(address, t.stateOf(address)) }

// shownState returns the state that Get shows.
func (t *Table) shownState(address *common.Address) state {
	d := t.directory
	if !d.isFrozen {
		return t.stateOf(address)
	}
	t.lock()
	defer t.unlock()
	row, found := d.find(address)
	if !found {
		return state{}
	}
	for i := range d.overwritten {
		if old := &d.overwritten[i]; old.row == row && old.owner == t.owner {
			return old.state
		}
	}
	return t.get(row)
}
