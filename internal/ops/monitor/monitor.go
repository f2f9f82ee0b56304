// Package monitor observes a network from outside, through its nodes' /status and its gateways' /metrics, and sums up
// the network's state. Both keelhaul status and the dashboard show that summary.
//
// A Monitor runs nothing between polls and needs no key. Overview.Public holds no host or path, so anyone may see it.
package monitor

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/api"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
	"github.com/keelhaul/keelhaul/internal/platform/nodecall"
	"github.com/keelhaul/keelhaul/internal/platform/textfile"
)

// maxAnswerBytes bounds how much of a node's answer is read.
const maxAnswerBytes = 1 << 20

// A Monitor polls one network. It is not safe for concurrent use.
type Monitor struct {
	network *config.Network
	client  *http.Client
	// trusted is the content of config.TrustFile from which the client's transport was made.
	trusted []byte

	// polledAt is the time of the last poll.
	polledAt time.Time
	// counters holds each gateway's counters at the last poll, by the gateway's name.
	counters map[string]*gatewayCounters
}

// A nodeStatus is the answer to one node's /status. Each role fills only its own fields.
type nodeStatus struct {
	Name, Version   string
	Release         genesis.Release
	Ready, Leader   bool
	RemovedGateways int
	Genesis         common.Hash
	Addresses       string
	Moved           bool
	BadCertificates bool
	BadSettings     bool
	// Certificate is nil for an oracle that has none.
	Certificate *config.CertificateStatus
	// HTTPSExpires is set if a gateway's certificate for its clients expires soon.
	HTTPSExpires time.Time
	// Problem says what keeps the node from serving, if only the operator can mend it, and what to do.
	Problem string

	// Unlinked names the peers that the node dials in vain.
	Unlinked []string

	// Copies comes from a settlement member.
	Copies []api.Copy

	// GatewayNames comes from a sequencer.
	GatewayNames []string

	// These fields come from a sequencer or a settlement member. Slow says how it is slower than its peers, if it is.
	Slow     string
	Unheard  []string
	Replicas *protocol.ReplicaList

	// These fields come from a gateway. A member and an oracle fill Unreachable too.
	Unreachable, Full            []string
	Connections, ConnectionLimit int64
	// otherScheme is set for a node that has answered, but not by the scheme that network.toml gives.
	otherScheme bool

	// These fields come from a sequencer. A gateway fills Epoch too.
	Epoch, Sequence, Outstanding uint64
	Registered, EarlierRules     bool
	Signer                       common.Address
	StoredSigner                 *common.Address
	ActiveSigners                []common.Address
	Chains                       []api.ChainHealth

	// These fields come from a chain.
	Phase string
	ChainBlocks

	// These fields come from an oracle or a settlement member.
	VerdictTotals
	ReleaseInForce  genesis.Release
	RegistryVersion uint64
}

// New returns a Monitor that reports a node as down if the node does not answer within the timeout.
func New(network *config.Network, timeout time.Duration) *Monitor {
	return &Monitor{network: network, client: &http.Client{Timeout: timeout}}
}

// reloadTrustedCertificates makes the client trust the current certificates of the gateways that serve TLS. The
// certificates change as gateways are added and removed.
func (m *Monitor) reloadTrustedCertificates() {
	// The file exists only if gateways serve TLS.
	trusted, _ := textfile.Read(filepath.Join(m.network.Dir, config.TrustFile))
	if m.client.Transport != nil && bytes.Equal(trusted, m.trusted) {
		return
	}
	m.trusted = trusted
	m.client.Transport = &http.Transport{
		TLSClientConfig:    rpcclient.SettingsTrusting(trusted),
		IdleConnTimeout:    maxPollGap,
		DisableCompression: true,
	}
}

