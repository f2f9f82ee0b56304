package proxies

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"net"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/e2e/harness"
)

const (
	// Each secret has "sesame" in it. The password needs escapes in a URL.
	password      = "open/sesame@#"
	prefix        = "/sesame-path"
	query         = "?token=sesame-query"
	proxyPassword = "sesame-proxy"

	// idleTimeout is a little longer than the time between a gateway's pings. nginx's default is 60 s.
	idleTimeout = 30 * time.Second

	// Go uses no proxy for a loopback address, but does for hiddenHost. A connection to that goes to the address from which
	// it comes. That of the outgoing proxy is innerHost, where nginx listens for it, and serves nobody else.
	hiddenHost, innerHost = "0.0.0.0", "127.0.0.2"
)

const nginxConfig = `
daemon off;
master_process off;
pid nginx.pid;
events {}
http {
	access_log off;
	client_body_temp_path tmp; proxy_temp_path tmp; fastcgi_temp_path tmp; uwsgi_temp_path tmp; scgi_temp_path tmp;
	map $http_upgrade $connection_upgrade { default upgrade; "" close; }
	server {
		listen 127.0.0.1:%[1]d;
		include gateway.conf;
	}
	server {
		listen %[4]s:%[2]d;
		listen %[4]s:%[3]d ssl;
		ssl_certificate server.pem;
		ssl_certificate_key server.pem;
		allow %[4]s;
		deny all;
		include gateway.conf;
	}
}`

// gatewayConfig is what deploy/nginx.conf has, with a password, and with a path at which the gateway is down.
const gatewayConfig = `
auth_basic keelhaul;
auth_basic_user_file users;
location %s/ {
	proxy_pass %s/;
	proxy_http_version 1.1;
	proxy_set_header Upgrade $http_upgrade;
	proxy_set_header Connection $connection_upgrade;
	proxy_read_timeout %s;
	client_max_body_size 16m;
}
location /sesame-down/ { return 502; }
`

const tinyproxyConfig = `
Listen 127.0.0.1
Port %d
Bind %s
BasicAuth clerk %s
MaxClients 500
LogLevel Error
`

// A route is one way to the gateway.
type route struct {
	// url has the password, and proxy is the URL of the outgoing proxy, if the route needs one.
	url, proxy string
	// certificate is the file that a client must trust.
	certificate string
}

// startProxies runs nginx in front of a gateway, and tinyproxy in front of that, and returns the routes by their names.
func startProxies(t *testing.T, gateway string) map[string]route {
	dir, first := t.TempDir(), harness.FirstPort(t)
	ports := [...]int{first, first + 1, first + 2, first + 3}
	for name, text := range map[string]string{
		"nginx.conf":     fmt.Sprintf(nginxConfig, ports[0], ports[1], ports[2], innerHost),
		"gateway.conf":   fmt.Sprintf(gatewayConfig, prefix, gateway, idleTimeout),
		"users":          "desk:{PLAIN}" + password + "\n",
		"server.pem":     certificateAndKey(t),
		"tinyproxy.conf": fmt.Sprintf(tinyproxyConfig, ports[3], innerHost, proxyPassword),
	} {
		must(t, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600))
	}
	serve(t, ports[0], find(t, "nginx"), "-p", dir, "-c", "nginx.conf", "-e", filepath.Join(dir, "error.log"))
	serve(t, ports[3], find(t, "tinyproxy"), "-d", "-c", filepath.Join(dir, "tinyproxy.conf"))
	at := func(scheme, host string, port int) string {
		return fmt.Sprintf("%s://%s@%s:%d%s", scheme, url.UserPassword("desk", password), host, port, prefix)
	}
	proxy, certificate := fmt.Sprintf("http://clerk:%s@127.0.0.1:%d", proxyPassword, ports[3]), filepath.Join(dir, "server.pem")
	return map[string]route{
		"prefix":        {at("http", "127.0.0.1", ports[0]) + "/", "", certificate},
		"no last slash": {at("http", "127.0.0.1", ports[0]), "", certificate},
		"HTTP_PROXY":    {at("http", hiddenHost, ports[1]) + "/", proxy, certificate},
		"HTTPS_PROXY":   {at("https", hiddenHost, ports[2]) + "/", proxy, certificate},
	}
}

// find returns the path of a program, or skips the test.
func find(t *testing.T, name string) string {
	for _, place := range []string{name, "/usr/sbin/" + name} {
		if path, err := exec.LookPath(place); err == nil {
			return path
		}
	}
	t.Skipf("install %s for this test", name)
	return ""
}

// serve runs a server until the test ends, and returns once it listens at the port.
func serve(t *testing.T, port int, name string, args ...string) {
	server := exec.CommandContext(t.Context(), name, args...)
	server.Stderr, server.SysProcAttr = os.Stderr, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	must(t, server.Start())
	t.Cleanup(func() { _ = server.Wait() }) // It has been killed.
	harness.Eventually(t, name+" listens", func() error {
		conn, err := net.Dial("tcp", fmt.Sprint("127.0.0.1:", port))
		if err == nil {
			conn.Close()
		}
		return err
	})
}

func certificateAndKey(t *testing.T) string {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	must(t, err)
	template := &x509.Certificate{
		NotAfter: time.Now().Add(time.Hour), IsCA: true, BasicConstraintsValid: true,
		DNSNames:    []string{"localhost"}, // https-proxy-agent checks this name in place of an address.
		IPAddresses: []net.IP{net.ParseIP(hiddenHost), net.ParseIP(innerHost)},
	}
	template.Subject.CommonName = "nginx"
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	must(t, err)
	private, err := x509.MarshalPKCS8PrivateKey(key)
	must(t, err)
	return string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate})) +
		string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: private}))
}
