package machine

import (
	"bufio"
	"bytes"
	"testing"

	. "github.com/keelhaul/keelhaul/internal/chain/chaintest"
)

func TestARebuildTakesNoAccountsWithAnotherDigest(t *testing.T) {
	r := newReadyRig(t)
	r.Legs(1, 0, Alice.Pay(0))
	r.state.Finalize(r.seal().Header.Number)
	forged := r.state.Checkpoint(0)
	forged.Final.StateDigest[0]++
	var sent bytes.Buffer
	Want(t, "error", forged.Write(&sent), nil)
	_, err := ReadFinalState(r.Genesis, 0, bufio.NewReader(&sent))
	Want(t, "refused", err != nil, true)
}
