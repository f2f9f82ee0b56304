package sequencer

import (
	"time"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/sequencer/admission"
)

// accountsRetryInterval is how long the leader waits for a chain's accounts before it asks again.
const accountsRetryInterval = 250 * time.Millisecond

// An importer takes the chains' accounts into the log of a serving leader, after an override. Each chain has one chunk
// on its way at a time: the next is asked for once the book has decided the last. So the import holds the event loop no
// longer than requests do. The book says where each chain's import stands, so the next leader goes on from there.
type importer struct {
	*environment
	keeper *bookkeeper

	chains [genesis.MaxChains]chainImport
	chunks []*admission.AccountsChunk // those that wait to be proposed, one in each entry
}

type chainImport struct {
	askedAt time.Time // when the awaited chunk was last asked for, or zero
	// retries chooses among the nodes of the chain. They may number their rows differently, so only silence changes it.
	retries  int
	hasChunk bool // a chunk has arrived, and is not yet decided
}

// ask asks each chain for the chunk that the book needs next, if that is due.
func (im *importer) ask(chains *chainMonitor) {
	for chain := range im.keeper.book.Genesis().Running {
		c := &im.chains[chain]
		want, isWanted := im.keeper.book.AccountsWanted(chain)
		if isWanted && !c.hasChunk && im.now.Sub(c.askedAt) >= accountsRetryInterval {
			if !c.askedAt.IsZero() {
				c.retries++
			}
			c.askedAt = im.now
			nodes := chains.links[chain].nodes
			im.host.Send(nodes[c.retries%len(nodes)].name, new(want))
		}
	}
}

// handleAccounts queues a chain's answer for the log, if it is the one that the book needs.
func (im *importer) handleAccounts(chain int, m *protocol.Accounts) {
	want, isWanted := im.keeper.book.AccountsWanted(chain)
	if !isWanted || im.chains[chain].hasChunk || m.Wanted != want || len(m.Chunk) > protocol.MaxAccountsBytes {
		return
	}
	im.chains[chain].hasChunk = true
	im.chunks = append(im.chunks, &admission.AccountsChunk{
		Chain: uint8(chain), First: want.Row == 0, Last: m.NextRow == 0, Accounts: m.Chunk,
		Block: want.Block, Row: want.Row, NextRow: m.NextRow, Total: m.Total,
	})
}

// take returns the chunk for the next entry, or nil.
func (im *importer) take() (chunk *admission.AccountsChunk) {
	if len(im.chunks) > 0 {
		chunk, im.chunks = im.chunks[0], im.chunks[1:]
	}
	return chunk
}

// noteDecided lets a chain's next chunk be asked for.
func (im *importer) noteDecided(chunk *admission.AccountsChunk) {
	im.chains[chunk.Chain] = chainImport{retries: im.chains[chunk.Chain].retries}
}
