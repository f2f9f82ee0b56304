package protocol

import (
	"cmp"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/core/wire"
	"github.com/keelhaul/keelhaul/internal/platform/batchcrypto/keccak"
	"github.com/keelhaul/keelhaul/promise"
)

// A Quote says on what terms some legs would be admitted now.
type Quote struct {
	Legs       []QuotedLeg `pb:"1"`
	Penalty    uint256.Int `pb:"2"` // what the request would get at those prices
	MaxPenalty uint256.Int `pb:"3"` // the most that is on sale on all the legs' chains
}

// A QuotedLeg is the block of one leg of a Quote, and the gas price that the leg must pay.
type QuotedLeg struct {
	Block    promise.BlockNumber `pb:"1"`
	GasPrice uint256.Int         `pb:"2"`
	// If the tables are full, and value would give the recipient an account, a leg with value must also offer AccountPrice.
	// RefusesValue says instead that no price is enough.
	AccountPrice uint64 `pb:"236"`
	RefusesValue bool   `pb:"237"`
	// HasOwnEther and HasSurety are those of penalty.PaidLeg. Both are false unless some fee of the bundle does not count.
	HasOwnEther bool `pb:"410"`
	HasSurety   bool `pb:"411"`
}

// Payee returns the beneficiary of the request's promise.
func (r *Request) Payee() common.Address { return cmp.Or(r.Beneficiary, r.Txs[0].From) }

// NamesCover reports whether the request names its penalty or its beneficiary.
func (r *Request) NamesCover() bool { return !r.Penalty.IsZero() || r.Beneficiary != common.Address{} }

// checkConsent sets Objection in each request. It hashes only the requests that have a bound leg, and those together.
func checkConsent(requests []Request) {
	var bound []*Request
	var legs []*ethtx.Tx
	for i := range requests {
		r, isBound := &requests[i], false
		for j := range r.Txs {
			isBound = isBound || r.Txs[j].IsBound()
		}
		if r.Beneficiary != (common.Address{}) && r.Beneficiary != r.Txs[0].From && !r.Txs[0].IsBound() {
			r.Objection = refusal.UnauthorizedBeneficiary
		}
		if isBound {
			bound = append(bound, r)
			for j := range r.Txs {
				legs = append(legs, &r.Txs[j])
			}
		}
	}
	if len(bound) > 0 {
		checkBindings(bound, legs)
	}
}

// checkBindings sets Objection in each request that has a leg which is bound to another bundle. legs has all their legs.
func checkBindings(requests []*Request, legs []*ethtx.Tx) {
	sums := make([]common.Hash, len(legs)+len(requests))
	digests, hashes := sums[:len(legs)], sums[len(legs):]
	keccak.SumAll(digests, func(i int, b []byte) []byte { return legs[i].AppendLeg(b) })
	keccak.SumAll(hashes, func(i int, b []byte) []byte {
		r := requests[i]
		bundle := promise.Bundle{
			Beneficiary: r.Payee(), Penalty: r.Penalty, MinPenalty: r.MinPenalty, ExpiresAtMs: r.ExpiresAtMs,
			Legs: make([]promise.BundleLeg, len(r.Txs), promise.MaxLegs),
		}
		for j := range r.Txs {
			blocks := r.BlocksOn(r.Txs[j].ChainID)
			bundle.Legs[j] = promise.BundleLeg{Sender: r.Txs[j].From, Digest: digests[j], MinBlock: blocks.Min, MaxBlock: blocks.Max}
		}
		digests = digests[len(r.Txs):]
		return bundle.AppendPacked(b)
	})
	for i, r := range requests {
		for j := range r.Txs {
			if hash, isBound := r.Txs[j].Binding(); isBound && hash != hashes[i] {
				r.Objection, r.ObjectingLeg = refusal.BundleRequired, uint8(j)
				break
			}
		}
	}
}

func appendQuoteRequest(b []byte, r *Request) []byte {
	b = wire.AppendUint(wire.AppendAmount(b, &r.Penalty), uint64(len(r.Drafts)))
	for i := range r.Drafts {
		b = wire.AppendBytes(b, r.Drafts[i].Raw)
	}
	return b
}

func readQuoteRequest(in *wire.Reader) (penalty uint256.Int, drafts []ethtx.Tx) {
	penalty = in.Amount()
	drafts = make([]ethtx.Tx, in.UpTo(promise.MaxLegs))
	for i := range drafts {
		if drafts[i].Parse(in.Bytes()) != nil || drafts[i].Gas == 0 || drafts[i].Gas > ethtx.MaxGas {
			in.Fail()
		}
	}
	if len(drafts) == 0 {
		in.Fail()
	}
	return penalty, drafts
}
