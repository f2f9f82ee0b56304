package devnet

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/api"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
)

const (
	// startTimeout allows for large logs to be replayed, and for the empty blocks of a long stop to be sealed.
	startTimeout = 5 * time.Minute
	// longBacklog is more blocks than six chains seal within startTimeout, so it can only come from an earlier stop.
	longBacklog = 1000
	// requestTimeout is how long a running node has to answer.
	requestTimeout = 2 * time.Second
	pollInterval   = 50 * time.Millisecond
)

// A Status is a node's answer to /status. Leader, Intact, Epoch, Outstanding and Chains are set for sequencers,
// SettlementBlock and Digest for oracles, and Sealed and Final for chains.
type Status struct {
	Name            string
	PID             int
	Role            config.Role
	Ready           bool
	Leader          bool
	Intact          bool // or trusted
	Epoch           uint64
	Outstanding     uint64
	SettlementBlock uint64
	Digest          string
	Sealed, Final   uint64
	Chains          []api.ChainHealth
	Replicas        protocol.ReplicaList
	Problem         string // what only the operator can mend, if anything
	StallInjected   bool   // a test has stalled the node's disk
	Slow            string // how a replica is slower than a peer, if it is
}

// Status asks the node for its /status.
func (node Node) Status(ctx context.Context) (Status, error) { return statusAt(ctx, node.URL) }

// StatusWithin is Status for a node that may take that long to answer.
func (node Node) StatusWithin(ctx context.Context, timeout time.Duration) (s Status, err error) {
	client := &http.Client{Timeout: timeout, Transport: loopbackClient.Transport}
	err = clientJSON(ctx, client, node.URL+"/status", nil, &s)
	return s, err
}

// Ready returns nil if the node's /readyz answers 200.
func (node Node) Ready(ctx context.Context) error { return httpJSON(ctx, node.URL+"/readyz", nil, nil) }

func statusAt(ctx context.Context, url string) (s Status, err error) {
	err = httpJSON(ctx, url+"/status", nil, &s)
	return s, err
}

// loopbackClient keeps no connections alive. Nodes restart at the same address, and the first POST on an old connection
// would fail.
var loopbackClient = &http.Client{Timeout: requestTimeout, Transport: &http.Transport{DisableKeepAlives: true}}

// httpJSON posts body to url as JSON, or gets url if body is nil. It decodes the answer into result, unless result is
// nil.
func httpJSON(ctx context.Context, url string, body, result any) error {
	return clientJSON(ctx, loopbackClient, url, body, result)
}

func clientJSON(ctx context.Context, client *http.Client, url string, body, result any) error {
	method := http.MethodGet
	payload := []byte(nil)
	if body != nil {
		method = http.MethodPost
		payload, _ = json.Marshal(body) // callers pass plain data
	}
	request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(payload))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	switch {
	case err != nil:
		return err
	case response.StatusCode/100 != 2:
		return fmt.Errorf("%s: %s: %s", url, response.Status, bytes.TrimSpace(answer))
	case result == nil:
		return nil
	}
	return json.Unmarshal(answer, result)
}

// awaitService waits until every node is ready, and every gateway shows every chain accepting, except the chains that
// wait for the operator. It gives up after startTimeout, unless the chains' backlog has shrunk in that time.
func (n *Network) awaitService(ctx context.Context) error {
	starting, cancel := context.WithCancel(ctx)
	defer cancel()
	go waiveUnlistedChains(starting, n.Config)
	limit := newStartLimit(time.Now())
	hasReported := false
	for {
		var waiting error
		_, leader := n.findLeader(ctx)
		launched := time.Now().UnixMilli() >= n.Config.Genesis.TimeMs
		for _, m := range n.members() {
			if !m.process.alive() {
				return fmt.Errorf("%s ended as the network started: %s", m.Name, logTail(LogFile(n.dir, m.Name)))
			}
			if waiting == nil && m.Role != Engine && !m.hasLostItsChain(leader.Chains) { // A chain waits for its engine.
				waiting = n.checkServing(ctx, m, leader.Chains, launched)
			}
		}
		if waiting == nil {
			return nil
		}
		hasReported = hasReported || n.reportSettlementProblem(ctx)
		if limit.isOver(time.Now(), func() uint64 { return n.backlog(ctx) }) {
			return fmt.Errorf("no service after %v: %w; see %s", startTimeout, waiting, LogFile(n.dir, "*"))
		}
		if limits := n.Config.Tuning.Limits; !sleep(ctx, pauseWithin(min(limits.AddressRate, limits.NodeRate))) {
			return fmt.Errorf("%w while %w", ctx.Err(), waiting)
		}
	}
}

// pauseWithin returns the pause between two rounds of polls that leaves over half of an address's rate to others. A round asks a node
// for up to two pages, at 20 units each.
func pauseWithin(rate int64) time.Duration {
	const unitsPerPause = 100
	return max(pollInterval, unitsPerPause*time.Second/time.Duration(max(rate, 1)))
}

