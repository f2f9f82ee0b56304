package settlement

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/oracle"
	"github.com/keelhaul/keelhaul/internal/platform/anchor"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/platform/node"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/archive"
	"github.com/keelhaul/keelhaul/internal/record/rules/rulestest"
	"github.com/keelhaul/keelhaul/internal/record/verdictstore"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
	"github.com/keelhaul/keelhaul/promise"
)

var everyone = []string{"settlement-1", "settlement-2", "settlement-3", "oracle-1"}

// A cluster is three members and an oracle on real sockets and disks, with nothing that the operator runs.
type cluster struct {
	*config.Network
	t     *testing.T
	data  string
	stops map[string]func()
	// unpublished is the first statement that publish does not have, or 0 if it has all.
	unpublished atomic.Uint64
	seen        atomic.Uint64 // the block that the witnesses report
	// askedFor is what publish has returned, or nil.
	askedFor atomic.Pointer[atomic.Uint64]
	// ofLostHistory is a member that may end because it has another record.
	ofLostHistory string
	// stopWitnesses ends testify.
	stopWitnesses func()
}

func newCluster(t *testing.T) *cluster { return newClusterWithBlocksOf(t, quickestBlockMs()) }

func newClusterWithBlocksOf(t *testing.T, blockMs int64) *cluster {
	port, release, err := devnet.ReservePorts()
	must(t, err)
	t.Cleanup(release)
	g := genesis.Default(time.Now())
	g.Chains, g.SlotMs, g.SettlementBlockMs, g.GraceBlocks, g.ClaimWindow = g.Chains[:1], 100, blockMs, 4, 20
	g.Testing = true // A deposit then needs no chain.
	hosts := slices.Repeat([]string{"127.0.0.1"}, 3)
	topology := config.Topology{Tuning: config.DefaultTuning()}
	topology.Tuning.LogMiB, topology.Tuning.RetainMiB = 1, 1
	topology.Nodes, err = devnet.Place(g, map[config.Role][]string{
		config.Gateway: hosts[:1], config.Sequencer: hosts[:1], config.ChainRole: hosts[:1],
		config.Settlement: hosts, config.Oracle: hosts[:1],
	}, port)
	must(t, err)
	c := &cluster{t: t, data: t.TempDir(), stops: map[string]func(){}}
	c.Network, err = config.Create(t.TempDir(), g, topology)
	must(t, err)
	t.Cleanup(func() { c.stop(everyone...) })
	c.testify()
	c.start(everyone...)
	return c
}

func (c *cluster) start(names ...string) {
	for _, name := range names {
		self, _ := c.Node(name)
		n, err := node.Open(c.Dir, name, filepath.Join(c.data, name), self.Role)
		must(c.t, err)
		n.AnchorDir = filepath.Join(c.data, "anchors")
		run := Run
		if self.Role == config.Oracle {
			run = oracle.Run
		}
		ctx, cancel := context.WithCancel(context.Background())
		done := make(chan error)
		go func() {
			err := run(ctx, n)
			n.Close()
			done <- err
		}()
		c.stops[name] = func() {
			cancel()
			if err := <-done; err != nil && !(name == c.ofLostHistory && errors.Is(err, verdictstore.ErrFork)) {
				c.t.Errorf("%s: %v", name, err)
			}
		}
	}
}

func (c *cluster) stop(names ...string) {
	for _, name := range names {
		if stop := c.stops[name]; stop != nil {
			stop()
			delete(c.stops, name)
		}
	}
}

// call repeats a call until the node gives a conclusive answer.
func (c *cluster) call(name string, result any, method string, params ...any) (err error) {
	c.t.Helper()
	n, _ := c.Node(name)
	hasAnswered := false
	defer func() {
		if !hasAnswered {
			c.t.Logf("with blocks of %d ms, its last error was: %v", c.Genesis.SettlementBlockMs, err)
		}
	}()
	c.until(name+" answers "+method, func() bool {
		err = jsonrpc.Call(c.t.Context(), n.URL(), result, method, params...)
		if errors.Is(err, refusal.RateLimited) { // The test's own polling can use up its rate.
			return false
		}
		return err == nil || !jsonrpc.Inconclusive(err) || errors.Is(err, refusal.Pruned)
	})
	hasAnswered = true
	return err
}

