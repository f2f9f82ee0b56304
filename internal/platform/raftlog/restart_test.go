package raftlog

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/disk/memfs"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog/voting"
)

var storms = flag.Uint64("storms", 12, "how many storms of restarts to play")

// A storm strikes a site with every fault that the anchors must get over.
type storm struct {
	*site
	backups map[*machine][]*memfs.FS
	// isDisaster lets most directories go wrong at once, after which the site may stay down.
	isDisaster bool
}

func (s *storm) pick() *machine { return s.machines[s.random.IntN(len(s.machines))] }

func (s *storm) isHarmed(m *machine) bool {
	return m.isDamaged || m.hasLostAnchor || len(s.rivalsOf(m)) > 0
}

// staysMinority reports whether m, and the names for which something holds, are at most a minority.
func (s *storm) staysMinority(m *machine, holds func(*machine) bool) bool {
	names := map[string]bool{m.name: true}
	for _, other := range s.machines {
		if holds(other) {
			names[other.name] = true
		}
	}
	return 2*len(names) < len(s.names)
}

// mayHarm keeps the storm within the guarantee, which does not cover most voters that have lost both data and anchor.
func (s *storm) mayHarm(m *machine, becomesBlank bool) bool {
	isBlank := func(m *machine) bool { return (m.isDamaged && m.hasLostAnchor) || len(s.rivalsOf(m)) > 0 }
	return s.staysMinority(m, s.isHarmed) || (s.isDisaster && (!becomesBlank || s.staysMinority(m, isBlank)))
}

// harm strikes the disks of a machine that is down.
func (s *storm) harm(m *machine) {
	kind := s.random.IntN(5)
	if losesAnchor := kind == 0; !s.mayHarm(m, (losesAnchor || m.hasLostAnchor) && (!losesAnchor || m.isDamaged)) {
		return
	}
	switch backups := s.backups[m]; {
	case kind == 0:
		s.tell(m, "loses its anchor")
		m.anchors, m.hasLostAnchor = memfs.New(), true
	case kind == 1 || len(backups) == 0:
		s.tell(m, "is emptied")
		m.FS, m.isDamaged = memfs.New(), true
	case kind == 2:
		s.tell(m, "gets an old directory")
		m.FS, m.isDamaged = backups[s.random.IntN(len(backups))].PowerCut(0, 0), true
	default:
		s.tell(m, "has its log cut")
		s.cutLog(m, 1+s.random.Uint64N(6))
	}
}

// move gives a name a new machine, while the old one goes on. If there is such a pair already, one of them is scrapped.
func (s *storm) move(m *machine) {
	if last := s.machines[len(s.machines)-1]; len(s.machines) > len(s.names) {
		pair := append(s.rivalsOf(last), last)
		s.cutPower(pair...)
		scrapped := s.random.IntN(2)
		s.tell(pair[scrapped], "is scrapped")
		s.machines = slices.DeleteFunc(s.machines, func(m *machine) bool { return m == pair[scrapped] })
		pair[1-scrapped].isDamaged, pair[1-scrapped].hasLostAnchor = true, true
	} else if s.mayHarm(m, true) {
		moved := s.addMachine(m.name)
		s.tell(m, "is moved")
		if moved.side = s.random.IntN(2); s.random.IntN(2) == 0 {
			moved.FS = m.FS.PowerCut(0, 0)
		}
	}
}

// restartMajority cuts all power, and then starts only a majority that has had no harm. That must serve by itself.
func (s *storm) restartMajority() {
	sound := slices.DeleteFunc(slices.Clone(s.machines), s.isHarmed)
	if majority := len(s.names)/2 + 1; len(sound) >= majority {
		s.random.Shuffle(len(sound), func(i, j int) { sound[i], sound[j] = sound[j], sound[i] })
		s.cutPower(s.machines...)
		s.heal()
		s.start(sound[:majority]...)
		s.mustServe(sound[:majority]...)
	}
}

