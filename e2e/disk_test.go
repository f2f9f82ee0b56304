package e2e

import (
	"errors"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/e2e/harness"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/testing/audit"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
	"github.com/keelhaul/keelhaul/internal/testing/history"
	"github.com/keelhaul/keelhaul/internal/testing/workload"
	"github.com/keelhaul/keelhaul/promise"
)

// leastSequenceJump is more than the promises that any of these tests makes, and less than an override skips.
const leastSequenceJump = 1 << 20

// TestEveryRoleComesBackOnAnyDiskAlsoAfterPruning restarts a node of every role on a corrupt, an old and an empty disk,
// under load (G23). It does so again after every node has pruned its history (G42).
// Guarantees under load: G23, G42.
func TestEveryRoleComesBackOnAnyDiskAlsoAfterPruning(t *testing.T) {
	s := busyUnderLoad(t, devnet.Options{
		Genesis: func(g *genesis.Genesis) {
			shortSlots(g)
			g.GraceBlocks = 40
			g.ClaimWindow = 5
		},
		Tuning: func(u *config.Tuning) { u.LogMiB, u.RetainMiB, u.RetainFor = 1, 1, 5*time.Second },
	})
	harmEveryRole := func() {
		for _, do := range []string{"corrupt", "rewind", "wipe"} {
			leader, _ := s.leader(config.Sequencer)
			member, _ := s.leader(config.Settlement)
			for _, target := range []string{leader, member, "brindle", "oracle", "gateway"} {
				_, start := s.inject(do, target)
				start()
			}
		}
		awaitReady(t, s.Nodes())
		s.gateway.checkHonored(t, s.gateway.awaitAnswer(t,
			bundle(s.account.nextTx(ferrow), s.account.nextTx(brindle)), noRefusal))
	}
	check(t, s.KeepDisks())
	harmEveryRole()
	for _, node := range s.Nodes() {
		harness.Eventually(t, node.Name+" has pruned", func() error { return harness.HasPruned(t.Context(), node) })
	}
	harmEveryRole()
	missedOnly(t, s.audit(), "brindle")
}

// TestOnlyAFullCopyBringsServiceBack leaves one sequencer empty and one stale while the only full copy is paused.
// Nothing is served until that copy returns, and then every promise is still known (G6, G22).
// Guarantees under load: G22.
func TestOnlyAFullCopyBringsServiceBack(t *testing.T) {
	s := underLoad(t, devnet.Options{Genesis: shortSlots})
	check(t, s.KeepDisks())
	for _, paused := range []string{"leader", "follower"} {
		leader, others := s.leader(config.Sequencer)
		full := leader
		if paused == "follower" {
			full, others[0] = others[0], leader
		}
		// All three sequencers stop just after the last request's receipt, which must be honored all the same.
		a, b := s.gateway.newAccount(), s.gateway.newAccount()
		request, lastRequest := bundle(a.nextTx(ferrow)), bundle(b.nextTx(ferrow))
		before := s.gateway.promise(t, request)
		_, empty := s.inject("wipe", others[0])
		// The loss of one sequencer must break nothing.
		s.gateway.checkHonored(t, before)
		// The full copy must hold this promise, and all earlier ones.
		last := s.gateway.promise(t, lastRequest)
		_, stale := s.inject("rewind", others[1])
		_, resume := s.inject("pause", full)
		empty()
		stale()
		held := bundle(s.account.nextTx(ferrow))
		s.checkUnavailable(held)
		for _, name := range others {
			status, err := s.node(name).Status(t.Context())
			check(t, errors.Join(err, expect(!status.Ready && !status.Leader, "%s has taken over: %+v", name, status)))
		}
		resumed := time.Now()
		resume()
		after := s.gateway.promise(t, held)
		t.Logf("service resumed %s after the paused %s", time.Since(resumed), paused)
		samePromise(t, s.gateway, request, before)
		samePromise(t, s.gateway, lastRequest, last)
		s.gateway.checkHonored(t, after, last)
	}

	awaitReady(t, s.Nodes())
	var requests []request
	for range 50 {
		requests = append(requests, bundle(s.account.nextTx(ferrow), s.account.nextTx(quay)))
	}
	answers := s.gateway.sendUntilDecided(t, s.gateway.post, requests...)
	_, start := s.inject("kill", "sequencers")
	start()
	for i, a := range answers {
		equal(t, "the refusal", a.reason(), "")
		samePromise(t, s.gateway, requests[i], a.Result)
	}
	s.audit()
}

