package gateway

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"golang.org/x/sync/errgroup"

	"github.com/keelhaul/keelhaul/internal/core/ethtx/txtest"
	"github.com/keelhaul/keelhaul/promise"
)

func TestACallInheritsNothingFromThoseWhoseMemoryItReuses(t *testing.T) {
	s := newTestNetwork(t)
	s.startLeader("sequencer-1", &fakeLeader{epoch: 1})
	var callers errgroup.Group
	for _, chain := range s.Genesis.Chains {
		callers.Go(func() error {
			for call, nonce := 0, uint64(0); call < 30; call++ {
				var txs []string
				var hashes []common.Hash
				for range 1 + call%3 {
					tx := txtest.Transfer(chain.ChainID, nonce)
					txs, hashes = append(txs, quoted(tx)), append(hashes, tx.Hash())
					nonce++
				}
				var salt common.Hash
				options := ""
				if call%2 == 0 {
					salt = common.Hash{byte(call + 1)}
					options = fmt.Sprintf(`,"salt":%q`, salt)
				}
				answer := s.post("/", "keelhaul_promise", fmt.Sprintf(`[{"txs":[%s]%s}]`, strings.Join(txs, ","), options))
				var receipt promise.Receipt
				if err := json.Unmarshal(answer.Result, &receipt); err != nil {
					return fmt.Errorf("%+v: %w", answer.Error, err)
				}
				p := &receipt.Promise
				isProven := promise.ProcessProof(p.Hash(), receipt.Proof) == receipt.Batch.Root
				if !isProven || len(p.Legs) != len(txs) || p.RequestID != promise.RequestID(hashes, salt) {
					return fmt.Errorf("call %d on %s got %s", call, chain.Name, answer.Result)
				}
			}
			return nil
		})
	}
	if err := callers.Wait(); err != nil {
		t.Error(err)
	}
}
