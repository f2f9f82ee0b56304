package ratelimit

import (
	"time"

	"github.com/ethereum/go-ethereum/common"
)

// Senders limits the new promises of each sender. Anyone can send another's signed transaction again, so it is
// promises that are charged, and not requests.
type Senders struct {
	rate    int64
	buckets table[common.Address, bucket]
}

// NewSenders allows each sender that many promises a second. At 40,000 a second in all, the others in a sender's
// slot take a sixth of a promise a second from it.
func NewSenders(rate int64) *Senders {
	return &Senders{rate, newTable[common.Address, bucket](1 << 18)}
}

// Allow reports whether the sender may ask for a promise.
func (s *Senders) Allow(now time.Time, sender common.Address) bool {
	return s.buckets.slot(sender).debt(now) < burst
}

// Charge counts a new promise.
func (s *Senders) Charge(now time.Time, sender common.Address) {
	s.buckets.slot(sender).spend(now, 1, s.rate)
}
