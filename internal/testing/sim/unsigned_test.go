package sim

import (
	"errors"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/testing/knownbug"
)

// checkUnsignedPromise has a promise of one leg decided, and plays a fault before the leg reaches its chain. The function
// that it returns fails if the promise broke.
func checkUnsignedPromise(s story, fault func()) func() error {
	for _, sequencer := range s.sequencers {
		sequencer.filterMessage = func(message any) any {
			if _, areLegs := message.(*protocol.Legs); areLegs {
				return nil
			}
			return message
		}
	}
	s.do("send alice chains=(quay)")
	s.runFor(1000) // Settlement gets the statement.
	fault()
	for _, sequencer := range s.sequencers {
		sequencer.filterMessage = nil
	}
	s.runFor(reopening + 10_000)
	s.expect("request alice", "promise 1,")
	return func() error {
		if verdict := s.do("verdict alice"); strings.Contains(verdict, "broken") {
			return errors.New("no receipt had left, and the verdict is: " + verdict)
		}
		return nil
	}
}

func TestALongPauseOfAllSequencersBreaksNoUnsignedPromise(t *testing.T) {
	t.Parallel()
	s := newStory(t)
	knownbug.Expect(t, 1594, checkUnsignedPromise(s, func() {
		for _, n := range s.nodesOf(config.Sequencer) {
			s.pause(n, reopening)
		}
	}))
}

func TestAnUnsignedPromiseIsKeptIfItsLegIsOnlyLate(t *testing.T) {
	t.Parallel()
	s := newStory(t)
	checkUnsignedPromise(s, func() {})
	s.expect("verdict alice", "oracle-1: honored")
}
