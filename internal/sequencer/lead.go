package sequencer

import (
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/admission"
	"github.com/keelhaul/keelhaul/internal/config"
	"github.com/keelhaul/keelhaul/internal/protocol"
)

const (
	// Frames wait while this many entries are on their way, which batches by load. Full entries need not wait.
	entriesInFlight     = 2
	fullEntriesInFlight = 8
	entryBytes          = 256 << 10
	// A second of the design load is 27 MB. Beyond the bound frames are dropped, and their gateways send them again.
	queueBytes = 64 << 20
	// A chain that has not answered in this long since the start is not waited for as a witness.
	witnessWait = 2 * time.Second
)

// A reign is the state of a leader that serves, for one epoch.
type reign struct {
	epoch    uint64
	sessions map[string]session // by gateway
	queue    []*Reply           // frames to propose
	queued   int                // bytes
	proposed []*Reply

	clock      time.Time // up to which entries have accounted for elapsed time
	viewHeight uint64    // the last proposed, plus one
	mayIdle    bool      // an entry without requests is allowed once a tick
	overriding bool
	filling    map[admission.Gap]bool
	adopted    []admission.Adoption
}

type session struct{ boot, number, nextFrame uint64 }

func (r *reign) take(now time.Time, gateway string, m *protocol.Submit) {
	s := r.sessions[gateway]
	if m.Frame == 0 && (m.Boot != s.boot || m.Session > s.number) {
		s = session{boot: m.Boot, number: m.Session}
	}
	if m.Epoch != r.epoch || s != (session{m.Boot, m.Session, m.Frame}) || r.queued > queueBytes {
		return
	}
	s.nextFrame++
	r.sessions[gateway] = s
	r.queue, r.queued = append(r.queue, &Reply{Gateway: gateway, Submit: m, Received: now}), r.queued+len(m.Requests)
}

// checkReign starts or ends this replica's service. A reign that ends never resumes in the same epoch with frames
// missing: its sessions go with it, so the gateways start new ones.
func (s *Sequencer) checkReign() {
	leading := s.Log.Leading()
	switch r := s.reign; {
	case r != nil && (r.epoch != s.Log.Term() || !leading && s.Log.Pending() == 0 || s.lacksPromises()):
		s.reign = nil
	case r == nil && leading && s.Log.Pending() == 0 && s.heardWitnesses() && !s.lacksPromises():
		s.reign = &reign{epoch: s.Log.Term(), sessions: map[string]session{}, filling: map[admission.Gap]bool{}, clock: s.now}
		s.logger.Info("serving", "epoch", s.reign.epoch, "nextSequence", s.book.NextSequence)
	default:
		return
	}
	s.stand()
}

func (s *Sequencer) heardWitnesses() bool {
	silent := slices.ContainsFunc(s.chains, func(c chainLink) bool { return !c.best(s.now).Known })
	return s.view != nil && (!silent || s.now.Sub(s.readyAt) > witnessWait)
}

// lacksPromises is the last defence against a majority of disks that lost their end: settlement or a chain has
// heard of a promise that this book has not. To go on would give its position away again.
func (s *Sequencer) lacksPromises() bool {
	if s.witness < s.book.NextSequence || s.Log.Pending() > 0 || s.override {
		return false
	}
	if s.now.Sub(s.lastWarned) > 5*time.Second {
		s.lastWarned = s.now
		s.logger.Warn("not serving: others know a later promise; if no other sequencer leads, restore the newest disk or use keelhaul admin override",
			"known", s.witness, "own", s.book.NextSequence-1)
	}
	return true
}

// stand tells the gateways whether to come here.
func (s *Sequencer) stand() {
	standing := &protocol.Standing{Epoch: s.Log.Term(), Leading: s.Serving()}
	for i := range s.chains {
		if standing.Leading {
			gate := s.gate(i)
			slot := s.book.Slot(i, &gate)
			slot.Accepting = slot.Accepting && !s.stale()
			standing.Slots = append(standing.Slots, slot)
		}
	}
	for _, gateway := range s.gateways {
		s.host.Send(gateway, standing)
	}
}

