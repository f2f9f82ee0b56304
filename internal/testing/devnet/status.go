package devnet

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
)

const (
	// startLimit allows for large logs to be replayed, and for the empty blocks of a long stop to be sealed.
	startLimit = 5 * time.Minute
	// askLimit is how long a node that is awake gets to answer.
	askLimit  = 2 * time.Second
	pollEvery = 50 * time.Millisecond
)

// A Status is what a node's /status says. The last five fields belong to sequencers and to oracles.
type Status struct {
	Name            string
	PID             int
	Role            config.Role
	Ready           bool
	Leader          bool
	Epoch           uint64
	Outstanding     uint64
	SettlementBlock uint64
	Digest          string
	StallInjected   bool // a test has stopped its disk
}

// Status asks the node for its /status.
func (node Node) Status(ctx context.Context) (Status, error) { return statusAt(ctx, node.URL) }

// Ready returns nil if the node's /readyz answers 200.
func (node Node) Ready(ctx context.Context) error { return ask(ctx, node.URL+"/readyz", nil, nil) }

func statusAt(ctx context.Context, url string) (s Status, err error) {
	err = ask(ctx, url+"/status", nil, &s)
	return s, err
}

// Nodes restart at the same address, where a kept connection would fail the first POST.
var loopbackClient = &http.Client{Timeout: askLimit, Transport: &http.Transport{DisableKeepAlives: true}}

// ask posts body as JSON, or gets url if body is nil, and decodes the answer unless result is nil.
func ask(ctx context.Context, url string, body, result any) error {
	method, payload := http.MethodGet, []byte(nil)
	if body != nil {
		method = http.MethodPost
		payload, _ = json.Marshal(body) // callers pass plain data
	}
	request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(payload))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := loopbackClient.Do(request)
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

// awaitService waits until every node is ready, and every gateway shows every chain accepting.
func (n *Network) awaitService(ctx context.Context) error {
	deadline := time.Now().Add(startLimit)
	for {
		var waiting error
		for _, m := range n.members() {
			if !m.process.alive() {
				return fmt.Errorf("%s ended as the network started: %s", m.Name, logTail(LogFile(n.dir, m.Name)))
			}
			if waiting == nil {
				waiting = m.serves(ctx)
			}
		}
		if waiting == nil {
			return nil
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("no service after %v: %w; see %s", startLimit, waiting, LogFile(n.dir, "*"))
		}
		if !sleep(ctx, pollEvery) {
			return fmt.Errorf("%w while %w", ctx.Err(), waiting)
		}
	}
}

// serves returns why m does not serve yet, or nil.
func (m *member) serves(ctx context.Context) error {
	if err := m.Ready(ctx); err != nil {
		return fmt.Errorf("%s is not ready (%w)", m.Name, err)
	}
	if m.Role != config.Gateway {
		return nil
	}
	type slot struct{ Accepting bool }
	var slots []slot
	ctx, cancel := context.WithTimeout(ctx, askLimit)
	defer cancel()
	if err := jsonrpc.Call(ctx, m.URL, &slots, "keelhaul_slots"); len(slots) == 0 || slices.Contains(slots, slot{Accepting: false}) {
		return errors.Join(fmt.Errorf("%s does not show every chain accepting", m.Name), err)
	}
	return nil
}

// watch remembers who led last, and repeats stalls and the faults on links to nodes that were down or paused.
func (n *Network) watch(ctx context.Context) {
	for ok := true; ok; ok = sleep(ctx, 2*pollEvery) {
		n.noteLeader(ctx)
		for _, m := range n.members() {
			_ = n.tellFault(ctx, m) // tried again in the next round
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

func logTail(path string) string {
	text, _ := os.ReadFile(path)
	lines := strings.Split(strings.TrimSpace(string(text)), "\n")
	return path + " ends with\n" + strings.Join(lines[max(0, len(lines)-5):], "\n")
}
