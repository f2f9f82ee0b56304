package e2e

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/big"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/keelhaul/keelhaul/e2e/harness"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
	"github.com/keelhaul/keelhaul/promise"
)

type books struct {
	Escrow, Reserved, Withdrawing, Bond, Burned, Debt hexutil.Big
	SettlementBlock                                   hexutil.Uint64
}

func booksOf(t *testing.T, network *config.Network) books {
	t.Helper()
	return call[books](t, network.Of(config.Oracle)[0].URL(), "keelhaul_collateral")
}

func inEther(wei *hexutil.Big) string { return new(big.Rat).SetFrac(wei.ToInt(), ether(1)).RatString() }

func (b books) String() string {
	return fmt.Sprintf("escrow %s, reserved %s, withdrawing %s, bond %s, burned %s, debt %s",
		inEther(&b.Escrow), inEther(&b.Reserved), inEther(&b.Withdrawing), inEther(&b.Bond), inEther(&b.Burned), inEther(&b.Debt))
}

// A game is a network as its users see it without the operator: through a settlement member and an oracle.
type game struct {
	*harness.Network
	t      *testing.T
	member string
	oracle *gateway
}

func startGame(t *testing.T, o devnet.Options) *game {
	n := harness.Start(t, o)
	return &game{n, t, n.Config.Of(config.Settlement)[1].URL(), &gateway{url: n.Config.Of(config.Oracle)[0].URL()}}
}

func (g *game) awaitBooks(want string) {
	g.t.Helper()
	harness.Eventually(g.t, "the books are "+want, func() error {
		got := booksOf(g.t, g.Config)
		return expect(got.String() == want, "they are %s", got)
	})
}

func (g *game) claim(receipts ...*promise.Receipt) {
	g.t.Helper()
	for _, r := range receipts {
		equal(g.t, "the claimed hash", call[common.Hash](g.t, g.member, "keelhaul_claim", r), r.Promise.Hash())
	}
}

func (g *game) refuses(want refusal.Reason, method string, params ...any) {
	g.t.Helper()
	var err error
	harness.Eventually(g.t, method+" is answered", func() error {
		err = jsonrpc.Call(g.t.Context(), g.member, nil, method, params...)
		return expect(!jsonrpc.Inconclusive(err), "%w", err)
	})
	check(g.t, expect(errors.Is(err, want), "%s got %v, want %s", method, err, want.String()))
}

// judged checks a verdict, and all that its beneficiary has ever been paid.
func (g *game) judged(r *promise.Receipt, status, paidEther string) {
	g.t.Helper()
	v := g.oracle.awaitVerdict(g.t, r)
	balance := call[hexutil.Big](g.t, g.oracle.url, "keelhaul_getBalance", r.Promise.Beneficiary)
	equal(g.t, fmt.Sprint("the verdict, payment and balance of promise ", r.Promise.Sequence),
		fmt.Sprintln(v.Status, inEther(&v.Paid), inEther(&balance)), fmt.Sprintln(status, paidEther, paidEther))
}

func (g *game) collateral(args ...string) {
	g.t.Helper()
	succeeds(g.t, slices.Concat([]string{"collateral"}, args, []string{"--config", g.Config.Dir})...)
}

func (g *game) awaitRecorded(r *promise.Receipt) {
	g.t.Helper()
	harness.Eventually(g.t, "the statement is recorded", func() error {
		b := call[struct{ FirstSequence hexutil.Uint64 }](g.t, g.oracle.url, "keelhaul_getSettlementBlock", "latest")
		return expect(promise.Sequence(b.FirstSequence) > r.Promise.Sequence, "the log stands at %d", b.FirstSequence)
	})
}

