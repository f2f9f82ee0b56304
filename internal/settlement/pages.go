package settlement

import (
	"io"
	"math"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/node"
	"github.com/keelhaul/keelhaul/internal/platform/transport"
	"github.com/keelhaul/keelhaul/internal/record/rules"
	"github.com/keelhaul/keelhaul/internal/record/verdictstore"
	"github.com/keelhaul/keelhaul/internal/rollup/pagestore"
)

// snapshotPause is how many blocks the leader waits for a snapshot that it has asked for, before it asks again.
const snapshotPause = 10

// openPages returns a member's pages of the cashbook, and lets the chains and the other members fetch them.
func openPages(n *node.Node, a *attestor) *pagestore.Store {
	pages := pagestore.New(pagestore.Config{
		FS: disk.OS, DataDir: n.DataDir, Fetch: n.Transport.Fetch, Logger: n.Logger,
		Members: func() []string { return otherMembers(n) },
	})
	n.Transport.Offer(protocol.CashbookPages, func(asker config.Node, argument []byte, w io.Writer) error {
		if asker.Role != config.Settlement && asker.Role != config.ChainRole {
			return transport.ErrForbidden
		}
		return pages.Serve(argument, w, a.sign)
	})
	return pages
}

// A pageFeeder tells a member's pages of its record. It runs on the goroutine that writes the record.
type pageFeeder struct {
	record   *verdictstore.Store
	pages    *pagestore.Store
	attestor *attestor
	noted    *verdictstore.Head
}

// feed passes on the record's Head, and the page that its block has yielded, if the Head is new.
func (f *pageFeeder) feed() error {
	head := f.record.Head()
	if head == f.noted {
		return nil
	}
	f.noted = head
	var encoded []byte
	_ = f.record.WithState(func(state *rules.State) error { // A record that is being repaired has no page to give.
		encoded = state.Page()
		return nil
	})
	if encoded != nil {
		p, err := pagestore.NewSigned(f.attestor.attestAnew(head.SettlementStatus), encoded)
		if err != nil {
			return err
		}
		f.pages.Offer(p)
	}
	mark := pagestore.MarkOf(head.SettlementStatus)
	for i := range mark.Chains {
		// No later payout can go to a closed chain, and it may have sealed some that the record has returned since.
		if !head.Rules.Chains[i].IsOpen() {
			mark.Chains[i].Payouts = math.MaxUint64
		}
	}
	f.pages.Note(mark)
	return nil
}

// asksForSnapshot reports whether the open block should have a record.Snapshot, and if so notes that it does.
func (m *Member) asksForSnapshot() bool {
	if m.needsSnapshot == nil || m.height < m.nextSnapshot || !m.needsSnapshot() {
		return false
	}
	m.nextSnapshot = m.height + snapshotPause
	return true
}
