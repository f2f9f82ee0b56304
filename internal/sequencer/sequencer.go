package sequencer

import (
	"log/slog"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/checkpoint"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog"
	"github.com/keelhaul/keelhaul/internal/platform/witness"
	"github.com/keelhaul/keelhaul/internal/sequencer/admission"
	"github.com/keelhaul/keelhaul/internal/sequencer/book"
	"github.com/keelhaul/keelhaul/internal/sequencer/chains"
	"github.com/keelhaul/keelhaul/internal/sequencer/deliver"
	"github.com/keelhaul/keelhaul/internal/sequencer/epochs"
	"github.com/keelhaul/keelhaul/internal/sequencer/history"
	"github.com/keelhaul/keelhaul/internal/sequencer/intake"
	"github.com/keelhaul/keelhaul/internal/sequencer/load"
	"github.com/keelhaul/keelhaul/internal/sequencer/offer"
	"github.com/keelhaul/keelhaul/internal/sequencer/order"
	"github.com/keelhaul/keelhaul/internal/sequencer/settle"
	"github.com/keelhaul/keelhaul/internal/sequencer/timing"
	"github.com/keelhaul/keelhaul/internal/sequencer/witnesses"
)

// A Sequencer is one replica. Its methods must run on one goroutine, the event loop.
//
// A Sequencer only passes messages, values and time to its parts, and moves between the states of lifecycle.go.
type Sequencer struct {
	// Replica is the Raft replica whose state machine is the Sequencer. Attach sets it.
	Replica *raftlog.Replica

	network     *config.Network
	log         epochs.Log
	seed        uint64
	host        Host
	logger      *slog.Logger
	voucherKeys *witnesses.VoucherKeys
	historyLost *witness.Stop

	now         time.Time // the time given to the current call of Receive, Tick or Flush
	peers       []string  // the names of the other sequencers, as of the last Tick
	lastWarning time.Time // when the replica last logged why it does not serve
	heartbeats  heartbeats
	counters    counters

	// These parts know what the path of a request depends on.
	book       *book.View            // the book, which only the keeper can change
	eras       *epochs.View          // what settlement holds for the sequencers
	settlement *settle.View          // settlement's status
	key        *settle.Key           // whether this replica may sign
	chains     *chains.Monitor       // each chain's delay, and the legs that it holds
	windows    *chains.WindowChooser // the blocks that new requests may get
	witnesses  *witnesses.Guard      // the promises that other nodes know
	offer      *offer.Meter          // what this replica could deliver as the leader
	load       *load.Meter           // how fast the log grows

	// These parts are the path, from top to bottom. Those that only a leader has are in lifecycle.
	sessions    intake.Sessions    // the order of each gateway's frames
	pause       order.LoopPause    // whether what the replica knows is older than it looks
	permitGiver *order.PermitGiver // how far leaders may decide
	announcer   *order.Announcer   // how far leaders have decided
	keeper      *order.Keeper      // the book, and the committed entries that it has yet to decide
	streams     *deliver.Streams   // the legs that have been sent
	tracker     *deliver.Tracker   // the legs that have arrived
	publisher   *history.Publisher // which promises may be shown to readers

	lifecycle
}

// New returns the sequencer with the given name, and with an empty book. The seed must differ at every start. Open a
// Raft replica with the sequencer as its state machine, and then call Attach.
func New(network *config.Network, name string, log epochs.Log, seed uint64, host Host, logger *slog.Logger) *Sequencer {
	peers := slices.DeleteFunc(network.Names(config.Sequencer), func(peer string) bool { return peer == name })
	s := &Sequencer{network: network, log: log, seed: seed, host: host, logger: logger, peers: peers}
	s.voucherKeys, s.historyLost = new(witnesses.VoucherKeys), new(witness.Stop)
	s.keeper = order.NewKeeper(network.Genesis, host.Check, order.Listener{FrameDecided: s.frameDecided, EntryDecided: s.entryDecided})
	return s
}

// Attach gives the sequencer its Raft replica, and makes its parts. Only Restore may be called earlier.
func (s *Sequencer) Attach(replica *raftlog.Replica) {
	network, tuning, host := s.network, &s.network.Tuning, s.host
	s.Replica, s.book = replica, s.keeper.Attach(replica, s.log.Era)

	s.eras = epochs.NewView(replica, s.book, s.log, s.warn)
	s.settlement = settle.NewView(replica, s.book, s.eras, network, s.log.Inherited, host, s.otherSequencers, s.warn)
	s.key = settle.NewKey(s.settlement)
	s.chains = chains.NewMonitor(replica, s.book, network, host, s.otherSequencers, s.seed)
	s.windows = chains.NewWindowChooser(replica, s.book, network, s.chains, s.settlement)
	s.witnesses = witnesses.NewGuard(replica.Self, replica, s.book, s.eras, s.settlement, network, s.log.Era, s.voucherKeys,
		s.historyLost, s.chains.Topology, host, s.otherSequencers, s.warn)
	s.offer = offer.NewMeter(replica, replica.Self, network)
	s.load = new(load.Meter)

	s.permitGiver = order.NewPermitGiver(replica, s.book)
	replica.Stamp = s.permitGiver.Stamp
	s.announcer = order.NewAnnouncer(s.book, host, s.otherSequencers)
	s.streams = deliver.NewStreams(replica, s.book, host.SendLegs, s.voucherKeys.Own.Tag)
	s.tracker = deliver.NewTracker(s.book, s.chains)
	readers, _ := host.(history.Readers)
	s.publisher = history.NewPublisher(replica, s.book, s.tracker, s.key, tuning, host, s.otherSequencers, readers)
	s.followBookChains()
}

func (s *Sequencer) otherSequencers() []string { return s.peers }

// warn logs why the replica does not serve, at most once in each timing.WarningInterval.
func (s *Sequencer) warn(message string, args ...any) {
	if s.now.Sub(s.lastWarning) > timing.WarningInterval {
		s.lastWarning = s.now
		s.logger.Warn(message, args...)
	}
}

// Book returns the book as of the last decided entry. The caller must only read the book.
func (s *Sequencer) Book() *admission.Book { return s.keeper.Book() }

// Tick does the periodic work that is due. Call Tick every few milliseconds.
func (s *Sequencer) Tick(now time.Time) {
	s.now = now
	if s.eras.IsOverridden() {
		return
	}
	s.peers = s.Replica.Peers()
	s.settlement.AskIfDue(s.now)
	advice := s.witnesses.Consult(s.now)
	advice.UnfitToLead, advice.Reach = s.key.IsInactive() || s.settlement.IsStale(s.now), s.offer.Reach()
	s.Replica.Advise(advice)
	s.Replica.Tick(now)
	if caughtUp := s.updateCaughtUp(); !caughtUp {
		return
	}
	s.load.Tick(now)
	s.streams.StreamBacklogs()
	s.heartbeat()
	if s.service != nil {
		s.service.filler.Tick()
		s.service.importer.Ask(now)
	}
}

// Checkpoint is part of raftlog.StateMachine.
func (s *Sequencer) Checkpoint() (raftlog.EntryID, checkpoint.Saver) { return s.keeper.Checkpoint() }

// Restore is part of raftlog.StateMachine.
func (s *Sequencer) Restore(in *checkpoint.Reader) (install func(), err error) {
	installBook, err := s.keeper.Restore(in)
	return func() {
		installBook()
		if s.Replica != nil { // Otherwise the replica is still opening, and Attach follows.
			s.followBookChains()
			s.stopServing()
		}
	}, err
}
