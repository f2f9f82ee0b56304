package gateway

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/keelhaul/keelhaul/internal/core/api"
	"github.com/keelhaul/keelhaul/internal/core/ethtx/txtest"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/testing/knownbug"
	"github.com/keelhaul/keelhaul/promise"
)

// A past is what has become of one transaction, which the leader no longer finds, and what the sources still know of it.
type past struct {
	// verdict is that of its promise for block 5, or "" if it had none. atDeadline says when that was judged.
	verdict    string
	atDeadline bool
	// hasLanded and isReplaced say which transaction has its nonce, if any.
	hasLanded, isReplaced bool
	// refused and nonces are the book's answer to the request.
	refused refusal.Reason
	nonces  protocol.Nonces
	// isLost means that an override has lost the promise, and isOverridden that it has lost only newer ones.
	isLost, isOverridden bool
	// lastLost is the last block that the lost log may have promised, if the leader says.
	lastLost promise.BlockNumber
	// neverPromised, brokeEarly and overriddenAtMs are what the book says with "expired".
	neverPromised  bool
	brokeEarly     bool
	overriddenAtMs uint64
	// pruned and away list the names of nodes. hasGap means that the chain's index of pruned blocks lacks block 5.
	pruned, away string
	hasGap       bool
	// countErr is the chain's answer when it is asked for the sender's nonce.
	countErr error
}

var (
	oldTx      = txtest.Transfer(ferrow, 0)
	oldPromise = promise.Promise{
		Sequence: 1, Deadline: 30, RequestID: promise.RequestID([]common.Hash{oldTx.Hash()}, common.Hash{}),
		Legs: []promise.Leg{{ChainID: ferrow, BlockNumber: 5, TxHash: oldTx.Hash()}},
	}
)

func always(result any, err error) jsonrpc.Method {
	return func(context.Context, jsonrpc.Params) (any, error) { return result, err }
}

func (p past) nextNonce() uint64 {
	if p.hasLanded || p.isReplaced {
		return 1
	}
	return 0
}

func (p past) chain() jsonrpc.Methods {
	found, block := always(nil, nil), always(nil, nil)
	switch {
	case p.hasGap:
		found, block = always(nil, refusal.Pruned), always(nil, refusal.Pruned)
	case p.hasLanded && strings.Contains(p.pruned, "ferrow"):
		found, block = always(nil, refusal.Pruned), always("0x5", nil)
	case p.hasLanded:
		found, block = always(map[string]string{"blockNumber": "0x5"}, nil), always("0x5", nil)
	}
	return jsonrpc.Methods{
		"eth_getTransactionReceipt": found, "eth_getTransactionByHash": found, "keelhaul_getLegBlock": block,
		"eth_blockNumber": always("0x8", nil), "eth_getHeaderByNumber": always(struct{}{}, nil),
		"keelhaul_hasReached": always(true, nil), "keelhaul_isLatestPayment": always(false, nil),
		"eth_getTransactionCount": always(hexutil.Uint64(p.nextNonce()), p.countErr),
	}
}

func (p past) oracle(name string) jsonrpc.Methods {
	isPruned := strings.Contains(p.pruned, name)
	found := map[string]any{"recorded": "0x1", "pruned": isPruned}
	switch {
	case isPruned:
		found["sinceMs"] = "0x1000"
	case p.verdict == "broken" && p.atDeadline:
		found["missed"], found["judgedAt"] = 1, hexutil.Uint64(oldPromise.Deadline)
	case p.verdict == "broken":
		found["missed"], found["judgedAt"] = 1, "0x9"
	}
	if p.verdict != "" && !isPruned && !p.isLost {
		found["promise"], found["status"] = json.RawMessage(oldPromise.AppendJSON(nil)), p.verdict
	}
	return jsonrpc.Methods{"keelhaul_findPromise": func(_ context.Context, params jsonrpc.Params) (any, error) {
		if isPruned && len(params) > 1 && string(params[1]) == "true" {
			return nil, refusal.Pruned
		}
		return found, nil
	}}
}

func (p past) decide(r *protocol.Request) protocol.Outcome {
	switch {
	case r.Kind == protocol.KindNonce && p.nonces == protocol.NoncesUnknown:
		return protocol.Outcome{Refusal: refusal.Unavailable}
	case r.Kind != protocol.KindPromise:
		return protocol.Outcome{Number: p.nextNonce(), FinalNonce: p.nextNonce()}
	case r.ExpiresAtMs != 0 && p.nonces == protocol.NoncesFree:
		return protocol.Outcome{
			Refusal: refusal.Expired, Nonces: p.nonces,
			NeverPromised: p.neverPromised, MayHaveBroken: p.brokeEarly, OverriddenAtMs: p.overriddenAtMs,
		}
	}
	return protocol.Outcome{Refusal: p.refused, Nonces: p.nonces, Number: p.nextNonce()}
}