func (s *Sequencer) stale() bool { return s.now.Sub(s.viewAt) > s.halfGrace() }

// propose puts one entry in the log, if there is room and reason.
func (s *Sequencer) propose() bool {
	r := s.reign
	pending := s.Log.Pending()
	room := pending < entriesInFlight || pending < fullEntriesInFlight && r.queued >= entryBytes
	news := s.view.Height >= r.viewHeight || len(r.adopted) > 0 || s.override && !r.overriding
	chores := r.mayIdle && pending == 0 && len(r.queue) == 0 && s.book.Busy()
	if !room || len(r.queue) == 0 && !news && !chores || !s.Log.Leading() {
		return false
	}
	elapsed := s.now.Sub(r.clock).Truncate(time.Millisecond)
	entry := &admission.Entry{ElapsedMs: millis(elapsed), Stale: s.stale(), Adopted: r.adopted}
	r.clock, r.mayIdle, r.adopted = r.clock.Add(elapsed), false, nil
	for i := range s.chains {
		entry.Gates = append(entry.Gates, s.gate(i))
	}
	if s.override && !r.overriding {
		entry.Override, r.overriding = s.planOverride(entry.Gates), true
	}
	if news {
		entry.View, r.viewHeight = s.view, s.view.Height+1
		s.fillGaps()
	}
	for bytes := 0; len(r.queue) > 0 && bytes < entryBytes; r.queue[0], r.queue = nil, r.queue[1:] {
		reply := r.queue[0]
		reply.Proposed, r.proposed = s.now, append(r.proposed, reply)
		entry.Frames = append(entry.Frames, reply.Submit.Requests)
		bytes, r.queued = bytes+len(reply.Submit.Requests), r.queued-len(reply.Submit.Requests)
	}
	if !s.Log.Propose(entry.Encode()) {
		panic("a leader could not propose") // It was checked above, and the replies would fall out of step.
	}
	return true
}

// Override is an operator's decision to go on from the disks that are left, even if promises are lost. It ends the
// wait for trusted replicas and the wait for witnesses. Lost promises still bind, and are paid if they break.
func (s *Sequencer) Override(now time.Time) {
	s.logger.Warn("an operator has overridden the wait for lost disks")
	s.now, s.override, s.reign = now, true, nil
	// What was lost cannot say how far it got. Counted from the date, terms and sequence numbers are beyond
	// anything that elections and promises could have reached, also after an earlier override.
	s.Log.Override(uint64(now.Unix()))
}

func (s *Sequencer) planOverride(gates []admission.Gate) *admission.Override {
	const promisesPerSecond = 1 << 20
	g := s.network.Genesis
	o := &admission.Override{NextSequence: max(uint64(s.now.Unix())*promisesPerSecond, max(s.witness, s.book.NextSequence)+1<<32)}
	tuning := s.network.Tuning
	for i, gate := range gates {
		due := max(gate.Due, g.BlockAt(i, s.now.UnixMilli()))
		o.Closed = append(o.Closed, due+uint64((tuning.Cutoff+tuning.LagLimit).Milliseconds()/g.SlotMs)+2+config.MaxBlocksAhead)
	}
	return o
}

func (s *Sequencer) fillGaps() {
	for _, gap := range s.book.Gaps() {
		if !s.reign.filling[gap] {
			s.reign.filling[gap] = true
			s.host.Fill(gap)
		}
	}
}

// Adopt takes the result of Host.Fill. With no transactions, the fetch failed and will be tried again.
func (s *Sequencer) Adopt(a admission.Adoption) {
	if r := s.reign; r != nil {
		delete(r.filling, a.Gap)
		if len(a.Txs) > 0 {
			r.adopted = append(r.adopted, a)
		}
	}
}
