package node

import (
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/config"
)

// FollowTopology runs changed on the event loop whenever network.toml has changed, until the node stops.
func (n *Node) FollowTopology(changed func(*config.Topology)) {
	go n.Net.Follow(n.stopped, func(current *config.Topology) {
		n.Post(func(time.Time) { changed(current) })
	})
}
