package whole

import (
	"math/rand/v2"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/promise"
)

// archiveAge is when the sequencers have surely forgotten a request.
const archiveAge = 80 * time.Second

// askForPromise sends a request by either of the two methods that take one. Only eth_sendBundle names lastBlock, unless it is 0.
func (u *users) askForPromise(r *request, gateway *node, lastBlock promise.BlockNumber) (receipt *promise.Receipt, err error) {
	defer func() {
		if err != nil && r.awaitsDelivery() &&
			(refusalIn(err).Reason == "promise_broken" || strings.Contains(err.Error(), "without waitFor gets the receipt")) {
			r.isNeverDelivered = true
		}
		if err == nil && r.awaitsDelivery() {
			u.noteDelivered(receipt)
		}
	}()
	var answer struct {
		BundleHash      common.Hash
		KeelhaulReceipt promise.Receipt
	}
	if rand.N(3) > 0 {
		return &answer.KeelhaulReceipt, call(gateway.URL(), &answer.KeelhaulReceipt, "keelhaul_promise", r.parameter())
	}
	u.judge.counts["calls of eth_sendBundle"]++
	err = call(gateway.URL(), &answer, "eth_sendBundle", struct {
		promiseParameter
		BlockNumber hexutil.Uint64 `json:"blockNumber,omitempty"`
	}{r.parameter(), hexutil.Uint64(lastBlock)})
	if err == nil && answer.BundleHash != answer.KeelhaulReceipt.Promise.RequestID {
		u.judge.violate(validAnswers, "the bundle %s has the promise %+v", answer.BundleHash, answer.KeelhaulReceipt.Promise)
	}
	return &answer.KeelhaulReceipt, err
}

// resendLate sends paid requests again at the end of a story, some when only the record still knows them. Any answer but
// the old promise or nonce_too_low would invite the user to pay twice.
func (w *world) resendLate(final *outcome) {
	const resends = 20
	if len(w.judge.violations) == 0 && w.random.IntN(3) == 0 {
		time.Sleep(final.promises[len(final.promises)/2].request.sent + archiveAge - w.now())
	}
	for range resends {
		p, gateway := anyOf(final.promises...), w.anyGateway()
		r := p.request
		if p.verdict.Status != "honored" || r.isFromWallet || len(r.receipts) != 1 || w.isLeaving(r) {
			continue
		}
		var lastBlock promise.BlockNumber
		if !r.hasLimits() && !r.isBound {
			lastBlock = p.Legs[0].BlockNumber
		}
		w.insist(samePromise, gateway, "an answer to a late resend", func() error {
			receipt, err := w.users.askForPromise(r, gateway, lastBlock)
			reason := refusalIn(err).Reason
			if err != nil && isUndecided(reason) {
				// The leader reads the promise, and so finds any damage (G24). It hands over if another is sound.
				all := w.of(config.Sequencer)
				if len(all.where(func(n *node) bool { return n.status().DiskDamaged })) > 0 {
					w.judge.counts["resends that found damage"]++
				}
				if len(all.where(func(n *node) bool { return n.status().Ready })) == 0 {
					w.restartDamaged(all)
				}
				return err
			}
			if w.now()-r.sent > archiveAge {
				w.judge.counts["resends that the sequencers had forgotten"]++
			}
			if reason != "nonce_too_low" && (err != nil || receipt.Promise.Hash() != p.Hash()) {
				w.judge.violate(samePromise, "promise %d was kept, and its request of %v now gets promise %d or: %v",
					p.Sequence, r.sent, receipt.Promise.Sequence, err)
			}
			return nil
		})
	}
}
