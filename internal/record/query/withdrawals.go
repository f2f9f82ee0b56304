package query

import (
	"context"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/record/rules"
	"github.com/keelhaul/keelhaul/internal/record/transit"
)

// maxLogged is how many of an address's ended withdrawals keelhaul_getWithdrawals lists.
const maxLogged = 16

// getWithdrawals answers keelhaul_getWithdrawals. With a nonce, it lists only the withdrawal that has it.
func (q *Service) getWithdrawals(ctx context.Context, p jsonrpc.Params) (any, error) {
	var chainID quantity
	var address common.Address
	var nonce *quantity
	if err := p.Bind(&chainID, &address, &nonce); err != nil {
		return nil, err
	}
	isAsked := func(w *transit.Withdrawal) bool {
		return w.From == address && (nonce == nil || w.Nonce == uint64(*nonce))
	}
	return q.answerIfCurrent(ctx, func(s *rules.State) (any, error) {
		chain := s.Rules().ChainByID(uint64(chainID))
		if chain < 0 {
			return nil, refusal.UnknownChain.Because("no chain has the ID %d", chainID)
		}
		if s.Release() < genesis.Release6 {
			return nil, refusal.Unsupported.Saying("no user can withdraw until the operator runs keelhaul admin finish-upgrade")
		}
		c, listed := s.Transit.Chains[chain], []object{}
		ws := &c.Book.Withdrawals
		for i := len(ws.Waiting) - 1; i >= 0; i-- {
			if w := &ws.Waiting[i]; isAsked(w) {
				listed = append(listed, describeWithdrawal(w, "waiting"))
			}
		}
		most := len(listed) + maxLogged
		for w := range ws.Logged() {
			if len(listed) < most && isAsked(w) {
				listed = append(listed, describeWithdrawal(w, "held"))
			}
		}
		result := object{
			"available": wei(s.Transit.Withdrawable(s.Rules(), chain, address)), "withdrawals": listed, "prunedUpTo": quantity(ws.ForgottenUpTo),
			"finalBlock": quantity(s.Chains[chain].Final.Header.Number), "settlementBlock": quantity(s.Height),
		}
		if c.IsCapped() {
			result["allowance"] = wei(c.Allowance())
		}
		if c.RedeemsByAddress() {
			result["redeemable"] = wei(c.Redeemable(address))
		}
		return result, nil
	})
}

// describeWithdrawal takes the status that holds unless the whole amount is credited.
func describeWithdrawal(w *transit.Withdrawal, status string) object {
	if w.Credited == w.Amount {
		status = "credited"
	}
	return object{
		"txHash": w.TxHash, "nonce": quantity(w.Nonce), "blockNumber": quantity(w.Block), "amount": wei(w.Amount),
		"credited": wei(w.Credited), "status": status,
	}
}

// maxHeld is how many held withdrawals of a chain keelhaul_getTransit lists.
const maxHeld = 1024

// describeHeld returns a chain's latest withdrawals that have left stray ether, so that the operator knows whom to refund.
func describeHeld(c *transit.Chain) []object {
	held := []object{}
	if c.Book == nil {
		return held
	}
	for w := range c.Book.Withdrawals.Logged() {
		if w.Credited != w.Amount && len(held) < maxHeld {
			held = append(held, object{"txHash": w.TxHash, "from": w.From, "rest": wei(w.Rest()), "promised": w.PromiseBy == 0})
		}
	}
	return held
}

// describeAtCap returns the withdrawals that a new cap would pay, so that the operator can check them first.
func describeAtCap(c *transit.Chain) []object {
	waiting, _ := c.AtCap()
	return mapSlice(waiting, func(w *transit.Withdrawal) object {
		return object{"txHash": w.TxHash, "from": w.From, "rest": wei(w.Rest())}
	})
}
