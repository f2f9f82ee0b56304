package config

import (
	"bytes"
	"crypto/x509"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/ethereum/go-ethereum/accounts/keystore"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
)

// filesIn returns the content of every file under dir, by its path within dir.
func filesIn(dir string) map[string]string {
	files := map[string]string{}
	must(0, fs.WalkDir(os.DirFS(dir), ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			files[path] = string(must(os.ReadFile(filepath.Join(dir, path))))
		}
		return err
	}))
	return files
}

// storedSigner returns the address of the key in the sequencer's file.
func storedSigner(n *Network) common.Address {
	return crypto.PubkeyToAddress(must(n.SigningKey("sequencer")).PublicKey)
}

func TestCreateLeavesWhatRemainsOfAConfigurationAlone(t *testing.T) {
	n := smallNetwork(t)
	for _, lost := range []string{GenesisFile, TopologyFile, authorityFile} {
		must(0, os.Remove(filepath.Join(n.Dir, lost)))
		before := filesIn(n.Dir)
		if _, err := Create(n.Dir, n.Genesis, n.Topology); err == nil || !maps.Equal(before, filesIn(n.Dir)) {
			t.Fatalf("without %s, the keys were replaced, or the error is missing: %v", lost, err)
		}
	}
}

func TestOnlyOneOfSeveralCreationsSucceeds(t *testing.T) {
	model, dir := smallNetwork(t), t.TempDir()
	var created atomic.Int32
	var runs sync.WaitGroup
	for range 8 {
		runs.Go(func() {
			if _, err := Create(dir, new(*model.Genesis), model.Topology); err == nil {
				created.Add(1)
			}
		})
	}
	runs.Wait()
	if n := must(Load(dir)); created.Load() != 1 || storedSigner(n) != n.Genesis.Signers[0] {
		t.Fatalf("%d creations succeeded, or their keys are mixed", created.Load())
	}
}

func TestConcurrentEditsAllTakeEffect(t *testing.T) {
	n := smallNetwork(t)
	removed := must(addGateway(n.Dir, "", "elsewhere", 0))
	var edits sync.WaitGroup
	edits.Go(func() { must(0, RemoveNode(n.Dir, removed.Name)) })
	for _, node := range n.Nodes {
		edits.Go(func() { must(MoveNode(n.Dir, node.Name, "new-"+node.Name, 0, 0)) })
	}
	edits.Wait()
	edited := must(Load(n.Dir))
	hasStayed := func(node Node) bool { return !strings.HasPrefix(node.HTTP, "new-") }
	if slices.ContainsFunc(edited.Nodes, hasStayed) || !edited.IsRemoved(removed.Name) {
		t.Fatalf("an edit was lost: the nodes are %v, and %v are removed", edited.Nodes, edited.RemovedGateways)
	}
}

func TestANodeDoesNotMoveToOnePortForBothOfItsAddresses(t *testing.T) {
	if _, err := MoveNode(smallNetwork(t).Dir, "sequencer", "10.0.0.4", 9000, 9000); err == nil {
		t.Fatal("the node moved")
	}
}

func TestAGatewayThatMovesGetsACertificateForItsNewHost(t *testing.T) {
	small := smallNetwork(t)
	small.Nodes[0].HTTPS = true
	n := must(Create(t.TempDir(), small.Genesis, small.Topology))
	moved := must(MoveNode(n.Dir, "gateway", "10.0.0.4", 0, 0))
	trusted := x509.NewCertPool()
	trusted.AppendCertsFromPEM(must(os.ReadFile(filepath.Join(n.Dir, TrustFile))))
	certificate := must(n.PublicTLS(moved)).Certificates[0].Leaf
	if _, err := certificate.Verify(x509.VerifyOptions{DNSName: "10.0.0.4", Roots: trusted}); err != nil {
		t.Fatal(err)
	}

	// A certificate from an authority is the operator's own, and stays.
	files := map[string][]byte{}
	newAuthority("public").issue(files, Node{Name: "gateway.https"}, 0)
	must(0, replaceFiles(n.Dir, files))
	before := filesIn(n.Dir)
	if _, err := MoveNode(n.Dir, "gateway", "10.0.0.5", 0, 0); err == nil || !maps.Equal(before, filesIn(n.Dir)) {
		t.Fatalf("a move beyond the certificate's hosts changed a file, or the error is missing: %v", err)
	}
	must(MoveNode(n.Dir, "gateway", "gateway.https", 0, 0))
}

