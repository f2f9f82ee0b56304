package protocol

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/wire"
	"github.com/keelhaul/keelhaul/internal/platform/batchcrypto/keccak"
	"github.com/keelhaul/keelhaul/promise"
)

// An RequestKind is what a Request wants. Queries go through the log like promises, so a deposed leader cannot answer them.
type RequestKind uint8

// The kinds of request.
const (
	KindPromise RequestKind = iota // with Txs, Salt, MaxBlocksAhead and MinPenalty
	KindReceipt                    // with ID
	KindNonce                      // with Chain and Sender: the next nonce, counting open promises
)

// A Request is what a gateway submits. Its bytes go into the log as they are.
type Request struct {
	Kind           RequestKind
	Txs            []ethtx.Tx // checked and recovered
	Salt           common.Hash
	MaxBlocksAhead uint64 // 1 to genesis.MaxBlocksAhead
	MinPenalty     uint256.Int
	ID             common.Hash // for AskPromise, ReadRequests derives it
	Chain          uint8
	Sender         common.Address
}

// AppendRequest appends r. Of each transaction it adds only what took cryptography to find: the hash and sender.
func AppendRequest(b []byte, r *Request) []byte {
	b = append(b, byte(r.Kind))
	switch r.Kind {
	case KindReceipt:
		return append(b, r.ID[:]...)
	case KindNonce:
		return append(wire.AppendUint(b, uint64(r.Chain)), r.Sender[:]...)
	}
	b = wire.AppendAmount(b, new(uint256.Int).SetBytes32(r.Salt[:]))
	b = wire.AppendUint(wire.AppendUint(wire.AppendAmount(b, &r.MinPenalty), r.MaxBlocksAhead), uint64(len(r.Txs)))
	for i := range r.Txs {
		tx := &r.Txs[i]
		b = wire.AppendBytes(append(append(b, tx.Hash[:]...), tx.From[:]...), tx.Raw)
	}
	return b
}

// ReadRequests reads what AppendRequest wrote, until room is full or the input ends or fails, and returns the whole
// requests. It reuses their Txs, which then point into the input.
func ReadRequests(in *wire.Reader, room []Request) (requests []Request) {
	for len(requests) < len(room) && in.More() {
		if ReadRequest(in, &room[len(requests)]); in.Err == nil {
			requests = room[:len(requests)+1]
		}
	}
	ids := slices.Grow(make([]common.Hash, 0, 32), len(requests))[:len(requests)] // on the stack, if there are few
	// These are promise.RequestID's bytes, hashed eight at a time. A test holds the two together.
	keccak.SumAll(ids, func(i int, b []byte) []byte {
		for j := range requests[i].Txs {
			b = append(b, requests[i].Txs[j].Hash[:]...)
		}
		return append(b, requests[i].Salt[:]...)
	})
	for i := range requests {
		if requests[i].Kind == KindPromise {
			requests[i].ID = ids[i]
		}
	}
	return requests
}

// ReadRequest is ReadRequests for one request, whose ID it leaves out if that would have to be derived.
func ReadRequest(in *wire.Reader, r *Request) {
	*r = Request{Kind: RequestKind(in.UpTo(uint64(KindNonce))), Txs: r.Txs[:0]}
	switch r.Kind {
	case KindReceipt:
		r.ID = in.Hash()
		return
	case KindNonce:
		r.Chain, r.Sender = uint8(in.UpTo(genesis.MaxChains-1)), in.Address()
		return
	}
	salt := in.Amount()
	r.Salt, r.MinPenalty, r.MaxBlocksAhead = salt.Bytes32(), in.Amount(), in.UpTo(genesis.MaxBlocksAhead)
	for i := range in.UpTo(promise.MaxLegs) {
		r.Txs = slices.Grow(r.Txs, 1)[:i+1]
		tx, hash, from := &r.Txs[i], in.Hash(), in.Address()
		if tx.Parse(in.Bytes()) != nil {
			in.Fail()
		}
		tx.Hash, tx.From = hash, from
	}
	if len(r.Txs) == 0 || r.MaxBlocksAhead == 0 {
		in.Fail()
	}
}
