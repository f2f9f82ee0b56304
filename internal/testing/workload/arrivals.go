package workload

import (
	"iter"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
)

// A Kind says whether a request is valid, or else which kind of noise it is. Noise is the extra requests that must not
// get a promise of their own.
type Kind uint8

// These are the kinds of request. Their values are stored in histories, and must not change.
const (
	Valid Kind = iota
	Duplicate
	Conflict
	Overspend
	Invalid
	Hijack
)

func (k Kind) String() string {
	return [...]string{"valid", "duplicate", "conflict", "overspend", "invalid", "hijack"}[k]
}

// MustBeRefused reports whether no request of that kind may ever be admitted.
func (k Kind) MustBeRefused() bool { return k >= Overspend }

// An Arrival is one scheduled request. Accounts are numbers below Workload.Accounts.
type Arrival struct {
	Serial         uint64 // counts all arrivals, from 1
	At             time.Duration
	Kind           Kind
	Sender         uint32
	NextBlockOnly  bool
	IsBound        bool
	AwaitsDelivery bool
	AsksResults    bool
	Legs           []Leg
}

// A Leg is one transaction of an arrival. Chain is an index in the genesis.
type Leg struct {
	Chain       uint8
	Recipient   uint32
	Transaction *Transaction
}

// Arrivals yields the whole run's requests in order of time, for a network that has the workload's chains.
func (w *Workload) Arrivals(g *genesis.Genesis) iter.Seq[Arrival] {
	return func(yield func(Arrival) bool) {
		random := rand.New(rand.NewPCG(uint64(w.Seed), 0))
		serial := uint64(0)
		for i, phase := range w.Phases {
			t := w.traffic(i, g)
			begins := w.Begins(i)
			for seconds := range phase.arrivalTimes(random, t.kinds.total()) {
				a := t.draw(random)
				if slices.ContainsFunc(a.Legs, func(l Leg) bool { return g.Chains[l.Chain].IsEVM() }) {
					a.Sender %= TokenHolders
					a.AsksResults = t.results > 0 && random.Float64() < t.results
				}
				serial++
				a.Serial = serial
				a.At = begins + Seconds(seconds)
				if !yield(a) {
					return
				}
			}
		}
	}
}

// arrivalTimes yields the times of a Poisson process at scale times the phase's rate, in seconds. For a ramp it draws
// at the peak rate, and keeps each arrival with a probability that follows the ramp.
func (p *Phase) arrivalTimes(random *rand.Rand, scale float64) iter.Seq[float64] {
	peak := max(p.Rate, p.lastRate())
	return func(yield func(float64) bool) {
		for at := 0.0; peak > 0; {
			at += random.ExpFloat64() / (peak * scale)
			if at >= p.Seconds {
				return
			}
			if random.Float64()*peak < p.rateAt(at) && !yield(at) {
				return
			}
		}
	}
}

// traffic is one phase's mix, ready to draw from.
type traffic struct {
	workload                          *Workload
	kinds, legs, chains, transactions weightedChoice
	senders, recipients               accountPicker
	nextBlockOnly, bound, delivered   float64
	results                           float64
}

func (w *Workload) traffic(phase int, g *genesis.Genesis) *traffic {
	m := w.mix(phase)
	t := &traffic{
		workload: w, nextBlockOnly: *m.NextBlockOnly, bound: *m.Bound, delivered: *m.Delivered, results: *m.Results,
		senders: newAccountPicker(w.Accounts, *m.Senders), recipients: newAccountPicker(w.Accounts, *m.Recipients),
	}
	for _, share := range []float64{1, m.Noise.Duplicate, m.Noise.Conflict, m.Noise.Overspend, m.Noise.Invalid, m.Noise.Hijack} {
		t.kinds.add(share)
	}
	for i, chain := range g.Chains {
		t.chains.add(w.Weight(phase, chain.Name))
		t.legs.add(m.Legs[i+1])
	}
	for _, transaction := range w.Transactions {
		t.transactions.add(transaction.Share)
	}
	return t
}

// draw returns a random request. The order of its draws decides what a seed produces, and must not change.
func (t *traffic) draw(random *rand.Rand) Arrival {
	a := Arrival{
		Kind:          Kind(t.kinds.draw(random)),
		Sender:        t.senders.draw(random),
		NextBlockOnly: random.Float64() < t.nextBlockOnly,
	}
	a.IsBound = a.Kind == Hijack || t.bound > 0 && random.Float64() < t.bound
	a.AwaitsDelivery = t.delivered > 0 && random.Float64() < t.delivered
	count := 1 + t.legs.draw(random)
	for len(a.Legs) < count {
		chain := uint8(t.chains.draw(random))
		if slices.ContainsFunc(a.Legs, func(l Leg) bool { return l.Chain == chain }) {
			continue
		}
		// Recipients count down from the last account, so that the hot pools are not also the hot senders.
		recipient := uint32(t.workload.Accounts) - 1 - t.recipients.draw(random)
		a.Legs = append(a.Legs, Leg{chain, recipient, &t.workload.Transactions[t.transactions.draw(random)]})
	}
	return a
}

// A weightedChoice draws an index with a probability in proportion to its weight. It holds the running sums of the
// weights.
type weightedChoice []float64

func (s *weightedChoice) add(weight float64) { *s = append(*s, s.total()+weight) }

func (s *weightedChoice) total() float64 {
	if len(*s) == 0 {
		return 0
	}
	return (*s)[len(*s)-1]
}

func (s *weightedChoice) draw(random *rand.Rand) int {
	point := random.Float64() * s.total()
	return sort.Search(len(*s)-1, func(i int) bool { return (*s)[i] > point })
}

// An accountPicker draws accounts with a Skew. It has a table of its own, because math/rand's Zipf needs an exponent
// above 1.
type accountPicker struct {
	Skew
	accounts int
	ranks    weightedChoice
}

func newAccountPicker(accounts int, skew Skew) accountPicker {
	c := accountPicker{Skew: skew, accounts: accounts}
	for rank := range skew.Hot {
		c.ranks.add(math.Pow(float64(rank+1), -skew.Zipf))
	}
	return c
}

func (c *accountPicker) draw(random *rand.Rand) uint32 {
	if c.Hot == c.accounts || random.Float64() < c.HotShare {
		return uint32(c.ranks.draw(random))
	}
	return uint32(c.Hot + random.IntN(c.accounts-c.Hot))
}
