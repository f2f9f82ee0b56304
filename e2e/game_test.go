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

// collateralStatus is the result of keelhaul_collateral.
type collateralStatus struct {
	Escrow, Reserved, Withdrawing, Bond, Burned, Debt hexutil.Big
	SettlementBlock                                   hexutil.Uint64
}

// collateralOf returns the first oracle's result of keelhaul_collateral.
func collateralOf(t *testing.T, network *config.Network) collateralStatus {
	t.Helper()
	return call[collateralStatus](t, network.Of(config.Oracle)[0].URL(), "keelhaul_collateral")
}

// inEther formats an amount of wei in ether, as a whole number or a fraction.
func inEther(wei *hexutil.Big) string { return new(big.Rat).SetFrac(wei.ToInt(), ether(1)).RatString() }

func (b collateralStatus) String() string {
	return fmt.Sprintf("escrow %s, reserved %s, withdrawing %s, bond %s, burned %s, debt %s",
		inEther(&b.Escrow), inEther(&b.Reserved), inEther(&b.Withdrawing),
		inEther(&b.Bond), inEther(&b.Burned), inEther(&b.Debt))
}

// game is the commitment game as users can play it without the operator: through a settlement member and an oracle.
type game struct {
	*harness.Network
	t      *testing.T
	member string
	oracle *gateway
}

// startGame starts a network without load. The game sends claims to the second settlement member, and reads from the
// first oracle.
func startGame(t *testing.T, o devnet.Options) *game {
	n := harness.Start(t, o)
	return &game{n, t, n.Config.Of(config.Settlement)[1].URL(), &gateway{url: n.Config.Of(config.Oracle)[0].URL()}}
}

// awaitCollateral waits until the collateral, as collateralStatus.String formats it, equals want.
func (g *game) awaitCollateral(want string) {
	g.t.Helper()
	harness.Eventually(g.t, "the collateral is "+want, func() error {
		got := collateralOf(g.t, g.Config)
		return expect(got.String() == want, "it is %s", got)
	})
}

// claim submits each receipt with keelhaul_claim, and checks that the result is the promise's hash.
func (g *game) claim(receipts ...*promise.Receipt) {
	g.t.Helper()
	for _, r := range receipts {
		equal(g.t, "the claimed hash", call[common.Hash](g.t, g.member, "keelhaul_claim", r), r.Promise.Hash())
	}
}

// refuses checks that the settlement member refuses a call for the given reason.
func (g *game) refuses(want refusal.Reason, method string, params ...any) {
	g.t.Helper()
	var err error
	harness.Eventually(g.t, method+" is answered", func() error {
		err = jsonrpc.Call(g.t.Context(), g.member, nil, method, params...)
		return expect(!jsonrpc.Inconclusive(err), "%w", err)
	})
	check(g.t, expect(errors.Is(err, want), "%s got %v, want %s", method, err, want.String()))
}

// checkVerdict checks a promise's verdict, and the total that its beneficiary has ever been paid.
func (g *game) checkVerdict(r *promise.Receipt, status, paidEther string) {
	g.t.Helper()
	v := g.oracle.awaitVerdict(g.t, r)
	balance := call[hexutil.Big](g.t, g.oracle.url, "keelhaul_getBalance", r.Promise.Beneficiary)
	equal(g.t, fmt.Sprint("the verdict, payment and balance of promise ", r.Promise.Sequence),
		fmt.Sprintln(v.Status, inEther(&v.Paid), inEther(&balance)), fmt.Sprintln(status, paidEther, paidEther))
}

// collateral runs keelhaul collateral as the operator.
func (g *game) collateral(args ...string) {
	g.t.Helper()
	succeeds(g.t, slices.Concat([]string{"collateral"}, args, []string{"--config", g.Config.Dir})...)
}

// awaitRecorded waits until the first sequence number of the record's latest block is past the promise.
func (g *game) awaitRecorded(r *promise.Receipt) {
	g.t.Helper()
	harness.Eventually(g.t, "the statement is recorded", func() error {
		b := call[struct{ FirstSequence hexutil.Uint64 }](g.t, g.oracle.url, "keelhaul_getSettlementBlock", "latest")
		return expect(promise.Sequence(b.FirstSequence) > r.Promise.Sequence,
			"the record is at sequence number %d", b.FirstSequence)
	})
}

