package admission

import (
	"bytes"
	"cmp"
	"iter"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/promise"
)

// maxWaitingRequests and maxWaitingBytes bound the waiting room. A client must leave as much free as it holds, so it
// gets at most half, and leaves room for every lighter client.
const (
	maxWaitingRequests = 8192
	maxWaitingBytes    = 16 << 20
)

// A waitState says what a request waits for. Checkpoints store its values.
type waitState uint8

const (
	ended       waitState = iota // nothing: the request is not in the waiting room
	ready                        // its turn to be decided again
	inLine                       // the earlier requests in its lines
	forGap                       // the nonces before that of a leg
	forFinality                  // the closing of a block's legs, among which may be a credit or the sender's missed leg
	forBlock                     // the opening of a block
	forChain                     // the end of a restart of one of its chains
	forRival                     // the outcome of a later request that outbids it for a nonce
	forCredits                   // as forFinality, or an EVM chain's word on what its sealed blocks have credited to the sender
	forTrial                     // its next attempt, for which it only keeps the place
)

// A cause is a waitState, with the leg and the block that it concerns.
type cause struct {
	State waitState
	Leg   uint8
	Block promise.BlockNumber
}

// A savedWaiter is what a checkpoint stores of a waiting request. The request itself is in the log.
type savedWaiter struct {
	// Entry and FirstTx are the txRef of the request's first transaction.
	Entry   uint64
	FirstTx uint32
	// ClockMs and TimeMs are the book's clock and the time of day at the request's arrival.
	ClockMs, TimeMs uint64
	// GapEndMs is when the wait for a gap ends, on the book's clock, or 0 if the request has met no gap. In the
	// state forTrial, it is when that ends.
	GapEndMs uint64
	// LastBlocks has the last block that MaxBlocksAhead allowed each leg at the arrival. It may be empty.
	LastBlocks []promise.BlockNumber
	Cause      cause
}

// A waiter is a waiting request.
type waiter struct {
	savedWaiter
	request protocol.Request
	// ids are those under which clients look the request up: its own, and that of each leg alone with the zero salt.
	ids []common.Hash
}

// newWaiter copies the request, so that the waiter does not keep the request's whole entry in memory.
func newWaiter(saved savedWaiter, r *protocol.Request) *waiter {
	w := &waiter{saved, *r, []common.Hash{r.ID}}
	w.request.Txs = slices.Clone(r.Txs)
	for i := range w.request.Txs {
		tx := &w.request.Txs[i]
		_ = tx.Parse(bytes.Clone(tx.Raw)) // The same bytes have been parsed before.
		tx.Hash, tx.From = r.Txs[i].Hash, r.Txs[i].From
		if id := promise.RequestID([]common.Hash{tx.Hash}, common.Hash{}); !slices.Contains(w.ids, id) {
			w.ids = append(w.ids, id)
		}
	}
	return w
}

func (w *savedWaiter) ref() txRef { return txRef{w.Entry, w.FirstTx} }

// An account is one sender on one chain.
type account struct {
	chainID uint64
	sender  common.Address
}

func accountOf(tx *ethtx.Tx) account { return account{tx.ChainID, tx.From} }

// isFirstOfSender reports whether no earlier leg of a request has the account of leg i.
func isFirstOfSender(r *protocol.Request, i int) bool {
	for j := range i {
		if accountOf(&r.Txs[j]) == accountOf(&r.Txs[i]) {
			return false
		}
	}
	return true
}

// A line is an account on one connection to one gateway. Anyone can send a signed transaction again, so requests of
// another connection must not hold up the sender's own.
type line struct {
	account
	run, connection uint64
}

// linesOf yields each line of a request once.
func linesOf(r *protocol.Request) iter.Seq[line] {
	return func(yield func(line) bool) {
		for i := range r.Txs {
			if isFirstOfSender(r, i) && !yield(line{accountOf(&r.Txs[i]), r.Origin.Run, r.Connection}) {
				return
			}
		}
	}
}

// An accountNonce is one nonce of one account.
type accountNonce struct {
	account
	nonce uint64
}

func nonceOf(tx *ethtx.Tx) accountNonce { return accountNonce{accountOf(tx), tx.Nonce} }

// gap returns the nonce that must become its account's next.
func (w *waiter) gap() accountNonce { return nonceOf(&w.request.Txs[w.Cause.Leg]) }

// A queue holds waiters in the order of their arrival.
type queue []*waiter

func (q queue) search(ref txRef) int {
	i, _ := slices.BinarySearchFunc(q, ref, func(w *waiter, ref txRef) int {
		return cmp.Or(cmp.Compare(w.Entry, ref.entry), cmp.Compare(w.FirstTx, ref.number))
	})
	return i
}

func (q queue) with(w *waiter) queue { return slices.Insert(q, q.search(w.ref()), w) }

func (q queue) without(w *waiter) queue {
	i := q.search(w.ref())
	return slices.Delete(q, i, i+1)
}

// removeFrom removes a waiter from the queue of a key, and with the last one the key.
func removeFrom[K comparable](queues map[K]queue, key K, w *waiter) {
	queues[key] = queues[key].without(w)
	if len(queues[key]) == 0 {
		delete(queues, key)
	}
}

// An occupancy is an amount of the waiting room.
type occupancy struct{ requests, bytes int }

// plus returns the occupancy with count more of a request. The count is 1 or -1.
func (o occupancy) plus(count int, r *protocol.Request) occupancy {
	for i := range r.Txs {
		o.bytes += count * len(r.Txs[i].Raw)
	}
	return occupancy{o.requests + count, o.bytes}
}

