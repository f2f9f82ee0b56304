package chain

import (
	"bufio"
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/wire"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/promise"
)

// bodiesTimeout is how long a rebuild waits for the sequencers' transactions. The chain can run without them.
const bodiesTimeout = 10 * time.Second

// spareBodies finds the transactions of the blocks that a rebuild brings from settlement, which keeps only hashes. They
// may be in the chain's own withdrawn blocks, in the part of its log that was set aside, or in the sequencers' logs.
type spareBodies struct {
	own map[promise.BlockNumber][]ownRun

	mu      sync.Mutex             // guards fetched while the sequencers are asked
	fetched map[common.Hash][]byte // the transactions from the sequencers, by hash
}

// An ownRun is a run record in one of the chain's logs.
type ownRun struct {
	log    *disk.Log
	record uint64
}

func newSpareBodies() *spareBodies {
	return &spareBodies{own: map[promise.BlockNumber][]ownRun{}, fetched: map[common.Hash][]byte{}}
}

// addOwn notes a log's run records of the blocks from first on, whether or not they have been withdrawn.
func (s *spareBodies) addOwn(log *disk.Log, first promise.BlockNumber) error {
	start := make([]byte, prefixBytes)
	for record := log.First(); record < log.Next(); record++ {
		err := log.ReadAt(record, start, 0)
		if errors.Is(err, disk.ErrNoRecord) { // It has just been pruned.
			continue
		}
		if err != nil {
			return err
		}
		if p := readPrefix(&wire.Reader{Rest: start}); p.kind == runRecord && p.start.Block >= first {
			s.own[p.start.Block] = append(s.own[p.start.Block], ownRun{log, record})
		}
	}
	return nil
}

// legs returns the run's legs, or none if the run can no longer be read.
func (r ownRun) legs() []storedLeg {
	if record, err := r.log.Read(r.record); err == nil {
		if run, err := decodeRun(record); err == nil {
			return run.legs
		}
	}
	return nil
}

// fetchBodies gets the chain's transactions from the log of every live sequencer, since each log starts elsewhere.
func (d *diskStore) fetchBodies(ctx context.Context, target RebuildTarget, spare *spareBodies) {
	ctx, cancel := context.WithTimeout(ctx, bodiesTimeout)
	defer cancel()
	var fetches sync.WaitGroup
	for _, sequencer := range target.Sequencers {
		fetches.Go(func() {
			if err := d.fetch(ctx, sequencer, protocol.LoggedTransactions, nil, spare.readFetched); err != nil {
				d.node.Logger.Warn("could not fetch all of a sequencer's transactions", "error", err)
			}
		})
	}
	fetches.Wait()
}

// readFetched reads the transfer protocol.LoggedTransactions.
func (s *spareBodies) readFetched(in *bufio.Reader) error {
	for {
		var raws [][]byte
		if err := wire.ReadRLP(in, &raws); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		s.mu.Lock()
		for _, raw := range raws {
			s.fetched[crypto.Keccak256Hash(raw)] = raw
		}
		s.mu.Unlock()
	}
}

// legsOf returns the legs of a final block, up to the first whose transaction cannot be found. The later ones would be
// of no use, because an Ethereum receipt states the gas of all earlier transactions.
func (s *spareBodies) legsOf(b *protocol.RollupBlock, rules *genesis.Chain) (legs []storedLeg) {
	found := map[common.Hash]storedLeg{{}: {}} // The zero hash is a void position.
	for _, run := range s.own[b.Header.Number] {
		for _, leg := range run.legs() {
			found[leg.hash] = leg
		}
	}
	var fetched [][]byte
	for _, hash := range b.Hashes {
		if _, isOwn := found[hash]; !isOwn && s.fetched[hash] != nil {
			fetched = append(fetched, s.fetched[hash])
		}
	}
	for _, tx := range verify(fetched, rules).txs { // This recovers the senders.
		if tx.valid {
			found[tx.Hash] = storedLeg{tx.Hash, tx.From, tx.Raw}
		}
	}
	for _, hash := range b.Hashes {
		leg, ok := found[hash]
		if !ok {
			break
		}
		legs = append(legs, leg)
	}
	return legs
}
