package sim

import (
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/checkpoint"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	shell "github.com/keelhaul/keelhaul/internal/platform/node"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog"
	"github.com/keelhaul/keelhaul/internal/sequencer"
	"github.com/keelhaul/keelhaul/internal/sequencer/admission"
	"github.com/keelhaul/keelhaul/promise"
)

// A sequencerNode hosts one sequencer. It implements sequencer.Host, and wraps the core as a raftlog.StateMachine.
type sequencerNode struct {
	*replica
	core   *sequencer.Sequencer
	signer sequencer.Signer
	// overriding means that the operator overrides the sequencer as soon as it starts.
	overriding bool
	// nextBeforeOverride is the book's next sequence number at its last entry before any override.
	nextBeforeOverride promise.Sequence

	// legsDelay lets a test plant a bug: it delays the legs on their way to the chains.
	legsDelay millis
	// filterMessage lets a test plant a bug: it replaces a message that the core sends, or drops it by returning nil.
	filterMessage func(message any) any
}

func newSequencerNode(n *node) *sequencerNode {
	return &sequencerNode{
		replica: newReplica(n, len(admission.Streams)),
		signer:  sequencer.Signer{Domain: n.Genesis.Domain(), Key: keyOf(n.Name)},
	}
}

func (s *sequencerNode) startCore() shell.Actor {
	s.core = sequencer.New(s.Network, s.Name, s.random.Uint64(), s, s.logger.With("node", s.Name))
	s.nextBeforeOverride = 0
	s.core.SignAs(crypto.PubkeyToAddress(s.signer.Key.PublicKey))
	s.open(s.Tuning.Election, sequencer.LeaderLag, s)
	s.core.Replica = s.log
	if s.overriding {
		s.overriding = false
		s.override()
	}
	return s.core
}

// override gives the sequencer the operator's override, dated at the start of the disaster.
func (s *sequencerNode) override() {
	if err := s.core.Override(genesisTime.Add(s.judge.disasterAt.duration())); err != nil {
		panic(err)
	}
}

func (s *sequencerNode) ready() bool { return s.log.Current() }

func (s *sequencerNode) Apply(at raftlog.EntryID, data []byte) { s.core.Apply(at, data) }

func (s *sequencerNode) Decided(at raftlog.EntryID) {
	s.judge.compareBook(s, at)
	if book := s.core.Book(); book.Fence == 0 {
		s.nextBeforeOverride = book.NextSequence
	} else if s.nextBeforeOverride > 0 {
		s.judge.lostFrom, s.judge.lostUntil = s.nextBeforeOverride, book.Fence
	}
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
		s.nextBeforeOverride = 0
		if len(in.Data) > 0 && !s.judge.knownBooks[s.core.Book().Fingerprint()] {
			s.violate(SameBook, "%s restored a book at %v that differs from the one that was saved", s.Name, in.At)
		}
	}, err
}

func (s *sequencerNode) Send(to string, message any) {
	if s.filterMessage != nil {
		message = s.filterMessage(message)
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
func (s *sequencerNode) Reply(reply *sequencer.Reply) {
	s.judge.durable(s.replica, "signs")
	s.after(1, func() {
		answer, repeats, err := s.signer.Answer(reply)
		if must(answer, err) != nil {
			s.Send(reply.Gateway, answer)
		}
		if repeats != nil {
			s.counts["late answer"]++
			s.after(between(s.random, 1, 20), func() { s.Send(reply.Gateway, must(s.signer.AnswerLate(repeats))) })
		}
	})
}

// FetchAccounts fetches a chain's accounts after a block, in chunks of a random size, for the book to import.
func (s *sequencerNode) FetchAccounts(chain int, block promise.BlockNumber) {
	var pieces [][]byte
	s.fetch(s.chains[chain].node, func() bool {
		state := s.chains[chain].core.State()
		if state == nil {
			return false
		}
		snapshot := state.AccountsAfter(block)
		if snapshot != nil {
			pieces = snapshot.Chunks(uint32(1 + s.random.IntN(16)))
			s.note("accounts imported")
			if s.judge.hasIncludedLostLeg(chain, block) {
				s.note("lost legs imported")
			}
		}
		return snapshot != nil
	}, func(bool) { s.core.ImportAccounts(chain, block, pieces) })
}

func (s *sequencerNode) Gateways() []string { return s.Names(config.Gateway) }
