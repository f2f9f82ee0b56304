package pipeline

import (
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

func TestARestartHoldsOnlyItsChainsRequestsAndThoseThatMustFollowThem(t *testing.T) {
	const restarting, other = 1, 2
	now := time.Now()
	requestOf := func(sender byte, chainIDs ...uint64) *Request {
		r := &protocol.Request{Kind: protocol.KindPromise}
		for _, chainID := range chainIDs {
			r.Txs = append(r.Txs, ethtx.Tx{ChainID: chainID, From: common.Address{sender}})
		}
		return &Request{Units: 1, Terms: r, arrived: now}
	}
	before, bundle, after, stranger := requestOf(1, other), requestOf(1, other, restarting), requestOf(1, other), requestOf(2, other)
	for name, end := range map[string]func(*restartHold) time.Time{
		"the chain is back": func(h *restartHold) time.Time { h.chainIDs = nil; return now },
		"it stays down":     func(*restartHold) time.Time { return now.Add(maxHold) },
	} {
		bundle.arrived, after.arrived = now, now
		h := &restartHold{chainIDs: []uint64{restarting}}
		if passed := h.keep([]*Request{before, bundle, after, stranger}); !slices.Equal(passed, []*Request{before, stranger}) {
			t.Fatalf("%d requests have passed", len(passed))
		}
		if h.isDue(now.Add(maxHold - 1)) {
			t.Fatal("a request goes on while its chain is down")
		}
		if due := h.takeDue(end(h), 10); !slices.Equal(due, []*Request{bundle, after}) || len(h.legs) > 0 || h.units != 0 {
			t.Errorf("%s: %d requests go on, and %d units stay", name, len(due), h.units)
		}
	}

	h := &restartHold{chainIDs: []uint64{restarting}}
	h.keep(slices.Repeat([]*Request{bundle}, maxHeldUnits+3))
	if due := h.takeDue(now, MaxBacklog); len(due) != 3 {
		t.Errorf("%d requests leave a hold that has 3 too many", len(due))
	}
}