// A waitingRoom holds the waiting requests, and indexes them by their causes. waiting.go has the rules.
type waitingRoom struct {
	all      queue
	byOrigin map[protocol.Origin]*waiter
	// byID has each waiter under all its IDs.
	byID map[common.Hash]queue
	// byNonce has each waiter under the nonces of all its legs.
	byNonce map[accountNonce]queue
	// gaps has the waiters in the state forGap, and lines has all others.
	gaps  map[accountNonce]queue
	lines map[line]queue
	// lined counts each account's waiters in lines.
	lined map[account]int
	ready queue

	total    occupancy
	byClient map[uint32]occupancy
}

func newWaitingRoom() waitingRoom {
	return waitingRoom{
		byOrigin: map[protocol.Origin]*waiter{}, gaps: map[accountNonce]queue{}, lines: map[line]queue{},
		lined: map[account]int{}, byClient: map[uint32]occupancy{}, byID: map[common.Hash]queue{},
		byNonce: map[accountNonce]queue{},
	}
}

// find returns the waiter of which a request is its gateway's copy, or nil.
func (room *waitingRoom) find(r *protocol.Request) *waiter {
	if len(room.all) == 0 {
		return nil
	}
	if w := room.byOrigin[r.Origin]; w != nil && w.request.ID == r.ID {
		return w
	}
	return nil
}

// holdsUp reports whether one of a request's lines has a waiter that arrived before the place ref in the log.
func (room *waitingRoom) holdsUp(r *protocol.Request, ref txRef) bool {
	for i := 0; i < len(r.Txs) && len(room.lines) > 0; i++ {
		if room.lines[line{accountOf(&r.Txs[i]), r.Origin.Run, r.Connection}].search(ref) > 0 {
			return true
		}
	}
	return false
}

// hasLine reports whether a request of an account waits for anything but a gap.
func (room *waitingRoom) hasLine(a account) bool { return room.lined[a] > 0 }

func (room *waitingRoom) hasRoomFor(r *protocol.Request) bool {
	own, total := room.byClient[r.Client].plus(1, r), room.total.plus(1, r)
	return own.requests <= maxWaitingRequests-total.requests && own.bytes <= maxWaitingBytes-total.bytes
}

// add gives a place to a waiter whose state is ended. The caller must then set its cause.
func (room *waitingRoom) add(w *waiter) {
	room.all = room.all.with(w)
	room.byOrigin[w.request.Origin] = w
	for _, id := range w.ids {
		room.byID[id] = room.byID[id].with(w)
	}
	for i := range w.request.Txs {
		nonce := nonceOf(&w.request.Txs[i])
		room.byNonce[nonce] = room.byNonce[nonce].with(w)
	}
	room.occupy(1, &w.request)
}

func (room *waitingRoom) occupy(count int, r *protocol.Request) {
	room.total = room.total.plus(count, r)
	room.byClient[r.Client] = room.byClient[r.Client].plus(count, r)
	if room.byClient[r.Client].requests == 0 {
		delete(room.byClient, r.Client)
	}
}

// set changes a waiter's cause. The state ended removes the waiter.
func (room *waitingRoom) set(w *waiter, next cause) {
	switch w.Cause.State {
	case ready:
		room.ready = room.ready.without(w)
	case forGap:
		removeFrom(room.gaps, w.gap(), w)
	}
	if was, is := w.Cause.State.isInLines(), next.State.isInLines(); was && !is {
		room.leaveLines(w)
	} else if is && !was {
		room.joinLines(w)
	}
	w.Cause = next
	switch next.State {
	case ready:
		room.ready = room.ready.with(w)
	case forGap:
		room.gaps[w.gap()] = room.gaps[w.gap()].with(w)
	case ended:
		room.all = room.all.without(w)
		delete(room.byOrigin, w.request.Origin)
		for _, id := range w.ids {
			removeFrom(room.byID, id, w)
		}
		for i := range w.request.Txs {
			removeFrom(room.byNonce, nonceOf(&w.request.Txs[i]), w)
		}
		room.occupy(-1, &w.request)
	}
}

func (s waitState) isInLines() bool { return s != ended && s != forGap }

func (room *waitingRoom) joinLines(w *waiter) {
	for l := range linesOf(&w.request) {
		room.lines[l] = room.lines[l].with(w)
		room.lined[l.account]++
	}
}

// leaveLines also makes the waiters ready that have come to the front of a line.
func (room *waitingRoom) leaveLines(w *waiter) {
	for l := range linesOf(&w.request) {
		removeFrom(room.lines, l, w)
		room.lined[l.account]--
		if room.lined[l.account] == 0 {
			delete(room.lined, l.account)
		}
		if rest := room.lines[l]; len(rest) > 0 && rest[0].Cause.State == inLine {
			room.set(rest[0], cause{State: ready})
		}
	}
}

// noteAdmitted makes the waiters ready whose gap a leg has filled.
func (room *waitingRoom) noteAdmitted(tx *ethtx.Tx) {
	if len(room.gaps) == 0 {
		return
	}
	for _, w := range slices.Clone(room.gaps[accountNonce{accountOf(tx), tx.Nonce + 1}]) {
		room.set(w, cause{State: ready})
	}
}

// save returns what a checkpoint stores.
func (room *waitingRoom) save() (saved []savedWaiter) {
	for _, w := range room.all {
		saved = append(saved, w.savedWaiter)
	}
	return saved
}

// restore adds a saved waiter.
func (room *waitingRoom) restore(saved savedWaiter, r *protocol.Request) {
	w := newWaiter(saved, r)
	w.Cause = cause{}
	room.add(w)
	room.set(w, saved.Cause)
}
