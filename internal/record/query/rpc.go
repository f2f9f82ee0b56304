package query

import (
	"context"
	"encoding/json"
	"errors"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/rules"
	"github.com/keelhaul/keelhaul/promise"
)

type (
	quantity = hexutil.Uint64
	object   = map[string]any
)

// Methods returns the JSON-RPC methods of "Reading the record" in docs/record.md.
func (q *Service) Methods() jsonrpc.Methods {
	return jsonrpc.Methods{
		"keelhaul_getVerdict":         q.getVerdict,
		"keelhaul_getVerdicts":        q.getVerdicts,
		"keelhaul_getEvents":          q.getEvents,
		"keelhaul_getFullPages":       q.getFullPages,
		"keelhaul_getBalance":         q.getBalance,
		"keelhaul_getPayouts":         q.getPayouts,
		"keelhaul_getWithdrawals":     q.getWithdrawals,
		"keelhaul_getTransit":         q.getTransit,
		"keelhaul_collateral":         q.collateral,
		"keelhaul_getExcerpt":         q.getExcerpt,
		"keelhaul_getChains":          q.getChains,
		"keelhaul_getFinalBlock":      q.getFinalBlock,
		"keelhaul_getKeyChanges":      q.getKeyChanges,
		"keelhaul_getSigners":         q.getSigners,
		"keelhaul_getRetiredSigners":  q.getRetiredSigners,
		"keelhaul_getSettlementBlock": q.getSettlementBlock,
	}
}

// getVerdict answers keelhaul_getVerdict. Only a verdict that is judged and fully paid can never change.
func (q *Service) getVerdict(ctx context.Context, p jsonrpc.Params) (any, error) {
	var sequence quantity
	var hash common.Hash
	if err := p.Bind(&sequence, &hash); err != nil {
		return nil, err
	}
	return q.current(ctx, func() (result any, mayChange bool, err error) {
		result, err = q.answer(func(s *rules.State) (any, error) {
			v, err := q.store.Verdict(s, promise.Sequence(sequence), hash)
			judged := v != nil && v.JudgedAt != 0
			owed := s.Ledger.Owed(hash)
			// A claim in a later block may bring a promise whose number is older than the retained record.
			mayChange = (err == nil && (!judged || !owed.IsZero())) || errors.Is(err, refusal.Pruned)
			return describeVerdict(v, &owed), err
		})
		return result, mayChange, err
	})
}

// describeVerdict returns the result of keelhaul_getVerdict. v is nil if the promise is not in the record.
func describeVerdict(v *record.Verdict, owed *uint256.Int) object {
	result := object{"status": "unknown", "paid": quantity(0), "missedLegs": legIndexes(0), "settlementBlock": nil}
	switch {
	case v == nil:
	case v.JudgedAt == 0:
		result["status"] = "pending"
	case v.Missed == 0:
		result["status"], result["settlementBlock"] = "honored", quantity(v.JudgedAt)
	default:
		result["status"], result["settlementBlock"] = "broken", quantity(v.JudgedAt)
		result["paid"] = wei(*v.Penalty.Sub(&v.Penalty, owed))
		result["missedLegs"] = legIndexes(v.Missed)
	}
	return result
}

func (q *Service) getVerdicts(ctx context.Context, p jsonrpc.Params) (any, error) {
	var tag blockTag
	if err := p.Bind(&tag); err != nil {
		return nil, err
	}
	if tag.latest {
		if err := q.awaitProof(ctx, time.Now()); err != nil {
			return nil, err
		}
	}
	number, found, err := q.resolve(ctx, tag)
	if !found {
		return nil, err
	}
	verdicts, timeMs := &record.BlockVerdicts{Digest: q.genesis.Hash()}, uint64(q.genesis.TimeMs)
	if number > 0 {
		if verdicts, timeMs, err = q.blocks.BlockVerdicts(number); err != nil {
			return nil, err
		}
	}
	return object{
		"settlementBlock": quantity(number), "digest": verdicts.Digest, "timeMs": quantity(timeMs),
		"honored": mapSlice(verdicts.Honored, func(s *record.Span) [2]quantity {
			return [2]quantity{quantity(s.First), quantity(s.Count)}
		}),
		"broken": mapSlice(verdicts.Broken, func(b *record.PromiseOutcome) object {
			return object{
				"sequence":    quantity(b.Sequence),
				"promiseHash": b.PromiseHash,
				"beneficiary": b.Beneficiary,
				"paid":        wei(b.Paid),
				"missedLegs":  legIndexes(b.Missed),
			}
		}),
	}, nil
}

func (q *Service) getBalance(ctx context.Context, p jsonrpc.Params) (any, error) {
	var account common.Address
	if err := p.Bind(&account); err != nil {
		return nil, err
	}
	return q.answerIfCurrent(ctx, func(s *rules.State) (any, error) { return wei(s.Ledger.Balance(account)), nil })
}

