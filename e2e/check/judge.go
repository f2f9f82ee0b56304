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

// A rule is a condition that a recording must meet. Its text ends with the numbers of the guarantees in
// docs/guarantees.md that it checks.
type rule string

const (
	validReceipts           rule = "a receipt verifies, and answers its request with the stated penalty (G7)"
	samePromise             rule = "the same request gets the same promise for a minute (G6)"
	givenOnce               rule = "no position or sequence number is given twice (G4)"
	promiseOrder            rule = "positions and epochs rise with sequence numbers, which rise with time (G3, G4)"
	noTrace                 rule = "a refusal leaves no trace (G10)"
	pendingNonce            rule = "the next nonce counts every promise that is held, and none that was refused (G11)"
	shortGaps               rule = "receipts resume within 3 s (G17)"
	rightVerdicts           rule = "every promise is judged once, rightly, and as soon as it is due (G1, G2)"
	survivesSequencerFaults rule = "a fault of the sequencers breaks only what was undelivered at a death (G18, G19, G22)"
	paidOnce                rule = "a broken promise is paid in full, once (G1)"
	includedAsPromised      rule = "a transaction is included only where it was promised, and is charged once (G3, G9)"
	capacity                rule = "no block is overbooked (G9)"
	oneHistory              rule = "chains and settlement members show one unbroken history (G8, G24, G35)"
	oraclesAgree            rule = "oracles agree (G34)"
	conserved               rule = "collateral is conserved, and backs every promise (G36)"
	staysBound              rule = "a bound leg is admitted only with its bundle and its terms (G48)"
	knownChains             rule = "only a chain that has left is unknown (G46)"
	payoutsOnce             rule = "a payout is credited once or returned, and a forged or replayed one moves nothing (G50)"
	payoutsSpent            rule = "a payout can be spent, and not a wei more (G50)"
	etherConserved          rule = "a balance in the ledger is its penalties and withdrawals less its payouts (G51)"
	chainsConserve          rule = "a chain's accounts gain exactly its payouts (G51)"
	wholeStream             rule = "the stream gives each promise once and in order (G53)"
	promisesFound           rule = "a leg's hash finds its promise, and a statement is complete and adds up (G54)"
	withdrawnOnce           rule = "a withdrawal is credited once (G51)"
	replacedOnce            rule = "a request that a higher fee has replaced gets nonce_too_low, and no promise (G10, G12, G49)"
	openPromises            rule = "a sender's open promises have each of its receipts without a verdict (G54)"
	// completeRecording checks no guarantee itself. It keeps the other rules from passing for lack of evidence.
	completeRecording rule = "the recording is complete"
)

// findings are the results of judging a recording.
type findings struct {
	tested     map[rule]int      // counts how often each rule was tested
	violations map[rule][]string // describes each violation
	figures    []string          // are lines of statistics for the reader
	gaps       []gap             // are the gaps that exceed notableGap
}

// A gap is a time in which the recorder's clients received no new promise.
type gap struct {
	start  time.Time
	length time.Duration
}

func newFindings() findings {
	return findings{tested: map[rule]int{}, violations: map[rule][]string{}}
}

// expect counts one test of a rule, and adds a violation with the formatted text unless ok is true.
func (f *findings) expect(r rule, ok bool, format string, args ...any) {
	f.tested[r]++
	if !ok {
		f.violations[r] = append(f.violations[r], fmt.Sprintf(format, args...))
	}
}

// merge adds the tests and the violations of other findings.
func (f *findings) merge(other *findings) {
	for r, count := range other.tested {
		f.tested[r] += count
	}
	for r, violations := range other.violations {
		f.violations[r] = append(f.violations[r], violations...)
	}
}

func (f *findings) addFigure(format string, args ...any) {
	f.figures = append(f.figures, fmt.Sprintf(format, args...))
}

// String lists the figures, and then each tested rule with its counts and its first few violations.
func (f *findings) String() string {
	const examples = 3
	lines := slices.Clone(f.figures)
	for _, r := range slices.Sorted(maps.Keys(f.tested)) {
		failed := f.violations[r]
		lines = append(lines, fmt.Sprintf("%6d of %7d failed: %s", len(failed), f.tested[r], r))
		for _, example := range failed[:min(len(failed), examples)] {
			lines = append(lines, "\t"+example)
		}
	}
	return strings.Join(lines, "\n") + "\n"
}

// A requestHistory gathers all that the recording says about one request.
type requestHistory struct {
	index  int // is the request's index in Recording.Requests
	id     common.Hash
	sender common.Address
	txs    []*types.Transaction
	calls  []Call    // are the calls about the request, in the order of their answers
	sent   time.Time // is when the request was first sent
	// mayBeAdmitted is true if some attempt got a receipt, no answer, or the error outcome_unknown.
	mayBeAdmitted bool

	// receipt is the first valid receipt for the request, or nil. The other two fields describe that receipt.
	receipt     *Receipt
	promiseHash common.Hash
	received    time.Time
	// delivered is when a call that waited for the delivery first got a receipt, or zero.
	delivered time.Time
	// verdict is "honored" or "broken", as checkVerdicts works it out from the blocks.
	verdict string
	// due is the settlement block in which it must be judged.
	due number
}