// start returns a gateway in front of the sources that are not away.
func (p past) start(t *testing.T) *testNetwork {
	s := newTestNetwork(t)
	nodes := map[string]jsonrpc.Methods{"oracle-1": p.oracle("oracle-1"), "oracle-2": p.oracle("oracle-2"), "ferrow": p.chain()}
	for _, other := range s.Genesis.Chains[1:] {
		nodes[other.Name] = past{}.chain()
	}
	for name, methods := range nodes {
		if !strings.Contains(p.away, name) {
			s.serve(name, methods)
		}
	}
	leader := &fakeLeader{epoch: 1, next: 2, script: p.decide, lastLost: p.lastLost}
	if p.isLost || p.isOverridden {
		leader.log = 1
	}
	s.startLeader("sequencer-1", leader)
	return s
}

// gist returns an answer in one word.
func (r response) gist() string {
	if r.Error != nil {
		return r.Error.Data.Reason
	}
	var result *struct {
		Stage string
		Legs  []string
	}
	if json.Unmarshal(r.Result, &result) != nil || result == nil {
		return string(r.Result)
	}
	return strings.Join(append([]string{cmp.Or(result.Stage, "found")}, result.Legs...), ":")
}

func TestEveryEntranceTellsTheFateOfAnOldRequest(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits for over ten seconds")
	}
	raw, hash := quoted(oldTx), fmt.Sprintf("[%q]", oldTx.Hash())
	entrances := [][3]string{
		{"/", "keelhaul_promise", `[{"txs":[` + raw + `]}]`},
		{"/", "keelhaul_promise", `[{"txs":[` + raw + `],"expiresAtMs":"0x1"}]`},
		{"/", "eth_sendBundle", `[{"txs":[` + raw + `],"maxTimestamp":1}]`},
		{"/chain/ferrow", "eth_sendRawTransaction", "[" + raw + "]"},
		{"/chain/ferrow", "eth_sendRawTransactionSync", "[" + raw + "]"},
		{"/chain/ferrow", "eth_getTransactionByHash", hash},
		{"/", "keelhaul_getTransactionStatus", hash},
	}
	const (
		free, taken, unknown = protocol.NoncesFree, protocol.NoncesTaken, protocol.NoncesUnknown
		tooLow, lagging      = refusal.NonceTooLow, refusal.ChainLagging
		oracles              = "oracle-1 oracle-2"
		// These are the answers to the five sends. A dash skips a look-up that would wait for its source.
		paid     = "nonce_too_low nonce_too_low nonce_too_low already_known already_known "
		replaced = "nonce_too_low nonce_too_low nonce_too_low nonce_too_low nonce_too_low "
		unsent   = "chain_lagging expired block_full chain_lagging chain_lagging "
		broken   = "chain_lagging promise_broken promise_broken chain_lagging chain_lagging "
		inDoubt  = "unavailable unavailable unavailable outcome_unknown outcome_unknown "
	)
	for name, c := range map[string]struct {
		past
		want string
	}{
		"new":                       {past{refused: lagging, nonces: free}, unsent + "null null"},
		"new, chain away":           {past{refused: lagging, nonces: free, away: "ferrow"}, unsent + "- null"},
		"new, oracle away":          {past{refused: lagging, nonces: free, away: "oracle-1"}, unsent + "null null"},
		"new, after an override":    {past{refused: lagging, nonces: unknown, isLost: true}, "chain_lagging chain_lagging block_full chain_lagging chain_lagging null null"},
		"new, record pruned":        {past{refused: lagging, nonces: free, pruned: oracles}, "chain_lagging pruned - - - null null"},
		"paid":                      {past{verdict: "honored", hasLanded: true, refused: tooLow, nonces: taken}, paid + "found final"},
		"paid, bound":               {past{verdict: "honored", hasLanded: true, refused: refusal.BundleRequired, nonces: taken}, paid + "found final"},
		"paid, bound, older leader": {past{verdict: "honored", hasLanded: true, refused: refusal.BundleRequired}, paid + "found final"},
		"paid, settlement away":     {past{verdict: "honored", hasLanded: true, refused: refusal.Unavailable, nonces: taken}, paid + "found final"},
		"paid, chain away":          {past{verdict: "honored", hasLanded: true, refused: tooLow, nonces: taken, away: "ferrow"}, paid + "- final"},
		"paid, oracles away":        {past{verdict: "honored", hasLanded: true, refused: tooLow, nonces: taken, away: oracles}, paid + "found unavailable"},
		"paid, gap in the index":    {past{verdict: "honored", hasLanded: true, refused: tooLow, nonces: taken, hasGap: true}, paid + "pruned final"},
		"paid, all pruned":          {past{verdict: "honored", hasLanded: true, refused: tooLow, nonces: taken, pruned: oracles + " ferrow"}, paid + "pruned pruned"},
		"paid, archived":            {past{verdict: "honored", hasLanded: true, refused: tooLow, nonces: taken, pruned: "oracle-1"}, paid + "found final"},
		"paid, archive away":        {past{verdict: "honored", hasLanded: true, refused: tooLow, nonces: taken, pruned: "oracle-1", away: "oracle-2"}, paid + "found unavailable"},
		"paid, lost":                {past{hasLanded: true, refused: lagging, nonces: unknown, isLost: true}, paid + "found pruned"},
		"paid, lost, chain away":    {past{hasLanded: true, refused: lagging, nonces: unknown, isLost: true, away: "ferrow"}, inDoubt + "- unavailable"},
		"paid, lost, gap":           {past{hasLanded: true, refused: lagging, nonces: unknown, isLost: true, hasGap: true}, inDoubt + "pruned pruned"},
		"paid long ago, lagging":    {past{verdict: "honored", hasLanded: true, refused: lagging, nonces: taken, pruned: oracles, hasGap: true}, "pruned pruned pruned pruned pruned pruned pruned"},
		"paid, beyond the index":    {past{verdict: "honored", hasLanded: true, refused: tooLow, nonces: taken, pruned: oracles, hasGap: true}, "nonce_too_low - - pruned pruned pruned pruned"},
		"replaced":                  {past{isReplaced: true, refused: tooLow, nonces: taken}, replaced + "null null"},
		"replaced, chain away":      {past{isReplaced: true, refused: tooLow, nonces: taken, away: "ferrow"}, replaced + "- null"},
		"replaced, bound, away":     {past{isReplaced: true, refused: refusal.BundleRequired, nonces: taken, away: "ferrow"}, "nonce_too_low - - nonce_too_low"},
		"replaced, override":        {past{isReplaced: true, refused: lagging, nonces: unknown, isLost: true}, replaced + "null null"},
		"replaced after a miss":     {past{verdict: "broken", isReplaced: true, refused: refusal.SenderRecovering, nonces: taken}, replaced + "promise_broken broken:missed"},
		"missed":                    {past{verdict: "broken", refused: lagging, nonces: free}, broken + "promise_broken broken:missed"},
		"missed, chain away":        {past{verdict: "broken", refused: lagging, nonces: free, away: "ferrow"}, broken + "- broken:missed"},
		"missed, oracles away":      {past{verdict: "broken", refused: lagging, nonces: free, away: oracles}, "chain_lagging unavailable unavailable - - - unavailable"},
		"missed, then an override":  {past{verdict: "broken", refused: lagging, nonces: unknown, isOverridden: true}, "- - - - - promise_broken broken:missed"},
		"missed, override, gap":     {past{verdict: "broken", refused: lagging, nonces: unknown, isOverridden: true, hasGap: true}, "- - - - - - broken:missed"},
		"renewed, lost":             {past{verdict: "broken", hasLanded: true, refused: tooLow, nonces: taken, isOverridden: true}, paid + "found paid:landed"},
		"renewed, lost, pruned":     {past{verdict: "broken", hasLanded: true, refused: tooLow, nonces: taken, isOverridden: true, pruned: "ferrow"}, paid + "pruned paid:landed"},
		"renewed, lost, chain away": {past{verdict: "broken", hasLanded: true, refused: lagging, nonces: unknown, isOverridden: true, away: "ferrow"}, inDoubt + "- paid:unknown"},
		"late":                      {past{verdict: "broken", atDeadline: true, hasLanded: true, refused: tooLow, nonces: taken}, paid + "found paid:landed"},
		"late, chain away":          {past{verdict: "broken", atDeadline: true, hasLanded: true, refused: lagging, nonces: taken, away: "ferrow"}, inDoubt + "- paid:unknown"},
	} {
		t.Run(name, func(t *testing.T) {
			s := c.start(t)
			for i, want := range strings.Fields(c.want) {
				if e := entrances[i]; want != "-" {
					if answer := s.post(e[0], e[1], e[2]); answer.gist() != want {
						t.Errorf("entrance %d, %s, gives %s and not %s: %v", i, e[1], answer.gist(), want, answer.Error)
					}
				}
			}
		})
	}
}

