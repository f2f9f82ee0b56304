// Package demo shows Keelhaul at work on a real local network. It sees the network only as a user does, through package
// client and the wallet endpoints. It prints nothing that it has not checked: a step that fails ends the demo with an
// error. demo.go, join.go and spend.go hold the steps, and swap.go the requests and checks that they share.
package demo

import (
	"context"
	"crypto/ecdsa"
	"errors"
	"fmt"
	"io"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/ops/dashboard"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
	"github.com/keelhaul/keelhaul/promise"
)

const (
	// openAtKill is how many promises are made just before the leader is killed.
	openAtKill = 50
	// graceBlocks is shorter than the default, so that the demo need not wait long for a deadline.
	graceBlocks = 10
	// timeout ends a demo that is stuck. The demo normally takes about half a minute.
	timeout = 2 * time.Minute
)

// A demo holds the state of one run of the demo.
type demo struct {
	out      io.Writer
	network  *devnet.Network
	dir      string
	gateway  string
	keelhaul *client.Client
	chains   []client.Chain    // the chains of every bundle
	bob      *ecdsa.PrivateKey // the key of the user whose promise breaks
}

// Run starts a network in dir, runs the demo's steps with their output going to out, and stops the network.
func Run(ctx context.Context, dir string, out io.Writer) (err error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	port, release, err := devnet.ReservePorts()
	if err != nil {
		return err
	}
	defer release()
	s := &demo{out: out, dir: dir}
	fmt.Fprintln(out, "Starting a network on this machine. Every node is a process with its own sockets and files.")
	shortGrace := func(g *genesis.Genesis) { g.GraceBlocks = graceBlocks }
	if s.network, err = devnet.Up(ctx, devnet.Options{Dir: dir, Port: port, Genesis: shortGrace}); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, s.network.Stop()) }()
	if err := s.connect(ctx); err != nil {
		return err
	}
	for i, step := range []struct {
		title string
		run   func(context.Context) error
	}{
		{"A promise, and where it lands", s.promiseKept},
		{"The leader dies with promises open", s.leaderDies},
		{"Quay lags, and a bundle breaks", s.quayLags},
		{"A seventh rollup joins", s.rollupJoins},
		{"Bob spends his penalty", s.penaltyIsSpent},
	} {
		fmt.Fprintf(out, "\n%d. %s\n", i+1, step.title)
		if err := step.run(ctx); err != nil {
			return fmt.Errorf("step %d did not hold: %w", i+1, err)
		}
	}
	fmt.Fprintln(out, "\nEvery promise was kept or paid. For a network that stays up: keelhaul up --dir run")
	return nil
}

func (s *demo) printf(format string, args ...any) { fmt.Fprintf(s.out, "   "+format+"\n", args...) }

func (s *demo) connect(ctx context.Context) (err error) {
	nodes := s.network.Config
	s.gateway = nodes.Of(config.Gateway)[0].URL()
	if s.keelhaul, err = client.Dial(ctx, s.gateway); err != nil {
		return err
	}
	for _, name := range []string{"ferrow", "quay"} {
		chain, ok := s.keelhaul.Network().Chain(name)
		if !ok {
			return fmt.Errorf("the network has no chain %s; use an empty directory", name)
		}
		s.chains = append(s.chains, chain)
	}
	count := func(role config.Role) int { return len(nodes.Of(role)) }
	s.printf("%d gateways, %d sequencers, %d chains, %d settlement members and %d oracles are up, at %s.",
		count(config.Gateway), count(config.Sequencer), count(config.ChainRole),
		count(config.Settlement), count(config.Oracle), s.gateway)
	s.printf("Watch it in a browser: %s", s.gateway+dashboard.Path)
	return nil
}

func (s *demo) promiseKept(ctx context.Context) error {
	s.printf("Alice signs a swap with two legs, one on Ferrow and one on Quay, and asks for a promise.")
	r, took, err := s.swap(ctx)
	if err != nil {
		return err
	}
	s.printf("After %.1f ms she holds a receipt, and has checked its proof and signature herself. It says:",
		took.Seconds()*1000)
	s.printPromise(r)
	for i := range r.Promise.Legs {
		if err := s.checkInclusion(ctx, r, i); err != nil {
			return err
		}
	}
	verdict, err := s.verdict(ctx, r, client.Honored)
	if err == nil {
		s.printf("The oracle's verdict, in settlement block %d: honored.", verdict.SettlementBlock)
	}
	return err
}

