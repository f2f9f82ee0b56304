package promise

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/bits"
	"slices"
	"strconv"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/holiman/uint256"
	"github.com/valyala/fastjson"

	"github.com/keelhaul/keelhaul/internal/platform/fasthex"
)

// MarshalJSON returns the receipt as a gateway sends it.
func (r Receipt) MarshalJSON() ([]byte, error) { return r.AppendJSON(nil), nil }

// UnmarshalJSON reads a receipt as a gateway sends it. It does not verify the receipt.
func (r *Receipt) UnmarshalJSON(text []byte) error {
	if r.readCompact(text) {
		return nil
	}
	v, err := fastjson.ParseBytes(text)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidReceipt, err)
	}
	return r.FromJSON(v)
}

// AppendJSON appends what MarshalJSON returns. It avoids allocating, for programs that handle every receipt of a
// network.
func (r *Receipt) AppendJSON(b []byte) []byte {
	b = r.Promise.AppendJSON(append(b, `{"promise":`...))
	b = appendQuantity(b, `,"batch":{"epoch":`, uint64(r.Batch.Epoch))
	b = appendQuantity(b, `,"firstSequence":`, uint64(r.Batch.FirstSequence))
	b = appendQuantity(b, `,"count":`, uint64(r.Batch.Count))
	b = appendData(b, `,"root":`, r.Batch.Root[:])
	b = append(b, `},"proof":[`...)
	for i := range r.Proof {
		b = appendData(b, separator(i), r.Proof[i][:])
	}
	return append(appendData(b, `],"signature":`, r.Signature[:]), '}')
}

// AppendJSON appends the promise in the form that it has inside a receipt.
func (p *Promise) AppendJSON(b []byte) []byte {
	b = appendQuantity(b, `{"sequence":`, uint64(p.Sequence))
	b = appendData(b, `,"requestId":`, p.RequestID[:])
	b = appendData(b, `,"beneficiary":`, p.Beneficiary[:])
	b = appendAmount(b, `,"penalty":`, &p.Penalty)
	b = appendQuantity(b, `,"deadline":`, p.Deadline)
	b = append(b, `,"legs":[`...)
	for i := range p.Legs {
		leg := &p.Legs[i]
		b = appendQuantity(append(b, separator(i)...), `{"chainId":`, leg.ChainID)
		b = appendQuantity(b, `,"blockNumber":`, uint64(leg.BlockNumber))
		b = appendQuantity(b, `,"position":`, uint64(leg.Position))
		b = append(appendData(b, `,"txHash":`, leg.TxHash[:]), '}')
	}
	return append(b, `]}`...)
}

func separator(index int) string {
	if index == 0 {
		return ""
	}
	return ","
}

func appendQuantity(b []byte, prefix string, n uint64) []byte {
	return append(strconv.AppendUint(append(append(b, prefix...), `"0x`...), n, 16), '"')
}

func appendAmount(b []byte, prefix string, n *uint256.Int) []byte {
	if n.IsUint64() {
		return appendQuantity(b, prefix, n.Uint64())
	}
	return strconv.AppendQuote(append(b, prefix...), n.Hex())
}

func appendData(b []byte, prefix string, data []byte) []byte {
	return append(fasthex.AppendEncode(append(append(b, prefix...), `"0x`...), data), '"')
}

// FromJSON is UnmarshalJSON for a value that is already parsed. The receipt keeps no reference to v.
func (r *Receipt) FromJSON(v *fastjson.Value) error {
	var in jsonReader
	*r = Receipt{}
	in.once(v, "promise", "batch", "proof", "signature")
	in.promise(v.Get("promise"), &r.Promise)
	batch := v.Get("batch")
	in.once(batch, "epoch", "firstSequence", "count", "root")
	r.Batch.Epoch = Epoch(in.quantity(batch, "epoch", 64))
	r.Batch.FirstSequence = Sequence(in.quantity(batch, "firstSequence", 64))
	r.Batch.Count = uint32(in.quantity(batch, "count", 32))
	in.data(batch.Get("root"), "root", r.Batch.Root[:])
	proof := in.list(v, "proof", MaxProofLength)
	r.Proof = make([]common.Hash, len(proof))
	for i, v := range proof {
		in.data(v, "proof", r.Proof[i][:])
	}
	in.data(v.Get("signature"), "signature", r.Signature[:])
	return in.err
}

// FromJSON reads the promise in the form that it has inside a receipt, and ignores any other members of v.
func (p *Promise) FromJSON(v *fastjson.Value) error {
	var in jsonReader
	in.promise(v, p)
	return in.err
}