func (s *storm) heal() {
	s.loss = 0
	for _, m := range s.machines {
		m.side, m.slowTicks = 0, 0
	}
}

func (s *storm) strike() {
	switch m := s.pick(); s.random.IntN(14) {
	case 0:
		s.cutPower(s.machines...)
	case 1, 2:
		s.cutPower(m)
	case 3, 4:
		s.cutPower(m)
		s.harm(m)
	case 5:
		s.backups[m] = append(s.backups[m], m.FS.PowerCut(0, 0))
	case 6:
		for _, m := range s.machines {
			m.side = s.random.IntN(2)
		}
	case 7:
		s.heal()
		s.loss = s.random.Float64() / 4
	case 8:
		s.heal()
	case 9:
		s.move(m)
	case 10:
		s.restartMajority()
	case 12:
		m.slowTicks = 1 << s.random.IntN(10)
	case 13: // The power is cut at an instant that counts: as a term begins, or a replica comes to be trusted.
		s.cutPower(m)
		s.start(m)
		terms, awaitsTrust := len(s.leaders), s.random.IntN(2) == 0
		s.run(time.Second, func() bool { return len(s.leaders) > terms || (awaitsTrust && m.process != nil && m.trusted) })
		s.run(siteTick*time.Duration(s.random.IntN(8)), nil)
		s.cutPower(s.pick(), s.pick())
	case 11: // The power is cut again during the start, or soon after.
		s.cutPower(m)
		m.anchors.CrashAt(1 + s.random.IntN(12))
		m.FS.CrashAt(1 + s.random.IntN(40))
		s.start(m)
	}
	for _, m := range s.machines {
		if s.random.IntN(3) > 0 {
			s.start(m)
		}
	}
}

// Guarantees: G4, G23, G35.
func TestStormsOfRestartsLoseNoCommitAndASoundMajorityServesAlone(t *testing.T) {
	for seed := range *storms {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := storm{newSite(t, seed, []int{3, 3, 5}[seed%3]), map[*machine][]*memfs.FS{}, seed%4 == 3}
			s.carryBytes = []int{s.carryBytes, 0, 500}[s.random.IntN(3)]
			s.mustServe(s.machines...)
			for range 60 {
				s.strike()
				s.run(siteTick<<s.random.IntN(9), nil)
			}
			s.restartMajority()
			if len(s.machines) > len(s.names) {
				s.move(nil)
			}
			if !s.isDisaster {
				s.cutPower(s.machines...)
				s.heal()
				s.start(s.machines...)
				s.mustServe(s.machines...)
			}
		})
	}
}

// The models leave out anchors together with changes of the list.
//
// Guarantees: G4, G23.
func TestStormsOfRestartsWhileTheListChanges(t *testing.T) {
	for seed := range *storms / 2 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := storm{newSite(t, seed, 3), map[*machine][]*memfs.FS{}, seed%2 == 1}
			s.joiners = []string{"d", "e", "f", "g"}
			for _, name := range s.joiners {
				s.addMachine(name)
			}
			s.cutPower(s.machines...)
			s.start(s.machines...)
			for range 100 {
				if leader := s.leader(); leader != nil {
					s.changeList(leader)
					s.run(siteTick<<s.random.IntN(4), nil)
				}
				s.strikeWhileTheListChanges(s.pick())
				s.run(siteTick<<s.random.IntN(8), nil)
			}
			if !s.isDisaster {
				s.heal()
				s.cutPower(s.machines...)
				s.start(s.machines...)
				majority := s.someMajority()
				s.cutPower(s.machines...)
				s.start(majority...)
				s.mustServe(majority...)
			}
		})
	}
}

func (s *storm) changeList(leader *machine) {
	c, list := Change{AddLearner, s.pick().name}, leader.List()
	switch {
	case list.Votes(c.Name) && len(list.Voters) > 2:
		c.Kind = Remove
	case list.Has(c.Name):
		c.Kind = Promote
	}
	if leader.changeList(c) == nil {
		s.tell(leader, "has the list %v", leader.List())
	}
}

