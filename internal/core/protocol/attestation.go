package protocol

import (
	"encoding/binary"
	"slices"

	"github.com/ethereum/go-ethereum/common"
)

// An Attestation is a member's signed word that the record has reached a height. Only members can make one, so members
// whose disks have gone back can believe whoever shows it to them.
type Attestation struct {
	Height      uint64 `pb:"1"`
	Certificate []byte `pb:"2"` // the member's, in DER
	Signature   []byte `pb:"3"` // of AttestedText
}

// AttestedText returns what a member signs, for the network with that genesis hash.
func AttestedText(network common.Hash, height uint64) []byte {
	return binary.BigEndian.AppendUint64(slices.Concat([]byte("Keelhaul record height\x00"), network[:]), height)
}

// SeenPath is where an oracle tells a member how far it has the record, with GET SeenPath?height=N over mutual TLS.
const SeenPath = "/seen"
