package recovery

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/rlp"

	"github.com/keelhaul/keelhaul/internal/core/page"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/manifest"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/rules/rulestest"
	"github.com/keelhaul/keelhaul/internal/rollup/pagestore"
)

// certifiedNetwork returns a network with the nodes of a world, and with real certificates.
func certifiedNetwork(t *testing.T) *config.Network {
	w := newWorld(t, members...)
	network, err := config.Create(filepath.Join(t.TempDir(), configDir), rulestest.SmallGenesis(), w.network().Topology)
	w.must(err)
	return network
}

func TestOnlyAListedMemberVouchesForTheCashbookOnAChainsDisk(t *testing.T) {
	network, other := certifiedNetwork(t), certifiedNetwork(t)
	id, encoded := (&page.Page{Header: page.Header{Height: 7, IsSnapshot: true}}).Encode()
	attest := func(of *config.Network, signer string, height uint64) *protocol.Attestation {
		identity, err := of.Identity(signer)
		rulestest.Must(t, err)
		a := &protocol.Attestation{Height: height, Page: id, Recorded: 3}
		a.Certificate, a.Signature = identity.Sign(a.Text(network.Genesis.Hash()))
		return a
	}
	raised := attest(network, members[0], 7)
	raised.Height = 9
	listed := &config.Network{Dir: network.Dir, Genesis: network.Genesis, Topology: network.Topology}
	listed.Nodes = slices.DeleteFunc(slices.Clone(listed.Nodes), func(n config.Node) bool { return n.Name == members[2] })
	ferrow, _ := network.Node("ferrow")

	for name, c := range map[string]struct {
		ofPage, newest *protocol.Attestation
		height         uint64
	}{
		"a member's":                         {attest(network, members[0], 7), nil, 7},
		"a member's, and its later one":      {attest(network, members[0], 7), attest(network, members[1], 9), 9},
		"a former member's, and a later one": {attest(network, members[2], 7), attest(network, members[1], 9), 9},
		"a member's, and a raised one":       {attest(network, members[0], 7), raised, 7},
		"a member's that is not listed":      {attest(network, members[2], 7), nil, 0},
		"the chain's own":                    {attest(network, ferrow.Name, 7), nil, 0},
		"another authority's":                {attest(other, members[0], 7), nil, 0},
	} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			putPage(t, listed, dir, c.ofPage, encoded)
			if c.newest != nil {
				saved, err := rlp.EncodeToBytes(c.newest)
				rulestest.Must(t, err)
				rulestest.Must(t, os.WriteFile(filepath.Join(dir, "attestation"), saved, 0o600))
			}

			s, err := Inspect(Sources{FS: disk.OS, Network: listed, Dirs: []string{dir}})
			rulestest.Must(t, err)
			defer s.Close()
			var height uint64
			if s.cashbook != nil {
				height = s.cashbook.Height
			}
			if height != c.height {
				t.Errorf("the cashbook is vouched for at block %d, want %d", height, c.height)
			}
		})
	}
}

// Only Ferrow's disk has Bob's penalty. The member that has signed its pages has since got another certificate, or has left.
func TestALaterCashbookUnderAFormerCertificateIsNeverLeftOutInSilence(t *testing.T) {
	for name, change := range map[string]func(dir string) error{
		"revoked": func(dir string) error {
			return errors.Join(config.RenewCertificates(dir), config.RevokeEarlierCertificates(dir))
		},
		"another authority": func(dir string) error {
			return errors.Join(config.AddAuthority(dir), config.RenewCertificates(dir), config.RevokeEarlierCertificates(dir))
		},
		"removed": func(dir string) error { return config.RemoveNode(dir, members[0]) },
	} {
		t.Run(name, func(t *testing.T) {
			network, dir := certifiedNetwork(t), t.TempDir()
			g := rulestest.NewGame(t, rulestest.SmallGenesis(), t.TempDir())
			g.PayBob(rulestest.Quay, 5)
			member, err := network.Identity(members[0])
			rulestest.Must(t, err)
			a := &protocol.Attestation{Height: g.Height, Page: g.LastPage}
			a.Certificate, a.Signature = member.Sign(a.Text(g.Genesis))
			rulestest.Must(t, change(network.Dir))
			changed, err := config.Load(network.Dir)
			rulestest.Must(t, err)
			network = &config.Network{Dir: network.Dir, Genesis: g.Config, Topology: changed.Topology}
			putPage(t, network, dir, a, g.Page())

			s, err := Inspect(Sources{FS: disk.OS, Network: network, Dirs: []string{dir}})
			rulestest.Must(t, err)
			defer s.Close()
			plan := func(choices Choices) (bobs uint64, err error) {
				choices.Now, choices.Random = time.UnixMilli(g.Config.TimeMs), rand.Reader
				p, err := s.Plan(t.Context(), choices)
				if err != nil {
					return 0, err
				}
				return new(p.founding.End.Ledger.Balance(rulestest.Bob)).Uint64(), nil
			}
			_, err = plan(consent)
			id := regexp.MustCompile(`[0-9a-f]{24}`).FindAllString(fmt.Sprint(err), 1)
			if id == nil {
				t.Fatalf("without the operator's word, the plan gives %v", err)
			}
			if _, err := plan(Choices{TrustPages: []string{"typo"}}); err == nil {
				t.Error("an unknown ID is accepted")
			}
			ignored, errOfIgnored := plan(Choices{IgnorePages: id})
			trusted, err := plan(Choices{TrustPages: id})
			if ignored != 0 || trusted != 5 || errors.Join(errOfIgnored, err) != nil {
				t.Errorf("Bob has %d wei without the pages (%v), and %d with them (%v)", ignored, errOfIgnored, trusted, err)
			}
		})
	}
}

