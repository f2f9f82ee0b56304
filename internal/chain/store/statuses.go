package store

import (
	"slices"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

// A chain gets a settlement status only once its attestation is durable, so it shows no block as final that it could not prove
// after a crash. A member's other messages do not wait for that fsync, since a block is posted only after those.

// maxHeldStatuses bounds the statuses that wait for a disk. A newer one says all that an older one does.
const maxHeldStatuses = 32

// heldStatuses wait for the next fsync of the attestation.
type heldStatuses struct {
	wake    chan struct{}
	deliver func(from string, status any, fsync time.Duration)

	mu   sync.Mutex
	list []heldStatus // oldest first
}

type heldStatus struct {
	from    string
	message any
}

// SavingAttestations takes the statuses out of a peer's messages, and passes the others to prepare. deliver gets each status once
// its attestation is durable, with the time that this took. Call this before Start.
func (d *Store) SavingAttestations(
	prepare func(string, []any) []any, deliver func(from string, status any, fsync time.Duration),
) func(string, []any) []any {
	d.statuses.deliver = deliver
	return func(from string, messages []any) []any {
		return prepare(from, slices.DeleteFunc(messages, func(message any) bool { return d.holdIfStatus(from, message) }))
	}
}

func (d *Store) holdIfStatus(from string, message any) bool {
	status, isStatus := message.(*protocol.SettlementStatus)
	if relayed, isRelayed := message.(*protocol.RelayedSettlementStatus); isRelayed {
		status = relayed.Status
	} else if !isStatus {
		return false
	}
	d.keepIfNewest(status.Attestation)
	d.noteStatus(from, status)

	held := &d.statuses
	held.mu.Lock()
	defer held.mu.Unlock()
	held.list = append(held.list[max(0, len(held.list)+1-maxHeldStatuses):], heldStatus{from, message})
	select {
	case held.wake <- struct{}{}:
	default:
	}
	return true
}

// releaseStatuses saves the newest attestation, and delivers the statuses that had come before.
func (d *Store) releaseStatuses() error {
	held := &d.statuses
	held.mu.Lock()
	list := held.list
	held.list = nil
	held.mu.Unlock()
	began := time.Now()
	if err := d.attestation.save(); err != nil {
		return err
	}
	took := time.Since(began)
	for _, status := range list {
		held.deliver(status.from, status.message, took)
	}
	return nil
}
