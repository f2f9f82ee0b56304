package whole

import (
	"crypto/rand"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/record/rules"
	"github.com/keelhaul/keelhaul/promise"
)

// longestLateWait bounds the wait for a look-back to pass, which takes real time to simulate.
const longestLateWait = 100 * time.Second

// claimLate waits until the windows of the story's promises have closed. It then claims hidden twins of one of them at each
// member, whose excerpts thus come from blocks that have been through the story's faults. Only the broken twin may be paid, and once.
func (w *world) claimLate(final *outcome) {
	wait := time.Duration(int64(rules.LookbackBlocks(w.Genesis)+1)*w.Genesis.SettlementBlockMs) * time.Millisecond
	honored := slices.DeleteFunc(slices.Clone(final.promises), func(p *judgedPromise) bool {
		return !p.isPublished || p.isInherited || p.verdict.Status != "honored" || p.request.sent < w.money.startedAt
	})
	if len(w.judge.violations) > 0 || len(honored) == 0 || wait > longestLateWait || w.prunes || w.mostMembersHaveLostData() {
		return
	}
	time.Sleep(wait)
	model := anyOf(honored...)
	twinOf := func(shift promise.Position) *promise.Receipt {
		p := *model.Promise
		p.Legs, p.Penalty = slices.Clone(p.Legs), *uint256.NewInt(7)
		p.Legs[len(p.Legs)-1].Position += shift
		p.Beneficiary = common.BytesToAddress([]byte(rand.Text()))
		return w.signHidden(p)
	}
	kept, broken := twinOf(0), twinOf(anyOf[promise.Position](1, 1000))
	for _, member := range w.of(config.Settlement) {
		w.insist(rightVerdict, member, "a refusal of a kept promise's late claim", func() error {
			err := call(member.URL(), nil, "keelhaul_claim", kept)
			if err == nil {
				w.judge.violate(rightVerdict, "%s takes the late claim of a kept promise", member)
			} else if refusalIn(err).Reason != "claim_expired" {
				return err
			}
			return nil
		})
		w.insist(rightVerdict, member, "a late claim", func() error { return call(member.URL(), nil, "keelhaul_claim", broken) })
	}
	paidForKept, paidForBroken := w.awarded(kept.Promise.Beneficiary), w.awarded(broken.Promise.Beneficiary)
	if paidForKept.Sign() != 0 || broken.Promise.Penalty.CmpBig(paidForBroken) != 0 {
		w.judge.violate(rightVerdict, "late twins of promise %d got %v wei if kept, and %v if broken", model.Sequence, paidForKept, paidForBroken)
	}
	for _, p := range honored {
		w.users.crySplit(p.request)
	}
	w.judge.counts["late claims"]++
}