func (s *storm) strikeWhileTheListChanges(m *machine) {
	switch s.random.IntN(10) {
	case 0:
		s.cutPower(s.machines...)
	case 1, 2:
		s.cutPower(m, s.pick())
	case 3:
		for _, m := range s.machines {
			m.side = s.random.IntN(2)
		}
	case 4:
		m.slowTicks = 1 << s.random.IntN(8)
	case 5:
		s.backups[m] = append(s.backups[m], m.FS.PowerCut(0, 0))
	case 6:
		if s.isDisaster {
			s.cutPower(m)
			s.tell(m, "gets an old or empty directory")
			old := append(s.backups[m], memfs.New())
			m.FS = old[s.random.IntN(len(old))].PowerCut(0, 0)
		}
	default:
		s.heal()
	}
	s.start(slices.DeleteFunc(slices.Clone(s.machines), func(*machine) bool { return s.random.IntN(2) == 0 })...)
}

// someMajority waits for a leader whose list is settled, and returns most of its voters.
func (s *storm) someMajority() []*machine {
	if !s.run(10*time.Second, func() bool { return s.leader() != nil && s.leader().isListSettled() }) {
		s.t.Fatal("no replica leads")
	}
	list := s.leader().List()
	voters := slices.DeleteFunc(slices.Clone(s.machines), func(m *machine) bool { return !list.Votes(m.name) })
	s.mustServe(voters...)
	s.random.Shuffle(len(voters), func(i, j int) { voters[i], voters[j] = voters[j], voters[i] })
	return voters[:list.Majority()]
}

// servingSite returns three machines that serve, the leader first.
func servingSite(t *testing.T) (s *site, leader, second, third *machine) {
	s = newSite(t, 1, 3)
	s.mustServe(s.machines...)
	leader = s.leader()
	others := slices.DeleteFunc(slices.Clone(s.machines), func(m *machine) bool { return m == leader })
	return s, leader, others[0], others[1]
}

// Guarantees: G17.
func TestTheDeathOfALeaderJustAfterAFollowersRestartDoesNotStopService(t *testing.T) {
	s, leader, second, third := servingSite(t)
	s.isIdle = true
	s.run(siteElection, nil)
	s.cutPower(leader, second)
	s.isIdle = false
	s.start(second)
	second.stopping = true               // It does not campaign, as if it had the shorter log.
	s.advise = func(r *Replica) Advice { // The roles ask their witnesses only then.
		return Advice{Ticket: r.Trust().Incarnations, LogInDoubt: !r.Trust().TooFewTrusted}
	}
	if !s.run(2*siteElection, func() bool { return third.LeadsIn(third.Term()) }) {
		t.Fatal("no replica leads after two election timeouts")
	}
	s.mustServe(second, third)
}

func TestALeaderWhoseOnlyFollowerRestartsLetsItVoteAtOnce(t *testing.T) {
	s, leader, second, third := servingSite(t)
	s.cutPower(third)
	s.run(time.Second, nil)
	s.cutPower(second)
	s.start(second)
	term := leader.Term()
	if !s.run(siteElection/2, func() bool { return !leader.LeadsIn(term) }) {
		t.Fatalf("the leader has waited for its timeout: %+v", leader.Trust())
	}
	s.mustServe(leader, second)
}

// The others' votes elect it, and its own vote is never written.
//
// Guarantees: G4.
func TestAnIntactReplicaDoesNotWinAgainATermThatItsDiskNeverHad(t *testing.T) {
	s, leader, second, third := servingSite(t)
	s.isIdle = true
	s.run(siteElection, nil)
	term := leader.Term() + 1
	second.slowTicks = 1e6
	leader.stepDown()
	s.run(siteElection, func() bool { return second.Leader() == "" && third.Leader() == "" })
	s.check(second.raft.Campaign())
	if !s.run(time.Second, func() bool { return second.LeadsIn(term) }) {
		t.Fatal("the replica with the stalled disk is not elected")
	}
	second.queue, second.slowTicks = nil, 0
	s.cutPower(s.machines...)
	s.start(second, third)
	third.stopping = true // It does not campaign.
	s.isIdle = false
	s.mustServe(second, third)
}

