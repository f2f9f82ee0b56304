package pagestore

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/page"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
)

const (
	// retryInterval is the pause after no member has supplied a page.
	retryInterval = 100 * time.Millisecond
	// Each scrubInterval, scrubBytes of the pages are read again, so that damage is repaired while others have the page.
	scrubInterval = 2 * time.Second
	scrubBytes    = 1 << 20
)

// Run reads the pages, and keeps them up to date until ctx ends or the disk fails.
func (s *Store) Run(ctx context.Context) error {
	err := s.load()
	ticker := time.NewTicker(scrubInterval)
	defer ticker.Stop()
	signatures := &signatureKeeper{Store: s}
	defer signatures.running.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	fetcher, scrubber := fetcher{Store: s, signatures: signatures}, scrubber{Store: s}
	for err == nil && ctx.Err() == nil {
		wake, retry := s.wake, (<-chan time.Time)(nil)
		if _, _, isLacking := s.lack(); isLacking && len(s.offered) == 0 {
			var isSupplied bool
			if isSupplied, err = fetcher.askMembers(ctx); isSupplied || err != nil {
				continue
			}
			wake, retry = nil, time.After(retryInterval)
		}
		select {
		case p := <-s.offered:
			err = s.add(p)
		case <-ticker.C:
			signatures.renew(ctx)
			err = scrubber.step()
		case <-wake:
		case <-retry:
		case <-ctx.Done():
		}
	}
	if err != nil {
		return fmt.Errorf("keep the cashbook: %w", err)
	}
	return nil
}

// load reads the pages that were there before the start.
func (s *Store) load() error {
	if err := disk.MakeDir(s.FS, filepath.Join(s.DataDir, Dir)); err != nil {
		return err
	}
	damaged, err := Read(s.FS, s.DataDir, s.hold)
	if damaged > 0 {
		s.Logger.Warn("pages of the cashbook are damaged, and will be fetched again; check the disk", "pages", damaged)
	}
	return err
}

// lack returns the last page that is held and the latest Mark, and reports whether that has a later page.
func (s *Store) lack() (last page.ID, latest Mark, isLacking bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.last(), s.latest, !s.holds(s.latest.Page)
}

// follows reports whether a page can be held next, after last.
func (p *Signed) follows(last page.ID) bool {
	return p.id.Height > last.Height && (p.page.IsSnapshot || (p.page.Parent == last && last != page.ID{}))
}

// hold counts a page that is durable, if it follows the last.
func (s *Store) hold(p *Signed) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !p.follows(s.last()) {
		return
	}
	if p.page.IsSnapshot {
		s.run = nil
	}
	s.run = append(s.run, held{p.id, len(p.Encoded)})
	s.book()
}

// add stores a page, if it follows the last.
func (s *Store) add(p *Signed) error {
	if !p.follows(s.Last()) {
		return nil
	}
	if err := p.write(s.FS, s.DataDir); err != nil {
		return err
	}
	if s.hold(p); !p.page.IsSnapshot {
		return nil
	}
	return removeBefore(s.FS, s.DataDir, p.id.Height)
}

// errGone is the error of read for a page that is damaged, or that a snapshot has replaced.
var errGone = errors.New("a page of the cashbook is no longer here")

// read returns a page that is held. If its file is damaged, neither it nor a later one is held any longer.
func (s *Store) read(id page.ID) (*Signed, error) {
	p, err := readFile(s.FS, pathOf(s.DataDir, id.Height))
	if err != nil || (p != nil && p.id == id) {
		return p, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if i := slices.IndexFunc(s.run, func(p held) bool { return p.ID == id }); i >= 0 {
		s.Logger.Warn("a page of the cashbook is damaged, and will be fetched again; check the disk", "block", id.Height)
		s.run = s.run[:i]
		s.wakeUp()
	}
	return nil, errGone
}

// after returns the pages that are held after a height.
func (s *Store) after(height uint64) []held {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(s.run), func(p held) bool { return p.Height <= height })
}

// A scrubber reads a Store's pages over and over.
type scrubber struct {
	*Store
	height uint64 // of the page that was read last
	credit int    // how many bytes may be read; negative after a large page
}

func (s *scrubber) step() error {
	s.credit = min(s.credit, 0) + scrubBytes
	for _, p := range s.after(s.height) {
		if s.credit <= 0 {
			return nil
		}
		s.height, s.credit = p.Height, s.credit-p.bytes-fileBytes
		if _, err := s.read(p.ID); err != nil && !errors.Is(err, errGone) {
			return err
		}
	}
	s.height = 0
	return nil
}
