package gateway

import (
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/testing/knownbug"
)

func TestAMissedLegStaysMissedOnceItsBlockIsPruned(t *testing.T) {
	for name, p := range map[string]past{
		"judged at its deadline":            {verdict: "broken", atDeadline: true},
		"and with a gap in the index":       {verdict: "broken", atDeadline: true, hasGap: true},
		"with a gap, and after an override": {verdict: "broken", hasGap: true, isOverridden: true},
	} {
		for isIndexed, want := range map[bool]string{true: "broken:missed", false: "paid:pruned"} {
			s, chain := newTestNetwork(t), p.chain()
			chain["eth_getHeaderByNumber"], chain["keelhaul_isIndexedFrom"] = always(nil, refusal.Pruned), always(isIndexed, nil)
			s.serve("oracle-1", p.oracle("oracle-1"))
			s.serve("ferrow", chain)
			leader := &fakeLeader{epoch: 1, next: 2, script: p.decide}
			if p.isOverridden {
				leader.log = 1
			}
			s.startLeader("sequencer-1", leader)
			if got := s.post("/", "keelhaul_getTransactionStatus", fmt.Sprintf("[%q]", oldTx.Hash())).gist(); got != want {
				t.Errorf("%s: the answer is %s, and not %s", name, got, want)
			}
		}
	}
}

func TestALegIsNotCalledPrunedWhileItsIndexMayKnowIt(t *testing.T) {
	p := past{verdict: "broken", atDeadline: true}
	s, chain := newTestNetwork(t), p.chain()
	chain["eth_getHeaderByNumber"], chain["keelhaul_isIndexedFrom"] = always(nil, refusal.Pruned), always(nil, refusal.Unavailable)
	s.serve("oracle-1", p.oracle("oracle-1"))
	s.serve("ferrow", chain)
	s.startLeader("sequencer-1", &fakeLeader{epoch: 1, next: 2, script: p.decide})
	s.wantGist(t, "/", "keelhaul_getTransactionStatus", fmt.Sprintf("[%q]", oldTx.Hash()), "paid:unknown")
}

func TestADistantExpiryDeniesNoPromiseThatAnOverrideMayHaveLost(t *testing.T) {
	s := past{overriddenAtMs: 0x1000, nonces: protocol.NoncesFree}.start(t)
	request := fmt.Sprintf(`[{"txs":[%s],"expiresAtMs":"0x100000"}]`, quoted(oldTx))
	if answer := s.post("/", "keelhaul_promise", request); answer.gist() != "pruned" || !answer.Error.Data.LimitsPassed {
		t.Errorf("the answer is %+v", answer.Error)
	}
}

func TestARequestThatHasJustExpiredNeedsNoOracle(t *testing.T) {
	p := past{away: "oracle-1 oracle-2", nonces: protocol.NoncesFree, neverPromised: true}
	request := fmt.Sprintf(`[{"txs":[%s],"expiresAtMs":"%#x"}]`, quoted(oldTx), time.Now().UnixMilli()-1)
	p.start(t).wantGist(t, "/", "keelhaul_promise", request, "expired")
}

func TestALateRequestIsToldThatItsLimitsHavePassedWhileNoOracleAnswers(t *testing.T) {
	s := past{away: "oracle-1 oracle-2", nonces: protocol.NoncesFree}.start(t)
	request := fmt.Sprintf(`[{"txs":[%s],"expiresAtMs":"%#x"}]`, quoted(oldTx), time.Now().UnixMilli()-1)
	if answer := s.post("/", "keelhaul_promise", request); answer.gist() != "unavailable" || !answer.Error.Data.LimitsPassed {
		t.Errorf("the answer is %+v", answer.Error)
	}
}

func TestALateRequestExpiresWhileNoOracleAnswers(t *testing.T) {
	s := past{away: "oracle-1 oracle-2", nonces: protocol.NoncesFree}.start(t)
	request := fmt.Sprintf(`[{"txs":[%s],"expiresAtMs":"%#x"}]`, quoted(oldTx), time.Now().UnixMilli()-1)
	knownbug.Expect(t, 2125, func() error {
		if got := s.post("/", "keelhaul_promise", request).gist(); got != "expired" {
			return fmt.Errorf("the answer is %s (G28)", got)
		}
		return nil
	})
}

