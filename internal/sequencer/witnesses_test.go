package sequencer

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/sequencer/timing"
	"github.com/keelhaul/keelhaul/internal/sequencer/witnesses"
	"github.com/keelhaul/keelhaul/internal/testing/knownbug"
)

func (c *cluster) serves() bool {
	return slices.ContainsFunc(c.replicas, func(r *replica) bool { return r.Serving() })
}

// Every sequencer goes back by one promise, with its anchor, and the only chain that has its leg is silent.
func TestRolledBackSequencersPassOverNoSilentChain(t *testing.T) {
	for _, gateway := range []string{"runs", "has missed the heartbeats", "is silent", "has restarted"} {
		c := newCluster(t)
		c.propose()
		c.run(200 * time.Millisecond)
		anchor := c.leader().witnesses.Anchor()
		var backups []replica
		for _, r := range c.replicas {
			backups = append(backups, replica{hardState: r.hardState, log: slices.Clone(r.log)})
		}
		c.loses = func(e envelope) bool { return e.to == "gateway" && gateway == "has missed the heartbeats" }
		c.propose()
		if c.run(100 * time.Millisecond); len(c.promisedBlocks()) != 2 {
			t.Fatal("the second receipt has not left")
		}
		for i, r := range c.replicas {
			r.hardState, r.log = backups[i].hardState, backups[i].log
			c.start(r)
			r.witnesses.ResumeAnchor(anchor)
		}
		if c.inFlight = nil; gateway == "has restarted" {
			c.restartGateway()
		}
		c.loses = func(e envelope) bool { return e.to == "ferrow" || (e.to == "gateway" && gateway == "is silent") }
		if c.run(4 * time.Second); c.serves() {
			t.Errorf("the gateway %s, and the second promise's number would be given again", gateway)
		}
	}
}

// Guarantees: G26.
func TestBadChainsKeepRestartedSequencersDownOnlyWithoutTheGatewaysOrAWaiver(t *testing.T) {
	for _, test := range []struct {
		silent, lying   []string
		anchors         int
		restartsGateway bool
	}{
		{silent: []string{"quay", "tallis"}, anchors: 3},
		{lying: []string{"quay"}, anchors: 3},
		{lying: []string{"quay"}, silent: []string{"tallis"}, anchors: 3},
		{lying: []string{"quay", "tallis"}, anchors: 3},
		{lying: []string{"quay"}, anchors: 2},
		{silent: []string{"quay"}, anchors: 2},
		{silent: []string{"quay"}, anchors: 3, restartsGateway: true},
		{lying: []string{"quay"}, anchors: 3, restartsGateway: true},
	} {
		c := newCluster(t)
		c.propose()
		c.run(100 * time.Millisecond)
		last := c.leader().witnesses.Anchor()
		for i, r := range c.replicas {
			c.start(r)
			if i < test.anchors {
				r.witnesses.ResumeAnchor(last)
			}
		}
		if c.inFlight = nil; test.restartsGateway {
			c.restartGateway()
		}
		c.loses = func(e envelope) bool {
			if answer, isAnswer := e.message.(*protocol.HighestSequence); isAnswer && slices.Contains(test.lying, e.from) {
				answer.Sequence = last.Sequence + 1
				answer.Basis = protocol.Basis{Term: last.Basis.Term, Index: last.Basis.Index + 1000}
			}
			return slices.Contains(test.silent, e.to)
		}
		c.run(timing.SilentChainWait + 700*time.Millisecond)
		if test.restartsGateway {
			if c.run(2 * time.Second); c.serves() {
				t.Fatalf("%+v: a replica serves, although a chain may know a signed promise", test)
			}
			for _, r := range c.replicas {
				r.witnesses.Waive("quay")
			}
			c.run(timing.SilentChainWait + 700*time.Millisecond)
		}
		if !c.serves() {
			t.Fatalf("%+v: no replica serves", test)
		}
		c.frames = 0
		c.proposeOn(1, 0)
		c.run(100 * time.Millisecond)
		if next := c.leader().book.NextSequence(); next != last.Sequence+2 {
			t.Errorf("%+v: a healthy chain got no promise", test)
		}
	}
}

