package settlement

import (
	"math/rand/v2"
	"slices"

	"github.com/keelhaul/keelhaul/internal/record"
)

// An actionQueue holds up to record.MaxActions actions that wait for a block. Clients take turns, because whoever has a
// signing key can make any number of valid claims, and a user's claim must not miss its window behind them.
type actionQueue struct {
	// lines has the actions of each client that has any. The first line has the next turn.
	lines  []actionLine
	length int
	// draw decides the lots of the clients. It is 0 until the queue overflows, and again once actions are taken.
	draw uint64
}

// An actionLine holds the actions of one client, oldest first.
type actionLine struct {
	client  uint64
	actions [][]byte
}

// add queues an action. If the queue is full, the client with the most actions loses its newest, which its member will
// forward again. Among equals a lot decides, so that neither coming first nor sending often helps.
func (q *actionQueue) add(client uint64, action []byte) {
	if len(action) > record.MaxActionBytes && !q.hasRoomForLong(client) {
		return
	}
	own := slices.IndexFunc(q.lines, func(line actionLine) bool { return line.client == client })
	if own < 0 {
		own, q.lines = len(q.lines), append(q.lines, actionLine{client: client})
	}
	q.lines[own].actions = append(q.lines[own].actions, action)
	if q.length < record.MaxActions {
		q.length++
		return
	}
	longest := q.longestLine()
	line := &q.lines[longest]
	line.actions = slices.Delete(line.actions, len(line.actions)-1, len(line.actions))
	if len(line.actions) == 0 {
		q.lines = slices.Delete(q.lines, longest, longest+1)
	}
}

// longestLine returns the index of the line with the most actions, and of those the one with the highest lot.
func (q *actionQueue) longestLine() (longest int) {
	if q.draw == 0 {
		q.draw = rand.Uint64()
	}
	most, highest := 0, uint64(0)
	for i, line := range q.lines {
		lot := rand.NewPCG(q.draw, q.draw^line.client).Uint64()
		if n := len(line.actions); n > most || (n == most && lot > highest) {
			longest, most, highest = i, n, lot
		}
	}
	return longest
}

// maxLongActions bounds the queued actions beyond record.MaxActionBytes, which are splits and lists of balances.
const maxLongActions = 8

// hasRoomForLong reports whether a client may queue such an action. Each client may have one.
func (q *actionQueue) hasRoomForLong(client uint64) bool {
	count := 0
	for _, line := range q.lines {
		if slices.ContainsFunc(line.actions, func(a []byte) bool { return len(a) > record.MaxActionBytes }) {
			if count++; line.client == client {
				return false
			}
		}
	}
	return count < maxLongActions
}

// take removes up to that many actions, one from each client in turn.
func (q *actionQueue) take(most int) (actions [][]byte) {
	for ; q.length > 0 && len(actions) < most; q.length-- {
		line := q.lines[0]
		q.lines, q.draw = q.lines[1:], 0
		actions = append(actions, line.actions[0])
		line.actions[0] = nil
		if line.actions = line.actions[1:]; len(line.actions) > 0 {
			q.lines = append(q.lines, line)
		}
	}
	return actions
}
