package config

import "slices"

// A node with an old network.toml learns revocations from the replicas. One is enough for a gateway's (LearnRemoved). Any
// other counts once most members, or most sequencers, have it from their own files, so that none can shut out the rest.

// HearRemoved takes the result of another replica's RemovedToTell.
func (n *Network) HearRemoved(replica string, revocations []string) {
	if n.LearnRemoved(revocations); n.reloader == nil || len(revocations) == 0 {
		return
	}
	role, r := n.Locate(replica).Role, n.reloader
	if role != Sequencer && role != Settlement {
		return
	}
	group := n.CurrentTopology().Names(role)
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.told == nil {
		r.told = map[string][]string{}
	}
	r.told[replica] = revocations
	for _, revocation := range revocations {
		tellers := 0
		for _, name := range group {
			if name == replica || slices.Contains(r.told[name], revocation) {
				tellers++
			}
		}
		if 2*tellers > len(group) && !slices.Contains(r.removed, revocation) {
			r.removed, r.hearsay = append(r.removed, revocation), append(r.hearsay, revocation)
		}
	}
}

// RemovedToTell is Removed without what only HearRemoved's majorities have said.
func (n *Network) RemovedToTell() []string {
	removed, r := n.Removed(), n.reloader
	if r == nil {
		return removed
	}
	inFile := n.CurrentTopology().revocations()
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(removed), func(revocation string) bool {
		return slices.Contains(r.hearsay, revocation) && !slices.Contains(inFile, revocation)
	})
}
