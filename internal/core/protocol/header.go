package protocol

import (
	"cmp"
	"math/big"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/keelhaul/keelhaul/internal/core/evm"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
)

// Hash returns the block's hash in a network with that genesis.
func (h *Header) Hash(g *genesis.Genesis) common.Hash {
	if h.Executed != "" {
		return crypto.Keccak256Hash([]byte(h.Executed))
	}
	chain := g.ChainByID(h.ChainID)
	if chain < 0 { // No header of an unknown chain is valid, but it may be hashed to find that out.
		return h.plainHash()
	}
	return h.Ethereum(g, chain).Hash()
}

// SetParameters gives a block that is being sealed those of its chain's parameters that can change. The header holds
// them, so that its hash does not depend on whether its reader has heard of a change. A block that was filled under a
// higher limit shows the gas that it used as its limit.
func (h *Header) SetParameters(c *genesis.Chain) {
	h.GasLimit, h.FeeRecipient = c.ParametersAt(h.Number)
	h.GasLimit = max(h.GasLimit, h.GasUsed)
	if h.GasLimit == c.FirstGasLimit() {
		h.GasLimit = 0
	}
}

// plainHash returns the Keccak of the header's RLP without Payments, whose effect StateDigest covers. So the hash of a
// simulated chain's block follows from what Ethereum's clients see of it.
func (h *Header) plainHash() common.Hash {
	plain := *h
	plain.Payments = ""
	encoded, _ := rlp.EncodeToBytes(&plain) // No field can fail to encode.
	return crypto.Keccak256Hash(encoded)
}

// Ethereum returns the header as Ethereum's clients see it. chain is the index of its chain in the genesis.
func (h *Header) Ethereum(g *genesis.Genesis, chain int) *types.Header {
	shown := &types.Header{
		Number:     new(big.Int).SetUint64(uint64(h.Number)),
		ParentHash: h.ParentHash,
		TxHash:     h.TxRoot,
		Root:       h.StateDigest,
		GasLimit:   cmp.Or(h.GasLimit, g.Chains[chain].FirstGasLimit()),
		Coinbase:   h.FeeRecipient,
		GasUsed:    h.GasUsed,
		BaseFee:    new(big.Int).SetUint64(g.Chains[chain].BaseFee),
		Time:       h.Time(g, chain),
		MixDigest:  h.plainHash(), // So the block's hash also covers the chain ID, and TxRoot in every case.

		Difficulty:  new(big.Int),
		ReceiptHash: types.EmptyReceiptsHash,
		UncleHash:   types.EmptyUncleHash,
	}
	// Ethereum's clients demand the root of the empty trie for a block without transactions. Such a block used no gas,
	// because it has no positions or only void ones.
	if h.GasUsed == 0 {
		shown.TxHash = types.EmptyTxsHash
	}
	return shown
}

// Time returns the block's timestamp, in Unix seconds.
func (h *Header) Time(g *genesis.Genesis, chain int) uint64 {
	return (uint64(g.UndelayedSealMs(chain, h.Number)) + h.DelayMs) / 1000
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

// GenesisHeader returns a chain's first block, which is final from the start. That is block 0, unless the chain has brought a number.
func GenesisHeader(g *genesis.Genesis, chain int) Header {
	h := Header{ChainID: g.Chains[chain].ChainID, ParentHash: g.Origin(), TxRoot: TxRoot(nil)}
	if g.Chains[chain].IsEVM() {
		h.Executed, h.StateDigest = evm.Encode(evm.BroughtHeaders(g, chain)[0]), g.Chains[chain].BroughtDigest
		h.Number = g.Chains[chain].BroughtNumber
	}
	return h
}

// StartHeader returns the block from which the record follows a chain: its block 0, or the head that a successor
// inherits.
func StartHeader(g *genesis.Genesis, chain int) Header {
	if g.Succession != nil && chain < len(g.Succession.Heads) {
		return Header(g.Succession.Heads[chain])
	}
	return GenesisHeader(g, chain)
}
