package workload

import (
	"math"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
)

const example = `{
  "name": "example", "seed": 7, "accounts": 1000, "connections": 4,
  "chains": {"ferrow": {"weight": 0.75, "gasLimit": 5000000, "offsetMs": 300}, "quay": {"weight": 0.25}},
  "senders": {"hot": 3, "hotShare": 0.55, "zipf": 1},
  "legs": {"1": 0.8, "2": 0.2},
  "transactions": [{"share": 0.9, "gas": 21000}, {"share": 0.1, "gas": 50000, "dataBytes": 100}],
  "nextBlockOnly": 0.25,
  "noise": {"conflict": 0.1},
  "phases": [
    {"seconds": 10, "rate": 4000},
    {"seconds": 10, "rate": 0, "rampTo": 8000, "noise": {}, "legs": {"1": 1}, "weights": {"quay": 1}, "recipients": {"hot": 1, "hotShare": 1}}
  ],
  "network": {"escrowEther": 0.5, "accountGasShare": 0.25},
  "faults": [{"at": 3, "do": "lag", "target": "quay", "ms": 250}]
}`

// parseExample returns the example workload and the default genesis.
func parseExample(t *testing.T) (*Workload, *genesis.Genesis) {
	w, err := Parse([]byte(example))
	if err != nil {
		t.Fatal(err)
	}
	return w, genesis.Default(time.Now())
}

func TestTheShippedWorkloadsLoad(t *testing.T) {
	paths, _ := filepath.Glob("../../../workloads/*.json")
	if len(paths) == 0 {
		t.Fatal("found no workloads")
	}
	for _, path := range paths {
		if _, err := Load(path); err != nil {
			t.Error(err)
		}
	}
}

func TestErrorsNameTheField(t *testing.T) {
	for _, c := range [][3]string{
		{`"rampTo"`, `"rampUpTo"`, `unknown field "rampUpTo"`},
		{`"escrowEther"`, `"public": true, "escrowEther"`, "a public network takes no faults"},
		{`"seed": 7,`, `"seed": 7`, "line 2"},
		{`"accounts": 1000`, `"accounts": "many"`, "accounts"},
		{`"connections": 4`, `"connections": 0`, "set connections"},
		{`"offsetMs"`, `"slotMs": 199, "offsetMs"`, ".slotMs to between 200 and 12000"},
		{`"offsetMs": 300`, `"offsetMs": 2000`, "chains.ferrow.offsetMs"},
		{`"hot": 3`, `"hot": 3000`, "senders.hot"},
		{`"hot": 1,`, `"hot": 0,`, "phases[1].recipients.hot"},
		{`"2": 0.2`, `"3": 0.2`, "requests of 3 legs"},
		{`"gas": 50000`, `"gas": 22000`, "transactions[1].gas to between 25000"},
		{`{"quay": 1}`, `{"tallis": 1}`, `phases[1].weights has "tallis"`},
		{`"at": 3`, `"at": 21`, "faults[0].at"},
		{`"lag"`, `"melt"`, `faults[0].do is "melt"`},
		{`, "ms": 250`, ``, "faults[0].ms"},
		{`"lag"`, `"power"`, "leave out faults[0].ms"},
		{`"ms": 250`, `"ms": 250, "percent": 1`, "leave out faults[0].percent"},
		{`"ms": 250`, `"ms": 3600001`, "between 1 and 3600000"},
	} {
		_, err := Parse([]byte(strings.Replace(example, c[0], c[1], 1)))
		if err == nil || !strings.Contains(err.Error(), c[2]) {
			t.Errorf("with %s: got %v, want %q", c[1], err, c[2])
		}
	}
}

func TestShape(t *testing.T) {
	w, g := parseExample(t)
	w.Shape(g)
	ferrow := g.Chains[0]
	quay := g.Chains[3]
	chainsMatch := ferrow.GasLimit == 5e6 && ferrow.OffsetMs == 300 && quay.GasLimit == 2e9
	if !chainsMatch || g.Escrow.Uint64() != 5e17 || g.AccountGasShareBps != 2500 {
		t.Errorf("the genesis is %+v", g)
	}
}

