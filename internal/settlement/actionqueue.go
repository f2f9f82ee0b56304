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
	own := slices.IndexFunc(q.lines, func(line actionLine) bool { return line.client == client })
	if own < 0 {
		own, q.lines = len(q.lines), append(q.lines, actionLine{client: client})
	}
	if isLong(action) && q.lines[own].longActions() > 0 {
		return
	}
	q.lines[own].actions = append(q.lines[own].actions, action)
	if q.length++; isLong(action) && q.longActions() > maxLongActions {
		loser := q.lineWithMost(actionLine.longActions)
		q.drop(loser, slices.IndexFunc(q.lines[loser].actions, isLong))
	} else if q.length > record.MaxActions {
		loser := q.lineWithMost(func(line actionLine) int { return len(line.actions) })
		q.drop(loser, len(q.lines[loser].actions)-1)
	}
}

// drop removes the action at an index of a line.
func (q *actionQueue) drop(line, index int) {
	q.length--
	if q.lines[line].actions = slices.Delete(q.lines[line].actions, index, index+1); len(q.lines[line].actions) == 0 {
		q.lines = slices.Delete(q.lines, line, line+1)
	}
}

// lineWithMost returns the index of the line with the highest count, and of those the one with the highest lot.
func (q *actionQueue) lineWithMost(count func(actionLine) int) (index int) {
	if q.draw == 0 {
		q.draw = rand.Uint64()
	}
	most, highest := 0, uint64(0)
	for i, line := range q.lines {
		lot := rand.NewPCG(q.draw, q.draw^line.client).Uint64()
		if n := count(line); n > most || (n == most && lot > highest) {
			index, most, highest = i, n, lot
		}
	}
	return index
}

// maxLongActions bounds the queued long actions. Each client may have one, and a lot decides among too many clients.
const maxLongActions = 8

// isLong reports whether an action exceeds record.MaxActionBytes, as only splits, late claims and lists of balances may.
func isLong(action []byte) bool { return len(action) > record.MaxActionBytes }

func (line actionLine) longActions() int {
	if slices.ContainsFunc(line.actions, isLong) {
		return 1
	}
	return 0
}

func (q *actionQueue) longActions() (count int) {
	for _, line := range q.lines {
		count += line.longActions()
	}
	return count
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
