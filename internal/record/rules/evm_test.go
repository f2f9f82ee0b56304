package rules

import (
	"math/big"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/keelhaul/keelhaul/internal/core/evm"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/record"
)

// Guarantees: G55.
func TestTheBlockOfAnEVMChainMustBeWhatItsEthereumHeaderSays(t *testing.T) {
	g := genesis.Default(time.Unix(1000, 0))
	g.Chains[0].UseEVM()
	type parts struct {
		header   protocol.Header
		ethereum *types.Header
		hashes   []common.Hash
		body     evm.Body
	}
	for flaw, spoil := range map[string]func(*parts){
		"":                              func(*parts) {},
		"header has another number":     func(p *parts) { p.ethereum.Number = big.NewInt(2) },
		"header has another parent":     func(p *parts) { p.ethereum.ParentHash[0]++ },
		"it has another parent":         func(p *parts) { p.ethereum.ParentHash[0]++; p.header.ParentHash[0]++ },
		"do not match the root":         func(p *parts) { p.body.Txs[0], p.hashes[0] = p.body.Txs[2], p.hashes[2] },
		"position 0 holds another":      func(p *parts) { p.hashes[0] = common.Hash{} },
		"position 1 holds another":      func(p *parts) { p.hashes[1] = common.Hash{1} },
		"was built for other legs":      func(p *parts) { p.ethereum.Extra = []byte{1} },
		"is larger than its gas allows": func(p *parts) { p.body.Credits = make([]byte, genesis.DefaultEVMGasLimit/evm.MinGasPerCreditByte+1) },
		"is no Ethereum block":          func(p *parts) { p.ethereum = nil },
	} {
		p := parts{ethereum: evm.NewHeader()}
		p.header = protocol.Header{ChainID: g.Chains[0].ChainID, Number: 1, ParentHash: evm.GenesisHeader(g, 0).Hash()}
		p.body.Txs = [][]byte{[]byte("first"), evm.Filler(p.header.ChainID, 0), []byte("third")}
		p.hashes = []common.Hash{crypto.Keccak256Hash(p.body.Txs[0]), {}, crypto.Keccak256Hash(p.body.Txs[2])}
		p.ethereum.Number, p.ethereum.ParentHash = big.NewInt(1), p.header.ParentHash
		p.ethereum.TxHash, p.ethereum.Extra = evm.TransactionsRoot(p.body.Txs), p.header.TxRoot[:]
		spoil(&p)
		p.header.TxRoot = protocol.TxRoot(p.hashes)
		p.header.Executed = evm.Encode(p.ethereum)

		rollup := record.Rollup{Header: p.header, Hashes: record.Flatten(p.hashes), Body: p.body.Encode()}
		b, err := record.BuildBlock(1, 1, g.Hash(), &record.Body{First: 1, Rollups: []record.Rollup{rollup}})
		if err == nil {
			err = NewState(g).CheckNextBlock(b)
		}
		if (err == nil) != (flaw == "") || (err != nil && !strings.Contains(err.Error(), flaw)) {
			t.Errorf("got %v; want %q", err, flaw)
		}
	}
}
