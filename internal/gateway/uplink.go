package gateway

import (
	"slices"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

// An uplink restores the Merkle trees that a leader of release 5 omits from its answers under heavy load.
type uplink struct{ trees protocol.TreeBuilder }

// receive runs on the goroutine that reads from a sequencer, and returns the messages for the event loop. An answer that
// cannot be completed counts as lost, so its requests are sent again.
func (u *uplink) receive(_ string, messages []any) []any {
	return slices.DeleteFunc(messages, func(message any) (isLost bool) {
		answer, isAnswer := message.(*protocol.Answer)
		return isAnswer && !u.trees.Restore(answer)
	})
}
