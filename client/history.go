package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/valyala/fastjson"

	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
	"github.com/keelhaul/keelhaul/promise"
)

// A Stage says how far a promise has come.
type Stage string

// A promise is included once every leg is in its block, and final once it is honored. One that has broken is
// StageBroken only if every leg has missed. While some leg has landed or may land, it is StagePaid.
const (
	StagePromised Stage = "promised"
	StageIncluded Stage = "included"
	StageFinal    Stage = "final"
	StagePaid     Stage = "paid"
	StageBroken   Stage = "broken"
)

// A LegFate says what has become of a transaction.
type LegFate string

// An open transaction may still land, in a late block or under a newer promise. A missed one lands only if somebody
// sends it again, so pay anew with Client.Replace, which rules that out.
const (
	LegLanded LegFate = "landed"
	LegMissed LegFate = "missed"
	LegOpen   LegFate = "open"
	// LegReplaced says that another transaction has used the nonce in a final block.
	LegReplaced LegFate = "replaced"
	// LegPruned says that the transaction's chain no longer knows whether it has landed.
	LegPruned LegFate = "pruned"
)

// A TransactionStatus describes a transaction's newest promise.
type TransactionStatus struct {
	Stage   Stage
	Promise promise.Promise
	// Receipt is verified. It is nil if no sequencer that answers has the signature any more.
	Receipt *promise.Receipt
	// Paid is what the beneficiary has received, in wei.
	Paid *big.Int
	// Legs has the fate of each leg of a broken promise.
	Legs []LegFate
}

// TransactionStatus finds the newest promise that has a transaction as a leg, for as long as the oracles keep the record.
// It returns nil if there is none, and ErrPruned if only the transaction's chain may still know of one.
func (c *Client) TransactionStatus(ctx context.Context, txHash common.Hash) (status *TransactionStatus, err error) {
	accept := func(text json.RawMessage) error {
		v, err := fastjson.ParseBytes(text)
		if err != nil || v.Type() == fastjson.TypeNull {
			return err
		}
		in := members{Value: v}
		found := &TransactionStatus{Stage: Stage(v.GetStringBytes("stage")), Paid: in.wei("paid")}
		if err := errors.Join(in.err, found.Promise.FromJSON(v.Get("receipt", "promise"))); err != nil {
			return err
		}
		if !slices.ContainsFunc(found.Promise.Legs, func(leg promise.Leg) bool { return leg.TxHash == txHash }) {
			return errors.New("the promise is for another transaction")
		}
		for _, fate := range v.GetArray("legs") {
			found.Legs = append(found.Legs, LegFate(fate.GetStringBytes()))
		}
		if found.Stage == StageBroken && !slices.Equal(found.Legs, slices.Repeat([]LegFate{LegMissed}, len(found.Promise.Legs))) {
			found.Stage = StagePaid
		}
		if v.Exists("receipt", "signature") {
			if found.Receipt, err = c.readSigned(ctx, v.Get("receipt")); err != nil {
				return err
			}
		}
		status = found
		return nil
	}
	m := method{name: "keelhaul_getTransactionStatus", ifUnanswered: ErrUnavailable, isRelayed: true, limits: historyLimits}
	err = c.gateways.callOne(ctx, m, accept, txHash)
	return status, err
}

// A Statement lists one address's promises and payments in a period. Amounts are in wei.
type Statement struct {
	From, To time.Time
	// Pruned says that the oracles no longer have the start of the period, so that From is later than was asked for.
	Pruned bool
	// Opening and Closing are the balances. The rows' credits and debits lead from one to the other.
	Opening, Closing *big.Int
	Rows             []StatementRow // oldest first
}

// A StatementRow is a promise, or a change of the balance.
type StatementRow struct {
	// Kind is "promise", "penalty" or "payout", or one of the rarer kinds in docs/record.md.
	Kind string
	// Time is that of SettlementBlock, in which the promise was recorded or the balance changed.
	Time            time.Time
	SettlementBlock uint64
	// Sequence is that of the promise, also for a penalty.
	Sequence promise.Sequence

	// These describe a promise at the end of the period. Judged is zero while it is pending.
	Promise *promise.Promise
	Status  Status
	Judged  time.Time

	Credit, Debit *big.Int
	Balance       *big.Int // afterwards
	// ChainID and To say where a payout went.
	ChainID uint64
	To      common.Address
}

