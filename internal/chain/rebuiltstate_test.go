package chain

import (
	"bufio"
	"bytes"
	"testing"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

// The highest promise is for a block that is not final, so no copy brings it back.
func TestARebuildThatIsCutShortKeepsTheHighestPromise(t *testing.T) {
	withCopies(t, func(t *testing.T, r *copiesRig) {
		r.grow(3)
		basis := protocol.Basis{Index: 7, Term: 2}
		r.deliver("b", &protocol.Legs{Block: 4, Sequence: 900, Basis: basis, Txs: [][]byte{paymentOf(4)}})
		restart := func() {
			r.stopChain()
			r.startChain()
			want(t, "the highest sequence number", r.restored.sequence, 900)
			want(t, "the basis", r.restored.basis, basis)
		}
		r.stopChain()
		wipeSector(t, r.dir, 2)
		r.stopKeepers(members...)
		restart()
		want(t, "a rebuild without keepers fails", r.tryRebuild() != nil, true)
		restart()
		r.startKeepers(members...)
		want(t, "error", r.tryRebuild(), nil)
		restart()
	})
}

func TestARebuildTakesNoAccountsWithAnotherDigest(t *testing.T) {
	r := newReadyRig(t)
	r.legs(1, 0, alice.pay(0))
	r.state.finalize(r.seal().Header.Number)
	forged := r.state.Checkpoint(0)
	forged.Final.StateDigest[0]++
	var sent bytes.Buffer
	want(t, "error", forged.Write(&sent), nil)
	_, err := ReadFinalState(r.genesis, 0, bufio.NewReader(&sent))
	want(t, "refused", err != nil, true)
}
