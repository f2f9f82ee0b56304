package settlement

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog/voting"
	"github.com/keelhaul/keelhaul/internal/platform/waiver"
	"github.com/keelhaul/keelhaul/internal/platform/witness"
	"github.com/keelhaul/keelhaul/internal/record/query"
	"github.com/keelhaul/keelhaul/internal/record/verdictstore"
)

// While a majority of the members runs, it has every committed entry, and a member that starts is suspect until it has
// them too. When most members have restarted, an intact majority elects a leader, or else all members do (see raftlog).
// The log's anchors say nothing of the record. So the members tell each other what their disks can vouch for, and
// checkElection decides whether the vote counts. So do the other nodes; see witnesses.go.

const (
	reportInterval = 100 * time.Millisecond
	// warningInterval is how often the log says why no leader is elected.
	warningInterval = 3 * time.Second

	recoverAdvice = "stop the network and run keelhaul recover plan (docs/recovery.md)"
)

var errAwaitsReports = errors.New("not every member that votes has reported")

// checkElection returns why a member whose log reaches the given block may not be elected, or nil. reports has the
// report of every member that takes part, by name.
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
			return errBehind(report.Witnessed.By, reach)
		case !report.IsIntact && slices.Contains(voters, name):
			unsound = append(unsound, name)
		}
	}
	if voting.MayHaveBeenMajority(len(unsound), len(voters)) {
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

	// emptyFor is the ticket of an election that began while all members were those of a new network.
	emptyFor uint64
	// findEnd is Member.FindEnd, and searchedAt is when a search that has yet to end began, or zero.
	findEnd    func(now time.Time, id uint64, found func(height uint64))
	searchedAt time.Time

	awaited  []string // the witnesses for which the election waits
	problem  string   // why the member has long had no leader, or has stopped, or empty
	warnedAt time.Time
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
	log *raftlog.Replica, store *verdictstore.Store, member *Member,
) *electorate {
	e := &electorate{name: name, own: own, witnesses: witnesses, log: log, store: store, net: member.net, logger: log.Log}
	e.findEnd = member.FindEnd
	e.followList()
	_, e.lastAtStart = store.Blocks().Range()
	e.advice.StateInDoubt = true
	e.doubtLog(true)
	return e
}

// doubtLog says whether this member must lose an election that needs the witnesses.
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
	switch m := message.(type) {
	case *protocol.Seen:
		e.hearWitness(from, *m)
	case *protocol.WantSettlementStatus:
		e.hearWitness(from, protocol.Seen{Height: m.Seen, Attestation: m.Attestation})
	}
	e.followList()
	i := slices.IndexFunc(e.peers, func(p *peerDisk) bool { return p.name == from })
	if i < 0 {
		return
	}
	switch p := e.peers[i]; message := message.(type) {
	case *protocol.Raft:
		if message.Incarnation != p.incarnation && e.log.Admits(from, message) {
			*p = peerDisk{name: from, incarnation: message.Incarnation}
			e.doubtLog(true)
		}
	case *protocol.DiskReport:
		if message.StoppedBy == e.name && !e.log.CaughtUp() {
			e.log.Abort(e.store.NoteFork("this disk has another history than " + from))
		}
		if message.Incarnation == p.incarnation {
			if p.report == nil { // An election may be waiting for just this.
				e.reportedAt = time.Time{}
			}
			p.report = message
		}
	}
}

// hearWitness returns the ticket that the witness has yet to echo, or 0.
func (e *electorate) hearWitness(name string, seen protocol.Seen) (ticket uint64) {
	if e.witnesses.hear(name, seen) {
		e.reportedAt = time.Time{} // An election may be waiting for just this node.
	}
	if seen.Ticket == e.witnesses.Ticket() {
		return 0
	}
	return e.witnesses.Ticket()
}

// waive is for waiver.Offer.
func (e *electorate) waive(names []string) waiver.Answer {
	for _, name := range names {
		e.witnesses.Waive(name)
	}
	answer := waiver.Answer{HasLeader: e.log.Leader() != "", Awaited: e.awaited, Problem: e.problem}
	e.reportedAt = time.Time{}
	return answer
}

// hasStopped reports whether a witness has proven that the record has lost final blocks. The member then does nothing more,
// but say so.
func (e *electorate) hasStopped() bool { return e.witnesses.contradiction != nil }

// flush sends the member's report when that is due, and acts on all reports.
func (e *electorate) flush(now time.Time) {
	if e.hasStopped() {
		if now.Sub(e.reportedAt) >= reportInterval {
			e.reportedAt = now
			e.exchangeReports()
		}
		e.noteProblem(now, e.witnesses.contradiction)
		return
	}
	isAsking := e.witnesses.Follow(now)
	if isAsking {
		e.witnesses.ask(now, e.net)
	}
	if now.Sub(e.reportedAt) < reportInterval && e.advice.Ticket == e.witnesses.Ticket() {
		if !e.log.CaughtUp() { // After a power cut, service waits for this.
			e.steerLeadership()
		}
		return
	}
	e.reportedAt = now
	e.followList()
	if e.log.Leader() != "" && !e.log.Trust().TooFewTrusted {
		e.witnesses.waivedAtStart = nil
	}
	e.checkWitnesses(now)
	reports := e.exchangeReports()
	verdict, err := e.judge(reports, reports[e.name].Reach)
	if e.log.CaughtUp() || (e.isNew() && verdict.Agrees()) {
		e.own.noteComplete()
	}
	e.awaited, e.advice.Witnesses, e.advice.Ticket = verdict.Awaited, verdict.Witnesses, e.witnesses.Ticket()
	e.advice.IsUpgraded = e.store.Head().Release >= genesis.Release6
	e.doubtLog(err != nil || !isAsking || e.hasStopped())
	e.steerLeadership()
	e.noteProblem(now, e.findProblem(now, reports))
}

