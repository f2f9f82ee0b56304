package ethrpc

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/api"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/promise"
)

// A filterRig is a chain of two nodes, whose filters give the numbers of blocks.
type filterRig struct {
	*testing.T
	head  atomic.Uint64
	nodes [2]filterNode
	id    string
	// restores makes new gateways give their filters to restarted nodes, at moments that a test cannot choose.
	restores bool
}

type filterNode struct {
	*httptest.Server
	filters  atomic.Pointer[api.FilterTable]
	isSilent atomic.Bool
	// pause is for how long the node falls silent as it takes the next copy.
	pause atomic.Int64
	// outage is how many more reads of a filter the node refuses.
	outage atomic.Int64
}

// newFilterRig returns a rig, and the gateway at which it has made a filter.
func newFilterRig(t *testing.T) (r *filterRig, gateway string) {
	r = &filterRig{T: t}
	for i := range r.nodes {
		n := &r.nodes[i]
		n.restart()
		n.Server = httptest.NewServer(jsonrpc.Handler(r.methodsOf(n)))
		t.Cleanup(n.Close)
	}
	gateway = r.newGateway()
	r.makeFilter(gateway)
	return r, gateway
}

func (r *filterRig) makeFilter(gateway string) {
	if err := jsonrpc.Call(r.Context(), gateway, &r.id, "eth_newBlockFilter"); err != nil {
		r.Fatal(err)
	}
}

func (n *filterNode) restart() { n.filters.Store(new(api.FilterTable)) }

func (r *filterRig) methodsOf(n *filterNode) jsonrpc.Methods {
	methods := jsonrpc.Methods{
		"eth_newBlockFilter": func(context.Context, jsonrpc.Params) (any, error) {
			id := jsonrpc.NewID()
			n.filters.Load().Merge(id, &api.Filter{Blocks: true, Next: api.LogPlace{Block: 1}})
			return id, nil
		},
		"keelhaul_mergeFilter": func(ctx context.Context, p jsonrpc.Params) (any, error) {
			var id string
			var f *api.Filter
			err := p.Bind(&id, &f)
			if pause := time.Duration(n.pause.Load()); f != nil && n.pause.Swap(0) > 0 {
				n.isSilent.Store(true)
				time.AfterFunc(pause, func() { n.isSilent.Store(false) })
				<-ctx.Done()
			}
			return n.filters.Load().Merge(id, f), err
		},
		"keelhaul_readFilter": func(_ context.Context, p jsonrpc.Params) (any, error) {
			var f api.Filter
			if p.Bind(&f) != nil || n.outage.Add(-1) >= 0 {
				return nil, refusal.Unavailable
			}
			changes := api.FilterChanges{Next: f.Next}
			for ; changes.Next.Block <= promise.BlockNumber(r.head.Load()); changes.Next.Block++ {
				changes.Results = append(changes.Results, fmt.Append(nil, changes.Next.Block))
			}
			return changes, nil
		},
	}
	for name, method := range methods {
		methods[name] = func(ctx context.Context, p jsonrpc.Params) (any, error) {
			if n.isSilent.Load() {
				<-ctx.Done()
				return nil, refusal.Unavailable
			}
			return method(ctx, p)
		}
	}
	return methods
}

func (r *filterRig) newGateway() string { return r.newStalledGateway(0) }

// newStalledGateway returns a gateway at which each call has waited through a stall of that length.
func (r *filterRig) newStalledGateway(stall time.Duration) string {
	all := NewEndpoints(&config.Network{Genesis: genesis.Default(time.Now())}, &checkingBackend{stall: stall})
	r.Cleanup(all.stop)
	e := all.of(0)
	e.nodes = newChainNodes(func() []string { return []string{r.nodes[0].URL, r.nodes[1].URL} })
	if !r.restores {
		all.stop()
	}
	gateway := httptest.NewServer(e.server())
	r.Cleanup(gateway.Close)
	return gateway.URL
}

// wantNextBlock adds a block, which must be all that a poll gives.
func (r *filterRig) wantNextBlock(gateway string) {
	r.Helper()
	r.wantChanges(gateway, fmt.Sprint([]uint64{r.head.Add(1)}))
}

func (r *filterRig) wantChanges(gateway, want string) {
	r.Helper()
	var changes json.RawMessage
	if err := jsonrpc.Call(r.Context(), gateway, &changes, "eth_getFilterChanges", r.id); string(changes) != want {
		r.Fatalf("the poll gave %s and %v; want %s", changes, err, want)
	}
}

func TestAFilterGivesEachBlockOnceThroughAFault(t *testing.T) {
	for name, fault := range map[string]func(n, other *filterNode){
		"a node restarts":      func(n, _ *filterNode) { n.restart() },
		"a node stops":         func(n, _ *filterNode) { n.Close() },
		"a node is silent":     func(n, _ *filterNode) { n.isSilent.Store(true) },
		"a geth is down":       func(n, _ *filterNode) { n.outage.Store(1000) },
		"both are catching up": func(n, other *filterNode) { n.outage.Store(1); other.outage.Store(1) },
	} {
		for node := range 2 {
			t.Run(fmt.Sprint(name, node), func(t *testing.T) {
				t.Parallel()
				r, gateway := newFilterRig(t)
				r.wantNextBlock(gateway)
				fault(&r.nodes[node], &r.nodes[1-node])
				r.wantNextBlock(gateway)
				r.wantNextBlock(gateway)
			})
		}
	}
}

