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
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protobuf"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/transport"
	"github.com/keelhaul/keelhaul/internal/sequencer"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// operatorOfReplicas returns the Operator of three fake sequencers, which may change their answers, or fail.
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
			if err := protobuf.DecodeWhole(argument, &request); err != nil {
				return err
			}
			status := sequencer.AdminStatus{Name: name, Epoch: 1}
			mu.Lock()
			defer mu.Unlock()
			if err := answer(&request, &status); err != nil {
				return err
			}
			return protobuf.Write(w, &status)
		})
		go replica.Serve(listener, func(string, []any) {})
	}
	return must(New(network))
}

func TestAnOverrideIsOrderedOnlyIfNoSequencerMayBeServing(t *testing.T) {
	t.Parallel()
	const third = "sequencer-3"
	var cases sync.WaitGroup
	for name, c := range map[string]struct {
		silent, without []string
		leader          string
		wantError       string
	}{
		"all answer":              {},
		"one is silent":           {silent: []string{third}},
		"two are silent":          {silent: []string{"sequencer-2", third}, wantError: "needs 2 sequencers running"},
		"a name is mistyped":      {without: []string{"sequencer3"}, wantError: "there is no sequencer"},
		"one serves":              {leader: third, wantError: "sequencer-3 serves"},
		"their leader is silent":  {silent: []string{third}, leader: third, wantError: "add --without sequencer-3"},
		"that leader is given up": {silent: []string{third}, leader: third, without: []string{third}},
	} {
		var order *protocol.OverrideOrder
		operator := operatorOfReplicas(t, func(request *sequencer.AdminRequest, status *sequencer.AdminStatus) error {
			if slices.Contains(c.silent, status.Name) {
				return errors.New("paused")
			}
			status.Log, status.Leader, status.Serving = 4, c.leader, status.Name == c.leader
			if order != nil {
				status.Log, status.Serving = 5, true
			} else {
				order = request.Override
			}
			return nil
		})
		operator.slowReplicaWait = 0
		cases.Go(func() {
			leader, err := operator.Override(t.Context(), unsigned, c.without...)
			if c.wantError != "" && (err == nil || !strings.Contains(err.Error(), c.wantError) || order != nil) {
				t.Errorf("%s: the error is %v, and the order %+v", name, err, order)
			}
			if c.wantError == "" && (leader.Log != 5 || order.Replaces != 4 || len(order.Founders) != 3-len(c.silent)) {
				t.Errorf("%s: the error is %v, and the order %+v", name, err, order)
			}
		})
	}
	cases.Wait()
}

func TestAnOverrideThatWasSentAndIsNotConfirmedHasAnUnknownOutcome(t *testing.T) {
	t.Parallel()
	ctx, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	operator := operatorOfReplicas(t, func(request *sequencer.AdminRequest, _ *sequencer.AdminStatus) error {
		if request.Override != nil {
			giveUp()
		}
		return nil
	})
	if _, err := operator.Override(ctx, unsigned); !errors.Is(err, errOverridePending) {
		t.Errorf("the error is %v", err)
	}
}

// With the third sequencer's disk, a leader is elected without an override.
func TestAnOverrideWaitsForASequencerThatIsStarting(t *testing.T) {
	t.Parallel()
	started := time.Now().Add(leaderWait + 2*time.Second)
	operator := operatorOfReplicas(t, func(request *sequencer.AdminRequest, status *sequencer.AdminStatus) error {
		if request.Override != nil {
			t.Error("the override was ordered")
		}
		status.Serving = status.Name == "sequencer-3"
		if status.Serving && time.Now().Before(started) {
			return errors.New("still opening the log")
		}
		return nil
	})
	if _, err := operator.Override(t.Context(), unsigned); err == nil || !strings.Contains(err.Error(), "sequencer-3 serves") {
		t.Errorf("the error is %v", err)
	}
}

func unsigned(context.Context, *protocol.OverrideOrder) error { return nil }

func TestAnOverrideThatIsSignedLateIsCheckedAgain(t *testing.T) {
	t.Parallel()
	var cases sync.WaitGroup
	for want, change := range map[string]func(*sequencer.AdminStatus){
		"sequencer-3 serves":      func(s *sequencer.AdminStatus) { s.Serving = true },
		"sequencer-3 has started": func(s *sequencer.AdminStatus) { s.Incarnation = 7 },
	} {
		var isSigned atomic.Bool
		operator := operatorOfReplicas(t, func(request *sequencer.AdminRequest, status *sequencer.AdminStatus) error {
			if request.Override != nil {
				t.Errorf("the override was ordered, although %s", want)
			}
			if isSigned.Load() && status.Name == "sequencer-3" {
				change(status)
			}
			return nil
		})
		cases.Go(func() {
			_, err := operator.Override(t.Context(), func(context.Context, *protocol.OverrideOrder) error {
				isSigned.Store(true)
				return nil
			})
			if err == nil || !strings.Contains(err.Error(), want) {
				t.Errorf("the error is %v", err)
			}
		})
	}
	cases.Wait()
}

func TestAnOverrideNamesTheSparedSequencersOnlyToThoseThatKnowOfThem(t *testing.T) {
	t.Parallel()
	for knows, want := range map[bool][]string{true: {"sequencer-1", "sequencer-2"}, false: nil} {
		operator := operatorOfReplicas(t, func(request *sequencer.AdminRequest, status *sequencer.AdminStatus) error {
			status.KnowsSpared = knows || status.Name == "sequencer-1"
			if request.Override != nil {
				if status.Serving, status.Log = true, 1; !slices.Equal(request.Spared, want) {
					t.Errorf("the order spares %v, want %v", request.Spared, want)
				}
			}
			return nil
		})
		sign := func(context.Context, *protocol.OverrideOrder) error { return nil }
		must(operator.orderOverride(t.Context(), must(operator.pollStatuses(t.Context())), sign, []string{"sequencer-3"}))
	}
}
