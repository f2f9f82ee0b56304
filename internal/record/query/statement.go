package query

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/api"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/record/finder"
	"github.com/keelhaul/keelhaul/internal/record/ledger"
	"github.com/keelhaul/keelhaul/internal/record/rules"
	"github.com/keelhaul/keelhaul/promise"
)

// A page of a statement has about statementBytes of rows, from at most statementPlaces places. At most statementBlocks of those
// have claims, for which a whole block is read.
const statementBytes, statementPlaces, statementBlocks = 512 << 10, 1024, 8

// inheritedPlace is where a successor's statement lists the promises that its predecessor has left open, before their penalties.
var inheritedPlace = finder.At(1, finder.Claims)

// kinds names the causes for which a balance changes.
var kinds = map[ledger.Cause]string{
	ledger.Penalty: "penalty", ledger.Repayment: "repayment", ledger.Reward: "reward", ledger.Withdrawn: "withdrawal",
	ledger.PaidOut: "payout", ledger.Returned: "returned", ledger.Recouped: "recouped",
}

// A statementQuery is the parameter of keelhaul_getStatement.
type statementQuery struct {
	Beneficiary *common.Address  `json:"beneficiary"`
	SinceMs     quantity         `json:"sinceMs"`
	Cursor      *statementCursor `json:"cursor"`
}

func (q *statementQuery) UnmarshalJSON(text []byte) error {
	type plain statementQuery
	return api.UnmarshalStrictly(text, (*plain)(q))
}

// A statementCursor says where a statement goes on. It means the same at every oracle.
type statementCursor struct {
	Place   quantity `json:"place"`
	Skip    quantity `json:"skip"` // how many rows of that place have been given
	ToBlock quantity `json:"toBlock"`
}

// A statementPeriod is what only the first page of a statement has.
type statementPeriod struct {
	FromBlock quantity `json:"fromBlock"`
	ToBlock   quantity `json:"toBlock"`
	FromMs    quantity `json:"fromMs"`
	ToMs      quantity `json:"toMs"`
	IsPruned  bool     `json:"pruned"`
	Closing   string   `json:"closing"`
}

// getStatement answers keelhaul_getStatement. If the second parameter is a block, an oracle whose statement is pruned
// and would not begin before that block answers pruned, which makes a gateway ask the next oracle.
func (h history) getStatement(ctx context.Context, p jsonrpc.Params) (_ any, err error) {
	var query statementQuery
	var before *quantity
	if err := p.Bind(&query, &before); err != nil {
		return nil, err
	}
	if query.Beneficiary == nil || (query.Cursor != nil && query.SinceMs != 0) {
		return nil, refusal.Malformed.Because("give a beneficiary, and at most one of sinceMs and cursor")
	}
	var page struct {
		*statementPeriod
		Next *statementCursor `json:"next"`
	}
	if query.Cursor == nil {
		if page.statementPeriod, err = h.period(ctx, *query.Beneficiary, uint64(query.SinceMs)); err != nil {
			return nil, err
		}
		if before != nil && page.IsPruned && page.FromBlock >= *before {
			return nil, refusal.Pruned
		}
		query.Cursor = &statementCursor{Place: quantity(finder.At(uint64(page.FromBlock), 0)), ToBlock: page.ToBlock}
	}
	h.scan = h.blocks.NewScan()
	var text []byte
	if text, page.Next, err = h.appendRows(ctx, []byte(`{"rows":[`), *query.Beneficiary, *query.Cursor); err != nil {
		return nil, err
	}
	rest, err := json.Marshal(page)
	return jsonrpc.Encoded(append(append(text, "],"...), rest[len("{"):]...)), err
}

// period returns the blocks from a time until now, as far back as the oracle has them without a hole that it cannot repair.
func (h history) period(ctx context.Context, account common.Address, sinceMs uint64) (*statementPeriod, error) {
	period := &statementPeriod{FromMs: quantity(max(sinceMs, uint64(h.genesis.TimeMs)))}
	_, err := h.answerIfCurrent(ctx, func(s *rules.State) (any, error) {
		period.ToBlock, period.Closing = quantity(s.Height), wei(s.Ledger.Balance(account))
		return nil, nil
	})
	if err != nil {
		return nil, err
	}
	oldest, _ := h.blocks.Range()
	if holes := h.blocks.Holes(); len(holes) > 0 && h.blocks.IsLost(holes) {
		oldest = holes[len(holes)-1].Last + 1
	}
	from := max(oldest, h.blocks.FirstSince(sinceMs))
	period.FromBlock = quantity(from)
	// A successor has only the balances of the network before it.
	hasEarlierBlocks := oldest > 1 || h.genesis.Succession != nil
	if oldestMs, err := h.blocks.TimeOf(oldest); from == oldest && hasEarlierBlocks && (err != nil || sinceMs < oldestMs) {
		period.IsPruned, period.FromMs = true, quantity(max(sinceMs, oldestMs))
	}
	toMs, _ := h.blocks.TimeOf(uint64(period.ToBlock)) // Only block 0 has none.
	period.ToMs = max(quantity(toMs), period.FromMs)
	return period, nil
}