func TestAPendingBundleIsNotTheNewestPromiseOfALegThatHasMissed(t *testing.T) {
	s := newTestNetwork(t)
	bundle := oldPromise
	bundle.Legs = []promise.Leg{oldPromise.Legs[0], {ChainID: quay, BlockNumber: 1 << 20}}
	found := map[string]any{"promise": json.RawMessage(bundle.AppendJSON(nil)), "status": "pending"}
	s.serve("oracle-1", jsonrpc.Methods{"keelhaul_findPromise": always(found, nil)})
	s.serve("ferrow", past{}.chain())
	if answer := s.post("/", "keelhaul_getTransactionStatus", fmt.Sprintf("[%q]", oldTx.Hash())); answer.gist() != "unavailable" {
		t.Errorf("with no sequencer to rule out a renewal, the answer is %s", answer.gist())
	}
}

// Guarantees: G54.
func TestAPendingBundleIsNotTheNewestPromiseOfALegThatHasLandedElsewhere(t *testing.T) {
	for promisedFor, want := range map[promise.BlockNumber]string{3: "unavailable", 5: "promised"} { // It is in block 5.
		s := newTestNetwork(t)
		bundle := oldPromise
		bundle.Legs = []promise.Leg{{ChainID: ferrow, BlockNumber: promisedFor, TxHash: oldTx.Hash()}, {ChainID: quay, BlockNumber: 1 << 20}}
		found := map[string]any{"promise": json.RawMessage(bundle.AppendJSON(nil)), "status": "pending"}
		s.serve("oracle-1", jsonrpc.Methods{"keelhaul_findPromise": always(found, nil)})
		s.serve("ferrow", past{hasLanded: true}.chain())
		s.serve("quay", past{}.chain())
		if answer := s.post("/", "keelhaul_getTransactionStatus", fmt.Sprintf("[%q]", oldTx.Hash())); answer.gist() != want {
			t.Errorf("with a promise for block %d, and no sequencer to name a newer one, the answer is %s", promisedFor, answer.gist())
		}
	}
}

