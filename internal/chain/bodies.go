package chain

import (
	"bufio"
	"context"
	"errors"
	"io"
	"slices"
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
	own      map[promise.BlockNumber][]ownBlock
	setAside *disk.Log // nil if it is not open

	mu      sync.Mutex             // guards fetched while the sequencers are asked
	fetched map[common.Hash][]byte // the transactions from the sequencers, by hash
}

// An ownBlock is a block, or the start of one, in one of the chain's logs.
type ownBlock struct {
	*storedBlock
	history *history
}

// addOwn notes the blocks of the history, and those of the log that was set aside, if there is one.
func (s *spareBodies) addOwn(h *history, setAsideDir string) error {
	if s.own != nil {
		return nil
	}
	histories := []*history{h}
	log, err := disk.Open(setAsideDir, disk.Options{ReadOnly: true})
	if err == nil {
		s.setAside = log
		histories = append(histories, newHistory(log, h.genesis, h.chain))
	} else if !errors.Is(err, disk.ErrNoRecord) {
		return err
	}
	own := map[promise.BlockNumber][]ownBlock{}
	for _, h := range histories {
		sealed, unsealed, err := h.snapshot()
		if err != nil {
			s.release()
			return err
		}
		for _, b := range slices.Concat(sealed, unsealed) {
			own[b.header.Number] = append(own[b.header.Number], ownBlock{b, h})
		}
	}
	s.own = own
	return nil
}

// release forgets all transactions.
func (s *spareBodies) release() {
	if s.setAside != nil {
		s.setAside.Close()
	}
	s.own, s.setAside, s.fetched = nil, nil, nil
}

// fetchBodies gets the chain's transactions from the log of every live sequencer, since each log starts elsewhere.
func (d *diskStore) fetchBodies(ctx context.Context, target RebuildTarget) {
	ctx, cancel := context.WithTimeout(ctx, bodiesTimeout)
	defer cancel()
	var fetches sync.WaitGroup
	for _, sequencer := range target.Sequencers {
		fetches.Go(func() {
			if err := d.fetch(ctx, sequencer, protocol.LoggedTransactions, nil, d.spare.readFetched); err != nil {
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
		if s.fetched == nil {
			s.fetched = map[common.Hash][]byte{}
		}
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
	for _, own := range s.own[b.Header.Number] {
		for _, part := range own.parts {
			if run, err := own.history.readRun(own.storedBlock, part); err == nil {
				for _, leg := range run.legs {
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
		leg, ok := found[hash]
		if !ok {
			break
		}
		legs = append(legs, leg)
	}
	return legs
}