func TestTheSeedFixesEveryDraw(t *testing.T) {
	w, g := parseExample(t)
	first := slices.Collect(w.Arrivals(g))
	if !reflect.DeepEqual(first, slices.Collect(w.Arrivals(g))) {
		t.Error("one seed gave two runs")
	}
	w.Seed++
	if reflect.DeepEqual(first, slices.Collect(w.Arrivals(g))) {
		t.Error("two seeds gave one run")
	}
}

func TestArrivalsFollowTheFile(t *testing.T) {
	w, g := parseExample(t)
	all := slices.Collect(w.Arrivals(g))
	expect := func(what string, from, to time.Duration, want float64, is func(Arrival) bool) {
		got := 0.0
		for _, a := range all {
			if a.At >= from*time.Second && a.At < to*time.Second && is(a) {
				got++
			}
		}
		if math.Abs(got-want) > 4*math.Sqrt(want) {
			t.Errorf("%s: %v, want about %v", what, got, want)
		}
	}
	const sent = 44_000
	expect("valid", 0, 10, 40_000, func(a Arrival) bool { return a.Kind == Valid })
	expect("conflicts", 0, 10, 4000, func(a Arrival) bool { return a.Kind == Conflict })
	expect("the hottest sender", 0, 10, sent*0.3, func(a Arrival) bool { return a.Sender == 0 })
	expect("the third", 0, 10, sent*0.1, func(a Arrival) bool { return a.Sender == 2 })
	expect("bundles", 0, 10, sent*0.2, func(a Arrival) bool {
		return len(a.Legs) == 2 && a.Legs[0].Chain != a.Legs[1].Chain
	})
	expect("first on Quay", 0, 10, sent*0.25, func(a Arrival) bool { return a.Legs[0].Chain == 3 })
	expect("with data", 0, 10, sent*0.1, func(a Arrival) bool { return a.Legs[0].Transaction.DataBytes == 100 })
	expect("next block only", 0, 10, sent*0.25, func(a Arrival) bool { return a.NextBlockOnly })
	expect("the ramp's first half", 10, 15, 10_000, func(Arrival) bool { return true })
	expect("its second half", 15, 20, 30_000, func(Arrival) bool { return true })
	expect("not as the phase says", 10, 20, 0, func(a Arrival) bool {
		return a.Kind != Valid || len(a.Legs) != 1 || a.Legs[0].Chain != 3 || a.Legs[0].Recipient != 999
	})
}

func TestScalingKeepsBlocksAsFull(t *testing.T) {
	w, err := Load("../../../workloads/steady.json")
	if err != nil {
		t.Fatal(err)
	}
	w.Chains["quay"] = Chain{Weight: 0.24} // with the default capacity
	if err := w.Scale(10_000); err != nil {
		t.Fatal(err)
	}
	got := [...]float64{
		w.Phases[0].Rate, *w.Phases[0].RampTo, w.Phases[1].Rate, float64(w.Chains["otterby"].GasLimit),
		float64(w.Chains["quay"].GasLimit),
	}
	if want := [...]float64{2500, 10_000, 10_000, 360e6, 500e6}; got != want {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestARampThatIsCutShortEndsAtTheRateThatItReached(t *testing.T) {
	w, err := Parse([]byte(example))
	if err != nil {
		t.Fatal(err)
	}
	shortened := w.Until(17500 * time.Millisecond)
	if shortened.Duration() != 17500*time.Millisecond || shortened.PeakRate() != 6000 || w.PeakRate() != 8000 {
		t.Errorf("it lasts %v and peaks at %v, and the whole peaks at %v",
			shortened.Duration(), shortened.PeakRate(), w.PeakRate())
	}
}
