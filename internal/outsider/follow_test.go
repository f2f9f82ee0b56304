package outsider

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/chain/machine"
	"github.com/keelhaul/keelhaul/internal/record/rules/rulestest"
)

func TestAFollowerLeavesADeadGatewayOrGivesUp(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	mirror, err := machine.NewMirror(rulestest.SmallGenesis(), 0, nil)
	rulestest.Must(t, err)
	dead, errDead := new(Gateway), errors.New("connection refused")
	for f, want := range map[*Follower]error{{Others: []*Gateway{{}}}: nil, {Patience: time.Nanosecond}: errDead} {
		f.Mirror, f.gateway = mirror, dead
		err := f.repeat(ctx, func() (bool, error) {
			if f.gateway == dead {
				return false, errDead
			}
			return true, nil
		})
		if !errors.Is(err, want) {
			t.Errorf("got %v, want %v", err, want)
		}
	}
}

func TestAFollowerOfAnEVMChainDoesNotVouchForAContract(t *testing.T) {
	for _, isEVM := range []bool{false, true} {
		g := rulestest.SmallGenesis()
		if isEVM {
			g.Chains[0].UseEVM()
		}
		mirror, err := machine.NewMirror(g, 0, nil)
		rulestest.Must(t, err)
		if got := (&Follower{Mirror: mirror, rules: g}).MayBeContract([20]byte{1}); got != isEVM {
			t.Errorf("with an EVM: %v; in doubt: %v", isEVM, got)
		}
	}
}

func TestAFollowerGivesUpOnAChainThatMakesNoBlocks(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	mirror, err := machine.NewMirror(rulestest.SmallGenesis(), 0, nil)
	rulestest.Must(t, err)
	f := &Follower{Mirror: mirror, Patience: time.Nanosecond}
	if err := f.repeat(ctx, func() (bool, error) { return false, nil }); !errors.Is(err, errNoFinalBlock) {
		t.Error(err)
	}
}
