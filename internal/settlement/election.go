package settlement

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog"
	"github.com/keelhaul/keelhaul/internal/record/verdictstore"
)

// While a majority of the members runs, it has every committed entry, and a member that starts is suspect until it has
// them too. When most members have restarted, the best log wins a unanimous election (see raftlog). That log has every
// committed entry only if the disks have lost none. So the members tell each other what their disks can vouch for, and
// checkElection decides whether the vote counts. So do the other nodes; see witnesses.go.

const (
	reportInterval = 100 * time.Millisecond
	// problemDelay is how long an election must be blocked before the operator is told, and told again. A repair
	// usually ends sooner.
	problemDelay = 3 * time.Second

	recoverAdvice = "stop the network and run keelhaul recover plan (docs/recovery.md)"
)

var errAwaitsReports = errors.New("not every member has reported")

// checkElection returns why a member whose log reaches the given block may not win a unanimous election, or nil. reports
// has the report of every member, by name.
//
// A committed entry was on most disks, so it is still on one if most are intact. The second check catches what no disk
// can notice of itself, such as the rollback of all of them.
func checkElection(reports map[string]*protocol.DiskReport, voters []string, reach uint64) error {
	var unsound []string
	for _, name := range slices.Sorted(maps.Keys(reports)) {
		switch report := reports[name]; {
		case report.SeesFork:
			return fmt.Errorf("%s has another record than one of its peers: %w", name, verdictstore.ErrFork)
		case report.Highest > reach:
			return fmt.Errorf("%s has had block %d, but the best log ends with block %d, so disks were rolled back or "+
				"have lost data; %s", name, report.Highest, reach, recoverAdvice)
		case report.Witnessed.Height > reach:
			return errBehind(report.Witnessed, reach)
		case !report.IsIntact && slices.Contains(voters, name):
			unsound = append(unsound, name)
		}
	}
	// Half of the voters may have been a majority of a shorter list, which only their disks had. One alone is not
	// doubted, or else two members could not get over the loss of one disk.
	if len(unsound) == len(voters) || (len(unsound) > 1 && 2*len(unsound) >= len(voters)) {
		return fmt.Errorf("the disks of %s are empty, damaged, old or without their anchors, so final blocks may be lost; %s",
			strings.Join(unsound, " and "), recoverAdvice)
	}
	return nil
}

// An electorate is what a member knows of every member's disk. It keeps the member from winning an election that could
// lose a final block, keeps it suspect until its record is whole and is the leader's, and stops it at a fork.
type electorate struct {
	name      string
	peers     []*peerDisk
	own       *ownDisk
	witnesses *witnesses
	log       *raftlog.Replica
	store     *verdictstore.Store
	net       protocol.Sender
	logger    *slog.Logger

	advice      raftlog.Advice // what the log was last told
	lastAtStart uint64         // the record's last block when the member started
	reportedAt  time.Time

	blockedBy error     // why no leader can be elected, or nil
	warnAt    time.Time // when to tell the operator of blockedBy
	problem   string    // what the operator has been told, or empty
}

// A peerDisk is what is known of one incarnation of another member.
type peerDisk struct {
	name        string
	incarnation uint64               // the incarnation whose votes the log counts
	report      *protocol.DiskReport // its newest report, or nil
	// uncompared is a report whose head the record has yet to reach, or nil. It stays until then, or else a member that
	// lags would never compare one. Each hash covers all earlier blocks, so it does no harm to miss some.
	uncompared *protocol.DiskReport
	agreedAt   uint64 // the last block that both records are known to share
	differs    bool   // whether the records are known to differ
}

func newElectorate(
	name string, own *ownDisk, witnesses *witnesses,
	log *raftlog.Replica, store *verdictstore.Store, net protocol.Sender,
) *electorate {
	e := &electorate{name: name, own: own, witnesses: witnesses, log: log, store: store, net: net, logger: log.Log}
	e.followList()
	_, e.lastAtStart = store.Blocks().Range()
	e.advice.StateInDoubt = true
	e.doubtLog(true)
	return e
}

// doubtLog says whether this member must lose a unanimous election.
func (e *electorate) doubtLog(isInDoubt bool) {
	e.advice.LogInDoubt = isInDoubt
	e.log.Advise(e.advice)
}

// followList keeps a peerDisk for each of the log's peers.
func (e *electorate) followList() {
	names := e.log.Peers()
	e.peers = slices.DeleteFunc(e.peers, func(p *peerDisk) bool { return !slices.Contains(names, p.name) })
	for _, name := range names {
		if !slices.ContainsFunc(e.peers, func(p *peerDisk) bool { return p.name == name }) {
			e.peers = append(e.peers, &peerDisk{name: name})
			e.doubtLog(true)
		}
	}
}

// receive must see each message before the log does, so that no vote counts with the report of an earlier incarnation.
func (e *electorate) receive(from string, message any) {
	if want, isQuestion := message.(*protocol.WantSettlementStatus); isQuestion {
		e.hearWitness(from, want.Seen, want.Attestation)
	}
	e.followList()
	i := slices.IndexFunc(e.peers, func(p *peerDisk) bool { return p.name == from })
	if i < 0 {
		return
	}
	switch p := e.peers[i]; message := message.(type) {
	case *protocol.Raft:
		if message.Incarnation != p.incarnation && e.log.Admits(from, message) {
			if p.incarnation != 0 {
				e.witnesses.forget()
			}
			*p = peerDisk{name: from, incarnation: message.Incarnation}
			e.doubtLog(true)
		}
	case *protocol.DiskReport:
		if message.Incarnation == p.incarnation {
			p.report = message
		}
	}
}

