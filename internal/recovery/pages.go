package recovery

import (
	"errors"
	"fmt"

	"github.com/keelhaul/keelhaul/internal/chain/store"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/rollup/pagestore"
)

// readPages collects the pages of the cashbook in the data directory of a member or of a chain's node.
func (s *Survey) readPages(dir string) error {
	if a := store.SavedAttestation(s.FS, dir); a != nil { // It may be of a later block than the last page's.
		s.pages.Attest(*a)
	}
	var first, last uint64
	damaged, err := pagestore.Read(s.FS, dir, func(p *pagestore.Signed) {
		if last = p.Attestation.Page.Height; first == 0 {
			first = last
		}
		s.pages.Add(p)
	})
	if err != nil {
		return fmt.Errorf("%s: %w", dir, err)
	}
	if last > 0 {
		s.note(dir, "cashbook: pages of the blocks %d to %d, and %d damaged ones", first, last, damaged)
	} else if damaged > 0 {
		s.note(dir, "cashbook: only damaged pages")
	}
	return nil
}

// findCashbook sets cashbook. Another team may have written a chain's disk, so only the signature of a member counts that the
// operator's network.toml lists.
func (s *Survey) findCashbook() (err error) {
	hasNoted := false
	s.cashbook, err = s.pages.Newest(func(a *protocol.Attestation) (bool, error) {
		signer, err := s.Network.PastSignerOf(a.Text(s.Network.Genesis.Hash()), a.Certificate, a.Signature)
		if err == nil && signer.Role != config.Settlement {
			err = fmt.Errorf("%w: %s is no member", config.ErrNoSigner, signer.Name)
		}
		if !errors.Is(err, config.ErrNoSigner) {
			return err == nil, err
		}
		if !hasNoted {
			s.note(pagestore.Dir, "left out a signature for block %d: %v", a.Height, err)
		}
		hasNoted = true
		return false, nil
	})
	return err
}

// writePages gives a data directory of a new settlement group the pages. A successor's first block yields a snapshot, and until
// then its inheritance is its cashbook.
func (p *Plan) writePages(fsys disk.FS, dir string) error {
	if run := p.record.cashbook; p.Outcome == NewGroup && run != nil && run.Last.Height <= p.record.state.Height {
		return run.Write(fsys, dir)
	}
	return nil
}