// patience is how long a test waits for anything: two minutes, or with slower blocks up to ten.
func (c *cluster) patience() time.Duration {
	return 2 * time.Minute * time.Duration(min(c.Genesis.SettlementBlockMs/50, 5))
}

// until waits for a condition, and fails the test once its patience has ended.
func (c *cluster) until(what string, holds func() bool) {
	c.t.Helper()
	for start := time.Now(); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Since(start) > c.patience() {
			c.t.Fatalf("gave up waiting until %s", what)
		}
	}
}

type blockDigest struct {
	SettlementBlock hexutil.Uint64
	Digest          common.Hash
}

func (c *cluster) latest(name string) (r blockDigest) {
	must(c.t, c.call(name, &r, "keelhaul_getVerdicts", "latest"))
	return r
}

// agree waits until every node has a block that is newer than any so far, and checks that all have the same digest for
// it.
func (c *cluster) agree() blockDigest {
	height := c.latest("settlement-1").SettlementBlock
	for _, name := range everyone {
		height = max(height, c.latest(name).SettlementBlock)
	}
	digests := make([]blockDigest, len(everyone))
	for i, name := range everyone {
		c.until(name+" has the block", func() bool {
			must(c.t, c.call(name, &digests[i], "keelhaul_getVerdicts", height+1))
			return digests[i].SettlementBlock > 0
		})
	}
	if len(slices.Compact(slices.Clone(digests))) > 1 {
		c.t.Fatalf("they differ: %v", digests)
	}
	return digests[0]
}

func (c *cluster) sign(p *promise.Promise) *promise.Receipt {
	key, err := c.SigningKey("sequencer-1")
	must(c.t, err)
	r := &promise.Receipt{
		Promise: *p,
		Batch:   promise.Batch{Epoch: 1, FirstSequence: p.Sequence, Count: 1, Root: p.Hash()},
	}
	r.Signature, err = c.Genesis.Domain().Sign(r.Batch, key)
	must(c.t, err)
	return r
}

// publish stands in for a sequencer whose log ends before c.unpublished. It returns the number that was last asked for.
func (c *cluster) publish() *atomic.Uint64 {
	asked := new(atomic.Uint64)
	c.askedFor.Store(asked)
	return asked
}

func TestAMemberAwaitsTheBlockOfAnActionHoweverRareBlocksAre(t *testing.T) {
	t.Parallel()
	c := newClusterWithBlocksOf(t, 12_000)
	member, _ := c.Node("settlement-1")
	key, err := c.SigningKey(config.OperatorName)
	must(t, err)
	deposit := func(nonce uint64) hexutil.Bytes {
		tx := &record.OperatorTx{Kind: record.DepositEscrow, Nonce: nonce, Amount: *genesis.Ether(1)}
		tx.Signature = rulestest.SignOrder(c.Genesis.Domain(), tx.Order(c.Genesis.Domain()), key)
		return (&record.Action{OperatorTx: tx}).Encode()
	}
	must(t, c.call(member.Name, nil, "keelhaul_move", deposit(0))) // This returns just after a block.
	must(t, jsonrpc.Call(t.Context(), member.URL(), nil, "keelhaul_move", deposit(1)))
}

