package recovery

import (
	"bytes"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/ethtx/txtest"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/disk/memfs"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/rules/rulestest"
	"github.com/keelhaul/keelhaul/promise"
)

func (w *world) putOrders(orders map[string]config.OrderNote) {
	w.must(writeFile(w.fs, w.path(configDir, config.OrdersFile), (&config.Notes{Orders: orders}).OrdersText()))
}

// worldWithoutItsEnd has a record of which nothing proves that it is whole.
func worldWithoutItsEnd(t *testing.T) *world {
	w := newWorld(t, members...)
	w.putRecord(height, "oracle")
	w.putFerrow(height)
	return w
}

func TestASuccessorTakesAnOperatorFromTheNotesOnlyIfTheRecordHasLostIt(t *testing.T) {
	noted := common.Address{0xb}
	for name, c := range map[string]struct {
		isWhole, isInDoubt, isOfAnotherNetwork, isTaken bool
	}{
		"a lost change":                   {isTaken: true},
		"one that may have taken effect":  {isInDoubt: true, isTaken: true},
		"one that a whole record lacks":   {isWhole: true, isInDoubt: true},
		"one that a predecessor has lost": {isOfAnotherNetwork: true},
	} {
		w := worldWithoutItsEnd(t)
		if c.isWhole {
			w = wholeWorld(t)
		}
		order := config.OrderNote{Genesis: w.Genesis, IsInDoubt: c.isInDoubt, Address: noted}
		if c.isOfAnotherNetwork {
			order.Genesis[0]++
		}
		w.putOrders(map[string]config.OrderNote{config.OperatorOrder: order})
		w.putNotes(config.Notes{}) // as a command of release 5 leaves them
		if got := w.plan(consent).next.Genesis.CurrentOperator(); (got == noted) != c.isTaken {
			t.Errorf("after %s, the operator is %s", name, got)
		}
	}
}

func TestASecondSuccessorKeepsTheOperatorThatTheFirstWasGiven(t *testing.T) {
	w, choices := worldWithoutItsEnd(t), consent
	w.putNotes(config.Notes{Operator: common.Address{0xb}})
	choices.Operator = common.Address{0xc}
	w.must(w.recover(choices))
	w.must(disk.RemoveTree(w.fs, w.path(dataDir, members[0])))
	if got := w.plan(consent).next.Genesis.CurrentOperator(); got != choices.Operator {
		t.Errorf("the operator is %s", got)
	}

	// Release 6 has not marked its notes.
	w.must(w.fs.Remove(w.path(configDir, config.OrdersFile)))
	if err := w.planError(consent); err == nil || !strings.Contains(err.Error(), "--operator") {
		t.Errorf("the plan ends with %v", err)
	}
}

// planError returns why there is no plan.
func (w *world) planError(choices Choices) error {
	survey, err := Inspect(Sources{FS: w.fs, Network: w.network(), Dirs: []string{w.root}})
	w.must(err)
	defer survey.Close()
	choices.Now, choices.Random, choices.InPlace = time.UnixMilli(w.Config.TimeMs), rand.Reader, true
	_, err = survey.Plan(w.t.Context(), choices)
	return err
}

func TestARerunWithOtherChoicesOrBetterDisksFails(t *testing.T) {
	w := newWorld(t, members...)
	w.putRecord(height, "oracle")
	w.putKey(rulestest.SignerKey)
	w.putFerrow(height - 2)
	w.must(w.recover(consent))
	w.must(w.planError(consent))
	for flag, change := range map[string]func(*Choices){
		"--operator":  func(c *Choices) { c.Operator = common.Address{1} },
		"--fund":      func(c *Choices) { c.Fund = uint256.NewInt(7) },
		"--stolen":    func(c *Choices) { c.Stolen = []common.Address{rulestest.AddressOf(rulestest.SignerKey)} },
		"--claim-for": func(c *Choices) { c.ClaimFor = 999 * time.Hour },
	} {
		choices := consent
		change(&choices)
		if err := w.planError(choices); err == nil || !strings.Contains(err.Error(), flag) {
			t.Errorf("with %s, the rerun ends with %v", flag, err)
		}
	}
	better := w.on(memfs.New())
	for _, name := range []string{config.GenesisFile, config.TopologyFile} {
		w.must(writeFile(better.fs, w.path(configDir, name), w.read(configDir, name+".before-recovery-1")))
	}
	better.putFerrow(height)
	for name := range better.files(filepath.Join(dataDir, "ferrow")) {
		w.must(writeFile(w.fs, w.path("found", name), better.read(name)))
	}
	if err := w.planError(consent); err == nil || !strings.Contains(err.Error(), "later blocks") {
		t.Errorf("with a better disk, the rerun ends with %v", err)
	}
}

