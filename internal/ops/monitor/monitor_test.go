package monitor

import (
	"fmt"
	"math"
	"net/http"
	"net/http/httptest"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/api"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/config"
)

func TestProblems(t *testing.T) {
	// These constants are the indexes of the nodes.
	const first, second, quay, member, oracle, gateway = 0, 1, 2, 3, 4, 5
	network := &config.Network{
		Genesis: &genesis.Genesis{InitialBalance: genesis.Ether(1), Chains: []genesis.Chain{{Name: "quay"}}, Bond: genesis.Ether(100)},
		Topology: config.Topology{Tuning: config.DefaultTuning(), Nodes: []config.Node{
			{Name: "first", Role: config.Sequencer},
			{Name: "second", Role: config.Sequencer},
			{Name: "quay", Role: config.ChainRole},
			{Name: "member", Role: config.Settlement},
			{Name: "oracle", Role: config.Oracle},
			{Name: "gateway", Role: config.Gateway},
		}},
	}
	lagLimitMs := uint64(network.Tuning.LagLimit.Milliseconds())
	// Each case changes the statuses of a healthy network. Its key has a line for each problem that must follow.
	cases := map[string]func(s []*nodeStatus){
		"": func(s []*nodeStatus) {
			s[oracle].SettlementBlock = 1
			s[oracle].Digest = "later"
		},
		"no sequencer leads, so no promises are made": func(s []*nodeStatus) {
			s[second].Epoch++
		},
		"settlement has no leader, so nothing becomes final": func(s []*nodeStatus) {
			s[member].Leader = false
		},
		"oracle and member disagree on the verdicts at settlement block 0": func(s []*nodeStatus) {
			s[oracle].Digest = "other"
		},
		"penalties of 2 ether are owed and cannot be paid": func(s []*nodeStatus) {
			s[oracle].Ether.Debt = 2
		},
		"withdrawals of 2 ether wait at the cap of quay; keelhaul collateral show lists them": func(s []*nodeStatus) {
			s[oracle].EtherAtCap = map[string]float64{"quay": 2}
		},
		"second cannot lead until settlement confirms its signing key": func(s []*nodeStatus) {
			s[second].Registered = false
		},
		"second: run keelhaul recover plan": func(s []*nodeStatus) {
			s[second].Problem = "run keelhaul recover plan"
		},
		"quay is paused": func(s []*nodeStatus) {
			s[first].Chains[0] = api.ChainHealth{Name: "quay", Paused: true}
		},
		"quay gets no promises": func(s []*nodeStatus) {
			s[first].Chains[0] = api.ChainHealth{Name: "quay", DelayMs: new(lagLimitMs)}
		},
		"quay lags, and gets no promises": func(s []*nodeStatus) {
			s[first].Chains[0] = api.ChainHealth{Name: "quay", DelayMs: new(lagLimitMs + 1)}
		},
		"quay gets no promises, for lack of collateral or of a surety": func(s []*nodeStatus) {
			s[first].Chains[0] = api.ChainHealth{Name: "quay", Exhausted: true}
		},
		"the bond has lost 1 ether": func(s []*nodeStatus) {
			s[oracle].Ether.Bond--
		},
		"second could not lead after a restart, because its key file holds no active signing key": func(s []*nodeStatus) {
			s[second].StoredSigner = &common.Address{2}
		},
		"second has other addresses in its network.toml, and so may not reach every node": func(s []*nodeStatus) {
			stale := &config.Network{Topology: config.Topology{Nodes: slices.Clone(network.Nodes)}}
			stale.Nodes[first].Peer = "old:1"
			s[second].Addresses = stale.AddressDigest()
		},
		"the node at quay's address has another genesis.json, and so belongs to another network\nquay is down": func(s []*nodeStatus) {
			s[quay].Genesis[0]++
		},
		"quay still runs at its old address, where other nodes no longer look for it": func(s []*nodeStatus) {
			s[quay].Moved = true
		},
		"quay is down": func(s []*nodeStatus) {
			s[quay] = nil
			s[gateway].Unreachable = []string{"quay"}
		},
		"gateway is at its limit of 5000 connections, and closes idle ones": func(s []*nodeStatus) {
			s[gateway].Full, s[gateway].ConnectionLimit = []string{"connections"}, 5000
		},
		"gateway cannot reach the HTTP port of quay, oracle": func(s []*nodeStatus) {
			s[gateway].Unreachable = []string{"quay", "oracle"}
		},
		"oracle cannot reach the HTTP port of member": func(s []*nodeStatus) {
			s[oracle].Unreachable = []string{"member"}
		},
		"quay could not restart, because its TLS keys or certificates cannot be loaded": func(s []*nodeStatus) {
			s[quay].BadCertificates = true
		},
		"quay could not restart, because of a change to its network.toml, genesis.json or inheritance.bin": func(s []*nodeStatus) {
			s[quay].BadSettings = true
		},
		"second does not hear first, which an election may need": func(s []*nodeStatus) {
			s[second].Unheard = []string{"first"}
		},
		"no sequencer has the active signer " + common.Address{2}.Hex() + "; ship its key, or run keelhaul collateral retire-signer": func(s []*nodeStatus) {
			s[first].ActiveSigners = []common.Address{{1}, {2}}
		},
		"gateway's certificate for HTTPS expires on 2030-01-02; renew it, and restart the node": func(s []*nodeStatus) {
			s[gateway].Certificate = &config.CertificateStatus{Expires: time.Now().AddDate(5, 0, 0)}
			s[gateway].HTTPSExpires = time.Date(2030, 1, 2, 0, 0, 0, 0, time.UTC)
		},
		"oracle is not ready": func(s []*nodeStatus) {
			s[oracle].Ready = false
			s[oracle].Digest = "suspect"
		},
	}
	for problem, change := range cases {
		var statuses []*nodeStatus
		for i, node := range network.Nodes {
			statuses = append(statuses, &nodeStatus{
				Name: node.Name, Ready: true, Registered: true, Leader: i == first || i == member,
				Chains:  []api.ChainHealth{{Name: "quay", Accepting: i == first}},
				Genesis: network.Genesis.Hash(), Addresses: network.AddressDigest(),
				Signer: common.Address{1}, StoredSigner: &common.Address{1}, ActiveSigners: []common.Address{{1}},
				VerdictTotals: VerdictTotals{Ether: Ether{Bond: 100}},
			})
		}
		change(statuses)
		var want []string
		if problem != "" {
			want = strings.Split(problem, "\n")
		}
		overview := summarize(network, network.Nodes, time.Now(), statuses)
		if got := overview.Problems; !slices.Equal(got, want) {
			t.Errorf("the problems are %q, want %q", got, want)
		}
		needsDeposit := strings.Contains(problem, " ether") || strings.Contains(problem, "of collateral")
		if overview.IsHealthy(false) != (problem == "") || overview.IsHealthy(true) != (problem == "" || needsDeposit) {
			t.Errorf("%q holds up the wrong restarts", problem)
		}
	}
}

