package main

import (
	"math/big"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
)

func TestAHijackMayGetNonceTooLowWithoutANonceOnlyIfARivalHadThat(t *testing.T) {
	const chainID = 7
	answered := time.Unix(100, 0)
	leg := func(chainID int64, nonce uint64) []*types.Transaction {
		binding := types.AccessList{{Address: bindingAddress, StorageKeys: []common.Hash{{1}}}}
		return []*types.Transaction{types.NewTx(&types.DynamicFeeTx{ChainID: big.NewInt(chainID), Nonce: nonce, AccessList: binding})}
	}
	for name, c := range map[string]struct {
		reason     string
		rival      requestHistory
		violations int
	}{
		"a rival had it":          {"nonce_too_low", requestHistory{txs: leg(chainID, 3), mayBeAdmitted: true}, 0},
		"another reason":          {"underpriced", requestHistory{txs: leg(chainID, 3), mayBeAdmitted: true}, 1},
		"the rival was refused":   {"nonce_too_low", requestHistory{txs: leg(chainID, 3)}, 1},
		"the rival came later":    {"nonce_too_low", requestHistory{txs: leg(chainID, 3), mayBeAdmitted: true, sent: answered}, 1},
		"another nonce was taken": {"nonce_too_low", requestHistory{txs: leg(chainID, 2), mayBeAdmitted: true}, 1},
		"on another chain":        {"nonce_too_low", requestHistory{txs: leg(chainID+1, 3), mayBeAdmitted: true}, 1},
	} {
		call := Call{Method: methodPromise, Answered: answered, Refusal: refusalFor(c.reason)}
		call.Refusal.Data.ChainID = chainID
		j := &judge{
			Recording: &Recording{Requests: make([]Request, 1)},
			findings:  findings{tested: map[rule]int{}, violations: map[rule][]string{}},
			requests:  []*requestHistory{{txs: leg(chainID, 3), calls: []Call{call}}, &c.rival},
		}
		j.checkBindings()
		if got := j.violations[staysBound]; len(got) != c.violations {
			t.Errorf("%s: the violations are %q", name, got)
		}
	}
}
