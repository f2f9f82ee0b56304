package whole

import (
	"fmt"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/promise"
)

// claimGreedily claims a request's receipts, kept or not, and does not wait. The judges of the ledger and of the surety see if it gains anything.
func (u *users) claimGreedily(r *request) {
	for _, held := range r.receipts {
		url := u.anyGateway().URL()
		go func() {
			err := call(url, nil, "keelhaul_claim", held.Receipt)
			if u.judge.counts["greedy claims"]++; refusalIn(err).Reason == "invalid_receipt" {
				u.judge.violate(rightVerdict, "the claim of promise %d got: %v", held.Promise.Sequence, err)
			}
		}()
	}
}

// claimedPromises returns the promises that the record has by a claim, such as a gateway's after an override.
func (w *world) claimedPromises() (claimed []*promise.Promise) {
	member := w.of(config.Settlement)[0]
	w.insist(nothingLost, member, "its last block", func() error {
		_, err := w.readers.settlementBlock(member, "latest")
		return err
	})
	for number, last := hexutil.Uint64(1), w.readers.height; uint64(number) <= last; number++ {
		for offset := new(hexutil.Uint64); offset != nil && len(w.judge.violations) == 0; {
			var page struct {
				Items []struct{ Bytes hexutil.Bytes }
				Next  *hexutil.Uint64
			}
			w.insist(nothingLost, member, fmt.Sprintf("the actions of settlement block %d", number), func() error {
				return call(member.URL(), &page, "keelhaul_getSettlementBlock", number, map[string]any{"list": "actions", "offset": offset})
			})
			for _, item := range page.Items {
				if action, err := record.DecodeAction(item.Bytes); err == nil && action.Claim != nil {
					claimed = append(claimed, &action.Claim.Promise)
				}
			}
			offset = page.Next
		}
	}
	return claimed
}
