package e2e

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"math/big"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/accounts/keystore"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/keelhaul/keelhaul/e2e/harness"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
)

const password = "correct horse battery staple"

// faultlessWorkload writes a copy of a file in workloads/, without its faults and with other phases.
func faultlessWorkload(t *testing.T, name, phases string) (path string) {
	text, err := os.ReadFile("../workloads/" + name + ".json")
	check(t, err)
	head, _, _ := bytes.Cut(text, []byte(`"phases"`))
	path = filepath.Join(t.TempDir(), "workload.json")
	check(t, os.WriteFile(path, fmt.Appendf(head, `"phases": [%s]}`, phases), 0o644))
	return path
}

// initOnLoopback runs keelhaul init for one node of each role, and the six chains.
func initOnLoopback(t *testing.T, env []string, dir string, port int, flags ...string) *config.Network {
	args := append([]string{"init", "--dir", dir, "--port", strconv.Itoa(port)}, flags...)
	for _, role := range []string{"gateways", "sequencers", "chains", "settlement", "oracles"} {
		args = append(args, "--"+role, "127.0.0.1")
	}
	succeedsWith(t, env, args...)
	network, err := config.Load(dir)
	check(t, err)
	return network
}

// succeedsWith runs keelhaul with additional environment variables, and checks that the command succeeds.
func succeedsWith(t *testing.T, env []string, args ...string) {
	t.Helper()
	cmd := keelhaul(t, args...)
	cmd.Env = append(os.Environ(), env...)
	output, err := cmd.CombinedOutput()
	check(t, expect(err == nil, "keelhaul %v: %w\n%s", args, err, output))
}

// TestAProductionNetworkIsClosedToStrangers starts a network with HTTPS and encrypted keys. The network serves clients,
// but an unauthenticated client finds no fault switch, profile or peer port to use, and no log holds a secret (G44).
// Guarantees: G44.
func TestAProductionNetworkIsClosedToStrangers(t *testing.T) {
	t.Parallel()
	harness.TakeCores(t, harness.BusyNetwork) // Each node decrypts its keys.
	dir, port := harness.Reserve(t)
	configDir := devnet.ConfigDir(dir)
	workload := faultlessWorkload(t, "smoke", `{"seconds": 2, "rate": 20}`)
	env := []string{
		config.PasswordVariable + "=" + password, "SSL_CERT_FILE=" + filepath.Join(configDir, config.TrustFile),
	}
	network := initOnLoopback(t, env, configDir, port, "--https", "--workload", workload)
	fails(t, config.PasswordFileVariable, devnet.NodeArgs(network.Of(config.Sequencer)[0], configDir, t.TempDir())...)
	check(t, os.MkdirAll(filepath.Dir(devnet.LogFile(dir, "any")), 0o755))
	for _, node := range network.Nodes {
		log, err := os.Create(devnet.LogFile(dir, node.Name))
		check(t, err)
		cmd := keelhaul(t, devnet.NodeArgs(node, configDir, devnet.DataDir(dir, node.Name))...)
		cmd.Env = append(os.Environ(), env...)
		cmd.Stdout, cmd.Stderr = log, log
		check(t, errors.Join(cmd.Start(), log.Close()))
	}

	trusted, err := os.ReadFile(filepath.Join(configDir, config.TrustFile))
	check(t, err)
	settings := &tls.Config{RootCAs: x509.NewCertPool()}
	settings.RootCAs.AppendCertsFromPEM(trusted)
	web := &http.Client{Transport: &http.Transport{TLSClientConfig: settings}}
	foreign := initOnLoopback(t, nil, t.TempDir(), port)
	for _, node := range network.Nodes {
		harness.Eventually(t, node.Name+" is ready", func() error {
			return hasStatus(web, "GET", node.URL()+"/readyz", http.StatusOK)
		})
		check(t, hasStatus(web, "GET", "https://"+node.HTTP+"/status", http.StatusOK))
		check(t, hasStatus(web, "POST", node.URL()+"/fault", http.StatusNotFound))
		check(t, hasStatus(web, "GET", node.URL()+"/debug/pprof/", http.StatusNotFound))
		check(t, hasStatus(web, "POST", "http://"+node.HTTP+"/fault", http.StatusBadRequest))
		check(t, hasStatus(web, "GET", "http://"+node.HTTP+"/debug/pprof/", http.StatusBadRequest))
		if node.Peer != "" {
			testPeerPort(t, node, foreign)
		}
	}
	check(t, hasStatus(web, "GET", "http://"+network.Nodes[0].HTTP+"/readyz", http.StatusBadRequest))

	report := filepath.Join(t.TempDir(), "report.json")
	succeedsWith(t, env[:1], "bench", "--workload", workload, "--config", configDir, "--dir", t.TempDir(),
		"--report", report)
	counts, err := readJSON[struct{ Receipts int }](report)
	check(t, errors.Join(err, expect(counts.Receipts > 0, "nothing was promised over wss")))
	succeedsWith(t, env, "send", "--url", network.Nodes[0].URL())             // This command uses the Go client, over HTTPS.
	succeedsWith(t, env, "collateral", "deposit", "1", "--config", configDir) // This comes out of the operator's balance.
	for _, command := range [][]string{{"collateral", "withdraw", "1"}, {"collateral", "show"}} {
		succeedsWith(t, env[:1], append(command, "--config", configDir)...) // These trust the directory's certificates.
	}
	testNoSecretIsLogged(t, dir, network)
}