func TestALyingChainKeepsNoSequencerDownAfterAPowerCut(t *testing.T) {
	knownbug.Expect(t, 1588, func() error {
		c := newCluster(t)
		end := protocol.Basis(c.leader().Replica.Position().Last)
		for _, r := range c.replicas {
			c.start(r)
		}
		c.restartGateway()
		c.inFlight = nil
		c.loses = func(e envelope) bool {
			if answer, isAnswer := e.message.(*protocol.HighestSequence); isAnswer && e.from == "quay" {
				answer.Sequence, answer.Basis = 1, protocol.Basis{Term: end.Term, Index: end.Index + 1000}
			}
			return false
		}
		if c.run(3 * time.Second); !c.serves() {
			return errors.New("a report without a voucher needs the operator's waiver")
		}
		return nil
	})
}

// Every sequencer goes back by one promise, with its anchor, and only one chain has that promise's leg.
func TestOneChainsVoucherKeepsRolledBackSequencersDownUnlessItIsForged(t *testing.T) {
	for name, forge := range map[string]func(*protocol.Voucher){
		"genuine":           nil,
		"a raised sequence": func(v *protocol.Voucher) { v.Sequence++ },
		"a raised basis":    func(v *protocol.Voucher) { v.Basis.Index++ },
		"no tag":            func(v *protocol.Voucher) { v.Tag = nil },
		"the chain's key": func(v *protocol.Voucher) {
			v.Tag = new(witnesses.NewVoucherKey(common.Hash{9})).Tag(v.Sequence, v.Basis)
		},
	} {
		c := newCluster(t)
		var voucher protocol.Voucher
		c.loses = func(e envelope) bool {
			if legs, isLegs := e.message.(*protocol.Legs); isLegs {
				voucher = protocol.Voucher{Sequence: legs.Sequence, Basis: legs.Basis, Tag: legs.VoucherTag}
			} else if answer, isAnswer := e.message.(*protocol.HighestSequence); isAnswer && e.from == "ferrow" {
				answer.Sequence, answer.Basis = voucher.Sequence, voucher.Basis
				answer.Voucher, answer.VoucherKey = new(voucher), common.Hash{9}
			}
			return false
		}
		leader := c.leader()
		leader.voucherKey = witnesses.NewVoucherKey(common.Hash{1})
		c.propose()
		c.run(100 * time.Millisecond)
		anchor := leader.witnesses.Anchor()
		var backups []replica
		for _, r := range c.replicas {
			backups = append(backups, replica{hardState: r.hardState, log: slices.Clone(r.log)})
		}
		unaware := c.gateway // The receipt does not get out, so only the voucher can tell.
		c.restartGateway()
		c.proposeOn(0, 1)
		c.run(100 * time.Millisecond)
		c.gateway = unaware
		if voucher.Sequence != anchor.Sequence+1 {
			t.Fatalf("the chain has promise %d, and the anchor promise %d", voucher.Sequence, anchor.Sequence)
		}
		if forge != nil {
			forge(&voucher)
		}
		for i, r := range c.replicas {
			r.hardState, r.log = backups[i].hardState, backups[i].log
			c.start(r)
			r.witnesses.ResumeAnchor(anchor)
		}
		leader.voucherKey = witnesses.NewVoucherKey(common.Hash{1})
		c.inFlight, c.heldLegs = nil, nil
		c.run(timing.SilentChainWait + 2*time.Second)
		if serves := slices.ContainsFunc(c.replicas, func(r *replica) bool { return r.Serving() }); serves != (forge != nil) {
			t.Errorf("%s: a replica serves: %t", name, serves)
		}
		for _, r := range c.replicas {
			if forge == nil && r.witnesses.Known() != voucher.Basis {
				t.Errorf("%s does not believe the voucher of %s", r.name, leader.name)
			}
		}
	}
}
