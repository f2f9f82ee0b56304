package rulestest

import (
	"math/big"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/payments"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/promise"
)

// Bob is a beneficiary whose key is known.
var (
	BobKey = keyOf("bob")
	Bob    = AddressOf(BobKey)
)

// PayBob ends a block in which a promise to Bob breaks on a chain, and returns that promise.
func (g *Game) PayBob(chain int, penalty uint64) *promise.Promise {
	p := g.Promise(penalty, g.Height+3, g.Leg(chain, g.Headers[chain].Number, 99, 1))
	p.Beneficiary = Bob
	g.AddStatement(p)
	g.EndBlock()
	return p
}

// PayoutOf returns a signed payout from Bob to Alice.
func (g *Game) PayoutOf(nonce uint64, chain int, amount uint64) *record.Action {
	p := &promise.Payout{Account: Bob, Nonce: nonce, ChainID: g.Config.Chains[chain].ChainID, To: Alice, Amount: *uint256.NewInt(amount)}
	Must(g.T, p.Sign(g.Config.Domain(), BobKey))
	return &record.Action{Payout: p}
}

// SealPayouts adds a chain's next block, which lists these payouts after that many earlier ones.
func (g *Game) SealPayouts(chain int, earlier uint64, payouts ...*record.Action) {
	paid := payments.Payments{PayoutCount: earlier + uint64(len(payouts))}
	for _, a := range payouts {
		paid.Payouts = append(paid.Payouts, *a.Payout)
	}
	g.Seal(chain)
	g.EditLastRollup(chain, func(r *record.Rollup) { r.Header.Payments = paid.Encode() })
}

// EditLastRollup changes the block that has just been added for a chain.
func (g *Game) EditLastRollup(chain int, edit func(*record.Rollup)) {
	r := &g.Body.Rollups[len(g.Body.Rollups)-1]
	edit(r)
	g.Headers[chain] = r.Header
}

// TransferOf returns a transaction in which Bob pays the deposit vault.
func (g *Game) TransferOf(chain int, nonce, amount uint64) []byte {
	signer := types.NewEIP155Signer(new(big.Int).SetUint64(g.Config.Chains[chain].ChainID))
	tx := &types.LegacyTx{Nonce: nonce, Gas: 21_000, GasPrice: big.NewInt(1e9), To: &payments.DepositVault, Value: new(big.Int).SetUint64(amount)}
	return record.Encode(types.MustSignNewTx(BobKey, signer, tx))
}

// DepositOf returns a signed deposit with the next nonce. terms may be nil.
func (g *Game) DepositOf(kind record.OperatorTxKind, amount uint64, funding []byte, terms *record.ChainTerms) *record.Action {
	tx := &record.OperatorTx{Kind: kind, Nonce: g.Nonce(), Amount: *uint256.NewInt(amount), Funding: funding, Chain: terms}
	Must(g.T, tx.Sign(g.Genesis, OperatorKey))
	return &record.Action{OperatorTx: tx}
}

// SealTransfer adds a chain's next block, which holds one signed transaction.
func (g *Game) SealTransfer(chain int, raw []byte) {
	g.Seal(chain)
	g.EditLastRollup(chain, func(r *record.Rollup) {
		hashes := []common.Hash{crypto.Keccak256Hash(raw)}
		r.Hashes, r.Header.TxRoot = record.Flatten(hashes), protocol.TxRoot(hashes)
	})
}
