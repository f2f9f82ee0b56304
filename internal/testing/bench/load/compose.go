package load

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/platform/batchcrypto/keccak"
	"github.com/keelhaul/keelhaul/internal/platform/fasthex"
	"github.com/keelhaul/keelhaul/internal/testing/workload"
	"github.com/keelhaul/keelhaul/promise"
)

const (
	gasPrice = params.GWei
	// callStart begins every call. A call ends with its ID, so that a duplicate can share all the bytes before the ID.
	// It insists on the full penalty, so that every receipt can be checked against the formula.
	callStart = `{"jsonrpc":"2.0","method":"keelhaul_promise","params":[{"acceptLowerPenalty":false,"txs":[`
	// callOverhead is enough bytes for a call without its legs, and legOverhead for a transaction in hex without its
	// data.
	callOverhead = 160
	legOverhead  = 288
)

// A transaction is an EIP-1559 transaction, whose access list has at most a binding.
// It is encoded here because go-ethereum's type
// allocates a big.Int for each number, and would cost more than the signature.
type transaction struct {
	chainID, nonce, gas uint64
	to                  common.Address
	value               uint256.Int
	data                []byte
	binding             *common.Hash
}

// appendTo appends the transaction's encoding. If sig is nil, it appends the bytes that are signed.
func (t *transaction) appendTo(buffer []byte, sig *signature) []byte {
	w := rlp.NewEncoderBuffer(nil)
	defer w.Flush() // with no writer, this only releases w
	all := w.List()
	for _, n := range [...]uint64{t.chainID, t.nonce, gasPrice, gasPrice, t.gas} {
		w.WriteUint64(n)
	}
	w.WriteBytes(t.to[:])
	w.WriteUint256(&t.value)
	w.WriteBytes(t.data)
	accessList := w.List()
	if t.binding != nil {
		entry := w.List()
		w.WriteBytes(promise.BindingAddress[:])
		keys := w.List()
		w.WriteBytes(t.binding[:])
		w.ListEnd(keys)
		w.ListEnd(entry)
	}
	w.ListEnd(accessList)
	if sig != nil {
		w.WriteBool(sig.odd)
		w.WriteUint256(&sig.r)
		w.WriteUint256(new(uint256.Int(sig.s)))
	}
	w.ListEnd(all)
	return w.AppendToBytes(append(buffer, types.DynamicFeeTxType))
}

// A legRef names one leg of a request.
type legRef struct {
	*request
	index int
}

// scratch is memory that compose reuses. Its slices have an element for each leg.
type scratch struct {
	legs            []legRef
	txs             []transaction
	digests, hashes []common.Hash
}

var scratches = sync.Pool{New: func() any { return new(scratch) }}

func resize[T any](s []T, length int) []T { return slices.Grow(s[:0], length)[:length] }

// randomData returns that many random bytes, in the memory of buffer.
func randomData(buffer []byte, random *rand.PCG, size int) []byte {
	buffer = buffer[:0]
	for len(buffer) < size {
		buffer = binary.LittleEndian.AppendUint64(buffer, random.Uint64())
	}
	return buffer[:size]
}

