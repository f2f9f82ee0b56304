package machine

import (
	"errors"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	. "github.com/keelhaul/keelhaul/internal/chain/chaintest"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/rollup/blockstore"
	"github.com/keelhaul/keelhaul/internal/testing/knownbug"
	"github.com/keelhaul/keelhaul/promise"
)

// catchesUp reports whether a node that has missed three blocks gets level with its twin, if each fetch takes that long, however
// many blocks it brings. The twin seals a leg in each slot, which the sequencers offer until its block is final.
func catchesUp(t *testing.T, fetchTime time.Duration) bool {
	const blocks = 40
	twin, r := newReadyRig(t), newTwinRig(t)
	var hashes [blocks + 1]common.Hash
	for number := range promise.BlockNumber(blocks) {
		twin.Legs(number+1, 0, Alice.Pay(uint64(number)))
		hashes[number+1] = twin.seal().Hash
		twin.SettlementStatus(number+1, number+1)
	}
	records, seals := map[promise.BlockNumber][]blockstore.Record{}, map[promise.BlockNumber][]byte{}
	for _, encoded := range twin.Records {
		record, err := blockstore.Decode(encoded)
		Want(t, "error", err, nil)
		records[record.Start.Block], seals[record.Start.Block] = append(records[record.Start.Block], record), encoded
	}
	var order FetchOrder
	var arrival time.Time
	for r.Now = r.Now.Add(3 * Slot); ; r.Run(StatusInterval) {
		final := r.Genesis.BlockAt(0, r.Now.UnixMilli())
		if final >= blocks {
			return false
		}
		if order.State != nil && !r.Now.Before(arrival) {
			for number := order.After + 1; number <= order.Goal.Number; number++ {
				Want(t, "error", r.state.Adopt(records[number], seals[number], r, r.Next), nil)
			}
			order = FetchOrder{}
		}
		r.deliver("l1", &protocol.SettlementStatus{
			Chains:  []protocol.ChainFinality{{Final: final, FinalHash: hashes[final], Accepted: final, AcceptedHash: hashes[final]}},
			AskedMs: uint64(r.Now.UnixMilli()),
		})
		r.deliver("b", &protocol.Legs{After: protocol.Cursor{Block: final, Next: 1}, Block: final + 1, Txs: [][]byte{Alice.Pay(uint64(final))}})
		if r.sealed() >= final && r.phase > trailing {
			return true
		}
		if order.State == nil {
			order, _ = r.BlocksToFetch(r.Now)
			arrival = r.Now.Add(fetchTime)
		}
	}
}

func TestATrailingNodeCatchesUpAlthoughEachFetchTakesLongerThanASlot(t *testing.T) {
	Want(t, "whether it catches up with quick fetches", catchesUp(t, Slot/2), true)
	knownbug.Expect(t, 4851, func() error {
		if !catchesUp(t, Slot*11/10) {
			return errors.New("the node stays a block behind, since it keeps no legs beyond the blocks that it lacks (G23)")
		}
		return nil
	})
}