// checkWitnesses compares what the witnesses have seen with the record. A later block than its last proves a loss only if
// the other members have none either.
func (e *electorate) checkWitnesses(now time.Time) {
	objector := e.log.Trust().Objector
	for _, p := range e.peers {
		if p.differs && e.log.CaughtUp() {
			objector = p.name
		} else if p.report != nil { // A witness may not reach every member, and not all may have passed it over.
			objector = cmp.Or(objector, p.report.StoppedBy)
		}
	}
	if objector != "" {
		e.witnesses.contradict(objector, errOtherRecord(objector))
	}
	beyond := e.witnesses.compare(e.store.Head().Height)
	if len(beyond) > 0 && e.log.CaughtUp() && now.Sub(e.searchedAt) > query.ProofTimeout {
		e.searchedAt = now
		e.findEnd(now, rand.Uint64(), func(end uint64) {
			e.searchedAt = time.Time{}
			e.witnesses.checkEnd(beyond, end)
		})
	}
}

// exchangeReports sends the member's report, and returns it with the newest of each peer.
func (e *electorate) exchangeReports() map[string]*protocol.DiskReport {
	own := e.own.report(e.log)
	reports := map[string]*protocol.DiskReport{e.name: own}
	for _, p := range e.peers {
		e.compare(p)
		own.SeesFork = own.SeesFork || p.differs
		if p.report != nil {
			reports[p.name] = p.report
			e.witnesses.hearPeer(p.report, p.report.Ticket)
		}
	}
	own.Ticket, own.Witnessed = e.witnesses.Ticket(), e.witnesses.furthest()
	if e.log.CaughtUp() {
		own.StoppedBy = e.witnesses.stopped.Objector
	}
	own.Cleared = e.witnesses.cleared(max(own.Highest, own.Witnessed.Height))
	for _, p := range e.peers {
		e.net.Send(p.name, own)
	}
	isUsed := func(r *protocol.DiskReport) bool { return !r.IsEmpty || r.Witnessed.Height > 0 }
	if len(reports) > len(e.peers) && !slices.ContainsFunc(slices.Collect(maps.Values(reports)), isUsed) {
		e.emptyFor = own.Ticket
	}
	return reports
}

func (e *electorate) isNew() bool { return e.emptyFor != 0 && e.emptyFor == e.witnesses.Ticket() }

// judge returns what the witnesses say of a log that reaches the given block, and why it may not be elected, or nil.
func (e *electorate) judge(reports map[string]*protocol.DiskReport, reach uint64) (witness.Verdict, error) {
	if e.witnesses.Ticket() == 0 {
		return witness.Verdict{}, errAwaitsReports
	}
	verdict, byWitnesses := e.witnesses.judge(reach, e.isNew())
	hasAll := len(reports) > len(e.peers)
	if e.log.Trust().HasIntactMajority {
		hasAll = !slices.ContainsFunc(e.log.Voters(), func(v raftlog.Voter) bool { return v.IsHeard && reports[v.Name] == nil })
	}
	if !hasAll {
		return verdict, errAwaitsReports
	}
	byDisks := checkElection(reports, e.log.List().Voters, reach)
	if reach == 0 && e.isNew() { // Only the witnesses can tell whether empty disks are a loss, or a new network.
		return verdict, cmp.Or(byWitnesses, byDisks)
	}
	return verdict, cmp.Or(byDisks, byWitnesses)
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

// findProblem says why a member has long had no leader, if not even the one whose log reaches furthest could be elected.
func (e *electorate) findProblem(now time.Time, reports map[string]*protocol.DiskReport) error {
	trust := e.log.Trust()
	switch {
	case !e.witnesses.IsStuck(now):
		return nil
	case trust.MissingVoter != "":
		return fmt.Errorf("the best log has the voter %s, which network.toml lacks; if it was removed, disks were "+
			"rolled back or have lost data; %s", trust.MissingVoter, recoverAdvice)
	case trust.Incarnations == 0 && e.witnesses.AwaitedVoters() != "":
		return errors.New(e.witnesses.AwaitedVoters())
	}
	reach := reports[e.name].Reach
	for _, report := range reports {
		if !trust.DelayedByDoubt { // Otherwise this member is known to have the best log.
			reach = max(reach, report.Reach)
		}
	}
	if _, err := e.judge(reports, reach); err != nil && err != errAwaitsReports {
		return err
	}
	if trust.HeldByAnchor != "" {
		return fmt.Errorf("the anchor of %s names entries that the best log lacks, so disks were rolled back or have lost "+
			"data; %s", trust.HeldByAnchor, recoverAdvice)
	}
	return nil
}

// noteProblem keeps a problem for /status, and logs it from time to time.
func (e *electorate) noteProblem(now time.Time, problem error) {
	if problem == nil {
		e.problem = ""
		return
	}
	if e.problem = problem.Error(); now.Sub(e.warnedAt) > warningInterval {
		e.warnedAt = now
		e.logger.Error("electing no leader", "problem", e.problem)
	}
}
