package witness

import (
	"fmt"
	"strings"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/raftlog/voting"
)

// This file tells the operator whom a replica without a leader waits for, and what ends the wait.

// problemDelay is how long a replica must have been without a leader before the operator is told why. Most elections end
// sooner.
const problemDelay = 3 * time.Second

// IsStuck reports whether the replica has been without a leader for longer than an election takes.
func (h *Hearing) IsStuck(now time.Time) bool {
	return !h.hadLeaderAt.IsZero() && now.Sub(h.hadLeaderAt) > problemDelay
}

// AwaitedVoters says which voters no election can do without, and is empty if enough are heard.
func (h *Hearing) AwaitedVoters() string {
	voters := h.replica.Voters()
	var away, suspect []string
	for _, v := range voters {
		if !v.IsHeard {
			away = append(away, v.Name)
		} else if v.Standing == voting.Suspect {
			suspect = append(suspect, v.Name)
		}
	}
	majority, heard := len(voters)/2+1, len(voters)-len(away)
	if len(away) == 0 || heard-len(suspect) >= majority {
		return ""
	}
	why := fmt.Sprintf("waits for %s, because too few replicas run", list(away, majority-heard))
	if len(suspect) > 0 {
		why = fmt.Sprintf("waits for %s, because no anchor shows that %s forgot nothing", list(away, 0), list(suspect, 0))
	}
	return fmt.Sprintf("%s; start what is down, or if its machine is lost, run keelhaul admin replace %s --host HOST", why, away[0])
}

// Remedy says which witnesses the election waits for, and what ends the wait.
func (v *Verdict) Remedy() string {
	return fmt.Sprintf("start %s, or if no disk was rolled back, run keelhaul admin waive %s",
		list(v.Awaited, v.Needed), strings.Join(v.Awaited, " "))
}

// list names some nodes, of which a number is needed, or all if that is 0.
func list(names []string, needed int) string {
	if needed == 0 || needed >= len(names) {
		return strings.Join(names, " and ")
	}
	return fmt.Sprintf("%d of %s", needed, strings.Join(names, ", "))
}