func TestAFilterIsTheSameAtEveryGateway(t *testing.T) {
	r, first := newFilterRig(t)
	second := r.newGateway()
	for _, gateway := range []string{second, first, first, second} {
		r.wantNextBlock(gateway)
	}
	for i, gateway := range []string{first, second} {
		var wasThere bool
		if err := jsonrpc.Call(t.Context(), gateway, &wasThere, "eth_uninstallFilter", r.id); err != nil || wasThere != (i == 0) {
			t.Errorf("removal %d gave %v and %v", i, wasThere, err)
		}
	}
}

func TestAFilterIsDeniedOnlyIfNoRunningNodeCanHaveIt(t *testing.T) {
	t.Parallel()
	r, gateway := newFilterRig(t)
	e := newEndpoint(&config.Network{Genesis: genesis.Default(time.Now())}, 0, nil)
	e.nodes = newChainNodes(func() []string { return []string{r.nodes[0].URL, r.nodes[1].URL} })
	r.nodes[0].isSilent.Store(true)
	r.nodes[1].restart()
	if _, err := e.findFilter(t.Context(), r.id); !errors.Is(err, refusal.Unavailable) {
		t.Errorf("beside a silent node: %v", err)
	}
	r.nodes[0].isSilent.Store(false)
	r.nodes[0].Close()
	if err := jsonrpc.Call(t.Context(), gateway, nil, "eth_getFilterChanges", "0x1"); !errors.Is(err, refusal.Malformed) {
		t.Errorf("beside a stopped node: %v", err)
	}
}

func TestAFilterSaysOnceThatItMayRepeatAndSkipsNothing(t *testing.T) {
	for name, fault := range map[string]func(*filterRig){
		"both nodes restart": func(r *filterRig) { r.nodes[0].restart(); r.nodes[1].restart() },
		"one node stops":     func(r *filterRig) { r.nodes[0].Close() },
	} {
		r, first := newFilterRig(t)
		second := r.newGateway()
		r.wantNextBlock(second)
		fault(r)
		r.head.Add(1)
		if err := jsonrpc.Call(t.Context(), first, nil, "eth_getFilterChanges", r.id); !errors.Is(err, refusal.OutcomeUnknown) {
			t.Errorf("%s: a gateway that may be behind answered with %v", name, err)
		}
		var blocks []int
		if err := jsonrpc.Call(t.Context(), first, &blocks, "eth_getFilterChanges", r.id); !slices.Contains(blocks, 2) {
			t.Errorf("%s: the next poll gave %v and %v", name, blocks, err)
		}
		r.wantNextBlock(second)
		r.wantNextBlock(first)
	}
}

func TestAPollThatAPauseHasMadeLateLeavesItsChangesToAnyGateway(t *testing.T) {
	t.Parallel()
	r, first := newFilterRig(t)
	r.head.Add(1)
	for i := range r.nodes {
		r.nodes[i].pause.Store(int64(maxDeliveryAge))
	}
	var blocks []int
	for _, gateway := range []string{first, r.newGateway()} {
		var changes []int
		if err := jsonrpc.Call(t.Context(), gateway, &changes, "eth_getFilterChanges", r.id); err != nil {
			t.Fatal(err)
		}
		blocks = append(blocks, changes...)
	}
	if !slices.Equal(blocks, []int{1}) {
		t.Errorf("the polls gave %v", blocks)
	}
}

func TestAPollThatHasWaitedThroughALongStallOfItsGatewayTakesNoChanges(t *testing.T) {
	t.Parallel()
	r, gateway := newFilterRig(t)
	r.head.Add(1)
	r.wantChanges(r.newStalledGateway(13*time.Second), "[]")
	r.wantChanges(gateway, "[1]")
	r.wantNextBlock(r.newStalledGateway(time.Second))
}

func TestAPollWhoseClientHasLeftDuringAStallTakesNoChanges(t *testing.T) {
	t.Parallel()
	r, gateway := newFilterRig(t)
	r.head.Add(1)
	conn, err := net.Dial("tcp", strings.TrimPrefix(r.newStalledGateway(time.Second), "http://"))
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	body := fmt.Sprintf(`{"jsonrpc":"2.0","id":1,"method":"eth_getFilterChanges","params":[%q]}`, r.id)
	_, sent := fmt.Fprintf(conn, "POST / HTTP/1.1\r\nHost: gateway\r\nContent-Length: %d\r\n\r\n%s", len(body), body)
	closed := conn.(*net.TCPConn).CloseWrite()
	if _, read := io.ReadAll(conn); errors.Join(sent, closed, read) != nil {
		t.Fatal(sent, closed, read)
	}
	r.wantChanges(gateway, "[1]")
}

func TestAGatewayServesAFilterThatOnlyAnotherGatewayKeeps(t *testing.T) {
	r, _ := newFilterRig(t)
	r.restores = true
	first, second := r.newGateway(), r.newGateway()
	r.makeFilter(first)
	r.wantNextBlock(first)
	for i := range r.nodes {
		for n := &r.nodes[i]; ; time.Sleep(time.Millisecond) { // No copy that is still on its way may reach the restarted node.
			if f := n.filters.Load().Merge(r.id, nil); f != nil && f.Next.Block == 2 {
				n.restart()
				break
			}
		}
	}
	r.head.Add(1)
	if err := jsonrpc.Call(t.Context(), second, nil, "eth_getFilterChanges", r.id); !errors.Is(err, refusal.OutcomeUnknown) {
		t.Fatalf("the first poll gave %v, and no warning of repeats", err)
	}
	r.wantChanges(second, "[2]")
}