// TestALyingOperatorPaysForEveryLie replaces the sequencers with one that reorders, drops, hides and double-books
// promises, and then disappears. Every broken promise is paid once (G37), a conflict slashes the bond (G38), and the
// oracles agree (G34).
// Guarantees: G37.
func TestALyingOperatorPaysForEveryLie(t *testing.T) {
	t.Parallel()
	g := startGame(t, devnet.Options{Genesis: func(g *genesis.Genesis) {
		g.SettlementBlockMs = 200
		g.GraceBlocks = 150
		g.ClaimWindow = 1500
		g.Escrow = genesis.Ether(100)
		g.Bond = genesis.Ether(2000)
	}})
	front := connect(t, g.Gateway(0))
	user := front.newAccount()
	one, two := front.promise(t, bundle(user.nextTx(ferrow))), front.promise(t, bundle(user.nextTx(ferrow)))
	front.checkHonored(t, one, two)
	for _, name := range append(g.Config.Names(config.Gateway), g.Config.Names(config.Sequencer)...) {
		_, _, err := g.Inject(t.Context(), devnet.Fault{Do: "kill", Target: name})
		check(t, err)
	}

	l := impersonate(t, g.Config, "sequencer-1")
	f := newForger(t, front, g.Config, "sequencer-1", 6*time.Second, 150)
	f.next = two.Promise.Sequence + 1
	kept := f.promise(0, 1)
	first := f.promise(1, 2) // The chain gets first and second in the wrong order.
	second := f.promise(2, 3)
	dropped := f.promise(4, 4)      // The chain never gets this transaction, nor those of the next three.
	claimedFirst := f.promise(5, 5) // This promise is claimed before it is published.
	paidFirst := f.promise(6, 6)    // This promise is paid before it is published.
	hidden := f.promise(7, 7)       // This promise is never published.
	hiddenButKept := f.promise(3, 8)
	twin := f.promise(0, 9) // This promise has the same position as kept.
	l.deliver(f.block, kept, second, first, hiddenButKept)
	l.publish(kept.Receipt, first.Receipt, second.Receipt, dropped.Receipt)
	g.claim(claimedFirst.Receipt, paidFirst.Receipt, dropped.Receipt)
	l.publish(claimedFirst.Receipt)
	g.checkVerdict(paidFirst.Receipt, "broken", "6")
	l.publish(paidFirst.Receipt)
	g.awaitRecorded(paidFirst.Receipt)
	l.Close()

	// No gateway or sequencer runs from here on.
	unknown := call[verdict](t, g.oracle.url, "keelhaul_getVerdict", hexutil.Uint64(hidden.Promise.Sequence),
		hidden.Promise.Hash())
	equal(t, "the status of a hidden promise", unknown.Status, "unknown")
	paid := map[*forgedReceipt]string{first: "2", second: "3", dropped: "4", claimedFirst: "5", paidFirst: "6",
		hidden: "7"}
	replica := newForger(t, front, g.Config, "sequencer-2", 0, 0)
	for r := range paid {
		g.claim(r.Receipt, r.Receipt, replica.sign(r.Promise))
	}
	g.claim(hiddenButKept.Receipt, kept.Receipt)
	g.checkVerdict(hiddenButKept.Receipt, "honored", "0")
	g.checkVerdict(kept.Receipt, "honored", "0")
	for r, penalty := range paid {
		g.checkVerdict(r.Receipt, "broken", penalty)
	}
	testBadReceipts(g, f, hidden.Receipt)
	g.awaitCollateral("escrow 73, reserved 0, withdrawing 0, bond 2000, burned 0, debt 0")

	reporter := common.Address{0xee}
	g.refuses(refusal.NoConflict, "keelhaul_reportConflict", one, two, reporter)
	g.refuses(refusal.NoConflict, "keelhaul_reportConflict", kept.Receipt, replica.sign(kept.Promise), reporter)
	conflicts := [][2]*promise.Receipt{{kept.Receipt, twin.Receipt}, {replica.sign(twin.Promise), kept.Receipt}}
	for _, pair := range conflicts {
		call[bool](t, g.member, "keelhaul_reportConflict", pair[0], pair[1], reporter)
	}
	g.checkVerdict(twin.Receipt, "broken", "9")
	g.awaitCollateral("escrow 64, reserved 0, withdrawing 0, bond 1980, burned 19, debt 0")
	equal(t, "the reporter's reward", inEther(call[*hexutil.Big](t, g.oracle.url, "keelhaul_getBalance", reporter)),
		"1")

	ruinous := f.promise(8, 2050)
	g.claim(ruinous.Receipt)
	g.checkVerdict(ruinous.Receipt, "broken", "2044")
	g.awaitCollateral("escrow 0, reserved 0, withdrawing 0, bond 0, burned 19, debt 6")
	g.collateral("deposit", "10")
	g.collateral("deposit", "--bond", "50")
	g.awaitCollateral("escrow 4, reserved 0, withdrawing 0, bond 50, burned 19, debt 0")
	g.checkVerdict(ruinous.Receipt, "broken", "2050")
	testOraclesAgree(g)
}

