package chains

import (
	"time"

	"github.com/keelhaul/keelhaul/internal/sequencer/timing"
)

// Each chain gets its legs and a Ping once in each heartbeat interval. Many chains take turns within the interval, because
// all of them at once would hold up the requests of that moment. See journal/many-chains.md.
const (
	chainsPerTurn = 12
	// maxTurns is the number of ticks in a heartbeat interval.
	maxTurns = 5
)

// A Turn is some of the chains. The zero value is all of them.
type Turn struct{ number, of int }

// Has reports whether it is a chain's turn.
func (t Turn) Has(chain int) bool { return t.of == 0 || chain%t.of == t.number }

// Turns says when each chain is due.
type Turns struct {
	beganAt time.Time
	next    Turn
}

// Begin begins a heartbeat interval for that many chains. The caller must first Take the rest of the last one.
func (t *Turns) Begin(now time.Time, chains int) {
	t.beganAt, t.next = now, Turn{of: min((chains+chainsPerTurn-1)/chainsPerTurn, maxTurns)}
}

// Take returns the next turn if it is due. All are once the interval has passed.
func (t *Turns) Take(now time.Time) (turn Turn, isDue bool) {
	turn = t.next
	if turn.number == turn.of || now.Sub(t.beganAt)*time.Duration(turn.of) < timing.HeartbeatInterval*time.Duration(turn.number) {
		return Turn{}, false
	}
	t.next.number++
	return turn, true
}
