package demo

import (
	"context"
	"crypto/ecdsa"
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
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/promise"
)

// askForSwap asks once for a swap from a new key, which has funds on a local network. The client chooses the fee.
func (s *demo) askForSwap(ctx context.Context) (*promise.Receipt, error) {
	key, err := crypto.GenerateKey()
	if err != nil {
		return nil, err
	}
	return s.askForSwapOf(ctx, key)
}

func (s *demo) askForSwapOf(ctx context.Context, key *ecdsa.PrivateKey) (*promise.Receipt, error) {
	var legs []client.Call
	for _, chain := range s.chains {
		legs = append(legs, client.Call{
			Chain: chain.Name,
			To:    common.HexToAddress("0x5eaf00d"),
			Value: big.NewInt(params.Ether),
			Gas:   180_000,
		})
	}
	return s.keelhaul.Pipeline(ctx, key).Send(client.Options{}, legs...).Wait()
}

// swap gets a verified promise for a new swap. Like a wallet, it retries while the network is not ready.
func (s *demo) swap(ctx context.Context) (r *promise.Receipt, took time.Duration, err error) {
	start := time.Now()
	for {
		r, err = s.askForSwap(ctx)
		retryable := errors.Is(err, client.ErrChainLagging) || errors.Is(err, client.ErrUnavailable)
		if !retryable || pause(ctx) != nil {
			return r, time.Since(start), err
		}
	}
}

// bobsSwap gets a promise for a swap of a new user, whose key the demo keeps.
func (s *demo) bobsSwap(ctx context.Context) (r *promise.Receipt, err error) {
	if s.bob, err = crypto.GenerateKey(); err != nil {
		return nil, err
	}
	for {
		if err := s.awaitAccepting(ctx); err != nil {
			return nil, err
		}
		if r, err = s.askForSwapOf(ctx, s.bob); !errors.Is(err, client.ErrChainLagging) {
			return r, err
		}
	}
}

// awaitAccepting waits until every chain accepts requests.
func (s *demo) awaitAccepting(ctx context.Context) error {
	for {
		slots, err := s.keelhaul.Slots(ctx)
		if err := errors.Join(err, pause(ctx)); err != nil {
			return err
		}
		if !slices.ContainsFunc(slots, func(slot client.Slot) bool { return !slot.Accepting }) {
			return nil
		}
	}
}

// verdict waits for the verdict on a promise, and fails unless its status is want.
func (s *demo) verdict(ctx context.Context, r *promise.Receipt, want client.Status) (client.Verdict, error) {
	verdict, err := s.keelhaul.WaitVerdict(ctx, r)
	if err == nil && verdict.Status != want {
		err = fmt.Errorf("promise %d is %s, not %s", r.Promise.Sequence, verdict.Status, want)
	}
	return verdict, err
}

func (s *demo) printPromise(r *promise.Receipt) {
	for i, leg := range r.Promise.Legs {
		s.printf("    %.10s… will be at position %d of %s block %d,",
			leg.TxHash.Hex(), leg.Position, s.chainName(i), leg.BlockNumber)
	}
	s.printf("    or %.10s… is paid %s ether.", r.Promise.Beneficiary.Hex(), ether(r.Promise.Penalty.ToBig()))
}

// checkInclusion waits for the block of leg i, and reads it as a wallet would. It fails unless the leg is in its place.
func (s *demo) checkInclusion(ctx context.Context, r *promise.Receipt, i int) error {
	leg := r.Promise.Legs[i]
	url := s.gateway + "/chain/" + s.chains[i].Name
	var block *struct{ Transactions []common.Hash }
	for block == nil {
		paused := pause(ctx)
		err := jsonrpc.Call(ctx, url, &block, "eth_getBlockByNumber", hexutil.Uint64(leg.BlockNumber), false)
		if errors.Is(err, refusal.Unavailable) { // The block has sealed, and is on its way to settlement.
			err = nil
		}
		if err := errors.Join(paused, err); err != nil {
			return err
		}
	}
	if slices.Index(block.Transactions, leg.TxHash) != int(leg.Position) {
		return fmt.Errorf("%s block %d sealed without its leg", s.chainName(i), leg.BlockNumber)
	}
	s.printf("%s block %d has sealed, with its leg at position %d.", s.chainName(i), leg.BlockNumber, leg.Position)
	return nil
}

func (s *demo) chainName(i int) string {
	name := s.chains[i].Name
	return strings.ToUpper(name[:1]) + name[1:]
}

func ether(wei *big.Int) string {
	return new(big.Float).Quo(new(big.Float).SetInt(wei), big.NewFloat(params.Ether)).Text('g', 6)
}

// pause sleeps between two attempts, and returns an error if ctx has ended.
func pause(ctx context.Context) error {
	time.Sleep(20 * time.Millisecond)
	return ctx.Err()
}
