//go:build !race

package pipeline

import (
	"cmp"
	"context"
	"encoding/binary"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/core/wire"
	"github.com/keelhaul/keelhaul/internal/gateway/forwarder"
	"github.com/keelhaul/keelhaul/internal/gateway/forwarder/forwardertest"
	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
	"github.com/keelhaul/keelhaul/internal/platform/ratelimit"
	"github.com/keelhaul/keelhaul/internal/sequencer/grant"
	"github.com/keelhaul/keelhaul/internal/sequencer/timing"
	"github.com/keelhaul/keelhaul/promise"
)

// A loadModel runs the queues, backlogs and Forwarders of some gateways, in front of a leader that works off their
// frames in order. Time advances in steps of one millisecond. It starts no goroutine, so make test runs it without the
// race detector, which would make it take minutes.
type loadModel struct {
	beatPhase int64 // beatPhase is the millisecond of each beatEvery in which the leader sends its heartbeats.

	t        *testing.T
	gateways []*modelGateway
	// capacity is the units that the leader works off in a millisecond, and distance is how long its answer then takes.
	capacity int64
	distance time.Duration
	// epoch is that of the leader, or 0 while there is none.
	epoch uint64
	// isOutbid says that the leader claims to be about to make way.
	isOutbid bool
	// elections counts the changes of the leader.
	elections int64
	// weather, if set, may change the leader before each step.
	weather func()

	now time.Time
	// queued waits for the leader, which has spent worked units on the first. answers are on their way back.
	queued, answers []modelFrame
	worked          int64
	connections     uint64
	// available counts the units that the leader could have worked off, and idle those that it lacked.
	available, idle int64
	// grants are the leader's, and nextGrants those of a follower.
	grants, nextGrants grant.Granter
}

type modelGateway struct {
	*forwarder.Forwarder[*modelCall]
	model   *loadModel
	name    string
	waiting waitingRequests
	backlog backlog
	// link is the round trip that this gateway has beyond the model's distance. inbox has the messages on their way to it.
	link  time.Duration
	inbox []modelMessage
	// cores, if set, is how many units the gateway can check in a millisecond.
	cores int
	// isDeaf says that the leader's messages are lost.
	isDeaf bool
	// ignoresGrants says that the gateway hears none, as from a leader of release 6.
	ignoresGrants bool
}

type modelMessage struct {
	message any
	due     time.Time
}

type modelFrame struct {
	from   *modelGateway
	submit *protocol.Submit
	units  int64
	due    time.Time
}

// A modelCall is the number'th call of its caller. It travels as its request's context.
type modelCall struct {
	context.Context
	*caller
	number  int
	arrived time.Time
}

// A crowd is a group of like connections, with what they got in the last run.
type crowd struct {
	callers []*caller
	every   int   // every is the number of milliseconds between a connection's messages.
	calls   int   // calls is the number of calls in each message.
	units   int64 // units is the size of each call.
	window  int64 // window, if set, is the load at which a connection waits for an answer.
	data    []byte

	served, refused, failedLate int64
	longestWait                 time.Duration
}

// A caller is one connection.
type caller struct {
	*crowd
	gateway *modelGateway
	share   ratelimit.Share
	// addressLoad points to the load of the connection's IP address.
	addressLoad    *int64
	load           int64
	sent, answered int
}

const servedEachMs = 30

// beatEvery is the number of milliseconds between the leader's heartbeats.
const beatEvery = int64(timing.HeartbeatInterval / time.Millisecond)

// newRequest is the number with which each request of the model ends.
const newRequest = 0

var modelStart = time.Unix(1e9, 0)

func newLoadModel(t *testing.T, gateways int) *loadModel {
	m := &loadModel{t: t, capacity: servedEachMs, distance: 4 * time.Millisecond, epoch: 1, now: modelStart, beatPhase: 1}
	for range gateways {
		m.addGateway()
	}
	return m
}