// Had it taken its name, its next start would be disowned by a holder that its anchor has never had.
func TestALeaderTakesItsNameOnlyOnceItsAnchorHasTheProcess(t *testing.T) {
	s, leader, second, third := servingSite(t)
	s.isIdle = true
	s.run(siteElection, nil)
	s.cutPower(s.machines...)
	leader.slowTicks = 1e6
	s.start(s.machines...)
	second.stopping, third.stopping = true, true // They do not campaign.
	if !s.run(time.Second, func() bool { return second.trusted }) {
		t.Fatal("the replica with the stalled disk is not elected")
	}
	leader.queue, leader.slowTicks, s.isIdle = nil, 0, false
	s.cutPower(s.machines...)
	s.start(leader, second)
	s.mustServe(leader, second)
}

func TestNobodyIsIntactUntilTheUpgradeIsFinished(t *testing.T) {
	s := newSite(t, 1, 3)
	upgraded := s.advise
	s.advise = func(r *Replica) Advice { return Advice{Ticket: r.Trust().Incarnations} }
	s.mustServe(s.machines...)
	s.cutPower(s.machines...)
	s.start(s.machines[:2]...)
	s.mustStayDown()
	s.start(s.machines...)
	s.mustServe(s.machines...)

	s.advise = upgraded
	s.mustServe(s.machines...)
	s.cutPower(s.machines...)
	s.start(s.machines[:2]...)
	s.mustServe(s.machines[:2]...)
}

// Guarantees: G35.
func TestAnIntactMajorityHeedsItsWitnessesAndTheirTicket(t *testing.T) {
	s, leader, second, _ := servingSite(t)
	agrees := func(chain string) voting.Witness {
		return voting.Witness{Kind: voting.ChainNode, Voice: chain, HasAnswered: true}
	}
	silent := func(chain string) voting.Witness { return voting.Witness{Kind: voting.ChainNode, Voice: chain} }
	advise := func(ticket uint64, witnesses ...voting.Witness) {
		s.advise = func(*Replica) Advice { return Advice{Ticket: ticket, Witnesses: witnesses} }
	}
	restart := func() (ticket uint64) {
		advise(0)
		s.cutPower(s.machines...)
		s.start(leader, second)
		s.mustStayDown()
		return leader.Trust().Incarnations
	}
	earlier, ticket := restart(), restart()
	advise(earlier, agrees("x"), agrees("y"), agrees("z"))
	s.mustStayDown()
	advise(ticket, agrees("x"), silent("y"), silent("z"))
	s.mustStayDown()
	advise(ticket, agrees("x"), agrees("y"), voting.Witness{Kind: voting.Oracle, HasAnswered: true, KnowsMore: true})
	s.mustStayDown()
	advise(ticket, agrees("x"), agrees("y"), silent("z"))
	s.mustServe(leader, second)
}

// Guarantees: G4, G35.
func TestDirectoriesThatAllWentBackStayDownUntilOneReturns(t *testing.T) {
	s, leader, second, third := servingSite(t)
	old := []volume{leader.copy(), second.copy(), third.copy()}
	s.mustServe(s.machines...)
	s.cutPower(s.machines...)
	newest := slices.MaxFunc(s.machines, func(a, b *machine) int { return int(a.acknowledged) - int(b.acknowledged) })
	kept := newest.FS
	leader.FS, second.FS, third.FS = old[0].FS, old[1].FS, old[2].FS
	for range 2 { // A start must not make the anchor fit the directory.
		s.start(s.machines...)
		s.mustStayDown()
		isHeld := func(m *machine) bool { return m.Trust().HeldByAnchor != "" }
		if !s.run(time.Second, func() bool { return slices.ContainsFunc(s.machines, isHeld) }) {
			t.Error("no replica says why")
		}
		s.cutPower(s.machines...)
	}
	newest.FS = kept
	s.start(s.machines...)
	s.mustServe(s.machines...)
}