func TestAStatementIsNotCalledPrunedWhileAnArchiveIsAway(t *testing.T) {
	s := newTestNetwork(t)
	pruning := jsonrpc.Methods{"keelhaul_getStatement": func(_ context.Context, p jsonrpc.Params) (any, error) {
		if len(p) > 1 {
			return nil, refusal.Pruned
		}
		return map[string]any{"pruned": true, "fromBlock": "0x100"}, nil
	}}
	for _, step := range [][2]string{{"oracle-1", "unavailable"}, {"oracle-2", "found"}} {
		s.serve(step[0], pruning)
		if answer := s.post("/", "keelhaul_getStatement", "[{}]"); answer.gist() != step[1] {
			t.Errorf("once %s runs, the answer is %s", step[0], answer.gist())
		}
	}
}

func TestARepeatIsNotRefusedForGoodWhileNoLeaderCanGiveItsReceipt(t *testing.T) {
	s := newTestNetwork(t)
	s.serve("ferrow", past{hasLanded: true}.chain())
	if answer := s.post("/", "keelhaul_promise", `[{"txs":[`+quoted(oldTx)+`]}]`); answer.gist() != "unavailable" {
		t.Errorf("the answer is %s", answer.gist())
	}
}

func TestAStatementComesFromTheOracleThatReachesFurthest(t *testing.T) {
	for _, query := range []string{"[{}]", `[{"cursor":null}]`} {
		s := newTestNetwork(t)
		var oldest atomic.Uint64 // Whichever oracle is asked next has one more block.
		oldest.Store(101)
		oracle := jsonrpc.Methods{"keelhaul_getStatement": func(_ context.Context, p jsonrpc.Params) (any, error) {
			from := hexutil.Uint64(oldest.Add(^uint64(0)))
			var before *hexutil.Uint64
			if p.Bind(new(any), &before) == nil && before != nil && from >= *before {
				return nil, refusal.Pruned
			}
			return map[string]any{"pruned": from > 99, "fromBlock": from}, nil
		}}
		s.serve("oracle-1", oracle)
		s.serve("oracle-2", oracle)
		if answer := s.post("/", "keelhaul_getStatement", query); !strings.Contains(string(answer.Result), `"pruned":false`) {
			t.Errorf("%s gives %s, %v", query, answer.Result, answer.Error)
		}
	}
}