func (m *loadModel) addGateway() *modelGateway {
	g := &modelGateway{model: m, name: strconv.Itoa(len(m.gateways))}
	g.Forwarder = forwarder.New[*modelCall](g, uint64(len(m.gateways)))
	m.gateways = append(m.gateways, g)
	return g
}

func (g *modelGateway) Send(to string, message any) {
	if ack, ok := message.(*protocol.HeartbeatAck); ok && to == "a" {
		g.model.grants.Hear(g.model.now, g.name, ack.Load)
	} else if ok {
		g.model.nextGrants.Hear(g.model.now, g.name, ack.Load)
	}
	if submit, ok := message.(*protocol.Submit); ok && submit.Epoch == promise.Epoch(1+g.model.elections) {
		frame := modelFrame{from: g, submit: submit}
		for in := (wire.Reader{Rest: submit.Requests}); in.More(); {
			frame.units += forwarder.Units(len(in.Bytes()))
		}
		g.model.queued = append(g.model.queued, frame)
	}
}

// crowd returns that many connections from that many addresses, each of which sends some small calls at intervals.
func (m *loadModel) crowd(connections, addresses, every, calls int) *crowd {
	c := &crowd{every: every, calls: calls}
	c.resize(1)
	loads, firstAddress := make([]int64, addresses), m.connections
	for i := range connections {
		flow := fairqueue.Flow{Client: firstAddress + uint64(i%addresses), Connection: m.connections}
		c.callers = append(c.callers, &caller{crowd: c, gateway: m.gateways[i%len(m.gateways)],
			share: ratelimit.Share{Flow: flow, Rate: 500}, addressLoad: &loads[i%addresses]})
		m.connections++
	}
	return c
}

func (c *crowd) resize(units int64) {
	request := binary.BigEndian.AppendUint64(nil, newRequest)
	if units > 1 {
		request = append(request, make([]byte, units*512)...)
	}
	c.units, c.data = units, wire.AppendBytes(nil, request)
}

// moveTo gives all of a crowd the address of another crowd's first connection.
func (c *crowd) moveTo(other *crowd) *crowd {
	for _, from := range c.callers {
		from.share.Flow.Client, from.addressLoad = other.callers[0].share.Flow.Client, other.callers[0].addressLoad
	}
	return c
}

// run lets the crowds send for the given time, and returns the share of the leader's capacity that they were served.
func (m *loadModel) run(duration time.Duration, crowds ...*crowd) (utilization float64) {
	for _, c := range crowds {
		c.served, c.refused, c.failedLate, c.longestWait = 0, 0, 0, 0
	}
	for range duration.Milliseconds() {
		for _, c := range crowds {
			for i := int(m.now.UnixMilli() % int64(c.every)); i < len(c.callers); i += c.every {
				if from := c.callers[i]; c.window == 0 || from.load < c.window {
					from.send(m.now)
				}
			}
		}
		if m.now = m.now.Add(time.Millisecond); m.weather != nil {
			m.weather()
		}
		m.lead()
		for _, g := range m.gateways {
			g.step(m.now)
		}
	}
	for _, c := range crowds {
		utilization += float64(c.served*c.units) / float64(m.capacity*duration.Milliseconds())
	}
	return utilization
}

func (from *caller) send(now time.Time) {
	g, units := from.gateway, int64(from.calls)*from.units
	load := ratelimit.Load{AllConnections: *from.addressLoad + units, Connection: from.load + units}
	if g.waiting.refuses(now, from.share, units) || !g.backlog.reserve(load, units) {
		from.refused += int64(from.calls)
		return
	}
	*from.addressLoad, from.load = load.AllConnections, load.Connection
	for range from.calls {
		from.sent++
		call := &modelCall{caller: from, number: from.sent, arrived: now}
		g.waiting.add(now, &Request{Ctx: call, Units: from.units, share: from.share, arrived: now})
	}
}