// appendRows appends one page of rows, and returns the cursor of the next page, or nil.
func (h history) appendRows(
	ctx context.Context, text []byte, account common.Address, at statementCursor,
) ([]byte, *statementCursor, error) {
	from := finder.Place(at.Place)
	if first, _ := h.blocks.Range(); from.Block() < first {
		return nil, nil, refusal.Pruned.Because("its oldest settlement block is %d; ask for the statement anew", first)
	}
	if !h.Ready() || uint64(at.ToBlock) > h.store.Head().Height {
		return nil, nil, errCatchingUp
	}
	places, unsearched, err := h.find(ctx, finder.OfAddress(account), from, uint64(at.ToBlock), statementPlaces)
	if err != nil {
		return nil, nil, err
	} else if len(unsearched) > 0 {
		return nil, nil, h.errUnsearched(unsearched[0])
	}
	isLastPage := len(places) < statementPlaces
	if i, isListed := slices.BinarySearch(places, inheritedPlace); !isListed && i < statementPlaces && from <= inheritedPlace &&
		at.ToBlock > 0 && h.inherited()[finder.OfAddress(account)] != nil {
		places = slices.Insert(places, i, inheritedPlace)
	}
	separator, blocks := "", 0
	for _, place := range places {
		rows, err := h.rowsAt(place, account, uint64(at.ToBlock))
		if err != nil {
			return nil, nil, err
		}
		if place != from {
			at.Place, at.Skip = quantity(place), 0
		}
		for ; at.Skip < quantity(len(rows)); at.Skip++ {
			if len(text) >= statementBytes {
				return text, &at, nil
			}
			text, separator = append(append(text, separator...), rows[at.Skip]...), ","
		}
		if place.Part() == finder.Claims {
			if blocks++; blocks == statementBlocks {
				return text, &at, nil
			}
		}
		if err := yield(ctx); err != nil {
			return nil, nil, err
		}
	}
	if !isLastPage {
		return text, &at, nil
	}
	return text, nil, nil
}

// rowsAt returns an account's rows of one place, as of the end of a block.
func (h history) rowsAt(place finder.Place, account common.Address, height uint64) (rows [][]byte, err error) {
	timeMs, err := h.blocks.TimeOf(place.Block())
	if err != nil {
		return nil, err
	}
	begin := func(kind string) []byte {
		return fmt.Appendf(make([]byte, 0, 640), `{"kind":%q,"timeMs":"%#x","settlementBlock":"%#x"`, kind, timeMs, place.Block())
	}
	if place.Part() == finder.Verdicts {
		return h.movementRows(place.Block(), account, begin)
	}
	promises, err := h.firstPromisesAt(place, account)
	for i := range promises {
		p := &promises[i]
		status := p.statusAt(height)
		row := fmt.Appendf(p.AppendJSON(append(begin("promise"), `,"promise":`...)), `,"status":%q`, status)
		if status == "honored" || status == "broken" {
			if judgedMs, err := h.blocks.TimeOf(p.verdict.JudgedAt); err == nil {
				row = fmt.Appendf(row, `,"judgedMs":"%#x"`, judgedMs)
			}
		}
		rows = append(rows, append(row, '}'))
	}
	return rows, err
}

// firstPromisesAt returns an account's promises that enter the record at one place, by their statement or by a claim. No later
// block changes that, so pages and adjacent periods have each promise once.
func (h history) firstPromisesAt(place finder.Place, account common.Address) (first []judgedPromise, err error) {
	isOwn := func(p *promise.Promise) bool { return p.Beneficiary == account }
	if place == inheritedPlace {
		if first, err = h.inheritedPromises(finder.OfAddress(account), isOwn); err != nil {
			return nil, err
		}
	}
	promises, err := h.promisesAt(place, isOwn)
	for _, p := range promises {
		isRepeat := p.mayBeClaimed && h.isRecordedBefore(place, &p.Promise)
		if place.Part() == finder.Claims {
			hash := p.Hash()
			logged, loggedAt, _ := h.blocks.Statement(p.Sequence) // Any failure has shown when the verdict was read.
			isRepeat = isRepeat || !p.mayBeClaimed || (logged != nil && loggedAt <= place.Block() && logged.Hash() == hash) ||
				slices.ContainsFunc(first, func(other judgedPromise) bool { return other.verdict.PromiseHash == hash })
		}
		if !isRepeat {
			first = append(first, p)
		}
	}
	return first, err
}

// isRecordedBefore reports whether a retained block before a place has a promise.
func (h history) isRecordedBefore(place finder.Place, p *promise.Promise) bool {
	if len(p.Legs) == 0 {
		return false
	}
	places, _, _ := h.index.Find(finder.OfHash(p.Legs[0].TxHash), 0, place.Block()-1, maxPlacesOfHash)
	return slices.ContainsFunc(places, func(earlier finder.Place) bool {
		same, _ := h.promisesAt(earlier, func(other *promise.Promise) bool { return other.Hash() == p.Hash() })
		return len(same) > 0
	})
}

// movementRows returns the changes of an account's balance in one block.
func (h history) movementRows(block uint64, account common.Address, begin func(kind string) []byte) (rows [][]byte, err error) {
	verdicts, _, err := h.blocks.BlockVerdicts(block)
	if err != nil {
		return nil, err
	}
	for _, m := range verdicts.AllMovements() {
		if m.Account != account {
			continue
		}
		credit, debit := m.Amount, uint256.Int{}
		if m.IsDebit() {
			credit, debit = debit, credit
		}
		row := fmt.Appendf(begin(kinds[m.Cause]), `,"credit":%q,"debit":%q`, wei(credit), wei(debit))
		if len(verdicts.Movements) > 0 {
			row = fmt.Appendf(row, `,"balance":%q`, wei(m.Balance))
		}
		if m.Cause == ledger.Penalty {
			row = fmt.Appendf(row, `,"sequence":"%#x"`, uint64(m.Sequence))
		}
		if m.ChainID != 0 {
			row = fmt.Appendf(row, `,"chainId":"%#x","to":"%#x"`, m.ChainID, m.To[:])
		}
		rows = append(rows, append(row, '}'))
	}
	return rows, nil
}
