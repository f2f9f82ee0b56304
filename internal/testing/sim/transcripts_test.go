package sim

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
	"github.com/holiman/uint256"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog"
	"github.com/keelhaul/keelhaul/internal/sequencer/admission"
	"github.com/keelhaul/keelhaul/promise"
)

// TestTranscripts plays the failure stories in testdata. Each command there is followed by "----" and its expected
// output. The commands are listed in (*transcript).run. After an intended change, rewrite the outputs with this
// command, and read the diff:
//
//	go test ./internal/testing/sim -run TestTranscripts -rewrite
//
// A seed draws the delays of messages and disks. Each transcript must give the same output with several seeds, which
// keeps incidental timing out of it.
func TestTranscripts(t *testing.T) {
	const seeds = 10
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		for seed := range uint64(seeds) {
			t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
				datadriven.RunTest(t, path, newTranscriptWithLongGrace(seed).run)
			})
		}
	})
}

// TestTranscriptsCatchPlantedBugs shows that each transcript can fail. It plants a bug in every sequencer, and requires
// the output of one command to change. That command is never "check", so the transcript must show the bug by itself.
func TestTranscriptsCatchPlantedBugs(t *testing.T) {
	for _, bug := range []struct {
		file, command string
		plant         func(*sequencerNode)
	}{
		{"leader_dies.txt", "request", plantForgetfulFollowers},
		{"chain_lags.txt", "verdict", plantUnannouncedLegs},
		{"disks_stall.txt", "sealed", plantEntryEdit(keepOldWindows)},
		{"leader_deposed.txt", "signed-by", plantAssumedMajority},
		{"disk_wiped.txt", "status", func(s *sequencerNode) { s.plantBug = plantFalseTrust }},
	} {
		t.Run(bug.file, func(t *testing.T) {
			tr := newTranscriptWithLongGrace(0)
			for _, s := range tr.sequencers {
				bug.plant(s)
			}
			caught := false
			datadriven.RunTest(t, "testdata/"+bug.file, func(t *testing.T, d *datadriven.TestData) string {
				if caught {
					return d.Expected
				}
				if output := tr.run(t, d); d.Cmd == bug.command && output != d.Expected {
					t.Logf("%s: the bug changes the output to:\n%s", d.Pos, output)
					caught = true
				}
				return d.Expected
			})
			if !caught {
				t.Errorf("the bug changed the output of no %q command", bug.command)
			}
		})
	}
}

// plantUnannouncedLegs makes Pings close a block without a word of its legs, which they overtake.
func plantUnannouncedLegs(s *sequencerNode) {
	s.legsDelay = 2000
	observe := s.filterMessage
	s.filterMessage = func(message any) any {
		if ping, isPing := message.(*protocol.Ping); isPing {
			ping.CommitCursor = protocol.Cursor{}
		}
		return observe(message)
	}
}

// plantAssumedMajority makes a leader assume both that its followers have its entries, and that they give it permits.
func plantAssumedMajority(s *sequencerNode) {
	s.plantBug = plantAssumedAcks
	observe := s.filterMessage
	s.filterMessage = func(message any) any {
		if m, asks := message.(*protocol.WantPermit); asks {
			for _, voter := range s.sequencers {
				permit := &protocol.Permit{Term: m.Term, Index: m.Index, Earlier: m.Index, Incarnation: voter.log.Trust().Incarnation}
				s.after(1, func() { s.core.Receive(s.clock(), voter.Name, permit) })
			}
		}
		return observe(message)
	}
}

// plantForgetfulFollowers plants followersDropRequests. It also drops the leader's Decided messages, by which a
// follower would notice that its book is wrong, and stop.
func plantForgetfulFollowers(s *sequencerNode) {
	plantEntryEdit(followersDropRequests)(s)
	observe := s.filterMessage
	s.filterMessage = func(message any) any {
		if _, decided := message.(*protocol.Decided); decided {
			return nil
		}
		return observe(message)
	}
}

// followersDropRequests returns an edit that removes the requests from each entry that a follower applies.
func followersDropRequests(r *replica) func(raftlog.EntryID, *admission.Entry) {
	return func(_ raftlog.EntryID, entry *admission.Entry) {
		if !r.log.Leading() {
			entry.Frames = nil
		}
	}
}

// An assumedAcksHost makes a leader believe that a follower which it cannot reach has stored the entries sent to it.
type assumedAcksHost struct{ *replica }

func plantAssumedAcks(r *replica) { r.host = assumedAcksHost{r} }

