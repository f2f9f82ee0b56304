package api

import "github.com/keelhaul/keelhaul/promise"

// Promised is the first parameter of keelhaul_atPending. A chain's node of release 6 reads only Block and Next.
type Promised struct {
	// Block and Next are the end of the chain's promised legs.
	Block promise.BlockNumber
	Next  promise.Position
	// Open is the first block that a new leg can get, or 0 if that is not known.
	Open promise.BlockNumber `json:",omitzero"`
}