// compose signs the requests' legs, with the nonces that they hold, and sets each request's call. It fills in each leg's
// gas, size and hash. Many requests cost less than one each, since their legs are hashed side by side.
//
// Noise spoils only the last leg, so that the audit notices if a refused bundle's other legs leave a trace. An invalid
// leg has either a signature with a high s, or an encoding that lacks its last byte.
func (g *Generator) compose(requests ...*request) {
	s := scratches.Get().(*scratch)
	defer scratches.Put(s)
	s.legs = s.legs[:0]
	for _, r := range requests {
		for i := range r.Legs {
			s.legs = append(s.legs, legRef{r, i})
		}
	}
	count := len(s.legs)
	s.txs, s.digests, s.hashes = resize(s.txs, count), resize(s.digests, count), resize(s.hashes, count)
	unfilled := s.txs
	for _, r := range requests {
		g.fill(unfilled[:len(r.Legs)], r)
		unfilled = unfilled[len(r.Legs):]
		size := callOverhead
		for _, leg := range r.arrival.Legs {
			size += legOverhead + 2*leg.Transaction.DataBytes
		}
		r.call = append(make([]byte, 0, size), callStart...)
	}
	keccak.SumAll(s.digests, func(i int, raw []byte) []byte { return s.txs[i].appendTo(raw, nil) })
	keccak.SumAll(s.hashes, func(i int, raw []byte) []byte {
		r := s.legs[i]
		sig := g.keys.sign(r.Sender, s.digests[i])
		invalid := r.index == len(r.Legs)-1 && r.Kind == workload.Invalid
		if invalid && r.arrival.Serial%2 == 0 {
			sig.flip()
		}
		raw = s.txs[i].appendTo(raw, &sig)
		if invalid && r.arrival.Serial%2 == 1 {
			raw = raw[:len(raw)-1]
		}
		r.Legs[r.index].Bytes = uint32(len(raw))
		r.call = append(fasthex.AppendEncode(append(r.call, `"0x`...), raw), `",`...)
		return raw
	})
	for i, r := range s.legs {
		r.Legs[r.index].Gas, r.Legs[r.index].Hash = uint32(s.txs[i].gas), s.hashes[i]
	}
	ids := s.digests[:len(requests)]
	keccak.SumAll(ids, func(i int, b []byte) []byte {
		for _, leg := range requests[i].Legs {
			b = append(b, leg.Hash[:]...)
		}
		return append(b, make([]byte, common.HashLength)...) // The salt is zero.
	})
	for i, r := range requests {
		r.id = ids[i]
		r.call[len(r.call)-1] = ']'
		if r.IsBound {
			r.call = g.appendTerms(r.call, r.Request)
		}
		if r.NextBlockOnly = r.arrival.NextBlockOnly; r.NextBlockOnly {
			r.call = append(r.call, `,"maxBlocksAhead":"0x1"`...)
		}
		if r.AsksResults = r.arrival.AsksResults; r.AsksResults {
			r.call = append(r.call, `,"result":true`...)
		}
		if r.arrival.AwaitsDelivery {
			r.call = append(r.call, `,"waitFor":"delivered"`...)
		}
		r.call = append(r.call, `}],"id":`...)
	}
}

// fill makes the transactions of a request's legs.
func (g *Generator) fill(txs []transaction, r *request) {
	a := r.arrival
	random := rand.NewPCG(uint64(g.run.Workload.Seed), a.Serial)
	for i := range r.Legs {
		leg, tx := &r.Legs[i], &txs[i]
		kind := a.Legs[i].Transaction
		// The value is small, and makes every transaction of the run distinct, even if it retries a refused nonce.
		*tx = transaction{
			chainID: g.run.Genesis.Chains[leg.Chain].ChainID,
			nonce:   uint64(leg.Nonce),
			gas:     kind.Gas,
			to:      g.keys.addresses[leg.Recipient],
			value:   uint256.Int{a.Serial},
			data:    randomData(tx.data, random, kind.DataBytes),
		}
		if g.run.Genesis.Chains[leg.Chain].IsEVM() {
			tx.data = appendTransfer(tx.data[:0], tx.to, a.Serial)
			tx.to, tx.gas, tx.value = g.tokens[leg.Chain], workload.TokenTransferGas, uint256.Int{}
		}
		if i == len(r.Legs)-1 && a.Kind == workload.Overspend {
			tx.value.Add(&tx.value, new(uint256.Int).Lsh(g.funds, 1))
		}
	}
	if r.IsBound {
		g.bind(txs, r.Request)
	}
}

// finishCall appends the ID and the closing brace to a call.
func finishCall(call []byte, id uint64) []byte { return append(strconv.AppendUint(call, id, 10), '}') }