// The entry that the two directories lose is their last, and nobody knows that it was committed.
//
// Guarantees: G4.
func TestAnEntryThatMostAnchorsNameIsNotDropped(t *testing.T) {
	for _, losesAnchor := range []bool{false, true} {
		s := newSite(t, 1, 3)
		s.carryBytes = 0
		s.cutPower(s.machines...)
		s.start(s.machines...)
		s.mustServe(s.machines...)
		leader := s.leader()
		s.cutPower(s.machines...)
		for _, m := range s.machines {
			s.start(m)
			m.notes.KnownCommit = protocol.Basis{}
			m.writeNotes()
			s.run(siteElection/2, nil)
			s.cutPower(m)
			s.cutLog(m, 10)
		}
		for _, m := range s.machines {
			if losesAnchor && m != leader {
				m.anchors = memfs.New()
			}
		}
		s.start(s.machines...)
		s.mustStayDown()
	}
}

// Guarantees: G4, G35.
func TestAMachineThatWentBackWithItsAnchorIsDisownedByAPeerThatHeardItLater(t *testing.T) {
	s, leader, second, third := servingSite(t)
	old := second.copy()
	s.mustServe(s.machines...)
	s.cutPower(third)
	s.mustServe(leader, second)
	s.cutPower(s.machines...)
	second.volume, second.acknowledged = old, 0
	s.start(second, third)
	s.mustStayDown()
	if trust := second.Trust(); trust.IsIntact || !trust.HasLostAnchor {
		t.Errorf("the copy says %+v", trust)
	}
	s.start(leader)
	s.mustServe(s.machines...)
}

// Guarantees: G4, G31.
func TestTheOldMachineOfAMovedReplicaIsNotIntactAfterAPowerCut(t *testing.T) {
	s, leader, second, third := servingSite(t)
	s.cutPower(second)
	moved := s.addMachine(second.name)
	s.start(moved)
	s.mustServe(leader, moved, third)
	s.cutPower(third)
	s.mustServe(leader, moved)
	s.cutPower(s.machines...)
	for range 2 {
		s.start(second, third)
		s.mustStayDown()
		s.cutPower(second, third)
	}
	s.start(moved, third)
	s.mustServe(moved, third)
}

// Guarantees: G4.
func TestAUnanimousWinnerCommitsNothingUntilAllVotersHaveTheBarriers(t *testing.T) {
	s := newSite(t, 1, 3)
	s.run(time.Second, func() bool { return len(s.leaders) > 0 })
	s.cutPower(s.machines[slices.IndexFunc(s.machines, func(m *machine) bool { return !m.LeadsIn(m.Term()) })])
	s.mustStayDown()
	s.start(s.machines...)
	s.mustServe(s.machines...)
}

// Guarantees: G35.
func TestAReplicaThatReturnsAndKnowsAnotherHistoryObjects(t *testing.T) {
	s, leader, second, _ := servingSite(t)
	known := second.Trust().KnownCommit
	if known.Index == 0 || leader.Contradicts(known) || leader.Trust().Objector != "" {
		t.Fatalf("%v is taken for another history", known)
	}
	second.notes.KnownCommit = protocol.Basis{Index: known.Index, Term: known.Term + 1}
	if !s.run(time.Second, func() bool { return leader.Trust().Objector == second.name }) {
		t.Error("the leader does not notice")
	}
}