func TestABundlesOtherLegIsNotCalledMissedBeyondTheIndex(t *testing.T) {
	bundle := oldPromise
	bundle.Legs = append(bundle.Legs[:1:1], bundle.Legs[0])
	bundle.Legs[1].TxHash[0]++
	found := map[string]any{"promise": json.RawMessage(bundle.AppendJSON(nil)), "status": "broken", "missed": 2, "recorded": "0x1"}
	s, chain := newTestNetwork(t), past{}.chain()
	chain["eth_getHeaderByNumber"], chain["keelhaul_isIndexedFrom"] = always(nil, refusal.Pruned), always(false, nil)
	s.serve("oracle-1", jsonrpc.Methods{"keelhaul_findPromise": always(found, nil)})
	s.serve("ferrow", chain)
	s.startLeader("sequencer-1", &fakeLeader{epoch: 1, next: 2, script: past{}.decide})
	s.wantGist(t, "/", "keelhaul_getTransactionStatus", fmt.Sprintf("[%q]", oldTx.Hash()), "paid:landed:pruned")
}

func TestALostBlockIsNeitherAwaitedNorTakenForAMiss(t *testing.T) {
	p := past{verdict: "broken", atDeadline: true, isReplaced: true, refused: refusal.NonceTooLow, nonces: protocol.NoncesTaken}
	s, chain := newTestNetwork(t), p.chain()
	for _, method := range []string{"eth_getTransactionReceipt", "eth_getHeaderByNumber"} {
		chain[method] = always(nil, refusal.Lost)
	}
	s.serve("oracle-1", p.oracle("oracle-1"))
	s.serve("ferrow", chain)
	s.startLeader("sequencer-1", &fakeLeader{epoch: 1, next: 2, script: p.decide})
	s.wantGist(t, "/", "keelhaul_getTransactionStatus", exactLookUp, "paid:pruned")
	s.wantGist(t, "/chain/ferrow", "eth_sendRawTransaction", "["+quoted(oldTx)+"]", "pruned")
	s.wantGist(t, "/chain/ferrow", "eth_getTransactionByHash", fmt.Sprintf("[%q]", oldTx.Hash()), "lost")
}

// Guarantees: G40.
func TestAReceiptBeyondTheChainsIndexIsNotNullWhileAnArchiveKnowsIt(t *testing.T) {
	for name, c := range map[string]struct {
		past
		isIndexed bool
		want      string
	}{
		"in the record":    {past{verdict: "honored"}, false, "pruned"},
		"in an archive":    {past{verdict: "honored", pruned: "oracle-1"}, false, "pruned"},
		"landed just now":  {past{verdict: "honored"}, true, "null"},
		"missed":           {past{verdict: "broken"}, false, "null"},
		"never sent":       {past{}, false, "null"},
		"beyond all nodes": {past{verdict: "honored", pruned: "oracle-1 oracle-2"}, false, "null"},
	} {
		s, chain := newTestNetwork(t), c.chain()
		chain["eth_getHeaderByNumber"], chain["keelhaul_isIndexedFrom"] = always(nil, refusal.Pruned), always(c.isIndexed, nil)
		s.serve("ferrow", chain)
		s.serve("oracle-1", c.oracle("oracle-1"))
		s.serve("oracle-2", c.oracle("oracle-2"))
		if got := s.post("/chain/ferrow", "eth_getTransactionReceipt", fmt.Sprintf("[%q]", oldTx.Hash())).gist(); got != c.want {
			t.Errorf("%s: the receipt is %s, and not %s", name, got, c.want)
		}
	}
}

func TestAClientWithOneURLCanReadAWithdrawalsTransaction(t *testing.T) {
	s := past{hasLanded: true}.start(t)
	s.wantGist(t, "/", "keelhaul_readChain", fmt.Sprintf(`["ferrow","eth_getTransactionByHash",[%q]]`, oldTx.Hash()), "found")
}