func TestAClaimedPromiseKeepsItsVerdictWhileItsStatementIsMissing(t *testing.T) {
	s := newTestNetwork(t)
	found := map[string]any{"promise": json.RawMessage(oldPromise.AppendJSON(nil)), "status": "broken", "missed": 1, "recorded": "0x0"}
	s.serve("oracle-1", jsonrpc.Methods{"keelhaul_findPromise": always(found, nil)})
	s.startLeader("sequencer-1", &fakeLeader{epoch: 1, next: 2, script: past{}.decide})
	if answer := s.post("/", "keelhaul_getTransactionStatus", fmt.Sprintf("[%q]", oldTx.Hash())); answer.gist() != "broken:missed" {
		t.Errorf("the answer is %s", answer.gist())
	}
}

func TestATransactionIsNotCalledMissedWhileARequestForItWaits(t *testing.T) {
	s := newTestNetwork(t)
	s.serve("oracle-1", past{verdict: "broken"}.oracle("oracle-1"))
	s.startLeader("sequencer-1", &fakeLeader{epoch: 1, next: 2, script: func(r *protocol.Request) (o protocol.Outcome) {
		if r.ID == oldPromise.RequestID {
			o.Refusal = refusal.Unavailable
		}
		return o
	}})
	if answer := s.post("/", "keelhaul_getTransactionStatus", fmt.Sprintf("[%q]", oldTx.Hash())); answer.gist() != "unavailable" {
		t.Errorf("the answer is %s", answer.gist())
	}
}

func TestABundlesOtherLegIsNotCalledMissedWhileARequestForItWaits(t *testing.T) {
	other, bundle := common.Hash{1}, oldPromise
	bundle.Legs = []promise.Leg{oldPromise.Legs[0], {ChainID: ferrow, BlockNumber: 5, TxHash: other}}
	found := map[string]any{"promise": json.RawMessage(bundle.AppendJSON(nil)), "status": "broken", "missed": 2, "recorded": "0x1"}
	for want, ofOther := range map[string]refusal.Reason{"paid:landed:missed": refusal.None, "paid:landed:unknown": refusal.Unavailable} {
		s := newTestNetwork(t)
		s.serve("oracle-1", jsonrpc.Methods{"keelhaul_findPromise": always(found, nil)})
		s.serve("ferrow", past{}.chain())
		s.startLeader("sequencer-1", &fakeLeader{epoch: 1, next: 2, script: func(r *protocol.Request) (o protocol.Outcome) {
			if r.ID == promise.RequestID([]common.Hash{other}, common.Hash{}) {
				o.Refusal = ofOther
			}
			return o
		}})
		if answer := s.post("/", "keelhaul_getTransactionStatus", fmt.Sprintf("[%q]", oldTx.Hash())); answer.gist() != want {
			t.Errorf("the answer is %s, and not %s", answer.gist(), want)
		}
	}
}

func TestARefusalNamesNoNonceThatCountsADoubtfulLeg(t *testing.T) {
	s, queries := newTestNetwork(t), 0
	s.startLeader("sequencer-1", &fakeLeader{epoch: 1, script: func(r *protocol.Request) protocol.Outcome {
		if r.Kind == protocol.KindPromise {
			return protocol.Outcome{Refusal: refusal.NonceTooLow, Nonces: protocol.NoncesUnsettled, Number: 2}
		}
		if queries++; queries < 3 {
			return protocol.Outcome{Refusal: refusal.SenderRecovering, Number: 2}
		}
		return protocol.Outcome{Number: 1}
	}})
	answer := s.post("/", "keelhaul_promise", `[{"txs":[`+quoted(oldTx)+`]}]`)
	if data := string(must(json.Marshal(answer.Error.Data))); !strings.Contains(data, `xpectedNonce":"0x1"`) {
		t.Errorf("the refusal has %s", data)
	}
}

