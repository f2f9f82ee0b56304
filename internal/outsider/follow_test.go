package outsider

import (
	"context"
	"errors"
	"math/big"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/keelhaul/keelhaul/internal/chain/machine"
	"github.com/keelhaul/keelhaul/internal/core/evm"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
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

func TestACallOfAnyUsualContractMayCreateOthers(t *testing.T) {
	for to, want := range map[string]bool{
		"0x4e59b44847b379578588920cA78FbF26c0B4956C": true, // the deployment factory
		"0x914d7Fec6aaC8cd542e72Bca78B30650d45643d7": true, // Safe's factory
		"0xcA11bde05977b3631167028862bE2a173976CA11": true, // Multicall3
		"0x0000000071727De22E5E9d8BAf0edAc6f37da032": true, // an EntryPoint
		genesis.DepositVault.Hex():                   false,
		rulestest.Bob.Hex():                          false,
	} {
		tx := &types.LegacyTx{To: new(common.HexToAddress(to)), Gas: 90_000, GasPrice: big.NewInt(1e9)}
		raw, err := types.MustSignNewTx(rulestest.BobKey, types.NewEIP155Signer(big.NewInt(7001)), tx).MarshalBinary()
		rulestest.Must(t, err)
		header, f := evm.NewHeader(), new(Follower)
		header.Number = big.NewInt(1)
		b := &machine.PublicBlock{Txs: []hexutil.Bytes{raw}}
		b.Header.Executed = evm.Encode(header)
		if f.count(b); f.MayHaveContracts != want {
			t.Errorf("after a call of %s, MayHaveContracts is %t", to, !want)
		}
	}
}