// lead does one millisecond of the leader's work.
func (m *loadModel) lead() {
	if m.epoch == 0 {
		m.queued, m.answers = nil, nil
	}
	m.worked += m.capacity
	for len(m.queued) > 0 && m.worked >= m.queued[0].units {
		m.worked -= m.queued[0].units
		m.queued[0].due = m.now.Add(m.distance)
		m.answers, m.queued = append(m.answers, m.queued[0]), m.queued[1:]
	}
	m.available += m.capacity
	if len(m.queued) == 0 {
		m.idle, m.worked = m.idle+m.worked, 0
	}
	for ; len(m.answers) > 0 && !m.now.Before(m.answers[0].due); m.answers = m.answers[1:] {
		m.answers[0].from.post(forwardertest.Answer(m.answers[0].submit))
	}
	// The first heartbeat is in the first step, since a gateway is not ready before it.
	if m.now.UnixMilli()%beatEvery == m.beatPhase || m.now.Sub(modelStart) == time.Millisecond {
		m.grants.Review(m.now, true)
		for _, g := range m.gateways {
			g.post(m.heartbeat(g))
		}
	}
	if m.now.UnixMilli()%100 == 10 {
		m.nextGrants.Review(m.now, false)
		for _, g := range m.gateways {
			g.Receive(m.now, "b", new(protocol.Heartbeat))
		}
	}
}

// post sends the gateway a message of the leader.
func (g *modelGateway) post(message any) {
	if !g.isDeaf {
		g.inbox = append(g.inbox, modelMessage{message, g.model.now.Add(g.link)})
	}
}

// heartbeat returns the leader's next heartbeat to a gateway.
func (m *loadModel) heartbeat(to *modelGateway) any {
	if m.epoch == 0 {
		return new(protocol.Disconnected)
	}
	heartbeat := forwardertest.LeaderHeartbeat(promise.Epoch(1 + m.elections))
	heartbeat.Counter = uint64(m.now.UnixMilli() / beatEvery)
	if !to.ignoresGrants {
		heartbeat.Grant = m.grants.For(to.name)
	}
	for _, frames := range [][]modelFrame{m.answers, m.queued} {
		for _, frame := range frames {
			if s := frame.submit; frame.from == to {
				heartbeat.OldestWaiting = protocol.FrameID{Incarnation: s.Incarnation, Session: s.Session, Frame: s.Frame}
				return heartbeat
			}
		}
	}
	return heartbeat
}

func (g *modelGateway) step(now time.Time) {
	for ; len(g.inbox) > 0 && !now.Before(g.inbox[0].due); g.inbox = g.inbox[1:] {
		g.Receive(now, "a", g.inbox[0].message)
		if heartbeat, ok := g.inbox[0].message.(*protocol.Heartbeat); ok {
			g.waiting.heed(heartbeat.Grant)
		}
	}
	if g.model.isOutbid {
		g.waiting.standing.excuse(now)
	}
	g.Tick(now)
	if room := g.Room(now); g.waiting.hasWork(now, room) {
		overdue, batch := g.waiting.take(now, room, cmp.Or(g.cores, maxFresh))
		for _, p := range overdue {
			g.end(now, p.Ctx.(*modelCall), refusal.Overloaded)
		}
		for _, p := range batch {
			g.waiting.unitsAhead += p.Units
			g.Submit(p.arrived, p.Ctx.(*modelCall).data, p.Ctx.(*modelCall))
		}
	}
	for _, result := range g.Flush(now) {
		g.waiting.end(now, result.Tag.units)
		g.end(now, result.Tag, result.Outcome.Refusal)
	}
	offered, refused := g.waiting.takeOffered()
	g.NoteOffered(now, offered, refused)
	g.Room(now)
}

