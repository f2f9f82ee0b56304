package main

import (
	"cmp"
	"fmt"
	"maps"
	"math/big"
	"slices"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
)

// A rule is one of the promises in docs/guarantees.md.
type rule string

const (
	validReceipts rule = "a receipt verifies, and answers its request with the stated penalty"
	samePromise   rule = "the same request gets the same promise for a minute"
	givenOnce     rule = "no position or sequence number is given twice"
	promiseOrder  rule = "places and epochs rise with the sequence number, and that with time"
	noTrace       rule = "a refusal leaves no trace"
	pendingNonce  rule = "the next nonce counts every promise that is held, and none that was refused"
	shortGaps     rule = "receipts resume within 3 s"
	keptOrPaid    rule = "every promise is judged once, rightly, and as soon as it is due"
	staysBinding  rule = "a fault of the sequencers breaks only what was in flight at a death"
	paidOnce      rule = "a broken promise is paid in full, once"
	onlyInPlace   rule = "a transaction lands only where it was promised, and is charged once"
	capacity      rule = "no block is overbooked"
	oneHistory    rule = "chains and settlement members show one unbroken history"
	oraclesAgree  rule = "oracles agree"
	conserved     rule = "collateral is conserved, and backs every promise"
	evidence      rule = "the record is complete"
)

// findings holds how often each rule was put to the test, how it failed, and the figures of the run.
type findings struct {
	tested     map[rule]int
	violations map[rule][]string
	figures    []string
}

func (f *findings) expect(r rule, ok bool, format string, args ...any) bool {
	if f.tested[r]++; !ok {
		f.violations[r] = append(f.violations[r], fmt.Sprintf(format, args...))
	}
	return ok
}

func (f *findings) figure(format string, args ...any) {
	f.figures = append(f.figures, fmt.Sprintf(format, args...))
}

func (f *findings) String() string {
	lines := slices.Clone(f.figures)
	for _, r := range slices.Sorted(maps.Keys(f.tested)) {
		failed := f.violations[r]
		lines = append(lines, fmt.Sprintf("%6d of %7d failed: %s", len(failed), f.tested[r], r))
		for _, example := range failed[:min(len(failed), 3)] {
			lines = append(lines, "\t"+example)
		}
	}
	return strings.Join(lines, "\n") + "\n"
}

// A story is what became of one request.
type story struct {
	index   int
	id      common.Hash
	sender  common.Address
	txs     []*types.Transaction
	calls   []Call    // in the order of their answers
	sent    time.Time // first
	inDoubt bool      // some attempt was not refused

	receipt *Receipt // the first, if any
	hash    common.Hash
	held    time.Time
}

// An account is a sender on one chain.
type account struct {
	address common.Address
	chainID number
}

func (s *story) account(leg int) account {
	return account{s.sender, number(s.txs[leg].ChainId().Uint64())}
}

type trial struct {
	*Record
	Faults
	findings
	stories  []*story
	promised []*story // by sequence number
	chains   map[number]Chain
	landed   map[common.Hash]Place
	final    map[Place]number // for position 0 of each block that was read, the settlement block that made it final
	history  []SettlementBlock
}

// judge holds a record against every rule, and excuses only what the faults do.
func judge(record *Record, faults Faults) *findings {
	t := &trial{Record: record, Faults: faults, findings: findings{tested: map[rule]int{}, violations: map[rule][]string{}}, chains: map[number]Chain{}}
	for _, chain := range t.Network.Chains {
		t.chains[chain.ChainID] = chain
	}
	t.tellStories()
	t.expect(evidence, len(t.Unfinished) == 0 && len(t.promised) > 0, "%d promises; not collected: %.500q", len(t.promised), strings.Join(t.Unfinished, "; "))
	t.checkOrder()
	t.checkGaps()
	t.countRepeats()
	t.checkHistory()
	t.checkLandings()
	t.checkNonces()
	t.checkVerdicts()
	return &t.findings
}

func (t *trial) tellStories() {
	for i, request := range t.Requests {
		s := &story{index: i, id: requestID(request)}
		for _, raw := range request.Txs {
			tx := new(types.Transaction)
			if !t.expect(evidence, tx.UnmarshalBinary(raw) == nil, "request %d is damaged", i) {
				return
			}
			s.txs = append(s.txs, tx)
		}
		s.sender, _ = types.Sender(types.LatestSignerForChainID(s.txs[0].ChainId()), s.txs[0]) // or else no receipt fits
		t.stories = append(t.stories, s)
	}
	answers := map[string]int{}
	for _, call := range slices.SortedFunc(slices.Values(t.Calls), func(a, b Call) int { return a.Answered.Compare(b.Answered) }) {
		s := t.stories[call.Request]
		s.calls = append(s.calls, call)
		if call.Method == askPromise {
			answers[call.outcome()]++
			s.inDoubt = s.inDoubt || call.Refusal == nil || call.Refusal.Data.Reason == "outcome_unknown"
			if s.sent.IsZero() || call.Sent.Before(s.sent) {
				s.sent = call.Sent
			}
		}
	}
	for _, s := range t.stories {
		if t.checkAnswers(s); s.receipt != nil {
			t.promised = append(t.promised, s)
		}
	}
	slices.SortFunc(t.promised, func(a, b *story) int { return cmp.Compare(a.receipt.Promise.Sequence, b.receipt.Promise.Sequence) })
	t.figure("%d calls about %d requests from %s to %s; answers to requests: %v", len(t.Calls), len(t.Requests), clock(t.Start), clock(t.End), answers)
}

func (c *Call) outcome() string {
	switch {
	case c.Refusal != nil:
		return c.Refusal.Data.Reason
	case c.Result == nil:
		return "silence"
	case isNull(c.Result):
		return "null"
	}
	return "receipt"
}

func (t *trial) fee(tx *types.Transaction) *big.Int {
	base := uint64(t.chains[number(tx.ChainId().Uint64())].BaseFee)
	return new(big.Int).SetUint64(tx.Gas() * min(tx.GasFeeCap().Uint64(), base+tx.GasTipCap().Uint64()))
}

func clock(t time.Time) string { return t.UTC().Format("15:04:05.000") }
