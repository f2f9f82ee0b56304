package gateway

import (
	"slices"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

// newTreeRestorer returns a node.Node.Prepare that completes the sequencers' answers. One that cannot be completed counts
// as lost, so its requests are sent again.
func newTreeRestorer() func(from string, messages []any) []any {
	var trees protocol.TreeBuilder
	return func(_ string, messages []any) []any {
		return slices.DeleteFunc(messages, func(message any) bool {
			answer, isAnswer := message.(*protocol.Answer)
			return isAnswer && !trees.Restore(answer)
		})
	}
}