func TestAHiddenReceiptIsPaidOnceThroughAnyMember(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	hidden := promiseAt(c.Genesis, 1)
	hidden.Beneficiary, hidden.Deadline = common.Address{0xa1}, uint64(c.agree().SettlementBlock)+100
	twin := *hidden
	twin.RequestID[0]++
	for _, member := range everyone[:3] {
		var hash common.Hash
		if err := c.call(member, &hash, "keelhaul_claim", c.sign(hidden)); err != nil || hash != hidden.Hash() {
			t.Fatalf("%s answers %s, %v", member, hash, err)
		}
		must(t, c.call(member, nil, "keelhaul_reportConflict", c.sign(hidden), c.sign(&twin), common.Address{0xee}))
	}
	c.until("the deadline has passed",
		func() bool { return uint64(c.latest("oracle-1").SettlementBlock) > hidden.Deadline })

	var verdict struct{ Status, Paid string }
	var balance hexutil.Uint64
	var collateral struct{ Bond hexutil.Big }
	must(t, c.call("oracle-1", &verdict, "keelhaul_getVerdict", "0x1", hidden.Hash()))
	must(t, c.call("oracle-1", &balance, "keelhaul_getBalance", hidden.Beneficiary))
	must(t, c.call("oracle-1", &collateral, "keelhaul_collateral"))
	if got := fmt.Sprintln(verdict, uint64(balance), collateral.Bond.ToInt()); got != fmt.Sprintln(
		"{broken 0x1} 2",
		genesis.Ether(99_000),
	) {
		t.Fatalf("the verdict, balance and bond are %s", got)
	}
	c.unpublished.Store(3)
	c.publish()
	expired := promiseAt(c.Genesis, 2)
	c.until("the record has passed the receipt's number", func() bool {
		var stated struct{ Status string }
		return c.call("oracle-1", &stated, "keelhaul_getVerdict", "0x2", expired.Hash()) == nil && stated.Status == "broken"
	})
	c.agree()
	expired.RequestID[0]++
	must(t, c.call("settlement-2", nil, "keelhaul_claim", c.sign(expired))) // It is late, but broken.
	expired.Deadline = 0
	if err := c.call("settlement-2", nil, "keelhaul_claim", c.sign(expired)); !errors.Is(err, refusal.ClaimExpired) {
		t.Fatalf("an expired receipt gets %v", err)
	}
}

func TestWipedNodesComeBackAfterPruningAndAReplayAgrees(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	asked := c.publish()
	for _, member := range everyone[:3] {
		c.until(member+" has pruned",
			func() bool { return errors.Is(c.call(member, nil, "keelhaul_getVerdicts", "0x1"), refusal.Pruned) })
	}
	for _, name := range everyone[1:] {
		c.stop(name)
		must(t, os.RemoveAll(filepath.Join(c.data, name)))
		c.start(name)
		c.agree()
	}
	c.stop(everyone...)
	before := promise.Sequence(asked.Load())
	c.start(everyone...)
	c.until("the promise log goes on", func() bool { return promise.Sequence(asked.Load()) > before+100 })
	live := c.agree()
	c.stop(everyone...)

	replay := archive.Source{Genesis: c.Genesis, To: new(uint64(live.SettlementBlock))}
	for _, member := range everyone[:3] {
		replay.DataDirs = append(replay.DataDirs, filepath.Join(c.data, member))
	}
	state, _, err := replay.Replay(t.Context(), "")
	must(t, err)
	if state.Digest != live.Digest || state.Broken != uint64(state.Recorded) || state.Recorded < before {
		t.Fatalf("the replay has digest %s with %d of %d promises broken; the nodes had %+v",
			state.Digest, state.Broken, state.Recorded, live)
	}
}

// Guarantees: G27.
func TestAMemberWithoutAMajorityGivesOnlyAnswersThatCannotChange(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	last := c.agree().SettlementBlock
	c.stop("settlement-2", "settlement-3")
	member, _ := c.Node("settlement-1")
	foreign := c.sign(promiseAt(c.Genesis, 1))
	foreign.Signature[0]++ // The member may lack the block that registers this signer.
	for method, params := range map[string][]any{
		"keelhaul_getVerdict":         {"0x1", common.Hash{1}},
		"keelhaul_getVerdicts":        {last + 1000},
		"keelhaul_getSettlementBlock": {"latest"},
		"keelhaul_getBalance":         {common.Address{1}},
		"keelhaul_collateral":         {},
		"keelhaul_getSigners":         {},
		"keelhaul_claim":              {foreign},
	} {
		if err := jsonrpc.Call(t.Context(), member.URL(), nil, method, params...); !errors.Is(err, refusal.Unavailable) {
			t.Fatalf("%s answers with the error %v", method, err)
		}
	}
	c.until("the member is not ready", func() bool {
		response, err := http.Get(member.URL() + "/readyz")
		must(t, err)
		must(t, response.Body.Close())
		return response.StatusCode == http.StatusServiceUnavailable
	})
	if err := jsonrpc.Call(t.Context(), member.URL(), nil, "keelhaul_getEvents", "verdicts"); err == nil {
		t.Fatal("the member says that there are no new events")
	}
	must(t, c.call(member.Name, nil, "keelhaul_getVerdicts", last))
	c.start("settlement-2", "settlement-3")
	c.agree()
}

