package raftlog

import (
	"errors"
	"hash/fnv"
	"slices"
	"strings"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/checkpoint"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog/storage"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog/voting"
)

// The list of replicas is part of the log. It is Config.Members until a list entry replaces it. As in section 4.1 of
// the Raft thesis, a replica obeys the last list in its log, committed or not, and a leader changes one replica at a
// time (listchanges.go). So the list does not depend on the commit index, which no disk holds. A checkpoint carries the list
// as of its last entry.
//
// Replicas know each other by name. A raft ID is only this process's number for a name, and messages are renumbered as
// they arrive. So a replica with an old or empty disk can follow a leader of which its own list knows nothing.

const (
	// maxKnownReplicas bounds the names that one process can number.
	maxKnownReplicas = voting.MaxNames
	// placeholderID is the raft ID of a voter that does not exist; see forgetProgress.
	placeholderID = maxKnownReplicas + 1
)

var errTooManyReplicas = errors.New("this process has known too many replicas; start it again")

// membership is what a replica derives from the last list in its log, and from the configuration.
type membership struct {
	list   *protocol.ReplicaList // list is the list by which raft is configured.
	digest uint64                // digest identifies the list's voters, and is 0 if the list has never changed.
	// configured names the replicas that network.toml has. They may be ahead of an old disk's list.
	configured []string
	others     []string // others is the result of Peers.
}

// List returns the last list in the log.
func (r *Replica) List() *protocol.ReplicaList { return r.list }

// Peers returns the other voters, and the replicas of the configuration that the list has not removed. The
// caller must not change the result.
func (r *Replica) Peers() []string { return r.others }

// setConfigured tells the replica which replicas network.toml has. That gives none of them a vote, but a unanimous
// election waits to hear from each; see nonvoters.go. A replica becomes a learner only once every node has its entry, so
// a learner that the file lacks is one that the operator has given up.
func (r *Replica) setConfigured(names []string) {
	r.configured = names
	r.others = nil
	for _, name := range slices.Concat(r.list.Voters, names) {
		isPeer := name != r.Self && !r.list.HasRemoved(name)
		if isPeer && !slices.Contains(r.others, name) && r.idOf(name) != raft.None {
			r.others = append(r.others, name)
		}
	}
}

// isVoter reports whether the replica with the given raft ID counts toward a majority, and may lead.
func (r *Replica) isVoter(id uint64) bool { return slices.Contains(r.store.Members.Voters, id) }

// idOf returns the raft ID of a name, and numbers the name if it is new. It returns raft.None if no number is left.
func (r *Replica) idOf(name string) uint64 {
	if i := slices.Index(r.Members, name); i >= 0 || len(r.Members) == maxKnownReplicas {
		return uint64(i + 1)
	}
	r.Members = append(slices.Clip(r.Members), name)
	r.peers = append(r.peers, peer{Link: r.links.Add()}) // The capacity suffices, so pointers to the other peers stay valid.
	r.tally = voteTally{}
	return uint64(len(r.Members))
}

// obey configures raft by a list. A replica that the list lacks is a learner to its own raft, which would otherwise
// refuse a checkpoint.
func (r *Replica) obey(list *protocol.ReplicaList) {
	if list == r.list {
		return
	}
	r.list, r.digest, r.tally = list, 0, voteTally{}
	if list.Since.Index > 0 {
		r.digest = DigestOf(list.Voters)
		r.Log.Info("the list of replicas is now", "voters", list.Voters, "learners", list.Learners)
	}
	r.setConfigured(r.configured)
	for _, name := range list.Voters { // The voters come first, because raft must never be left without any.
		if id := r.idOf(name); id == raft.None {
			r.host.Fail(errTooManyReplicas)
			return
		} else if !r.isVoter(id) {
			r.configureRaft(pb.ConfChangeAddNode, id)
		}
	}
	for _, name := range list.Learners { // At a start, the configuration has not numbered them yet.
		r.idOf(name)
	}
	for i, name := range r.Members {
		id := uint64(i + 1)
		learns, isKept := slices.Contains(r.store.Members.Learners, id), list.Has(name) || id == r.id
		switch {
		case list.Votes(name):
			continue
		case isKept && !learns:
			r.configureRaft(pb.ConfChangeAddLearnerNode, id)
		case !isKept && (learns || r.isVoter(id)):
			r.configureRaft(pb.ConfChangeRemoveNode, id)
		}
		r.peer(id).canLead = false
	}
	r.links.SetVoters(r.store.Members.Voters)
	r.timer.SetVoters(list.Voters)
}

// DigestOf returns a number other than 0 that stands for a list of names.
func DigestOf(names []string) uint64 {
	digest := fnv.New64a()
	digest.Write([]byte(strings.Join(names, "\n")))
	return digest.Sum64() | 1
}

func (r *Replica) configureRaft(kind pb.ConfChangeType, id uint64) {
	r.store.Members = r.raft.ApplyConfChange(&pb.ConfChange{Type: &kind, NodeId: &id})
}

// forgetProgress makes a leader's raft forget what a follower has acknowledged, which raft does only if the follower is
// removed and added. A placeholder, which acknowledges nothing, holds the follower's seat meanwhile. Without it, four
// voters would be three for a moment, and raft would commit what only two of the four hold.
func forgetProgress(leader *raft.RawNode, members *pb.ConfState, id uint64) {
	apply := func(kind pb.ConfChangeType, id uint64) {
		leader.ApplyConfChange(&pb.ConfChange{Type: &kind, NodeId: &id})
	}
	switch {
	case slices.Contains(members.Voters, id):
		apply(pb.ConfChangeAddNode, placeholderID)
		apply(pb.ConfChangeRemoveNode, id)
		apply(pb.ConfChangeAddNode, id)
		apply(pb.ConfChangeRemoveNode, placeholderID)
	case slices.Contains(members.Learners, id):
		apply(pb.ConfChangeRemoveNode, id)
		apply(pb.ConfChangeAddLearnerNode, id)
	}
}

// restoreFetched is storage.Restore for a checkpoint that the Host has fetched. Its install replaces the list too. Any
// goroutine may call it.
func (r *Replica) restoreFetched(in *checkpoint.Reader) (install func(), err error) {
	at := in.At
	installState, list, err := storage.Restore(r.machine, in)
	return func() {
		r.store.ReplaceListsThrough(at.Index, list)
		r.obey(r.store.LastList())
		installState()
	}, err
}
