package voting

import (
	"cmp"
	"slices"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

// MaxNames bounds the names that one process knows.
const MaxNames = 128

// Holders is what a replica knows of the processes that hold the replicas' names.
//
// Two processes may run under one name, as when a machine is cloned, or comes back after its node has moved. If both
// counted, each could be part of another majority. So only the holder of a name counts: the process for which the latest
// recovery barrier was proposed.
//
//   - A leader notes the holder as it proposes the barrier, and envelopes spread the holders. So a replica knows the holder
//     before it acknowledges the barrier, and before it is trusted itself.
//   - A replica ignores a process that calls itself trusted, and is not the holder. Every majority with the old process
//     has another replica that has acknowledged the new one's barrier. The old process stops once it hears of that.
//   - A suspect process gets a barrier only if it names the holder that it succeeds. So a late message of a dead process
//     takes the name from no later one.
//   - A suspect process that has lost the name needs another barrier, since its rival may have acknowledged more.
//
// Each replica keeps its Holders in its anchor, so that a replaced machine cannot be Intact; see Disowns.
type Holders struct {
	list   []protocol.Holder // list is replaced and never changed, since envelopes share it.
	digest uint64
}

// NoHolders is the Digest of a replica that knows no holder.
const NoHolders = 1

// List returns the holders. The caller must not change them.
func (h *Holders) List() []protocol.Holder { return h.list }

// Digest returns a number other than 0 that stands for the holders, in any order.
func (h *Holders) Digest() uint64 { return h.digest | NoHolders }

// Of returns the holder of a name, which is zero if none is known.
func (h *Holders) Of(name string) protocol.Holder {
	for _, holder := range h.list {
		if holder.Name == name {
			return holder
		}
	}
	return protocol.Holder{}
}

// IsReplaced reports whether another process has taken the name of a trusted one.
func (h *Holders) IsReplaced(name string, incarnation uint64) bool {
	holder := h.Of(name).Incarnation
	return holder != 0 && holder != incarnation
}

// Note keeps a holder, unless a later one is known. It reports whether the name has thereby gone to another process.
func (h *Holders) Note(holder protocol.Holder) (hasChangedHands bool) {
	known := h.Of(holder.Name)
	order := cmp.Or(
		cmp.Compare(holder.Barrier.Term, known.Barrier.Term), cmp.Compare(holder.Barrier.Index, known.Barrier.Index),
		cmp.Compare(holder.Incarnation, known.Incarnation),
	)
	if order <= 0 || (known.Name == "" && len(h.list) == MaxNames) {
		return false
	}
	isKnown := func(other protocol.Holder) bool { return other == known }
	h.list = append(slices.DeleteFunc(slices.Clone(h.list), isKnown), holder)
	h.digest += digestOf(holder) - digestOf(known)
	return holder.Incarnation != known.Incarnation
}

func digestOf(h protocol.Holder) uint64 {
	const golden = 0x9e3779b97f4a7c15
	return 2 * h.Incarnation * (h.Barrier.Term*golden + h.Barrier.Index)
}

// MayTake reports whether a leader may propose the barrier that makes a suspect process the holder. succeeds is the
// incarnation which that process takes for the present holder.
func (h *Holders) MayTake(claim protocol.Holder, succeeds uint64) bool {
	known := h.Of(claim.Name)
	return known.Incarnation == claim.Incarnation || (succeeds == known.Incarnation && known.Barrier.Before(claim.Barrier))
}
