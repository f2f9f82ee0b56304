package penalty

import (
	"cmp"
	"encoding/json"
	"os"
	"slices"
	"testing"

	"github.com/holiman/uint256"
)

// Guarantees: G7.
func TestTheCasesThatTheClientsShare(t *testing.T) {
	var cases []struct {
		Name                                 string
		Fees, BaseFees, Penalty, Most, Least uint64
		MinPenalty                           *uint64
	}
	text, err := os.ReadFile("../../../promise/testdata/penalties.json")
	if err = cmp.Or(err, json.Unmarshal(text, &cases)); err != nil || len(cases) == 0 {
		t.Fatalf("the table has no cases: %v", err)
	}
	rates := Rates{Multiple: 10, Max: uint256.Int{1000}, Large: uint256.Int{100}}
	for _, c := range cases {
		terms := &Terms{Cap: uint256.Int{c.Penalty}, Min: uint256.Int{*cmp.Or(c.MinPenalty, &c.Penalty)}}
		most, least := rates.Full(uint256.Int{c.Fees}, terms), rates.Floor(uint256.Int{c.BaseFees}, terms)
		if most != (uint256.Int{c.Most}) || least != (uint256.Int{c.Least}) {
			t.Errorf("%s gets from %s to %s wei; want %d to %d", c.Name, &least, &most, c.Least, c.Most)
		}
	}
}

func TestNoFeeOverflows(t *testing.T) {
	rates, half := Rates{Multiple: 2, Max: uint256.Int{1000}}, uint256.Int{3: 1 << 63}
	if bought := rates.Bought(Fee(2, half)); bought != rates.Max || rates.Bought(half) != rates.Max {
		t.Errorf("the highest fee buys %s wei", &bought)
	}
}

// Guarantees: G52.
func TestAJoinedChainBearsItsOwnMissInAnOutageBeforeAnotherDoes(t *testing.T) {
	kept, dropped := JudgedLeg{HasOwnEther: true}, JudgedLeg{HasOwnEther: true, IsMissed: true, IsExcused: true}
	if bearers := Bearers([]JudgedLeg{kept, dropped}); !slices.Equal(bearers, []int{1, 0}) {
		t.Errorf("the bearers are the legs %v", bearers)
	}
}
