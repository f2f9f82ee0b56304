package admin

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/rlp"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/transport"
	"github.com/keelhaul/keelhaul/internal/sequencer"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
	"github.com/keelhaul/keelhaul/internal/testing/knownbug"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// operatorOf returns the Operator of three fake sequencers that never lead. They pass each request to receive.
func operatorOf(t *testing.T, receive func(*sequencer.AdminRequest)) *Operator {
	return operatorOfReplicas(t, func(request *sequencer.AdminRequest, _ *sequencer.AdminStatus) error {
		receive(request)
		return nil
	})
}

// operatorOfReplicas is operatorOf for sequencers that may change their answers, or fail.
func operatorOfReplicas(t *testing.T, answer func(*sequencer.AdminRequest, *sequencer.AdminStatus) error) *Operator {
	g := genesis.Default(time.Now())
	g.Chains = g.Chains[:3]
	hosts := map[config.Role][]string{}
	for _, role := range config.Roles {
		hosts[role] = []string{"127.0.0.1", "127.0.0.1", "127.0.0.1"}
	}
	topology := config.Topology{Tuning: config.DefaultTuning(), Nodes: must(devnet.Place(g, hosts, 1000))}
	listeners := map[string]net.Listener{}
	for i, node := range topology.Nodes {
		if node.Role == config.Sequencer {
			listeners[node.Name] = must(net.Listen("tcp", "127.0.0.1:0"))
			topology.Nodes[i].Peer = listeners[node.Name].Addr().String()
		}
	}
	network := must(config.Create(t.TempDir(), g, topology))
	var mu sync.Mutex
	for name, listener := range listeners {
		replica := must(transport.New(network, name, slog.New(slog.DiscardHandler)))
		t.Cleanup(func() { replica.Close() })
		replica.Offer("admin", func(_ config.Node, argument []byte, w io.Writer) error {
			var request sequencer.AdminRequest
			if err := rlp.DecodeBytes(argument, &request); err != nil {
				return err
			}
			status := sequencer.AdminStatus{Name: name, Epoch: 1}
			mu.Lock()
			defer mu.Unlock()
			if err := answer(&request, &status); err != nil {
				return err
			}
			return rlp.Encode(w, &status)
		})
		go replica.Serve(listener, func(string, []any) {})
	}
	return must(New(network, func(context.Context, string) bool { return false }))
}

func TestAnOverrideThatWasSentAndIsNotConfirmedHasAnUnknownOutcome(t *testing.T) {
	t.Parallel()
	for _, requests := range []int{1, 3} { // The operator gives up during the override, or while awaiting a leader.
		ctx, giveUp := context.WithCancel(t.Context())
		since := 0
		operator := operatorOf(t, func(request *sequencer.AdminRequest) {
			if request.OverrideAt > 0 || since > 0 {
				since++
			}
			if since == requests {
				giveUp()
			}
		})
		if _, err := operator.Override(ctx); err == nil || !strings.Contains(err.Error(), "outcome is unknown") {
			t.Errorf("after %d requests the error is %v", requests, err)
		}
		giveUp()
	}
}

// The sequencers know nothing of the first override, which was ordered a day ahead of the present clock.
func TestAnOverrideSkipsALostOneThatOnlyTheOperatorsDirectoryKnows(t *testing.T) {
	t.Parallel()
	ctx, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	dates := make(chan uint64, 3)
	operator := operatorOf(t, func(request *sequencer.AdminRequest) {
		if request.OverrideAt > 0 {
			dates <- request.OverrideAt
			giveUp()
		}
	})
	lost := operator.chooseOverrideDate(time.Now().Add(24*time.Hour), nil)
	_, _ = operator.Override(ctx) // The fake sequencers never confirm it.
	const monthAtFullLoad = 30 * 86_400 * 40_000
	if next := <-dates; next<<20 < lost<<20+monthAtFullLoad {
		t.Errorf("the lost override was dated %d, and the next is dated %d", lost, next)
	}
}

func TestARightClockGivesAnOverrideItsDate(t *testing.T) {
	t.Parallel()
	operator := operatorOf(t, func(*sequencer.AdminRequest) {})
	for now := int64(1_800_000_000); now < 1_800_000_010; now += 5 {
		if date := operator.chooseOverrideDate(time.Unix(now, 0), nil); date != uint64(now) {
			t.Errorf("at %d, an override is dated %d", now, date)
		}
	}
}

