package pipeline

import (
	"context"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/keelhaul/keelhaul/internal/core/api"
	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/gateway/forwarder"
)

// A rig is the Host of a pipeline, on a network whose first two chains are EVM chains. It runs under synctest. The test plays the
// Forwarder, unless decide is set.
type rig struct {
	*Pipeline
	t     *testing.T
	rules *genesis.Genesis
	// engines lets each chain run one trial at a time, which takes trialTime.
	engines   [2]chan struct{}
	trialTime [2]time.Duration
	// isDown makes every trial meet an outage.
	isDown atomic.Bool
	// isUnfit makes the chains answer that no leg can run.
	isUnfit atomic.Bool
	decide  func(*Request) protocol.Outcome

	mu      sync.Mutex
	sent    []*Request
	answers map[*Request]error
}

func withRig(t *testing.T, test func(*rig)) {
	synctest.Test(t, func(t *testing.T) {
		g := &rig{t: t, rules: genesis.Default(time.Now()), answers: map[*Request]error{}}
		for i := range g.engines {
			g.rules.Chains[i].Engine, g.engines[i], g.trialTime[i] = genesis.EVM, make(chan struct{}, 1), time.Millisecond
		}
		g.Pipeline = New(g, 2)
		g.hear(true)
		test(g)
		g.pass(time.Minute)
	})
}

func (g *rig) hear(hasRelease7 bool) {
	slots := []protocol.OpenSlot{{TimeMs: uint64(time.Now().UnixMilli())}}
	g.Hear(time.Now(), &protocol.Heartbeat{HasRelease6: true, HasRelease7: hasRelease7, Slots: slots})
}

func (g *rig) Rules() *genesis.Genesis { return g.rules }

func (g *rig) Refuse(r *Request, err error) { r.End(nil, err) }

func (g *rig) Forward(_ time.Time, batch []*Request) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.sent = append(g.sent, batch...)
}

func (g *rig) Try(ctx context.Context, _ *Request, plan TrialPlan) (*protocol.Trial, error) {
	if g.isDown.Load() {
		return &protocol.Trial{HasFailed: true}, refusal.Unavailable
	}
	if g.isUnfit.Load() {
		return &protocol.Trial{HasFailed: true}, api.UnfitLegs{Refusal: refusal.Unavailable}
	}
	for _, chain := range plan.Chains {
		select {
		case g.engines[chain] <- struct{}{}:
			time.Sleep(g.trialTime[chain])
			<-g.engines[chain]
		case <-ctx.Done():
			return &protocol.Trial{HasFailed: true}, refusal.Unavailable
		}
	}
	return new(protocol.Trial), nil
}

// A call describes a request with one transfer. Its client has one connection.
type call struct {
	client, sender, chain int
	nonce                 int64
	isTried               bool
}

var signedTransfers sync.Map // by call

// send enqueues a request, and lets no time pass.
func (g *rig) send(c call) *Request {
	signed := call{sender: c.sender, chain: c.chain, nonce: c.nonce}
	raw, isSigned := signedTransfers.Load(signed)
	if !isSigned {
		key, _ := crypto.ToECDSA(crypto.Keccak256(fmt.Append(nil, c.sender)))
		id := new(big.Int).SetUint64(g.rules.Chains[c.chain].ChainID)
		raw, _ = types.MustSignNewTx(key, types.LatestSignerForChainID(id), &types.DynamicFeeTx{
			ChainID: id, Nonce: uint64(c.nonce), Gas: 21_000, GasFeeCap: big.NewInt(1e10), To: &common.Address{1},
		}).MarshalBinary()
		signedTransfers.Store(signed, raw)
	}
	terms := &protocol.Request{Txs: make([]ethtx.Tx, 1)}
	if err := terms.Txs[0].Parse(raw.([]byte)); err != nil {
		g.t.Fatal(err)
	}
	if c.isTried {
		terms.Demand = protocol.MustSucceed
	}
	r := NewRequest(context.Background(), terms)
	terms.Connection, r.share.Flow.Client, r.share.Rate = uint64(c.client), uint64(c.client), 500
	r.Reply = func(_ any, err error) {
		g.mu.Lock()
		defer g.mu.Unlock()
		g.answers[r] = err
	}
	g.Enqueue(r, time.Now(), time.Now())
	synctest.Wait()
	return r
}