// Guarantees: G35.
func TestAnEntryOfAnotherHistoryIsNoticedAfterAllHaveRestartedAndPrunedTheirLogs(t *testing.T) {
	s, _, _, _ := servingSite(t)
	restartAndPrune := func() {
		s.cutPower(s.machines...)
		s.start(s.machines...)
		for began := len(s.committed); len(s.committed) < began+500; {
			s.mustServe(s.machines...)
		}
	}
	s.run(time.Second, nil)
	for range 3 {
		restartAndPrune()
	}
	s.cutPower(s.machines...)
	s.start(s.machines...)
	s.mustServe(s.machines...)

	pruned := 0
	for i, term := range s.committed {
		own := protocol.Basis{Index: uint64(i + 1), Term: term}
		isContradicted := func(known protocol.Basis) bool {
			return slices.ContainsFunc(s.machines, func(m *machine) bool { return m.Contradicts(known) })
		}
		if isContradicted(own) {
			t.Fatalf("%v is taken for another history", own)
		}
		if beginsTerm := i > 0 && s.committed[i-1] != term; beginsTerm {
			pruned += countIf(s.leader().store.EntryID(own.Index).Term == 0)
			if lost := (protocol.Basis{Index: own.Index, Term: s.committed[i-1]}); !isContradicted(lost) {
				t.Errorf("no replica notices %v, where the log had %v", lost, own)
			}
		}
	}
	if pruned < 3 {
		t.Errorf("only %d terms began in a part of the log that is pruned", pruned)
	}
}

// It may have forgotten a vote in a later term, so only a barrier makes its acknowledgements count.
//
// Guarantees: G23.
func TestASuspectVoterGetsNoEntriesForItsVoteInAnElectionByIntactVoters(t *testing.T) {
	s, leader, second, third := servingSite(t)
	s.cutPower(s.machines...)
	third.FS = memfs.New()
	second.slowTicks = 6 // The suspect's vote comes first.
	s.start(s.machines...)
	third.stopping = true
	terms := len(s.leaders)
	s.run(10*time.Second, func() bool { return len(s.leaders) > terms })
	if s.cutPower(second); !leader.LeadsIn(leader.Term()) {
		s.start(second)
		s.cutPower(leader)
	}
	s.mustStayDown()
}

// Both others have gone back with their anchors, to before their processes had heard of each other.
//
// Guarantees: G4, G35.
func TestASuspectReplicaThatKnowsALaterCommitHoldsUpAnIntactMajority(t *testing.T) {
	s, leader, second, third := servingSite(t)
	s.cutPower(s.machines...)
	s.start(s.machines...)
	s.run(4*siteTick, nil)
	old := []volume{leader.copy(), second.copy()}
	s.mustServe(s.machines...)
	s.cutPower(s.machines...)
	leader.volume, second.volume, third.FS = old[0], old[1], memfs.New()
	leader.acknowledged, second.acknowledged = 0, 0
	s.start(s.machines...)
	third.heard, third.holders = nil, voting.Holders{} // So it cannot disown them.
	s.mustStayDown()
}

// Guarantees: G4.
func TestAUnanimousWinnerAwaitsTheBarrierOfAVoterThatCannotTakeItsNameYet(t *testing.T) {
	s := newSite(t, 1, 3)
	late := s.machines[2]
	late.stopping, late.notedAt = true, 1<<30
	s.mustStayDown()
	late.notedAt = 0
	s.mustServe(s.machines...)
}

// An envelope for a peer that it has not heard may be the first of an old machine, which that peer would disown.
func TestAReplicaOffersToTakeItsNameOnlyToAPeerThatItHasHeard(t *testing.T) {
	s, _, second, _ := servingSite(t)
	s.cutPower(second)
	second.side = 1
	s.start(second)
	s.run(siteElection, nil)
	var envelope protocol.Raft
	if second.addHolders(second.peer(second.id%3+1), &envelope); !second.areNotesDurable() || envelope.Succeeds != succeedsNobody {
		t.Errorf("it succeeds %d", envelope.Succeeds)
	}
}
