package ethrpc

import (
	"sync"

	"github.com/ethereum/go-ethereum/common"
)

// maxSending bounds the transactions of one chain that wait for an answer. It is more than one second of full load on
// all chains together.
const maxSending = 1 << 16

// A pendingSend is one transaction's place in the order of its sender's transactions.
//
// The first request for each transaction is forwarded at once and in order. Any further request for the transaction
// waits until the sender's earlier sends have ended. A send that needs no further request ends without waiting, so
// that a sender's new transactions are not held up by a third party who resends the sender's old ones.
type pendingSend struct {
	// previous is the sender's preceding send that is not yet known to have ended, or nil.
	previous *pendingSend
	// ended is closed when this send ends. After that, the other fields no longer change.
	ended chan struct{}
	// requestedAgain is true if this send, or an earlier one that it has unlinked, replaced a broken promise.
	requestedAgain bool
}

// awaitEarlier waits until all earlier sends of the sender have ended, and returns requestedAgain.
func (s *pendingSend) awaitEarlier() bool {
	for s.previous != nil {
		<-s.previous.ended
		s.unlinkPrevious()
	}
	return s.requestedAgain
}

// unlinkPrevious forgets the preceding send, which must have ended, and inherits its requestedAgain.
func (s *pendingSend) unlinkPrevious() {
	s.requestedAgain = s.requestedAgain || s.previous.requestedAgain
	s.previous = s.previous.previous
}

func (s *pendingSend) hasEnded() bool {
	select {
	case <-s.ended:
		return true
	default:
		return false
	}
}

// A sendOrder keeps a linked list of pending sends for each sender on one chain.
type sendOrder struct {
	mu sync.Mutex
	// last holds the newest send in each sender's list.
	last map[common.Address]*pendingSend
	// count is the number of sends that have begun and not ended.
	count int
}

// begin appends a send to the sender's list. It returns nil if maxSending sends are pending.
func (o *sendOrder) begin(sender common.Address) *pendingSend {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.count == maxSending {
		return nil
	}
	o.last[sender] = &pendingSend{previous: o.last[sender], ended: make(chan struct{})}
	o.count++
	return o.last[sender]
}

// end ends a send without waiting for earlier ones. Later sends still wait for the earlier sends that are pending.
func (o *sendOrder) end(sender common.Address, send *pendingSend) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for send.previous != nil && send.previous.hasEnded() {
		send.unlinkPrevious()
	}
	if o.last[sender] == send {
		o.last[sender] = send.previous
		if send.previous == nil {
			delete(o.last, sender)
		}
	}
	o.count--
	close(send.ended)
}