// Statement returns an address's promises, verdicts and payments since a time. The zero time asks for all that the
// oracles keep. It needs a gateway or an oracle, and fails if the payments do not add up.
func (r *Record) Statement(ctx context.Context, beneficiary common.Address, since time.Time) (s *Statement, err error) {
	const attempts = 3 // The oldest blocks may be pruned between two pages.
	for range attempts {
		if s, err = r.readStatement(ctx, beneficiary, since); !errors.Is(err, ErrPruned) {
			break
		}
	}
	if err != nil {
		return nil, err
	}
	s.Opening = s.Closing
	for i := range slices.Backward(s.Rows) {
		row := &s.Rows[i]
		if row.Balance != nil && row.Balance.Cmp(s.Opening) != 0 {
			return nil, fmt.Errorf("the statement does not add up in settlement block %d", row.SettlementBlock)
		}
		row.Balance, s.Opening = s.Opening, new(big.Int).Sub(s.Opening, row.Credit)
		s.Opening.Add(s.Opening, row.Debit)
	}
	return s, nil
}

func (r *Record) readStatement(ctx context.Context, beneficiary common.Address, since time.Time) (*Statement, error) {
	s := new(Statement)
	query := map[string]any{"beneficiary": beneficiary, "sinceMs": hexutil.Uint64(max(0, since.UnixMilli()))}
	accept := func(text json.RawMessage) error {
		next, err := s.addPage(text)
		if err == nil {
			if query = nil; next != nil {
				query = map[string]any{"beneficiary": beneficiary, "cursor": next}
			}
		}
		return err
	}
	m := method{name: "keelhaul_getStatement", ifUnanswered: ErrUnavailable, limits: historyLimits}
	for query != nil {
		if err := r.nodes.callOne(ctx, m, accept, query); isBusy(err) && ctx.Err() == nil {
			rpcclient.Sleep(ctx, roundBackoff)
		} else if err != nil {
			return nil, err
		}
	}
	return s, nil
}

// addPage adds a result of keelhaul_getStatement, unless it is malformed, and returns its cursor or nil.
func (s *Statement) addPage(text []byte) (next json.RawMessage, err error) {
	parser := pageParsers.Get()
	defer pageParsers.Put(parser)
	page, err := parser.ParseBytes(text)
	if err != nil {
		return nil, err
	}
	longer, in := *s, members{Value: page}
	if s.Closing == nil {
		longer = Statement{From: in.time("fromMs"), To: in.time("toMs"), Pruned: page.GetBool("pruned"), Closing: in.wei("closing")}
	}
	for _, in.Value = range page.GetArray("rows") {
		longer.Rows = append(longer.Rows, in.row())
	}
	if in.err != nil {
		return nil, in.err
	}
	if *s = longer; page.GetObject("next") != nil {
		next = page.Get("next").MarshalTo(nil)
	}
	return next, nil
}

// members reads the members of JSON objects, and keeps the first error.
type members struct {
	*fastjson.Value
	err error
}

func (in *members) note(name string, err error) {
	if err != nil && in.err == nil {
		in.err = fmt.Errorf("the node's %s: %v", name, err)
	}
}

func (in *members) wei(name string) *big.Int {
	n, err := hexutil.DecodeBig(string(in.GetStringBytes(name)))
	in.note(name, err)
	return n
}

func (in *members) number(name string) uint64 {
	n, err := hexutil.DecodeUint64(string(in.GetStringBytes(name)))
	in.note(name, err)
	return n
}

func (in *members) time(name string) time.Time { return time.UnixMilli(int64(in.number(name))) }

func (in *members) row() StatementRow {
	row := StatementRow{Kind: string(in.GetStringBytes("kind")), Time: in.time("timeMs"), SettlementBlock: in.number("settlementBlock")}
	if row.Kind == "promise" {
		row.Promise, row.Status = new(promise.Promise), Status(in.GetStringBytes("status"))
		in.note("promise", row.Promise.FromJSON(in.Get("promise")))
		row.Sequence, row.Credit, row.Debit = row.Promise.Sequence, new(big.Int), new(big.Int)
		if in.Exists("judgedMs") {
			row.Judged = in.time("judgedMs")
		}
		return row
	}
	row.Credit, row.Debit = in.wei("credit"), in.wei("debit")
	if in.Exists("balance") {
		row.Balance = in.wei("balance")
	}
	if in.Exists("sequence") {
		row.Sequence = promise.Sequence(in.number("sequence"))
	}
	if in.Exists("chainId") {
		row.ChainID = in.number("chainId")
		in.note("to", row.To.UnmarshalText(in.GetStringBytes("to")))
	}
	return row
}
