package machine

import (
	"math"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"

	. "github.com/keelhaul/keelhaul/internal/chain/chaintest"
	"github.com/keelhaul/keelhaul/internal/chain/engine"
	"github.com/keelhaul/keelhaul/internal/core/accounts"
	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/evm"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/promise"
)

// A quickEngine has run every leg.
type quickEngine struct{ engine.Simulated }

func (quickEngine) Executed(promise.BlockNumber) uint64 { return math.MaxUint64 }

func TestAnEVMBlockHoldsAllThatIsSoldAndNoMoreFillersThanEthereumAllows(t *testing.T) {
	const positions, leastLegBytes = genesis.MaxEVMGasLimit / params.TxGas, 90
	const mostBytes = genesis.MaxEVMGasLimit / genesis.GasPerByte
	// The book has sold all positions and all bytes, and every small leg is void.
	sold := &Block{bytes: mostBytes - positions*leastLegBytes}
	sold.Hashes = make([]common.Hash, positions)
	Want(t, "whether an honest block is full", sold.isFullForEthereum(), false)

	g := genesis.Default(GenesisTime)
	g.Chains[0].UseEVM()
	fillerBytes := uint64(len(evm.Filler(1<<32, 1<<32)))
	for _, legs := range []*Block{{bytes: mostBytes}, {}} {
		if legs.bytes == 0 {
			legs.Header.GasUsed = genesis.MaxEVMGasLimit
		}
		fillers := uint64(len(NewState(g, 0).executeAll(nil, legs, make([]verifiedTx, positions), new(Counts))))
		isValid := legs.Header.GasUsed+fillers*params.TxGas <= evm.HeaderGasLimit/2 && legs.bytes+fillers*fillerBytes < params.MaxBlockSize
		Want(t, "whether a block with void positions beyond its limits is valid", isValid, true)
	}
}

func TestAChainVoidsALegFromAnAccountThatBroughtCode(t *testing.T) {
	g := genesis.Default(GenesisTime)
	g.Chains[0].UseEVM()
	table := accounts.New(genesis.Funding{})
	for i, hasCode := range []bool{false, true} {
		tx := &ethtx.Tx{From: common.Address{byte(i)}, Gas: params.TxGas}
		table.Bring(tx.From, accounts.Account{Balance: *genesis.Ether(1), BroughtCode: hasCode})
		Want(t, "whether the leg is executed", StateWith(g, 0, table).executable(new(Block), tx), !hasCode)
	}
}

func TestAChainSumsTheCreditsOfTheSealedBlocksThatAreNotFinal(t *testing.T) {
	g := genesis.Default(GenesisTime)
	g.Chains[0].UseEVM()
	s := NewState(g, 0)
	for number := range promise.BlockNumber(3) {
		b := &Block{execution: new(engine.Execution)}
		b.Header.Number = number + 1
		b.execution.Credits = evm.Credits(nil).Append(Carol, uint256.NewInt(100)).Append(Alice.Address, uint256.NewInt(1<<number))
		s.sealed = append(s.sealed, b)
	}
	s.Finalize(1)
	sums := evm.Credits(nil).Append(Alice.Address, uint256.NewInt(2+4)).Append(Bob.Address, new(uint256.Int))
	Want(t, "the answer", *s.describeCredited([]common.Address{Alice.Address, Bob.Address}), protocol.Credited{After: 1, Through: 3, Sums: string(sums)})
	Want(t, "the answer to no question", s.describeCredited(nil), nil)
}