// Poll asks all nodes concurrently. The Overview has the traffic since the last poll, if that poll was recent.
func (m *Monitor) Poll(ctx context.Context) *Overview {
	m.reloadTrustedCertificates()
	now := time.Now()
	nodes := m.network.CurrentNodes()
	statuses := make([]*nodeStatus, len(nodes))
	counters := make([]*gatewayCounters, len(nodes))
	distrust := make([]error, len(nodes))
	var requests sync.WaitGroup
	for i, node := range nodes {
		url := node.URL()
		requests.Go(func() { statuses[i], distrust[i] = m.probe(ctx, node) })
		if node.Role == config.Gateway {
			requests.Go(func() { counters[i], _ = get(ctx, m.client, url+"/metrics", readCounters) })
		}
	}
	requests.Wait()

	m.learnChains(ctx, statuses)
	overview := summarize(m.network, nodes, now, statuses)
	for i, err := range distrust {
		if err != nil {
			overview.quoted[len(overview.Problems)] = nodes[i].Name
			overview.report("%s's certificate for HTTPS is not trusted here: %v", nodes[i].Name, err)
		}
	}
	latest := map[string]*gatewayCounters{}
	for i, c := range counters {
		if c != nil {
			latest[nodes[i].Name] = c
		}
	}
	if elapsed := now.Sub(m.polledAt); elapsed < maxPollGap {
		overview.Traffic = trafficBetween(m.counters, latest, elapsed)
	}
	m.polledAt = now
	m.counters = latest
	return overview
}

// statusOf returns a node's status, or nil.
func (m *Monitor) statusOf(ctx context.Context, node config.Node) *nodeStatus {
	s, _ := m.probe(ctx, node)
	return s
}

// probe returns a node's status or nil, and what is wrong with its certificate for HTTPS. If network.toml has turned a
// node's HTTPS on or off, the node goes on as before until it restarts, so it is asked in that way too.
func (m *Monitor) probe(ctx context.Context, node config.Node) (s *nodeStatus, distrust error) {
	began := time.Now()
	s, err := get(ctx, m.client, m.statusURL(node), readStatus(node.Name))
	if s != nil || (node.Role != config.Gateway && !node.HTTPS) {
		return s, nil
	}
	if failed, ok := errors.AsType[*tls.CertificateVerificationError](err); ok && !nodecall.LacksHTTPS(node, err) {
		distrust = failed.Err
	}
	ctx, cancel := context.WithDeadline(ctx, began.Add(m.client.Timeout))
	defer cancel()
	node.HTTPS = !node.HTTPS
	if s, _ = get(ctx, m.client, m.statusURL(node), readStatus(node.Name)); s != nil {
		s.otherScheme = distrust == nil
	}
	return s, distrust
}

// AwaitingHTTPS returns the running nodes for which network.toml has turned HTTPS on, and which do not serve it yet.
func (m *Monitor) AwaitingHTTPS(ctx context.Context) (awaiting []config.Node) {
	nodes := m.network.CurrentNodes()
	for i, s := range m.statuses(ctx, nodes) {
		if s != nil && s.otherScheme && nodes[i].HTTPS {
			awaiting = append(awaiting, nodes[i])
		}
	}
	return awaiting
}

// GatewayNames returns the names that the sequencers know gateways to have or to have had. It may repeat names, and
// returns none if no sequencer answers.
func (m *Monitor) GatewayNames(ctx context.Context) (names []string) {
	for _, node := range m.network.Of(config.Sequencer) {
		if s, _ := get(ctx, m.client, m.statusURL(node), readStatus(node.Name)); s != nil {
			names = append(names, s.GatewayNames...)
		}
	}
	return names
}

// IsRunning reports whether a node answers at its address, and is of this network.
func (m *Monitor) IsRunning(ctx context.Context, node config.Node) bool {
	s := m.statusOf(ctx, node)
	return s != nil && s.Genesis == m.network.Genesis.Hash()
}

func (m *Monitor) statusURL(node config.Node) string { return nodecall.URL(m.network, node, "/status") }

// get fetches a URL and decodes the body with read. It returns nil if the node gives no valid answer, and the
// error if there was one.
func get[T any](ctx context.Context, client *http.Client, url string, read func(io.Reader) (*T, error)) (*T, error) {
	ctx, cancel := context.WithTimeout(ctx, client.Timeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	response, err := nodecall.Probe(request, client)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	answer, err := read(io.LimitReader(response.Body, maxAnswerBytes))
	if err != nil || response.StatusCode != http.StatusOK {
		return nil, err
	}
	return answer, nil
}

// readStatus returns a decoder for /status that accepts only an answer from the named node.
func readStatus(name string) func(io.Reader) (*nodeStatus, error) {
	return func(body io.Reader) (*nodeStatus, error) {
		s := new(nodeStatus)
		if err := json.NewDecoder(body).Decode(s); err != nil {
			return nil, err
		}
		if s.Name != name {
			return nil, fmt.Errorf("%s has %s's address", s.Name, name)
		}
		return s, nil
	}
}
