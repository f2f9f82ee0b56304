package api

// ChainHealth is what one sequencer replica knows about one chain, as the replica's /status shows it.
type ChainHealth struct {
	Name string `json:"name"`
	// DelayMs is the measured delay between the replica and the chain. It is nil until the chain has answered.
	DelayMs *uint64 `json:"delayMs"`
	// Accepting is true if the replica leads and makes promises for the chain.
	Accepting bool `json:"accepting"`
	// ClosedBecause says why a replica that leads makes none, as in "its engine does not work".
	ClosedBecause string `json:"closedBecause,omitempty"`
	// Paused is true if the operator has paused the chain.
	Paused bool `json:"paused"`
	// Exhausted is true if too little collateral is left to back any promise on the chain.
	Exhausted bool `json:"exhausted"`
	// NeedsUpgrade is true if the replica leads, and admits nothing until keelhaul admin finish-upgrade has run.
	NeedsUpgrade bool `json:"needsUpgrade,omitempty"`
}