func (e *electorate) hearWitness(name string, height uint64, attestation *protocol.Attestation) {
	if e.witnesses.hear(name, height, attestation) && e.log.Leader() == "" {
		e.reportedAt = time.Time{} // An election may be waiting for just this node.
	}
}

// flush sends the member's report when that is due, and acts on all reports.
func (e *electorate) flush(now time.Time) {
	if now.Sub(e.reportedAt) < reportInterval {
		if !e.log.CaughtUp() { // After a power cut, service waits for this.
			e.steerLeadership()
		}
		return
	}
	e.reportedAt = now
	e.followList()
	own := e.own.report(e.log)
	e.witnesses.weighChains(own.Reach)
	if e.log.Leader() != "" && !e.log.Trust().TooFewTrusted {
		e.witnesses.noteElected()
	}
	own.Witnessed, own.Cleared = e.witnesses.furthest, e.witnesses.notAwaited(own.Reach)
	reports := map[string]*protocol.DiskReport{e.name: own}
	for _, p := range e.peers {
		e.compare(p)
		own.SeesFork = own.SeesFork || p.differs
		if p.report != nil {
			reports[p.name] = p.report
		}
	}
	for _, p := range e.peers {
		e.net.Send(p.name, own)
	}

	hasAll := len(reports) > len(e.peers)
	isNewNetwork := hasAll
	for _, report := range reports {
		isNewNetwork = isNewNetwork && report.IsEmpty && report.Witnessed.Height == 0
	}
	isFounded := isNewNetwork && e.witnesses.check(reports, 0) == nil
	if isFounded || e.log.CaughtUp() {
		e.own.noteComplete()
	}
	err := errAwaitsReports
	if hasAll {
		err = e.check(reports, own.Reach)
	}
	e.doubtLog(err != nil)
	e.steerLeadership()
	e.noteProblem(now, reports, hasAll && !isFounded)
}

// check returns why a member whose log reaches the given block may not win a unanimous election, or nil.
func (e *electorate) check(reports map[string]*protocol.DiskReport, reach uint64) error {
	byDisks, byWitnesses := checkElection(reports, e.log.List().Voters, reach), e.witnesses.check(reports, reach)
	if reach == 0 { // Only the witnesses can tell whether empty disks are a loss, or a new network.
		return cmp.Or(byWitnesses, byDisks)
	}
	return cmp.Or(byDisks, byWitnesses)
}

// compare compares a peer's record with this one. The member stops if it differs from the leader's.
func (e *electorate) compare(p *peerDisk) {
	if p.uncompared == nil {
		p.uncompared = p.report
	}
	head := p.uncompared
	if head == nil {
		return
	}
	switch hash, isKnown := e.store.Blocks().HashOf(head.Height); {
	case !isKnown && head.Height > e.store.Head().Height:
	case !isKnown:
		p.uncompared = nil
	case hash == head.Hash:
		p.uncompared, p.agreedAt = nil, head.Height
	default:
		p.differs = true
		if p.name == e.log.Leader() {
			if err := e.store.CheckAgrees(head.Height, head.Hash); err != nil {
				e.log.Abort(err)
			}
		}
	}
}

// steerLeadership sees to it that no member leads while its record lacks blocks. A suspect member does not lead even if
// it has won, and a trusted one makes way.
func (e *electorate) steerLeadership() {
	leader, isWhole := e.log.Leader(), e.own.hasWholeRecord()
	isLeaders := leader == e.name || slices.ContainsFunc(e.peers, func(p *peerDisk) bool {
		return p.name == leader && p.agreedAt >= e.lastAtStart
	})
	e.advice.StateInDoubt, e.advice.UnfitToLead = !isWhole || !isLeaders, !isWhole
	e.log.Advise(e.advice)
}

// noteProblem tells the operator if not even the member whose log reaches furthest could be elected.
func (e *electorate) noteProblem(now time.Time, reports map[string]*protocol.DiskReport, isDecidable bool) {
	wasBlocked := e.blockedBy != nil
	e.blockedBy = nil
	if isDecidable && e.log.Leader() == "" && e.log.Trust().TooFewTrusted {
		reach := reports[e.name].Reach
		for _, report := range reports {
			if !e.log.Trust().DelayedByDoubt { // Otherwise this member is known to have the best log.
				reach = max(reach, report.Reach)
			}
		}
		e.blockedBy = e.check(reports, reach)
	}
	if voter := e.log.Trust().MissingVoter; voter != "" {
		e.blockedBy = fmt.Errorf("the best log has the voter %s, which network.toml lacks; if it was removed, disks were "+
			"rolled back or have lost data; %s", voter, recoverAdvice)
	}
	switch {
	case e.blockedBy == nil:
		e.problem = ""
	case !wasBlocked:
		e.warnAt = now.Add(problemDelay)
	case now.After(e.warnAt):
		e.problem, e.warnAt = e.blockedBy.Error(), now.Add(problemDelay)
		e.logger.Error("electing no leader", "problem", e.problem)
	}
}