func TestALyingOperatorPaysForEveryLie(t *testing.T) {
	t.Parallel()
	g := startGame(t, devnet.Options{Genesis: func(g *genesis.Genesis) {
		g.SettlementBlockMs, g.GraceBlocks, g.ClaimWindow, g.Escrow, g.Bond = 200, 150, 1500, genesis.Ether(100), genesis.Ether(2000)
	}})
	front := connect(t, g.Gateway(0))
	user := front.newAccount()
	one, two := front.promise(t, bundle(user.next(ferrow))), front.promise(t, bundle(user.next(ferrow)))
	front.kept(t, one, two)
	for _, name := range append(g.Config.Names(config.Gateway), g.Config.Names(config.Sequencer)...) {
		_, _, err := g.Inject(t.Context(), devnet.Fault{Do: "kill", Target: name})
		check(t, err)
	}

	l, f := impersonate(t, g.Config, "sequencer-1"), newForger(t, front, g.Config, "sequencer-1", 6*time.Second, 150)
	f.next = two.Promise.Sequence + 1
	kept, first, second, dropped := f.promise(0, 1), f.promise(1, 2), f.promise(2, 3), f.promise(4, 4)
	claimedFirst, paidFirst, hidden, hiddenButKept, twin := f.promise(5, 5), f.promise(6, 6), f.promise(7, 7), f.promise(3, 8), f.promise(0, 9)
	l.deliver(f.block, kept, second, first, hiddenButKept)
	l.publish(kept.Receipt, first.Receipt, second.Receipt, dropped.Receipt)
	g.claim(claimedFirst.Receipt, paidFirst.Receipt, dropped.Receipt)
	l.publish(claimedFirst.Receipt)
	g.judged(paidFirst.Receipt, "broken", "6")
	l.publish(paidFirst.Receipt)
	g.awaitRecorded(paidFirst.Receipt)
	l.Close()

	// Nothing of the operator's runs from here on.
	unknown := call[verdict](t, g.oracle.url, "keelhaul_getVerdict", hexutil.Uint64(hidden.Promise.Sequence), hidden.Promise.Hash())
	equal(t, "the status of a hidden promise", unknown.Status, "unknown")
	paid := map[*lie]string{first: "2", second: "3", dropped: "4", claimedFirst: "5", paidFirst: "6", hidden: "7"}
	replica := newForger(t, front, g.Config, "sequencer-2", 0, 0)
	for lie := range paid {
		g.claim(lie.Receipt, lie.Receipt, replica.sign(lie.Promise))
	}
	g.claim(hiddenButKept.Receipt, kept.Receipt)
	g.judged(hiddenButKept.Receipt, "honored", "0")
	g.judged(kept.Receipt, "honored", "0")
	for lie, penalty := range paid {
		g.judged(lie.Receipt, "broken", penalty)
	}
	testBadReceipts(g, f, hidden.Receipt)
	g.awaitBooks("escrow 73, reserved 0, withdrawing 0, bond 2000, burned 0, debt 0")

	reporter := common.Address{0xee}
	g.refuses(refusal.NoConflict, "keelhaul_reportConflict", one, two, reporter)
	g.refuses(refusal.NoConflict, "keelhaul_reportConflict", kept.Receipt, replica.sign(kept.Promise), reporter)
	for _, pair := range [][2]*promise.Receipt{{kept.Receipt, twin.Receipt}, {replica.sign(twin.Promise), kept.Receipt}} {
		call[bool](t, g.member, "keelhaul_reportConflict", pair[0], pair[1], reporter)
	}
	g.judged(twin.Receipt, "broken", "9")
	g.awaitBooks("escrow 64, reserved 0, withdrawing 0, bond 1980, burned 19, debt 0")
	equal(t, "the reporter's reward", inEther(call[*hexutil.Big](t, g.oracle.url, "keelhaul_getBalance", reporter)), "1")

	ruinous := f.promise(8, 2050)
	g.claim(ruinous.Receipt)
	g.judged(ruinous.Receipt, "broken", "2044")
	g.awaitBooks("escrow 0, reserved 0, withdrawing 0, bond 0, burned 19, debt 6")
	g.collateral("deposit", "10")
	g.collateral("deposit", "--bond", "50")
	g.awaitBooks("escrow 4, reserved 0, withdrawing 0, bond 50, burned 19, debt 0")
	g.judged(ruinous.Receipt, "broken", "2050")
	testOraclesAgree(g)
}