func (h assumedAcksHost) Send(to string, message any) {
	h.replica.Send(to, message)
	sent := message.(*protocol.Raft)
	if h.links[h.byName[to].index].cuts == 0 || len(sent.Entries) == 0 {
		return
	}
	m := new(pb.Message)
	must(m, proto.Unmarshal(sent.Message, m))
	last := m.GetIndex() + uint64(len(sent.Entries))
	ack := &pb.Message{Type: pb.MsgAppResp.Enum(), From: m.To, To: m.From, Term: m.Term, Index: &last}
	h.schedule(1, event{node: h.node, from: h.byName[to], message: &protocol.Raft{
		Incarnation:   sent.ToIncarnation,
		ToIncarnation: sent.Incarnation,
		HoldersDigest: sent.HoldersDigest,
		Term:          sent.Term,
		DurableIndex:  last,
		DurableTerm:   sent.Term,
		Message:       must(proto.Marshal(ack)),
	}})
}

// A transcript is a world that commands drive, with no random requests or faults.
type transcript struct {
	*world
	users    map[string]*transcriptUser
	signedBy map[string]map[promise.Sequence]bool // signedBy has the promises that each sequencer has sent signed.
}

// A transcriptUser makes one request, and may repeat it.
type transcriptUser struct {
	*request
	earlierReceipt  *promise.Receipt // earlierReceipt is the receipt that the user had before the latest call, or nil.
	earlierRefusals int              // earlierRefusals is the number of refusals before the latest call.
}

// answered reports whether the user has had a new receipt or a refusal since the request was last sent.
func (u *transcriptUser) answered() bool {
	return u.receipt != u.earlierReceipt || u.refusals > u.earlierRefusals
}

// newTranscriptWithLongGrace returns a network in which, as by default, an outage of 3 s takes under half the grace period.
func newTranscriptWithLongGrace(seed uint64) *transcript {
	g := smallGenesis()
	g.GraceBlocks *= 2
	return newTranscriptFrom(g, seed)
}

// newTranscript returns a network with three sequencers, three settlement members, and the chains Ferrow and Quay.
func newTranscript(seed uint64) *transcript { return newTranscriptFrom(smallGenesis(), seed) }

func newTranscriptFrom(g *genesis.Genesis, seed uint64) *transcript {
	g.SlotMs = 500
	g.Chains = g.Chains[:2]
	g.Chains[1].Name = "quay"
	w := newEmptyWorld(seed)
	w.scenario = storm // The judge allows any fault in a storm.
	w.populate(newNetwork(g, 3, 3), nil)
	tr := &transcript{world: w, users: map[string]*transcriptUser{}, signedBy: map[string]map[promise.Sequence]bool{}}
	for _, s := range w.sequencers {
		signed := map[promise.Sequence]bool{}
		tr.signedBy[s.Name] = signed
		s.filterMessage = func(message any) any {
			if answer, ok := message.(*protocol.Answer); ok {
				for _, o := range answer.Outcomes {
					if len(o.Statement) > 0 {
						signed[o.Sequence()] = true
					}
				}
			}
			return message
		}
	}
	return tr
}

