package recovery

import (
	"crypto/rand"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/manifest"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/rules"
	"github.com/keelhaul/keelhaul/internal/record/rules/rulestest"
	"github.com/keelhaul/keelhaul/internal/record/verdictstore"
	"github.com/keelhaul/keelhaul/internal/rollup/pagestore"
	"github.com/keelhaul/keelhaul/internal/testing/knownbug"
)

// planWithOneRecord plans a recovery from Ferrow's disk, with a page that two members have signed and that gives Bob 5 wei, and
// from the only record, which its member has changed.
func planWithOneRecord(t *testing.T, change func(*rulestest.Game)) (*Plan, error) {
	network, ferrowDir, memberDir := certifiedNetwork(t), t.TempDir(), t.TempDir()
	g := rulestest.SmallGame(t)
	g.PayBob(rulestest.Quay, 5)
	network = &config.Network{Dir: network.Dir, Genesis: g.Config, Topology: network.Topology}
	var signatures []protocol.Attestation
	for _, member := range members[1:] {
		identity, err := network.Identity(member)
		rulestest.Must(t, err)
		a := protocol.Attestation{Height: g.Height, Page: g.LastPage}
		a.Certificate, a.Signature = identity.Sign(a.Text(g.Genesis))
		signatures = append(signatures, a)
	}
	putPage(t, network, ferrowDir, &signatures[0], g.Page())
	rulestest.Must(t, pagestore.WriteSignatures(disk.OS, ferrowDir, signatures))

	change(g)
	node, _ := network.Node(members[0])
	rulestest.Must(t, manifest.Of(network, node).Write(disk.OS, memberDir))
	rulestest.Must(t, verdictstore.Create(disk.OS, memberDir, g.State, func(put func(*record.Block, *record.BlockVerdicts) error) (err error) {
		for i := range g.Blocks {
			err = errors.Join(err, put(g.Blocks[i], g.Verdicts[i]))
		}
		return err
	}))
	s, err := Inspect(Sources{FS: disk.OS, Network: network, Dirs: []string{ferrowDir, memberDir}})
	rulestest.Must(t, err)
	t.Cleanup(s.Close)
	choices := consent
	choices.Now, choices.Random = time.UnixMilli(g.Config.TimeMs), rand.Reader
	return s.Plan(t.Context(), choices)
}

// Guarantees: G34, G51.
func TestTheOnlyRecordCannotContradictTheSignedPages(t *testing.T) {
	if p, err := planWithOneRecord(t, func(*rulestest.Game) {}); err != nil || strings.Contains(p.String(), "two members") {
		t.Fatalf("an honest record gives %v, and the plan %v", err, p)
	}
	_, err := planWithOneRecord(t, func(g *rulestest.Game) { g.Ledger.Return(common.Address{0xbd}, g.Ledger.TakeBond(g.Ledger.Bond)) })
	if err == nil || !strings.Contains(err.Error(), "false checkpoint") {
		t.Errorf("the plan ends with %v", err)
	}
}

// The member has made up a broken promise in a further block.
func TestAPlanNamesWhatOnlyOneMemberVouchesFor(t *testing.T) {
	p, err := planWithOneRecord(t, func(g *rulestest.Game) { g.PayBob(rulestest.Quay, 900) })
	rulestest.Must(t, err)
	if want := fmt.Sprintf("balances have gained 900 wei, and %s the most", rulestest.Bob); !strings.Contains(p.String(), want) {
		t.Errorf("the plan is %v", p)
	}
	knownbug.Expect(t, 4743, func() error {
		if bobs := p.founding.End.Ledger.Balance(rulestest.Bob); bobs.Uint64() != 5 {
			return fmt.Errorf("one member's last block gives Bob %s wei", &bobs)
		}
		return nil
	})
}

// Guarantees: G34, G36.
func TestAFalseCheckpointCannotSecondItself(t *testing.T) {
	w := newWorld(t, members...)
	w.putFerrow(height)
	w.putRecord(height-3, members[1])
	forged, err := rules.Restore(w.Config, w.states[height])
	w.must(err)
	forged.Ledger.Return(common.Address{0xbd}, forged.Ledger.TakeBond(forged.Ledger.Bond))
	w.states[height] = forged.Checkpoint()
	w.putRecord(height, members[0], "oracle")

	survey, err := Inspect(Sources{FS: w.fs, Network: w.network(), Dirs: []string{w.root}})
	w.must(err)
	defer survey.Close()
	_, err = survey.Plan(t.Context(), Choices{Now: time.UnixMilli(w.Config.TimeMs), Random: rand.Reader})
	if err == nil || !strings.Contains(err.Error(), "false checkpoint") {
		t.Errorf("the plan ends with %v", err)
	}
}
