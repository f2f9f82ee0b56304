// Package life takes one public network through all that an operator does to it, so that the features meet.
package life

import (
	"context"
	"errors"
	"fmt"
	"math/big"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/e2e/harness"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
	"github.com/keelhaul/keelhaul/promise"
)

func TestMain(m *testing.M) { harness.Main(m) }

// retainFor is how long nodes keep their blocks. Several audits see each leg before it is pruned.
const retainFor = 30 * time.Second

// A life is a network, its client, and the books that it must agree with.
type life struct {
	*harness.HandStarted
	books
	t        *testing.T
	ctx      context.Context // trusts the network's certificates
	client   *client.Client
	gateways []string
	chains   []string // those on which the users trade
	operator common.Address
	lastPort int    // the HTTP port of the node that was added last
	backup   string // the directory of the latest backup
	// inheritedUpTo is, by a network's domain, about where the record ends that its successor inherits.
	inheritedUpTo map[promise.Domain]uint64
}

// TestLife checks every receipt and balance after each step (G1, G35, G51). It begins on the release before, and upgrades
// in midlife, so that this release meets the faults with disks that both have written. Promises are open as each step begins.
func TestLife(t *testing.T) {
	l := found(t)
	l.live([]step{
		{"standbys", l.addStandbys},
		{"a deposit", l.deposit},
		{"a penalty", l.claimPenalty},
		{"a removed chain", func() { l.removeChain("tallis") }},
		{"an added chain", l.addChain},
		{"a moved member", func() { l.moveNode("settlement-1") }},
		{"a rotated key", l.rotateKey},
		{"payouts before the upgrade", l.payOutEverywhere},
		{"the upgrade", l.upgrade},
		{"another penalty", l.claimPenalty},
		{"payouts", l.payOutEverywhere},
		{"withdrawals", func() { l.withdraw()() }},
		{"a new key of the operator", l.replaceOperator},
		{"another rotated key", l.rotateKey},
		{"pruning", l.awaitPruning},
		{"a member and a sequencer that move after pruning", func() { l.moveNode("settlement-2"); l.moveNode("sequencer-2") }},
		{"the loss of each host", l.loseEachHost},
		{"a power cut, and HTTPS for every role", l.cutPower},
		{"lost pages", l.losePages},
		{"a backup", l.backUp},
		{"a new group", l.formNewGroup},
		{"a successor", l.succeed},
		{"the removal of the added chain", func() { l.removeChain(addedChain) }},
		{"payouts of the successor", l.payOutEverywhere},
	})
}

// TestTheRecoveriesOfTheReleaseBeforeStayGood checks the same in a successor that the release before has made, as this release
// opens its disks, and then recovers it from nothing but an old backup.
func TestTheRecoveriesOfTheReleaseBeforeStayGood(t *testing.T) {
	l := found(t)
	var saved books
	l.live([]step{
		{"a deposit", l.deposit},
		{"a penalty", l.claimPenalty},
		{"payouts", l.payOutEverywhere},
		{"a successor", l.succeed},
		{"its payouts", l.payOutEverywhere},
		{"a backup", func() { saved = l.backUpWithBooks() }},
		{"the upgrade", l.upgrade},
		{"payouts after it", l.payOutEverywhere},
		{"a successor from that backup alone", func() { l.goBackTo(saved) }},
		{"the payouts again", l.payOutEverywhere},
	})
}

type step struct {
	name string
	take func()
}

// live takes the steps, and audits the network after each.
func (l *life) live(steps []step) {
	for _, step := range steps {
		l.t.Logf("%s: %s", time.Now().Format(time.StampMilli), step.name)
		l.trade()
		step.take()
		l.trade()
		l.audit()
		harness.CheckInventory(l.t, l.Dir, l.backup)
	}
	l.Stop(l.Running()...)
}

// found starts a network of the release before, on which Quay has an EVM. All nodes prune early, but for one oracle.
func found(t *testing.T) *life {
	old := harness.BuildCommitWithEngine(t, harness.ReleaseBefore)
	harness.LinkGeth(t, harness.Binary)
	harness.TakeCores(t, harness.BusyNetwork)
	dir, port := harness.Reserve(t)
	l := &life{HandStarted: harness.ByHand(t, dir), t: t, chains: []string{"ferrow", "quay", "tallis"}}
	l.inheritedUpTo = map[promise.Domain]uint64{}
	l.Binary, l.balances, l.nonces = old, map[account]*big.Int{}, map[account]uint64{}

	const one = devnet.Loopback
	const two, three = one + "," + one, one + "," + one + "," + one
	harness.Succeeds(t, old, "init", "--dir", devnet.ConfigDir(dir), "--port", fmt.Sprint(port), "--https",
		"--gateways", two, "--sequencers", three, "--settlement", three, "--oracles", two, "--chains", one,
		"--chain", "ferrow:7001:500,quay:7002:1000,tallis:7003:500", "--evm", "quay", "--alloc", alice.address.Hex()+"=100")
	hasten(t, devnet.ConfigDir(dir))
	l.makeArchive()

	network := l.Config()
	l.operator, l.lastPort = network.Genesis.Operator, port+len(network.Nodes)
	l.add(escrow, network.Genesis.Escrow.ToBig())
	l.add(bond, network.Genesis.Bond.ToBig())
	for _, chain := range l.chains {
		l.add(account{chain, alice.address}, ether(100))
	}
	l.Start()
	l.dial()
	return l
}

// makeArchive tells one oracle, before its first start, to prune nothing. The audits need it, however long the steps take.
func (l *life) makeArchive() {
	archive := devnet.DataDir(l.Dir, archiveOracle)
	harness.Must(l.t, errors.Join(os.MkdirAll(archive, 0o700), os.WriteFile(filepath.Join(archive, "record-archive"), nil, 0o600)))
}

// hasten shortens blocks, the claim window and the kept history. It edits text, to leave the files in the old format.
func hasten(t *testing.T, dir string) {
	for file, values := range map[string]map[string]string{
		config.GenesisFile:  {`\n  "slotMs": `: "500", `"settlementBlockMs": `: "200", `"graceBlocks": `: "150", `"claimWindow": `: "50"},
		config.TopologyFile: {`retain_mib = `: "1", `retain_for = `: strconv.Quote(retainFor.String()), `log_mib = `: "1"},
	} {
		path := filepath.Join(dir, file)
		text, err := os.ReadFile(path)
		harness.Must(t, err)
		for key, value := range values {
			text = regexp.MustCompile("("+key+")[^,\n]+").ReplaceAll(text, []byte("${1}"+value))
		}
		harness.Must(t, os.WriteFile(path, text, 0o600))
	}
}

// dial connects a new client, which has the network's present certificates.
func (l *life) dial() {
	network := l.Config()
	certificates, err := os.ReadFile(filepath.Join(network.Dir, config.TrustFile))
	harness.Must(l.t, err)
	l.ctx, l.gateways = rpcclient.Trusting(l.t.Context(), certificates), network.URLs(config.Gateway)()
	l.try("a gateway answers", func(ctx context.Context) (err error) {
		l.client, err = client.Dial(ctx, l.gateways...)
		return err
	})
}