func (g *modelGateway) end(now time.Time, call *modelCall, reason refusal.Reason) {
	g.backlog.remove(call.units)
	*call.addressLoad -= call.units
	call.load -= call.units
	call.longestWait = max(call.longestWait, now.Sub(call.arrived))
	if reason != refusal.None {
		call.failedLate++
		return
	}
	if call.number < call.answered {
		g.model.t.Fatalf("call %d of a connection was served after call %d", call.number, call.answered)
	}
	call.answered = call.number
	call.served++
}

// wantServed checks that a crowd lost nothing in the last run, and waited no longer than that.
func (m *loadModel) wantServed(when string, c *crowd, within time.Duration) {
	m.t.Helper()
	if c.refused+c.failedLate > 0 || c.longestWait > within {
		m.t.Errorf("%s, %d calls were refused at once and %d later, and one waited %v",
			when, c.refused, c.failedLate, c.longestWait)
	}
}

// TestTheHeaviestClientLosesFirst offers at least three times the capacity, beside honest clients (G16).
// Guarantees: G16.
func TestTheHeaviestClientLosesFirst(t *testing.T) {
	t.Parallel()
	for name, floodBeside := range map[string]func(m *loadModel, honest *crowd) *crowd{
		"18 connections":      func(m *loadModel, _ *crowd) *crowd { return m.crowd(18, 1, 18, 100) },
		"the largest batches": func(m *loadModel, _ *crowd) *crowd { return m.crowd(18, 1, 180, 1000) },
		"at the same address": func(m *loadModel, honest *crowd) *crowd { return m.crowd(18, 1, 18, 100).moveTo(honest) },
		"many addresses":      func(m *loadModel, _ *crowd) *crowd { return m.crowd(180, 180, 2, 1) },
		"many connections":    func(m *loadModel, _ *crowd) *crowd { return m.crowd(2700, 1, 30, 1) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := newLoadModel(t, 3)
			honest := m.crowd(30, 1, 300, 1)
			flood := floodBeside(m, honest)
			m.run(time.Second, honest)
			m.run(5*time.Second, honest, flood)
			m.wantServed("as the flood began", honest, 500*time.Millisecond)
			if flood.failedLate > flood.refused/20 {
				t.Errorf("as the flood began, %d of its calls were refused late", flood.failedLate)
			}
			utilization := m.run(2*time.Second, honest, flood)
			m.wantServed("in the flood", honest, 300*time.Millisecond)
			if utilization < 0.99 || flood.longestWait > time.Second {
				t.Errorf("%.0f%% of the capacity is served, and the flood waits %v", 100*utilization, flood.longestWait)
			}
			flood.every *= 12
			m.run(time.Second, honest, flood)
			m.run(time.Second, honest, flood)
			m.wantServed("after the flood", flood, time.Second)
			m.run(time.Second, honest, flood)

			control := newLoadModel(t, 3) // It has the same load, and never had the flood.
			light := control.crowd(30, 1, 300, 1)
			calm := floodBeside(control, light)
			calm.every = flood.every
			control.run(3*time.Second, light, calm)
			m.wantServed("2 s after the flood", honest, calm.longestWait+10*time.Millisecond)
			m.wantServed("2 s after the flood", flood, calm.longestWait+10*time.Millisecond)
		})
	}
}

func TestGatewaysShareADistantLeaderEquallyAndKeepItBusy(t *testing.T) {
	t.Parallel()
	m := newLoadModel(t, 3)
	m.distance = 35 * time.Millisecond
	var floods []*crowd
	for _, g := range m.gateways { // Each flood finds the earlier ones in possession.
		flood := m.crowd(10, 1, 10, 30)
		for _, from := range flood.callers {
			from.gateway = g
		}
		floods = append(floods, flood)
		m.run(time.Second, floods...)
	}
	m.run(4*time.Second, floods...)
	if used := m.run(4*time.Second, floods...); used < 0.95 {
		t.Errorf("%.0f%% of the capacity is served", 100*used)
	}
	for _, flood := range floods {
		if flood.served < 4000*servedEachMs/4 {
			t.Errorf("one of three gateways serves %d of %d", flood.served, 4000*servedEachMs)
		}
	}
}

