package protocol

import (
	"crypto/ecdsa"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/promise"
)

func (o *OverrideOrder) digest(g *genesis.Genesis) []byte {
	encoded, _ := rlp.EncodeToBytes(o) // An order has no field that can fail to encode.
	return crypto.Keccak256([]byte("keelhaul override"), g.Hash().Bytes(), encoded)
}

// Sign sets the order's Signature.
func (o *OverrideOrder) Sign(g *genesis.Genesis, operator *ecdsa.PrivateKey) (err error) {
	o.Signature, err = crypto.Sign(o.digest(g), operator)
	return err
}

// AsOrder returns the typed data that a key which is in no file signs for the order.
func (o *OverrideOrder) AsOrder(g *genesis.Genesis) *promise.OperatorOrder {
	return &promise.OperatorOrder{Action: "override the sequencers' log", Digest: common.Hash(o.digest(g))}
}

// IsFromOperator reports whether the network's operator has signed the order, by Sign or AsOrder.
func (o *OverrideOrder) IsFromOperator(g *genesis.Genesis) bool {
	if o.AsOrder(g).IsSignedBy(g.Domain(), o.Signature, g.CurrentOperator()) {
		return true
	}
	key, err := crypto.SigToPub(o.digest(g), o.Signature)
	return err == nil && crypto.PubkeyToAddress(*key) == g.CurrentOperator()
}
