package sim

import (
	"math"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/raftlog"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog/storage"
	"github.com/keelhaul/keelhaul/internal/settlement"
)

// anchorCarryBytes is so small that some groups of writes are carried, and some are not.
const anchorCarryBytes = 1 << 10

// readAnchor brings the disk up to the anchor, as storage.OpenFiles does.
func (r *replica) readAnchor(stored storage.Stored) storage.Stored {
	if r.anchor == nil {
		r.anchor = &storage.Anchor{IsLost: true}
	}
	redo := must(r.anchor.Redo(stored))
	if len(redo.Entries) > 0 {
		r.counts["entries redone from an anchor"]++
	}
	r.persist([]storage.Write{redo}, math.MaxInt)
	r.anchor.HardState = r.disk.hardState
	stored.HardState, stored.Next, stored.Anchor = r.disk.hardState, r.disk.next(), new(*r.anchor)
	return stored
}

// persistBesideAnchor is persist for the log and the anchor. A crash may leave the anchor before the log, or behind it.
func (r *replica) persistBesideAnchor(writes []storage.Write, steps int) {
	if r.anchor == nil || len(writes) == 0 {
		r.persist(writes, steps)
		return
	}
	plan := r.anchor.Plan(writes, anchorCarryBytes)
	if plan.Lowered != nil {
		r.anchor = plan.Lowered
	}
	mayFollow := r.persist(writes, steps) || !plan.FollowsLog
	if mayFollow && (steps == math.MaxInt || chance(r.random, 50)) {
		r.anchor = &plan.Next
	}
}

// loseAnchor kills a node, and takes its anchor. Like loseDisk, it harms no majority.
func (w *world) loseAnchor(n *node, lasts millis) {
	w.outage(n, false, lasts)
	if w.harmedPeers(n) < len(w.replicas(n.Role))/2 {
		n.harmed, w.replicaOn(n).anchor = true, nil
	}
}

// restartMajority cuts the power of a log's replicas while all is well, and keeps a minority off until the others serve.
func (w *world) restartMajority(all []*replica) {
	w.await(w.unhealthy)
	w.note("a majority restarts alone", "role", all[0].Role)
	w.planRand.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	for _, r := range all {
		r.kill(false)
	}
	majority := len(all)/2 + 1
	for _, r := range all[:majority] {
		r.revive()
	}
	w.await(func() string {
		for _, r := range all[:majority] {
			if !r.program.ready() {
				return r.Name + " is not ready, although it is one of an intact majority"
			}
		}
		return ""
	})
	for _, r := range all[majority:] {
		r.revive()
	}
}

// An unwitnessedMember is a member's core with the advice of witnesses that agree to everything. The real ones need files.
type unwitnessedMember struct {
	*settlement.Member
	log *raftlog.Replica
}

func (m unwitnessedMember) Flush(now time.Time) {
	m.log.Advise(raftlog.Advice{Ticket: m.log.Trust().Incarnations, IsUpgraded: true})
	m.Member.Flush(now)
}
