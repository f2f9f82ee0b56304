package demo

import (
	"context"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
	"github.com/keelhaul/keelhaul/promise"
)

// lag outlasts the way from any promise to its seal.
const lag = 10 * time.Second

// askForSwap asks once for a swap from a new key, which has funds on a local network. The client chooses the fee.
func (s *story) askForSwap(ctx context.Context) (*promise.Receipt, error) {
	key, err := crypto.GenerateKey()
	if err != nil {
		return nil, err
	}
	var legs []client.Call
	for _, chain := range s.chains {
		legs = append(legs, client.Call{Chain: chain.Name, To: common.HexToAddress("0x5eaf00d"), Value: big.NewInt(params.Ether), Gas: 180_000})
	}
	return s.keelhaul.Pipeline(ctx, key).Send(client.Options{}, legs...).Wait()
}

// swap gets a verified promise for a new swap. Like a wallet, it asks again if the network is not ready.
func (s *story) swap(ctx context.Context) (r *promise.Receipt, took time.Duration, err error) {
	start := time.Now()
	for {
		r, err = s.askForSwap(ctx)
		if !errors.Is(err, client.ErrChainLagging) && !errors.Is(err, client.ErrUnavailable) || rest(ctx) != nil {
			return r, time.Since(start), err
		}
	}
}

// swapIntoLag makes Quay lag and gets a promise before that is noticed, which on a slow machine may take some tries.
func (s *story) swapIntoLag(ctx context.Context) (r *promise.Receipt, heal func(context.Context) error, err error) {
	for {
		if _, heal, err = s.network.Inject(ctx, devnet.Fault{Do: "lag", Target: "quay", Ms: int(lag.Milliseconds())}); err != nil {
			return nil, nil, err
		}
		if r, err = s.askForSwap(ctx); !errors.Is(err, client.ErrChainLagging) {
			return r, heal, err
		}
		if err := heal(ctx); err != nil {
			return nil, nil, err
		}
		for slots := []client.Slot{{}}; slices.ContainsFunc(slots, func(slot client.Slot) bool { return !slot.Accepting }); {
			slots, err = s.keelhaul.Slots(ctx)
			if err := errors.Join(err, rest(ctx)); err != nil {
				return nil, nil, err
			}
		}
	}
}

func (s *story) verdict(ctx context.Context, r *promise.Receipt, want client.Status) (client.Verdict, error) {
	verdict, err := s.keelhaul.WaitVerdict(ctx, r)
	if err == nil && verdict.Status != want {
		err = fmt.Errorf("promise %d is %s, not %s", r.Promise.Sequence, verdict.Status, want)
	}
	return verdict, err
}

func (s *story) sayPromise(r *promise.Receipt) {
	for i, leg := range r.Promise.Legs {
		s.say("    %.10s… will be at position %d of %s block %d,", leg.TxHash.Hex(), leg.Position, s.chainName(i), leg.BlockNumber)
	}
	s.say("    or %.10s… is paid %s ether.", r.Promise.Beneficiary.Hex(), ether(r.Promise.Penalty.ToBig()))
}

// sayLanding waits for the block of a leg, reads it as a wallet would, and fails unless the story is right.
func (s *story) sayLanding(ctx context.Context, r *promise.Receipt, i int, want bool) error {
	leg, url := r.Promise.Legs[i], s.gateway+"/chain/"+s.chains[i].Name
	var block *struct{ Transactions []common.Hash }
	for block == nil {
		if err := errors.Join(rest(ctx), jsonrpc.Call(ctx, url, &block, "eth_getBlockByNumber", hexutil.Uint64(leg.BlockNumber), false)); err != nil {
			return err
		}
	}
	landed := slices.Index(block.Transactions, leg.TxHash) == int(leg.Position)
	outcome := "without its leg"
	if landed {
		outcome = fmt.Sprintf("with its leg at position %d", leg.Position)
	}
	if landed != want {
		return fmt.Errorf("%s block %d sealed %s", s.chainName(i), leg.BlockNumber, outcome)
	}
	s.say("%s block %d has sealed, %s.", s.chainName(i), leg.BlockNumber, outcome)
	return nil
}

func (s *story) chainName(i int) string {
	name := s.chains[i].Name
	return strings.ToUpper(name[:1]) + name[1:]
}

func ether(wei *big.Int) string {
	return new(big.Float).Quo(new(big.Float).SetInt(wei), big.NewFloat(params.Ether)).Text('g', 6)
}

func rest(ctx context.Context) error {
	time.Sleep(20 * time.Millisecond)
	return ctx.Err()
}
