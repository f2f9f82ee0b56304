// Package trial reads the switches of the trials in journal/scale.md from the environment. It is not for release.
package trial

import (
	"os"
	"strconv"
	"time"
)

// Digests makes gateways send bodies to every sequencer, and the leader send only their digests.
var Digests = os.Getenv("DIGESTS") != ""

// LegsFromFollowers takes the chains' legs off the leader's link. It gives up sending legs before signatures.
var LegsFromFollowers = os.Getenv("LEGS_FROM_FOLLOWERS") != ""

// Strands is the most connections between two replicas.
var Strands = Number("STRANDS", 8)

// Number returns a switch, or usual if it is not set.
func Number(name string, usual int) int {
	value, err := strconv.Atoi(os.Getenv(name))
	if err != nil {
		return usual
	}
	return value
}

// Duration returns a switch, or usual if it is not set.
func Duration(name string, usual time.Duration) time.Duration {
	value, err := time.ParseDuration(os.Getenv(name))
	if err != nil {
		return usual
	}
	return value
}
