package sim

import "slices"

// diskFaults are the faults that every storm with disk faults includes. They hit the Raft logs.
var diskFaults = []fault{
	{"fail an fsync", replicated, false, (*world).failFsync},
	{"fill a disk", replicated, false, (*world).fillDisk},
	{"tear a page", replicated, true, (*world).tearPage},
	{"lose an anchor", replicated, true, (*world).loseAnchor},
}

// replicaOn returns the replica that a sequencer or a settlement member hosts.
func (w *world) replicaOn(n *node) *replica {
	return w.replicas(n.Role)[slices.Index(w.nodesOf(n.Role), n)]
}

// failFsync makes the next fsync of a node's log fail.
func (w *world) failFsync(n *node, _ millis) { w.replicaOn(n).failsOnce = true }

// fillDisk makes every write to a node's log fail for a time, even after a restart.
func (w *world) fillDisk(n *node, lasts millis) { raiseFor(w, &w.replicaOn(n).full, 1, lasts) }

// tearPage cuts a node's power while it writes the last page of its log. That also destroys the entries on the page
// that were durable already. Like loseDisk, it harms no majority of the disks.
func (w *world) tearPage(n *node, lasts millis) {
	const entriesPerPage = 4
	w.outage(n, false, lasts)
	if w.harmedPeers(n) < len(w.replicas(n.Role))/2 {
		d := &w.replicaOn(n).disk
		n.harmed = true
		d.entries = slices.Clip(d.entries[:max(0, len(d.entries)-1-w.random.IntN(entriesPerPage))])
		w.note("a page is torn", "node", n.Name)
	}
}

// stopIfWriteFails reports whether the fsync that is ending fails. The process then stops, as a real one does, with any
// part of its writes on the disk, and its supervisor soon starts it again.
func (r *replica) stopIfWriteFails() bool {
	if !r.failsOnce && r.full == 0 {
		return false
	}
	r.failsOnce = false
	r.note("a write fails", "node", r.Name)
	r.outage(r.node, true, between(r.random, 1, 300))
	return true
}