// TestLostPromisesKeepTheSequencersDownUntilAnOverride twice destroys every copy of some promises. The sequencers serve
// nothing until the operator orders an override, which skips all that the lost promises could hold (G4, G33).
// Guarantees under load: G4, G33.
func TestLostPromisesKeepTheSequencersDownUntilAnOverride(t *testing.T) {
	s := underLoad(t, devnet.Options{Genesis: func(g *genesis.Genesis) { shortSlots(g); g.SlotMs = 200 }})
	fails(t, "nothing to override", s.admin("override", "--accept-lost-promises")...)

	// Every sequencer's disk is rewound, by more blocks than the settlement status describes.
	check(t, s.KeepDisks())
	var lost *promise.Receipt
	for range protocol.MaxInclusions + 8 {
		lost = s.gateway.promise(t, bundle(s.account.nextTx(ferrow)))
		time.Sleep(time.Duration(s.Config.Genesis.SlotMs) * time.Millisecond)
	}
	s.gateway.checkHonored(t, lost)
	_, start := s.inject("rewind", "sequencers")
	start()
	// The sequencers agree with each other. Only what the other nodes have seen of the lost promises keeps them from
	// electing a leader.
	awaitReady(t, slices.DeleteFunc(s.Nodes(), func(n devnet.Node) bool {
		return n.Role == config.Gateway || n.Role == config.Sequencer
	}))
	harness.Eventually(t, "a sequencer has missed the lost promises", func() error {
		warned := slices.ContainsFunc(s.Config.Names(config.Sequencer), func(name string) bool {
			return strings.Contains(read(s.logOf(name)), "others know a later promise")
		})
		return expect(warned, "none has logged that")
	})
	first := s.checkOverride(lost)

	// The only surviving copy belongs to a deposed leader, and has entries that were never committed. One other replica
	// is empty, and the third is unreachable.
	deposed, others := s.leader(config.Sequencer)
	_, heal := s.inject("isolate", deposed)
	lost = s.gateway.promise(t, bundle(s.account.nextTx(ferrow)))
	_, survivor := s.inject("kill", deposed)
	heal()
	s.gateway.checkHonored(t, lost)
	_, empty := s.inject("wipe", others[0])
	_, missing := s.inject("pause", others[1])
	survivor()
	empty()
	second := s.checkOverride(lost, "--without", others[1])
	missing() // It leaves its log by itself, and joins the new one.
	awaitReady(t, s.Nodes())

	// No replica may repeat the override when it becomes the leader.
	for _, name := range s.Config.Names(config.Sequencer) {
		before := s.gateway.promise(t, bundle(s.account.nextTx(ferrow)))
		s.handOver(name)
		after := s.gateway.promise(t, bundle(s.account.nextTx(ferrow)))
		check(t, expect(uint64(after.Promise.Sequence-before.Promise.Sequence) < leastSequenceJump,
			"%s jumped the sequence number again", name))
	}
	_, start = s.inject("wipe", "ferrow")
	start()
	awaitReady(t, s.Nodes())
	s.auditOverrides(first, second)
}

// override describes one override, for the audit.
type override struct {
	recorded      promise.Sequence // recorded is the last promise known to be in the record before the override.
	ordered, done time.Time        // The override command ran between these two times.
}

// auditOverrides ends the load, and audits the run. It excuses only the three things that an override gives up: the
// length of the outage, the same answer to a request from before the override, and the verdict on a lost promise that
// is neither recorded nor claimed.
func (s *loadedNetwork) auditOverrides(overrides ...override) {
	s.endLoad()
	dirs, _ := filepath.Glob(filepath.Join(s.output, "history", "*"))
	saved, err := history.Open(dirs...)
	check(s.t, err)
	landed := map[common.Hash]bool{}
	for _, blocks := range saved.Blocks {
		for block := range blocks {
			for _, hash := range block.Hashes {
				landed[hash] = true
			}
		}
	}
	var receipts, mayBeLost uint64
	all := saved.Requests
	saved.Requests = func(yield func(*history.Request) bool) {
		for r := range all {
			if r.Kind == workload.Valid && r.Outcome == history.Promised {
				receipts++
				if slices.ContainsFunc(overrides, func(d override) bool {
					return uint64(r.Receipt.Sequence-d.recorded) < leastSequenceJump
				}) {
					mayBeLost++
				}
			}
			spans := slices.ContainsFunc(overrides, func(d override) bool {
				return r.Scheduled < saved.At(d.done.UnixMilli()) && r.Done() > saved.At(d.ordered.UnixMilli())
			})
			hasLanded := slices.ContainsFunc(r.Legs, func(leg history.Leg) bool { return landed[leg.Hash] })
			isClosedOrLanded := r.Refusal == refusal.ChainLagging || (r.Refusal == refusal.NonceTooLow && hasLanded)
			forgotten := spans && r.Kind == workload.Duplicate && isClosedOrLanded
			if forgotten {
				continue
			}
			if !yield(r) {
				return
			}
		}
	}
	result := audit.Check(&saved.History)
	check(s.t, saved.Err())
	unjudged := int(receipts - result.Own.Honored - result.Own.Broken)
	s.t.Logf("%d receipts, %d broken, %d lost and unjudged", receipts, result.Own.Broken, unjudged)
	check(s.t, expect(unjudged <= int(mayBeLost), "only %d receipts lay between the record and an override", mayBeLost))
	for rule, count := range result.Counts {
		onlyLostPromises := rule == audit.JudgedOnce && count == unjudged
		check(s.t, expect(rule == audit.FailoverGap || onlyLostPromises, "the audit found %q", result.Violations()))
	}
}

// checkOverride checks that nothing is served, orders an override, and checks that the sender of a lost promise is
// served again.
func (s *loadedNetwork) checkOverride(lost *promise.Receipt, flags ...string) override {
	t := s.t
	next := bundle(s.account.nextTx(ferrow))
	s.checkUnavailable(next)
	fails(t, "--accept-lost-promises", s.admin("override")...)
	d := override{recorded: lost.Promise.Sequence, ordered: time.Now()}
	succeeds(t, append(s.admin("override", "--accept-lost-promises"), flags...)...)
	d.done = time.Now()
	r := s.gateway.promise(t, next)
	p, q := lost.Promise, r.Promise
	skipsSequences := r.Batch.Epoch > lost.Batch.Epoch && q.Sequence > p.Sequence+leastSequenceJump
	skipsBlocks := q.Legs[0].BlockNumber > p.Legs[0].BlockNumber
	check(t, expect(skipsSequences && skipsBlocks, "%+v does not step over %+v", r, lost))
	s.gateway.checkHonored(t, r)
	return d
}
