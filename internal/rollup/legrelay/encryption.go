package legrelay

import (
	"crypto/ecdh"
	"crypto/hpke"

	"github.com/keelhaul/keelhaul/internal/core/protobuf"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
)

// The sequencers may die before a block is due, so a chain that is cut off needs its legs at once. No relay may read a transaction
// before its block, and so those travel encrypted, under a key that the chain's node makes for the one question.

// addKey gives a question a new key, for which the asker vouches, and returns its private half.
func addKey(network *config.Network, asker *config.Identity, want *protocol.WantOverdueLegs) (hpke.PrivateKey, error) {
	key, err := hpke.DHKEM(ecdh.X25519()).GenerateKey()
	if err != nil {
		return nil, err
	}
	want.Key = key.PublicKey().Bytes()
	want.Certificate, want.Signature = asker.Sign(want.KeyText(network.Genesis.Hash()))
	return key, nil
}

// isKeyOfChain reports whether a node of the question's chain has vouched for its key.
func isKeyOfChain(network *config.Network, self *config.Identity, want *protocol.WantOverdueLegs) bool {
	owner, err := self.SignerOf(want.KeyText(network.Genesis.Hash()), want.Certificate, want.Signature)
	return err == nil && isNodeOf(network, owner, want.ChainID)
}

func encrypt(key []byte, legs *protocol.OverdueLegs) (*protocol.OverdueLegs, error) {
	public, err := hpke.DHKEM(ecdh.X25519()).NewPublicKey(key)
	if err != nil {
		return nil, err
	}
	encrypted, err := hpke.Seal(public, hpke.HKDFSHA256(), hpke.AES128GCM(), nil, protobuf.Encode(legs))
	return &protocol.OverdueLegs{Encrypted: encrypted}, err
}

func decrypt(key hpke.PrivateKey, encrypted []byte) (*protocol.OverdueLegs, error) {
	encoded, err := hpke.Open(key, hpke.HKDFSHA256(), hpke.AES128GCM(), nil, encrypted)
	if err != nil {
		return nil, err
	}
	legs := new(protocol.OverdueLegs)
	return legs, protobuf.Decode(encoded, legs)
}
