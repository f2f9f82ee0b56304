package chain

import (
	"context"
	"encoding/json"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"

	apitypes "github.com/keelhaul/keelhaul/internal/core/api"
	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/rollup/blockstore"
	"github.com/keelhaul/keelhaul/promise"
)

// maxCodeReads bounds the recipients of open legs whose code one call reads. Any other is taken for a contract.
const maxCodeReads = 64

// pendingLegs are those of a block that is not shown yet.
type pendingLegs struct {
	block promise.BlockNumber
	legs  []blockstore.Leg
}

// heldNonce answers keelhaul_getHeldNonce(sender): the nonce after all the legs that the chain holds, shown or not.
func (a *api) heldNonce(ctx context.Context, p jsonrpc.Params) (any, error) {
	var sender common.Address
	if err := p.Bind(&sender); err != nil {
		return nil, err
	}
	var next uint64
	if err := a.readState(ctx, func(s *State) { next = s.accounts.Get(sender).Nonce }); err != nil {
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
	if !r.awaitStatus(ctx, r.showWait, briefShowWait, func(p *progress) bool { return p.cursor.Compare(promised) >= 0 }) {
		return nil, r.errCatchingUp()
	}
	var shown promise.BlockNumber
	var open []pendingLegs
	err := r.readState(ctx, func(s *State) {
		shown = s.shown
		for _, b := range slices.Concat(s.sealed, s.unsealed) {
			if b.Header.Number > shown {
				open = append(open, pendingLegs{b.Header.Number, b.legs})
			}
		}
	})
	if err != nil {
		return nil, err
	}
	var balance hexutil.U256
	if err := r.readAccount(ctx, &balance, "eth_getBalance", sender, shown); err != nil {
		return nil, err
	}
	hasCode := map[common.Address]bool{}
	pending := pendingAfter(open, sender, uint256.Int(balance), recipient, func(address common.Address) bool {
		if _, isKnown := hasCode[address]; !isKnown {
			if recipient == nil || len(hasCode) == maxCodeReads {
				return true
			}
			var code hexutil.Bytes
			hasCode[address] = r.readAccount(ctx, &code, "eth_getCode", address, shown) != nil || len(code) > 0
		}
		return hasCode[address]
	})
	if recipient != nil && pending.AnyCall > 0 {
		var code hexutil.Bytes
		err = r.readAccount(ctx, &code, "eth_getCode", *recipient, shown)
		pending.RecipientHasCode = len(code) > 0
		if nonce := new(hexutil.Uint64); err == nil && len(code) == 0 {
			err = r.readAccount(ctx, nonce, "eth_getTransactionCount", *recipient, shown)
			pending.RecipientIsWallet = *nonce > 0
		}
	}
	return pending, err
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
	open []pendingLegs, sender common.Address, balance uint256.Int, recipient *common.Address, mayHaveCode func(common.Address) bool,
) *apitypes.Pending {
	var pending apitypes.Pending
	var debits uint256.Int
	for _, b := range open {
		for _, leg := range b.legs {
			var tx ethtx.Tx
			if tx.Parse(leg.Raw) != nil { // Only a void fails.
				continue
			}
			// An earlier call may create the leg's recipient. As in a trial, a stranger's call counts only for a leg with data.
			mayBeCreated := pending.OwnCall > 0 || pending.AnyCall > 0 && (leg.From != sender || len(tx.Data()) > 0)
			runsCode := tx.Gas > params.TxGas && (tx.Creation || mayBeCreated || mayHaveCode(tx.To))
			if runsCode {
				pending.AnyCall = b.block
			}
			if tx.Creation && recipient != nil && *recipient == crypto.CreateAddress(leg.From, tx.Nonce) {
				pending.Creation = b.block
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
				pending.OwnCall = b.block
			}
		}
	}
	if balance.Gt(&debits) {
		pending.Balance = hexutil.U256(*balance.Sub(&balance, &debits))
	}
	return &pending
}
