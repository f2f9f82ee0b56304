package recovery

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"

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

// A doubtedSigner is a member's certificate that counts no longer, or never did. It may have been renewed, stolen or made up, and
// only the operator knows which.
type doubtedSigner struct {
	id     string
	reason error
	// height is that of the last page that it has signed.
	height uint64
}

// findCashbook sets cashbook and doubted. Another team may have written a chain's disk, so only the signature of a member counts
// that the operator's network.toml lists, or whose certificate has one of the trusted IDs.
func (s *Survey) findCashbook(trusted []string) (err error) {
	s.doubted = nil
	s.cashbook, err = s.pages.Newest(func(a *protocol.Attestation) (bool, error) {
		signer, err := s.Network.PastSignerOf(a.Text(s.Network.Genesis.Hash()), a.Certificate, a.Signature)
		if !errors.Is(err, config.ErrNoSigner) {
			return err == nil && signer.Role == config.Settlement, err
		}
		// An old certificate names no role, so that of a removed node has none.
		if signer.Name == "" || (signer.Role != config.Settlement && signer.Role != "") {
			return false, nil
		}
		const idBytes = 12
		hash := sha256.Sum256(a.Certificate)
		id := hex.EncodeToString(hash[:idBytes])
		if !slices.Contains(trusted, id) && !s.doubts(id) {
			s.doubted = append(s.doubted, doubtedSigner{id, err, a.Page.Height})
			s.note(pagestore.Dir, "left out the certificate %s, which has signed for block %d: %v", id, a.Height, err)
		}
		return slices.Contains(trusted, id), nil
	})
	return err
}

func (s *Survey) doubts(id string) bool {
	return slices.ContainsFunc(s.doubted, func(d doubtedSigner) bool { return d.id == id })
}

// trustSigners finds the cashbook again, with the operator's word on the doubted certificates.
func (s *Survey) trustSigners(choices *Choices) error {
	for _, id := range slices.Concat(choices.TrustPages, choices.IgnorePages) {
		if !s.doubts(id) || (slices.Contains(choices.TrustPages, id) && slices.Contains(choices.IgnorePages, id)) {
			return fmt.Errorf("%q is no certificate that keelhaul recover inspect has left out, or is both trusted and ignored", id)
		}
	}
	if len(choices.TrustPages) == 0 {
		return nil
	}
	return s.findCashbook(choices.TrustPages)
}

// checkSigners fails if a doubted certificate has signed a later cashbook than the plan has. To leave that out could undo final
// transactions, and to take it could give the ledger to a thief.
func (p *Plan) checkSigners() error {
	booked := p.record.state.Height
	if run := p.record.cashbook; run != nil {
		booked = max(booked, run.Last.Height)
	}
	var lines string
	for _, d := range p.record.doubted {
		if d.height > booked && !slices.Contains(p.choices.IgnorePages, d.id) {
			lines += fmt.Sprintf("  - %s, up to block %d: %v\n", d.id, d.height, d.reason)
		}
	}
	if lines == "" {
		return nil
	}
	return fmt.Errorf("the cashbook ends with block %d, but later pages are signed by these certificates:\n%s"+
		"If one was your member's, and was renewed or removed but not stolen, name it with --trust-pages. Name each that may be stolen "+
		"or forged with --ignore-pages, which can undo final transactions", booked, lines)
}

// writePages gives a data directory of a new settlement group the pages. A successor's first block yields a snapshot, and until
// then its inheritance is its cashbook.
func (p *Plan) writePages(fsys disk.FS, dir string) error {
	if run := p.record.cashbook; p.Outcome == NewGroup && run != nil && run.Last.Height <= p.record.state.Height {
		return run.Write(fsys, dir)
	}
	return nil
}
