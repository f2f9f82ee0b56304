// Package page is the format in which the cashbook, the money part of the record's state, reaches other disks. The rules
// write the pages, and recovery reads them. To all who store them in between, their rows mean nothing.
//
// Invariants:
//   - Every member derives the same pages from the record. A settlement block yields at most one.
//   - A page names the hash of the one before it, so a signature of the last vouches for all.
//   - A snapshot and the pages after it give the cashbook. No earlier page is needed.
package page

import (
	"bytes"
	"crypto/sha256"
	"fmt"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/keelhaul/keelhaul/promise"
)

// An ID names a page. The zero ID stands for none.
type ID struct {
	// Height is that of the settlement block that has yielded the page.
	Height uint64      `pb:"1"`
	Hash   common.Hash `pb:"2"`
}

// A Header is what those who store a page must know of it. The order of its fields is a disk format.
type Header struct {
	Height uint64
	Parent ID
	// IsSnapshot says that the page has every row. A network's first page is a snapshot.
	IsSnapshot bool
	// Chains follows the order of the registry.
	Chains []Chain
}

// A Chain says where one chain stood after a page's settlement block.
type Chain struct {
	// Final is the chain's last final block.
	Final promise.BlockNumber
	// Payouts counts the payouts to the chain that have left the ledger, credited or pending.
	Payouts uint64
}

// Chain returns a chain's entry, which is zero if the chain was added later.
func (h *Header) Chain(index int) Chain {
	if index >= len(h.Chains) {
		return Chain{}
	}
	return h.Chains[index]
}

// A Page holds the rows of the cashbook that one settlement block has changed, or all rows.
type Page struct {
	Header
	Rows []byte
}

// Encode returns the page's ID and its bytes: the RLP of the header, and then the rows. The hash is the SHA-256 of the bytes.
func (p *Page) Encode() (ID, []byte) {
	encoded, _ := rlp.EncodeToBytes(&p.Header) // No field can fail to encode.
	encoded = append(encoded, p.Rows...)
	return ID{p.Height, sha256.Sum256(encoded)}, encoded
}

// Decode reads what Encode wrote. The page's rows keep pointing into encoded.
func Decode(encoded []byte) (ID, *Page, error) {
	p, in := new(Page), bytes.NewReader(encoded)
	if err := rlp.Decode(in, &p.Header); err != nil {
		return ID{}, nil, fmt.Errorf("a page of the cashbook: %w", err)
	}
	if p.Parent.Height >= p.Height {
		return ID{}, nil, fmt.Errorf("the cashbook's page of block %d follows that of block %d", p.Height, p.Parent.Height)
	}
	p.Rows = encoded[len(encoded)-in.Len():]
	return ID{p.Height, sha256.Sum256(encoded)}, p, nil
}
