package answer

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/sequencer/order"
)

// A Draft is the answer to a batch until it has been sent.
type Draft struct {
	order.Batch
	End        *protocol.BookEnd // as in protocol.Answer
	admittedAt time.Time         // when the Answerer got the draft

	signing  sync.Once // sets the fields below
	isSigned atomic.Bool
	answer   *protocol.Answer
	repeats  *Repeats
	err      error
}

// NewDraft returns the draft for a batch that the book has just decided. Nothing of it is signed yet.
func NewDraft(batch order.Batch) *Draft { return &Draft{Batch: batch} }
