package raftlog

import "github.com/keelhaul/keelhaul/internal/platform/raftlog/voting"

// An Advice is all that a state machine has to say about elections. The zero value leaves them to the replica.
type Advice struct {
	// Term is the least term that the replica may have. A candidate in an earlier one gives up its campaign, and begins
	// another.
	Term uint64
	// LogInDoubt says that the replica's log may lack committed entries, as far as the state machine can tell from outside
	// the log. While it may, the replica wins no election that needs the votes of replicas that are not trusted.
	LogInDoubt bool
	// Witnesses are the nodes other than replicas that may know of committed entries, the silent ones included.
	Witnesses []voting.Witness
	// Ticket is the Trust.Incarnations for which LogInDoubt and Witnesses hold. For any other, the log is in doubt. Without
	// a Ticket, no intact majority wins.
	Ticket uint64
	// IsUpgraded says that no replica will run a release without anchors again. Until it has been said once to a trusted
	// replica, that replica's next start is not intact.
	IsUpgraded bool
	// StateInDoubt says that the state machine has yet to find that its state is of the leader's history, which raft cannot
	// tell if two histories have used the same terms. Until it has, a suspect replica stays suspect.
	StateInDoubt bool
	// UnfitToLead says that the state machine could not do its work if this replica led. An unfit leader makes way, and no
	// leader hands over to an unfit replica. It may still win an election, because it may have the only complete log.
	UnfitToLead bool
	// Reach is the state machine's part of what the replica could deliver as the leader. Nil stands for one gateway that
	// adds no delay.
	Reach *Reach
}

// Advise replaces the last advice. An election that only waited for the end of a doubt is won within the call.
func (r *Replica) Advise(advice Advice) {
	r.advice = advice
	r.judge.Advise(advice.Reach, advice.UnfitToLead)
	r.advanceTerm(advice.Term)
	if r.tally.delayed && !advice.LogInDoubt {
		r.recountVotes()
		r.processReady() // A campaign that goes on now has a vote to write, and must not begin anew at the next Tick.
	}
}