func testBadReceipts(g *game, f *forger, good *promise.Receipt) {
	raised, stranger, foreign := *good, *f, *f
	raised.Promise.Penalty = *genesis.Ether(70)
	stranger.key, _ = crypto.GenerateKey()
	foreign.gateway = &gateway{Domain: promise.Domain{ChainID: f.Domain.ChainID, Salt: common.Hash{1}}}
	for _, r := range []*promise.Receipt{&raised, stranger.sign(raised.Promise), foreign.sign(raised.Promise)} {
		g.refuses(refusal.InvalidReceipt, "keelhaul_claim", r)
		g.refuses(refusal.InvalidReceipt, "keelhaul_reportConflict", good, r, common.Address{1})
	}
}

type ruling struct {
	SettlementBlock hexutil.Uint64
	Digest          common.Hash
}

// testOraclesAgree holds an oracle that never stopped against one that restarts, and then starts afresh on one core.
func testOraclesAgree(g *game) {
	want := call[ruling](g.t, g.oracle.url, "keelhaul_getVerdicts", "latest")
	nodes := g.Nodes()
	other := nodes[slices.IndexFunc(nodes, func(n devnet.Node) bool { return n.Name == "oracle-2" })]
	agrees := func() {
		harness.Eventually(g.t, "the oracles agree", func() error {
			got := call[ruling](g.t, other.URL, "keelhaul_getVerdicts", want.SettlementBlock)
			return expect(got == want, "%+v is not %+v", got, want)
		})
	}
	_, restart := inject(g.t, g.Network, devnet.Fault{Do: "kill", Target: other.Name})
	restart()
	agrees()
	_, _, err := g.Inject(g.t.Context(), devnet.Fault{Do: "wipe", Target: other.Name})
	check(g.t, err)
	check(g.t, command(g.t, append([]string{"env", "GOMAXPROCS=1"}, other.Argv...)...).Start())
	agrees()
}

func TestTheOperatorsCommands(t *testing.T) {
	t.Parallel()
	g := startGame(t, devnet.Options{
		Genesis: func(g *genesis.Genesis) { // The horizon is 27 s.
			g.SlotMs, g.SettlementBlockMs, g.GraceBlocks, g.ClaimWindow, g.Escrow, g.Bond = 600, 100, 80, 20, genesis.Ether(100), genesis.Ether(10)
		},
		Tuning: func(u *config.Tuning) { u.RetainMiB, u.RetainFor = 1, time.Millisecond },
	})
	archive, front := filepath.Join(t.TempDir(), "archive"), connect(t, g.Gateway(0))
	stopArchiving := keepArchiving(g, archive)
	user, requests := front.newAccount(), []request{}
	for range 600 { // enough to fill a file of the record, so that it can be pruned
		requests = append(requests, bundle(user.next(quay)))
	}
	receipts, reason := untilRefusal(front.ask(t, front.post, requests...))
	equal(t, "the reason for a refusal", reason, "")
	front.kept(t, receipts[len(receipts)-1])
	g.awaitBooks("escrow 100, reserved 0, withdrawing 0, bond 10, burned 0, debt 0")

	// The operator signs a promise, hides it, and makes for the door.
	f := newForger(t, front, g.Config, "sequencer-1", 0, 160)
	hidden, expired := f.promise(1000, 30), f.promise(1001, 1)
	g.collateral("withdraw", "100")
	harness.Eventually(t, "the collateral runs out", func() error {
		a := front.ask(t, front.post, bundle(front.newAccount().next(ferrow)))[0]
		return expect(a.reason() == "collateral_exhausted", "the reason is %q", a.reason())
	})
	g.claim(hidden.Receipt)
	g.judged(hidden.Receipt, "broken", "30")
	g.awaitBooks("escrow 0, reserved 0, withdrawing 0, bond 10, burned 0, debt 0")
	g.refuses(refusal.ClaimExpired, "keelhaul_claim", expired.Receipt)
	g.collateral("deposit", "50")
	testRotation(g, front, front.awaitAnswer(t, bundle(front.newAccount().next(ferrow)), ""))

	harness.Eventually(t, "every member has pruned", func() (err error) {
		for _, member := range g.Config.Of(config.Settlement) {
			err = errors.Join(err, expect(errors.Is(jsonrpc.Call(t.Context(), member.URL(), nil, "keelhaul_getVerdicts", "0x1"), refusal.Pruned), "%s has not", member.Name))
		}
		return err
	})
	live := call[ruling](t, g.oracle.url, "keelhaul_getVerdicts", "latest")
	stopArchiving()
	for _, name := range g.Config.Names(config.Settlement) { // at once, so that no checkpoint passes that block
		_, _, err := g.Inject(t.Context(), devnet.Fault{Do: "kill", Target: name})
		check(t, err)
	}
	testReplays(t, g.Dir, archive, live)
}