// A jsonReader reads fields from parsed JSON. It remembers the first field that it could not read, so that its caller
// needs to check for an error only once.
type jsonReader struct{ err error }

func (in *jsonReader) require(ok bool, name string) {
	if !ok && in.err == nil {
		in.err = fmt.Errorf("%w: %s is missing or malformed", ErrInvalidReceipt, name)
	}
}

// once requires that an object has none of the named members twice. Readers of JSON differ in which of two they take,
// and Go's ignores case, so another program could otherwise read terms that were never verified.
func (in *jsonReader) once(object *fastjson.Value, names ...string) {
	var seen uint
	object.GetObject().Visit(func(key []byte, _ *fastjson.Value) {
		i := bits.TrailingZeros(^seen) // Gateways send the members in order.
		if i == len(names) || string(key) != names[i] {
			i = slices.IndexFunc(names, func(name string) bool { return bytes.EqualFold(key, []byte(name)) })
		}
		if i < 0 {
			return
		}
		if seen&(1<<i) != 0 && in.err == nil {
			in.err = fmt.Errorf("%w: %s is given twice", ErrInvalidReceipt, names[i])
		}
		seen |= 1 << i
	})
}

func (in *jsonReader) promise(statement *fastjson.Value, p *Promise) {
	in.once(statement, "sequence", "requestId", "beneficiary", "penalty", "deadline", "legs")
	p.Sequence = Sequence(in.quantity(statement, "sequence", 64))
	p.Deadline = in.quantity(statement, "deadline", 64)
	in.data(statement.Get("requestId"), "requestId", p.RequestID[:])
	in.data(statement.Get("beneficiary"), "beneficiary", p.Beneficiary[:])
	in.require(p.Penalty.SetFromHex(string(statement.GetStringBytes("penalty"))) == nil, "penalty")
	legs := in.list(statement, "legs", MaxLegs)
	p.Legs = make([]Leg, len(legs))
	for i, v := range legs {
		leg := &p.Legs[i]
		in.once(v, "chainId", "blockNumber", "position", "txHash")
		leg.ChainID = in.quantity(v, "chainId", 64)
		leg.BlockNumber = BlockNumber(in.quantity(v, "blockNumber", 64))
		leg.Position = Position(in.quantity(v, "position", 32))
		in.data(v.Get("txHash"), "txHash", leg.TxHash[:])
	}
}

// quantity reads a hex number that must fit into that many bits.
func (in *jsonReader) quantity(object *fastjson.Value, name string, bits int) uint64 {
	var n hexutil.Uint64
	text := object.GetStringBytes(name)
	in.require(len(text) > 0 && n.UnmarshalText(text) == nil && n>>bits == 0, name)
	return uint64(n)
}

// data reads a hex string that must have exactly as many bytes as into.
func (in *jsonReader) data(v *fastjson.Value, name string, into []byte) {
	text := v.GetStringBytes()
	in.require(len(text) >= 2 && string(text[:2]) == "0x" && fasthex.Decode(into, text[2:]), name)
}

// list reads an array that may have at most limit items.
func (in *jsonReader) list(object *fastjson.Value, name string, limit int) []*fastjson.Value {
	v := object.Get(name)
	items := v.GetArray()
	in.require(v != nil && v.Type() == fastjson.TypeArray && len(items) <= limit, name)
	return items[:min(len(items), limit)]
}

// A jsonDomain is a Domain in the form that EIP-712 libraries take.
type jsonDomain struct {
	Name    string         `json:"name"`
	Version string         `json:"version"`
	ChainID hexutil.Uint64 `json:"chainId"`
	Salt    common.Hash    `json:"salt"`
}

// MarshalJSON returns the domain as keelhaul_network shows it.
func (d Domain) MarshalJSON() ([]byte, error) {
	return json.Marshal(jsonDomain{domainName, domainVersion, hexutil.Uint64(d.ChainID), d.Salt})
}

// UnmarshalJSON reads the domain as keelhaul_network shows it.
func (d *Domain) UnmarshalJSON(text []byte) error {
	var in jsonDomain
	if err := json.Unmarshal(text, &in); err != nil {
		return err
	}
	if in.Name != domainName || in.Version != domainVersion {
		return fmt.Errorf("the domain is %q version %q, and this package knows only %s version %s",
			in.Name, in.Version, domainName, domainVersion)
	}
	*d = Domain{ChainID: uint64(in.ChainID), Salt: in.Salt}
	return nil
}