// testBadReceipts checks that settlement refuses a receipt that is altered, has an unknown signer, or belongs to
// another network.
func testBadReceipts(g *game, f *forger, good *promise.Receipt) {
	raised, outsider, foreign := *good, *f, *f
	raised.Promise.Penalty = *genesis.Ether(70)
	outsider.key, _ = crypto.GenerateKey()
	foreign.gateway = &gateway{Domain: promise.Domain{ChainID: f.Domain.ChainID, Salt: common.Hash{1}}}
	for _, r := range []*promise.Receipt{&raised, outsider.sign(raised.Promise), foreign.sign(raised.Promise)} {
		g.refuses(refusal.InvalidReceipt, "keelhaul_claim", r)
		g.refuses(refusal.InvalidReceipt, "keelhaul_reportConflict", good, r, common.Address{1})
	}
}

// blockVerdicts is the part of the result of keelhaul_getVerdicts that identifies all verdicts up to a block.
type blockVerdicts struct {
	SettlementBlock hexutil.Uint64
	Digest          common.Hash
}

// testOraclesAgree checks an oracle that never stopped against another oracle. The other one first restarts, and then
// starts with an empty disk on one core.
func testOraclesAgree(g *game) {
	want := call[blockVerdicts](g.t, g.oracle.url, "keelhaul_getVerdicts", "latest")
	nodes := g.Nodes()
	other := nodes[slices.IndexFunc(nodes, func(n devnet.Node) bool { return n.Name == "oracle-2" })]
	agrees := func() {
		harness.Eventually(g.t, "the oracles agree", func() error {
			got := call[blockVerdicts](g.t, other.URL, "keelhaul_getVerdicts", want.SettlementBlock)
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

// TestTheOperatorsCommands withdraws the collateral and rotates the signing keys, and neither lets the operator escape
// a claim (G39). A replay from a checkpoint or from the archive then gives the live digest (G34).
func TestTheOperatorsCommands(t *testing.T) {
	t.Parallel()
	g := startGame(t, devnet.Options{
		Genesis: func(g *genesis.Genesis) {
			// With these settings, a deadline can lie at most 27 s ahead.
			g.SlotMs = 600
			g.SettlementBlockMs = 100
			g.GraceBlocks = 80
			g.ClaimWindow = 20
			g.Escrow = genesis.Ether(100)
			g.Bond = genesis.Ether(10)
		},
		Tuning: func(u *config.Tuning) { u.RetainMiB, u.RetainFor = 1, time.Millisecond },
	})
	archive := filepath.Join(t.TempDir(), "archive")
	front := connect(t, g.Gateway(0))
	stopArchiving := keepArchiving(g, archive)
	defer stopArchiving() // Its commands must have ended before their clean-ups wait for them.
	user := front.newAccount()
	var requests []request
	for range 600 { // These promises fill a file of the record, so that the file can be pruned.
		requests = append(requests, bundle(user.nextTx(quay)))
	}
	_, reason := untilRefusal(front.sendUntilDecided(t, front.post, requests...))
	equal(t, "the reason for a refusal", reason, "")
	// Checking that many receipts can outlast their blocks, which are pruned in 2 s. This one lands only if all of them did.
	front.checkHonored(t, front.awaitAnswer(t, bundle(user.nextTx(quay)), noRefusal))
	g.awaitCollateral("escrow 100, reserved 0, withdrawing 0, bond 10, burned 0, debt 0")

	// The operator signs a promise, hides the promise, and tries to withdraw all collateral.
	f := newForger(t, front, g.Config, "sequencer-1", 0, 160)
	hidden := f.promise(1000, 30)
	f.next, f.deadline = 1, 0 // A receipt lapses only if the record has passed its number, and its deadline is before release 6.
	expired := f.promise(1001, 1)
	g.collateral("withdraw", "100")
	harness.Eventually(t, "the collateral runs out", func() error {
		a := front.sendUntilDecided(t, front.post, bundle(front.newAccount().nextTx(ferrow)))[0]
		return expect(a.reason() == "collateral_exhausted", "the reason is %q", a.reason())
	})
	g.claim(hidden.Receipt)
	g.checkVerdict(hidden.Receipt, "broken", "30")
	g.awaitCollateral("escrow 0, reserved 0, withdrawing 0, bond 10, burned 0, debt 0")
	g.refuses(refusal.ClaimExpired, "keelhaul_claim", expired.Receipt)
	g.collateral("deposit", "50")
	testRotation(g, front, front.awaitAnswer(t, bundle(front.newAccount().nextTx(ferrow)), noRefusal))

	harness.Eventually(t, "every member has pruned", func() (err error) {
		for _, member := range g.Config.Of(config.Settlement) {
			answer := jsonrpc.Call(t.Context(), member.URL(), nil, "keelhaul_getVerdicts", "0x1")
			err = errors.Join(err, expect(errors.Is(answer, refusal.Pruned), "%s has not", member.Name))
		}
		return err
	})
	stopArchiving()
	live := call[blockVerdicts](t, g.oracle.url, "keelhaul_getVerdicts", "latest")
	// Settlement is killed at once, so that no checkpoint is taken after that block.
	for _, name := range g.Config.Names(config.Settlement) {
		_, _, err := g.Inject(t.Context(), devnet.Fault{Do: "kill", Target: name})
		check(t, err)
	}
	testReplays(t, g.Dir, archive, live)
}

// keepArchiving runs keelhaul archive every five seconds until stop is called.
func keepArchiving(g *game, archive string) (stop func()) {
	ctx, cancel := context.WithCancel(g.t.Context())
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		for ctx.Err() == nil {
			output, err := keelhaul(g.t, "archive", "--dir", g.Dir, "--out", archive).CombinedOutput()
			if err != nil && ctx.Err() == nil {
				g.t.Errorf("keelhaul archive: %v\n%s", err, output)
			}
			select {
			case <-ctx.Done():
			case <-time.After(5 * time.Second):
			}
		}
	}()
	stop = func() {
		cancel()
		<-stopped
	}
	g.t.Cleanup(stop)
	return stop
}

// testRotation retires every key, and gives sequencer-3 a new one.
func testRotation(g *game, front *gateway, old *promise.Receipt) {
	t := g.t
	retired := newForger(t, front, g.Config, "sequencer-3", 0, 160)
	front.checkHonored(t, old)
	_, printed, _ := strings.Cut(succeeds(t, "key", "signer", "--config", g.Config.Dir, "--name", "sequencer-3"), "0x")
	fresh := common.HexToAddress(printed[:40])
	_, restart := inject(t, g.Network, devnet.Fault{Do: "kill", Target: "sequencer-3"})
	restart()
	for _, signer := range g.Config.Genesis.Signers {
		g.collateral("retire-signer", signer.Hex())
	}
	front.awaitAccepting(t, ferrow, false)
	r := bundle(front.newAccount().nextTx(ferrow))
	answers, err := front.post(r)
	check(t, err)
	equal(t, "the answer while no key is registered", answers[0].reason(), "unavailable")

	g.collateral("add-signer", fresh.Hex())
	receipt := front.awaitAnswer(t, r, noRefusal)
	check(t, receipt.Verify(front.Domain, []common.Address{fresh}))
	front.checkHonored(t, receipt)
	listed := connect(t, front.url).Signers
	check(t, errors.Join(receipt.Verify(front.Domain, listed), old.Verify(front.Domain, listed)))

	// A retired key binds the operator for as long as clients accept the key, even for the latest fair deadline.
	retired.deadline = uint64(collateralOf(t, g.Config).SettlementBlock) + 250
	retired.next = 1 << 41
	late := retired.promise(1000, 2)
	check(t, late.Verify(front.Domain, listed))
	g.claim(late.Receipt)
	g.checkVerdict(late.Receipt, "broken", "2")
}

// testReplays replays the record from a checkpoint and from the archive, and checks that a damaged archive is rejected.
func testReplays(t *testing.T, dir, archive string, live blockVerdicts) {
	replay := []string{"replay", "--dir", dir, "--json", "--to", fmt.Sprint(uint64(live.SettlementBlock))}
	replays := map[bool][]string{true: replay, false: append(slices.Clone(replay), "--archive", archive)}
	for fromCheckpoint, args := range replays {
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
