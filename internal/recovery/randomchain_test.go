package recovery

import (
	"crypto/ecdsa"
	"io"
	"maps"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/chain/machine"
	"github.com/keelhaul/keelhaul/internal/core/accounts"
	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/evm"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/payments"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/rollup/blockstore"
	"github.com/keelhaul/keelhaul/promise"
)

// This file seals the blocks of the chains in TestEveryWeiKeepsItsOwnerThroughRandomRecoveries. They are real blocks, which a
// recovery executes again. Gas is free there, so that ether moves only where the test sends it.

// purse has wei by owner.
type purse map[common.Address]int64

func (p purse) move(from, to common.Address, wei int64) {
	p[from] -= wei
	p[to] += wei
}

func weiOf(n uint256.Int) int64 { return int64(n.Uint64()) }

// A payment is a signed transaction.
type payment struct {
	from, to common.Address
	nonce    uint64
	wei      int64
	raw      []byte
	hash     common.Hash
	// isStray says that it calls a contract, which passes the ether on to the deposit vault.
	isStray bool
	// isWithdrawal says that it takes the ether to its sender's balance in the ledger.
	isWithdrawal bool
}

var contract = common.Address{0xc0}

func newPayment(key *ecdsa.PrivateKey, chainID, nonce, gas uint64, to common.Address, wei int64, data string) *payment {
	tx := types.MustSignNewTx(key, types.NewEIP155Signer(new(big.Int).SetUint64(chainID)),
		&types.LegacyTx{Nonce: nonce, Gas: gas, GasPrice: new(big.Int), To: &to, Value: big.NewInt(wei), Data: []byte(data)})
	p := &payment{from: crypto.PubkeyToAddress(key.PublicKey), to: to, nonce: nonce, wei: wei, raw: record.Encode(tx), hash: tx.Hash()}
	if p.isWithdrawal = data == promise.WithdrawalData; to == contract {
		p.to, p.isStray = payments.DepositVault, true
	}
	return p
}

func (p *payment) isDeposit() bool {
	return p.to == payments.DepositVault && !p.isStray && !p.isWithdrawal
}

// A sealed block never changes. The blocks of a chain form a tree, since a node can lose one and seal another.
type sealed struct {
	record.Rollup
	parent  *sealed
	hash    common.Hash
	payment *payment // or nil
	records [][]byte
	// balances and nonces are those after the block. transferred sums the payments between owners up to it.
	balances, transferred purse
	nonces                map[common.Address]uint64
	transfers             []accounts.Payment
}

func (b *sealed) number() promise.BlockNumber { return b.Header.Number }

func (b *sealed) payouts() uint64 { return payments.Decode(b.Header.Payments).PayoutCount }

// at returns the block's ancestor with a number, or itself if it has no later one.
func (b *sealed) at(number promise.BlockNumber) *sealed {
	for b.number() > number {
		b = b.parent
	}
	return b
}

func (b *sealed) has(other *sealed) bool { return b.at(other.number()).hash == other.hash }

// after returns the blocks after a number up to b, in order.
func (b *sealed) after(number promise.BlockNumber) (blocks []*sealed) {
	for ; b.number() > number; b = b.parent {
		blocks = append(blocks, b)
	}
	slices.Reverse(blocks)
	return blocks
}

// A blockTree has every block of one chain that any node has sealed, in any of the networks that succeed each other.
type blockTree struct {
	g      *genesis.Genesis
	chain  int
	byHash map[common.Hash]*sealed
	table  *accounts.Table
}

func newBlockTree(g *genesis.Genesis, chain int) (*blockTree, *sealed) {
	root := &sealed{balances: purse{}, transferred: purse{}, nonces: map[common.Address]uint64{}}
	root.Header = protocol.GenesisHeader(g, chain)
	root.hash = root.Header.Hash(g)
	for address, wei := range g.Alloc {
		root.balances[address] = weiOf(*wei)
	}
	return &blockTree{g, chain, map[common.Hash]*sealed{root.hash: root}, accounts.New(g.FundingOf(chain))}, root
}