// hasStatus sends an HTTP request with the body {}, and returns an error unless the response has the given status.
func hasStatus(web *http.Client, method, url string, status int) error {
	request, _ := http.NewRequest(method, url, strings.NewReader("{}"))
	response, err := web.Do(request)
	if err != nil {
		return err
	}
	response.Body.Close()
	return expect(response.StatusCode == status, "%s %s answers %s", method, url, response.Status)
}

// testPeerPort checks that a peer port rejects a client with no certificate, and the certificates of another network
// whose nodes have the same names.
func testPeerPort(t *testing.T, node config.Node, foreign *config.Network) {
	for _, name := range []string{"", "gateway-1", "sequencer-1", config.OperatorName} {
		certificate := new(tls.Certificate)
		if name != "" {
			identity, err := foreign.Identity(name)
			check(t, err)
			certificate = &identity.TLS().Certificates[0]
		}
		harness.Eventually(t, fmt.Sprintf("%s refuses the certificate %q", node.Name, name), func() error {
			conn, err := tls.Dial("tcp", node.Peer, &tls.Config{
				InsecureSkipVerify: true,
				GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
					return certificate, nil
				},
			})
			if err != nil {
				return err
			}
			defer conn.Close()
			conn.SetDeadline(time.Now().Add(harness.Timeout))
			_, err = conn.Read(make([]byte, 1))
			alert, _ := errors.AsType[*net.OpError](err)
			return expect(alert != nil && alert.Op == "remote error", "it answers %v", err)
		})
	}
}

// testNoSecretIsLogged checks that no node's log contains the password, the signing key of sequencer-1, or a private
// key in PEM format.
func testNoSecretIsLogged(t *testing.T, dir string, network *config.Network) {
	stored, err := os.ReadFile(filepath.Join(network.Dir, "keys", "sequencer-1.signer"))
	check(t, err)
	key, err := keystore.DecryptKey(stored, password)
	check(t, err)
	secrets := []string{
		password, fmt.Sprintf("%x", crypto.FromECDSA(key.PrivateKey)),
		new(big.Int).SetBytes(crypto.FromECDSA(key.PrivateKey)).String(), "PRIVATE KEY",
	}
	for _, node := range network.Nodes {
		log, err := os.ReadFile(devnet.LogFile(dir, node.Name))
		check(t, errors.Join(err, expect(len(log) > 0, "%s logged nothing", node.Name)))
		for i, secret := range secrets {
			check(t, expect(!bytes.Contains(log, []byte(secret)), "%s logged secret %d", node.Name, i))
		}
	}
}
