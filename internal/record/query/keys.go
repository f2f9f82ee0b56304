package query

import (
	"context"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/record/rules"
)

// keyChangesPerPage is how many changes keelhaul_getKeyChanges lists.
const keyChangesPerPage = 64

// getKeyChanges answers keelhaul_getKeyChanges. Its parameter is how many changes the caller has.
func (q *Service) getKeyChanges(ctx context.Context, p jsonrpc.Params) (any, error) {
	var known quantity
	if err := p.Bind(&known); err != nil {
		return nil, err
	}
	return q.answerIfCurrent(ctx, func(s *rules.State) (any, error) {
		all, listed := s.KeyChanges(), []object{}
		for i := uint64(known); i < uint64(len(all)) && len(listed) < keyChangesPerPage; i++ {
			order := all[i].Order(s.Rules().Domain())
			change := object{
				"action": order.Action, "nonce": quantity(order.Nonce), "keyChange": quantity(i + 1), "account": order.Account,
				"amount": wei(order.Amount), "digest": order.Digest, "signature": nil,
			}
			if all[i].IsOrder() {
				change["signature"] = hexutil.Bytes(all[i].Signature[:])
			}
			listed = append(listed, change)
		}
		return object{"operator": s.Rules().CurrentOperator(), "count": quantity(len(all)), "changes": listed}, nil
	})
}
