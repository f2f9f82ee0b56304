package greed

import (
	"math/rand/v2"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/accounts"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/checkpoint"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/rules/rulestest"
	"github.com/keelhaul/keelhaul/internal/sequencer/admission"
	"github.com/keelhaul/keelhaul/promise"
)

// With blocks this long, a retired key lapses within a story.
const blockMs = 10_000

// skippedNumbers is how many sequence numbers an override skips.
const skippedNumbers = 1000

// A chain seals the legs that it has been given, one block in each slot.
type chain struct {
	genesis.Chain
	hasSurety bool
	pledged   uint64 // the sum of the deposits to its surety
	// legs has the hashes of each block's transactions, and finalAt the settlement block that has it.
	legs    map[promise.BlockNumber][]common.Hash
	finalAt map[promise.BlockNumber]uint64
	// haltedUntil is the settlement block before which it posts nothing.
	haltedUntil  uint64
	lastPromised promise.BlockNumber
}

// A network plays the leader, the chains and settlement's members around a real book and the real rules.
type network struct {
	*rulestest.Game
	t      *testing.T
	random *rand.Rand
	chains []*chain
	book   *admission.Book
	at     checkpoint.EntryID

	// unstated are the promises that settlement has yet to get.
	unstated []*ticket
	// cutUntil is the settlement block before which the sequencers and settlement do not hear each other.
	cutUntil uint64
	// troubled has the settlement blocks of which an outage may excuse the statements.
	troubled map[uint64]bool
	// skips has the first number that each override has skipped, by the block that shows it.
	skips   map[uint64]promise.Sequence
	actions []*record.Action
}

func newNetwork(t *testing.T, random *rand.Rand, release genesis.Release) *network {
	g := rulestest.SmallGenesis()
	g.Release, g.SlotMs, g.SettlementBlockMs, g.GraceBlocks = release, blockMs, blockMs, 8
	g.Escrow, g.Bond = uint256.NewInt(1e15), uint256.NewInt(1e14)
	g.MaxPenalty, g.LargePenalty = uint256.NewInt(1e8), uint256.NewInt(anyOf[uint64](random, 4e5, 1e7))
	g.Chains = nil
	n := &network{t: t, random: random, troubled: map[uint64]bool{}, skips: map[uint64]promise.Sequence{}}
	for i, name := range []string{"plain", "guaranteed", "joined", "other"} {
		c := &chain{legs: map[promise.BlockNumber][]common.Hash{}, finalAt: map[promise.BlockNumber]uint64{}}
		c.Chain = genesis.Chain{
			Name: name, ChainID: uint64(i + 1), GasLimit: 1e7, BaseFee: anyOf[uint64](random, 1, 3), SlotMs: blockMs * anyOf[int64](random, 1, 1, 4),
		}
		if name == "joined" || (name == "other" && n.happens(2)) {
			c.BroughtRoot = common.Hash{1}
		}
		c.hasSurety = name == "guaranteed" || c.HasBroughtState()
		n.chains, g.Chains = append(n.chains, c), append(g.Chains, c.Chain)
	}
	n.Game = rulestest.NewGame(t, g, t.TempDir())
	n.book, n.at.Term = admission.New(g), 1
	for _, c := range n.chains {
		n.pledge(c)
		n.endBlock()
	}
	return n
}

