package ratelimit

import (
	"time"

	"github.com/ethereum/go-ethereum/common"
)

// Senders limits the rate of new promises for each sender of transactions. Anyone can resend another sender's signed
// transaction, so a sender is charged for promises and not for requests.
type Senders struct {
	rate    int64
	buckets table[common.Address, bucket]
}

// NewSenders allows each sender rate promises a second. Senders whose hashes collide share a bucket: at 40,000 promises
// a second in all, the others in a bucket use a sixth of a promise a second.
func NewSenders(rate int64) *Senders {
	return &Senders{rate, newTable[common.Address, bucket](1 << 18)}
}

// Allow reports whether the sender may ask for a promise.
func (s *Senders) Allow(now time.Time, sender common.Address) bool {
	return s.buckets.slot(sender).debt(now) < burst
}

// Charge charges the sender for one new promise.
func (s *Senders) Charge(now time.Time, sender common.Address) {
	s.buckets.slot(sender).spend(now, 1, s.rate)
}