// pass lets time pass, with a gateway's ticks.
func (g *rig) pass(d time.Duration) {
	for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(min(time.Until(end), max(time.Millisecond, d/1000))) {
		synctest.Wait()
		if g.decide != nil {
			for _, r := range g.takeSent() {
				g.answer(r, g.decide(r))
			}
		}
		g.Allow(time.Now(), 1<<40)
	}
	synctest.Wait()
}

func (g *rig) takeSent() (sent []*Request) {
	g.mu.Lock()
	defer g.mu.Unlock()
	sent, g.sent = g.sent, nil
	return sent
}

// wantSent checks which requests leave within a few milliseconds.
func (g *rig) wantSent(when string, want ...*Request) {
	g.t.Helper()
	g.pass(10 * time.Millisecond)
	if sent := g.takeSent(); !slices.Equal(sent, want) {
		g.t.Fatalf("%s, %d requests are sent, and not the %d expected; the answers are %v", when, len(sent), len(want), g.answers)
	}
}

func (g *rig) answer(r *Request, outcome protocol.Outcome) {
	final := g.Settle(time.Now(), []Result{{Tag: r, Outcome: outcome}})
	if len(final) > 0 && outcome.Refusal == refusal.None {
		r.End(nil, nil)
	} else if len(final) > 0 {
		r.End(nil, r.Explain(outcome.Refusal))
	}
}

// wantEmpty checks that nothing is left of requests that have all ended.
func (g *rig) wantEmpty() {
	g.t.Helper()
	if g.Backlog() != 0 || len(g.lines)+len(g.lanes)+len(g.due) > 0 || g.waiting.unitsAhead != 0 {
		g.t.Errorf("%d units, %d lines and %d lanes are left, and %d units count as ahead", g.Backlog(), len(g.lines), len(g.lanes), g.waiting.unitsAhead)
	}
}

var (
	promised = protocol.Outcome{}
	outdated = protocol.Outcome{Refusal: refusal.Contended}
)

// Guarantees: G12, G16.
func TestRequestsBehindATrialKeepTheirOrderAndOutlastAFailover(t *testing.T) {
	withRig(t, func(g *rig) {
		tried, plain, second := g.send(call{isTried: true}), g.send(call{nonce: 1}), g.send(call{nonce: 2, isTried: true})
		otherSender, otherChain, otherConnection := g.send(call{sender: 1}), g.send(call{chain: 1}), g.send(call{client: 1})
		g.wantSent("at first", otherSender, otherChain, otherConnection, tried)
		for _, r := range []*Request{otherSender, otherChain, otherConnection} {
			g.answer(r, promised)
		}
		g.pass(forwarder.UnavailableAfter)
		g.answer(tried, outdated)
		g.wantSent("after a failover that has outdated the trial", tried)
		if tried.Terms.Trial.HasFailed {
			t.Error("there was no time for the second trial")
		}
		g.answer(tried, promised)
		g.wantSent("after the promise", plain, second)
		if limits := plain.Limits(); !limits.SendBy.After(time.Now()) || limits.AnswerBy != plain.arrived.Add(forwarder.UnknownAfter) {
			t.Errorf("the plain request has the limits %+v", limits)
		}
		g.answer(plain, promised)
		g.answer(second, promised)
		g.wantEmpty()
	})
}

// Guarantees: G26.
func TestAReceiptThatAwaitsItsDeliveryHoldsUpNoRequest(t *testing.T) {
	withRig(t, func(g *rig) {
		tried, plain := g.send(call{isTried: true}), g.send(call{nonce: 1})
		g.wantSent("at first", tried)
		g.NoteHeld(tried)
		g.wantSent("once it has its promise", plain)
		g.answer(plain, promised)
		g.answer(tried, promised)
		g.wantEmpty()
	})
}

// Guarantees: G12.
func TestATriedRequestWaitsInTheBookAsAnyOtherDoes(t *testing.T) {
	withRig(t, func(g *rig) {
		const wait, longest = 8 * time.Second, 9500 * time.Millisecond
		tried, next, second := g.send(call{isTried: true}), g.send(call{nonce: 1}), g.send(call{nonce: 2, isTried: true})
		g.wantSent("at first", tried)
		if !tried.Terms.MayWait || tried.Terms.ArrivedMs != uint64(tried.arrived.UnixMilli()) {
			t.Errorf("the request is sent as %+v", tried.Terms)
		}
		g.NoteWait(tried)
		g.wantSent("once it waits", next, second) // Only the book can show them to a look-up, or let a rival pass.
		g.answer(next, promised)
		g.answer(second, promised)

		g.pass(wait)
		for range len(watches[protocol.MustSucceed]) { // The wait itself uses up no trial.
			g.answer(tried, outdated)
			g.wantSent("after the wait", tried)
		}
		if tried.Terms.Trial.HasFailed || tried.Terms.ArrivedMs != uint64(tried.arrived.UnixMilli()) {
			t.Errorf("the request is sent again as %+v", tried.Terms)
		}
		g.answer(tried, outdated)
		g.wantSent("after its last trial")
		if limits := tried.Limits(); !errors.Is(g.answers[tried], refusal.Contended) || limits.AnswerBy.Sub(tried.arrived) != longest {
			t.Errorf("it got %v, and has the limits %+v", g.answers[tried], limits)
		}
		g.wantEmpty()
	})
}