// run carries out one command, and returns its output. Virtual time passes only in commands that wait for something.
func (tr *transcript) run(t *testing.T, d *datadriven.TestData) (output string) {
	defer func() {
		switch cause := recover(); cause {
		case nil:
		case errGaveUp:
			output = tr.describeViolations()
		default:
			panic(cause)
		}
		output = strings.TrimSuffix(output, "\n") + "\n"
	}()
	var subject string
	if len(d.CmdArgs) > 0 {
		subject = d.CmdArgs[0].Key
	}
	switch d.Cmd {
	case "start": // start: start all nodes, and make sequencer-1 the leader.
		tr.start()
	case "wait": // wait DURATION: let virtual time pass.
		tr.runFor(millisOf(must(time.ParseDuration(subject))))

	case "send": // send USER [chains=(CHAIN,...)] [via=GATEWAY]: send the user's request, or repeat it.
		tr.send(d, subject)
	case "answer": // answer USER: wait for the answer to the user's latest call.
		return tr.answer(tr.users[subject])
	case "request": // request USER ...: send, then answer.
		tr.send(d, subject)
		return tr.answer(tr.users[subject])
	case "claim": // claim USER: hand the user's receipt to settlement, and wait until the claim is in the record.
		tr.claimAndWait(tr.users[subject])

	case "kill": // kill NODE: end the node's process.
		tr.byName[subject].kill(true)
	case "wipe": // wipe NODE: empty the disk of a dead node.
		tr.byName[subject].harmed = true
		tr.byName[subject].diskCopies[0]()
	case "restart": // restart NODE: start a dead node.
		tr.byName[subject].revive()
	case "disconnect": // disconnect SEQUENCER: drop all messages between the sequencer and the other sequencers.
		for _, peer := range tr.sequencers {
			tr.byName[subject].links[peer.index].cuts++
			peer.links[tr.byName[subject].index].cuts++
		}
	case "lag": // lag NODE by=DURATION: delay all messages to the node.
		var by string
		d.ScanArgs(t, "by", &by)
		for _, peer := range tr.nodes {
			peer.links[tr.byName[subject].index].lag = millisOf(must(time.ParseDuration(by)))
		}
	case "stall-disks": // stall-disks: keep all sequencers' disks from finishing any work.
		for _, s := range tr.sequencers {
			s.stalls++
		}
	case "heal": // heal: end every disconnection, lag and stall.
		tr.heal()

	case "status": // status: show which sequencers run and are ready, and whether one of them leads.
		return tr.status()
	case "disks": // disks USER: show which sequencers have the user's request in the Raft log on their disks.
		return tr.disks(tr.users[subject])
	case "signed-by": // signed-by SEQUENCER: show the promises that the sequencer has signed and sent.
		return fmt.Sprint("promises: ", slices.Sorted(maps.Keys(tr.signedBy[subject])))
	case "sealed": // sealed USER: show whether the blocks that the user was promised are past their seal.
		return tr.sealed(tr.users[subject])
	case "verdict": // verdict USER: wait for each oracle's verdict on the user's promise.
		return tr.verdict(tr.users[subject])
	case "paid": // paid USER: show what each oracle's ledger has paid the user.
		return tr.paid(tr.users[subject])
	case "check": // check: wait until the network is at rest, and show the rules of judge.go that were violated.
		tr.await(tr.unhealthy)
		tr.await(tr.unsettled)
		tr.judge.checkAtRest()
		return tr.describeViolations()
	default:
		d.Fatalf(t, "unknown command %q", d.Cmd)
	}
	return "ok"
}

// start starts the nodes, makes the first sequencer the leader, and runs for 3 s of simulated time.
func (tr *transcript) start() {
	tr.startNodes()
	first := tr.sequencers[0].replica
	tr.await(func() string {
		leader := tr.leader(config.Sequencer)
		if leader == first {
			return ""
		}
		if leader != nil {
			leader.after(1, func() { _ = leader.log.HandOver(first.Name, 0) }) // After a refusal, await asks again.
		}
		return first.Name + " does not lead"
	})
	// The leader admits nothing until it has received the status of settlement and of the chains.
	tr.runFor(3000)
}

// send sends the named user's request, which is composed on first use and sent unchanged after that. The argument via
// names the gateway, by default the first. The argument chains names the chain of each leg. The client waits for the
// delivery of its legs, unless the argument at-commit is given.
func (tr *transcript) send(d *datadriven.TestData, name string) {
	gateway := tr.gateways[0]
	var legs []txKey
	for _, arg := range d.CmdArgs[1:] {
		switch arg.Key {
		case "at-commit":
		case "via":
			gateway = tr.byName[arg.Vals[0]].program.(*gatewayNode)
		case "chains":
			for _, chain := range arg.Vals {
				legs = append(legs, txKey{chain: tr.Genesis.ChainByName(chain), user: len(tr.users)})
			}
		default:
			panic("unknown argument " + arg.Key)
		}
	}
	u := tr.users[name]
	if u == nil {
		u = &transcriptUser{request: tr.clients.compose(legs)}
		u.MaxBlocksAhead = 3 // compose draws this limit at random.
		u.AwaitsDelivery = !d.HasArg("at-commit")
		tr.users[name] = u
	}
	u.earlierReceipt = u.receipt
	u.earlierRefusals = u.refusals
	tr.clients.send(gateway, u.request, protocol.KindPromise)
}

// answer leaves out block numbers and epochs, which depend on timing. It does compare them with an earlier receipt's.
func (tr *transcript) answer(u *transcriptUser) string {
	for start := tr.now; !u.answered(); tr.step() {
		if tr.now-start > recoveryTimeout {
			return "no answer"
		}
	}
	if u.receipt == u.earlierReceipt {
		return "refused: " + u.refused.String()
	}
	p := &u.receipt.Promise
	var out strings.Builder
	fmt.Fprintf(&out, "promise %d, with a penalty of %s\n", p.Sequence, ether(&p.Penalty))
	for _, leg := range p.Legs {
		fmt.Fprintf(&out, "  a leg on %s\n", tr.chainName(leg))
	}
	if earlier := u.earlierReceipt; earlier != nil {
		same := earlier.Promise.Hash() == p.Hash() && earlier.Batch == u.receipt.Batch
		fmt.Fprintf(&out, "same blocks, positions and batch as before: %t\n", same)
	}
	return out.String()
}

