package raftlog

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog/storage"
)

const (
	// maxReplicas bounds the voters and learners of a list that grows. The leader sends the whole log to each.
	maxReplicas = 9
	// maxRemoved bounds ReplicaList.Removed.
	maxRemoved = 32
)

// A ChangeKind is one of the steps by which a replica joins or leaves.
type ChangeKind uint8

const (
	AddLearner ChangeKind = iota + 1 // AddLearner makes the leader send its log to a new replica.
	Promote                          // Promote makes a voter of a learner that has caught up.
	Remove                           // Remove drops a voter or a learner. A second entry confirms that.
)

// A Change is an order to change the list of replicas.
type Change struct {
	Kind ChangeKind `pb:"1"`
	Name string     `pb:"2"`
}

// IsDoneIn reports whether a list leaves nothing of the change to do.
func (c Change) IsDoneIn(list *protocol.ReplicaList) bool {
	switch c.Kind {
	case AddLearner:
		return list.Has(c.Name)
	case Promote:
		return list.Votes(c.Name)
	}
	return list.HasRemoved(c.Name)
}

// appliedTo returns the list that results from a change that is not yet done.
func (c Change) appliedTo(list *protocol.ReplicaList) (*protocol.ReplicaList, error) {
	without := func(names []string) []string {
		return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return name == c.Name })
	}
	next := &protocol.ReplicaList{Voters: without(list.Voters), Learners: without(list.Learners), Removed: list.Removed}
	switch c.Kind {
	case AddLearner:
		if slices.Contains(list.Removed, c.Name) {
			return nil, fmt.Errorf("%s has been removed, and no name is used twice", c.Name)
		}
		if len(list.Voters)+len(list.Learners) >= maxReplicas {
			return nil, fmt.Errorf("a log has at most %d replicas; remove one first", maxReplicas)
		}
		next.Learners = append(next.Learners, c.Name)
	case Promote:
		if !list.Has(c.Name) {
			return nil, fmt.Errorf("%s is no learner", c.Name)
		}
		next.Voters = append(next.Voters, c.Name)
	case Remove:
		if len(next.Voters) == 0 {
			return nil, fmt.Errorf("%s is the last voter; add another first", c.Name)
		}
		if c.Name != list.Leaving {
			next.Removed = slices.Concat(list.Removed[max(0, len(list.Removed)+1-maxRemoved):], []string{c.Name})
			next.Leaving = c.Name
		}
	default:
		return nil, errors.New("this release does not know that change")
	}
	return next, nil
}

// isListSettled reports whether this replica leads, and has committed both its list and an entry of its own term. Only
// then may the list change again, or two lists whose majorities do not overlap could both be in use.
func (r *Replica) isListSettled() bool { return r.Leading() && r.list.Since.Index <= r.applied.Index }

// checkChange returns the reason why changeList would refuse a change now, or nil.
func (r *Replica) checkChange(c Change) error {
	if !r.isListSettled() {
		return errors.New("this replica does not lead, or has yet to commit the last change")
	}
	if c.IsDoneIn(r.list) {
		return nil
	}
	next, err := c.appliedTo(r.list)
	if err != nil {
		return err
	}
	if c.Kind == Promote && !r.isHealthy(c.Name) {
		return fmt.Errorf("%s has not caught up, or could not lead", c.Name)
	}
	if !next.IsMajority(r.isHealthy) {
		unhealthy := slices.DeleteFunc(slices.Clone(next.Voters), r.isHealthy)
		return fmt.Errorf("the voters %s would have no healthy majority, for lack of %s; mend or remove that first",
			strings.Join(next.Voters, ", "), strings.Join(unhealthy, " and "))
	}
	return nil
}

// isHealthy reports whether a replica is this leader, or keeps up with it and could take over.
func (r *Replica) isHealthy(name string) bool {
	p := r.peer(r.idOf(name))
	return name == r.Self || (p.isFit && !p.suspect && p.term == r.Term() && !r.isLost(p.Silence) && r.isNear(p))
}

// changeList starts a change, unless checkChange refuses it. The change is complete once it IsDoneIn the list of a
// replica for which isListSettled; until then the caller repeats it at whichever replica leads. A leader that is to be
// removed only hands over, so a leader is always a voter.
func (r *Replica) changeList(c Change) error {
	r.processReady()
	if err := r.checkChange(c); err != nil || c.IsDoneIn(r.list) {
		return err
	}
	if c.Name == r.Self {
		return r.HandOver("", HandOverPatience)
	}
	next, _ := c.appliedTo(r.list)
	// Obeying first keeps the entry from a replica that it removes. With the entry, that replica would neither campaign
	// nor vote for a log without it, and could block the election after this leader's death.
	r.obey(next)
	err := r.raft.Propose(storage.EncodeList(next))
	r.processReady()
	r.obey(r.store.LastList())
	return err
}