func TestAGatewayThatHasYetToRestartWithHTTPSIsNotDown(t *testing.T) {
	g := &genesis.Genesis{InitialBalance: genesis.Ether(1), Bond: genesis.Ether(0)}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(w, `{"name": "gateway", "ready": true, "badCertificates": true, "genesis": %q}`, g.Hash())
	}))
	defer server.Close()
	network := &config.Network{Dir: t.TempDir(), Genesis: g, Topology: config.Topology{Nodes: []config.Node{
		{Name: "gateway", Role: config.Gateway, HTTP: server.Listener.Addr().String(), HTTPS: true},
	}}}
	o := New(network, time.Minute).Poll(t.Context())
	problems := strings.Join(o.Problems, "\n")
	namesCauses := strings.Contains(fmt.Sprint(o.Notes), "setting of https") && strings.Contains(problems, "certificates")
	if !namesCauses || strings.Contains(problems, "is down") || strings.Contains(problems, "setting of https") {
		t.Errorf("the problems are %q, and the notes %q", problems, o.Notes)
	}
}

func TestTrafficSumsGatewaysAndSkipsRestartedOnes(t *testing.T) {
	counters := func(startTime, receipts, blockFull, quickAnswers, allAnswers float64) *gatewayCounters {
		return &gatewayCounters{
			startTime: startTime,
			outcomes:  map[string]float64{"receipt": receipts, "block_full": blockFull, "malformed": 5},
			latency:   histogram{0.25: quickAnswers, 0.5: allAnswers, math.Inf(1): allAnswers},
		}
	}
	before := map[string]*gatewayCounters{
		"a":         counters(1, 100, 0, 100, 100),
		"b":         counters(1, 0, 10, 10, 10),
		"restarted": counters(1, 900, 0, 900, 900),
	}
	after := map[string]*gatewayCounters{
		"a":         counters(1, 160, 0, 150, 160),
		"b":         counters(1, 20, 30, 10, 50),
		"restarted": counters(2, 7, 0, 7, 7),
		"new":       counters(1, 9, 9, 9, 18),
	}
	got := trafficBetween(before, after, 2*time.Second)
	want := &Traffic{
		ReceiptsPerSecond: 40,
		RefusedPerSecond:  map[string]float64{"block_full": 10},
		P50Ms:             new(250.0),
		P99Ms:             new(495.0),
	}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("the traffic is %+v with p50 %v and p99 %v, want %+v", got, *got.P50Ms, *got.P99Ms, want)
	}
}
