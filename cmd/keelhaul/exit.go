package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/evm"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/ops/monitor"
	"github.com/keelhaul/keelhaul/internal/outsider"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/ledger"
	"github.com/keelhaul/keelhaul/internal/record/transit"
	"github.com/keelhaul/keelhaul/promise"
)

// balancesPerTx keeps an operator transaction within record.MaxSplitBytes.
const balancesPerTx = 4096

// followerPatience outlasts the minute for which a download waits at a silent gateway.
const followerPatience = 150 * time.Second

// A chainExit moves the balances of a chain that is being removed to the ledger.
type chainExit struct {
	*settlementClient
	name     string
	gateways []string
	// mayAbandon is the most ether that the operator lets end with the chain.
	mayAbandon          uint256.Int
	mayAbandonContracts bool
	// keepsState says that no balance moves, since they go on elsewhere, or since the chain has brought ether of its own.
	keepsState bool

	follower *outsider.Follower  // nil if no node of the chain is up
	readAt   promise.BlockNumber // the block at which the chain was last asked about an address
}

// exitStatus is the part of a chain's keelhaul_getTransit that concerns its exit.
type exitStatus struct {
	Name, Exit                                string
	Supply, PaidIn, Pending, Deposited, Stray hexutil.U256
	// Withdrawing is in the vault for waiting withdrawals. What is left of it when the chain returns its balances becomes stray.
	Withdrawing hexutil.U256
	// Returned is what earlier runs have stated, and Supply leaves out. Uncredited counts the balances on their way to the ledger.
	Returned     hexutil.U256
	Uncredited   hexutil.Uint64
	ReturnedUpTo common.Address
}

func (e *chainExit) status(ctx context.Context) (*exitStatus, error) {
	var chains []*exitStatus
	if err := e.call(ctx, &chains, "keelhaul_getTransit"); err != nil {
		return nil, err
	}
	if i := slices.IndexFunc(chains, func(c *exitStatus) bool { return c.Name == e.name }); i >= 0 {
		return chains[i], nil
	}
	return nil, fmt.Errorf("settlement does not list %s", e.name)
}

// check returns an error if more ether would end with the chain than the operator allows. It changes nothing.
func (e *chainExit) check(ctx context.Context) error {
	overview := monitor.New(e.Network, 2*time.Second).Poll(ctx)
	if overview.Release < genesis.Release5 {
		return fmt.Errorf("the balances on %s could be lost; run keelhaul admin finish-upgrade first", e.name)
	}
	isUp := func(n monitor.Node) bool {
		node, _ := e.Node(n.Name)
		return n.Role == config.ChainRole && node.ChainName() == e.name && n.State != monitor.Down
	}
	status, err := e.status(ctx)
	switch {
	case err != nil || e.keepsState || !slices.ContainsFunc(overview.Nodes, isUp):
		e.follower = nil
	case e.follower == nil:
		err = e.follow(ctx)
	default:
		err = e.untilEmptied(ctx, e.follower.Advance)
	}
	if err != nil {
		return err
	}
	return e.checkSince(ctx, status)
}

// bound returns the Amount of the order that closes the chain: the record keeps it open if it has that much of the ledger's ether.
func (e *chainExit) bound() (amount uint256.Int) {
	if !e.keepsState || e.mayAbandon.Gt(&ledger.MaxAmount) {
		return ledger.MaxAmount
	}
	return *amount.AddUint64(&e.mayAbandon, 1)
}

// checkSince checks the balances of a chain that is not at rest. The follower's block is later than the status, so the
// supply there may be higher by the payouts in between, and lower by the deposits and withdrawals.
func (e *chainExit) checkSince(ctx context.Context, earlier *exitStatus) error {
	now, err := e.status(ctx)
	if err == nil && e.keepsState {
		if err = e.checkNothingIsStated(ctx); err == nil {
			_, err = e.balances(ctx, now)
		}
		return err
	}
	if err != nil {
		return err
	}
	most := uint256.Int(earlier.Supply)
	most.Add(&most, new(excess(now.PaidIn, earlier.PaidIn))).Add(&most, (*uint256.Int)(&now.Pending))
	least := excess(uint256.Int(earlier.Supply), excess(now.Deposited, earlier.Deposited))
	least = excess(least, uint256.Int(now.Withdrawing))
	_, err = e.balancesWithin(ctx, earlier, least, most)
	return err
}

// isEmptied reports whether the last balance is known to have moved, be it by another run of the command.
func (e *chainExit) isEmptied(ctx context.Context) bool {
	status, err := e.status(ctx)
	return err == nil && status.Exit == transit.Emptied.String()
}

// untilEmptied calls wait, and ends it if the chain is emptied. Such a chain gets no further final block.
func (e *chainExit) untilEmptied(ctx context.Context, wait func(context.Context) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		defer cancel()
		for ctx.Err() == nil && !e.isEmptied(ctx) {
			rpcclient.Sleep(ctx, time.Second)
		}
	}()
	return wait(ctx)
}

