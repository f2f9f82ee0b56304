package pagestore

import (
	"bufio"
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/page"
	"github.com/keelhaul/keelhaul/internal/core/protobuf"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

const (
	// serveWait is how long a member waits for a page that it is asked for. A status may tell of one that is being written.
	serveWait = 250 * time.Millisecond
	// A member has leastPatience to begin its answer, since a payout is due two seconds after its page. That doubles after
	// each round in vain, for a slow link, up to mostPatience.
	leastPatience = 750 * time.Millisecond
	mostPatience  = 6 * time.Second
)

// A Fetch is transport.Transport.Fetch.
type Fetch = func(ctx context.Context, from, name string, argument []byte, read func(*bufio.Reader) error) error

// Serve serves the transfer protocol.CashbookPages. It signs each page anew, since the member that it came from may have
// been removed.
func (s *Store) Serve(argument []byte, w io.Writer, sign func(*protocol.Attestation)) error {
	var want protocol.WantPages
	if err := protobuf.Decode(argument, &want); err != nil {
		return err
	}
	s.await(want.Through)
	for _, h := range s.after(want.After) {
		if err := s.send(h.ID, w, sign); err != nil {
			return err
		}
	}
	return nil
}

// A loan is a page that is being sent. All transfers share it, so however many there are, they hold no more than the Store's
// pages in memory.
type loan struct {
	read  func() (*Signed, error)
	users int
}

func (s *Store) send(id page.ID, w io.Writer, sign func(*protocol.Attestation)) error {
	s.mu.Lock()
	l := s.loans[id]
	if l == nil {
		l = &loan{read: sync.OnceValues(func() (*Signed, error) { return s.read(id) })}
		s.loans[id] = l
	}
	l.users++
	s.mu.Unlock()
	defer func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		if l.users--; l.users == 0 {
			delete(s.loans, id)
		}
	}()
	shared, err := l.read()
	if err != nil {
		return err
	}
	p := *shared
	sign(&p.Attestation)
	return p.writeTo(w)
}

// await waits for the page of a height, for at most serveWait.
func (s *Store) await(height uint64) {
	timeout := time.After(serveWait)
	for changed := s.Changed(); s.Last().Height < height; changed = s.Changed() {
		select {
		case <-changed:
		case <-timeout:
			return
		}
	}
}

// A fetcher gets the pages that a Store lacks.
type fetcher struct {
	*Store
	patience   time.Duration
	signatures *signatureKeeper
}

// askMembers asks the members in turn for the page of the latest Mark, first the one that has told of it. It stops early for
// a page that is offered. Its error is a failure of the disk.
func (f *fetcher) askMembers(ctx context.Context) (isSupplied bool, err error) {
	_, mark, _ := f.lack()
	members := f.Members()
	first := max(0, slices.Index(members, mark.From))
	f.patience = min(max(2*f.patience, leastPatience), mostPatience)
	awaitSignatures := f.signatures.begin(ctx, mark.Page)
	for _, member := range slices.Concat(members[first:], members[:first]) {
		if err := f.ask(ctx, member, mark.Page.Height, awaitSignatures); err != nil {
			return false, err
		}
		if f.Last().Height >= mark.Page.Height {
			f.patience = 0
			return true, nil
		}
		if len(f.offered) > 0 && f.hasLost() {
			return false, nil // That may be the snapshot.
		}
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.isLost = true
	return false, nil
}

func (s *Store) hasLost() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.isLost
}

// ask stores what one member has up to a page, each after a call of await. Its error is a failure of the disk.
func (f *fetcher) ask(ctx context.Context, member string, through uint64, await func()) (diskErr error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	timer := time.AfterFunc(f.patience, cancel)
	defer timer.Stop()
	argument := protobuf.Encode(&protocol.WantPages{After: f.Last().Height, Through: through})
	err := f.Fetch(ctx, member, protocol.CashbookPages, argument, func(in *bufio.Reader) error {
		for diskErr == nil && f.Last().Height < through {
			if _, err := in.Peek(1); err != nil {
				return err
			}
			timer.Stop()
			p, err := readSigned(in)
			if err != nil {
				return err
			}
			await()
			diskErr = f.add(p)
		}
		return nil
	})
	if err != nil && !errors.Is(err, io.EOF) {
		f.Logger.Debug("could not fetch the cashbook's pages", "error", err)
	}
	return diskErr
}
