package promise

import (
	"bytes"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/keelhaul/keelhaul/internal/platform/fasthex"
)

// readCompact reads a receipt that has exactly the form of AppendJSON, several times faster than a parser of JSON does. For
// any other text, and for a penalty of over 64 bits, it reports false and leaves r unchanged.
func (r *Receipt) readCompact(text []byte) bool {
	in := compactReader{rest: text}
	var read Receipt
	p := &read.Promise
	p.Sequence = Sequence(in.quantity(`{"promise":{"sequence":"`, 64))
	in.data(`,"requestId":"0x`, p.RequestID[:])
	in.data(`,"beneficiary":"0x`, p.Beneficiary[:])
	p.Penalty.SetUint64(in.quantity(`,"penalty":"`, 64))
	p.Deadline = in.quantity(`,"deadline":"`, 64)
	in.expect(`,"legs":[`)
	for p.Legs = []Leg{}; in.hasItem(len(p.Legs), MaxLegs); {
		var leg Leg
		leg.ChainID = in.quantity(`{"chainId":"`, 64)
		leg.BlockNumber = BlockNumber(in.quantity(`,"blockNumber":"`, 64))
		leg.Position = Position(in.quantity(`,"position":"`, 32))
		in.data(`,"txHash":"0x`, leg.TxHash[:])
		in.expect(`}`)
		p.Legs = append(p.Legs, leg)
	}
	read.Batch.Epoch = Epoch(in.quantity(`]},"batch":{"epoch":"`, 64))
	read.Batch.FirstSequence = Sequence(in.quantity(`,"firstSequence":"`, 64))
	read.Batch.Count = uint32(in.quantity(`,"count":"`, 32))
	in.data(`,"root":"0x`, read.Batch.Root[:])
	in.expect(`},"proof":[`)
	var proof [MaxProofLength]common.Hash
	length := 0
	for ; in.hasItem(length, MaxProofLength); length++ {
		in.data(`"0x`, proof[length][:])
	}
	in.data(`],"signature":"0x`, read.Signature[:])
	if in.hasFailed || string(in.rest) != "}" {
		return false
	}
	read.Proof = append([]common.Hash{}, proof[:length]...)
	*r = read
	return true
}

// A compactReader takes expected parts from the front of a text.
type compactReader struct {
	rest      []byte
	hasFailed bool
}

func (in *compactReader) expect(text string) {
	if len(in.rest) < len(text) || string(in.rest[:len(text)]) != text {
		in.hasFailed = true
		return
	}
	in.rest = in.rest[len(text):]
}

// hasItem reports whether a list goes on after count items, and takes the comma before the next.
func (in *compactReader) hasItem(count, limit int) bool {
	if count == limit || len(in.rest) == 0 || in.rest[0] == ']' {
		return false
	}
	in.expect(separator(count))
	return !in.hasFailed
}

// stringAfter takes a prefix that opens a string, and returns the rest of that string.
func (in *compactReader) stringAfter(prefix string) (text []byte) {
	in.expect(prefix)
	end := bytes.IndexByte(in.rest, '"')
	if end <= 0 {
		in.hasFailed = true
		return nil
	}
	text, in.rest = in.rest[:end], in.rest[end+1:]
	return text
}

func (in *compactReader) quantity(prefix string, bits int) uint64 {
	var n hexutil.Uint64
	if n.UnmarshalText(in.stringAfter(prefix)) != nil || n>>bits != 0 {
		in.hasFailed = true
	}
	return uint64(n)
}

func (in *compactReader) data(prefix string, into []byte) {
	if !fasthex.Decode(into, in.stringAfter(prefix)) {
		in.hasFailed = true
	}
}
