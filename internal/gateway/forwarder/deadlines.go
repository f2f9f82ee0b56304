package forwarder

import (
	"container/heap"
	"time"
)

// deadlines has all requests that have not ended, and finds those that have expired. Nearly all end within milliseconds, so
// they are sorted only once one of them may be due. A heap of all would double the Forwarder's time for a request.
type deadlines[T any] struct {
	recent []*request[T]
	// earliest is no later than the deadline of any request in recent.
	earliest time.Time
	sorted   deadlineHeap[T]
}

func (d *deadlines[T]) add(r *request[T]) {
	if at := r.deadline(); len(d.recent) == 0 || at.Before(d.earliest) {
		d.earliest = at
	}
	r.place = len(d.recent)
	d.recent = append(d.recent, r)
}

func (d *deadlines[T]) remove(r *request[T]) {
	if r.isSorted {
		heap.Remove(&d.sorted, r.place)
		return
	}
	last := len(d.recent) - 1
	d.recent[last].place = r.place
	d.recent[r.place] = d.recent[last]
	d.recent[last], d.recent = nil, d.recent[:last]
}

// expired returns the request whose deadline has come first, or nil if none has.
func (d *deadlines[T]) expired(now time.Time) *request[T] {
	if len(d.recent) > 0 && !now.Before(d.earliest) {
		for _, r := range d.recent {
			heap.Push(&d.sorted, r)
		}
		d.recent = nil
	}
	for len(d.sorted) > 0 && !now.Before(d.sorted[0].at) {
		first := &d.sorted[0]
		if !first.request.deadline().After(first.at) {
			return first.request
		}
		first.at = first.request.deadline()
		heap.Fix(&d.sorted, 0)
	}
	return nil
}

// A deadlineHeap sorts each request by a deadline that it has had. It implements heap.Interface.
type deadlineHeap[T any] []deadline[T]

type deadline[T any] struct {
	at      time.Time
	request *request[T]
}

func (h deadlineHeap[T]) Len() int { return len(h) }

func (h deadlineHeap[T]) Less(i, j int) bool {
	order := h[i].at.Compare(h[j].at)
	return order < 0 || order == 0 && h[i].request.number < h[j].request.number
}

func (h deadlineHeap[T]) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].request.place, h[j].request.place = i, j
}

func (h *deadlineHeap[T]) Push(item any) {
	r := item.(*request[T])
	r.place, r.isSorted = len(*h), true
	*h = append(*h, deadline[T]{r.deadline(), r})
}

func (h *deadlineHeap[T]) Pop() any {
	last := len(*h) - 1
	(*h)[last], *h = deadline[T]{}, (*h)[:last]
	return nil
}
