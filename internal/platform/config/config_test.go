package config

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/accounts/keystore"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/testing/fuzztest"
)

// smallNetwork creates a network with one node of each role. Each node is named after its role.
func smallNetwork(t testing.TB) *Network {
	g := genesis.Default(time.Now())
	topology := Topology{Tuning: DefaultTuning(), APIKeys: []APIKey{{Name: "bridge", SHA256: common.Hash{1}, Rate: 5}}}
	g.Chains = g.Chains[:1]
	g.Chains[0].Name = string(ChainRole)
	for _, role := range Roles {
		topology.Nodes = append(topology.Nodes, Node{Name: string(role), Role: role, HTTP: "host:1", Peer: "host:2"})
	}
	n, err := Create(t.TempDir(), g, topology)
	if err != nil {
		t.Fatal(err)
	}
	return n
}

func TestAKeyIsEncryptedOnceThereIsAPassword(t *testing.T) {
	n := smallNetwork(t)
	file := filepath.Join(t.TempDir(), "password")
	must(0, os.WriteFile(file, []byte("open sesame\n"), 0o600))
	t.Setenv(PasswordFileVariable, file)
	address := must(n.ReplaceSigningKey("sequencer"))
	stored := must(os.ReadFile(filepath.Join(n.Dir, keyFile("sequencer", "signer"))))

	t.Setenv(PasswordFileVariable, "")
	if _, err := n.ReplaceSigningKey("sequencer"); err == nil {
		t.Error("a plain key replaced an encrypted one")
	}
	t.Setenv(PasswordVariable, "wrong")
	if _, err := n.ReplaceSigningKey("sequencer"); err == nil {
		t.Error("a key with a mistyped password replaced one with the right password")
	}
	if _, err := n.SigningKey("sequencer"); err == nil || !strings.Contains(err.Error(), PasswordFileVariable) {
		t.Errorf("a wrong password gives %v", err)
	}
	t.Setenv(PasswordVariable, "open sesame")
	key := must(n.SigningKey("sequencer"))
	isStoredInPlain := bytes.Contains(stored, fmt.Appendf(nil, "%x", crypto.FromECDSA(key)))
	if crypto.PubkeyToAddress(key.PublicKey) != address || isStoredInPlain {
		t.Errorf("the file is not %s, encrypted", address)
	}
	if _, err := n.ReplaceSigningKey(OperatorName); err == nil {
		t.Error("the operator's key, which the genesis fixes, was replaced")
	}
}

func TestASettingThatWouldBeMisreadIsRefused(t *testing.T) {
	dir := smallNetwork(t).Dir
	path := filepath.Join(dir, TopologyFile)
	original := must(os.ReadFile(path))
	for line, isValid := range map[string]bool{
		`retain_for = "2592000s"`:                    true,
		`retain_for = 2592000`:                       false,
		`Retain_For = 2592000`:                       false,
		`silence_limit = 80`:                         false,
		`retain_mib = 9999999999`:                    true,
		`retain_mib = 10000000000000`:                false,
		`log_mib = 9223372036854775807`:              false,
		`chain_mib_per_second = 9223372036854775807`: false,
	} {
		setting := regexp.MustCompile(`(?i)\b` + strings.Fields(line)[0] + ` = .*`)
		must(0, os.WriteFile(path, setting.ReplaceAll(original, []byte(line)), 0o644))
		if _, err := Load(dir); (err == nil) != isValid {
			t.Errorf("%s gives the error %v", line, err)
		}
	}
}

func FuzzSigningKey(f *testing.F) {
	_, plain := newSigner("")
	f.Add(plain)
	f.Add(must(keystore.EncryptKey(&keystore.Key{PrivateKey: must(crypto.GenerateKey())}, "password", 2, 1)))
	f.Fuzz(func(t *testing.T, text []byte) {
		_, err := decodeSigner(text, "password")
		if err != nil && !errors.Is(err, errNotAKey) && !strings.HasPrefix(err.Error(), "the key is encrypted") {
			t.Fatalf("an error that may quote the key: %v", err)
		}
	})
}

func FuzzLoad(f *testing.F) {
	dir := smallNetwork(f).Dir
	genesisPath := filepath.Join(dir, GenesisFile)
	topologyPath := filepath.Join(dir, TopologyFile)
	f.Add(must(os.ReadFile(genesisPath)), must(os.ReadFile(topologyPath)))
	f.Fuzz(func(t *testing.T, genesis, topology []byte) {
		must(0, errors.Join(os.WriteFile(genesisPath, genesis, 0o644), os.WriteFile(topologyPath, topology, 0o644)))
		fuzztest.LimitAllocations(t, append(genesis, topology...), func() {
			if n, err := Load(dir); err == nil {
				n.Genesis.Domain()
				n.Genesis.BlockAt(0, 0)
			}
		})
	})
}