func TestASuccessorKeepsAPauseThatSettlementNeverGot(t *testing.T) {
	w := wholeWorld(t)
	w.putNotes(config.Notes{Pauses: map[string]config.PauseNote{"ferrow": {Paused: true, TimeMs: w.Config.TimeMs + 5000}}})
	if plan := w.plan(consent); len(plan.next.Genesis.Succession.Paused) != 1 || !strings.Contains(plan.String(), "keeps ferrow paused") {
		t.Errorf("the plan is:\n%s", plan)
	}
}

func TestASuccessorKeepsACapThatALostOrderHasLowered(t *testing.T) {
	g := rulestest.SmallGenesis()
	g.Testing, g.InitialBalance, g.Alloc = false, new(uint256.Int), map[common.Address]*uint256.Int{txtest.Sender: genesis.Ether(1000)}
	w := worldOf(t, rulestest.NewGame(t, g, t.TempDir()), members)
	w.EndBlock(w.ChainTxOf(record.AddChain, &record.ChainTerms{Name: "holm", ChainID: 7009, GasLimit: 1e9, BaseFee: 1, FeeRecipient: &rulestest.Bob}))
	holm := w.Rules().ChainByName("holm")
	w.EndBlock(w.DepositOf(record.AllowWithdrawals, 50, nil, &record.ChainTerms{Name: "holm"}))
	w.editTopology(func(n *config.Network) {
		n.Nodes = append(n.Nodes, config.Node{Name: "holm", Role: config.ChainRole, HTTP: "host:1", Peer: "host:2"})
	})
	putWholeRecord(w)
	w.putFerrow(height)
	for nonce, want := range map[uint64]uint64{w.Nonce() - 2: 50, w.Nonce(): 0} {
		w.putOrders(map[string]config.OrderNote{config.CapOrder + "holm": {Genesis: w.Genesis, Nonce: nonce, Amount: new(uint256.Int)}})
		if got := w.plan(consent).founding.End.Transit.Chains[holm].Allowance(); got.Uint64() != want {
			t.Errorf("after an order with the nonce %d, %s wei can be withdrawn", nonce, got.Dec())
		}
	}
}

func TestAChainThatComesBackHasNoOldCertificateAndMayHaveAnyName(t *testing.T) {
	g := rulestest.SmallGenesis()
	g.Chains[1].Name = "My_Chain"
	w := worldOf(t, rulestest.NewGame(t, g, t.TempDir()), members)
	w.putRecord(height, "oracle")
	w.putFerrow(height)
	_, err := config.Create(w.path(configDir), g, w.network().Topology) // for its authority
	w.must(err)
	w.editTopology(func(n *config.Network) {
		n.Nodes = slices.DeleteFunc(n.Nodes, func(node config.Node) bool { return node.Name == "My_Chain" })
		n.Revoked = []string{"My_Chain"}
	})
	w.must(w.recover(consent))
	generationOf := func(text []byte) (generation int64) {
		block, _ := pem.Decode(text)
		certificate, err := x509.ParseCertificate(block.Bytes)
		w.must(err)
		generation, err = strconv.ParseInt(certificate.Subject.SerialNumber, 10, 64)
		w.must(err)
		return generation
	}
	old, err := os.ReadFile(w.path(configDir, keysDir, "My_Chain.crt"))
	w.must(err)
	var firstValid int64
	_, err = fmt.Sscanf(strings.Join(w.network().Revoked, " "), "My_Chain<%d", &firstValid)
	if err != nil || generationOf(old) >= firstValid || generationOf(w.read(configDir, keysDir, "My_Chain.crt")) < firstValid {
		t.Errorf("the successor revokes %v: %v", w.network().Revoked, err)
	}
}

func TestTwoRecoveriesAtOneReadingOfTheClockGiveOtherNumbers(t *testing.T) {
	w := worldWithoutItsEnd(t)
	survey, err := Inspect(Sources{FS: w.fs, Network: w.network(), Dirs: []string{w.root}})
	w.must(err)
	defer survey.Close()
	for _, age := range []time.Duration{0, time.Hour} {
		firsts := map[promise.Sequence]bool{}
		for seed := range byte(2) {
			plan, err := survey.Plan(t.Context(), Choices{Now: time.UnixMilli(w.Config.TimeMs).Add(age), Random: bytes.NewReader(bytes.Repeat([]byte{seed}, 99))})
			w.must(err)
			firsts[plan.next.Genesis.Succession.FirstSequence] = true
		}
		if len(firsts) != 2 {
			t.Errorf("at the age %v, both begin with %v", age, firsts)
		}
	}
}
