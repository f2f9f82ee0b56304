package protocol

import (
	"crypto/ecdsa"

	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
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

// IsFromOperator reports whether the network's operator has signed the order.
func (o *OverrideOrder) IsFromOperator(g *genesis.Genesis) bool {
	key, err := crypto.SigToPub(o.digest(g), o.Signature)
	return err == nil && crypto.PubkeyToAddress(*key) == g.Operator
}
