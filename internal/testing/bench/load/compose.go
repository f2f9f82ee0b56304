package load

import (
	"encoding/binary"
	"encoding/hex"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/testing/history"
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

// encode encodes the transaction into buffer. If sig is nil, it returns the bytes that are signed.
func (t *transaction) encode(buffer []byte, sig *signature) []byte {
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
		r := sig.r.Bytes()
		s := sig.s.Bytes()
		w.WriteBool(sig.odd)
		w.WriteBytes(common.TrimLeftZeroes(r[:]))
		w.WriteBytes(common.TrimLeftZeroes(s[:]))
	}
	w.ListEnd(all)
	return w.AppendToBytes(append(buffer[:0], types.DynamicFeeTxType))
}

// scratch is memory that compose reuses.
type scratch struct {
	txs    []transaction
	raw    []byte
	keccak crypto.KeccakState
}

var scratches = sync.Pool{New: func() any { return &scratch{keccak: crypto.NewKeccakState()} }}

// randomData returns that many random bytes, in the memory of buffer.
func randomData(buffer []byte, random *rand.PCG, size int) []byte {
	buffer = buffer[:0]
	for len(buffer) < size {
		buffer = binary.LittleEndian.AppendUint64(buffer, random.Uint64())
	}
	return buffer[:size]
}

// compose signs the legs of a, with the nonces that r holds, and returns the call up to its ID. It fills in each leg's
// gas, size and hash in r.
//
// Noise spoils only the last leg, so that the audit notices if a refused bundle's other legs leave a trace. An invalid
// leg has either a signature with a high s, or an encoding that lacks its last byte.
func (g *Generator) compose(a *workload.Arrival, r *history.Request) []byte {
	s := scratches.Get().(*scratch)
	defer scratches.Put(s)
	size := callOverhead
	for _, leg := range a.Legs {
		size += legOverhead + 2*leg.Transaction.DataBytes
	}
	call := append(make([]byte, 0, size), callStart...)
	random := rand.NewPCG(uint64(g.run.Workload.Seed), a.Serial)
	s.txs = slices.Grow(s.txs[:0], len(r.Legs))[:len(r.Legs)]
	for i := range r.Legs {
		leg, tx := &r.Legs[i], &s.txs[i]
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
			tx.value.Add(&tx.value, new(uint256.Int).Lsh(g.run.Genesis.InitialBalance, 1))
		}
	}
	if r.IsBound {
		g.bind(s, r)
	}
	for i := range r.Legs {
		leg, tx := &r.Legs[i], &s.txs[i]
		s.raw = tx.encode(s.raw, nil)
		sig := g.keys.sign(r.Sender, crypto.HashData(s.keccak, s.raw))
		invalid := i == len(r.Legs)-1 && a.Kind == workload.Invalid
		if invalid && a.Serial%2 == 0 {
			sig.flip()
		}
		s.raw = tx.encode(s.raw, &sig)
		if invalid && a.Serial%2 == 1 {
			s.raw = s.raw[:len(s.raw)-1]
		}
		leg.Gas = uint32(tx.gas)
		leg.Bytes = uint32(len(s.raw))
		leg.Hash = crypto.HashData(s.keccak, s.raw)
		call = append(hex.AppendEncode(append(call, `"0x`...), s.raw), `",`...)
	}
	call[len(call)-1] = ']'
	if r.IsBound {
		call = g.appendTerms(call, r)
	}
	if a.NextBlockOnly {
		call = append(call, `,"maxBlocksAhead":"0x1"`...)
	}
	return append(call, `}],"id":`...)
}

// finishCall appends the ID and the closing brace to a call.
func finishCall(call []byte, id uint64) []byte { return append(strconv.AppendUint(call, id, 10), '}') }