func TestOverridesInTheSameSecondAreDatedASecondApart(t *testing.T) {
	t.Parallel()
	const now = 1_800_000_000
	operator := operatorOf(t, func(*sequencer.AdminRequest) {})
	for want := uint64(now); want < now+3; want++ {
		if date := operator.chooseOverrideDate(time.Unix(now, 0), nil); date != want {
			t.Errorf("an override is dated %d, want %d", date, want)
		}
	}
}

func TestAnOverrideWaitsForTheBestLogWhileItsSequencerIsStarting(t *testing.T) {
	t.Parallel()
	ctx, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	started, chosen := time.Now().Add(leaderWait+time.Second), make(chan string, 3)
	operator := operatorOfReplicas(t, func(request *sequencer.AdminRequest, status *sequencer.AdminStatus) error {
		if status.Name == "sequencer-3" {
			if time.Now().Before(started) {
				return errors.New("still opening the log")
			}
			status.Last.Index = 100
		}
		if request.OverrideAt > 0 {
			chosen <- status.Name
			giveUp()
		}
		return nil
	})
	_, _ = operator.Override(ctx) // The fake sequencers never confirm it.
	if first := <-chosen; first != "sequencer-3" {
		t.Errorf("the override went to %s first", first)
	}
}

func TestAnOverrideGivesUpASilentSequencerOnlyIfTheOperatorNamesIt(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		without   []string
		isStopped bool
		wantError string
	}{
		"not named":          {wantError: "add --without sequencer-3"},
		"another is named":   {without: []string{"sequencer-1"}, wantError: "add --without sequencer-3"},
		"a name is mistyped": {without: []string{"sequencer3"}, wantError: "there is no sequencer"},
		"named":              {without: []string{"sequencer-3"}, wantError: "outcome is unknown"},
		"stopped":            {isStopped: true, wantError: "outcome is unknown"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx, giveUp := context.WithCancel(t.Context())
			defer giveUp()
			operator := operatorOfReplicas(t, func(request *sequencer.AdminRequest, status *sequencer.AdminStatus) error {
				if request.OverrideAt > 0 {
					giveUp() // The fake sequencers never confirm it, so its outcome is unknown.
				}
				if status.Name == "sequencer-3" {
					return errors.New("paused")
				}
				return nil
			})
			operator.slowReplicaWait = 0
			for i, node := range operator.network.Nodes {
				if c.isStopped && node.Name == "sequencer-3" {
					operator.network.Nodes[i].Peer = "127.0.0.1:1"
				}
			}
			if _, err := operator.Override(ctx, c.without...); !strings.Contains(err.Error(), c.wantError) {
				t.Errorf("the error is %v", err)
			}
		})
	}
}

// rejectOperator makes the host of sequencer-3 refuse the operator's connections, although that sequencer runs.
func rejectOperator(operator *Operator) {
	nodes := operator.network.Nodes
	nodes[slices.IndexFunc(nodes, func(node config.Node) bool { return node.Name == "sequencer-3" })].Peer = "127.0.0.1:1"
}

// overrideBehindFirewall orders an override that sequencer-3's host rejects. The others hear that sequencer, or do not.
func overrideBehindFirewall(t *testing.T, isHeard bool) error {
	ctx, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	operator := operatorOf(t, func(request *sequencer.AdminRequest) {
		if request.OverrideAt > 0 {
			giveUp() // The fake sequencers never confirm it.
		}
	})
	operator.slowReplicaWait = 0
	operator.hears = func(context.Context, string) bool { return isHeard }
	rejectOperator(operator)
	_, err := operator.Override(ctx)
	return err
}

func TestAnOverrideDoesNotGiveUpASequencerThatAnotherHears(t *testing.T) {
	t.Parallel()
	if err := overrideBehindFirewall(t, true); !strings.Contains(err.Error(), "add --without sequencer-3") {
		t.Errorf("the error is %v", err)
	}
}

func TestAnOverrideDoesNotGiveUpARunningSequencerThatRejectsEveryone(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, 437, func() error {
		if errors.Is(overrideBehindFirewall(t, false), errOverridePending) {
			return errors.New("the override was sent")
		}
		return nil
	})
}

// A sequencer that is being restarted refuses connections for a moment.
func TestAnOverrideWaitsForASequencerThatRefusesTheConnection(t *testing.T) {
	t.Parallel()
	operator := operatorOf(t, func(*sequencer.AdminRequest) {})
	operator.slowReplicaWait = 3 * time.Second
	rejectOperator(operator)
	began := time.Now()
	_, _, _ = operator.awaitRunningReplicas(t.Context(), nil)
	if waited := time.Since(began); waited < operator.slowReplicaWait {
		t.Errorf("it was given up after %v", waited)
	}
}
