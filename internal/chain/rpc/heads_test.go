package rpc

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"

	. "github.com/keelhaul/keelhaul/internal/chain/chaintest"
	"github.com/keelhaul/keelhaul/internal/chain/machine"
	"github.com/keelhaul/keelhaul/internal/chain/machinetest"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/config"
)

func TestLatestIsNeverOlderThanABlockThatMayBeFinal(t *testing.T) {
	for name, post := range map[string]func(*rpcRig){
		"this node has posted it": func(s *rpcRig) { s.Copied("l1", 1, 1) },
		"the twin has posted it": func(s *rpcRig) {
			own, twin := s.State.Rules().Name, s.State.Rules().Name+".standby"
			s.FindTwin(&config.Topology{Nodes: []config.Node{{Name: twin, Role: config.ChainRole}}}, own)
			s.JoinProof()
			s.AdvanceProofs(s.Now)
			question := s.Outbox[len(s.Outbox)-1].Message.(*protocol.WantHeads)
			s.Deliver(twin, &protocol.Heads{ID: question.ID, Sealed: 1, Posted: 1})
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := serve(t, machinetest.NewReadyRig(t))
			s.api.published = func() *machine.Progress { return new(s.Progress()) }
			filter := call[string](s, "eth_newBlockFilter")
			s.Legs(1, 0, Alice.Pay(0))
			s.Deliver("a", &protocol.Ping{Closed: 1})
			s.Run(Slot)
			s.Synced()
			Want(t, "the latest block while no other was posted", call[hexutil.Uint64](s, "eth_blockNumber"), 0)

			post(s)
			s.wantRefusal(refusal.Unavailable, "eth_blockNumber")
			s.wantRefusal(refusal.Unavailable, "eth_getBalance", Carol, "latest")
			s.wantRefusal(refusal.Unavailable, "eth_getBlockByNumber", "latest", false)
			s.wantRefusal(refusal.Unavailable, "eth_getFilterChanges", filter)
			Want(t, "a nonce at block 0", call[hexutil.Uint64](s, "eth_getTransactionCount", Alice.Address, "0x0"), 0)

			s.SettlementStatus(0, 1)
			Want(t, "the latest nonce", call[hexutil.Uint64](s, "eth_getTransactionCount", Alice.Address, "latest"), 1)
		})
	}
}

func TestAReadOfTheLatestBlockOutlastsAnElectionAtSettlement(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		elected := time.Now().Add(2 * time.Second)
		a := &api{rules: new(genesis.Chain), chain: new(machine.Chain), showWait: showWait, published: func() *machine.Progress {
			if time.Now().Before(elected) {
				return &machine.Progress{CaughtUp: true, Sealed: 1, Offered: 1}
			}
			return &machine.Progress{CaughtUp: true, Sealed: 1, Offered: 1, Shown: 1}
		}}
		heads, err := a.currentHeads(t.Context())
		Want(t, "error", err, nil)
		Want(t, "the latest block", heads.latest, 1)
	})
}

func TestAChainIsSyncingWhileItRefusesReadsForBeingBehind(t *testing.T) {
	for name, fallBehind := range map[string]func(*rpcRig){
		"it repairs its history": func(s *rpcRig) { s.api.history.NoteRepaired(1) },
		"it has a twin, and no word from settlement": func(s *rpcRig) {
			own := s.State.Rules().Name
			s.FindTwin(&config.Topology{Nodes: []config.Node{{Name: own + ".standby", Role: config.ChainRole}}}, own)
		},
	} {
		s := serve(t, machinetest.NewReadyRig(t))
		synctest.Test(t, func(t *testing.T) {
			time.Sleep(time.Until(s.Now.Add(time.Minute)))
			before, _ := s.api.syncing(t.Context(), nil)
			fallBehind(s)
			after, err := s.api.syncing(t.Context(), nil)
			if before != false || after == false || err != nil {
				t.Errorf("if %s, the answer changes from %v to %v, %v", name, before, after, err)
			}
		})
	}
}
