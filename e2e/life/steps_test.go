package life

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/big"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"syscall"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"

	"github.com/keelhaul/keelhaul/e2e/harness"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/rollup/pagestore"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
)

// This file has what the operator does, by docs/operating.md and docs/recovery.md, and what befalls the machines.

const archiveOracle, addedChain = "oracle-2", "skerry"

// addNode runs a command that adds a node, and starts the node.
func (l *life) addNode(command string) {
	l.lastPort++
	l.Run(command, fmt.Sprintf("--host %s --http-port %d --peer-port %d", devnet.Loopback, l.lastPort, l.lastPort+config.PeerPortOffset))
	l.Start()
}

func (l *life) wipe(names ...string) {
	for _, name := range names {
		harness.Must(l.t, os.RemoveAll(devnet.DataDir(l.Dir, name)))
	}
}

func (l *life) addStandbys() {
	l.addNode("admin add-standby ferrow")
	l.addNode("admin add-standby quay")
}

// deposit has the operator fill the escrow with ether from Alice. The transfer's fee comes back to the operator.
func (l *life) deposit() {
	l.pay(alice, l.operator, ether(3))
	l.audit()
	l.Run("collateral deposit 2 --from ferrow")
	l.move(account{"ferrow", l.operator}, account{"ferrow", genesis.DepositVault}, ether(2))
	l.add(escrow, ether(2))
}

func (l *life) removeChain(name string) {
	if l.Binary == harness.Binary {
		l.Run("admin remove-chain", name, "--backup", filepath.Join(l.t.TempDir(), "backup"))
	} else {
		l.Run("admin remove-chain", name)
	}
	l.Stop(name)
	l.chains = slices.DeleteFunc(l.chains, func(chain string) bool { return chain == name })
	for a, wei := range l.balances {
		if a.place == name {
			if a.address != genesis.DepositVault { // The ledger has that ether already.
				l.add(account{ledger, a.address}, wei)
			}
			delete(l.balances, a)
		}
	}
}

func (l *life) addChain() {
	l.addNode("admin add-chain " + addedChain + " --chain-id 7007 --slot-ms 400")
	l.dial()
	l.chains = append(l.chains, addedChain)
	l.payOut(alice, alice.address, ether(10), addedChain)
}

func (l *life) payOutEverywhere() {
	l.payOut(bob, alice.address, big.NewInt(7*params.GWei), l.chains...)
}

// moveNode gives a node another address and an empty disk.
func (l *life) moveNode(name string) {
	l.Kill(name)
	l.wipe(name)
	l.Run("admin replace", name, "--host 127.0.0.2")
	l.Start()
}

func (l *life) rotateKey() {
	const name = "sequencer-1"
	signer := func() string {
		key, err := l.Config().SigningKey(name)
		harness.Must(l.t, err)
		return crypto.PubkeyToAddress(key.PublicKey).Hex()
	}
	old := signer()
	l.Run("key signer --name", name)
	l.Run("collateral add-signer", signer())
	l.Stop(name)
	l.Run("collateral retire-signer", old)
	l.Start()
}

// replaceOperator gives the operator a new key. Nobody trades until the fees go to that, so the books know whose they are.
func (l *life) replaceOperator() {
	const notice = 3 * time.Second
	l.audit()
	fresh := regexp.MustCompile(`0x\w{40}`).FindString(l.Run("key operator"))
	l.Run("admin set-operator", fresh)
	l.operator = common.HexToAddress(fresh)
	time.Sleep(notice)
}

func (l *life) upgrade() {
	l.Binary = harness.Binary
	for _, role := range []config.Role{config.Gateway, config.Sequencer, config.Settlement, config.Oracle, config.ChainRole} {
		for _, node := range l.Config().Nodes {
			if node.Role == role {
				if engine := devnet.EngineName(node.Name); slices.Contains(l.Running(), engine) { // It serves the old node too.
					l.Stop(engine)
					l.Start()
					l.trade()
				}
				l.Stop(node.Name)
				l.Start()
				l.trade()
			}
		}
		if role == config.Settlement { // The chains still run the release before.
			l.payOutEverywhere()
		}
	}
	l.audit()
	l.Run("admin finish-upgrade")
}

// awaitPruning waits for the nodes that prune blocks. So few promises do not fill a segment of a sequencer's log.
func (l *life) awaitPruning() {
	l.dial() // A node that has moved has another certificate.
	network := l.Config()
	for _, node := range network.Nodes {
		if node.Role != config.Sequencer && node.Name != archiveOracle && !devnet.HasEngine(network.Genesis, node) {
			harness.Eventually(l.t, node.Name+" has pruned", func() error {
				return harness.HasPruned(l.ctx, devnet.Node{Role: node.Role, URL: node.URL()})
			})
		}
	}
}

