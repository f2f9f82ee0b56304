package life

import (
	"context"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/e2e/harness"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/promise"
)

// errWrong marks an answer that no delay can explain. It fails the test at once.
var errWrong = errors.New("a wrong answer")

// audit compares the network with all receipts and balances in the books. Balances may take a moment to agree, since one
// oracle can be behind another, and an EVM chain pays its fees a block later.
func (l *life) audit() {
	l.t.Helper()
	for _, r := range slices.Backward(l.receipts) { // The newest may need a claim, which cannot wait.
		l.try(fmt.Sprintf("promise %d is %s", r.Promise.Sequence, r.status), func(ctx context.Context) error {
			if err := l.checkVerdict(ctx, r); err != nil {
				return err
			}
			return errors.Join(l.client.Verify(ctx, r.Receipt), l.checkLegs(ctx, r))
		})
	}
	harness.Eventually(l.t, "every balance is as in the books", func() (err error) {
		for a, want := range l.balances {
			if got, readErr := l.readBalance(a); readErr != nil || got.Cmp(want) != 0 {
				err = errors.Join(err, fmt.Errorf("%s, %s: %v wei (%v), want %v", a.place, a.address, got, readErr, want))
			}
		}
		return err
	})
}

// checkOpenPromises checks that the last receipt, which is Alice's, is among her open promises unless it has a verdict.
func (l *life) checkOpenPromises() {
	last := l.receipts[len(l.receipts)-1].Receipt
	l.try("the open promises are listed", func(ctx context.Context) error {
		open, err := l.client.OpenPromises(ctx, alice.address)
		if err != nil || slices.ContainsFunc(open.Receipts, func(r *promise.Receipt) bool { return r.Promise.Hash() == last.Promise.Hash() }) {
			return err
		}
		verdict, err := l.client.Verdict(ctx, last)
		if err == nil && verdict.Status != client.Honored {
			return fmt.Errorf("%w: promise %d is %s, and not listed", errWrong, last.Promise.Sequence, verdict.Status)
		}
		return err
	})
}

// checkVerdict waits for a verdict. A successor need not inherit one whose claim window had closed, but must then say so.
func (l *life) checkVerdict(ctx context.Context, r held) error {
	n := l.client.Network()
	if p := n.PredecessorOf(r.Receipt); p != nil && uint64(r.Promise.Deadline)+n.ClaimWindow < l.inheritedUpTo[p.Domain] {
		if _, err := l.client.Verdict(ctx, r.Receipt); errors.Is(err, client.ErrPruned) {
			return nil
		}
	}
	verdict, err := l.client.WaitVerdict(ctx, r.Receipt)
	if err != nil {
		return err
	}
	owed := new(big.Int)
	if r.status == client.Broken {
		owed = r.Promise.Penalty.ToBig()
	}
	if verdict.Status != r.status || verdict.Paid.Cmp(owed) != 0 {
		return fmt.Errorf("%w: the verdict is %+v", errWrong, verdict)
	}
	return nil
}

// checkLegs finds each leg of an honored promise in its place, unless the chain has left or has pruned that block.
func (l *life) checkLegs(ctx context.Context, r held) (err error) {
	for _, leg := range r.Promise.Legs {
		chain, isListed := l.client.Network().ChainByID(leg.ChainID)
		if !isListed {
			return fmt.Errorf("%w: the network has forgotten chain %d", errWrong, leg.ChainID)
		}
		if r.status == client.Honored && slices.Contains(l.chains, chain.Name) {
			err = errors.Join(err, l.checkLeg(ctx, chain, leg))
		}
	}
	return err
}

func (l *life) checkLeg(ctx context.Context, chain client.Chain, leg promise.Leg) error {
	var tx struct{ Hash common.Hash }
	err := jsonrpc.Call(ctx, l.chainURL(chain.Name), &tx, "eth_getTransactionByBlockNumberAndIndex",
		hexutil.Uint64(leg.BlockNumber), hexutil.Uint64(leg.Position))
	if errors.Is(err, refusal.Pruned) && time.Since(l.client.Network().Seal(leg)) > retainFor {
		return nil
	}
	if err == nil && tx.Hash != leg.TxHash {
		return fmt.Errorf("%w: the place of %+v holds %s", errWrong, leg, tx.Hash)
	}
	return err
}

func (l *life) readBalance(a account) (*big.Int, error) {
	switch a.place {
	case escrow.place:
		collateral, err := l.client.Collateral(l.ctx)
		return collateral.Escrow, err
	case bond.place:
		collateral, err := l.client.Collateral(l.ctx)
		return collateral.Bond, err
	case ledger:
		return l.client.Balance(l.ctx, a.address)
	}
	var wei hexutil.Big
	err := jsonrpc.Call(l.ctx, l.chainURL(a.place), &wei, "eth_getBalance", a.address, "finalized")
	return wei.ToInt(), err
}

func (l *life) chainURL(name string) string { return l.gateways[0] + "/chain/" + name }