func (q *Service) collateral(ctx context.Context, p jsonrpc.Params) (any, error) {
	if err := p.Bind(); err != nil {
		return nil, err
	}
	return q.answerIfCurrent(ctx, func(s *rules.State) (any, error) {
		l := s.Ledger
		result := object{
			"operator":        s.Rules().CurrentOperator(),
			"escrow":          wei(l.Escrow),
			"reserved":        wei(l.Reserved),
			"bond":            wei(l.Bond),
			"burned":          wei(l.Burned),
			"debt":            wei(l.Debt),
			"unbacked":        wei(l.Unbacked),
			"withdrawing":     wei(l.Announced),
			"operatorNonce":   quantity(s.Nonce()),
			"settlementBlock": quantity(s.Height),
			"settlementHash":  s.Hash,
		}
		if s.Release() >= genesis.Release6 {
			result["keyChanges"] = quantity(len(s.KeyChanges()))
		}
		return result, nil
	})
}

func (q *Service) getChains(ctx context.Context, p jsonrpc.Params) (any, error) {
	if err := p.Bind(); err != nil {
		return nil, err
	}
	return q.answerIfCurrent(ctx, func(s *rules.State) (any, error) { return s.Rules().Registry(), nil })
}

func (q *Service) getFinalBlock(ctx context.Context, p jsonrpc.Params) (any, error) {
	var id quantity
	if err := p.Bind(&id); err != nil {
		return nil, err
	}
	return q.answerIfCurrent(ctx, func(s *rules.State) (any, error) {
		chain := s.Rules().ChainByID(uint64(id))
		if chain < 0 {
			return nil, refusal.UnknownChain.Because("there is no chain %d", id)
		}
		header := &s.Chains[chain].Final.Header
		return object{"number": quantity(header.Number), "hash": header.Hash(s.Rules()), "settlementBlock": quantity(s.Height)}, nil
	})
}

func (q *Service) getSigners(ctx context.Context, p jsonrpc.Params) (any, error) {
	var minHeight *quantity
	if err := p.Bind(&minHeight); err != nil {
		return nil, err
	}
	if err := q.awaitProofInMember(ctx); err != nil {
		return nil, err
	}
	return q.answer(func(s *rules.State) (any, error) {
		if minHeight != nil && s.Height < uint64(*minHeight) {
			return nil, errCatchingUp
		}
		return s.SignerAddresses(), nil
	})
}

func (q *Service) getRetiredSigners(ctx context.Context, p jsonrpc.Params) (any, error) {
	if err := p.Bind(); err != nil {
		return nil, err
	}
	if err := q.awaitProofInMember(ctx); err != nil {
		return nil, err
	}
	return q.answer(func(s *rules.State) (any, error) {
		retired := []object{}
		for address, lastDeadline := range s.RetiredSigners {
			retired = append(retired, object{"address": address, "lastDeadline": quantity(lastDeadline)})
		}
		return retired, nil
	})
}

// A blockTag is a settlement block's number, or "latest".
type blockTag struct {
	latest bool
	number quantity
}

func (t *blockTag) UnmarshalJSON(text []byte) error {
	t.latest = string(text) == `"latest"`
	if t.latest {
		return nil
	}
	return json.Unmarshal(text, &t.number)
}

// resolve returns the number of the block that a tag names, and whether that block exists yet.
func (q *Service) resolve(ctx context.Context, tag blockTag) (number uint64, found bool, err error) {
	if !q.Ready() {
		return 0, false, errCatchingUp
	}
	if tag.latest {
		return q.store.Head().Height, true, nil
	}
	number = uint64(tag.number)
	if number > q.store.Head().Height {
		if err := q.awaitProof(ctx, time.Now()); err != nil {
			return 0, false, err
		}
	}
	return number, number <= q.store.Head().Height, nil
}

var (
	errCatchingUp = refusal.Unavailable.Because("this node is catching up with settlement")
	errStale      = refusal.Unavailable.Because(
		"this node cannot show that it has settlement's newest block, so its answer could be out of date",
	)
)

// wei returns an amount as a JSON-RPC quantity.
func wei(n uint256.Int) string { return n.Hex() }

// legIndexes returns the indexes of the bits that are set in a mask of missed legs.
func legIndexes(mask uint16) []quantity {
	legs := []quantity{}
	for i := range quantity(promise.MaxLegs) {
		if mask&(1<<i) != 0 {
			legs = append(legs, i)
		}
	}
	return legs
}

// mapSlice converts each item of a list. The result is never nil, so that an empty list appears as [] in JSON.
func mapSlice[From, To any](list []From, convert func(*From) To) []To {
	converted := make([]To, len(list))
	for i := range list {
		converted[i] = convert(&list[i])
	}
	return converted
}
