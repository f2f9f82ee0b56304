package settlement

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/wire"
	"github.com/keelhaul/keelhaul/promise"
)

// slowSequencers answer a member over links of 70 MB/s. sequencer-1 leads.
type slowSequencers struct {
	*rig
	statement []byte
	end       promise.Sequence // the number that the next promise gets
	dead      []string
	answers   []delayedAnswer
	sentBytes map[string]int
}

type delayedAnswer struct {
	at   time.Time
	from string
	*protocol.Statements
}

func (s *slowSequencers) Send(to string, message any) {
	want, isQuestion := message.(*protocol.WantStatements)
	if !isQuestion || want.From >= s.end || slices.Contains(s.dead, to) {
		return
	}
	if !want.IsAhead && want.From != s.machine.next() {
		panic("a question that may get a jump names a number that is not committed")
	}
	run := bytes.Repeat(s.statement, min(int(s.end-want.From), 4<<20/len(s.statement)))
	s.sentBytes[to] += len(run)
	answer := &protocol.Statements{First: want.From, Runs: [][]byte{run}, FromLeader: to == "sequencer-1"}
	s.answers = append(s.answers, delayedAnswer{s.now.Add(time.Duration(len(run)) * time.Microsecond / 70), to, answer})
}

// playSurge offers the 35 MB a second of 300,000 promises for three seconds, and returns how far settlement is behind.
func playSurge(dead ...string) (*slowSequencers, time.Duration) {
	const step = 5 * time.Millisecond
	s := &slowSequencers{rig: newRig(), end: 1, dead: dead, sentBytes: map[string]int{}}
	s.net, s.sequencers = s, []string{"sequencer-1", "sequencer-2", "sequencer-3"}
	s.commitTime = 80 * time.Millisecond
	s.statement = wire.AppendStatement(nil, promiseAt(s.genesis, 1))
	perStep := promise.Sequence(175_000 / len(s.statement))
	for range 3 * time.Second / step {
		s.end += perStep
		s.answers = slices.DeleteFunc(s.answers, func(a delayedAnswer) bool {
			if !a.at.After(s.now) {
				s.Receive(s.now, a.from, a.Statements)
			}
			return !a.at.After(s.now)
		})
		s.advance(step, nil)
		s.entries, s.blocks = nil, nil
	}
	return s, step * time.Duration((s.end-s.machine.next())/perStep)
}

func TestSettlementKeepsUpWithASurgeOverSlowLinksAndSparesTheLeader(t *testing.T) {
	for _, dead := range []string{"", "sequencer-2"} {
		s, lag := playSurge(dead)
		if lag > 400*time.Millisecond || s.sentBytes["sequencer-1"] > s.sentBytes["sequencer-3"]/4 {
			t.Errorf("with %q dead, settlement is %v behind, and the sequencers sent %v", dead, lag, s.sentBytes)
		}
	}
}

func TestTheLeaderSuppliesStatementsIfNoFollowerDoes(t *testing.T) {
	if _, lag := playSurge("sequencer-2", "sequencer-3"); lag > 2500*time.Millisecond {
		t.Errorf("settlement is %v behind", lag)
	}
}
