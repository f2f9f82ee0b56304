package sequencer

import (
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/anchor"
	"github.com/keelhaul/keelhaul/internal/platform/node"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog/storage"
	"github.com/keelhaul/keelhaul/internal/sequencer/admission"
	"github.com/keelhaul/keelhaul/internal/sequencer/answer"
	"github.com/keelhaul/keelhaul/internal/sequencer/epochs"
	"github.com/keelhaul/keelhaul/internal/sequencer/history"
	"github.com/keelhaul/keelhaul/internal/sequencer/intake"
	"github.com/keelhaul/keelhaul/internal/sequencer/load"
	"github.com/keelhaul/keelhaul/internal/sequencer/witnesses"
)

// A Host does the I/O of a Sequencer. No method blocks, or calls the sequencer before the method returns.
type Host interface {
	protocol.Sender
	// SendLegs sends legs to a chain. SendLegs drops the legs rather than wait for the chain.
	SendLegs(chain string, legs *protocol.Legs)
	// Check starts to check the senders in frames from the log, and asks for a Flush if intake.Check.End says so.
	Check(frames [][]byte) *intake.Check
	// Proposing is called just before each entry is proposed.
	Proposing()
	// Reply sends the Signer's answer to the draft's gateway. Each gateway's answers must leave in order.
	Reply(*answer.Draft)
	// Gateways returns the names of the gateways that are connected now.
	Gateways() []string
	// BeginLog replaces the sequencer, which does nothing more, with a new one on an empty log.
	BeginLog(epochs.Log)
	// Wake asks for another Flush soon.
	Wake()
	// Decided is called for each entry that the book has decided.
	Decided(at raftlog.EntryID)
}

// A nodeHost is the Host of a Sequencer that runs on a real node.
type nodeHost struct {
	*node.Node
	*answer.Answerer
	*history.Streamer
	// sequencer and files are those of the latest log. An override replaces them, on the event loop.
	sequencer   *Sequencer
	files       *storage.Files
	checker     *intake.Checker
	oldAnchor   *anchor.File // that of release 5
	voucherKeys *witnesses.VoucherKeys
	signer      answer.Signer
}

func (h *nodeHost) Send(to string, message any) { h.Transport.Post(to, message) }

func (h *nodeHost) Gateways() []string { return h.Transport.Gateways() }

func (h *nodeHost) Decided(raftlog.EntryID) {
	h.checker.HasRelease6.Store(h.sequencer.hasRelease6())
	h.checker.HasRelease7.Store(h.sequencer.book.Rules() >= admission.Rules12)
}

// maxQueuedLegBytes bounds the legs that wait for a chain whose socket is full.
const maxQueuedLegBytes = load.MaxWindowBytes / 2

func (h *nodeHost) SendLegs(chain string, legs *protocol.Legs) {
	if h.Transport.QueuedBytes(chain) < maxQueuedLegBytes {
		h.Transport.PostUnfinished(chain, legs, func() { legs.Hints = h.checker.HintsFor(legs.Txs) })
	}
}

func (h *nodeHost) Check(frames [][]byte) *intake.Check { return h.checker.Check(frames) }

// Proposing starts the check of the entry's frames.
func (h *nodeHost) Proposing() { h.checker.CheckQueued() }

// prepare runs on the goroutine that reads from a peer, and returns the messages for the event loop.
func (h *nodeHost) prepare(from string, messages []any) []any {
	return h.checker.Receive(from, slices.DeleteFunc(messages, func(message any) (isHandled bool) {
		m, isHandled := message.(*protocol.Signatures)
		if isHandled {
			h.signer.Kept.AddShared(m.Kept)
		}
		return isHandled
	}))
}

// Receive, Tick and Flush make the host the node's actor, on behalf of the sequencer of the latest log.
func (h *nodeHost) Receive(now time.Time, from string, m any) { h.sequencer.Receive(now, from, m) }

func (h *nodeHost) Tick(now time.Time) { h.sequencer.Tick(now) }

func (h *nodeHost) Flush(now time.Time) {
	h.sequencer.Flush(now)
	h.Streamer.NoteDecided(h.sequencer.publisher.Decided(), h.sequencer.service != nil)
	h.Streamer.NoteOpen(now, h.sequencer.book)
	h.Streamer.NoteStatus(h.sequencer.settlement.Status())
}
