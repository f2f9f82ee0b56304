package verdictstore

import (
	"context"
	"encoding/json"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/oracle/record"
	"github.com/keelhaul/keelhaul/internal/oracle/rules"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/promise"
)

type (
	quantity = hexutil.Uint64
	object   = map[string]any
)

// Methods returns the JSON-RPC methods that read the record and its fold.
func (f *Store) Methods() jsonrpc.Methods {
	return jsonrpc.Methods{
		"keelhaul_getVerdict":         f.getVerdict,
		"keelhaul_getVerdicts":        f.getVerdicts,
		"keelhaul_getEvents":          f.getEvents,
		"keelhaul_getBalance":         f.getBalance,
		"keelhaul_collateral":         f.collateral,
		"keelhaul_getSigners":         f.getSigners,
		"keelhaul_getSettlementBlock": f.getSettlementBlock,
	}
}

func (f *Store) getVerdict(_ context.Context, p jsonrpc.Params) (any, error) {
	var sequence quantity
	var hash common.Hash
	if err := p.Bind(&sequence, &hash); err != nil {
		return nil, err
	}
	return f.answer(func(s *rules.State) (any, error) {
		v, err := s.Verdict(promise.Sequence(sequence), hash, f.store)
		result := object{"status": "unknown", "paid": quantity(0), "missedLegs": legsOf(0), "settlementBlock": nil}
		judged := v != nil && v.JudgedAt != 0
		owed := s.Ledger.Owed(hash)
		mayChange := !judged || !owed.IsZero()
		if err == nil && mayChange && f.Stale() {
			return nil, errStale
		}
		switch {
		case v == nil:
		case v.JudgedAt == 0:
			result["status"] = "pending"
		case v.Missed == 0:
			result["status"], result["settlementBlock"] = "honored", quantity(v.JudgedAt)
		default:
			result["status"], result["settlementBlock"] = "broken", quantity(v.JudgedAt)
			result["paid"], result["missedLegs"] = wei(*v.Penalty.Sub(&v.Penalty, &owed)), legsOf(v.Missed)
		}
		return result, err
	})
}

func (f *Store) getVerdicts(_ context.Context, p jsonrpc.Params) (any, error) {
	var tag blockTag
	if err := p.Bind(&tag); err != nil {
		return nil, err
	}
	if tag.latest && f.Stale() {
		return nil, errStale
	}
	number, found, err := f.resolve(tag)
	if !found {
		return nil, err
	}
	ruling, timeMs := &record.BlockVerdicts{Digest: f.genesis.Hash()}, uint64(f.genesis.TimeMs)
	if number > 0 {
		if ruling, timeMs, err = f.store.BlockVerdicts(number); err != nil {
			return nil, err
		}
	}
	return object{
		"settlementBlock": quantity(number), "digest": ruling.Digest, "timeMs": quantity(timeMs),
		"honored": each(ruling.Honored, func(s *record.Span) [2]quantity { return [2]quantity{quantity(s.First), quantity(s.Count)} }),
		"broken": each(ruling.Broken, func(b *record.PromiseOutcome) object {
			return object{"sequence": quantity(b.Sequence), "promiseHash": b.PromiseHash, "beneficiary": b.Beneficiary, "paid": wei(b.Paid), "missedLegs": legsOf(b.Missed)}
		}),
	}, nil
}

func (f *Store) getBalance(_ context.Context, p jsonrpc.Params) (any, error) {
	var account common.Address
	if err := p.Bind(&account); err != nil {
		return nil, err
	}
	return f.answerIfFresh(func(s *rules.State) (any, error) { return wei(s.Ledger.Balance(account)), nil })
}

func (f *Store) collateral(_ context.Context, p jsonrpc.Params) (any, error) {
	if err := p.Bind(); err != nil {
		return nil, err
	}
	return f.answerIfFresh(func(s *rules.State) (any, error) {
		l := s.Ledger
		return object{
			"escrow": wei(l.Escrow), "reserved": wei(l.Reserved), "bond": wei(l.Bond), "burned": wei(l.Burned), "debt": wei(l.Debt),
			"unbacked": wei(l.Unbacked), "withdrawing": wei(l.Announced), "operatorNonce": quantity(s.Nonce), "settlementBlock": quantity(s.Height),
		}, nil
	})
}

// getSigners answers even in a stale oracle, as getSettlementBlock does for "latest". A gateway reads the two together
// and judges the list's age by the block's time, so that clients can still connect while settlement is down.
func (f *Store) getSigners(_ context.Context, p jsonrpc.Params) (any, error) {
	if err := p.Bind(); err != nil {
		return nil, err
	}
	return f.answer(func(s *rules.State) (any, error) { return s.SignerAddresses(), nil })
}

// A blockTag is a settlement block's number, or "latest".
type blockTag struct {
	latest bool
	number quantity
}

func (t *blockTag) UnmarshalJSON(text []byte) error {
	if t.latest = string(text) == `"latest"`; t.latest {
		return nil
	}
	return json.Unmarshal(text, &t.number)
}

// resolve returns the number of a block, and whether it has been cut.
func (f *Store) resolve(tag blockTag) (number uint64, found bool, err error) {
	if !f.Ready() {
		return 0, false, errCatchingUp
	}
	height := f.Head().Height
	if tag.latest {
		return height, true, nil
	}
	found = uint64(tag.number) <= height
	if !found && f.Stale() {
		return 0, false, errStale
	}
	return uint64(tag.number), found, nil
}

var (
	errCatchingUp = refusal.Unavailable.Because("this node is catching up with settlement")
	errStale      = refusal.Unavailable.Because("this oracle gets no new blocks from settlement, so its answer could be out of date")
)

func wei(n uint256.Int) string { return n.Hex() }

func legsOf(mask uint16) []quantity {
	legs := []quantity{}
	for i := range quantity(promise.MaxLegs) {
		if mask&(1<<i) != 0 {
			legs = append(legs, i)
		}
	}
	return legs
}

// each converts a list, and gives an empty one as [] in JSON.
func each[From, To any](list []From, convert func(*From) To) []To {
	converted := make([]To, len(list))
	for i := range list {
		converted[i] = convert(&list[i])
	}
	return converted
}