func TestARequestThatHasNoTimeLeftBehindAnotherIsNotSent(t *testing.T) {
	withRig(t, func(g *rig) {
		tried, plain, second := g.send(call{isTried: true}), g.send(call{nonce: 1}), g.send(call{nonce: 2, isTried: true})
		g.wantSent("at first", tried)
		g.pass(forwarder.UnknownAfter - 10*time.Millisecond)
		g.answer(tried, protocol.Outcome{Refusal: refusal.OutcomeUnknown})
		g.wantSent("after 5 s")
		if !errors.Is(g.answers[plain], refusal.Unavailable) || !errors.Is(g.answers[second], refusal.Unavailable) {
			t.Errorf("the answers are %v", g.answers)
		}
		g.wantEmpty()
	})
}

// Guarantees: G30.
func TestNothingIsSentThatRelease6CannotReadUntilTheUpgradeIsFinished(t *testing.T) {
	withRig(t, func(g *rig) {
		g.hear(false)
		plain, tried := g.send(call{sender: 1}), g.send(call{isTried: true})
		g.wantSent("at first", plain, tried)
		g.answer(tried, protocol.Outcome{Refusal: refusal.TooEarly})
		if plain.Terms.NeedsRelease7() || tried.Terms.NeedsRelease7() || !strings.Contains(g.answers[tried].Error(), "mustSucceed") {
			t.Errorf("the requests are %+v and %+v, which got %v", plain.Terms, tried.Terms, g.answers[tried])
		}
	})
}

// Each request takes five trials of 1 ms, so a chain serves 200 a second.
// Guarantees: G16.
func TestAFloodOfTrialsIsShedAndTheChainStaysBusy(t *testing.T) {
	withRig(t, func(g *rig) {
		const capacity, seconds, flooders, light = 200, 4, 16, 99
		g.decide = func(r *Request) protocol.Outcome {
			if r.Terms.Trial.Watches != protocol.WatchNone && !r.Terms.Trial.HasFailed {
				return outdated
			}
			return promised
		}
		var lights []*Request
		for i := range 3 * capacity * seconds {
			g.send(call{client: i % flooders, sender: i % 400, isTried: true})
			if i%100 == 0 {
				lights = append(lights, g.send(call{client: light, sender: i, isTried: true}))
			}
			g.pass(time.Second / (3 * capacity))
		}
		served := 0
		for r, err := range g.answers {
			switch {
			case err == nil && !r.Terms.Trial.HasFailed:
				served++
			case !errors.Is(err, refusal.Overloaded):
				t.Fatalf("a request got %v, with the trial %+v", err, r.Terms.Trial)
			}
		}
		if served < capacity*seconds*9/10 || g.Backlog() > 4*briefPlaces {
			t.Errorf("%d requests are served in %d s, and %d are under way", served, seconds, g.Backlog())
		}
		g.pass(time.Second)
		for _, r := range lights {
			if err, isAnswered := g.answers[r]; err != nil || !isAnswered {
				t.Errorf("a light client got %v", err)
			}
		}
		g.wantEmpty()
	})
}

// Guarantees: G26.
func TestTheTrialsOfASlowChainHoldUpNoOtherChainAndEndInTime(t *testing.T) {
	withRig(t, func(g *rig) {
		const burst = 10 * briefPlaces
		g.trialTime[0] = time.Second
		for sender := range burst {
			g.send(call{sender: sender, isTried: true})
		}
		quick := g.send(call{chain: 1, isTried: true})
		g.wantSent("beside the slow chain", quick)
		g.answer(quick, promised)
		g.decide = func(*Request) protocol.Outcome { return promised }
		if g.pass(forwarder.UnknownAfter + g.trialTime[0]); len(g.answers) != burst+1 {
			t.Errorf("%d of %d requests have their answer", len(g.answers), burst+1)
		}
		g.wantEmpty()
	})
}

