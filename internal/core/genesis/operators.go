package genesis

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"
)

// An OperatorChange gives the operator's role to another key.
type OperatorChange struct {
	Address common.Address `json:"address" pb:"1"`
	// FeesFromMs is the time of the first seals that pay it the operator's share of the fees.
	FeesFromMs int64 `json:"feesFromMs" pb:"2"`
}

// CurrentOperator returns the address that signs operator transactions now.
func (g *Genesis) CurrentOperator() common.Address {
	if n := len(g.Operators); n > 0 {
		return g.Operators[n-1].Address
	}
	return g.Operator
}

// EverOperated reports whether an address is or was the operator.
func (g *Genesis) EverOperated(address common.Address) bool {
	return address == g.Operator || slices.ContainsFunc(g.Operators, func(c OperatorChange) bool { return c.Address == address })
}

// LaterOperatorAt returns whom a seal pays the operator's share of the fees, or zero if that is still Operator.
func (g *Genesis) LaterOperatorAt(sealMs int64) common.Address {
	for _, c := range slices.Backward(g.Operators) {
		if c.FeesFromMs <= sealMs {
			return c.Address
		}
	}
	return common.Address{}
}

// SetOperator returns g with another operator.
func (g *Genesis) SetOperator(c OperatorChange) *Genesis {
	next := g.next()
	next.Operators = append(slices.Clone(g.Operators), c)
	return next
}