// Guarantees: G6.
func TestANonceInABlockIsTooLowWhileALaterLegIsInDoubt(t *testing.T) {
	for want, chain := range map[string]past{"nonce_too_low": {hasLanded: true}, "sender_recovering": {}} {
		t.Run(want, func(t *testing.T) {
			t.Parallel()
			s := newTestNetwork(t)
			s.serve("ferrow", chain.chain())
			s.startLeader("sequencer-1", &fakeLeader{epoch: 1, script: func(r *protocol.Request) protocol.Outcome {
				if r.Kind == protocol.KindPromise {
					return protocol.Outcome{Refusal: refusal.NonceTooLow, Nonces: protocol.NoncesUnsettled, Number: 2}
				}
				return protocol.Outcome{Refusal: refusal.SenderRecovering, Number: 2}
			}})
			answer := s.post("/", "keelhaul_promise", `[{"txs":[`+quoted(oldTx)+`]}]`)
			if answer.gist() != want || answer.Error.Data.NonceUnknown != chain.hasLanded {
				t.Errorf("the answer is %s, with %+v", answer.gist(), answer.Error.Data)
			}
		})
	}
}

// Guarantees: G11.
func TestPendingCountsNoLegThatItsChainHasShownAsMissed(t *testing.T) {
	for _, c := range []struct {
		shown, held string
		finalInBook promise.BlockNumber
		want        string
	}{
		{"0x9", "0x0", 7, `"0x0"`},
		{"0x8", "0x0", 8, `"0x1"`},       // The book knows the shown blocks, so the leg is for block 9.
		{"0x8", "0x1", 7, `"0x1"`},       // The chain holds the leg.
		{"0x8", "0x0", 7, "unavailable"}, // It may have missed block 8.
	} {
		s, chain := newTestNetwork(t), past{}.chain()
		chain["eth_blockNumber"], chain["keelhaul_getHeldNonce"] = always(c.shown, nil), always(c.held, nil)
		s.serve("ferrow", chain)
		s.startLeader("sequencer-1", &fakeLeader{epoch: 1, closesChains: true, final: c.finalInBook, script: past{hasLanded: true}.decide})
		if answer := s.post("/chain/ferrow", "eth_getTransactionCount", fmt.Sprintf(`[%q,"pending"]`, common.Address{1})); answer.gist() != c.want {
			t.Errorf("with promises up to block 9, and %+v, the nonce is %s", c, answer.gist())
		}
	}
}

// checkLookUp fails if the look-up of the old transaction has an unwanted answer.
func (s *testNetwork) checkLookUp(unwanted string) func() error {
	return s.checkAnswer("/", "keelhaul_getTransactionStatus", fmt.Sprintf("[%q]", oldTx.Hash()), unwanted)
}

func (s *testNetwork) checkAnswer(path, method, params, unwanted string) func() error {
	return func() error {
		if s.post(path, method, params).gist() == unwanted {
			return errors.New("the answer is " + unwanted)
		}
		return nil
	}
}

var exactLookUp = fmt.Sprintf(`[%q,{"exact":true}]`, oldTx.Hash())

// Guarantees: G2.
func TestAPlainLookUpCallsNoLegMissedThatHasLandedOrMay(t *testing.T) {
	for want, p := range map[string]past{
		"paid:landed":   {verdict: "broken", atDeadline: true, hasLanded: true},
		"paid:unknown":  {verdict: "broken", atDeadline: true, away: "ferrow"},
		"broken:missed": {verdict: "broken", atDeadline: true},
	} {
		p.start(t).wantGist(t, "/", "keelhaul_getTransactionStatus", fmt.Sprintf("[%q]", oldTx.Hash()), want)
	}
}

func TestAPromiseWhoseLegLandsLateIsNotCalledBroken(t *testing.T) {
	for want, p := range map[string]past{
		"paid:landed":   {verdict: "broken", atDeadline: true, hasLanded: true},
		"paid:unknown":  {verdict: "broken", atDeadline: true, away: "ferrow"},
		"broken:missed": {verdict: "broken", atDeadline: true},
		"final":         {verdict: "honored", hasLanded: true},
	} {
		p.start(t).wantGist(t, "/", "keelhaul_getTransactionStatus", exactLookUp, want)
	}
	past{}.start(t).wantGist(t, "/", "keelhaul_getTransactionStatus", strings.Replace(exactLookUp, "exact", "exakt", 1), "malformed")
}

