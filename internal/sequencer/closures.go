package sequencer

import (
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/sequencer/timing"
)

// closureLogDelay is how long a chain must be closed before the leader logs that. So one that flaps does not fill the log.
const closureLogDelay = time.Second

// A closureLog is what a leader has logged about one chain.
type closureLog struct {
	// openAt is when the chain was last open, or this replica began to serve.
	openAt, loggedAt time.Time
	logged           protocol.Closure
}

// logClosures says why a chain gets no promises, once for each cause, and when it gets them again.
func (s *Sequencer) logClosures(slots []protocol.OpenSlot) {
	logs := &s.service.closures
	for len(*logs) < len(slots) {
		*logs = append(*logs, closureLog{openAt: s.now})
	}
	for chain, rules := range s.book.Genesis().Running {
		if chain >= len(slots) {
			break
		}
		switch log, closure := &(*logs)[chain], slots[chain].Closure; {
		case closure == protocol.NotClosed:
			if log.logged != protocol.NotClosed {
				s.logger.Info("a chain gets promises again", "chain", rules.Name, "after", s.now.Sub(log.openAt).Round(time.Millisecond))
			}
			log.openAt, log.logged = s.now, protocol.NotClosed
		case closure != log.logged && s.now.Sub(log.openAt) >= closureLogDelay && s.now.Sub(log.loggedAt) >= timing.WarningInterval:
			s.logger.Warn("a chain gets no promises", "chain", rules.Name, "because", closure.String())
			log.loggedAt, log.logged = s.now, closure
		}
	}
}
