package api

import "encoding/json"

// WithoutOptimizeFlag returns the parameters of eth_createAccessList without the flag with which other nodes are asked
// to optimize the list. It stands in the place of a state override, and makes no difference to a transfer.
func WithoutOptimizeFlag(p []json.RawMessage) []json.RawMessage {
	if len(p) == 3 && (string(p[2]) == "true" || string(p[2]) == "false") {
		return p[:2]
	}
	return p
}