// accountsAfter returns the accounts after a block. They are valid until the next call.
func (t *blockTree) accountsAfter(b *sealed) *accounts.Table {
	t.table.Clear()
	for _, earlier := range b.after(0) {
		t.table.TransferAll(earlier.transfers)
	}
	return t.table
}

// seal returns the block that follows parent. p may be nil.
func (t *blockTree) seal(parent *sealed, p *payment, payouts []promise.Payout) *sealed {
	c := &t.g.Chains[t.chain]
	b := &sealed{
		parent: parent, payment: p,
		balances: maps.Clone(parent.balances), transferred: maps.Clone(parent.transferred), nonces: maps.Clone(parent.nonces),
	}
	h := &b.Header
	*h = protocol.Header{ChainID: c.ChainID, Number: parent.number() + 1, ParentHash: parent.hash}
	h.SetParameters(c)
	paid := payments.Decode(parent.Header.Payments).Next(c, uint256.Int{}, payouts)
	if p != nil && p.isWithdrawal && !c.IsEVM() {
		paid.Withdrawals = [][]byte{p.raw}
	}
	h.Payments = paid.Encode()
	transfer := func(from, to common.Address, debit, value int64) {
		b.transfers = append(b.transfers, accounts.Payment{From: &from, To: &to, Debit: [2]uint64{uint64(debit)}, Value: [2]uint64{uint64(value)}})
		b.balances[from] -= debit
		b.balances[to] += value
	}
	var body evm.Body
	if p != nil {
		if b.nonces[p.from]++; p.to != payments.DepositVault {
			b.transferred.move(p.from, p.to, p.wei)
		}
		if c.IsEVM() {
			transfer(p.from, common.Address{}, p.wei, 0)
			body = evm.Body{Txs: [][]byte{p.raw}, Credits: evm.Credits{}.Append(p.to, uint256.NewInt(uint64(p.wei)))}
		} else {
			transfer(p.from, p.to, p.wei, p.wei)
		}
		tx, _ := ethtx.Decode(p.raw)
		b.Hashes, h.GasUsed = p.hash[:], tx.PaidGas(c)
		run := blockstore.Run{Start: protocol.Cursor{Block: h.Number}, Digest: t.accountsAfter(b).Digest()}
		run.Legs = []blockstore.Leg{{Hash: p.hash, From: p.from, Raw: p.raw}}
		b.records = append(b.records, run.AppendTo(nil))
	}
	for to, wei := range append(h.Credits(t.g), body.Credits...).All {
		transfer(payments.Payer(c), to, 0, weiOf(wei))
	}
	h.TxRoot, h.StateDigest = crypto.Keccak256Hash(b.Hashes), t.accountsAfter(b).Digest()
	if c.IsEVM() {
		executed := evm.NewHeader()
		executed.Number, executed.ParentHash, executed.Extra = new(big.Int).SetUint64(uint64(h.Number)), h.ParentHash, h.TxRoot[:]
		executed.TxHash, executed.Root = evm.TransactionsRoot(body.Txs), h.StateDigest
		executed.WithdrawalsHash = new(evm.WithdrawalsRoot(h.Credits(t.g).Withdrawals(uint64(h.Number))))
		h.Executed, b.Body = evm.Encode(executed), body.Encode()
	}
	seal := blockstore.EncodeSeal(h, promise.Position(b.Count()))
	if c.IsEVM() {
		seal = (&blockstore.Outcome{Credits: body.Credits}).AppendTo(seal)
	}
	b.records, b.hash = append(b.records, seal), h.Hash(t.g)
	t.byHash[b.hash] = b
	return b
}

// writeCheckpoint writes the accounts after a block.
func (t *blockTree) writeCheckpoint(b *sealed, w io.Writer) error {
	snapshot := t.accountsAfter(b).Snapshot()
	defer snapshot.Release()
	if err := rlp.Encode(w, &machine.Checkpoint{Final: b.Header}); err != nil {
		return err
	}
	return snapshot.WriteRows(w, func(uint32) {})
}
