package rulestest

import (
	"crypto/ecdsa"
	"encoding/binary"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/keelhaul/keelhaul/promise"
)

// SignOrder signs typed data. The domain's separator is written out here, so that no test shares it with the rules.
func SignOrder(d promise.Domain, order *promise.OperatorOrder, key *ecdsa.PrivateKey) [65]byte {
	hash := func(text string) []byte { return crypto.Keccak256([]byte(text)) }
	separator := crypto.Keccak256(hash("EIP712Domain(string name,string version,uint256 chainId,bytes32 salt)"), hash("Keelhaul"), hash("1"),
		common.LeftPadBytes(binary.BigEndian.AppendUint64(nil, d.ChainID), 32), d.Salt[:])
	signature, _ := crypto.Sign(crypto.Keccak256([]byte{0x19, 0x01}, separator, order.Hash().Bytes()), key) // The key and the digest are valid.
	signature[64] += 27
	return [65]byte(signature)
}
