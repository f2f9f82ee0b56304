package whole

import (
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog/voting"
)

// rollBackSequencersBesideOneChain takes the sequencers back with their anchors, while only one chain knows the lost
// promises, and all others are down. The operator waives those if that chain runs. The sequencers must not serve until their
// newer disks turn up again (G35).
func (w *world) rollBackSequencersBesideOneChain() {
	sequencers, chains := w.of(config.Sequencer), w.of(config.ChainRole)
	if voting.VoicesNeeded(len(chains), 0) == 0 {
		return
	}
	witness := oneOf(w.random, chains...)
	others := w.nodes.where(func(n *node) bool { return n.Role == config.ChainRole }).without(witness.twins())
	absence := w.inject(kill, others)
	defer w.heal(absence)
	unheard := w.inject(kill, w.of(config.Settlement))
	w.takeSnapshot()
	began := w.now()
	givesUp := func() bool { return w.now()-began > restartLimit }
	waited, err := w.users.obtain(w.users.all[0], nodes{witness}, givesUp)
	if err != nil || w.users.awaitDelivery(waited.request) != nil { // A receipt alone does not mean that the chain knows.
		w.heal(unheard)
		return
	}
	goBack, newer := withAnchors("rollback with anchors", w.snapshots[len(w.snapshots)-1])
	rollback := w.inject(goBack, sequencers)
	if w.random.IntN(3) > 0 {
		w.heal(w.inject(kill, w.of(config.Gateway)))
	}
	time.Sleep(time.Second)
	switch w.random.IntN(3) {
	case 0:
		w.heal(w.inject(kill, witness.twins()))
	case 1:
		defer w.heal(w.inject(kill, witness.twins()))
		others = nil
	}
	w.heal(unheard)
	w.heal(rollback)
	if time.Sleep(hearingTime); w.electWithout(others, sequencers, settleLimit+2*restartLimit) {
		w.judge.violate(oneHistory, "the sequencers have elected a leader, although %s knows later promises", witness)
	}
	comeBack, _ := withAnchors("newer disk", newer)
	w.heal(w.inject(comeBack, sequencers))
}

// awaitDelivery returns as soon as a user can know that the chains have the legs of a request that has its receipt.
func (u *users) awaitDelivery(r *request) error {
	if _, isKnown := u.deliveredAt[r.receipts[0].Promise.Hash()]; isKnown {
		return nil
	}
	parameter := r.parameter()
	parameter.WaitFor = "delivered"
	return call(u.anyGateway().URL(), nil, "keelhaul_promise", parameter)
}