// Guarantees: G54.
func TestALookUpThatFindsNothingSaysHowFarBackItReaches(t *testing.T) {
	sinceMs := func(s *testNetwork) int64 {
		var none struct {
			Stage   string
			SinceMs *hexutil.Uint64
		}
		answer := s.post("/", "keelhaul_getTransactionStatus", exactLookUp)
		if json.Unmarshal(answer.Result, &none) != nil || none.Stage != "none" || none.SinceMs == nil {
			t.Fatalf("the answer is %s, %v", answer.Result, answer.Error)
		}
		return int64(*none.SinceMs)
	}
	if got := sinceMs(past{}.start(t)); got != 0 {
		t.Errorf("the whole record reaches back to %d", got)
	}
	if got := sinceMs(past{pruned: "oracle-1 oracle-2"}.start(t)); got != 0x1000 {
		t.Errorf("a pruned record reaches back to %d", got)
	}
	s := past{isLost: true, lastLost: 20}.start(t)
	if got := sinceMs(s); got != s.Genesis.SealMs(0, 20) {
		t.Errorf("after an override, the record reaches back to %d", got)
	}
	if before := time.Now().UnixMilli(); sinceMs(past{isLost: true}.start(t)) < before {
		t.Error("the gateway rules out a lost promise, although the leader does not say what may be lost")
	}
}

func TestAnUnknownHashIsRuledOutWhileTheLeadersLogStalls(t *testing.T) {
	s := newTestNetwork(t)
	s.serve("oracle-1", past{}.oracle("oracle-1"))
	s.startLeader("sequencer-1", &fakeLeader{epoch: 1, next: 2, unanswered: make(chan struct{})})
	knownbug.Expect(t, 1584, s.checkLookUp("unavailable"))
}

func (s *testNetwork) wantGist(t *testing.T, path, method, params, want string) {
	t.Helper()
	if answer := s.post(path, method, params); answer.gist() != want {
		t.Errorf("%s gives %s and not %s: %v", method, answer.gist(), want, answer.Error)
	}
}

func TestAnUnknownHashIsRuledOutWhileAnOracleThatPrunesIsAway(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits for over ten seconds")
	}
	for _, c := range []struct {
		holds  time.Duration // The oracle that stays holds an hour.
		prunes bool
		want   string
	}{{time.Hour, true, "null"}, {time.Hour, false, "unavailable"}, {5 * time.Hour, true, "unavailable"},
		{80 * time.Minute, true, "unavailable"}, {40 * time.Minute, true, "null"}} {
		s := past{away: "oracle-1 oracle-2"}.start(t)
		var surveys atomic.Int32
		isAway := make(chan struct{})
		oracle := func(holds time.Duration, prunes, leaves bool) jsonrpc.Methods {
			return jsonrpc.Methods{"keelhaul_findPromise": func(_ context.Context, p jsonrpc.Params) (any, error) {
				if leaves {
					switch n := surveys.Add(1); {
					case n == 2:
						close(isAway)
						fallthrough
					case n > 2:
						return nil, refusal.Unavailable
					}
				}
				if string(p[1]) == "true" {
					return nil, refusal.Pruned
				}
				return api.FoundPromise{Recorded: 1, IsPruned: true, Prunes: prunes, Retention: holds.String(),
					SinceMs: hexutil.Uint64(time.Now().Add(-holds).UnixMilli())}, nil
			}}
		}
		s.serve("oracle-1", oracle(time.Hour, true, false))
		s.serve("oracle-2", oracle(c.holds, c.prunes, true))
		defer func() { // The three gateways survey at the same time.
			<-isAway
			s.wantGist(t, "/", "keelhaul_getTransactionStatus", fmt.Sprintf("[%q]", oldTx.Hash()), c.want)
		}()
	}
}

func TestARestartedGatewayDoesWithoutAnAbsentOracleThatPrunes(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits for over ten seconds")
	}
	s, dataDir := past{away: "oracle-1 oracle-2"}.start(t), t.TempDir()
	s.stopGateway()
	var surveys atomic.Int32
	isAway, sinceMs := make(chan struct{}), hexutil.Uint64(time.Now().Add(-time.Hour).UnixMilli())
	stays := func(_ context.Context, p jsonrpc.Params) (any, error) {
		if string(p[1]) == "true" {
			return nil, refusal.Pruned
		}
		return api.FoundPromise{Recorded: 1, IsPruned: true, Prunes: true, Retention: "an hour", SinceMs: sinceMs}, nil
	}
	s.serve("oracle-1", jsonrpc.Methods{"keelhaul_findPromise": stays})
	s.serve("oracle-2", jsonrpc.Methods{"keelhaul_findPromise": func(ctx context.Context, p jsonrpc.Params) (any, error) {
		switch surveys.Add(1) {
		case 1:
			return stays(ctx, p)
		case 3:
			close(isAway)
		}
		return nil, refusal.Unavailable
	}})
	stop := s.startIn(dataDir, "gateway-1", config.Gateway, Run)
	<-isAway
	stop()
	http.DefaultClient.CloseIdleConnections()
	s.startIn(dataDir, "gateway-1", config.Gateway, Run)
	s.wantGist(t, "/", "keelhaul_getTransactionStatus", fmt.Sprintf("[%q]", oldTx.Hash()), "null")
}

