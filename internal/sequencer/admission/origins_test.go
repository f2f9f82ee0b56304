package admission

import (
	"testing"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

func TestARestoredBookTellsAGatewaysCopyFromAnotherCall(t *testing.T) {
	r := newRig(t)
	// The three requests end in the older generation, the newer one and the last word.
	numbers := []uint64{1, 100, 200}
	send := func(i int, run uint64) Decision {
		request := r.request(spend{from: byte(i + 1)})
		request.Origin = protocol.Origin{Run: run, Number: numbers[i]}
		return r.ask(request)
	}
	for i := range numbers {
		r.apply(Entry{ElapsedMs: admittedMemoryMs / 2})
		send(i, 1)
	}
	for range 2 {
		r.save(0)
		r.restart()
		for i := range numbers {
			if own, other := send(i, 1), send(i, 2); !own.IsCopy || other.IsCopy || other.Batch == nil {
				t.Errorf("request %d: the copy got %+v, and another call %+v", i, own, other)
			}
		}
	}
	r.apply(Entry{ElapsedMs: 2 * admittedMemoryMs})
	if saved := r.savedOrigins(); len(saved.Older) > 0 || len(saved.Newer) > 1 {
		t.Errorf("an idle book still saves %+v", saved)
	}
}

func TestACheckpointThatRelease3MayReadHasNoAdmittedOrigins(t *testing.T) {
	r := newRig(t)
	r.promised(spend{from: 1})
	r.Rules = Rules8
	if saved := r.savedOrigins(); saved != nil {
		t.Errorf("it has %+v", saved)
	}
}

func (r *rig) savedOrigins() *savedOrigins {
	r.save(0)
	r.restart()
	var head savedHead
	if _, err := head.decode(r.store.Reader().Data, r.genesis); err != nil {
		r.Fatal(err)
	}
	return head.Admitted
}