func TestARequestEndsOnlyOnce(t *testing.T) {
	r := &Request{Reply: func(any, error) {}}
	r.End(nil, nil)
	defer func() {
		if recover() == nil {
			t.Error("it has ended twice")
		}
	}()
	r.End(nil, nil)
}

// Guarantees: G30.
func TestATrialThatMeetsARestartIsMadeAgain(t *testing.T) {
	withRig(t, func(g *rig) {
		const heartbeat = 25 * time.Millisecond
		g.isDown.Store(true)
		tried := g.send(call{isTried: true})
		for range 3 * time.Second / heartbeat {
			g.pass(heartbeat)
			g.Hear(time.Now(), &protocol.Heartbeat{HasRelease6: true, Slots: []protocol.OpenSlot{{Restarting: true}}})
		}
		g.hear(true)
		g.pass(2 * restartPoll) // The node takes legs, and answers no read yet.
		g.wantSent("during the restart")
		g.isDown.Store(false)
		g.pass(2 * restartPoll)
		if g.wantSent("after it", tried); tried.Terms.Trial.HasFailed {
			t.Error("the trial has failed")
		}
		g.answer(tried, promised)

		g.pass(maxHold)
		g.isDown.Store(true)
		failed := g.send(call{isTried: true})
		g.pass(restartPoll)
		g.wantSent("at an outage that is no restart", failed)
	})
}

// Guarantees: G30.
func TestARestartCountsAsHeldForTheRequestsBehindATrial(t *testing.T) {
	withRig(t, func(g *rig) {
		const heartbeat = 25 * time.Millisecond
		g.isDown.Store(true)
		g.trialTime[0] = 2 * time.Second
		tried, payment := g.send(call{isTried: true}), g.send(call{nonce: 1})
		for range 3 * time.Second / heartbeat {
			g.pass(heartbeat)
			g.Hear(time.Now(), &protocol.Heartbeat{HasRelease6: true, Slots: []protocol.OpenSlot{{Restarting: true}}})
		}
		g.hear(true)
		g.isDown.Store(false)
		g.pass(g.trialTime[0] + 3*restartPoll)
		g.wantSent("after the restart", tried)
		g.answer(tried, promised)
		g.pass(heartbeat)
		g.wantSent("behind it", payment)
		g.answer(payment, promised)
		g.wantEmpty()
	})
}

func TestATrialThatCouldNotRunIsRepeatedOnceIfTheBookHasNoOtherObjection(t *testing.T) {
	withRig(t, func(g *rig) {
		g.isDown.Store(true)
		tried := g.send(call{isTried: true})
		for _, when := range []string{"at first", "once more"} {
			g.pass(restartPoll)
			g.wantSent(when, tried)
			g.answer(tried, protocol.Outcome{Refusal: refusal.WouldRevert})
		}
		if !errors.Is(g.answers[tried], refusal.Unavailable) {
			t.Errorf("it got %v", g.answers[tried])
		}
		g.wantEmpty()
	})
}

// Guarantees: G6.
func TestARepeatWhoseLegsCannotRunGoesToTheBookAtOnce(t *testing.T) {
	withRig(t, func(g *rig) {
		g.isUnfit.Store(true)
		repeat := g.send(call{isTried: true})
		g.wantSent("after its trial", repeat)
		g.answer(repeat, promised)
		g.wantEmpty()
	})
}

// Guarantees: G12.
func TestTheBookKnowsWhetherAndHowLongAnAttemptMayFollow(t *testing.T) {
	if keptFor := protocol.MaxTrialsAfterWaitMs * time.Millisecond; keptFor < maxHold+forwarder.WaitGrace {
		t.Errorf("the book keeps a place for only %v after the longest wait", keptFor)
	}
	for _, isDown := range []bool{false, true} {
		withRig(t, func(g *rig) {
			g.isDown.Store(isDown)
			objection, attempts := outdated, len(watches[protocol.MustSucceed])
			if isDown {
				objection, attempts = protocol.Outcome{Refusal: refusal.WouldRevert}, 2
			}
			tried := g.send(call{isTried: true})
			for attempt := 1; attempt <= attempts; attempt++ {
				g.pass(restartPoll)
				if g.wantSent("after a trial", tried); tried.Terms.Trial.IsLast != (attempt == attempts) {
					t.Errorf("attempt %d of %d has the trial %+v", attempt, attempts, tried.Terms.Trial)
				}
				g.answer(tried, objection)
			}
			g.wantEmpty()
		})
	}
}
