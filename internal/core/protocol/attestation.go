package protocol

import (
	"encoding/binary"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/page"
	"github.com/keelhaul/keelhaul/promise"
)

// An Attestation is a member's signed word that the record has reached a height. Only members can make one, so members
// whose disks have gone back can believe whoever shows it to them.
type Attestation struct {
	Height      uint64 `pb:"1"`
	Certificate []byte `pb:"2"` // the member's, in DER
	Signature   []byte `pb:"3"` // of Text
	// Page is the cashbook's last page up to Height, and Recorded the last sequence number that the record had passed by
	// then. Both are zero before release 6.
	Page     page.ID          `pb:"4" rlp:"optional"`
	Recorded promise.Sequence `pb:"5" rlp:"optional"`
	// Hash is that of the block at Height. It is zero before release 6, and on a page of the cashbook.
	Hash common.Hash `pb:"460" rlp:"optional"`
}

// Text returns what the member signs, for the network with that genesis hash.
func (a *Attestation) Text(network common.Hash) []byte {
	text := binary.BigEndian.AppendUint64(slices.Concat([]byte("Keelhaul record height\x00"), network[:]), a.Height)
	if a.Page == (page.ID{}) && a.Recorded == 0 && a.Hash == (common.Hash{}) {
		return text
	}
	text = binary.BigEndian.AppendUint64(append(text, a.Page.Hash[:]...), a.Page.Height)
	text = binary.BigEndian.AppendUint64(text, uint64(a.Recorded))
	if a.Hash == (common.Hash{}) {
		return text
	}
	return append(text, a.Hash[:]...)
}

// CashbookPages names the transfer in which a member sends a chain's node, or another member, pages of the cashbook, each with
// an Attestation. The argument is a WantPages. Package pagestore encodes them.
const CashbookPages = "cashbook-pages"

// WantPages asks for the pages of the settlement blocks after After. The member waits a moment for that of Through. If it has a
// snapshot after After, it starts with that.
type WantPages struct {
	After   uint64 `pb:"1"`
	Through uint64 `pb:"2"`
}

// SeenPath is where a node that takes no messages gives a member a Seen, over mutual TLS. Package witness has the call.
const SeenPath = "/seen"
