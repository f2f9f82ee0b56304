package e2e

import (
	"errors"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/keelhaul/keelhaul/e2e/harness"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/testing/audit"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
	"github.com/keelhaul/keelhaul/internal/testing/history"
	"github.com/keelhaul/keelhaul/internal/testing/workload"
	"github.com/keelhaul/keelhaul/promise"
)

func TestEveryRoleComesBackOnAnyDiskAlsoAfterPruning(t *testing.T) {
	s := underLoad(t, devnet.Options{
		Genesis: func(g *genesis.Genesis) { shortSlots(g); g.GraceBlocks, g.ClaimWindow = 40, 5 },
		Tuning:  func(u *config.Tuning) { u.LogMiB, u.RetainMiB, u.RetainFor = 1, 1, 5*time.Second },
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
		s.g.kept(t, s.g.awaitAnswer(t, bundle(s.a.next(ferrow), s.a.next(brindle)), ""))
	}
	check(t, s.KeepDisks())
	harmEveryRole()
	for _, node := range s.Nodes() {
		harness.Eventually(t, node.Name+" has pruned", func() error { return hasPruned(t, node) })
	}
	harmEveryRole()
	missedOnly(t, s.audit(), "brindle")
}

func hasPruned(t *testing.T, node devnet.Node) error {
	var err error
	switch first := hexutil.Uint64(1); node.Role {
	case config.Sequencer:
		segments, _ := filepath.Glob(filepath.Join(node.DataDir, "log", "*.log"))
		return expect(len(segments) > 0 && !strings.HasPrefix(strings.TrimLeft(filepath.Base(segments[0]), "0"), "1."), "its log is %v", segments)
	case config.ChainRole:
		err = jsonrpc.Call(t.Context(), node.URL, nil, "eth_getBlockByNumber", first, false)
	case config.Settlement:
		err = jsonrpc.Call(t.Context(), node.URL, nil, "keelhaul_getSettlementBlock", first)
	case config.Oracle:
		err = jsonrpc.Call(t.Context(), node.URL, nil, "keelhaul_getVerdicts", first)
	default:
		return nil
	}
	return expect(errors.Is(err, refusal.Pruned), "asked for block 1, it answers %v", err)
}

func TestOnlyAFullCopyBringsServiceBack(t *testing.T) {
	s := underLoad(t, devnet.Options{Genesis: shortSlots})
	check(t, s.KeepDisks())
	for _, paused := range []string{"leader", "follower"} {
		leader, others := s.leader(config.Sequencer)
		full := leader
		if paused == "follower" {
			full, others[0] = others[0], leader
		}
		// All three may stop before the last has reached the chain, so no later nonce depends on it.
		a, b := s.g.newAccount(), s.g.newAccount()
		request, lastRequest := bundle(a.next(ferrow)), bundle(b.next(ferrow))
		before := s.g.promise(t, request)
		_, empty := s.inject("wipe", others[0])
		s.g.kept(t, before)                 // The loss of one may break nothing.
		last := s.g.promise(t, lastRequest) // which the full copy must hold, with all before it
		_, stale := s.inject("rewind", others[1])
		_, resume := s.inject("pause", full)
		empty()
		stale()
		held := bundle(s.a.next(ferrow))
		s.isDown(held)
		for _, name := range others {
			status, err := s.node(name).Status(t.Context())
			check(t, errors.Join(err, expect(!status.Ready && !status.Leader, "%s has taken over: %+v", name, status)))
		}
		resumed := time.Now()
		resume()
		after := s.g.promise(t, held)
		t.Logf("service resumed %s after the paused %s", time.Since(resumed), paused)
		samePromise(t, s.g, request, before)
		samePromise(t, s.g, lastRequest, last)
		s.g.kept(t, after)
		s.keptOrPaid(last, b)
	}

	awaitReady(t, s.Nodes())
	var requests []request
	for range 50 {
		requests = append(requests, bundle(s.a.next(ferrow), s.a.next(quay)))
	}
	answers := s.g.ask(t, s.g.post, requests...)
	_, start := s.inject("kill", "sequencers")
	start()
	for i, a := range answers {
		equal(t, "the refusal", a.reason(), "")
		samePromise(t, s.g, requests[i], a.Result)
	}
	s.audit()
}

func TestLostPromisesKeepTheSequencersDownUntilAnOverride(t *testing.T) {
	s := underLoad(t, devnet.Options{Genesis: func(g *genesis.Genesis) { shortSlots(g); g.SlotMs = 200 }})
	fails(t, "nothing to override", s.admin("override", "--accept-lost-promises")...)

	// Every disk goes back, by more blocks than settlement's view describes.
	check(t, s.KeepDisks())
	var lost *promise.Receipt
	for range protocol.MaxInclusions + 8 {
		lost = s.g.promise(t, bundle(s.a.next(ferrow)))
		time.Sleep(time.Duration(s.Config.Genesis.SlotMs) * time.Millisecond)
	}
	s.g.kept(t, lost)
	_, start := s.inject("rewind", "sequencers")
	start()
	// They agree with each other and elect a leader. Only the witnesses keep it from serving.
	awaitReady(t, slices.DeleteFunc(s.Nodes(), func(n devnet.Node) bool { return n.Role == config.Gateway }))
	first := s.overrides(lost)

	// A deposed leader is left, with entries that were never committed. One replica is empty, and one out of reach.
	deposed, others := s.leader(config.Sequencer)
	_, heal := s.inject("isolate", deposed)
	lost = s.g.promise(t, bundle(s.a.next(ferrow)))
	_, survivor := s.inject("kill", deposed)
	heal()
	s.g.kept(t, lost)
	_, empty := s.inject("wipe", others[0])
	_, missing := s.inject("pause", others[1])
	survivor()
	empty()
	second := s.overrides(lost)
	missing()
	s.awaitExit(others[1])
	s.awaitText(s.logOf(others[1]), "empty the data directory")
	_, start = s.inject("wipe", others[1])
	start()
	awaitReady(t, s.Nodes())

	// No replica is left to override again when its turn comes.
	for _, name := range s.Config.Names(config.Sequencer) {
		before := s.g.promise(t, bundle(s.a.next(ferrow)))
		s.handOver(name)
		after := s.g.promise(t, bundle(s.a.next(ferrow)))
		check(t, expect(uint64(after.Promise.Sequence-before.Promise.Sequence) < 1<<20, "%s jumped the sequence number again", name))
	}
	// A chain takes the sequencers' accounts only if they match the digest in its last final block.
	_, start = s.inject("wipe", "ferrow")
	start()
	awaitReady(t, s.Nodes())
	s.auditDisaster(first, second)
}

// A disaster is an override, and the last promise known to be in the record before it.
type disaster struct {
	recorded      promise.Sequence
	ordered, done time.Time
}

// auditDisaster excuses just what an override gives up: the time of the outage, the same answer to a request from
// before it, and a verdict, unless its holder claims it, on a lost promise that settlement had not heard of.
func (s *scene) auditDisaster(disasters ...disaster) {
	s.endLoad()
	dirs, _ := filepath.Glob(filepath.Join(s.output, "history", "*"))
	saved, err := history.Open(dirs...)
	check(s.t, err)
	var receipts, mayBeLost uint64
	all := saved.Requests
	saved.Requests = func(yield func(*history.Request) bool) {
		for r := range all {
			if r.Kind == workload.Valid && r.Outcome == history.Promised {
				receipts++
				if slices.ContainsFunc(disasters, func(d disaster) bool { return uint64(r.Receipt.Sequence-d.recorded) < 1<<20 }) {
					mayBeLost++
				}
			}
			spans := slices.ContainsFunc(disasters, func(d disaster) bool {
				return r.Scheduled < saved.At(d.done.UnixMilli()) && r.Done() > saved.At(d.ordered.UnixMilli())
			})
			if forgotten := spans && r.Kind == workload.Duplicate && r.Refusal == refusal.ChainLagging; !forgotten && !yield(r) {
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
		check(s.t, expect(rule == audit.FailoverGap || rule == audit.JudgedOnce && count == unjudged, "the audit found %q", result.Violations()))
	}
}

// overrides checks that nothing is served before an override, and that the sender of a lost promise goes on after it.
func (s *scene) overrides(lost *promise.Receipt) disaster {
	t := s.t
	next := bundle(s.a.next(ferrow))
	s.isDown(next)
	fails(t, "--accept-lost-promises", s.admin("override")...)
	d := disaster{recorded: lost.Promise.Sequence, ordered: time.Now()}
	succeeds(t, s.admin("override", "--accept-lost-promises")...)
	d.done = time.Now()
	r := s.g.promise(t, next)
	p, q := lost.Promise, r.Promise
	check(t, expect(r.Batch.Epoch > lost.Batch.Epoch && q.Sequence > p.Sequence+1<<20 && q.Legs[0].BlockNumber > p.Legs[0].BlockNumber, "%+v does not step over %+v", r, lost))
	s.g.kept(t, r)
	return d
}
