package forwarder

import "time"

// SlotsAt returns when the heartbeat arrived that Slots comes from.
func (f *Forwarder[T]) SlotsAt() time.Time { return f.lastHeartbeatAt }