// The present history is the longer, so the member's log could take the leader's entries, and its barrier among them.
func TestAMemberOfALostHistoryIsNeverTrusted(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	lost := c.agree()
	c.stop(everyone...)
	earlier := c.data
	c.data = filepath.Join(earlier, "again")
	c.start(everyone...)
	c.until("the present history is longer", func() bool { return c.agree().SettlementBlock > lost.SettlementBlock+20 })
	c.stop("settlement-3")
	n, err := node.Open(c.Dir, "settlement-3", filepath.Join(earlier, "settlement-3"), config.Settlement)
	must(t, err)
	n.AnchorDir = filepath.Join(earlier, "anchors")
	must(t, os.Remove(raftlog.AnchorPath(n, 0))) // It could stop the others first.
	logFile, err := os.Create(filepath.Join(t.TempDir(), "log"))
	must(t, err)
	defer logFile.Close()
	n.Logger = slog.New(slog.NewTextHandler(logFile, nil))
	ctx, cancel := context.WithTimeout(t.Context(), c.patience()/2)
	defer cancel()
	if err := Run(ctx, n); err == nil {
		t.Error("the member does not stop")
	}
	if lines, err := os.ReadFile(logFile.Name()); err != nil || bytes.Contains(lines, []byte("trusted from here on")) {
		t.Errorf("the member has logged: %s (%v)", lines, err)
	}
}

// All members go back to empty disks and write another record. Then one gets its earlier disk back.
func TestAMemberWhoseRecordDiffersFromTheLeadersStops(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.agree()
	c.stop(everyone...)
	earlier := c.data
	c.data = filepath.Join(earlier, "again")
	c.start(everyone...)
	c.agree()
	c.stop("settlement-3")
	n, err := node.Open(c.Dir, "settlement-3", filepath.Join(earlier, "settlement-3"), config.Settlement)
	must(t, err)
	n.AnchorDir = filepath.Join(earlier, "anchors")
	must(t, os.Remove(raftlog.AnchorPath(n, 0))) // It could stop the others first.
	ctx, cancel := context.WithTimeout(t.Context(), c.patience()/2)
	defer cancel()
	if err := Run(ctx, n); !errors.Is(err, verdictstore.ErrFork) {
		t.Fatalf("the member with another record ended with: %v", err)
	}
}

// The lost history has reached a later term, and with the members restarted, every vote is needed.
func TestADiskOfALostHistoryIsNotElectedWhenAnotherMemberRestartsToo(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	for range 4 {
		c.agree()
		c.stop(everyone...)
		c.start(everyone...)
	}
	c.agree() // A node that is stopped while it starts reports that as an error.
	c.stop(everyone...)
	lost := filepath.Join(c.data, "settlement-3")
	c.data = filepath.Join(c.data, "again")
	c.start(everyone...)
	final := c.agree()

	own := filepath.Join(c.data, "settlement-3")
	c.stop(everyone...)
	must(t, errors.Join(os.RemoveAll(own), os.Rename(lost, own)))
	must(t, os.Remove(anchor.Path(c.path("anchors"), c.Genesis.Hash(), "settlement-3"))) // It would stop the member at once.
	c.start(everyone...)
	time.Sleep(4 * electionTimeout)
	c.ofLostHistory = "settlement-3" // The other two are an intact majority, and may have elected a leader.
	c.stop(everyone...)
	c.ofLostHistory = ""
	if t.Failed() {
		return // A member with the true record has stopped.
	}

	must(t, os.RemoveAll(own))
	c.start(everyone...)
	c.agree()
	var again blockDigest
	must(t, c.call("settlement-2", &again, "keelhaul_getVerdicts", final.SettlementBlock))
	if again != final {
		t.Errorf("the final block %v has become %v", final, again)
	}
}

// damageBlock flips a bit in the header of a block on a member's disk.
func (c *cluster) damageBlock(member string, number uint64) {
	paths, _ := filepath.Glob(filepath.Join(c.data, member, "record", "*.log"))
	for _, path := range paths {
		content, err := os.ReadFile(path)
		must(c.t, err)
		if at := bytes.Index(content, binary.BigEndian.AppendUint64([]byte{record.Version}, number)); at >= 0 {
			content[at+20] ^= 1
			must(c.t, os.WriteFile(path, content, 0o644))
			return
		}
	}
	c.t.Fatalf("%s has no block %d", member, number)
}
