package chains

import (
	"time"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/sequencer/admission"
	"github.com/keelhaul/keelhaul/internal/sequencer/book"
	"github.com/keelhaul/keelhaul/promise"
)

// accountsRetryInterval is how long the leader waits for a chain's accounts before it asks again.
const accountsRetryInterval = 250 * time.Millisecond

// An Importer takes the chains' accounts into the log of a serving leader, after an override. Each chain has one chunk
// on its way at a time: the next is asked for once the book has decided the last. So the import holds the event loop no
// longer than requests do. The book says where each chain's import stands, so the next leader goes on from there.
type Importer struct {
	book   *book.View
	chains *Monitor
	tuning *config.Tuning
	sender protocol.Sender

	imports [genesis.MaxChains]chainImport
	chunks  []*admission.AccountsChunk // those that wait to be proposed, one in each entry
}

// NewImporter returns an importer that goes on where the book stands.
func NewImporter(
	book *book.View, chains *Monitor, tuning *config.Tuning, sender protocol.Sender,
) *Importer {
	return &Importer{book: book, chains: chains, tuning: tuning, sender: sender}
}

type chainImport struct {
	askedAt time.Time // when the awaited chunk was last asked for, or zero
	// retries chooses among the nodes of the chain. They may number their rows differently, so only silence changes it.
	retries  int
	blocks   [2]promise.BlockNumber // those of the last two questions
	hasChunk bool                   // a chunk has arrived, and is not yet decided
	// early is that chunk while it has credits that the book has yet to hear of, and would then count again.
	early *protocol.Accounts
}

// Ask asks each chain for the chunk that the book needs next, if that is due.
func (im *Importer) Ask(now time.Time) {
	for chain := range im.book.Genesis().Running {
		c := &im.imports[chain]
		im.queueIfFinal(chain)
		want, isWanted := im.book.AccountsWanted(chain)
		if isWanted && !c.hasChunk && now.Sub(c.askedAt) >= accountsRetryInterval {
			// After a payout the book wants a later block, which the node may have yet to see as final.
			if !c.askedAt.IsZero() && want.Block == c.blocks[0] {
				c.retries++
			}
			c.askedAt, c.blocks = now, [2]promise.BlockNumber{c.blocks[1], want.Block}
			nodes := im.chains.links[chain].nodes
			im.sender.Send(nodes[c.retries%len(nodes)].name, new(want))
		}
	}
}

// HandleAccounts queues a chain's answer for the log, if it is the one that the book needs.
func (im *Importer) HandleAccounts(chain int, m *protocol.Accounts) {
	want, isWanted := im.book.AccountsWanted(chain)
	c := &im.imports[chain]
	if isWanted && !c.hasChunk && m.Wanted == want && len(m.Chunk) <= protocol.MaxAccountsBytes && im.hasRoom(chain, m) {
		c.hasChunk, c.early = true, m
		im.queueIfFinal(chain)
	}
}

// hasRoom reports whether a chain's table, as announced and as imported so far, is of a size that honest use can reach. Any
// other chain stays closed, so that it cannot use up the memory of all sequencers.
func (im *Importer) hasRoom(chain int, m *protocol.Accounts) bool {
	most := 2 * uint64(max(im.tuning.MaxAccounts, config.DefaultTuning().MaxAccounts))
	return m.Total <= most && (m.Wanted.Row == 0 || im.book.AccountsOn(chain) <= most)
}

// queueIfFinal queues a chain's chunk once the book has the credits that the chunk includes.
func (im *Importer) queueIfFinal(chain int) {
	m := im.imports[chain].early
	if m == nil || m.AsOf > im.book.Final(chain) {
		return
	}
	want := m.Wanted
	im.imports[chain].early = nil
	im.chunks = append(im.chunks, &admission.AccountsChunk{
		Chain: uint8(chain), First: want.Row == 0, Last: m.NextRow == 0, Accounts: m.Chunk,
		Block: want.Block, Row: want.Row, NextRow: m.NextRow, Total: m.Total,
	})
}

// HasChunk reports whether a chunk waits to be proposed.
func (im *Importer) HasChunk() bool { return len(im.chunks) > 0 }

// Take returns the chunk for the next entry, or nil.
func (im *Importer) Take() (chunk *admission.AccountsChunk) {
	if len(im.chunks) > 0 {
		chunk, im.chunks = im.chunks[0], im.chunks[1:]
	}
	return chunk
}

// NoteDecided lets a chain's next chunk be asked for.
func (im *Importer) NoteDecided(chunk *admission.AccountsChunk) {
	c := &im.imports[chunk.Chain]
	*c = chainImport{retries: c.retries, blocks: c.blocks}
}
