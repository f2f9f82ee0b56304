package witnesses

import (
	"encoding/binary"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/anchor"
	"github.com/keelhaul/keelhaul/promise"
)

// Up to release 5, a sequencer's anchor was an anchor.File with its last promise. That file is one more witness, for the
// promises from before the log had an anchor of its own.

// Remember gives the guard what the anchor of release 5 holds.
func (w *Guard) Remember(p anchor.Point) {
	basis := protocol.Basis{Term: binary.BigEndian.Uint64(p.Hash[:]), Index: binary.BigEndian.Uint64(p.Hash[8:])}
	w.oldAnchor = protocol.HighestSequence{Sequence: promise.Sequence(p.Height), Basis: basis}
}

// excuseByOldAnchor lets the anchor of release 5 stand in for that of the log, which a voter lacks until it has been trusted
// under release 6.
func (w *Guard) excuseByOldAnchor(voter string, old *protocol.HighestSequence) {
	if !w.isUpgraded() && (old.Sequence > 0 || old.Basis != protocol.Basis{}) {
		w.excuse(voter)
	}
}

// needsNoAnchors reports whether the rules of a release before 5 are in force. Under those this release promises nothing, and
// the receipts of theirs waited for the chains. Their sequencers had no anchor, or none before their first promise.
func (w *Guard) needsNoAnchors() bool {
	status := w.settlement.Status()
	return status != nil && max(status.Release, w.network.Genesis.FirstRelease()) < genesis.Release5
}
