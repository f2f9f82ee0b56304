package transport

import (
	"sync/atomic"
	"time"
)

// usage counts what a Transport's links have done.
type usage struct {
	sentBytes   atomic.Uint64
	busiestLink atomic.Int64
}

// SentBytes returns the size of all messages that have been written, before TLS. Transfers do not count.
func (u *usage) SentBytes() uint64 { return u.sentBytes.Load() }

// BusiestLink returns the longest time that any one link has spent on encoding and writing messages.
func (u *usage) BusiestLink() time.Duration { return time.Duration(u.busiestLink.Load()) }

// noteWrite counts a write that has just ended. The caller holds l.mu.
func (l *link) noteWrite(began time.Time, bytes int) {
	u := &l.transport.usage
	u.sentBytes.Add(uint64(bytes))
	l.busy += time.Since(began)
	for most := u.busiestLink.Load(); most < int64(l.busy); most = u.busiestLink.Load() {
		u.busiestLink.CompareAndSwap(most, int64(l.busy))
	}
}