func keepArchiving(g *game, archive string) (stop func()) {
	ctx, cancel := context.WithCancel(g.t.Context())
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		for ctx.Err() == nil {
			if output, err := keelhaul(g.t, "archive", "--dir", g.Dir, "--out", archive).CombinedOutput(); err != nil && ctx.Err() == nil {
				g.t.Errorf("keelhaul archive: %v\n%s", err, output)
			}
			select {
			case <-ctx.Done():
			case <-time.After(5 * time.Second):
			}
		}
	}()
	stop = func() { cancel(); <-stopped }
	g.t.Cleanup(stop)
	return stop
}

// testRotation retires every key, and gives sequencer-3 a new one.
func testRotation(g *game, front *gateway, old *promise.Receipt) {
	t, retired := g.t, newForger(g.t, front, g.Config, "sequencer-3", 0, 160)
	front.kept(t, old)
	_, printed, _ := strings.Cut(succeeds(t, "key", "signer", "--config", g.Config.Dir, "--name", "sequencer-3"), "0x")
	fresh := common.HexToAddress(printed[:40])
	_, restart := inject(t, g.Network, devnet.Fault{Do: "kill", Target: "sequencer-3"})
	restart()
	for _, signer := range g.Config.Genesis.Signers {
		g.collateral("retire-signer", signer.Hex())
	}
	front.awaitAccepting(t, ferrow, false)
	r := bundle(front.newAccount().next(ferrow))
	answers, err := front.post(r)
	check(t, err)
	equal(t, "the answer while no key is registered", answers[0].reason(), "unavailable")

	g.collateral("add-signer", fresh.Hex())
	receipt := front.awaitAnswer(t, r, "")
	check(t, receipt.Verify(front.Domain, []common.Address{fresh}))
	front.kept(t, receipt)
	listed := connect(t, front.url).Signers
	check(t, errors.Join(receipt.Verify(front.Domain, listed), old.Verify(front.Domain, listed)))

	// A retired key that clients still accept still binds, even for the farthest fair deadline.
	retired.deadline, retired.next = uint64(booksOf(t, g.Config).SettlementBlock)+250, 1<<41
	late := retired.promise(1000, 2)
	check(t, late.Verify(front.Domain, listed))
	g.claim(late.Receipt)
	g.judged(late.Receipt, "broken", "2")
}

func testReplays(t *testing.T, dir, archive string, live ruling) {
	replay := []string{"replay", "--dir", dir, "--json", "--to", fmt.Sprint(uint64(live.SettlementBlock))}
	for fromCheckpoint, args := range map[bool][]string{true: replay, false: append(slices.Clone(replay), "--archive", archive)} {
		var notes strings.Builder
		cmd := keelhaul(t, args...)
		cmd.Stderr = &notes
		output, err := cmd.Output()
		var got struct{ Digest common.Hash }
		check(t, expect(err == nil && json.Unmarshal(output, &got) == nil, "keelhaul %v: %v\n%s", args, err, &notes))
		equal(t, "the replay's digest", got.Digest, live.Digest)
		equal(t, "whether it began at a checkpoint", strings.Contains(notes.String(), "checkpoint"), fromCheckpoint)
	}
	files, _ := filepath.Glob(filepath.Join(archive, "*.blocks"))
	content, err := os.ReadFile(files[1])
	check(t, err)
	content[len(content)/2] ^= 1
	check(t, errors.Join(os.Remove(files[1]), os.WriteFile(files[1], content, 0o644)))
	fails(t, files[1], append(replay, "--archive", archive)...)
}
