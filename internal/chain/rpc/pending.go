package rpc

import (
	"context"
	"encoding/json"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/chain/machine"
	apitypes "github.com/keelhaul/keelhaul/internal/core/api"
	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/promise"
)

// maxCodeReads bounds the recipients of open legs whose code one call reads. Any other is taken for a contract.
const maxCodeReads = 64

// heldNonce answers keelhaul_getHeldNonce(sender): the nonce after all the legs that the chain holds, shown or not.
func (a *api) heldNonce(ctx context.Context, p jsonrpc.Params) (any, error) {
	var sender common.Address
	if err := p.Bind(&sender); err != nil {
		return nil, err
	}
	var next uint64
	if err := a.readState(ctx, func(s *machine.State) { next = s.Account(sender).Nonce }); err != nil {
		return nil, err
	}
	return hexutil.Uint64(next), nil
}

// pending answers keelhaul_getPending(cursor, sender, recipient), once the chain has got to that cursor.
func (r *gethReads) pending(ctx context.Context, p jsonrpc.Params) (any, error) {
	var promised protocol.Cursor
	var sender common.Address
	var recipient *common.Address
	if err := p.Bind(&promised, &sender, &recipient); err != nil {
		return nil, err
	}
	if !r.awaitStatus(ctx, r.showWait, briefShowWait, func(p *machine.Progress) bool { return p.Cursor.Compare(promised) >= 0 }) {
		return nil, r.errCatchingUp()
	}
	var shown promise.BlockNumber
	var open []machine.PendingLegs
	err := r.readState(ctx, func(s *machine.State) { shown, open = s.LastShown(), s.UnshownLegs() })
	if err != nil {
		return nil, err
	}
	var balance hexutil.U256
	if err := r.readAccount(ctx, &balance, "eth_getBalance", sender, shown); err != nil {
		return nil, err
	}
	kinds := map[common.Address]accountKind{}
	pending := pendingAfter(open, sender, uint256.Int(balance), recipient, func(address common.Address) accountKind {
		if _, isKnown := kinds[address]; !isKnown && recipient != nil && len(kinds) < maxCodeReads {
			kinds[address], _ = r.kindOf(ctx, address, shown)
		}
		return kinds[address]
	})
	if recipient != nil && pending.AnyCall > 0 {
		var kind accountKind
		kind, err = r.kindOf(ctx, *recipient, shown)
		pending.RecipientHasCode, pending.RecipientIsWallet = kind == contractAccount, kind == walletAccount
	}
	return pending, err
}

// An accountKind says whether a payment to an account runs code.
type accountKind uint8

const (
	contractAccount accountKind = iota // It has code, or is unknown.
	unusedAccount                      // A call may yet create it.
	walletAccount                      // It has a nonce and no code, so nothing can create it.
)

func (r *gethReads) kindOf(ctx context.Context, address common.Address, shown promise.BlockNumber) (accountKind, error) {
	var code hexutil.Bytes
	if err := r.readAccount(ctx, &code, "eth_getCode", address, shown); err != nil || len(code) > 0 {
		return contractAccount, err
	}
	var nonce hexutil.Uint64
	if err := r.readAccount(ctx, &nonce, "eth_getTransactionCount", address, shown); err != nil || nonce == 0 {
		return unusedAccount, err
	}
	return walletAccount, nil
}

func (r *gethReads) readAccount(ctx context.Context, result any, method string, address common.Address, shown promise.BlockNumber) error {
	encoded, err := r.read(ctx, shown, method, address, hexutil.Uint64(shown))
	if err != nil {
		return err
	}
	return json.Unmarshal(encoded, result)
}

// pendingAfter sums up the open legs for a sender that has that balance before them.
func pendingAfter(
	open []machine.PendingLegs, sender common.Address, balance uint256.Int, recipient *common.Address, kindOf func(common.Address) accountKind,
) *apitypes.Pending {
	var pending apitypes.Pending
	var debits uint256.Int
	created := map[common.Address]bool{}
	for _, b := range open {
		for _, leg := range b.Legs {
			var tx ethtx.Tx
			if tx.Parse(leg.Raw) != nil { // Only a void fails.
				continue
			}
			// An earlier call may create the leg's recipient. As in a trial, a stranger's call counts only for a leg with data.
			mayBeCreated := pending.OwnCall > 0 || pending.AnyCall > 0 && (leg.From != sender || len(tx.Data()) > 0)
			runsCode := tx.Gas > params.TxGas && (tx.Creation || created[tx.To] || kindOf(tx.To) == contractAccount ||
				mayBeCreated && kindOf(tx.To) == unusedAccount)
			if runsCode {
				pending.AnyCall = b.Block
			}
			if tx.Creation {
				address := crypto.CreateAddress(leg.From, tx.Nonce)
				if created[address] = true; recipient != nil && *recipient == address {
					pending.Creation = b.Block
				}
			}
			if tx.To == sender && !tx.Creation {
				balance.Add(&balance, &tx.Value)
			}
			if leg.From != sender {
				continue
			}
			_, debit := tx.Cost(genesis.EVMBaseFee)
			debits.Add(&debits, &debit)
			if runsCode {
				pending.OwnCall = b.Block
			}
		}
	}
	if balance.Gt(&debits) {
		pending.Balance = hexutil.U256(*balance.Sub(&balance, &debits))
	}
	return &pending
}
