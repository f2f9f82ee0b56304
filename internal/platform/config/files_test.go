package config

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"strings"
	"testing"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"

	"github.com/keelhaul/keelhaul/internal/platform/disk"
)

func rewrite(t *testing.T, n *Network, file, pattern, replacement string) {
	t.Helper()
	path := filepath.Join(n.Dir, file)
	old := must(os.ReadFile(path))
	edited := regexp.MustCompile(pattern).ReplaceAll(old, []byte(replacement))
	if bytes.Equal(old, edited) {
		t.Fatalf("%s has no %s", file, pattern)
	}
	must(0, os.WriteFile(path, edited, 0o644))
}

func TestAMistakeInTheGenesisIsRefusedByName(t *testing.T) {
	const mistyped = "0xf39fd6e51aad88F6F4ce6aB8827279cffFb92266"
	for _, c := range [][3]string{
		{`"operator": .*\n`, ``, "set operator"},
		{`("operator": )".*"`, `$1"` + mistyped + `"`, "in operator: the address has a wrong checksum"},
		{`("testing")`, `"alloc": {"` + mistyped + `": "1"}, $1`, "wrong checksum"},
		{`("testing")`, `"alloc": {"` + strings.ToLower(mistyped) + `": null}, $1`, "alloc"},
		{`("genesisTimeMs": \d+)\d{3}`, `$1`, "genesisTimeMs"},
		{`("genesisTimeMs": \d+)`, `${1}000`, "genesisTimeMs"},
		{`("lossMemoryBlocks": \d+)`, `$1}`, "after top-level value"},
		{`("slotMs")`, `"SLOTMS": 100, $1`, "line 4, in slotMs: duplicate"},
		{`("slotMs"): 2000`, `$1: "2s"`, "line 4, in slotMs"},
		{`("slotMs"): 2000`, `$1: 2000000000`, "slotMs"},
		{`"bond": ".*"`, `"bond": "1.5"`, "in bond"},
		{`"baseFee": \d+,`, ``, "baseFee"},
		{`"baseFee"`, `"fee"`, `in chains/0: unknown field "fee"`},
		{`"maxPenalty": ".*"`, `"maxPenalty": "0"`, "maxPenalty"},
		{`("signers": \[\s*)(".*")`, `$1$2, $2`, "in signers"},
		{`("recipientSurcharge": )\d+`, `${1}1000000000000`, "recipientSurcharge"},
	} {
		n := smallNetwork(t)
		rewrite(t, n, GenesisFile, c[0], c[1])
		if _, err := Load(n.Dir); err == nil || !strings.Contains(err.Error(), c[2]) {
			t.Errorf("replacing %s by %s gives %v, want %q", c[0], c[1], err, c[2])
		}
	}
}

func TestANetworkThatAlreadyRunsWithAMistakeStillOpens(t *testing.T) {
	n := smallNetwork(t)
	rewrite(t, n, GenesisFile, `"operator": .*\n`, ``)
	_, err := Load(n.Dir)
	rewrite(t, n, TopologyFile, `^`, regexp.MustCompile(`genesis_in_use = ".*"`).FindString(err.Error())+"\n")
	must(Load(n.Dir))
	rewrite(t, n, GenesisFile, `"slotMs": 2000`, `"slotMs": 1000`)
	if _, err := Load(n.Dir); err == nil {
		t.Fatal("the exception holds for another genesis")
	}
}

func TestFilesThatWindowsSavedReadAsCleanOnes(t *testing.T) {
	for _, encoding := range []encoding.Encoding{unicode.UTF8BOM, unicode.UTF16(unicode.LittleEndian, unicode.UseBOM)} {
		n := smallNetwork(t)
		rewrite(t, n, TopologyFile, `^`, "# Grüße\n")
		for _, file := range []string{GenesisFile, TopologyFile} {
			rewrite(t, n, file, "\n", "\r\n")
			path := filepath.Join(n.Dir, file)
			must(0, os.WriteFile(path, must(encoding.NewEncoder().Bytes(must(os.ReadFile(path)))), 0o644))
		}
		if saved := must(Load(n.Dir)); saved.Genesis.Hash() != n.Genesis.Hash() || !reflect.DeepEqual(saved.Topology, n.Topology) {
			t.Errorf("in %s the files read differently", encoding)
		}
		must(MoveNode(n.Dir, "oracle", "elsewhere", 0, 0))
		if !strings.Contains(filesIn(n.Dir)[TopologyFile], "# Grüße\n") {
			t.Errorf("in %s an edit has lost the comment", encoding)
		}
	}
}

