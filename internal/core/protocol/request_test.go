package protocol_test

import (
	"reflect"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/ethtx/txtest"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/wire"
	"github.com/keelhaul/keelhaul/internal/testing/fuzztest"
	"github.com/keelhaul/keelhaul/promise"
)

func samples(t testing.TB) []protocol.Request {
	bundle := protocol.Request{
		Salt:           common.Hash{1: 9},
		MaxBlocksAhead: genesis.MaxBlocksAhead,
		MinPenalty:     *uint256.NewInt(5),
		LastBlock:      300,
		Origin:         protocol.Origin{Run: 1 << 63, Number: 1000},
	}
	var hashes []common.Hash
	for chain := range uint64(2) {
		tx, err := ethtx.Decode(txtest.Raw(txtest.Transfer(chain+1, 4)))
		if err != nil {
			t.Fatal(err)
		}
		bundle.Txs = append(bundle.Txs, tx)
		hashes = append(hashes, tx.Hash)
	}
	bundle.ID = promise.RequestID(hashes, bundle.Salt)
	return []protocol.Request{
		bundle,
		{Kind: protocol.KindReceipt, ID: common.Hash{7}, AnySalt: true},
		{Kind: protocol.KindNonce, Chain: 5, Sender: txtest.Sender},
	}
}

func read(data []byte) (r protocol.Request, ok bool) {
	in := wire.Reader{Rest: data}
	buffer := make([]protocol.Request, 1)
	count := len(protocol.ReadRequests(&in, buffer))
	return buffer[0], count == 1 && in.Err == nil && !in.More()
}

func TestARequestIsReadBackOnlyWhole(t *testing.T) {
	for _, want := range samples(t) {
		data := protocol.AppendRequest(nil, &want)
		if got, ok := read(data); !ok || !reflect.DeepEqual(got, want) {
			t.Errorf("read %+v, want %+v", got, want)
		}
		for size := range data {
			if _, ok := read(data[:size]); ok {
				t.Errorf("%d bytes of %d are read", size, len(data))
			}
		}
	}
}

func FuzzReadRequest(f *testing.F) {
	for _, r := range samples(f) {
		f.Add(protocol.AppendRequest(nil, &r))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var first protocol.Request
		var ok bool
		fuzztest.LimitAllocations(t, data, func() { first, ok = read(data) })
		if !ok {
			return
		}
		legsInBounds := len(first.Txs) >= 1 && len(first.Txs) <= promise.MaxLegs
		blocksInBounds := first.MaxBlocksAhead <= genesis.MaxBlocksAhead
		badPromise := first.Kind == protocol.KindPromise && !(legsInBounds && blocksInBounds)
		if badPromise {
			t.Fatalf("out of bounds: %+v", first)
		}
		if second, ok := read(protocol.AppendRequest(nil, &first)); !ok || !reflect.DeepEqual(first, second) {
			t.Fatalf("%+v became %+v", first, second)
		}
	})
}

func TestCountRequestsCountsOnlyWholeRequests(t *testing.T) {
	var frame []byte
	for before, request := range samples(t) {
		start := len(frame)
		frame = protocol.AppendRequest(frame, &request)
		for size := start; size < len(frame); size++ {
			if got := protocol.CountRequests(frame[:size]); got != before {
				t.Fatalf("%d whole requests and a part of one count as %d", before, got)
			}
		}
		if got := protocol.CountRequests(frame); got != before+1 {
			t.Fatalf("%d requests count as %d", before+1, got)
		}
	}
}
