package admission

import (
	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/promise"
)

// A Decision is the outcome of one request: a refusal, a promise, a wait, or the answer to a query.
type Decision struct {
	Refusal refusal.Reason
	// Chain is the index of the chain that a refusal or a nonce query concerns.
	Chain uint8
	// Leg is the index of the transaction that a refusal concerns.
	Leg uint8
	// Nonces comes with the refusal of a request for a promise.
	Nonces protocol.Nonces
	// IsSpent, NeverPromised, MayHaveBroken, OverriddenAtMs and FinalNonce are those of protocol.Outcome.
	IsSpent        bool
	NeverPromised  bool
	MayHaveBroken  bool
	OverriddenAtMs uint64
	FinalNonce     uint64
	// WaitMs, if it is not 0, means that the request waits in the book, for at most that much longer.
	WaitMs uint32
	// Number has one of six meanings:
	//   - With WaitMs, it is the number of the request's origin.
	//   - With a Batch, it is the promise's sequence number.
	//   - For a nonce query, NonceTooLow and NonceTooHigh, it is the sender's next nonce.
	//   - For Underpriced and AccountLimit, it is the minimum gas price.
	//   - For Contended, it is the block that the legs would have got.
	//   - For Unsupported, it is protocol.SenderHasCode or 0.
	Number uint64
	// Batch holds the promise. It is nil if no promise was given.
	Batch *Batch
	// Amount is the answer to a balance query or, for PenaltyTooLow, the penalty that the fees buy.
	Amount *uint256.Int
	// Quote is the answer to a request for one.
	Quote *protocol.Quote

	// Client is that of the request, and is set with Earlier.
	Client uint32
	// Earlier is the request's ID if the request may have got a promise before. If Decisions.FindEarlier finds that
	// promise, the client gets it instead of this decision.
	Earlier *common.Hash
	// AnySalt is the request's protocol.Request.AnySalt.
	AnySalt bool
	// IsCopy is set if the gateway has sent this very request before, and the book admitted it then.
	IsCopy bool
	// earlierSinceMs leaves out the earlier promises that were made before that time on the book's clock.
	earlierSinceMs uint64
}

// Matches reports whether promise i of a batch is an earlier promise of the decision's request.
func (d *Decision) Matches(batch *Batch, i int) bool {
	if batch.clockMs < d.earlierSinceMs {
		return false
	}
	if batch.RequestID(i) == *d.Earlier {
		return true
	}
	id, isSalted := batch.unsaltedID(i, new(promise.Promise))
	return d.AnySalt && isSalted && id == *d.Earlier
}

// Sequence returns the promise's sequence number. It is valid only for a decision with a Batch.
func (d *Decision) Sequence() promise.Sequence { return promise.Sequence(d.Number) }

// Decisions are the outcomes of one frame's requests, in order, or of the waits that one entry has ended. They may be
// read on any goroutine.
//
// The book does not search its promises for a repeated request. Such a request is refused anyway, because its nonces
// are spent, and a refusal changes nothing. So the search is left to the goroutine that answers the gateway.
type Decisions struct {
	List    []Decision
	Archive *Archive
	// Waiting has the origins of the frame's requests that wait.
	Waiting []protocol.Origin
	// Waited is nil for a frame. For waits that have ended, it has the origin of each decision's request.
	Waited []protocol.Origin
	// first and next limit FindEarlier to the sequence numbers from first up to, but not including, next. That range
	// leaves out the promises before the last override, and those of later frames.
	first, next promise.Sequence
}

// FindEarlier returns the sequence number of the newest promise that probably belongs to the request with that ID. It
// compares only a hash of the ID and reads no disk, so the caller must check the promise with Decision.Matches.
func (d *Decisions) FindEarlier(id *common.Hash, anySalt bool) (sequence promise.Sequence, found bool) {
	sequence, found = d.Archive.find(hashOf(id), d.first, d.next)
	if anySalt {
		salted, foundSalted := d.Archive.find(saltedHashOf(id), d.first, d.next)
		return max(sequence, salted), found || foundSalted
	}
	return sequence, found
}
