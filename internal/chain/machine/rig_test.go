package machine

import (
	"bufio"
	"bytes"
	"cmp"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	. "github.com/keelhaul/keelhaul/internal/chain/chaintest"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/promise"
)

const restartWait = 15 * time.Second // half the grace period of the default genesis

// A rig runs one chain among its peers. The rig is the chain's protocol.Sender, Store and Log.
type rig struct {
	*Chain
	*Peers

	target  *RebuildTarget // the target of the last Rebuild
	rebuilt func(*State)   // the callback of the last Rebuild
}

// newRig returns a chain that has just started, on an empty disk.
func newRig(t testing.TB) *rig {
	r := new(rig)
	r.Peers = NewPeers(t, r)
	r.Chain = New(r.Topology(), NewState(r.Genesis, 0), r, r)
	return r
}

// newReadyRig returns a chain that is sealing and whose source is the follower b. The leader a has sent no legs yet.
func newReadyRig(t testing.TB) *rig {
	r := newRig(t)
	r.Greet()
	if !r.Ready() || r.sources.source.name != "b" {
		t.Fatalf("the chain is %s and pulls from %s", r.phase, r.sources.source.name)
	}
	return r
}

func (r *rig) FinalNumber() promise.BlockNumber { return r.state.final }

func (r *rig) HashAt(number promise.BlockNumber) common.Hash {
	return cmp.Or(r.state.Block(number), new(Block)).Hash
}

func (r *rig) Rebuild(target RebuildTarget, done func(*State)) { r.target, r.rebuilt = &target, done }

// deliver passes a message to the chain, and lets the chain act on it. A proof counts as asked for.
func (r *rig) deliver(from string, message any) {
	if status, ok := message.(*protocol.SettlementStatus); ok && status.ProvenMs == uint64(r.Now.UnixMilli()) {
		r.finality.questions.Note(r.Now, &protocol.WantSettlementStatus{WithProof: true})
	}
	r.Peers.Deliver(from, message)
}

// seal takes the next block to be complete, and runs until it is sealed, durable and copied.
func (r *rig) seal() *Block {
	for next := r.sealed() + 1; r.sealed() < next; {
		r.closedByLog = max(r.closedByLog, next)
		r.Run(Tick)
	}
	r.Synced()
	r.Copied("l1", 1, r.sealed())
	return r.state.Head()
}

// sealed returns the number of the last sealed block.
func (r *rig) sealed() promise.BlockNumber { return r.state.Head().Header.Number }

// restore builds a new state from a checkpoint, which may be nil, and the rig's log records.
func (r *rig) restore(checkpoint []byte) (*State, error) {
	if checkpoint == nil {
		return Restore(r.Genesis, 0, nil, r)
	}
	return Restore(r.Genesis, 0, bufio.NewReader(bytes.NewReader(checkpoint)), r)
}

// pulls describes the PullLegs messages since the last drain, for example as "stop b, pull c".
func (r *rig) pulls() string {
	to, pulls := Drain[protocol.PullLegs](r)
	var steps []string
	for i, pull := range pulls {
		verb := "pull "
		if pull.Stop {
			verb = "stop "
		}
		steps = append(steps, verb+to[i])
	}
	return strings.Join(steps, ", ")
}