// claimAndWait claims the user's receipt, and runs until every oracle has applied a new settlement block that contains
// an action.
func (tr *transcript) claimAndWait(u *transcriptUser) {
	height := len(tr.judge.record)
	tr.claim(u.receipt)
	tr.await(func() string {
		for _, b := range tr.judge.record[height:] {
			behind := func(o *oracleNode) bool { return o.state.Height < b.Number }
			if len(b.Actions) > 0 && !slices.ContainsFunc(tr.oracles, behind) {
				return ""
			}
		}
		return "the claim is not in every oracle's record"
	})
}

// heal ends all disk stalls, and all cuts and lags of links.
func (tr *transcript) heal() {
	for _, n := range tr.nodes {
		n.stalls = 0
		for i := range n.links {
			n.links[i].cuts = 0
			n.links[i].lag = 0
		}
	}
}

// status does not name the leader, because the winner of an election depends on timing.
func (tr *transcript) status() string {
	var out strings.Builder
	for _, s := range tr.sequencers {
		switch {
		case !s.running():
			fmt.Fprintln(&out, s.Name, "is down")
		case s.ready():
			fmt.Fprintln(&out, s.Name, "is ready")
		default:
			fmt.Fprintln(&out, s.Name, "is not ready")
		}
	}
	if tr.leader(config.Sequencer) == nil {
		return out.String() + "there is no leader"
	}
	return out.String() + "there is a leader"
}

// disks names the sequencers whose disks hold the user's request.
func (tr *transcript) disks(u *transcriptUser) string {
	hasRequest := func(e *pb.Entry) bool { return bytes.Contains(e.Data, u.Txs[0].Hash[:]) }
	var holders []string
	for _, s := range tr.sequencers {
		if slices.ContainsFunc(s.disk.entries, hasRequest) {
			holders = append(holders, s.Name)
		}
	}
	return fmt.Sprint("on the disks of: ", holders)
}

// sealed describes, for each leg of the user's promise, whether the promised block's seal time has passed.
func (tr *transcript) sealed(u *transcriptUser) string {
	var out strings.Builder
	for _, leg := range u.receipt.Promise.Legs {
		seal := tr.Genesis.SealMs(tr.Genesis.ChainByID(leg.ChainID), leg.BlockNumber)
		sealed := seal <= genesisTime.UnixMilli()+int64(tr.now)
		fmt.Fprintf(&out, "the promised block of %s has sealed: %t\n", tr.chainName(leg), sealed)
	}
	return out.String()
}

// verdict runs until every oracle has judged the user's promise, and describes the verdicts.
func (tr *transcript) verdict(u *transcriptUser) string {
	p := &u.receipt.Promise
	var out strings.Builder
	for _, o := range tr.oracles {
		var missed uint16
		tr.await(func() string {
			v := must(o.state.Verdict(p.Sequence, p.Hash(), o))
			if v == nil || v.JudgedAt == 0 {
				return o.Name + " has no verdict"
			}
			missed = v.Missed
			return ""
		})
		if missed == 0 {
			fmt.Fprintf(&out, "%s: honored\n", o.Name)
			continue
		}
		var chains []string
		for i, leg := range p.Legs {
			if missed&(1<<i) != 0 {
				chains = append(chains, tr.chainName(leg))
			}
		}
		fmt.Fprintf(&out, "%s: broken, missed on %s\n", o.Name, strings.Join(chains, " and "))
	}
	return out.String()
}

// paid describes the balance of the promise's beneficiary at each oracle.
func (tr *transcript) paid(u *transcriptUser) string {
	var out strings.Builder
	for _, o := range tr.oracles {
		balance := o.state.Ledger.Balance(u.receipt.Promise.Beneficiary)
		fmt.Fprintf(&out, "%s: %s\n", o.Name, ether(&balance))
	}
	return out.String()
}

// describeViolations lists the rules that have been violated so far.
func (tr *transcript) describeViolations() string {
	if len(tr.violations) == 0 {
		return "every rule held"
	}
	var out strings.Builder
	for _, v := range tr.violations {
		fmt.Fprintf(&out, "violated %q: %s\n", v.Rule, v.Detail)
	}
	return out.String()
}

func (tr *transcript) chainName(leg promise.Leg) string {
	return tr.Genesis.Chains[tr.Genesis.ChainByID(leg.ChainID)].Name
}

func ether(wei *uint256.Int) string { return fmt.Sprintf("%g ether", wei.Float64()/1e18) }