func (s *demo) leaderDies(ctx context.Context) error {
	open, err := s.openPromises(ctx)
	if err != nil {
		return err
	}
	killed, restart, err := s.network.Inject(ctx, devnet.Fault{Do: "kill", Target: "leader"})
	if err != nil {
		return err
	}
	killedAt := time.Now()
	next, _, err := s.swap(ctx)
	if err != nil {
		return err
	}
	last := open[len(open)-1]
	unsealed := s.unsealed(open, killedAt)
	if unsealed == 0 {
		return errors.New("no promise was open any more when the leader died")
	}
	s.printf("%d more swaps are promised. With the blocks of %d of them still to seal, the leader, %s, gets SIGKILL.",
		len(open), unsealed, killed[0])
	if next.Batch.Epoch <= last.Batch.Epoch {
		return fmt.Errorf("epoch %d goes on without its leader", last.Batch.Epoch)
	}
	s.printf("%d ms later a successor, in epoch %d, has promised the next swap.",
		time.Since(killedAt).Milliseconds(), next.Batch.Epoch)
	for _, r := range append(open, next) {
		again, err := s.keelhaul.GetReceipt(ctx, r.Promise.RequestID)
		if err != nil || again == nil || again.Promise.Hash() != r.Promise.Hash() {
			return errors.Join(fmt.Errorf("the successor does not know promise %d", r.Promise.Sequence), err)
		}
		if _, err := s.verdict(ctx, r, client.Honored); err != nil {
			return err
		}
	}
	s.printf("It knows all %d of its predecessor's promises, and the oracle finds every one honored.", len(open))
	return restart(ctx)
}

// openPromises asks for many promises at once.
func (s *demo) openPromises(ctx context.Context) ([]*promise.Receipt, error) {
	receipts := make([]*promise.Receipt, openAtKill)
	var requests errgroup.Group
	for i := range receipts {
		requests.Go(func() (err error) {
			receipts[i], _, err = s.swap(ctx)
			return err
		})
	}
	return receipts, requests.Wait()
}

// unsealed counts the promises whose first leg's block was not yet due to seal at the given time.
func (s *demo) unsealed(receipts []*promise.Receipt, at time.Time) (count int) {
	for _, r := range receipts {
		if s.keelhaul.Network().Seal(r.Promise.Legs[0]).After(at) {
			count++
		}
	}
	return count
}

func (s *demo) quayLags(ctx context.Context) error {
	r, err := s.bobsSwap(ctx)
	if err != nil {
		return err
	}
	_, heal, err := s.network.Inject(ctx, devnet.Fault{Do: "pause", Target: "quay"})
	if err != nil {
		return err
	}
	s.printf("Bob gets this promise, and then Quay stands still until its deadline has passed:")
	s.printPromise(r)
	if err := s.checkInclusion(ctx, r, 0); err != nil {
		return err
	}
	if _, err := s.verdict(ctx, r, client.Broken); err != nil {
		return err
	}
	if _, err := s.askForSwap(ctx); !errors.Is(err, client.ErrChainLagging) {
		return errors.Join(errors.New("a swap that needs the lagging chain was not refused for that"), err)
	}
	s.printf("By now the lag is known, and new swaps that need Quay are refused with %s.", client.ErrChainLagging)
	paid, err := s.keelhaul.Balance(ctx, r.Promise.Beneficiary)
	if err != nil {
		return err
	}
	if paid.Cmp(r.Promise.Penalty.ToBig()) != 0 {
		return fmt.Errorf("the beneficiary was paid %v wei, not %v", paid, r.Promise.Penalty.Dec())
	}
	s.printf("The oracle's verdict: broken. Bob did not have to ask, and has been paid %s ether from the escrow.",
		ether(paid))
	return heal(ctx)
}
