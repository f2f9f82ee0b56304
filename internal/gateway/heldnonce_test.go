package gateway

import "testing"

func TestTheExpectedNonceCountsPromisesWhileNoLeaderAnswers(t *testing.T) {
	s := newTestNetwork(t)
	chain := past{isReplaced: true}.chain()
	chain["keelhaul_getHeldNonce"] = always("0x4", nil)
	s.serve("ferrow", chain)
	answer := s.post("/chain/ferrow", "eth_sendRawTransaction", "["+quoted(oldTx)+"]")
	if answer.gist() != "nonce_too_low" || answer.Error.Data.ExpectedNonce != 4 {
		t.Errorf("the answer is %+v", answer.Error)
	}
}