// An account is a sender on one chain.
type account struct {
	address common.Address
	chainID number
}

// account returns the account that sends one leg of the request.
func (h *requestHistory) account(leg int) account {
	return account{h.sender, number(h.txs[leg].ChainId().Uint64())}
}

// A blockID names one block of one chain.
type blockID struct{ chainID, number number }

// A judge holds a recording and the indexes that the rules build over it.
type judge struct {
	*Recording
	Faults
	findings
	requests []*requestHistory // is indexed like Recording.Requests
	promised []*requestHistory // holds the requests that have a receipt, by sequence number
	chains   map[number]Chain  // is keyed by chain ID

	credits     []credit                           // are the payouts that the final blocks list
	penalties   map[common.Address][]listedVerdict // holds the broken promises of each beneficiary
	withdrawals map[common.Address][]withdrawal    // is keyed by the sender

	// checkHistory fills the remaining fields.
	settlementBlocks []SettlementBlock
	included         map[common.Hash]Location // says where each of the recorder's transactions was included
	finalizedIn      map[blockID]number       // has the settlement block that made each block final, if it was read
}

// judgeRecording checks a recording against every rule. It excuses only what the given faults explain.
func judgeRecording(recording *Recording, faults Faults) *findings {
	j := &judge{Recording: recording, Faults: faults, findings: newFindings(), chains: map[number]Chain{}}
	for _, chain := range j.Network.Chains {
		j.chains[chain.ChainID] = chain
	}
	j.buildHistories()
	j.expect(completeRecording, len(j.Unfinished) == 0 && len(j.promised) > 0,
		"%d promises; not collected: %.500q", len(j.promised), strings.Join(j.Unfinished, "; "))
	j.checkOrder()
	j.checkBindings()
	j.checkGaps()
	j.countRepeats()
	j.checkHistory()
	j.credits = j.finalCredits()
	j.checkInclusions()
	j.checkNonces()
	j.findWithdrawals()
	j.checkVerdicts()
	j.checkReplacements()
	j.checkOpenPromises()
	j.checkUnknownChains()
	j.checkPayouts()
	j.checkSupplies()
	j.checkStream()
	j.checkStatements()
	j.checkLookups()
	j.checkLateResends()
	return &j.findings
}

// buildHistories groups the calls by request, checks the answers of each request, and fills requests and promised.
func (j *judge) buildHistories() {
	for i, request := range j.Requests {
		h := &requestHistory{index: i, id: requestID(request)}
		for _, raw := range request.Txs {
			tx := new(types.Transaction)
			err := tx.UnmarshalBinary(raw)
			j.expect(completeRecording, err == nil, "request %d is damaged", i)
			if err != nil {
				return
			}
			h.txs = append(h.txs, tx)
		}
		// If the sender cannot be recovered, the address stays zero, and no receipt matches the request.
		h.sender, _ = types.Sender(types.LatestSignerForChainID(h.txs[0].ChainId()), h.txs[0])
		j.requests = append(j.requests, h)
	}
	outcomes := map[string]int{}
	for _, call := range slices.SortedFunc(slices.Values(j.Calls), byAnswerTime) {
		h := j.requests[call.Request]
		h.calls = append(h.calls, call)
		if call.Method != methodPromise {
			continue
		}
		outcomes[call.outcome()]++
		if call.Refusal == nil || call.Refusal.Data.Reason == "outcome_unknown" {
			h.mayBeAdmitted = true
		}
		if h.sent.IsZero() || call.Sent.Before(h.sent) {
			h.sent = call.Sent
		}
	}
	for _, h := range j.requests {
		j.checkAnswers(h)
		if h.receipt != nil {
			j.promised = append(j.promised, h)
		}
	}
	slices.SortFunc(j.promised, func(a, b *requestHistory) int {
		return cmp.Compare(a.receipt.Promise.Sequence, b.receipt.Promise.Sequence)
	})
	j.addFigure("%d calls about %d requests from %s to %s; answers to requests: %v",
		len(j.Calls), len(j.Requests), timeOfDay(j.Start), timeOfDay(j.End), outcomes)
}

// fee returns what a transaction pays for its gas. A simulated chain charges for the whole gas limit, and on an EVM
// chain the senders use up theirs.
func (j *judge) fee(tx *types.Transaction) *big.Int {
	const evmBaseFee = 7
	chain := j.chains[number(tx.ChainId().Uint64())]
	baseFee := uint64(chain.BaseFee)
	if chain.isEVM() {
		baseFee = evmBaseFee
	}
	gasPrice := min(tx.GasFeeCap().Uint64(), baseFee+tx.GasTipCap().Uint64())
	return new(big.Int).SetUint64(tx.Gas() * gasPrice)
}

func timeOfDay(t time.Time) string { return t.UTC().Format("15:04:05.000") }
