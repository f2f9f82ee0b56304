package protocol

import (
	"encoding/binary"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/promise"
)

// RelayedLegsTransfer takes legs to a chain's node that reaches no sequencer. The node asks a member of settlement, or its
// twin, which asks every sequencer. The argument is a WantOverdueLegs, and there is a SignedLegs from each sequencer that answers.
const RelayedLegsTransfer = "relayed-legs"

// WantOverdueLegs asks for the legs after From. Without a Key it gets only those in the blocks that are due, so whoever relays
// them learns nothing that a timely block would not have shown.
type WantOverdueLegs struct {
	ChainID uint64 `pb:"1"`
	From    Cursor `pb:"2"`
	Nonce   uint64 `pb:"3"` // chosen at random, so that no earlier answer passes for this one's
	// Key is the X25519 key for which the answer is to be encrypted, which then has the legs of all blocks. Signature is that of
	// KeyText by the owner of Certificate, who must be a node of the chain. A sequencer of release 6 ignores all three.
	Key         []byte `pb:"410"`
	Certificate []byte `pb:"411"`
	Signature   []byte `pb:"412"`
}

// KeyText returns what the chain's node signs, in the network with that genesis hash.
func (w *WantOverdueLegs) KeyText(network common.Hash) []byte {
	return slices.Concat([]byte("Keelhaul key for legs\x00"), network[:], w.Key)
}

// OverdueLegs answers a WantOverdueLegs.
type OverdueLegs struct {
	Legs []Legs `pb:"1"`
	// Closed is a block up to which no leg follows End, as in Ping.
	End    Cursor              `pb:"2"`
	Closed promise.BlockNumber `pb:"3"`
	// Encrypted stands for all other fields if the question has a Key. It is an OverdueLegs, sealed by HPKE (RFC 9180).
	Encrypted []byte `pb:"410"`
}

// SignedLegs is an OverdueLegs that nobody but a sequencer can have made.
type SignedLegs struct {
	Encoded     []byte `pb:"1"`
	Certificate []byte `pb:"2"` // the sequencer's, in DER
	Signature   []byte `pb:"3"` // of Text
}

// Text returns what the sequencer signs, for a question in the network with that genesis hash.
func (s *SignedLegs) Text(network common.Hash, want *WantOverdueLegs) []byte {
	var question []byte
	for _, number := range []uint64{want.ChainID, uint64(want.From.Block), uint64(want.From.Next), want.Nonce} {
		question = binary.BigEndian.AppendUint64(question, number)
	}
	return slices.Concat([]byte("Keelhaul overdue legs\x00"), network[:], question, s.Encoded)
}
