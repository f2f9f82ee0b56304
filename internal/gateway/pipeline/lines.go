package pipeline

import (
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
)

// The book may refuse a request for an outdated trial, and the next attempt must still come before its sender's later requests
// (G12). So those wait here until the book has decided it for good, or lets it wait, and so keeps its place. They have no timer: the request ahead arrived earlier, and
// ends by its deadline. Pipeline.mu guards all of this file.

// A lineKey is an account on one connection. Anyone can send a signed transaction again, so requests of another connection must
// not hold up the sender's own.
type lineKey struct {
	senderOnChain
	connection uint64
}

// lines has the requests of each key that has any, in the order of their arrival. A line begins with a request that has trials.
type lines map[lineKey][]*Request

var errTooLongInLine = refusal.Unavailable.Because("its trials, or those of its sender's earlier requests, have taken too long")

// keys yields each of a request's lines once.
func (r *Request) keys(yield func(lineKey) bool) {
	txs := r.Terms.Txs
	for i := range txs {
		account := accountOf(&txs[i])
		isFirst := !slices.ContainsFunc(txs[:i], func(earlier ethtx.Tx) bool { return accountOf(&earlier) == account })
		if isFirst && !yield(lineKey{account, r.Terms.Connection}) {
			return
		}
	}
}

// keepInLines takes the requests that have trials, or must follow one that has, out of a batch, and returns the rest.
func (q *Pipeline) keepInLines(now time.Time, batch []*Request) []*Request {
	return slices.DeleteFunc(batch, func(r *Request) bool {
		if r.err != nil || r.trials == nil && !q.lines.holdUp(r) {
			return false
		}
		q.lines.join(r)
		if r.behind == 0 {
			q.advance(now, r)
		}
		return true
	})
}

func (l lines) holdUp(r *Request) bool {
	if len(l) == 0 {
		return false
	}
	for key := range r.keys {
		if len(l[key]) > 0 {
			return true
		}
	}
	return false
}

func (l lines) join(r *Request) {
	r.state, r.isInLines = inLine, true
	for key := range r.keys {
		if len(l[key]) > 0 {
			r.behind++
			r.isDelayed = true
		}
		l[key] = append(l[key], r)
	}
}

// withWaiting returns a request, those that wait in its lines, and so on for their other lines.
func (l lines) withWaiting(first *Request) []*Request {
	all, isListed, isRead := []*Request{first}, map[*Request]bool{}, map[lineKey]bool{}
	for i := 0; i < len(all); i++ {
		for key := range all[i].keys {
			if isRead[key] {
				continue
			}
			isRead[key] = true
			for _, r := range l[key] {
				if r.state == inLine && !isListed[r] {
					all, isListed[r] = append(all, r), true
				}
			}
		}
	}
	return all
}

// leaveLines removes a request from the front of its lines, if it is in any.
func (q *Pipeline) leaveLines(now time.Time, r *Request) {
	if !r.isInLines {
		return
	}
	r.isInLines = false
	for key := range r.keys {
		line := q.lines[key]
		if len(line) == 1 {
			delete(q.lines, key)
			continue
		}
		next := line[1]
		line[0], q.lines[key] = nil, line[1:]
		if next.behind--; next.behind == 0 {
			q.advance(now, next)
		}
	}
}

// advance gives a request that no other holds up its next state.
func (q *Pipeline) advance(now time.Time, r *Request) {
	if r.trials != nil && r.UnlessRepeat == nil {
		q.seekTrial(now, r)
	} else {
		q.makeDue(r)
	}
}

func (q *Pipeline) makeDue(r *Request) {
	r.state = due
	q.due = append(q.due, r)
}

// takeDue appends a frame's worth of the requests that are due to a batch. Only one that has been tried keeps its lines.
func (q *Pipeline) takeDue(now time.Time, batch []*Request) []*Request {
	for taken := 0; taken < protocol.MaxFrameRequests && len(q.due) > 0; taken++ {
		r := q.due[0]
		q.due[0], q.due = nil, q.due[1:]
		if r.err == nil && r.isDelayed && !now.Before(r.Limits().SendBy) {
			r.err = errTooLongInLine
		}
		if r.err != nil || r.Terms.Trial == nil {
			q.leaveLane(r)
			q.leaveLines(now, r)
		}
		batch = append(batch, r)
	}
	return batch
}
