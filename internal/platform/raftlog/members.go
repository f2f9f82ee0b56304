package raftlog

// isVoter reports whether the replica with the given raft ID counts toward a majority, and may lead.
func (r *Replica) isVoter(id uint64) bool { return id <= uint64(len(r.Members)) }

// Voters returns the names of the replicas that count toward a majority. The caller must not change the list.
func (r *Replica) Voters() []string { return r.Members }