// Both pages are on Ferrow's disk, and no record has survived. The first member has made up the later one.
// Guarantees: G51.
func TestOneMemberAloneCannotGiveASuccessorItsLedger(t *testing.T) {
	network, dir := certifiedNetwork(t), t.TempDir()
	honest, forged := rulestest.NewGame(t, rulestest.SmallGenesis(), t.TempDir()), rulestest.NewGame(t, rulestest.SmallGenesis(), t.TempDir())
	honest.PayBob(rulestest.Quay, 5)
	forged.EndBlocksUntil(10)
	forged.PayBob(rulestest.Quay, 900)
	forged.Body.Actions = append(forged.Body.Actions, []byte(record.Snapshot))
	forged.EndBlock()
	network = &config.Network{Dir: network.Dir, Genesis: honest.Config, Topology: network.Topology}
	attest := func(g *rulestest.Game, signer string) protocol.Attestation {
		identity, err := network.Identity(signer)
		rulestest.Must(t, err)
		a := protocol.Attestation{Height: g.Height, Page: g.LastPage}
		a.Certificate, a.Signature = identity.Sign(a.Text(g.Genesis))
		return a
	}
	rulestest.Must(t, pagestore.WriteSignatures(disk.OS, dir, []protocol.Attestation{
		attest(honest, members[1]), attest(forged, members[0]), attest(forged, "ferrow"),
	}))
	plan := func(choices Choices) (bobs uint64, err error) {
		s, err := Inspect(Sources{FS: disk.OS, Network: network, Dirs: []string{dir}})
		rulestest.Must(t, err)
		defer s.Close()
		choices.Now, choices.Random = time.UnixMilli(honest.Config.TimeMs), rand.Reader
		p, err := s.Plan(t.Context(), choices)
		if err != nil {
			return 0, err
		}
		return new(p.founding.End.Ledger.Balance(rulestest.Bob)).Uint64(), nil
	}
	putPage(t, network, dir, new(attest(honest, members[0])), honest.Page())
	if bobs, err := plan(consent); bobs != 5 || err != nil {
		t.Fatalf("with the page that two members have signed, Bob has %d wei: %v", bobs, err)
	}
	putPage(t, network, dir, new(attest(forged, members[0])), forged.Page())
	bobs, err := plan(consent)
	id := regexp.MustCompile(`[0-9a-f]{24}`).FindAllString(fmt.Sprint(err), 1)
	if id == nil {
		t.Fatalf("on one member's word, Bob has %d wei: %v", bobs, err)
	}
	ignored, errOfIgnored := plan(Choices{IgnorePages: id})
	trusted, err := plan(Choices{TrustPages: id})
	if ignored != 5 || trusted != 900 || errors.Join(errOfIgnored, err) != nil {
		t.Errorf("Bob has %d wei without that page (%v), and %d with it (%v)", ignored, errOfIgnored, trusted, err)
	}
}

// The page is the true one. The member's word that it was still the last a day later is false.
// Guarantees: G37.
func TestOneMembersWordThatTheRecordWentFurtherClosesNoWindow(t *testing.T) {
	network, dir := certifiedNetwork(t), t.TempDir()
	g := rulestest.NewGame(t, rulestest.SmallGenesis(), t.TempDir())
	g.PayBob(rulestest.Quay, 5)
	network = &config.Network{Dir: network.Dir, Genesis: g.Config, Topology: network.Topology}
	member, err := network.Identity(members[0])
	rulestest.Must(t, err)
	a := &protocol.Attestation{Height: g.Height + 86_400, Page: g.LastPage, Recorded: 1 << 30}
	a.Certificate, a.Signature = member.Sign(a.Text(g.Genesis))
	putPage(t, network, dir, a, g.Page())
	s, err := Inspect(Sources{FS: disk.OS, Network: network, Dirs: []string{dir}})
	rulestest.Must(t, err)
	defer s.Close()
	choices := consent
	choices.Now, choices.Random = time.UnixMilli(g.Config.TimeMs), rand.Reader
	p, err := s.Plan(t.Context(), choices)
	if id := regexp.MustCompile(`[0-9a-f]{24}`).FindAllString(fmt.Sprint(err), 1); id != nil {
		choices.TrustPages = id
		p, err = s.Plan(t.Context(), choices)
	}
	rulestest.Must(t, err)
	successor := rulestest.NewGame(t, p.next.Genesis, t.TempDir())
	successor.EndBlock()
	before := successor.Paid.Uint64()
	successor.EndBlock(g.ClaimOf(g.Promise(7, g.Height+5, g.Leg(rulestest.Ferrow, 50, 0, 1))))
	if paid := successor.Paid.Uint64() - before; paid != 7 {
		t.Errorf("the last receipt is paid %d wei", paid)
	}
}

// putPage makes dir Ferrow's, with one page.
func putPage(t *testing.T, network *config.Network, dir string, a *protocol.Attestation, encoded []byte) {
	var pages pagestore.Collection
	signed, err := pagestore.NewSigned(a, encoded)
	rulestest.Must(t, err)
	pages.Add(signed)
	run, err := pages.Newest(func(*protocol.Attestation) (bool, error) { return true, nil })
	rulestest.Must(t, err)
	ferrow, _ := network.Node("ferrow")
	rulestest.Must(t, errors.Join(run.Write(disk.OS, dir), manifest.Of(network, ferrow).Write(disk.OS, dir)))
}
