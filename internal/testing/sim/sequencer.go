package sim

import (
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/checkpoint"
	"github.com/keelhaul/keelhaul/internal/platform/checkpoint/memlog"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	shell "github.com/keelhaul/keelhaul/internal/platform/node"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog"
	"github.com/keelhaul/keelhaul/internal/sequencer"
	"github.com/keelhaul/keelhaul/internal/sequencer/admission"
	"github.com/keelhaul/keelhaul/internal/sequencer/answer"
	"github.com/keelhaul/keelhaul/internal/sequencer/epochs"
)

// A sequencerNode hosts one sequencer. It implements sequencer.Host, and wraps the core as a raftlog.StateMachine.
type sequencerNode struct {
	*replica
	core   *sequencer.Sequencer
	signer answer.Signer

	// checkDelay is added to the time of each check of senders.
	checkDelay millis
	// isFalseFrame, if a test sets it, takes the place of falseFrameOdds.
	isFalseFrame func() bool
	// legsDelay lets a test plant a bug: it delays the legs on their way to the chains.
	legsDelay millis
	// filterMessage lets a test plant a bug: it replaces a message that the core sends, or drops it by returning nil.
	filterMessage func(message any) any
}

func newSequencerNode(n *node) *sequencerNode {
	return &sequencerNode{
		replica: newReplica(n, len(admission.Streams)),
		signer:  answer.Signer{Domain: n.Genesis.Domain(), Key: keyOf(n.Name)},
	}
}

func (s *sequencerNode) startCore() shell.Actor {
	s.core = sequencer.New(s.Network, s.Name, s.disk.log, s.random.Uint64(), s, s.logger.With("node", s.Name))
	s.open(s.Tuning.Election, 0, s)
	s.core.Attach(s.log)
	s.core.SignAs(crypto.PubkeyToAddress(s.signer.Key.PublicKey))
	return checkingCore{s.core, s}
}

// BeginLog starts the sequencer again at once, on an empty disk.
func (s *sequencerNode) BeginLog(log epochs.Log) {
	if s.disk.log.Era == 0 {
		s.judge.lostFrom = max(s.judge.lostFrom, s.core.Book().NextSequence)
	}
	s.after(1, func() {
		s.kill(true)
		s.disk = logDisk{state: memlog.NewDisk(s.streams), log: log}
		s.anchor = nil // Each log has its own.
		s.revive()
		s.disk.log.IsFounder = false
	})
}

// waiveLostAnchors is the operator of a world without anchors, who lets every election do without them. It does so even if
// disks were rolled back, as long as the witnesses must notice that.
func (s *sequencerNode) waiveLostAnchors() {
	isBeforeOverride := s.hasLostUnwitnessed && s.disk.log.Era == 0
	if !s.hasAnchors && !isBeforeOverride && s.log.Leader() == "" {
		for _, voter := range s.log.Voters() {
			s.core.Waive(voter.Name)
		}
	}
}

// override is the operator's override, by way of the given sequencers. It returns once one of them is on the new log.
func (w *world) override(reached ...*sequencerNode) {
	var statuses []sequencer.AdminStatus
	for _, s := range reached {
		statuses = append(statuses, s.core.AdminStatus())
	}
	order := sequencer.PlanOverride(statuses)
	if err := order.Sign(w.Genesis, keyOf(config.OperatorName)); err != nil {
		panic(err)
	}
	w.await(func() string {
		for _, s := range reached {
			if s.disk.log.Era > order.Replaces {
				return ""
			}
			if s.running() {
				s.core.OrderOverride(order)
			}
		}
		return "no sequencer has learned of the override"
	})
}

func (s *sequencerNode) ready() bool { return s.log.Current() }

func (s *sequencerNode) Apply(at raftlog.EntryID, data []byte) { s.core.Apply(at, data) }

func (s *sequencerNode) Decided(at raftlog.EntryID) {
	s.judge.compareBook(s, at)
	book := s.core.Book()
	s.judge.lostUntil = max(s.judge.lostUntil, book.Fence)
}

func (s *sequencerNode) Checkpoint() (raftlog.EntryID, checkpoint.Saver) {
	at, save := s.core.Checkpoint()
	if save != nil {
		s.judge.compareWholeBook(s, at)
	}
	return at, save
}

// Restore restores the core's book, and checks that the book is one that some sequencer saved.
func (s *sequencerNode) Restore(in *checkpoint.Reader) (func(), error) {
	install, err := s.core.Restore(in)
	return func() {
		install()
		if len(in.Data) > 0 && !s.judge.knownBooks[s.core.Book().Fingerprint()] {
			s.violate(SameBook, "%s restored a book at %v that differs from the one that was saved", s.Name, in.At)
		}
	}, err
}

func (s *sequencerNode) Send(to string, message any) {
	if s.filterMessage != nil {
		message = s.filterMessage(message)
	}
	if want, imports := message.(*protocol.WantAccounts); imports {
		s.note("accounts imported")
		if s.judge.hasIncludedLostLeg(s.Genesis.ChainByName(to), want.Block) {
			s.note("lost legs imported")
		}
	}
	if message != nil {
		s.replica.Send(to, message)
	}
}

func (s *sequencerNode) SendLegs(chain string, legs *protocol.Legs) {
	if s.legsDelay > 0 {
		s.after(s.legsDelay, func() { s.Send(chain, legs) })
		return
	}
	s.Send(chain, legs)
}

// Reply signs and sends an answer, as the real signing goroutines do. It first has the judge check Durable (G5).
func (s *sequencerNode) Reply(draft *answer.Draft) {
	s.judge.durable(s.replica, "signs")
	s.after(1, func() {
		answer, repeats, err := s.signer.Answer(draft)
		s.Send(draft.Gateway, must(answer, err))
		if repeats != nil {
			s.counts["late answer"]++
			s.after(between(s.random, 1, 20), func() { s.Send(draft.Gateway, must(s.signer.AnswerLate(repeats))) })
		}
	})
}

func (s *sequencerNode) Gateways() []string { return s.Names(config.Gateway) }

func (*sequencerNode) Proposing() {}