func TestKeysCertificatesAndChainsThatWindowsSavedAreRead(t *testing.T) {
	for _, encoding := range []encoding.Encoding{unicode.UTF8BOM, unicode.UTF16(unicode.LittleEndian, unicode.UseBOM)} {
		n := smallNetwork(t)
		must(0, os.WriteFile(filepath.Join(n.Dir, ChainsFile), []byte("{}"), 0o644))
		for _, file := range append(must(filepath.Glob(filepath.Join(n.Dir, keysDir, "*"))), filepath.Join(n.Dir, ChainsFile), filepath.Join(n.Dir, authorityFile)) {
			must(0, os.WriteFile(file, must(encoding.NewEncoder().Bytes(must(os.ReadFile(file)))), 0o600))
		}
		_, chainsErr := n.ReadChains(disk.OS)
		_, keyErr := n.SigningKey(OperatorName)
		_, identityErr := n.Identity(OperatorName)
		_, issueErr := addGateway(n.Dir, "", "host", 0)
		if err := errors.Join(chainsErr, keyErr, identityErr, issueErr); err != nil {
			t.Errorf("in %s: %v", encoding, err)
		}
	}
}

func TestEditsKeepTheOperatorsComments(t *testing.T) {
	n := smallNetwork(t)
	added := must(addGateway(n.Dir, "", "host", 0))
	rewrite(t, n, TopologyFile, `(cutoff = .*)`, "# above\n$1 # beside")
	rewrite(t, n, TopologyFile, `(\[\[node]])(\s+name = "oracle")`, "# alone\n\n$1 # heading$2")
	rewrite(t, n, TopologyFile, `(role = "oracle"\s+http = .*)`, "$1 # moves")
	rewrite(t, n, TopologyFile, `(name = "`+added.Name+`")`, "$1 # of the removed gateway")
	rewrite(t, n, TopologyFile, `^`, "removed_gateways = [\n# inside\n\"old\", # stolen\n]\n")
	rewrite(t, n, TopologyFile, `$`, "# last")
	must(MoveNode(n.Dir, "oracle", "elsewhere", 7, 0))
	must(addGateway(n.Dir, "", "host", 0))
	must(0, RemoveNode(n.Dir, added.Name))
	text := strings.Join(strings.Fields(filesIn(n.Dir)[TopologyFile]), " ")
	for _, want := range []string{
		`# above cutoff = "320ms" # beside`, `# alone [[node]] # heading name = "oracle"`, `"elsewhere:7" # moves`,
		`# inside # stolen removed_gateways`, `# of the removed gateway # last`,
	} {
		if strings.Count(text, want) != 1 {
			t.Errorf("no %s in: %s", want, text)
		}
	}
}

// The release before refuses a file with a setting that it does not know, so it could not be started again.
func TestAnEditAddsNoSettingThatTheFileLacked(t *testing.T) {
	n := smallNetwork(t)
	rewrite(t, n, TopologyFile, ` *evm_history_mib = .*\n`, "")
	before := filesIn(n.Dir)[TopologyFile]
	must(MoveNode(n.Dir, "oracle", "elsewhere", 0, 0))
	if after := filesIn(n.Dir)[TopologyFile]; strings.ReplaceAll(after, "elsewhere", "host") != before {
		t.Errorf("moving a node changed\n%s\ninto\n%s", before, after)
	}
	must(0, EditTopology(n.Dir, func(n *Network) error {
		n.Tuning.EVMHistoryMiB = 7
		return nil
	}))
	if got := must(Load(n.Dir)).Tuning.EVMHistoryMiB; got != 7 {
		t.Errorf("a setting that was changed to 7 is %d", got)
	}
}

// A chain that was added later needs it to leave from a copy.
func TestAHostIsShippedTheListOfChains(t *testing.T) {
	n := smallNetwork(t)
	must(0, os.WriteFile(filepath.Join(n.Dir, ChainsFile), []byte("{}"), 0o600))
	if _, isShipped := must(n.ShipmentFor("host")).Files[ChainsFile]; !isShipped {
		t.Error("the host does not get", ChainsFile)
	}
}

func TestAHostIsShippedNoKeyOfAnotherHost(t *testing.T) {
	small := smallNetwork(t)
	small.Nodes = append(small.Nodes, Node{Name: "gateway.eu", Role: Gateway, HTTP: "[::1]:1"})
	n := must(Create(t.TempDir(), small.Genesis, small.Topology))
	rewrite(t, n, TopologyFile, ` +name = "(.*)"`, "\tname = '$1'")
	for host, isAbroad := range map[string]bool{"host": false, "::1": true} {
		for name := range must(must(Load(n.Dir)).ShipmentFor(host)).Files {
			isForeign := strings.Contains(name, "gateway.eu") != isAbroad || strings.Contains(name, OperatorName)
			if filepath.Dir(name) == keysDir && isForeign {
				t.Errorf("%s gets %s", host, name)
			}
		}
	}
	must(0, os.Remove(filepath.Join(n.Dir, keyFile("oracle", "key"))))
	for _, host := range []string{"host", "hos"} {
		if _, err := n.ShipmentFor(host); err == nil {
			t.Errorf("%s gets a shipment on which its nodes cannot run", host)
		}
	}
}