func anyOf[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

// happens is true once in that many times.
func (n *network) happens(times int) bool { return n.random.IntN(times) == 0 }

func (n *network) chainOf(leg promise.Leg) *chain { return n.chains[leg.ChainID-1] }

// pledge adds to a chain's surety, if it has one. A block can take one operator transaction.
func (n *network) pledge(c *chain) {
	if amount := anyOf[uint64](n.random, 5e6, 1e7, 5e7); c.hasSurety {
		n.actions = append(n.actions, n.DepositOf(record.DepositSurety, amount, nil, &record.ChainTerms{Name: c.Name}))
		c.pledged += amount
	}
}

func (n *network) isCut() bool { return n.Height < n.cutUntil }

// decide has the book decide an entry, with the block windows of the moment.
func (n *network) decide(e *admission.Entry) (decisions []admission.Decision) {
	e.Rules = admission.RulesOf(n.Release())
	for _, c := range n.chains {
		slot := uint64(c.SlotMs / blockMs)
		first := n.Height/slot + 1
		e.Windows = append(e.Windows, admission.BlockWindow{First: promise.BlockNumber(first), SealHeight: first * slot, Healthy: true})
	}
	n.at.Index++
	n.book.Apply(n.at, e, func(d *admission.Decisions) { decisions = append(decisions, d.List...) })
	return decisions
}

// ask returns the promise that a request gets, or nil, and gives its legs to their chains.
func (n *network) ask(r *protocol.Request) *promise.Promise {
	frame := protocol.AppendRequest(nil, r)
	if n.Release() < genesis.Release7 {
		frame = protocol.WithoutMisjudgedTerms(n.Config, frame)
	}
	d := n.decide(&admission.Entry{Frames: [][]byte{frame}})[0]
	if d.Batch == nil {
		n.t.Logf("a request gets %s", d.Refusal.String())
		return nil
	}
	p := new(promise.Promise)
	d.Batch.Promise(int(d.Sequence()-d.Batch.First), p)
	for _, leg := range p.Legs {
		c := n.chainOf(leg)
		c.legs[leg.BlockNumber], c.lastPromised = append(c.legs[leg.BlockNumber], leg.TxHash), leg.BlockNumber
	}
	return p
}

// send gives settlement an action. Under release 7 the rules must hold by themselves, so no member checks it.
func (n *network) send(a *record.Action) {
	a = n.WithExcerpts(a)
	if done, err := n.Check(a, n.Store); n.Release() >= genesis.Release7 || (!done && err == nil) {
		n.actions = append(n.actions, a)
	}
}

// override loses the statements that settlement lacks, and some of their legs.
func (n *network) override() {
	for _, lost := range n.unstated {
		for _, leg := range lost.Legs {
			if c := n.chainOf(leg); c.finalAt[leg.BlockNumber] == 0 && n.happens(2) {
				c.legs[leg.BlockNumber][leg.Position] = common.Hash{}
			}
		}
	}
	n.skips[n.Height+1] = n.Body.First
	n.Body.First += skippedNumbers
	o := &admission.Override{NextSequence: n.Body.First}
	for _, c := range n.chains {
		o.Closed = append(o.Closed, c.lastPromised)
	}
	n.unstated, n.book, n.at = nil, admission.New(n.Config), checkpoint.EntryID{Term: n.at.Term + 1}
	n.decide(&admission.Entry{Override: o})
}

// endBlock makes the next settlement block, and tells the book of it.
func (n *network) endBlock() {
	height := n.Height + 1
	for i, c := range n.chains {
		for next := n.Headers[i].Number + 1; height >= c.haltedUntil && uint64(next)*uint64(c.SlotMs/blockMs) <= height; next++ {
			n.Seal(i)
			n.EditLastRollup(i, func(r *record.Rollup) {
				r.Hashes, r.Header.TxRoot = record.Flatten(c.legs[next]), protocol.TxRoot(c.legs[next])
			})
			c.finalAt[next] = height
		}
	}
	if n.SequencersAreAway = n.isCut(); n.SequencersAreAway {
		for block := height - 2; block <= height+1; block++ { // The sequencers were last known to have seen the first of these.
			n.troubled[block] = true
		}
	} else {
		for _, t := range n.unstated {
			n.AddStatement(&t.Promise)
			t.statedAt = height
		}
		n.unstated = nil
	}
	n.EndBlock(n.actions...)
	if n.actions = nil; !n.SequencersAreAway {
		n.tellBook()
	}
}

func (n *network) tellBook() {
	n.decide(&admission.Entry{ElapsedMs: blockMs, Settlement: n.book.StatusForLog(n.SettlementStatus())})
	for n.book.Busy() {
		n.decide(new(admission.Entry))
	}
	for i := range n.chains {
		if want, isWanted := n.book.AccountsWanted(i); isWanted { // Each request has new senders, so the book needs no account.
			none, _ := accounts.New(n.Config.Funding()).Chunk(0, 1)
			chunk := &admission.AccountsChunk{Chain: uint8(i), First: true, Last: true, Accounts: none, Block: want.Block}
			n.decide(&admission.Entry{AccountsChunk: chunk})
		}
	}
}

// meetFault brings some fault, or none.
func (n *network) meetFault() {
	c := anyOf(n.random, n.chains...)
	switch n.random.IntN(25) {
	case 0, 1:
		c.haltedUntil = max(c.haltedUntil, n.Height+n.random.Uint64N(16))
	case 2, 3, 4:
		if legs := c.legs[c.lastPromised]; len(legs) > 0 && c.finalAt[c.lastPromised] == 0 {
			legs[n.random.IntN(len(legs))] = common.Hash{}
		}
	case 5, 6:
		n.cutUntil = max(n.cutUntil, n.Height+1+n.random.Uint64N(6))
	case 7, 8, 9, 10, 11, 12:
		n.pledge(c)
	}
	if n.isCut() && n.happens(8) {
		n.cutUntil = 0
		n.override()
	}
}