func TestALightClientDoesNotWaitBehindTheFramesThatHaveBeenSent(t *testing.T) {
	t.Parallel()
	m := newLoadModel(t, 1)
	light, flood := m.crowd(1, 1, 50, 1), m.crowd(18, 1, 18, 100)
	m.run(2*time.Second, light, flood)
	m.run(time.Second, light, flood)
	m.wantServed("in the flood", light, 50*time.Millisecond)
}

func TestNoRequestIsHeldBackForALeaderThatHasStalled(t *testing.T) {
	t.Parallel()
	m := newLoadModel(t, 1)
	clients := m.crowd(200, 1, 10, 1)
	m.run(100*time.Millisecond, clients)
	m.capacity = 0
	m.run(forwarder.UnavailableAfter-100*time.Millisecond, clients)
	m.wantServed("before they had waited as long as a failover may take", clients, time.Second)
}

func TestAnAPIKeyIsServedInProportionToItsRate(t *testing.T) {
	t.Parallel()
	m := newLoadModel(t, 1)
	maker, flood := m.crowd(1, 1, 1, 4), m.crowd(180, 180, 2, 1)
	maker.callers[0].share.Rate = 20_000
	m.run(3*time.Second, maker, flood)
	m.wantServed("beside a flood from many addresses", maker, 500*time.Millisecond)
}

func TestWhatIsAdmittedAsOverloadBeginsIsAnsweredInTime(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ capacity, addresses int }{{5, 1}, {5, 150}, {20, 1}, {20, 600}, {100, 1}, {100, 3000}} {
		m := newLoadModel(t, 1)
		m.capacity = int64(c.capacity)
		flood := m.crowd(30*c.capacity, c.addresses, 10, 1)
		m.run(10*time.Second, flood)
		if flood.failedLate > 0 || flood.refused == 0 || flood.longestWait >= forwarder.UnavailableAfter {
			t.Errorf("%+v: %d were refused at once and %d late", c, flood.refused, flood.failedLate)
		}
	}
}

func TestAMarketMakerWithoutAKeyIsServedBesideManyLightConnections(t *testing.T) {
	t.Parallel()
	m := newLoadModel(t, 1)
	maker, flood := m.crowd(1, 1, 1, 3), m.crowd(2700, 1, 30, 1)
	m.run(4*time.Second, maker, flood)
	m.wantServed("beside the flood", maker, 500*time.Millisecond)
}

func TestWavesAreShedOnlyIfTheyExceedTheCapacityOnAverage(t *testing.T) {
	t.Parallel()
	for calm, isShed := range map[time.Duration]bool{150 * time.Millisecond: true, 850 * time.Millisecond: false} {
		m := newLoadModel(t, 1)
		waves, refused := m.crowd(1, 1, 1, 3*servedEachMs), int64(0)
		for range 6 {
			m.run(150*time.Millisecond, waves)
			refused += waves.refused
			m.run(calm)
		}
		if (refused > 0) != isShed {
			t.Errorf("with %v between waves, %d are refused", calm, refused)
		}
	}
}

