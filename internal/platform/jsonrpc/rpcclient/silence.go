package rpcclient

import (
	"context"
	"net/http"
	"sync"
	"time"
)

const (
	// SuspectAfter is how long a call that is usually quick may go unanswered before its server is probed.
	SuspectAfter = 200 * time.Millisecond
	// headStart is how long the suspect has for its probe before other servers are probed too.
	headStart = 100 * time.Millisecond
	// lastChance is how much longer it has once another has answered, beyond the time that the other took.
	lastChance = 50 * time.Millisecond
	// maxCheck is how long a check lasts if no server answers.
	maxCheck = 2 * time.Second
	// maxAlternatives is how many other servers a check probes. One of them may have failed with the suspect.
	maxAlternatives = 2
)

// Silences tells a silent server from a slow call. A server is silent if it does not answer an empty request although
// another server does. So neither a slow link of the client's own, nor an outage behind the servers, makes one silent.
// The zero value is ready, and safe for concurrent use.
type Silences struct {
	checks sync.Map // by server, the func() bool that returns the result of its latest check
}

// IsSilent checks one of the servers. Callers share a check, and its result stands for headStart.
func (s *Silences) IsSilent(server string, servers []string) bool {
	check, _ := s.checks.LoadOrStore(server, sync.OnceValue(func() bool {
		isSilent := checkSilence(server, servers)
		time.AfterFunc(headStart, func() { s.checks.Delete(server) })
		return isSilent
	}))
	return check.(func() bool)()
}

// Watch checks a server every SuspectAfter until stop is called, and calls onSilence if it is silent.
func (s *Silences) Watch(server string, servers []string, onSilence func()) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	first := time.AfterFunc(SuspectAfter, func() {
		for ; ctx.Err() == nil; Sleep(ctx, SuspectAfter) {
			if s.IsSilent(server, servers) {
				onSilence()
				return
			}
		}
	})
	return func() {
		first.Stop()
		cancel()
	}
}

func checkSilence(server string, servers []string) bool {
	others := othersAfter(server, servers)
	if len(others) == 0 {
		return false
	}
	// The check is over, with no silence, as soon as the suspect's probe ends in any way.
	suspected, cleared := context.WithTimeout(context.Background(), maxCheck)
	defer cleared()
	go func() {
		Probe(suspected, server)
		cleared()
	}()
	Sleep(suspected, headStart)
	began, answered := time.Now(), make(chan struct{}, maxAlternatives)
	for _, other := range others[:min(len(others), maxAlternatives)] {
		go func() {
			if suspected.Err() == nil && Probe(suspected, other) {
				answered <- struct{}{}
			}
		}()
	}
	select {
	case <-answered:
		Sleep(suspected, time.Since(began)+lastChance)
	case <-suspected.Done():
	}
	return suspected.Err() == nil
}

// Probe sends a server an empty request, and reports whether any answer came.
func Probe(ctx context.Context, server string) bool {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, server, nil)
	if err == nil {
		_, _, err = Direct(request)
	}
	return err == nil
}