// loseEachHost treats the nodes as three hosts. One crashes, one hangs and one loses its disks, while the users trade on.
func (l *life) loseEachHost() {
	waitForWithdrawals := l.withdraw()
	l.Kill("gateway-2", "sequencer-1", "settlement-1", "ferrow.standby", "quay", "quay.engine")
	l.checkOpenPromises()
	waitForWithdrawals()
	l.tradeToVerdict()
	l.Start()
	l.audit()

	hanging := []string{"sequencer-2", "settlement-2", archiveOracle, "quay.standby", "quay.standby.engine"}
	func() {
		l.Signal(syscall.SIGSTOP, hanging...)
		defer l.Signal(syscall.SIGCONT, hanging...)
		l.tradeToVerdict()
	}()
	l.Start()
	l.audit()

	burnt := []string{"gateway-1", "sequencer-3", "settlement-3", "oracle-1", "ferrow", "quay", "quay.engine"}
	l.trade()
	l.Kill(burnt...)
	l.wipe(burnt...)
	l.trade()
	l.payOutEverywhere()
	l.Start()
}

// tradeToVerdict stands in for the audit while a chain's node is away. A pruned block is then unavailable, as that node
// may still have it.
func (l *life) tradeToVerdict() {
	l.trade()
	l.try("a promise is honored during a fault", func(ctx context.Context) error {
		return l.checkVerdict(ctx, l.receipts[len(l.receipts)-1])
	})
}

func (l *life) cutPower() {
	l.Kill(l.Running()...)
	harness.Must(l.t, config.EditTopology(devnet.ConfigDir(l.Dir), shareCertificate))
	l.Start()
}

// shareCertificate has every node on the gateways' host serve HTTPS, with a gateway's certificate for that host.
func shareCertificate(network *config.Network) (err error) {
	for i, node := range network.Nodes {
		if node.HTTPS || node.Host() != devnet.Loopback {
			continue
		}
		network.Nodes[i].HTTPS = true
		for _, suffix := range []string{".https.crt", ".https.key"} {
			keys := filepath.Join(network.Dir, "keys")
			err = errors.Join(err, os.Link(filepath.Join(keys, "gateway-1"+suffix), filepath.Join(keys, node.Name+suffix)))
		}
	}
	return err
}

func (l *life) backUp() {
	l.backup = l.t.TempDir()
	l.Run("backup --out", l.backup)
}

// formNewGroup recovers from the loss of two members' disks. Their anchors prove that the record is whole.
func (l *life) formNewGroup() {
	l.audit()
	l.Stop(l.Running()...)
	l.wipe("settlement-1", "settlement-2")
	domain := l.client.Network().Domain
	l.t.Log(harness.Succeeds(l.t, l.Binary, "recover", "apply", "--dir", l.Dir))
	l.Start()
	if l.dial(); l.client.Network().Domain != domain {
		l.t.Fatal("the new group has another domain")
	}
}

// losePages takes the cashbook from every disk. Only a new snapshot lets the payouts go on.
func (l *life) losePages() {
	l.Kill(l.Running()...)
	for _, node := range l.Config().Nodes {
		harness.Must(l.t, os.RemoveAll(filepath.Join(devnet.DataDir(l.Dir, node.Name), pagestore.Dir)))
	}
	l.Start()
	l.payOutEverywhere()
}

// succeed goes on from a backup and the chains' disks. Only those know of the last trade and withdrawals.
func (l *life) succeed() {
	l.backUpWithBooks()
	l.withdraw()()
	l.trade()
	l.audit()
	var disks []string
	for _, chain := range l.chains {
		disks = append(disks, devnet.DataDir(l.Dir, chain))
	}
	l.succeedFrom(disks...)
}

// backUpWithBooks makes a backup that has every promise so far, and returns a copy of the books.
func (l *life) backUpWithBooks() books {
	l.audit()
	l.backUp()
	l.try("the record's end is known", func(ctx context.Context) error {
		collateral, err := l.client.Collateral(ctx)
		l.inheritedUpTo[l.client.Network().Domain] = collateral.SettlementBlock
		return err
	})
	return books{slices.Clone(l.receipts), maps.Clone(l.balances), maps.Clone(l.nonces)}
}

// goBackTo loses every disk, and with them all that came after the backup, whose books it is given.
func (l *life) goBackTo(saved books) {
	l.books = saved
	l.succeedFrom()
}

// succeedFrom ends the network, and starts a successor from the latest backup and some disks.
func (l *life) succeedFrom(disks ...string) {
	l.Kill(l.Running()...)
	next, domain := filepath.Join(l.t.TempDir(), "next"), l.client.Network().Domain
	l.t.Log(l.Run(append([]string{"recover apply --successor --lose-chain-blocks --out", next, l.backup}, disks...)...))
	l.MoveTo(next)
	l.makeArchive()
	l.Start()
	if l.dial(); l.client.Network().Domain == domain {
		l.t.Fatal("the successor has the old domain")
	}
}
