package protocol

import (
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
)

// Hash returns the block's hash: Keccak of the header's RLP.
func (h *Header) Hash() common.Hash {
	encoded, _ := rlp.EncodeToBytes(h) // No field can fail to encode.
	return crypto.Keccak256Hash(encoded)
}

// TxRoot returns the Header.TxRoot of a block with these hashes.
func TxRoot(hashes []common.Hash) (root common.Hash) {
	keccak := crypto.NewKeccakState()
	for i := range hashes {
		keccak.Write(hashes[i][:])
	}
	keccak.Read(root[:])
	return root
}

// GenesisHeader returns a chain's block 0, which is final from the start.
func GenesisHeader(g *genesis.Genesis, chain int) Header {
	return Header{ChainID: g.Chains[chain].ChainID, ParentHash: g.Hash(), TxRoot: TxRoot(nil)}
}