// A startLimit is the time for which awaitService waits.
type startLimit struct {
	deadline    time.Time
	lastBacklog uint64 // the backlog when the deadline was last put off
}

func newStartLimit(now time.Time) *startLimit {
	return &startLimit{deadline: now.Add(startTimeout), lastBacklog: math.MaxUint64}
}

// isOver reports whether to give up. At the deadline it reads the backlog, and waits on if that is long and has shrunk.
func (l *startLimit) isOver(now time.Time, readBacklog func() uint64) bool {
	if !now.After(l.deadline) {
		return false
	}
	backlog := readBacklog()
	if backlog < longBacklog || backlog >= l.lastBacklog {
		return true
	}
	l.lastBacklog, l.deadline = backlog, now.Add(startTimeout)
	return false
}

// backlog returns how many of the chains' sealed blocks are not final yet, as far as the chains answer.
func (n *Network) backlog(ctx context.Context) (blocks uint64) {
	for _, m := range n.of(config.ChainRole) {
		if status, err := m.Status(ctx); err == nil {
			blocks += status.Sealed - min(status.Final, status.Sealed)
		}
	}
	return blocks
}

// hasLostItsChain reports whether m is a node that an interrupted remove-chain has left behind, and that is never ready.
func (m *member) hasLostItsChain(chains []api.ChainHealth) bool {
	isOwn := func(c api.ChainHealth) bool { return c.Name == genesis.ChainNameOfNode(m.Name) }
	return m.Role == config.ChainRole && len(chains) > 0 && !slices.ContainsFunc(chains, isOwn)
}

// hasNoVote reports whether m is a replica that an interrupted command has half added or removed, as a ready replica
// sees it. Such a node is not ready until that command is repeated.
func (n *Network) hasNoVote(ctx context.Context, m *member) bool {
	isReplica := m.Role == config.Sequencer || m.Role == config.Settlement
	return isReplica && slices.ContainsFunc(n.of(m.Role), func(peer *member) bool {
		status, err := peer.Status(ctx)
		voters := status.Replicas.Voters
		return err == nil && status.Ready && len(voters) > 0 && !slices.Contains(voters, m.Name)
	})
}

// checkServing returns why m does not serve yet, or nil. chains is what the leader says about the chains.
// Until the network is launched, at its genesis time, no chain accepts anything.
func (n *Network) checkServing(ctx context.Context, m *member, chains []api.ChainHealth, launched bool) error {
	if err := m.Ready(ctx); err != nil && !n.hasNoVote(ctx, m) {
		return fmt.Errorf("%s is not ready (%w)", m.Name, err)
	}
	if m.Role != config.Gateway || !launched {
		return nil
	}
	type slot struct{ Accepting bool }
	var slots []slot
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	err := jsonrpc.Call(ctx, m.URL, &slots, "keelhaul_slots")
	if len(slots) == 0 || len(slots) != len(chains) {
		return errors.Join(fmt.Errorf("%s has no leader", m.Name), err)
	}
	for i, chain := range chains {
		lacksNode := n.indexOf(chain.Name) < 0 // An interrupted add-chain can be repeated only once the network runs.
		waitsForOperator := chain.Paused || chain.Exhausted || chain.NeedsUpgrade || lacksNode
		if !slots[i].Accepting && !waitsForOperator {
			return fmt.Errorf("%s does not show %s accepting", m.Name, chain.Name)
		}
	}
	return nil
}

// monitor keeps track of the last leader until ctx ends. It also posts stalls and network faults to the nodes that were
// down or paused when those faults changed.
func (n *Network) monitor(ctx context.Context) {
	for {
		n.noteLeader(ctx)
		for _, m := range n.members() {
			_ = n.postFault(ctx, m) // tried again in the next round
		}
		if !sleep(ctx, 2*pauseWithin(n.Config.Tuning.Limits.NodeRate)) {
			return
		}
	}
}

// sleep reports whether d passed before ctx ended.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}

// logTail returns the last five lines of a log file, for an error message.
func logTail(path string) string {
	text, _ := os.ReadFile(path)
	lines := strings.Split(strings.TrimSpace(string(text)), "\n")
	return path + " ends with\n" + strings.Join(lines[max(0, len(lines)-5):], "\n")
}

// reportSettlementProblem logs why settlement stays down, if a member says that it needs the operator.
func (n *Network) reportSettlementProblem(ctx context.Context) (isReported bool) {
	member := n.Config.Of(config.Settlement)[0]
	status, _ := statusAt(ctx, member.URL()) // A member that does not answer yet has nothing to say.
	if status.Problem != "" {
		n.log.Error("settlement stays down", "problem", status.Problem)
	}
	return status.Problem != ""
}
