package answer

import (
	"slices"
	"sync"
)

const (
	// fewRepeats is how many repeats a client may have in the queue, and still be light whatever the others have.
	fewRepeats = 32
	// lightPart says how much more than its bounds the queue takes for light clients: an eighth.
	lightPart = 8
)

// repeatShares bounds a repeatQueue, and counts what each client has in it, so that a flood costs only its senders
// their answers.
type repeatShares struct {
	mu               sync.Mutex
	frames, requests int
	byClient         map[uint32]int
}

// isLight reports whether the client of a repeat has few in the queue, or under half of the average. The caller holds s.mu.
func (s *repeatShares) isLight(r repeat) bool {
	own := s.byClient[r.decision.Client]
	return own <= fewRepeats || 2*own*len(s.byClient) < s.requests
}

// take counts the repeats of a frame, unless the queue has no room for them.
func (s *repeatShares) take(list []repeat) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	frames, requests := maxQueuedFrames, maxQueuedRepeats
	if slices.ContainsFunc(list, s.isLight) {
		frames, requests = frames+frames/lightPart, requests+requests/lightPart
	}
	fits := s.frames < frames && s.requests+len(list) <= requests
	if fits {
		s.count(list, 1)
	}
	return fits
}

// release gives back what take has counted.
func (s *repeatShares) release(list []repeat) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.count(list, -1)
}

func (s *repeatShares) count(list []repeat, sign int) {
	s.frames += sign
	s.requests += sign * len(list)
	for i := range list {
		client := list[i].decision.Client
		if s.byClient[client] += sign; s.byClient[client] == 0 {
			delete(s.byClient, client)
		}
	}
}

// shedHeavy marks the repeats of all but light clients as declined, unless the queue has only one client. It returns
// how many it has marked.
func (s *repeatShares) shedHeavy(list []repeat) (shed uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for i := range list {
		if len(s.byClient) > 1 && !s.isLight(list[i]) {
			list[i].isDeclined = true
			shed++
		}
	}
	return shed
}
