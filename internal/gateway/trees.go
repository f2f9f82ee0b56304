package gateway

import (
	"slices"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

// restoreTrees completes a sequencer's answers before they reach the event loop. One that cannot be completed counts as
// lost, so its requests are sent again.
func restoreTrees(_ string, messages []any) []any {
	return slices.DeleteFunc(messages, func(message any) bool {
		answer, isAnswer := message.(*protocol.Answer)
		return isAnswer && !answer.RestoreTrees()
	})
}
