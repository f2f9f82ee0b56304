package settlement

import (
	"bytes"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/wire"
	"github.com/keelhaul/keelhaul/internal/platform/checkpoint"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/rules"
	"github.com/keelhaul/keelhaul/internal/record/rules/rulestest"
	"github.com/keelhaul/keelhaul/promise"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// A rig is a member whose log, block writer and network are in memory.
type rig struct {
	registry genesis.Registry
	*Member
	now           time.Time
	leading       bool
	lose          func() bool   // whether a proposal is lost
	commitTime    time.Duration // how long a proposal stays pending
	pending       [][]byte
	entries       [][]byte // committed
	blocks        []*PendingBlock
	status        protocol.SettlementStatus
	writerStalled bool // While it is set, the writer applies no block.
	sent          []any
}

// A rigLog is the rig's Log. It is a type of its own, because the rig's Receive, Tick and Flush are the member's.
type rigLog struct{ *rig }

func (rigLog) Receive(time.Time, string, any) {}
func (rigLog) Tick(time.Time)                 {}
func (rigLog) Trust() raftlog.Trust           { return raftlog.Trust{Incarnation: 1} }
func (rigLog) IsReplaced(string, uint64) bool { return false }
func (rigLog) CaughtUp() bool                 { return true }
func (rigLog) Leader() string                 { return "settlement-3" }
func (l rigLog) Leading() bool                { return l.leading }

func (rigLog) List() *protocol.ReplicaList {
	return &protocol.ReplicaList{Voters: []string{"settlement-1", "settlement-2", "settlement-3"}}
}

func (l rigLog) Position() raftlog.Position {
	return raftlog.Position{
		Applied: raftlog.EntryID{Index: uint64(len(l.entries))},
		Last:    raftlog.EntryID{Index: uint64(len(l.entries) + len(l.pending))},
		Pending: len(l.pending),
	}
}

func (l rigLog) Propose(data []byte) bool {
	l.pending = append(l.pending, data)
	return true
}

func (l rigLog) Flush(now time.Time) {
	if now.Before(l.proposedAt.Add(l.commitTime)) {
		return
	}
	for _, data := range l.pending {
		if !l.lose() {
			l.entries = append(l.entries, data)
			l.machine.Apply(raftlog.EntryID{Index: uint64(len(l.entries)), Term: 1}, data)
		}
	}
	l.pending = nil
}

func (r *rig) Send(_ string, message any)                   { r.sent = append(r.sent, message) }
func (r *rig) SkipTo(uint64)                                {}
func (r *rig) WaitDurable(uint64) error                     { return nil }
func (r *rig) FetchDurable(uint64) error                    { return nil }
func (r *rig) Registry() *genesis.Registry                  { return &r.registry }
func (r *rig) SettlementStatus() *protocol.SettlementStatus { return &r.status }

func (r *rig) WriteBlock(block *PendingBlock) {
	r.blocks = append(r.blocks, block)
	if !r.writerStalled {
		r.status.Height = block.Number
	}
}

func newRig() *rig {
	r := &rig{now: time.UnixMilli(1_800_000_000_000), leading: true, lose: func() bool { return false }}
	g := genesis.Default(r.now)
	g.Operator = rulestest.AddressOf(rulestest.OperatorKey)
	r.status.Chains = make([]protocol.ChainFinality, len(g.Chains))
	network := &config.Network{Genesis: g}
	network.Nodes = []config.Node{
		{Name: "sequencer-1", Role: config.Sequencer},
		{Name: "sequencer-2", Role: config.Sequencer},
		{Name: "settlement-1", Role: config.Settlement},
		{Name: "settlement-2", Role: config.Settlement},
		{Name: "settlement-3", Role: config.Settlement},
	}
	r.Member = NewMember(network, "settlement-1", NewMachine(g, r), rigLog{r}, r)
	return r
}

// advance lets the time d go by, and calls answer with each message that the member sends.
func (r *rig) advance(d time.Duration, answer func(message any)) {
	for end := r.now.Add(d); r.now.Before(end); r.now = r.now.Add(5 * time.Millisecond) {
		r.Flush(r.now)
		for sent := r.sent; len(sent) > 0 && answer != nil; sent = sent[1:] {
			answer(sent[0])
		}
		r.sent = nil
	}
}

func promiseAt(g *genesis.Genesis, sequence promise.Sequence) *promise.Promise {
	leg := promise.Leg{
		ChainID:     g.Chains[0].ChainID,
		BlockNumber: 1,
		Position:    promise.Position(sequence),
		TxHash:      common.Hash{1},
	}
	return &promise.Promise{Sequence: sequence, Penalty: *uint256.NewInt(1), Deadline: 1, Legs: []promise.Leg{leg}}
}

func statementsFrom(g *genesis.Genesis, first, end promise.Sequence) *protocol.Statements {
	s := &protocol.Statements{First: first}
	for sequence := first; sequence < end; sequence++ {
		s.Runs = append(s.Runs, wire.AppendStatement(nil, promiseAt(g, sequence)))
	}
	return s
}

func blockAfter(g *genesis.Genesis, parent protocol.Header, positions int, tx byte) protocol.RollupBlock {
	hashes := slices.Repeat([]common.Hash{{tx}}, positions)
	return protocol.RollupBlock{Hashes: hashes, Header: protocol.Header{
		ChainID: parent.ChainID, Number: parent.Number + 1, ParentHash: parent.Hash(g),
		TxRoot: protocol.TxRoot(hashes),
	}}
}

func (r *rig) post(from string, blocks ...protocol.RollupBlock) {
	r.Receive(r.now, from, &protocol.PostBlocks{Blocks: blocks})
}

// recorded returns the sequence numbers and rollup headers of all blocks so far, and checks their content.
func (r *rig) recorded(t *testing.T) (sequences []promise.Sequence, headers []protocol.Header) {
	for _, block := range r.blocks {
		for p := range block.Body.Promises {
			sequences = append(sequences, p.Sequence)
			if !reflect.DeepEqual(p, promiseAt(r.genesis, p.Sequence)) {
				t.Fatalf("sequence number %d has the statement %+v", p.Sequence, p)
			}
		}
		for _, rollup := range block.Body.Rollups {
			headers = append(headers, rollup.Header)
			if !hashesMatchHeader(&rollup) {
				t.Fatalf("rollup block %d does not match its header", rollup.Header.Number)
			}
		}
	}
	return sequences, headers
}

// playLossy runs a sequencer whose log skips from 500 to 900 and whose answers overlap, leave gaps and come late,
// and a chain with blocks of a megabyte, against a log that loses proposals.
func playLossy(seed uint64) (r *rig, blocks []protocol.Header) {
	r, random := newRig(), rand.New(rand.NewPCG(seed, 0))
	r.lose = func() bool { return random.IntN(5) == 0 }
	first := blockAfter(r.genesis, protocol.GenesisHeader(r.genesis, 0), 1<<15, 1)
	second := blockAfter(r.genesis, first.Header, 0, 2)
	third := blockAfter(r.genesis, second.Header, 1<<15, 3)
	var answers []*protocol.Statements
	r.advance(15*time.Second, func(message any) {
		from := message.(*protocol.WantStatements).From
		first, end := max(from+promise.Sequence(random.IntN(6)), 5)-4, promise.Sequence(500)
		if from > 500 {
			first, end = max(first, 900), 1200
		}
		answer := statementsFrom(r.genesis, first, min(first+30, end))
		if from == 500 {
			answer = statementsFrom(r.genesis, 900, 920)
			answer.Jump = true
		}
		answers = append(answers, answer)
		r.Receive(r.now, "sequencer-1", answers[max(0, len(answers)-1-random.IntN(2))])
	})
	for range 2 {
		r.post("ferrow", first, second, third)
		r.advance(5*time.Second, nil)
	}
	return r, []protocol.Header{first.Header, second.Header, third.Header}
}

// Guarantees: G8.
func TestEachStatementAndBlockIsRecordedOnceInOrder(t *testing.T) {
	var want []promise.Sequence
	for sequence := promise.Sequence(1); sequence < 1200; sequence++ {
		if sequence < 500 || sequence >= 900 {
			want = append(want, sequence)
		}
	}
	for seed := range uint64(10) {
		r, blocks := playLossy(seed)
		if sequences, headers := r.recorded(t); !slices.Equal(sequences, want) || !slices.Equal(headers, blocks) {
			t.Fatalf("seed %d recorded the statements %v and %d blocks", seed, sequences, len(headers))
		}
		if i := slices.IndexFunc(r.entries, func(e []byte) bool { return len(e) > 600<<10 }); i >= 0 {
			t.Fatalf("seed %d wrote %d bytes at once", seed, len(r.entries[i]))
		}
	}
}

func TestTheReachOfALogIsTheHeightThatItGives(t *testing.T) {
	r, _ := playLossy(2)
	replayed := newRig()
	for i, data := range r.entries {
		one := func(yield func(raftlog.EntryID, []byte) bool) { yield(raftlog.EntryID{}, data) }
		reach := heightAfter(replayed.machine.Height, one)
		if replayed.machine.Apply(raftlog.EntryID{Index: uint64(i + 1), Term: 1}, data); replayed.machine.Height != reach {
			t.Fatalf("entry %d gives block %d, but is said to reach %d", i+1, replayed.machine.Height, reach)
		}
	}
}

func TestAMachineRestoredAfterEveryEntryEndsTheSameBlocks(t *testing.T) {
	r, _ := playLossy(1)
	restarted := newRig()
	for applied := range uint64(len(r.entries)) {
		var at raftlog.EntryID
		var saved []byte
		if entryID, save := restarted.machine.Checkpoint(); save != nil {
			data, _, err := save(nil)
			must(t, err)
			at, saved = entryID, data
		}
		restarted.machine = NewMachine(r.genesis, restarted)
		install, err := restarted.machine.Restore(&checkpoint.Reader{At: at, Data: saved})
		must(t, err)
		install()
		if open := &restarted.machine.Open; len(open.Statements)+len(open.Rollups) > 0 {
			t.Fatal("the checkpoint holds a part of the open block")
		}
		for index := at.Index + 1; index <= applied+1; index++ {
			restarted.machine.Apply(raftlog.EntryID{Index: index, Term: 1}, r.entries[index-1])
		}
	}
	if !bytes.Equal(record.Encode(restarted.blocks), record.Encode(r.blocks)) {
		t.Fatal("the blocks differ")
	}
}

// Guarantees: G35.
func TestTheFirstValidBlockAtAHeightWins(t *testing.T) {
	r := newRig()
	genesis := protocol.GenesisHeader(r.genesis, 0)
	winner := blockAfter(r.genesis, genesis, 2, 1)
	rival := blockAfter(r.genesis, genesis, 2, 2)
	tampered := blockAfter(r.genesis, genesis, 2, 3)
	fromOtherChain := blockAfter(r.genesis, genesis, 2, 4)
	tampered.Hashes[0][1]++
	r.post("ferrow", tampered)
	r.post("quay", fromOtherChain)
	r.post("ferrow", winner)
	r.advance(100*time.Millisecond, nil)
	r.post("ferrow", rival, blockAfter(r.genesis, rival.Header, 1, 5))
	r.advance(2*time.Second, nil)
	if _, headers := r.recorded(t); !slices.Equal(headers, []protocol.Header{winner.Header}) {
		t.Fatalf("the record has %+v", headers)
	}
}

// Guarantees: G28.
func TestHeightStallsThroughAnOutageAndWaitsForTheWriter(t *testing.T) {
	r := newRig()
	wantHeight := func(want uint64) {
		t.Helper()
		if r.machine.Height != want {
			t.Fatalf("the height is %d, want %d", r.machine.Height, want)
		}
	}
	r.advance(9500*time.Millisecond, nil)
	wantHeight(10)
	r.leading = false
	r.advance(time.Minute, func(message any) { t.Fatalf("a follower sent %T", message) })
	r.leading = true
	r.advance(1500*time.Millisecond, nil)
	wantHeight(12)
	r.writerStalled = true
	r.advance(time.Minute, nil)
	wantHeight(12 + maxUnappliedBlocks)
}

func TestCommitsOfUnderASecondDoNotSlowTheBlocks(t *testing.T) {
	r := newRig()
	r.commitTime = 900 * time.Millisecond
	r.advance(20*time.Second, func(message any) {
		if want, asks := message.(*protocol.WantStatements); asks {
			r.Receive(r.now, "sequencer-1", statementsFrom(r.genesis, want.From, want.From+1))
		}
		r.Receive(r.now, "settlement-2", &protocol.ForwardedAction{Action: []byte(r.now.String())})
	})
	if height := r.machine.Height; height < 19 || height > 20 {
		t.Errorf("after 20 s, the height is %d", height)
	}
}

func TestABlockThatANewLeaderInheritsIsNotFollowedAtOnce(t *testing.T) {
	r := newRig()
	r.advance(500*time.Millisecond, nil)
	r.leading = false
	r.advance(time.Second, nil)
	// The old leader died as it ended block 2, and its entry is committed only under the new one.
	r.pending = [][]byte{record.Encode(&entry{Version: entryVersion, EndBlockMs: uint64(r.now.UnixMilli())})}
	r.leading = true
	r.advance(900*time.Millisecond, nil)
	if r.machine.Height != 2 {
		t.Errorf("within a second of block 2, the height is %d", r.machine.Height)
	}
	if r.advance(time.Second, nil); r.machine.Height != 3 {
		t.Errorf("a second later, the height is %d", r.machine.Height)
	}
}

func TestAStatusHasWhatIsAcceptedAndTheInclusionsThatTheAskerLacks(t *testing.T) {
	r := newRig()
	r.status.Chains[0].Inclusions = []protocol.Inclusion{{Block: 4}, {Block: 6}}
	r.advance(100*time.Millisecond, nil)
	r.Receive(r.now, "sequencer-1", statementsFrom(r.genesis, 1, 8))
	r.post("ferrow", blockAfter(r.genesis, protocol.GenesisHeader(r.genesis, 0), 1, 1))
	r.advance(100*time.Millisecond, nil)
	for _, c := range []struct {
		final      []promise.BlockNumber
		inclusions int
	}{{[]promise.BlockNumber{4}, 1}, {nil, 0}, {[]promise.BlockNumber{3}, 2}} {
		r.Receive(r.now, "sequencer-1", &protocol.WantSettlementStatus{Final: c.final})
		status := r.sent[len(r.sent)-1].(*protocol.SettlementStatus)
		if status.Accepted != 7 || status.Chains[0].Accepted != 1 || len(status.Chains[0].Inclusions) != c.inclusions {
			t.Fatalf("after %v the status is %+v", c.final, status)
		}
	}
}

func TestActionsWaitForTheWriterAndBlocksDoNot(t *testing.T) {
	r := newRig()
	r.writerStalled = true
	r.advance(100*time.Millisecond, nil) // Block 1 ends, and is not applied.
	r.Receive(r.now, "settlement-2", &protocol.ForwardedAction{Action: []byte{1}})
	r.advance(time.Second, nil)
	if len(r.blocks) != 2 || len(r.blocks[1].Body.Actions) != 0 {
		t.Fatalf("behind a busy writer, the blocks are %+v", r.blocks)
	}
	r.writerStalled, r.status.Height = false, 2
	r.advance(time.Second, nil)
	if len(r.blocks[2].Body.Actions) != 1 {
		t.Fatal("the action was lost")
	}
}

func TestWithSlowCommitsStatementsAndActionsStillGetIn(t *testing.T) {
	r := newRig()
	r.commitTime = 1100 * time.Millisecond // So every entry ends a block.
	r.writerStalled = true
	r.advance(2*time.Second, nil)
	r.Receive(r.now, "settlement-2", &protocol.ForwardedAction{Action: []byte{1}})
	for range 100 {
		r.status.Height = r.machine.Height // The writer applies each block a moment after it ends.
		r.advance(100*time.Millisecond, func(message any) {
			r.Receive(r.now, "sequencer-1", statementsFrom(r.genesis, message.(*protocol.WantStatements).From, 10))
		})
	}
	sequences, _ := r.recorded(t)
	hasAction := slices.ContainsFunc(r.blocks, func(b *PendingBlock) bool { return len(b.Body.Actions) > 0 })
	if len(sequences) != 9 || !hasAction {
		t.Fatalf("%d blocks have %d of 9 statements, and the action: %t", len(r.blocks), len(sequences), hasAction)
	}
}

// backlog returns a chain's first blocks.
func (r *rig) backlog(chain, count, positions int) (blocks []protocol.RollupBlock) {
	for parent := protocol.GenesisHeader(r.genesis, chain); len(blocks) < count; {
		b := blockAfter(r.genesis, parent, positions, 1)
		blocks, parent = append(blocks, b), b.Header
	}
	return blocks
}

func TestABacklogKeepsNoOtherChainOutOfTheOpenBlock(t *testing.T) {
	for _, c := range []struct{ blocks, positions int }{{record.MaxRollups, 0}, {32, record.MaxHashes / 32}} {
		r := newRig()
		r.advance(100*time.Millisecond, nil)
		r.post("ferrow", r.backlog(0, c.blocks, c.positions)...)
		r.advance(700*time.Millisecond, nil)
		for chain := 1; chain < len(r.genesis.Chains); chain++ {
			r.post(r.genesis.Chains[chain].Name, r.backlog(chain, 1, 1)...)
		}
		r.advance(300*time.Millisecond, nil)
		for chain, end := range r.machine.atBlockEnd.Chains {
			if end.Number == 0 {
				t.Errorf("beside %d blocks of ferrow, chain %d has none in block %d", c.blocks, chain, r.height)
			}
		}
		if _, headers := r.recorded(t); c.positions == 0 && len(headers) != record.MaxRollups {
			t.Errorf("the block has %d rollup blocks, though more were waiting", len(headers))
		}
	}
}

func TestALeaderThatIsCutOffFromTheOtherRolesWorksThroughAFollower(t *testing.T) {
	leader, follower := newRig(), newRig()
	follower.leading = false
	var statuses int
	// exchange delivers the follower's messages, and plays the chain and the sequencer.
	exchange := func() {
		for ; len(follower.sent) > 0; follower.sent = follower.sent[1:] {
			switch message := follower.sent[0].(type) {
			case *protocol.Relay:
				leader.Receive(leader.now, "settlement-2", message)
			case *protocol.WantStatements:
				follower.Receive(leader.now, "sequencer-1", statementsFrom(leader.genesis, message.From, 10))
			case *protocol.RelayedSettlementStatus:
				statuses++
				if message.Status.AskedMs != 7 {
					t.Fatal("the status does not repeat the time of its question")
				}
			}
		}
	}
	follower.post("ferrow", leader.backlog(0, 2, 1)...)
	for range 20 {
		follower.Receive(leader.now, "sequencer-1", &protocol.WantSettlementStatus{ViaFollowers: true, SentMs: 7})
		leader.advance(100*time.Millisecond, func(message any) {
			if relay, ok := message.(*protocol.Relay); ok {
				follower.Receive(leader.now, "settlement-3", relay)
			}
		})
		exchange()
	}
	if sequences, headers := leader.recorded(t); len(sequences) != 9 || len(headers) != 2 || statuses == 0 {
		t.Fatalf("%d statements, %d blocks and %d statuses got through", len(sequences), len(headers), statuses)
	}
}

func TestWithdrawalsAreHeldUntilTheEarlierPromisesAreRecorded(t *testing.T) {
	r := newRig()
	lookback := rules.LookbackBlocks(r.genesis)
	wantHeld := func(when string, want bool, sequencer func(*protocol.WantStatements) *protocol.Statements) {
		t.Helper()
		r.advance(2*time.Second, func(message any) {
			if asked, ok := message.(*protocol.WantStatements); ok && asked.WithEnd && sequencer != nil {
				r.Receive(r.now, "sequencer-1", sequencer(asked))
			}
		})
		if held := r.blocks[len(r.blocks)-1].Body.HoldsWithdrawals(); held != want {
			t.Fatalf("%s, withdrawals are held: %t", when, held)
		}
	}
	answer := func(height uint64, sent, last promise.Sequence) func(*protocol.WantStatements) *protocol.Statements {
		return func(asked *protocol.WantStatements) *protocol.Statements {
			statements := statementsFrom(r.genesis, asked.From, sent+1)
			statements.End = &protocol.PromiseLogEnd{Last: last, Height: height}
			return statements
		}
	}
	r.advance(time.Duration(lookback)*time.Second, nil)
	wantHeld("with none announced", false, nil)
	r.status.Withdrawing = true
	wantHeld("with the sequencers down", true, nil)
	wantHeld("with a sequencer that has not seen the announcement", true, answer(1, 3, 3))
	wantHeld("with a statement missing", true, answer(lookback, 4, 5))
	wantHeld("with those statements, and newer ones to come", false, answer(lookback, 5, 9))
}

func TestTheEndIsFoundOnlyOnceTheLogsOfAMajorityAreApplied(t *testing.T) {
	r := newRig()
	r.advance(100*time.Millisecond, nil) // Entry 1 ends block 1.
	var found []uint64
	r.FindEnd(r.now, 7, func(height uint64) { found = append(found, height) })
	r.advance(100*time.Millisecond, nil)
	r.Receive(r.now, "settlement-2", &protocol.LogEnd{ID: 6, Index: 1}) // the answer to an earlier search
	r.Receive(r.now, "settlement-3", &protocol.LogEnd{ID: 7, Index: 2})
	r.advance(100*time.Millisecond, nil)
	if len(found) > 0 {
		t.Fatalf("the end is block %d, though another member has a further entry", found[0])
	}
	r.advance(time.Second, nil)
	if !slices.Equal(found, []uint64{2}) {
		t.Fatalf("the ends that were found are %v, want block 2", found)
	}
}

func TestAStatusIsProvenOnlyOnceItReachesTheEndThatAMajorityConfirms(t *testing.T) {
	r := newRig()
	r.advance(100*time.Millisecond, nil) // Entry 1 ends block 1.
	var search uint64
	ask := func(sentMs uint64) (provenMs uint64) {
		r.Receive(r.now, "quay", &protocol.WantSettlementStatus{SentMs: sentMs, WithProof: true})
		r.advance(100*time.Millisecond, func(message any) {
			switch message := message.(type) {
			case *protocol.WantLogEnd:
				search = message.ID
			case *protocol.SettlementStatus:
				provenMs = message.ProvenMs
			}
		})
		return provenMs
	}
	if ask(1) != 0 || ask(2) != 0 {
		t.Fatal("a leader that no other member answers has proven its status")
	}
	r.writerStalled = true
	r.Receive(r.now, "settlement-2", &protocol.LogEnd{ID: search, Index: 2})
	r.advance(time.Second, nil) // Entry 2 ends block 2.
	if ask(3) != 0 {
		t.Fatal("a status that lacks block 2 is proven")
	}
	r.status.Height = 2
	if proven := ask(4); proven != 1 {
		t.Fatalf("the status is proven for question %d, want the first", proven)
	}
}

func TestBlockTimesComeBackAfterALeadersClockWasFarAhead(t *testing.T) {
	r := newRig()
	nowMs := r.machine.TimeMs + 1000
	r.machine.endBlock(nowMs + uint64((8 * 24 * time.Hour).Milliseconds()))
	r.machine.endBlock(nowMs)
	r.machine.endBlock(nowMs - 500)
	if r.machine.TimeMs != nowMs+1 {
		t.Fatalf("the time is %d, want %d", r.machine.TimeMs, nowMs+1)
	}
}

func TestALeaderEndsNoBlockThatItsRecordHasAndAnOldResumptionStillReplays(t *testing.T) {
	r := newRig()
	final := blockAfter(r.genesis, protocol.GenesisHeader(r.genesis, 0), 1, 1)
	next := blockAfter(r.genesis, final.Header, 1, 2)
	r.status.Height, r.status.Recorded = 27, 40
	r.status.Chains[0] = protocol.ChainFinality{Final: 1, FinalHash: final.Header.Hash(r.genesis)}
	if r.advance(3*time.Second, nil); len(r.entries) > 0 || r.Ready() {
		t.Fatalf("behind its record, the leader has made %d entries, or is ready", len(r.entries))
	}
	end := &resumption{Height: 27, Next: 41, Chains: slices.Clone(r.machine.Chains)}
	end.Chains[0] = chainEnd{Number: 1, Hash: final.Header.Hash(r.genesis)}
	r.pending = append(r.pending, record.Encode(&entry{Version: 3, Resume: end}))
	r.advance(100*time.Millisecond, nil)
	r.post("ferrow", final, next)
	r.Receive(r.now, "sequencer-1", statementsFrom(r.genesis, 39, 43))
	r.advance(1500*time.Millisecond, nil)
	sequences, headers := r.recorded(t)
	if !slices.Equal(sequences, []promise.Sequence{41, 42}) || !slices.Equal(headers, []protocol.Header{next.Header}) {
		t.Fatalf("it goes on with the statements %v and the blocks %v", sequences, headers)
	}
	if r.blocks[0].Number != 28 || !r.Ready() {
		t.Errorf("it goes on with block %d, and is ready: %t", r.blocks[0].Number, r.Ready())
	}
}
