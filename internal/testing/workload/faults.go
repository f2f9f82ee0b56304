package workload

import (
	"fmt"
	"slices"
	"strings"
)

// A Fault is injected At seconds into the run. It is undone For seconds later, or never if For is nil. Do names the
// action, such as "kill", and Target names the nodes that it strikes. Ms and Percent say how bad some faults are.
type Fault struct {
	At      float64  `json:"at"`
	Do      string   `json:"do"`
	Target  string   `json:"target"`
	For     *float64 `json:"for,omitempty"`
	Ms      int      `json:"ms,omitempty"`
	Percent float64  `json:"percent,omitempty"`
}

// FaultKinds lists what a Fault can do.
var FaultKinds = []string{
	"kill", "power", "wipe", "rewind", "corrupt", "pause", "stall", "isolate", "cut", "lag", "fsync", "distance", "loss", "starve",
}

// msMeans and percentMeans say which faults need those fields, and what for.
var (
	msMeans = map[string]string{
		"lag": "how late the chain gets its messages", "fsync": "how much longer each fsync takes", "distance": "the round trip",
	}
	percentMeans = map[string]string{"loss": "the share of packets that are lost", "starve": "the share of time that is withheld"}
)

const (
	maxFaultMs      = 3_600_000
	maxFaultPercent = 99
)

// OnlySlows reports whether the fault leaves its nodes at work, so that they do not count as down.
func (f Fault) OnlySlows() bool {
	return f.Do == "fsync" || f.Do == "distance" || f.Do == "loss" || f.Do == "starve"
}

// CheckAction returns what is wrong with the fault's Do, Ms and Percent, or nil. It puts prefix before a field's name.
func (f Fault) CheckAction(prefix string) error {
	switch ms, percent := msMeans[f.Do], percentMeans[f.Do]; {
	case !slices.Contains(FaultKinds, f.Do):
		return fmt.Errorf("%sdo is %q, which is no fault; use one of %s", prefix, f.Do, strings.Join(FaultKinds, ", "))
	case ms == "" && f.Ms != 0:
		return fmt.Errorf("only a lag, an fsync and a distance have a delay; leave out %sms, or say how long the fault lasts with %[1]sfor", prefix)
	case percent == "" && f.Percent != 0:
		return fmt.Errorf("only loss and starve have a share; leave out %spercent", prefix)
	case ms != "" && (f.Ms < 1 || f.Ms > maxFaultMs):
		return fmt.Errorf("set %sms to %s, between 1 and %d milliseconds", prefix, ms, maxFaultMs)
	case percent != "" && !(f.Percent > 0 && f.Percent <= maxFaultPercent):
		return fmt.Errorf("set %spercent to %s, above 0 and at most %d", prefix, percent, maxFaultPercent)
	}
	return nil
}
