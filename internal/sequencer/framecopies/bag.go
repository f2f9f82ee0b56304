package framecopies

import (
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

// A bag holds values by their digests until they are taken or expire. Several may have the same digest.
type bag[V any] struct {
	byDigest map[protocol.FrameDigest][]*item[V] // oldest first
	byAge    []*item[V]
}

type item[V any] struct {
	digest  protocol.FrameDigest
	value   V
	addedAt time.Time
	isTaken bool
}

func (b *bag[V]) add(now time.Time, digest protocol.FrameDigest, value V) {
	if b.byDigest == nil {
		b.byDigest = map[protocol.FrameDigest][]*item[V]{}
	}
	added := &item[V]{digest: digest, value: value, addedAt: now}
	b.byDigest[digest], b.byAge = append(b.byDigest[digest], added), append(b.byAge, added)
}

func (b *bag[V]) has(digest protocol.FrameDigest) bool { return len(b.byDigest[digest]) > 0 }

// take removes the oldest value with a digest.
func (b *bag[V]) take(digest protocol.FrameDigest) (value V, ok bool) {
	items := b.byDigest[digest]
	if len(items) == 0 {
		return value, false
	}
	if b.byDigest[digest] = items[1:]; len(items) == 1 {
		delete(b.byDigest, digest)
	}
	value, *items[0] = items[0].value, item[V]{isTaken: true}
	return value, true
}

// expire removes the values that were added before a time, and passes them to removed.
func (b *bag[V]) expire(before time.Time, removed func(V)) {
	for len(b.byAge) > 0 && (b.byAge[0].isTaken || b.byAge[0].addedAt.Before(before)) {
		if oldest := b.byAge[0]; !oldest.isTaken {
			value, _ := b.take(oldest.digest)
			removed(value)
		}
		b.byAge = b.byAge[1:]
	}
}
