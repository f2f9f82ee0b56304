package query

import (
	"context"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/rules"
	"github.com/keelhaul/keelhaul/internal/record/transit"
	"github.com/keelhaul/keelhaul/promise"
)

// getPayouts answers keelhaul_getPayouts. With a nonce, it lists only the payout that has it.
func (q *Service) getPayouts(ctx context.Context, p jsonrpc.Params) (any, error) {
	var address common.Address
	var nonce *quantity
	if err := p.Bind(&address, &nonce); err != nil {
		return nil, err
	}
	return q.answerIfCurrent(ctx, func(s *rules.State) (any, error) {
		a := new(transit.Account)
		if s.Transit != nil {
			a = s.Transit.Account(address)
		}
		payouts := a.Recent
		if nonce != nil && len(payouts) > 0 {
			payouts = nil
			if found := s.Transit.Find(address, uint64(*nonce)); found != nil {
				payouts = append(payouts, found)
			}
		}
		return object{
			"balance": wei(s.Ledger.Balance(address)), "paidOut": wei(a.PaidOut), "advance": wei(a.Advance), "prepaid": wei(a.Prepaid),
			"nonce": quantity(a.Nonce), "payouts": mapSlice(payouts, describePayout), "settlementBlock": quantity(s.Height),
			"release": quantity(s.Release()), "unusedNonces": mapSlice(a.Unused, func(n *uint64) quantity { return quantity(*n) }),
		}, nil
	})
}

func describePayout(item **transit.Payout) object {
	p, order := *item, &(*item).Order
	result := object{
		"hash": order.Hash(), "account": order.Account, "nonce": quantity(order.Nonce), "chainId": quantity(order.ChainID),
		"to": order.To, "amount": wei(order.Amount), "status": p.Stage.String(), "timeMs": quantity(p.TimeMs), "blockNumber": nil,
		"tag": quantity(p.Tag),
	}
	if p.TagLost {
		result["tagLost"] = true
	}
	if p.Stage == transit.Credited {
		result["blockNumber"] = quantity(p.Block)
	}
	return result
}

// RefuseIfRecorded returns a refusal if a payout was in the record when the call began.
func (q *Service) RefuseIfRecorded(ctx context.Context, order *promise.Payout) error {
	_, err := q.answerIfCurrent(ctx, func(s *rules.State) (any, error) {
		done, err := q.store.Check(s, &record.Action{Payout: order})
		if done {
			err = transit.RefuseRepeat(order)
		}
		return nil, err
	})
	return err
}

// RefuseIfForgotten returns a refusal if nobody can tell any more whether a payout is the one that has used its nonce.
func (q *Service) RefuseIfForgotten(order *promise.Payout) error {
	_, err := q.answer(func(s *rules.State) (any, error) {
		isUsed := s.Transit != nil && s.Transit.Account(order.Account).HasUsed(order.Nonce)
		if isUsed && s.Transit.Find(order.Account, order.Nonce) == nil {
			return nil, refusal.Pruned.Saying("the record no longer holds payout %d of %s, which may be this one; check its recipient",
				order.Nonce, order.Account)
		}
		return nil, nil
	})
	return err
}

// getTransit answers keelhaul_getTransit.
func (q *Service) getTransit(ctx context.Context, p jsonrpc.Params) (any, error) {
	if err := p.Bind(); err != nil {
		return nil, err
	}
	return q.answerIfCurrent(ctx, func(s *rules.State) (any, error) {
		chains := []object{}
		if s.Transit == nil {
			return chains, nil
		}
		for i, c := range s.Transit.Chains {
			chains = append(chains, object{
				"name": s.Rules().Chains[i].Name, "chainId": quantity(s.Rules().Chains[i].ChainID),
				"finalBlock": quantity(s.Chains[i].Final.Header.Number),
				"paidIn":     wei(c.PaidIn), "pending": wei(c.InFlight()), "deposited": wei(c.Deposited),
				"deposits": append(describeDeposits(s, c.Landed, true), describeDeposits(s, c.Awaited, false)...),
			})
			if s.ConservesEther() {
				chains[i]["supply"] = wei(s.Transit.Unreturned(s.Rules(), i))
				chains[i]["exit"], chains[i]["returnedUpTo"] = c.Exit.Stage.String(), c.Exit.Last
				chains[i]["returned"], chains[i]["uncredited"] = wei(c.Exit.Returned), quantity(c.Uncredited())
			}
			if stray := s.Transit.Refundable(s.Rules(), i); !stray.IsZero() {
				chains[i]["stray"], chains[i]["held"] = wei(stray), describeHeld(c)
			}
			if c.Book != nil && len(c.Book.Withdrawals.Waiting) > 0 {
				chains[i]["withdrawing"] = wei(c.Book.Withdrawals.WaitingSum())
			}
			if c.Surety != nil {
				chains[i]["surety"], chains[i]["guarantor"] = wei(c.Surety.Amount), c.Surety.Guarantor
			}
			if c.IsCapped() {
				chains[i]["allowance"], chains[i]["atCap"] = wei(c.Allowance()), describeAtCap(c)
			}
			if c.RedeemsByAddress() {
				chains[i]["redeemsByAddress"] = true
			}
		}
		return chains, nil
	})
}

func describeDeposits(s *rules.State, deposits []transit.Deposit, arePaid bool) []object {
	announced := slices.DeleteFunc(slices.Clone(deposits), func(d transit.Deposit) bool { return d.IsUnannounced() })
	return mapSlice(announced, func(d *transit.Deposit) object {
		tx := hexutil.Bytes(s.OperatorTxs[d.OperatorNonce].Funding)
		return object{"operatorNonce": quantity(d.OperatorNonce), "tx": tx, "paid": arePaid, "amount": wei(d.Amount)}
	})
}
