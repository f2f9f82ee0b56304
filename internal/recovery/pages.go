package recovery

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/keelhaul/keelhaul/internal/chain/store"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/page"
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
	signatures, err := pagestore.ReadSignatures(s.FS, dir)
	if err != nil {
		return fmt.Errorf("%s: %w", dir, err)
	}
	for _, a := range signatures {
		s.pages.Attest(a)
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

// A doubtedSigner is a member's certificate that counts no longer, never did, or has signed a page alone. It may have been
// renewed, stolen or made up, and only the operator knows which.
type doubtedSigner struct {
	id     string
	reason error
	// height is that of the last page that it has signed.
	height uint64
}

// findCashbook sets cashbook and doubted. Another team may have written a chain's disk, so only the signature of a member counts
// that the operator's network.toml lists, or whose certificate has one of the trusted IDs. A page after the block confirmed needs
// several members, or a trusted one.
func (s *Survey) findCashbook(trusted []string, confirmed uint64) (err error) {
	s.doubted = nil
	s.cashbook, err = s.pages.Newest(func(a *protocol.Attestation) (bool, error) {
		member, doubt, err := s.memberOf(a)
		if member == "" || err != nil {
			return false, err
		}
		if doubt == nil && a.Page.Height > confirmed && s.isSignedAlone(a.Page) {
			doubt = fmt.Errorf("it is of %s, and no other member has signed that page", member)
		}
		const idBytes = 12
		hash := sha256.Sum256(a.Certificate)
		id := hex.EncodeToString(hash[:idBytes])
		if doubt != nil && !s.doubts(id) {
			s.doubted = append(s.doubted, doubtedSigner{id, doubt, a.Page.Height})
		}
		return doubt == nil || slices.Contains(trusted, id), nil
	})
	return err
}

// memberOf returns the member that has made an attestation, if any, and why its certificate does not count, if it does not.
func (s *Survey) memberOf(a *protocol.Attestation) (member string, doubt, err error) {
	signer, err := s.Network.PastSignerOf(a.Text(s.Network.Genesis.Hash()), a.Certificate, a.Signature)
	if errors.Is(err, config.ErrNoSigner) {
		doubt, err = err, nil
	}
	// An old certificate names no role, so that of a removed node has none.
	if signer.Role == config.Settlement || (doubt != nil && signer.Role == "") {
		member = signer.Name
	}
	return member, doubt, err
}

// isSignedAlone reports whether exactly one of several members has signed a page.
func (s *Survey) isSignedAlone(id page.ID) bool {
	members := map[string]bool{}
	for _, a := range s.pages.AttestationsOf(id) {
		if member, doubt, err := s.memberOf(&a); member != "" && doubt == nil && err == nil {
			members[member] = true
		}
	}
	return len(members) == 1 && len(s.Network.Names(config.Settlement)) > 1
}

func (s *Survey) doubts(id string) bool {
	return slices.ContainsFunc(s.doubted, func(d doubtedSigner) bool { return d.id == id })
}

// inspectCashbook finds the cashbook before any record is merged, and notes the certificates that it leaves out.
func (s *Survey) inspectCashbook() error {
	err := s.findCashbook(nil, math.MaxUint64)
	for _, d := range s.doubted {
		s.note(pagestore.Dir, "left out the certificate %s, which has signed for block %d: %v", d.id, d.height, d.reason)
	}
	return err
}

// chooseCashbook finds the cashbook again, with the merged record and the operator's word on the doubted certificates.
func (p *Plan) chooseCashbook() error {
	s, trusted, confirmed := p.record.Survey, p.choices.TrustPages, p.record.state.Height
	if max(p.record.state.Release(), s.notes.Release) < genesis.Release7 { // The chains of release 6 keep one signature.
		confirmed = math.MaxUint64
	}
	if run := s.cashbook; run != nil && run.Last.Height > confirmed && s.isSignedAlone(run.Last) {
		if err := s.findCashbook(nil, confirmed); err != nil {
			return err
		}
	}
	for _, id := range slices.Concat(trusted, p.choices.IgnorePages) {
		if !s.doubts(id) || (slices.Contains(trusted, id) && slices.Contains(p.choices.IgnorePages, id)) {
			return fmt.Errorf("%q is no certificate that keelhaul recover has left out, or is both trusted and ignored", id)
		}
	}
	if len(trusted) > 0 {
		if err := s.findCashbook(trusted, confirmed); err != nil {
			return err
		}
	}
	if s.cashbook != nil {
		s.published = max(s.published, s.cashbook.Height)
	}
	if err := p.checkSigners(); err != nil {
		return err
	}
	return p.checkVouched()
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
		"If one is or was your member's, and is not stolen, name it with --trust-pages. Name each that may be stolen "+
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
