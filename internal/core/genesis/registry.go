package genesis

import (
	"encoding/json"
	"io"

	"github.com/ethereum/go-ethereum/rlp"
)

// A Registry is a network's list of chains after some settlement block. Operator transactions in the record change it.
// The list only grows: a chain keeps its index, name and ID for ever, also after it has left. Nobody changes a Registry
// that exists.
type Registry struct {
	// Version counts the changes since the genesis, whose list has version 0.
	Version uint64  `json:"version" pb:"1"`
	Chains  []Chain `json:"chains" pb:"2"`
	// Operators is that of Genesis.
	Operators []OperatorChange `json:"operators,omitempty" pb:"670"`
}

// EncodeRLP stores a Registry as JSON, so that a chain can gain parameters.
func (r *Registry) EncodeRLP(w io.Writer) error {
	text, _ := json.Marshal(r) // No field can fail to encode.
	return rlp.Encode(w, [][]byte{text})
}

// DecodeRLP reads what EncodeRLP wrote.
func (r *Registry) DecodeRLP(in *rlp.Stream) error {
	var encoded [1][]byte
	if err := in.Decode(&encoded); err != nil {
		return err
	}
	return json.Unmarshal(encoded[0], r)
}

// Registry returns the chains of g.
func (g *Genesis) Registry() *Registry { return &Registry{g.RegistryVersion, g.Chains, g.Operators} }

// With returns the rules of the same network, with the chains of r. It returns g itself unless r is newer than g's own
// list. r may be nil.
func (g *Genesis) With(r *Registry) *Genesis {
	if r == nil || r.Version <= g.RegistryVersion {
		return g
	}
	next := *g
	next.founding, next.RegistryVersion, next.Chains = g.Founding(), r.Version, r.Chains
	if len(r.Operators) > len(g.Operators) {
		next.Operators = r.Operators
	}
	return &next
}

// Founding returns the genesis as its file has it, before any change to the chains.
func (g *Genesis) Founding() *Genesis {
	if g.founding != nil {
		return g.founding
	}
	return g
}
