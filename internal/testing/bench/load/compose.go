package load

import (
	"encoding/binary"
	"encoding/hex"
	"math/rand/v2"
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
)

const (
	gasPrice = params.GWei
	// A call ends with its id, so that a duplicate can share all that comes before.
	callStart = `{"jsonrpc":"2.0","method":"keelhaul_promise","params":[{"txs":[`
	// Enough for the rest of a call, and for a transaction's other fields in hex.
	callRoom, legRoom = 128, 288
)

// A transaction is an EIP-1559 transaction without an access list. It is encoded here because go-ethereum's type
// allocates a big.Int for each number, and would cost more than the signature.
type transaction struct {
	chainID, nonce, gas uint64
	to                  common.Address
	value               uint256.Int
	data                []byte
}

// encode returns the transaction in buffer, or without a signature what is signed.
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
	w.ListEnd(w.List())
	if sig != nil {
		r, s := sig.r.Bytes(), sig.s.Bytes()
		w.WriteBool(sig.odd)
		w.WriteBytes(common.TrimLeftZeroes(r[:]))
		w.WriteBytes(common.TrimLeftZeroes(s[:]))
	}
	w.ListEnd(all)
	return w.AppendToBytes(append(buffer[:0], types.DynamicFeeTxType))
}

// scratch is reused memory for composing.
type scratch struct {
	data, raw []byte
	keccak    crypto.KeccakState
}

var scratches = sync.Pool{New: func() any { return &scratch{keccak: crypto.NewKeccakState()} }}

func (s *scratch) randomData(random *rand.PCG, size int) []byte {
	for s.data = s.data[:0]; len(s.data) < size; {
		s.data = binary.LittleEndian.AppendUint64(s.data, random.Uint64())
	}
	return s.data[:size]
}

// compose signs the legs of a, with the nonces that r has for them, and returns the call up to its id.
// Noise spoils only the last leg, so that a bundle which leaves a trace of the others is found out.
func (g *Generator) compose(a *workload.Arrival, r *history.Request) []byte {
	s := scratches.Get().(*scratch)
	defer scratches.Put(s)
	size := callRoom
	for _, leg := range a.Legs {
		size += legRoom + 2*leg.Transaction.DataBytes
	}
	call, random := append(make([]byte, 0, size), callStart...), rand.NewPCG(uint64(g.run.Workload.Seed), a.Serial)
	for i := range r.Legs {
		leg, kind := &r.Legs[i], a.Legs[i].Transaction
		// The value is small, and makes every transaction of the run distinct, even if it retries a refused nonce.
		tx := transaction{
			chainID: g.run.Genesis.Chains[leg.Chain].ChainID, nonce: uint64(leg.Nonce), gas: kind.Gas,
			to: g.keys.addresses[leg.Recipient], value: uint256.Int{a.Serial}, data: s.randomData(random, kind.DataBytes),
		}
		last := i == len(r.Legs)-1
		if last && a.Kind == workload.Overspend {
			tx.value.Add(&tx.value, new(uint256.Int).Lsh(g.run.Genesis.InitialBalance, 1))
		}
		s.raw = tx.encode(s.raw, nil)
		sig := g.keys.sign(r.Sender, crypto.HashData(s.keccak, s.raw))
		invalid := last && a.Kind == workload.Invalid
		if invalid && a.Serial%2 == 0 {
			sig.flip()
		}
		if s.raw = tx.encode(s.raw, &sig); invalid && a.Serial%2 == 1 {
			s.raw = s.raw[:len(s.raw)-1]
		}
		leg.Gas, leg.Bytes, leg.Hash = uint32(kind.Gas), uint32(len(s.raw)), crypto.HashData(s.keccak, s.raw)
		call = append(hex.AppendEncode(append(call, `"0x`...), s.raw), `",`...)
	}
	call[len(call)-1] = ']'
	if a.NextBlockOnly {
		call = append(call, `,"maxBlocksAhead":"0x1"`...)
	}
	return append(call, `}],"id":`...)
}

func finishCall(call []byte, id uint64) []byte { return append(strconv.AppendUint(call, id, 10), '}') }
