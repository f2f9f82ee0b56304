// Package pagestore keeps the cashbook on the disk of a member or of a chain's node, so that no disk holds a payout without
// the ledger that made it. A member gets the pages from its own rules. A chain's node, and a member that has missed some,
// fetch them from the members, beside the status, so that finality never waits for them. See journal/pages.md.
//
// Invariants:
//   - A Store holds a snapshot and the pages after it, with no gap. It removes a page only once a later snapshot is durable.
//   - A page counts only once it is fsynced, and only until it is found damaged.
//   - A Mark is booked only while the Store holds the Mark's page, or a later one.
//
// store.go says what may be written beside the pages, keep.go writes and checks them, and transfer.go passes them on.
// files.go has their files, signatures.go has more members sign them, and runs.go puts those of many stopped disks together.
package pagestore

import (
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/page"
	"github.com/keelhaul/keelhaul/internal/core/payments"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
)

const (
	// A snapshot is due once the pages after the last one take more than it, and than leastRunBytes. So snapshots at most
	// double what is written, and a disk holds at most about three times the cashbook.
	leastRunBytes = 1 << 20
	// fileBytes is what a page's file takes beside its content.
	fileBytes = 4 << 10
	// maxOffered bounds the pages that wait to be written. A member fetches those that did not fit.
	maxOffered = 16
	// problemAfter is far longer than it takes to fetch a page, or to replace a lost one by a snapshot.
	problemAfter = 30 * time.Second
)

// Config says where a Store keeps its pages, and where it gets them.
type Config struct {
	FS      disk.FS
	DataDir string
	Fetch   Fetch
	// Members returns those to fetch from.
	Members func() []string
	Logger  *slog.Logger
	// GathersSignatures is for a chain's node, which has no record to confirm its pages.
	GathersSignatures bool
}

// A Mark is what a node knows of the record after one settlement block.
type Mark struct {
	Height uint64
	// Page is the last page up to that block. It is zero before release 6.
	Page   page.ID
	Chains []page.Chain
	// From is the member that has told of the block, or empty.
	From string
}

// MarkOf returns the Mark of a status. Its payouts are those that the status lists as credited or due.
func MarkOf(status *protocol.SettlementStatus) Mark {
	m := Mark{Height: status.Height, Page: status.Page, Chains: make([]page.Chain, len(status.Chains))}
	if status.Release >= genesis.Release6 && status.Page == (page.ID{}) {
		return m // A successor's first snapshot comes with its first block, and has the payouts that it has inherited.
	}
	for i, c := range status.Chains {
		if m.Chains[i].Final = c.Final; c.Due != nil {
			m.Chains[i].Payouts = c.Due.Credited + uint64(len(c.Due.Payouts))
		}
	}
	return m
}

// A Store is one node's pages. Any goroutine may use it. It holds none until Run has read them.
type Store struct {
	Config
	offered chan *Signed
	wake    chan struct{}

	mu  sync.Mutex
	run []held // a snapshot, and the pages after it
	// booked is the last Mark whose page was held, and latest the last of all. next is the first after booked, so that
	// booked advances even if pages come faster than they are stored.
	booked, next, latest Mark
	// isLost is set while no member has had the page of latest.
	isLost bool
	// lackingSince is zero unless a page is missing. It is when booked last advanced, or when the lack began.
	lackingSince time.Time
	loans        map[page.ID]*loan
	changed      chan struct{} // closed and replaced when run or booked changes
}

type held struct {
	page.ID
	bytes int
}

// New returns a Store that does nothing before Run.
func New(c Config) *Store {
	return &Store{
		Config: c, offered: make(chan *Signed, maxOffered), wake: make(chan struct{}, 1),
		loans: map[page.ID]*loan{}, changed: make(chan struct{}),
	}
}

// Offer gives the Store a page that this node's rules have made. It does not block.
func (s *Store) Offer(p *Signed) {
	select {
	case s.offered <- p:
	default:
	}
}

// Note tells the Store how far the record goes. It does not block.
func (s *Store) Note(m Mark) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if m.Height < s.latest.Height {
		return
	}
	if s.latest = m; s.holds(s.next.Page) || s.next.Page == m.Page {
		s.next = m
	}
	if s.book(); !s.holds(m.Page) {
		s.wakeUp()
	}
}

func (s *Store) wakeUp() {
	select {
	case s.wake <- struct{}{}:
	default:
	}
}

// book advances booked, and wakes those who wait. The caller holds mu.
func (s *Store) book() {
	if s.holds(s.next.Page) {
		s.booked, s.next, s.lackingSince = s.next, s.latest, time.Time{}
	}
	if s.holds(s.latest.Page) {
		s.booked, s.isLost, s.lackingSince = s.latest, false, time.Time{}
	} else if s.lackingSince.IsZero() {
		s.lackingSince = time.Now()
	}
	close(s.changed)
	s.changed = make(chan struct{})
}

// last returns the last page that is held, or zero. The caller holds mu.
func (s *Store) last() page.ID {
	if len(s.run) == 0 {
		return page.ID{}
	}
	return s.run[len(s.run)-1].ID
}

func (s *Store) holds(id page.ID) bool { return s.last().Height >= id.Height }

// Last returns the last page that is durable, or zero.
func (s *Store) Last() page.ID {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.last()
}

// Booked returns how far the durable pages account for a chain. The disk may take its payouts up to that count, and its
// checkpoint up to that block.
func (s *Store) Booked(chain int) page.Chain {
	s.mu.Lock()
	defer s.mu.Unlock()
	if chain >= len(s.booked.Chains) || !s.holds(s.booked.Page) {
		return page.Chain{}
	}
	return s.booked.Chains[chain]
}

// CheckBlock returns an error if a block has a payout for which the durable pages do not account.
func (s *Store) CheckBlock(chain int, h *protocol.Header) error {
	paid := payments.Decode(h.Payments)
	if len(paid.Payouts) == 0 {
		return nil
	}
	if booked := s.Booked(chain); h.Number > booked.Final && paid.PayoutCount > booked.Payouts {
		return fmt.Errorf("block %d has payouts that this disk's cashbook lacks so far", h.Number)
	}
	return nil
}

// Problem tells the operator if a page has been missing for long, and is otherwise nil.
func (s *Store) Problem() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.lackingSince.IsZero() || time.Since(s.lackingSince) < problemAfter {
		return nil
	}
	return fmt.Errorf("it lacks the cashbook's page of block %d, so it takes no payout and no checkpoint; "+
		"check its disk, and its links to the members' peer ports", s.latest.Page.Height)
}

// Changed returns a channel that is closed when Booked may have changed.
func (s *Store) Changed() <-chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.changed
}

// NeedsSnapshot reports whether the record should yield a snapshot: because the pages after the last one outweigh it, or
// because no member has supplied one that is missing here.
func (s *Store) NeedsSnapshot() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.run) == 0 || !s.holds(s.latest.Page) {
		return s.isLost
	}
	bytes := 0
	for _, p := range s.run[1:] {
		bytes += p.bytes + fileBytes
	}
	return bytes > max(s.run[0].bytes, leastRunBytes)
}
