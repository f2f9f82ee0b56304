package record

import (
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
)

// HeaderSize is the size of the header with which a block's encoding begins.
const HeaderSize = headerSize

// HashesOf returns the hash of the block that begins with header, and that of its parent.
func HashesOf(header []byte) (hash, parent common.Hash) {
	return crypto.Keccak256Hash(header[:headerSize]), common.Hash(header[parentOffset:])
}
