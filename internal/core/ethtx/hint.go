package ethtx

// HintBytes is the size of a Hint.
const HintBytes = 96

// A Hint is what recovering a sender has found out: its key, and the y of the signature's point. With the hints of many
// transactions, another node can confirm their senders for a third of the cost of recovering them. A hint needs no
// trust, since a wrong one only makes that node recover the senders after all. The zero Hint says nothing.
type Hint [HintBytes]byte

// HintAt returns hint i of a message's hints, or nil if there are fewer.
func HintAt(hints []byte, i int) *Hint {
	if len(hints) < (i+1)*HintBytes {
		return nil
	}
	return (*Hint)(hints[i*HintBytes:])
}

// PadHints returns exactly count hints, of which those that are missing are zero.
func PadHints(hints []byte, count int) []byte {
	return append(hints, make([]byte, max(0, count*HintBytes-len(hints)))...)[:count*HintBytes]
}

func (h *Hint) isGiven() bool { return h != nil && [32]byte(h[64:]) != [32]byte{} }
