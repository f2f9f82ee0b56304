// Package evm defines the blocks of an EVM chain, as far as a node that runs no EVM must know them: block 0, the
// fillers of void positions, the credits that a block pays, and the root of its transactions.
//
// Every field of a header follows from the genesis, the parent and the block's legs. So any execution client that gets
// the same legs builds the same block.
package evm

import (
	"encoding/json"
	"maps"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
)

// HeaderGasLimit is the gas limit in every header. No block is over half full, so the base fee stays.
const HeaderGasLimit = 2e9

// NewHeader returns a header that has the fields which are the same in all blocks.
func NewHeader() *types.Header {
	return &types.Header{
		UncleHash:        types.EmptyUncleHash,
		Difficulty:       new(big.Int),
		GasLimit:         HeaderGasLimit,
		BaseFee:          big.NewInt(genesis.EVMBaseFee),
		WithdrawalsHash:  new(types.EmptyWithdrawalsHash),
		BlobGasUsed:      new(uint64),
		ExcessBlobGas:    new(uint64),
		ParentBeaconRoot: new(common.Hash),
		RequestsHash:     new(types.EmptyRequestsHash),
	}
}

// Encode returns a header in the form that a chain's log and the record hold.
func Encode(header *types.Header) genesis.EncodedHeader { return genesis.EncodedHeader(encode(header)) }

// Decode reverses Encode.
func Decode(encoded genesis.EncodedHeader) (*types.Header, error) {
	header := new(types.Header)
	return header, rlp.DecodeBytes([]byte(encoded), header)
}

// GenesisHeader returns the header of a chain's block 0. Its extra data ties the chain to its network.
func GenesisHeader(g *genesis.Genesis, chain int) *types.Header {
	h := NewHeader()
	h.Number, h.Time, h.Extra = new(big.Int), uint64(g.SealMs(chain, 0)/1000), g.Origin().Bytes()
	h.Root, h.TxHash, h.ReceiptHash = g.Chains[chain].BroughtRoot, types.EmptyTxsHash, types.EmptyReceiptsHash
	if !g.Chains[chain].HasBroughtState() {
		h.Root = g.FirstRoot(chain, func() common.Hash { return stateRoot(firstAccounts(g, chain)) })
	}
	return h
}

// BroughtHeaders returns the header of the block that has a chain's first state, and then those of the empty blocks that stand in for
// what BLOCKHASH can see from there.
func BroughtHeaders(g *genesis.Genesis, chain int) []*types.Header {
	const visibleHashes = 256
	last := g.Chains[chain].BroughtNumber
	first := GenesisHeader(g, chain)
	var headers []*types.Header
	for number := last - min(last, visibleHashes); number <= last; number++ {
		h := types.CopyHeader(first)
		h.Number, h.Time = new(big.Int).SetUint64(uint64(number)), uint64(g.SealMs(chain, number)/1000)
		if len(headers) > 0 {
			h.ParentHash = headers[len(headers)-1].Hash()
		}
		headers = append(headers, h)
	}
	slices.Reverse(headers)
	return headers
}

func stateRoot(alloc types.GenesisAlloc) common.Hash {
	accounts := make([]trieEntry, 0, len(alloc))
	for address, a := range alloc {
		storage, code := types.EmptyRootHash, types.EmptyCodeHash
		if len(a.Storage) > 0 || len(a.Code) > 0 {
			storage, code = storageRoot(a.Storage), crypto.Keccak256Hash(a.Code)
		}
		accounts = append(accounts, newTrieEntry(crypto.Keccak256(address[:]), encode([]any{a.Nonce, a.Balance, storage, code})))
	}
	return trieRoot(accounts)
}

