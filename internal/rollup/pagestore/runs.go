package pagestore

import (
	"cmp"
	"path/filepath"
	"slices"

	"github.com/keelhaul/keelhaul/internal/core/page"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/promise"
)

// A Run is a snapshot and the pages after it, which together give a cashbook.
type Run struct {
	Pages []*page.Page
	// Last names the last of them. A member has signed that it was still the last at Height, when the record had the
	// statements up to Recorded.
	Last     page.ID
	Height   uint64
	Recorded promise.Sequence

	signed []*Signed
}

// Write durably writes the pages into a data directory that has none.
func (r *Run) Write(fsys disk.FS, dataDir string) error {
	err := disk.MakeDir(fsys, filepath.Join(dataDir, Dir))
	for i := 0; i < len(r.signed) && err == nil; i++ {
		err = r.signed[i].write(fsys, dataDir)
	}
	return err
}

// A Collection gathers the pages and the attestations of stopped disks. One disk may have what another has lost. The zero
// value is empty.
type Collection struct {
	pages        map[page.ID]*Signed
	attestations []protocol.Attestation
}

// Add adds a page, and its attestation.
func (c *Collection) Add(p *Signed) {
	if c.pages == nil {
		c.pages = map[page.ID]*Signed{}
	}
	c.pages[p.id] = p
	c.Attest(p.Attestation)
}

// Attest adds an attestation.
func (c *Collection) Attest(a protocol.Attestation) { c.attestations = append(c.attestations, a) }

// AttestationsOf returns those of one page.
func (c *Collection) AttestationsOf(id page.ID) []protocol.Attestation {
	return slices.DeleteFunc(slices.Clone(c.attestations), func(a protocol.Attestation) bool { return a.Page != id })
}

// Newest returns the Run of the newest attestation that isGenuine accepts, and whose pages are all there, or nil. It fails if
// isGenuine does.
func (c *Collection) Newest(isGenuine func(*protocol.Attestation) (bool, error)) (*Run, error) {
	slices.SortStableFunc(c.attestations, func(a, b protocol.Attestation) int { return cmp.Compare(b.Height, a.Height) })
	for _, a := range c.attestations {
		r := c.runTo(&a)
		if r == nil {
			continue
		}
		if isAccepted, err := isGenuine(&a); err != nil {
			return nil, err
		} else if isAccepted {
			return r, nil
		}
	}
	return nil, nil
}

// runTo returns the Run that ends with an attestation's page, or nil if a page is missing.
func (c *Collection) runTo(a *protocol.Attestation) *Run {
	r := &Run{Last: a.Page, Height: a.Height, Recorded: a.Recorded}
	for p := c.pages[a.Page]; p != nil; p = c.pages[p.page.Parent] {
		if r.signed, r.Pages = append(r.signed, p), append(r.Pages, p.page); p.page.IsSnapshot {
			last := *r.signed[0]
			last.Attestation = *a
			r.signed[0] = &last
			slices.Reverse(r.signed)
			slices.Reverse(r.Pages)
			return r
		}
	}
	return nil
}
