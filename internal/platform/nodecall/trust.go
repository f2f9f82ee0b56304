package nodecall

import (
	"crypto/tls"
	"errors"
	"net/http"
	"path/filepath"
	"slices"
	"sync/atomic"

	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
	"github.com/keelhaul/keelhaul/internal/platform/process"
	"github.com/keelhaul/keelhaul/internal/platform/textfile"
)

// trusted returns the network whose config.TrustFile this process trusts, which is nil until Trust.
var trusted = process.Local(func() *atomic.Pointer[config.Network] { return new(atomic.Pointer[config.Network]) })

// Trust makes the requests that this process sends as a public client trust the network's generated certificates.
func Trust(network *config.Network) { trusted().Store(network) }

// trustedCertificates reads the file each time, because a command may call a node that it has just added.
func trustedCertificates() []byte {
	network := trusted().Load()
	if network == nil {
		return nil
	}
	certificates, _ := textfile.Read(filepath.Join(network.Dir, config.TrustFile)) // It exists only if any were generated.
	return certificates
}

// PublicSettings returns the settings for a connection that this process dials by itself, as a public client.
func PublicSettings() *tls.Config { return rpcclient.SettingsTrusting(trustedCertificates()) }

// doAsPublic sends a request that is not between two nodes.
func doAsPublic(request *http.Request, plain *http.Client) (*http.Response, error) {
	ctx := request.Context()
	if isOwnNode(request.URL.Host) {
		ctx = rpcclient.WithoutProxy(ctx)
	}
	if request.URL.Scheme == "https" {
		if certificates := trustedCertificates(); certificates != nil {
			ctx = rpcclient.Trusting(ctx, certificates)
		}
	}
	if plain == http.DefaultClient && ctx != request.Context() {
		plain = rpcclient.HTTPClient
	}
	response, err := plain.Do(request.WithContext(ctx))
	return response, rpcclient.HideSecrets(err)
}

// isOwnNode reports whether the network.toml of this process has that address. No outgoing proxy is used to reach those.
func isOwnNode(host string) bool {
	network := trusted().Load()
	return network != nil && slices.ContainsFunc(network.CurrentNodes(), func(node config.Node) bool {
		return node.HTTP == host && node.Name != config.AnyGateway
	})
}

// LacksHTTPS reports whether err says that a node has shown a public client the certificate that is meant for other
// nodes. It does so until it restarts with HTTPS. The certificate proves nothing, since anybody can show it.
func LacksHTTPS(node config.Node, err error) bool {
	failed, ok := errors.AsType[*tls.CertificateVerificationError](err)
	if !ok || node.Role == config.Gateway {
		return false
	}
	shown := failed.UnverifiedCertificates[0]
	return shown.Subject.CommonName == node.Name && !config.IsGenerated(node, shown)
}

// retryAsOperator sends a request again, over mutual TLS, if its handshake has failed because the node has yet to restart
// with HTTPS. In any other case, or without the operator's key, it returns failure.
func retryAsOperator(request *http.Request, failure error) (*http.Response, error) {
	network := trusted().Load()
	if _, ok := errors.AsType[*tls.CertificateVerificationError](failure); !ok || network == nil {
		return nil, failure
	}
	for _, node := range network.CurrentNodes() {
		if node.HTTP != request.URL.Host || !LacksHTTPS(node, failure) {
			continue
		}
		identity, err := network.Identity(config.OperatorName)
		if err != nil {
			break
		}
		request = request.Clone(withDialOrder(request.Context(), 0))
		if request.GetBody != nil {
			if request.Body, err = request.GetBody(); err != nil {
				return nil, err
			}
		}
		d := &dialler{identity: identity, node: node.Name, handshakes: fairqueue.NewQueue(1)}
		return (&http.Client{Transport: &http.Transport{DialTLSContext: d.dial, DisableKeepAlives: true}}).Do(request)
	}
	return nil, failure
}
