package transport

import (
	"slices"
	"time"
)

// Unlinked returns the peers to which this node has something to send, and which it has dialled in vain for a while.
func (t *Transport) Unlinked() []string {
	names := []string{}
	for name, l := range *t.links.Load() {
		since := l.downSince.Load()
		isDown := since != nil && time.Since(*since) > handshakeTimeout
		if isDown || (name != t.self.Name && t.faults.blocks(l.peer.Role)) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}