// follow derives the chain's accounts from its public blocks, at whichever gateway answers.
func (e *chainExit) follow(ctx context.Context) error {
	fmt.Printf("Reading the balances on %s, and checking them against the record.\n", e.name)
	var gateways []*outsider.Gateway
	for _, address := range e.gateways {
		gateway, err := outsider.At(address)
		if err != nil {
			return err
		}
		gateway.Client = rpcclient.HTTPClient
		gateways = append(gateways, gateway)
	}
	var problems []error
	for i, gateway := range gateways {
		f, err := gateway.Follow(ctx, e.name, e.URLs(config.Settlement)()...)
		if err == nil {
			f.OnDelay = func(err error) { fmt.Fprintln(os.Stderr, "Trying again:", err) }
			f.Others, f.Patience, e.follower = slices.Concat(gateways[i+1:], gateways[:i]), followerPatience, f
			return e.untilEmptied(ctx, f.Advance)
		}
		problems = append(problems, err)
	}
	return errors.Join(problems...)
}

// finish moves the balances of the closed chain that have not moved yet, and then lets it leave.
func (e *chainExit) finish(ctx context.Context) error {
	status, err := e.awaitRest(ctx)
	if err != nil || status.Exit == transit.Emptied.String() {
		return err
	}
	due, err := e.balances(ctx, status)
	if err != nil {
		return err
	}
	sum := uint256.Int(status.Returned)
	if e.keepsState {
		e.recheck = e.checkNothingIsStated
	}
	for _, part := range append(slices.Collect(slices.Chunk(due, balancesPerTx)), nil) {
		var balances evm.Credits
		for _, a := range part {
			balances = balances.Append(a.Address, &a.Balance)
			sum.Add(&sum, &a.Balance)
		}
		tx := &record.OperatorTx{Kind: record.ReturnBalances, Chain: &record.ChainTerms{Name: e.name}, Balances: string(balances)}
		if tx.Amount.Add((*uint256.Int)(&status.Supply), (*uint256.Int)(&status.Returned)).IsZero() {
			tx.Amount.SetOne() // Zero is no bound.
		}
		if err := e.sendNext(ctx, tx); err != nil {
			return err
		}
	}
	if err := e.awaitCredits(ctx); err != nil {
		return err
	}
	earlier := ""
	if status.Returned != (hexutil.U256{}) {
		earlier = " and those of an earlier run"
	}
	fmt.Printf("Moved %d balances%s, %s ether in all, to the ledger. Their owners spend them with keelhaul payout.\n",
		len(due), earlier, inEther(sum.ToBig()))
	return nil
}

// checkNothingIsStated fails if the end of a removal that is to move no balance would move those that another run has stated.
func (e *chainExit) checkNothingIsStated(ctx context.Context) error {
	status, err := e.status(ctx)
	if err == nil && status.Returned != (hexutil.U256{}) && !e.chain(e.name).HasBroughtState() {
		err = fmt.Errorf("an earlier run has begun to move the balances on %s, and the ledger gets its %s ether in any case; start a node "+
			"of the chain, and run the command without --keeps-state", e.name, inEther((*uint256.Int)(&status.Returned).ToBig()))
	}
	return err
}

// awaitCredits waits until the ledger has every balance of the emptied chain.
func (e *chainExit) awaitCredits(ctx context.Context) error {
	for ; ; rpcclient.Sleep(ctx, chainPollInterval) {
		if status, err := e.status(ctx); err != nil || status.Uncredited == 0 {
			return err
		}
	}
}

// awaitRest waits until no balance on the closed chain can change any more, and brings the follower there.
func (e *chainExit) awaitRest(ctx context.Context) (*exitStatus, error) {
	for deadline := time.Now().Add(e.timeToLastDeadline()); ; rpcclient.Sleep(ctx, chainPollInterval) {
		status, err := e.status(ctx)
		switch {
		case err != nil:
			return nil, err
		case time.Now().After(deadline):
			return nil, fmt.Errorf("%s still has open promises or payouts; see keelhaul status", e.name)
		case status.Exit == transit.Trading.String():
		case status.Exit == transit.Emptied.String() || e.follower == nil:
			return status, nil
		case (*uint256.Int)(&status.Pending).IsZero():
			if err := e.untilEmptied(ctx, e.catchUp); err != nil {
				return nil, err
			}
			return e.status(ctx)
		}
	}
}

// catchUp follows the chain beyond the present. One that is behind may still seal legs whose promises have broken, and an
// EVM chain shares their fees a block later.
func (e *chainExit) catchUp(ctx context.Context) error {
	g := e.Current()
	chain := g.ChainByName(e.name)
	until := time.Now().Add(time.Duration(g.Slot(chain)) * time.Millisecond)
	for {
		if err := e.follower.Advance(ctx); err != nil {
			return err
		}
		if head, _ := e.follower.Head(); int64(head.Time(g, chain)) > until.Unix() {
			return nil
		}
	}
}
