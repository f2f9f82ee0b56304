package chain

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/wire"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/promise"
)

// stragglerWait is how long a rebuild waits for the other sequencers' transactions, once a majority have sent theirs.
const stragglerWait = 10 * time.Second

// spareBodies finds the transactions of the blocks that a rebuild brings from settlement, which keeps only hashes. They
// may be in the chain's own withdrawn blocks, in the part of its log that was set aside, or in the sequencers' logs.
type spareBodies struct {
	genesis *genesis.Genesis
	own     map[promise.BlockNumber][]ownRecord
	headers map[promise.BlockNumber][]protocol.Header // those of the seal records in own, which need not be final

	mu      sync.Mutex             // guards fetched while the sequencers are asked
	fetched map[common.Hash][]byte // the transactions from the sequencers, by hash
}

// An ownRecord is a run record or a seal record in one of the chain's logs.
type ownRecord struct {
	log    *disk.Log
	number uint64
}

func newSpareBodies(g *genesis.Genesis) *spareBodies {
	return &spareBodies{
		genesis: g,
		own:     map[promise.BlockNumber][]ownRecord{},
		headers: map[promise.BlockNumber][]protocol.Header{},
		fetched: map[common.Hash][]byte{},
	}
}

// addOwn notes a log's records of the blocks from first on, whether or not they have been withdrawn.
func (s *spareBodies) addOwn(log *disk.Log, first promise.BlockNumber) error {
	start := make([]byte, prefixBytes)
	for number := log.First(); number < log.Next(); number++ {
		err := log.ReadAt(number, start, 0)
		if errors.Is(err, disk.ErrNoRecord) { // It has just been pruned.
			continue
		}
		if err != nil {
			return err
		}
		p := readPrefix(&wire.Reader{Rest: start})
		if p.kind == rebuildRecord || p.start.Block < first {
			continue
		}
		record := ownRecord{log, number}
		s.own[p.start.Block] = append(s.own[p.start.Block], record)
		if p.kind != sealRecord {
			continue
		}
		if seal, err := decodeRecord(record.read()); err == nil {
			s.headers[p.start.Block] = append(s.headers[p.start.Block], seal.header)
		}
	}
	return nil
}

// read returns the log record, or nil if it can no longer be read.
func (r ownRecord) read() []byte {
	record, _ := r.log.Read(r.number)
	return record
}

// run returns the record's run, or nil if the record is a seal or can no longer be read.
func (r ownRecord) run() *legRun {
	if record, err := decodeRecord(r.read()); err == nil {
		return record.run
	}
	return nil
}

// fetchBodies gets the chain's transactions from the log of every sequencer, since each log starts elsewhere. It also
// asks those that do not count as live, because a chain that has just started has not heard from all. It fails unless a
// majority deliver: one log may be new and nearly empty, and a rebuilt block never gets its transactions later.
func (d *diskStore) fetchBodies(ctx context.Context, spare *spareBodies) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	sequencers := d.node.Net.Names(config.Sequencer)
	results := make(chan error)
	for _, sequencer := range sequencers {
		go func() { results <- d.fetch(ctx, sequencer, protocol.LoggedTransactions, nil, spare.readFetched) }()
	}
	delivered, majority := 0, len(sequencers)/2+1
	for range sequencers {
		if err := <-results; err != nil {
			d.node.Logger.Warn("could not fetch all of a sequencer's transactions", "error", err)
			continue
		}
		delivered++
		if delivered == majority {
			time.AfterFunc(stragglerWait, cancel)
		}
	}
	if delivered < majority {
		return fmt.Errorf("only %d of the %d sequencers have sent their transactions", delivered, len(sequencers))
	}
	return nil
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

// legsOf returns the legs of a final block. One whose transaction cannot be found has only its hash.
func (s *spareBodies) legsOf(b *protocol.RollupBlock, rules *genesis.Chain) (legs []storedLeg) {
	found := map[common.Hash]storedLeg{{}: {}} // The zero hash is a void position.
	for _, record := range s.own[b.Header.Number] {
		if run := record.run(); run != nil {
			for _, leg := range run.legs {
				if !leg.isLost() {
					found[leg.hash] = leg
				}
			}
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
		leg := found[hash]
		leg.hash = hash
		legs = append(legs, leg)
	}
	return legs
}
