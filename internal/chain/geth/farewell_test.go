package geth

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	. "github.com/keelhaul/keelhaul/internal/chain/chaintest"
	"github.com/keelhaul/keelhaul/internal/core/evm"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/payments"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/rollup/blockstore"
	"github.com/keelhaul/keelhaul/promise"
)

func TestAFarewellSharesTheLastFeesAndRepeatsNoPayout(t *testing.T) {
	g := genesis.Default(GenesisTime)
	g.Chains[0].UseEVM()
	e := NewEngine(Client{}, g, 0, blockstore.New(g, t.TempDir(), disk.Options{}), nil)
	defer e.blocks.Close()
	team, operator := common.Address{1}, common.Address{2}
	paid := payments.Payments{FeesTotal: uint256.Int{10e9}, Operator: operator, Payouts: []promise.Payout{{To: team, Amount: uint256.Int{1e9}}}}
	h := protocol.Header{ChainID: g.Chains[0].ChainID, Number: 1, TxRoot: protocol.TxRoot(nil), FeeRecipient: team, Payments: paid.Encode()}
	last := blockstore.ID{Number: 1, Hash: h.Hash(g)}
	Want(t, "error", e.blocks.Add(last, [][]byte{blockstore.EncodeSeal(&h, 0)}), nil)
	want := evm.Credits{}.Append(team, uint256.NewInt(3e9)).Append(operator, uint256.NewInt(3e9))
	Want(t, "credits", string(e.lastFees(last, uint256.Int{17e9})), string(want))
}
