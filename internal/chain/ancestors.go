package chain

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/wire"
	"github.com/keelhaul/keelhaul/promise"
)

// ancestorsOf returns the headers of the blocks between agreed and a final block, oldest first, as far back as the
// chain's own logs have them. Settlement may have pruned those blocks, but each header's parent hash proves that the
// block before it is final too.
func (s *spareBodies) ancestorsOf(final protocol.Header, agreed promise.BlockNumber) (headers []protocol.Header) {
	for child := final; child.Number > agreed+1; {
		parent, found := s.parentOf(&child)
		if !found {
			break
		}
		headers = append(headers, parent)
		child = parent
	}
	slices.Reverse(headers)
	return headers
}

// parentOf returns the header whose hash is the parent hash of child.
func (s *spareBodies) parentOf(child *protocol.Header) (parent protocol.Header, found bool) {
	for _, sealed := range s.headers[child.Number-1] {
		if sealed.Hash(s.genesis) == child.ParentHash {
			return sealed, true
		}
	}
	for _, grandparent := range s.headers[child.Number-2] { // The parent's seal record may be the damaged one.
		if resealed := s.resealAfter(&grandparent); resealed.Hash(s.genesis) == child.ParentHash {
			return resealed, true
		}
	}
	return protocol.Header{}, false
}

// resealAfter computes the header of the block after parent from that block's runs.
func (s *spareBodies) resealAfter(parent *protocol.Header) protocol.Header {
	header := protocol.Header{
		ChainID:     parent.ChainID,
		Number:      parent.Number + 1,
		ParentHash:  parent.Hash(s.genesis),
		TxRoot:      protocol.TxRoot(s.hashesOf(parent.Number + 1)),
		StateDigest: parent.StateDigest,
	}
	for _, record := range s.own[header.Number] {
		if run := record.run(); run != nil {
			header.StateDigest = run.digest
			header.GasUsed = run.gasAfter()
		}
	}
	return header
}

// hashesOf returns a block's transaction hashes as the chain's own logs have them. The caller must check them against
// the final header, since a log record may be missing, or may belong to a block that was withdrawn.
func (s *spareBodies) hashesOf(number promise.BlockNumber) (hashes []common.Hash) {
	for _, record := range s.own[number] {
		in := wire.Reader{Rest: record.read()}
		p := readPrefix(&in)
		end := int(p.start.Next) + int(p.hashes)
		hashes = append(hashes, make([]common.Hash, max(0, end-len(hashes)))...)
		for position := int(p.start.Next); position < end; position++ {
			hashes[position] = in.Hash()
		}
		if p.kind == sealRecord {
			hashes = hashes[:end]
		}
	}
	return hashes
}
