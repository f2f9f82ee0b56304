// Package proxies tests every client, every command that takes a URL, and the dashboard behind what operators and
// companies put in front of a gateway: nginx with a path prefix, a password and an idle timeout, and an outgoing proxy.
package proxies

import (
	"bytes"
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/e2e/harness"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
)

const root = "../.."

func TestMain(m *testing.M) { harness.Main(m) }

// unlisted keeps the clients from failing over to the gateways' own addresses.
func unlisted(tuning *config.Tuning) { tuning.ListGateways = false }

// TestEverythingWorksBehindProxies runs all of them on each route to one gateway.
// Guarantees: G43, G47.
func TestEverythingWorksBehindProxies(t *testing.T) {
	t.Parallel()
	find(t, "nginx")
	find(t, "tinyproxy")
	harness.InstallNodeModules(t, root)
	built := t.TempDir()
	build := func(name string, args ...string) {
		if out, err := exec.Command(name, args...).CombinedOutput(); err != nil {
			t.Fatalf("%s: %v\n%s", name, err, out)
		}
	}
	build("go", "build", "-o", built, root+"/client/example")
	build(root+"/node_modules/.bin/esbuild", "libraries.ts", "dashboard.ts", "idle.ts", "--bundle", "--format=esm",
		"--platform=node", "--packages=external", "--out-extension:.js=.mjs", "--outdir="+built)
	modules, err := filepath.Abs(root + "/node_modules")
	must(t, err)
	must(t, os.Symlink(modules, filepath.Join(built, "node_modules")))

	network := harness.Start(t, devnet.Options{Tuning: unlisted})
	routes := startProxies(t, network.Gateway(0))
	idle := routes["prefix"].start(t, "node", filepath.Join(built, "idle.mjs"), idleTimeout.String())
	for name, r := range routes {
		t.Run(name, func(t *testing.T) {
			t.Run("commands", func(t *testing.T) {
				t.Parallel()
				r.userCommands(t, network)
			})
			t.Run("operator", func(t *testing.T) {
				t.Parallel()
				r.operatorCommands(t, network)
			})
			t.Run("go", func(t *testing.T) {
				t.Parallel()
				r.start(t, filepath.Join(built, "example"), r.url).succeeds(t, "all 100 were judged")
			})
			t.Run("libraries", func(t *testing.T) {
				t.Parallel()
				r.start(t, "node", filepath.Join(built, "libraries.mjs")).succeeds(t, "fail 0")
			})
			t.Run("dashboard", func(t *testing.T) {
				t.Parallel()
				r.start(t, "node", filepath.Join(built, "dashboard.mjs"), find(t, "chromium")).succeeds(t, "Honored")
			})
		})
	}
	t.Run("secrets", func(t *testing.T) { secretsStayHidden(t, network, routes["prefix"]) })
	t.Run("NO_PROXY", func(t *testing.T) {
		r := routes["HTTP_PROXY"]
		r.start(t, "env", "NO_PROXY="+hiddenHost, harness.Binary, "send", "--url", r.url).fails(t, "connection refused")
	})
	t.Run("idle", func(t *testing.T) { idle.succeeds(t, "fail 0") })
}

// A program is a process that uses a route.
type program struct {
	*exec.Cmd
	// output is the file that has what it prints.
	output string
}

// start runs a program with the route in its environment. It ends with the test at the latest.
func (r route) start(t *testing.T, name string, args ...string) program {
	ctx, cancel := context.WithTimeout(t.Context(), 4*harness.Timeout)
	t.Cleanup(cancel)
	output, err := os.Create(filepath.Join(t.TempDir(), "output"))
	must(t, err)
	defer output.Close()
	p := program{exec.CommandContext(ctx, name, args...), output.Name()}
	variable := "HTTP_PROXY="
	if strings.HasPrefix(r.url, "https") {
		variable = "HTTPS_PROXY="
	}
	for _, entry := range os.Environ() {
		if !strings.Contains(strings.ToUpper(entry), "_PROXY=") {
			p.Env = append(p.Env, entry)
		}
	}
	p.Env = append(p.Env, variable+r.proxy, "GATEWAY="+r.url, "SSL_CERT_FILE="+r.certificate, "NODE_EXTRA_CA_CERTS="+r.certificate)
	p.Stdout, p.Stderr = output, output
	must(t, p.Start())
	t.Cleanup(func() { _ = p.Wait() }) // A test that needs the exit code has read it.
	return p
}

// keelhaul starts a command, with the route's URL.
func (r route) keelhaul(t *testing.T, args ...string) program {
	return r.start(t, harness.Binary, append(args, "--url", r.url+query)...)
}

func (p program) succeeds(t *testing.T, pattern string) string {
	t.Helper()
	return p.ends(t, true, pattern)
}

func (p program) fails(t *testing.T, pattern string) {
	t.Helper()
	p.ends(t, false, pattern)
}

func (p program) ends(t *testing.T, succeeds bool, pattern string) string {
	t.Helper()
	err := p.Wait()
	text := p.printed(t)
	if (err == nil) != succeeds || !regexp.MustCompile("(?s)"+pattern).MatchString(text) {
		t.Fatalf("%.60q should print %s, and printed (%v):\n%s", p.Args[1:], pattern, err, text)
	}
	return text
}

// printed returns the output so far, and fails the test if that has a secret.
func (p program) printed(t *testing.T) string {
	t.Helper()
	text, err := os.ReadFile(p.output)
	must(t, err)
	if bytes.Contains(text, []byte("sesame")) {
		t.Fatalf("%.60q has printed a secret:\n%s", p.Args[1:], text)
	}
	return strings.TrimSpace(string(text))
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