func TestRepeatedFailoversToAnUnevenLeaderAreNotOverload(t *testing.T) {
	t.Parallel()
	m := newLoadModel(t, 1)
	clients := m.crowd(400, 1, 10, 1)
	random := rand.New(rand.NewPCG(1, 2))
	for failover := range 5 {
		m.capacity, m.epoch = 0, uint64(failover%2)
		m.run(1500*time.Millisecond, clients)
		m.epoch = 1
		lost := clients.refused + clients.failedLate
		for range 500 {
			m.capacity = 25 + random.Int64N(60)
			m.run(10*time.Millisecond, clients)
			lost += clients.refused + clients.failedLate
		}
		if waiting := m.gateways[0].backlog.units.Load(); lost > 0 || waiting > 4096 {
			t.Fatalf("through failover %d, %d refused and %d waiting", failover, lost, waiting)
		}
	}

	m.capacity = 25
	m.run(4*time.Second, clients)
	if used := m.run(5*time.Second, clients); clients.refused == 0 || used < 0.99 || clients.longestWait > 250*time.Millisecond {
		t.Fatalf("in lasting overload, %.1f%% of the capacity is served, within %v", 100*used, clients.longestWait)
	}
	m.capacity = 50
	m.run(time.Second, clients)
	m.run(time.Second, clients)
	m.wantServed("after the leader had recovered", clients, 20*time.Millisecond)
}

func TestABurstIsNotShed(t *testing.T) {
	t.Parallel()
	m := newLoadModel(t, 1)
	burst := m.crowd(1, 1, 1, 3*servedEachMs)
	for range 3 {
		m.run(300*time.Millisecond, burst)
		m.wantServed("in a burst", burst, time.Second)
		m.run(time.Second)
	}
}

func TestALoadNearTheCapacityIsNotShed(t *testing.T) {
	t.Parallel()
	m := newLoadModel(t, 3)
	clients := m.crowd(280, 1, 10, 1)
	random := rand.New(rand.NewPCG(1, 2))
	for range 500 {
		m.capacity = random.Int64N(2*servedEachMs + 1)
		m.run(20*time.Millisecond, clients)
		m.wantServed("with a leader of uneven speed", clients, time.Second)
	}
}

// TestAFailoverIsNotOverloadButASlowLeaderIs uses leaders with little capacity to spare, so the backlog of each failover
// takes seconds to drain.
// Guarantees: G16.
func TestAFailoverIsNotOverloadButASlowLeaderIs(t *testing.T) {
	t.Parallel()
	m := newLoadModel(t, 1)
	clients, used := m.slowDownAfterFailovers()
	if clients.refused == 0 || used < 0.99 || clients.longestWait > 250*time.Millisecond {
		t.Fatalf("in lasting overload, %.0f%% of the capacity is served, within %v", 100*used, clients.longestWait)
	}
	m.capacity = 25
	m.run(time.Second, clients)
	m.run(time.Second, clients)
	m.wantServed("after the leader had recovered", clients, 20*time.Millisecond)
}

// slowDownAfterFailovers returns the clients of its lasting overload, and the share of the capacity that they were served.
func (m *loadModel) slowDownAfterFailovers() (*crowd, float64) {
	clients := m.crowd(200, 1, 10, 1)
	for _, c := range []struct {
		gap      time.Duration
		capacity int64
	}{{200 * time.Millisecond, 22}, {1500 * time.Millisecond, 27}} {
		for _, epochInGap := range []uint64{0, 1} { // The leader dies, or is silent.
			m.run(100*time.Millisecond, clients)
			m.capacity, m.epoch = 0, epochInGap
			m.run(c.gap, clients)
			m.wantServed("in a failover", clients, time.Second)
			m.capacity, m.epoch = c.capacity, 1
			m.run(5*time.Second, clients)
			m.wantServed("after a failover", clients, c.gap+500*time.Millisecond)
		}
	}

	m.capacity = 12
	m.run(6*time.Second, clients)
	return clients, m.run(2*time.Second, clients)
}

// Guarantees: G58.
func TestNothingIsShedWhileASlowLeaderMakesWay(t *testing.T) {
	t.Parallel()
	for _, slow := range []int64{4, 10, 15} {
		m := newLoadModel(t, 1)
		clients := m.crowd(200, 1, 10, 1)
		m.run(3*time.Second, clients)
		m.capacity = slow
		for since := 0; since < 1700; since += 25 {
			if isOutbid := since >= 500; isOutbid {
				m.gateways[0].waiting.standing.excuse(m.now)
			}
			m.run(25*time.Millisecond, clients)
			m.wantServed("behind the slow leader", clients, 2*time.Second)
		}
		m.capacity = servedEachMs
		m.run(4*time.Second, clients)
		m.wantServed("after the hand-over", clients, 2*time.Second)
	}
}