func TestANewGatewayDoesWithoutAnAbsentOracleThatPrunes(t *testing.T) {
	s := past{pruned: "oracle-1 oracle-2", away: "oracle-2"}.start(t)
	knownbug.Expect(t, 1751, s.checkLookUp("unavailable"))
}

func TestARequestWhosePromiseMayBePrunedOrLostIsNotCalledExpired(t *testing.T) {
	const oracles = "oracle-1 oracle-2"
	for _, c := range []struct {
		past
		expiresAtMs, want string
	}{
		{past{pruned: oracles}, "0x100000", "expired"},
		{past{pruned: oracles}, "0x2000", "pruned"},
		{past{pruned: oracles, brokeEarly: true}, "0x100000", "pruned"},
		{past{pruned: "oracle-1", brokeEarly: true}, "0x100000", "expired"},
		{past{overriddenAtMs: 0x1000}, "0x2000", "pruned"},
		{past{overriddenAtMs: 0x1000}, "0x100000", "pruned"},
	} {
		c.nonces = protocol.NoncesFree
		c.start(t).wantGist(t, "/", "keelhaul_promise", fmt.Sprintf(`[{"txs":[%s],"expiresAtMs":%q}]`, quoted(oldTx), c.expiresAtMs), c.want)
	}
}

func TestABrokenTransactionIsNotNullWhileItsArchiveIsAway(t *testing.T) {
	p := past{verdict: "broken", nonces: protocol.NoncesFree, pruned: "oracle-1", away: "oracle-2"}
	s, archive := p.start(t), p.oracle("oracle-2")["keelhaul_findPromise"]
	var isBack atomic.Bool
	s.serve("oracle-2", jsonrpc.Methods{"keelhaul_findPromise": func(ctx context.Context, params jsonrpc.Params) (any, error) {
		if isBack.Load() {
			return archive(ctx, params)
		}
		isBack.CompareAndSwap(false, string(params[1]) == "true")
		return nil, refusal.Unavailable
	}})
	s.wantGist(t, "/chain/ferrow", "eth_getTransactionByHash", fmt.Sprintf("[%q]", oldTx.Hash()), "promise_broken")
}

func TestTheLostLegOfABundleIsNotNull(t *testing.T) {
	bundle := oldPromise
	bundle.RequestID[0]++
	bundle.Legs = []promise.Leg{{ChainID: quay, BlockNumber: 4, TxHash: common.Hash{1}}, oldPromise.Legs[0]}
	found := map[string]any{
		"recorded": "0x1", "promise": json.RawMessage(bundle.AppendJSON(nil)), "status": "broken", "missed": 1 << 1, "judgedAt": "0x9",
	}
	s := past{nonces: protocol.NoncesFree, away: "oracle-1 oracle-2"}.start(t)
	for _, oracle := range []string{"oracle-1", "oracle-2"} {
		s.serve(oracle, jsonrpc.Methods{"keelhaul_findPromise": always(found, nil)})
	}
	s.wantGist(t, "/chain/ferrow", "eth_getTransactionByHash", fmt.Sprintf("[%q]", oldTx.Hash()), "promise_broken")
}

func TestAGatewayThatHasHeardNobodyDoesNotSayThatNoBlockIsFinal(t *testing.T) {
	s := newTestNetwork(t)
	slots := s.post("/", "keelhaul_slots", "[]").gist()
	if !strings.Contains(slots, "openBlock") {
		t.Errorf("the answer is %s", slots)
	}
	if strings.Contains(slots, "finalBlock") {
		t.Errorf("the answer names a final block: %s", slots)
	}
}

func TestASpentNonceIsNotTakenForFreeIfItsChainFailsToSay(t *testing.T) {
	answer := func(countErr error) string {
		p := past{isReplaced: true, refused: refusal.ChainLagging, nonces: protocol.NoncesUnknown, countErr: countErr}
		return p.start(t).post("/", "keelhaul_promise", `[{"txs":[`+quoted(oldTx)+`]}]`).gist()
	}
	if got := answer(nil); got != "nonce_too_low" {
		t.Fatalf("the answer is %s although the chain tells the nonce", got)
	}
	got := answer(refusal.Unavailable)
	knownbug.Expect(t, 5090, func() error {
		if got == "chain_lagging" {
			return errors.New("a request whose nonce is spent gets chain_lagging")
		}
		return nil
	})
}
