package monitor

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
)

const (
	// reloadPatience is how long the nodes get to notice a changed file, which each of them reads once a second.
	reloadPatience = 4 * time.Second
	// settleTime is how long a node may take to act on a file that it has read, and to dial a new peer.
	settleTime = 400 * time.Millisecond
	// redialTime is how long a node may take to move its links to a certificate that it has read.
	redialTime = time.Second
)

// AwaitFile waits until every running node has the directory's addresses, revocations and authorities. After a few
// seconds it fails, and names the nodes that lack them.
func (m *Monitor) AwaitFile(ctx context.Context) error {
	if lacking := m.await(ctx, m.hasFiles); lacking != "" {
		return fmt.Errorf("%s and ca.crt are out of date at %s; ship the configuration to every host",
			config.TopologyFile, lacking)
	}
	rpcclient.Sleep(ctx, settleTime)
	return ctx.Err()
}

func (m *Monitor) hasFiles(s *nodeStatus) bool {
	hasAuthorities := s.Certificate == nil || s.Certificate.Authorities == m.network.AuthoritiesDigest()
	return hasAuthorities && s.Addresses == m.network.AddressDigest() && s.RemovedGateways >= m.network.RemovedInFile()
}

// AwaitCertificates is AwaitFile for the certificates of those nodes for which isAwaited is true.
func (m *Monitor) AwaitCertificates(ctx context.Context, isAwaited func(name string) bool) error {
	lacking := m.await(ctx, func(s *nodeStatus) bool {
		stored, err := m.network.Identity(s.Name)
		return !isAwaited(s.Name) || s.Certificate == nil || err != nil || stored.Status().Generation == s.Certificate.Generation
	})
	if lacking != "" {
		return fmt.Errorf("an earlier certificate is still in use at %s; ship the configuration there first", lacking)
	}
	rpcclient.Sleep(ctx, redialTime)
	return ctx.Err()
}

// await lists the running nodes that are still not up to date after reloadPatience.
func (m *Monitor) await(ctx context.Context, isUpToDate func(*nodeStatus) bool) string {
	for deadline := time.Now().Add(reloadPatience); ; rpcclient.Sleep(ctx, 100*time.Millisecond) {
		var lacking []string
		for _, s := range m.statuses(ctx, m.network.CurrentNodes()) {
			if s != nil && !isUpToDate(s) {
				lacking = append(lacking, s.Name)
			}
		}
		if len(lacking) == 0 || ctx.Err() != nil || time.Now().After(deadline) {
			return strings.Join(lacking, ", ")
		}
	}
}

// statuses asks the nodes concurrently. The result is nil where a node does not answer.
func (m *Monitor) statuses(ctx context.Context, nodes []config.Node) []*nodeStatus {
	m.reloadTrustedCertificates()
	statuses := make([]*nodeStatus, len(nodes))
	var requests sync.WaitGroup
	for i, node := range nodes {
		requests.Go(func() { statuses[i] = m.statusOf(ctx, node) })
	}
	requests.Wait()
	return statuses
}

// StateOf asks one node whether it serves.
func (m *Monitor) StateOf(ctx context.Context, node config.Node) State {
	switch s := m.statusOf(ctx, node); {
	case s == nil || s.Genesis != m.network.Genesis.Hash():
		return Down
	case !s.Ready:
		return NotReady
	}
	return Ready
}