func TestShippingAnOldConfigurationDestroysNoSigningKey(t *testing.T) {
	n := smallNetwork(t)
	backup := filesIn(n.Dir)
	address := must(n.ReplaceSigningKey("sequencer"))
	stored := n.FollowSigner("sequencer", address)
	if storedSigner(n) != address {
		t.Fatal("the new key is not the stored one")
	}
	active := fmt.Appendf(nil, "%x", crypto.FromECDSA(must(n.SigningKey("sequencer"))))
	for name, content := range backup {
		must(0, os.WriteFile(filepath.Join(n.Dir, name), []byte(content), 0o600))
	}
	holdsActive := func(content string) bool { return bytes.Contains([]byte(content), active) }
	if !slices.ContainsFunc(slices.Collect(maps.Values(filesIn(n.Dir))), holdsActive) {
		t.Error("the active key is in no file")
	}
	if stored.Address() != n.Genesis.Signers[0] {
		t.Error("the return of the old key does not show")
	}
}

func TestAHostsDirectoryGetsNoNewSigningKey(t *testing.T) {
	n := smallNetwork(t)
	for _, path := range must(filepath.Glob(filepath.Join(n.Dir, keyFile(OperatorName, "*")))) {
		must(0, os.Remove(path))
	}
	before := filesIn(n.Dir)
	if _, err := n.ReplaceSigningKey("sequencer"); err == nil || !maps.Equal(before, filesIn(n.Dir)) {
		t.Fatalf("the key was replaced where the next shipment overwrites it, or the error is missing: %v", err)
	}
}

// The change runs in a child process that may write no byte to a file, as on a full disk. In this process, that limit
// would also hit the files of the go command.
func TestAKeyChangeThatFailsLeavesTheOldKey(t *testing.T) {
	const dirVariable = "KEELHAUL_TEST_FULL_DIR"
	if dir := os.Getenv(dirVariable); dir != "" {
		must(0, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{}))
		_, err := must(Load(dir)).ReplaceSigningKey("sequencer")
		fmt.Println(err)
		return
	}
	n := smallNetwork(t)
	t.Setenv(dirVariable, n.Dir)
	output, _ := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$").CombinedOutput() // The output says how it ended.
	if !strings.Contains(string(output), syscall.EFBIG.Error()) || storedSigner(n) != n.Genesis.Signers[0] {
		t.Fatalf("the old key is gone, or the change did not fail: %s", output)
	}
}

func TestAKeyWhosePasswordTheHostLacksIsNoStoredSigner(t *testing.T) {
	n := smallNetwork(t)
	stored := n.FollowSigner("sequencer", n.Genesis.Signers[0])
	key := must(crypto.GenerateKey())
	plain := &keystore.Key{Address: crypto.PubkeyToAddress(key.PublicKey), PrivateKey: key}
	must(0, replaceFiles(n.Dir, map[string][]byte{
		keyFile("sequencer", "signer"): must(keystore.EncryptKey(plain, "secret", 2, 1)),
	}))
	for _, c := range []struct {
		password string
		want     common.Address
	}{{"", common.Address{}}, {"secret", plain.Address}, {"changed", common.Address{}}} {
		t.Setenv(PasswordVariable, c.password)
		if address := stored.Address(); address != c.want {
			t.Errorf("with the password %q, the sequencer is said to sign as %s after a restart", c.password, address)
		}
	}
}
