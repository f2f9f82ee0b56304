package transport

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/config"
)

// usage counts what a Transport's links have done.
type usage struct {
	sentBytes   atomic.Uint64
	sentTo      sync.Map // has an *atomic.Uint64 for each role that has been sent to
	busiestLink atomic.Int64
}

// SentBytes returns the size of all messages that have been written, before TLS. Transfers do not count.
func (u *usage) SentBytes() uint64 { return u.sentBytes.Load() }

// SentBytesTo returns the part of SentBytes that went to the nodes of one role.
func (u *usage) SentBytesTo(role config.Role) uint64 { return u.counterOf(role).Load() }

func (u *usage) counterOf(role config.Role) *atomic.Uint64 {
	counter, isKnown := u.sentTo.Load(role)
	if !isKnown {
		counter, _ = u.sentTo.LoadOrStore(role, new(atomic.Uint64))
	}
	return counter.(*atomic.Uint64)
}

// BusiestLink returns the longest time that any one link has spent on encoding and writing messages.
func (u *usage) BusiestLink() time.Duration { return time.Duration(u.busiestLink.Load()) }

// noteWrite counts a write that has just ended. The caller holds l.mu.
func (l *link) noteWrite(began time.Time, bytes int) {
	u := &l.transport.usage
	u.sentBytes.Add(uint64(bytes))
	u.counterOf(l.peer.Role).Add(uint64(bytes))
	l.busy += time.Since(began)
	for most := u.busiestLink.Load(); most < int64(l.busy); most = u.busiestLink.Load() {
		u.busiestLink.CompareAndSwap(most, int64(l.busy))
	}
}