// vaultCode reverts unless the transaction's own sender has called it. Ether from a contract could be no deposit, and would be out of
// its owner's reach. That the book admits only announced transfers takes care of the senders.
var vaultCode = []byte{
	0x33, 0x32, 0x14, // CALLER, ORIGIN, EQ
	0x60, 0x09, 0x57, // PUSH1 9, JUMPI
	0x5f, 0x5f, 0xfd, // PUSH0, PUSH0, REVERT
	0x5b, // JUMPDEST
}

// VaultGas is what vaultCode takes to accept a transfer.
const VaultGas = 21

// systemAccounts returns the accounts that a chain begins with, beside its users'.
func systemAccounts(c *genesis.Chain) types.GenesisAlloc {
	contract := func(code []byte) types.Account { return types.Account{Nonce: 1, Code: code, Balance: new(big.Int)} }
	// Ethereum requires code for the two queues of requests to validators. There are no validators, so both stay empty.
	stop := []byte{0}
	alloc := types.GenesisAlloc{
		genesis.Filler:                     {Balance: new(big.Int).Lsh(big.NewInt(1), 96)},
		params.BeaconRootsAddress:          contract(params.BeaconRootsCode),
		params.HistoryStorageAddress:       contract(params.HistoryStorageCode),
		params.DeterministicFactoryAddress: contract(params.DeterministicFactoryCode),
		params.WithdrawalQueueAddress:      contract(stop),
		params.ConsolidationQueueAddress:   contract(stop),
	}
	if c.GuardsVault {
		alloc[genesis.DepositVault] = contract(vaultCode)
	}
	if c.HasUsualContracts() {
		maps.Copy(alloc, usualContracts())
	}
	return alloc
}

// firstAccounts returns the state of block 0, unless the chain has brought one.
func firstAccounts(g *genesis.Genesis, chain int) types.GenesisAlloc {
	if g.Chains[chain].HasBroughtState() {
		return types.GenesisAlloc{}
	}
	alloc := systemAccounts(&g.Chains[chain])
	for address, balance := range g.FundingOf(chain).Alloc {
		account := alloc[address]
		account.Balance = balance.ToBig()
		alloc[address] = account
	}
	return alloc
}

// GenesisFile returns the genesis.json from which an execution client derives GenesisHeader. The chain stays on the
// fork Osaka, since the sequencers must know what makes a transaction valid.
func GenesisFile(g *genesis.Genesis, chain int) []byte {
	file, _ := json.MarshalIndent(genesisFields(g, chain), "", "  ") // No value can fail to encode.
	return append(file, '\n')
}

func genesisFields(g *genesis.Genesis, chain int) map[string]any {
	config := map[string]any{
		"chainId":      g.Chains[chain].ChainID,
		"blobSchedule": map[string]any{"cancun": params.DefaultCancunBlobConfig, "prague": params.DefaultPragueBlobConfig},
	}
	for _, start := range []string{
		"homesteadBlock", "eip150Block", "eip155Block", "eip158Block", "byzantiumBlock", "constantinopleBlock",
		"petersburgBlock", "istanbulBlock", "berlinBlock", "londonBlock", "mergeNetsplitBlock",
		"terminalTotalDifficulty", "shanghaiTime", "cancunTime", "pragueTime", "osakaTime",
	} {
		config[start] = 0
	}
	h := GenesisHeader(g, chain)
	fields := map[string]any{
		"config": config, "alloc": firstAccounts(g, chain), "timestamp": hexutil.Uint64(h.Time),
		"extraData": hexutil.Bytes(h.Extra), "gasLimit": hexutil.Uint64(h.GasLimit),
		"difficulty": (*hexutil.Big)(h.Difficulty), "baseFeePerGas": (*hexutil.Big)(h.BaseFee),
	}
	if g.Chains[chain].HasBroughtState() {
		fields["stateRoot"] = h.Root
	}
	return fields
}

// encode returns the RLP of a value that cannot fail to encode.
func encode(value any) []byte {
	encoded, err := rlp.EncodeToBytes(value)
	if err != nil {
		panic(err)
	}
	return encoded
}
