package kernel

import (
	"math/rand/v2"
	"time"
)

// A Link carries packets from one machine to another, in that direction only.
type Link struct {
	// Cuts counts the faults that each drop every packet.
	Cuts int
	// Loss is the share of packets that are dropped at random.
	Loss float64
	// Resets is the share of packets that reset their connection at both ends, as a confused firewall would.
	Resets float64
	// Delay is the least time that a packet takes. It takes up to a quarter longer, at random.
	Delay time.Duration
	// BytesPerSecond is shared by all connections on the link.
	BytesPerSecond int64

	// freeAt is when the link will have sent what is queued on it.
	freeAt instant
}

// A new link is like one within a data centre.
const (
	defaultDelay          = 100 * time.Microsecond
	DefaultBytesPerSecond = 1 << 30
)

// LinkTo returns the link from m to another machine.
func (m *Machine) LinkTo(other *Machine) *Link {
	if m.links[other] == nil {
		m.links[other] = &Link{Delay: defaultDelay, BytesPerSecond: DefaultBytesPerSecond}
	}
	return m.links[other]
}

// enqueue returns how long a packet that is sent now takes to arrive.
func (l *Link) enqueue(bytes int) time.Duration {
	current := now()
	l.freeAt = max(l.freeAt, current) + time.Duration(int64(bytes)*int64(time.Second)/l.BytesPerSecond)
	return l.freeAt - current + l.Delay + rand.N(l.Delay/4+1)
}

// Backlog returns how long the link needs for what is queued on it. A change of BytesPerSecond does not shorten that.
func (l *Link) Backlog() time.Duration { return max(l.freeAt-now(), 0) }

// drops decides whether a packet is lost.
func (l *Link) drops() bool { return l.Cuts > 0 || (l.Loss > 0 && rand.Float64() < l.Loss) }