// TestTheCapacityOutlastsTheLongestFailover gives one IP address a third of the full load of 40,000 requests a second,
// and one connection from that IP address an eighth of that third. The rates assume that a request takes 1.6 units.
func TestTheCapacityOutlastsTheLongestFailover(t *testing.T) {
	t.Parallel()
	m := newLoadModel(t, 1)
	m.epoch = 0
	many := m.crowd(210, 1, 10, 1)
	busy := m.crowd(1, 1, 1, 3).moveTo(many)
	if m.run(forwarder.UnavailableAfter, many, busy); many.refused+busy.refused > 0 {
		t.Errorf("%d and %d were refused", many.refused, busy.refused)
	}
}

func TestALongRoundTripAloneIsNotOverload(t *testing.T) {
	t.Parallel()
	for _, units := range []int64{1, 4, 250} {
		m := newLoadModel(t, 1)
		clients := m.crowd(int(1500/units), 1, 100, 1)
		clients.resize(units)
		m.run(time.Second, clients)
		m.distance = 250 * time.Millisecond
		m.run(10*time.Second, clients)
		m.wantServed("when the round trip grew", clients, 2*time.Second)
		m.run(time.Second, clients)
		m.wantServed("with a long round trip", clients, m.distance+100*time.Millisecond)
	}
}

func TestAFloodThatFitsIntoAnOldBudgetDoesNotQueueAtTheLeader(t *testing.T) {
	t.Parallel()
	m := newLoadModel(t, 1)
	honest, flood := m.crowd(5, 1, 50, 1), m.crowd(32, 2, 20, 1)
	flood.resize(1000)
	flood.window = flood.units
	m.capacity = 1000 // The log's rate limit allows such a burst.
	m.run(200*time.Millisecond, honest, flood)
	m.capacity = 64
	m.run(3*time.Second, honest, flood)
	m.run(5*time.Second, honest, flood)
	if m.wantServed("in the flood", honest, 300*time.Millisecond); flood.refused == 0 {
		t.Error("nothing is refused")
	}
}

// TestAFloodOfLargeRequestsBearsItsOwnCost has each flooder wait for its answers, so its queue does not grow, and is
// answered in lumps.
func TestAFloodOfLargeRequestsBearsItsOwnCost(t *testing.T) {
	t.Parallel()
	for _, capacity := range []int64{25, 200} {
		m := newLoadModel(t, 1)
		m.capacity = capacity
		honest, flood := m.crowd(50, 1, 50, 1), m.crowd(32, 2, 20, 1)
		flood.resize(1000)
		flood.window = flood.units
		m.run(time.Second, honest, flood)
		m.wantServed("as the flood began", honest, time.Second)
		if flood.refused == 0 {
			t.Errorf("at a capacity of %d, nothing is refused in the first second", capacity)
		}
		m.run(2500*time.Millisecond, honest, flood)
		m.wantServed("as the flood began", honest, time.Second)
		used := m.run(5*time.Second, honest, flood)
		// A light client waits for the leader's queue, and for the large requests that overshoot the budget.
		m.wantServed("in the flood", honest, 100*time.Millisecond+time.Duration(7*flood.units/capacity)*time.Millisecond)
		if flood.refused == 0 || used < 0.8 {
			t.Errorf("%d of the flood are refused, and %.0f%% of the capacity is served", flood.refused, 100*used)
		}
		m.run(2*time.Second, honest)
		m.run(time.Second, honest)
		m.wantServed("2 s after the flood", honest, 20*time.Millisecond)
	}
}
