package raftlog

import "time"

// A LagLimit gives Config.TolerableDelay as its RoundTrip.
type LagLimit struct{ RoundTrip, Patience time.Duration }
