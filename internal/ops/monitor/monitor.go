// Package monitor looks at a network from outside, through its nodes' /status and its gateways' /metrics, and says
// how it stands. Both keelhaul status and the dashboard show what it sees.
//
// It runs nothing between looks, needs no key, and puts no address in an Overview, which may be shown to anyone.
package monitor

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/api"
	"github.com/keelhaul/keelhaul/internal/platform/config"
)

const maxAnswerBytes = 1 << 20

// A Monitor is not safe for concurrent use.
type Monitor struct {
	network *config.Network
	client  *http.Client
	trusted []byte // the content of config.TrustFile that the client was made with

	looked time.Time
	counts map[string]*counts // by gateway, at the last look
}

// A status is one node's /status. Each role fills its part.
type status struct {
	Name            string
	Ready, Leader   bool
	RemovedGateways int

	Epoch, Sequence, Outstanding uint64
	Registered                   bool
	Chains                       []api.ChainHealth

	Phase string
	ChainBlocks

	Game
}

// New returns a monitor that takes a node for down if it does not answer within patience.
func New(network *config.Network, patience time.Duration) *Monitor {
	return &Monitor{network: network, client: &http.Client{Timeout: patience}}
}

// renewTrust follows the certificates of the gateways that serve TLS, which change as gateways are added and removed.
func (m *Monitor) renewTrust() {
	trusted, _ := os.ReadFile(filepath.Join(m.network.Dir, config.TrustFile)) // only if gateways serve TLS
	if m.client.Transport != nil && bytes.Equal(trusted, m.trusted) {
		return
	}
	roots, err := x509.SystemCertPool()
	if err != nil {
		roots = x509.NewCertPool()
	}
	roots.AppendCertsFromPEM(trusted)
	m.trusted = trusted
	m.client.Transport = &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, IdleConnTimeout: memory, DisableCompression: true}
}

// Poll asks every node at once. The traffic is that since the last look, if there was one lately.
func (m *Monitor) Poll(ctx context.Context) *Overview {
	m.renewTrust()
	now, nodes := time.Now(), m.network.CurrentNodes()
	statuses, counted := make([]*status, len(nodes)), make([]*counts, len(nodes))
	var asks sync.WaitGroup
	for i, node := range nodes {
		url := node.URL()
		asks.Go(func() { statuses[i] = get(ctx, m.client, url+"/status", readStatus(node.Name)) })
		if node.Role == config.Gateway {
			asks.Go(func() { counted[i] = get(ctx, m.client, url+"/metrics", readCounts) })
		}
	}
	asks.Wait()

	overview := summarize(m.network, nodes, now, statuses)
	latest := map[string]*counts{}
	for i, c := range counted {
		if c != nil {
			latest[nodes[i].Name] = c
		}
	}
	if elapsed := now.Sub(m.looked); elapsed < memory {
		overview.Traffic = trafficBetween(m.counts, latest, elapsed)
	}
	m.looked, m.counts = now, latest
	return overview
}

// get returns nil if the node gives no answer that makes sense.
func get[T any](ctx context.Context, client *http.Client, url string, read func(io.Reader) (*T, error)) *T {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil
	}
	response, err := client.Do(request)
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	answer, err := read(io.LimitReader(response.Body, maxAnswerBytes))
	if err != nil || response.StatusCode != http.StatusOK {
		return nil
	}
	return answer
}

func readStatus(name string) func(io.Reader) (*status, error) {
	return func(body io.Reader) (*status, error) {
		s := new(status)
		if err := json.NewDecoder(body).Decode(s); err != nil {
			return nil, err
		}
		if s.Name != name {
			return nil, fmt.Errorf("%s has %s's address", s.Name, name)
		}
		return s, nil
	}
}
