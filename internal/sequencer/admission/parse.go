package admission

import (
	"slices"
	"sync/atomic"

	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/wire"
)

// Reading an entry's requests and hashing their IDs needs nothing of the book, so another goroutine can do it while the
// entry is replicated. The book never waits for that goroutine: it parses an entry itself if the other has not finished.

// A parsedEntry holds the requests of an entry's frames, which point into the entry.
type parsedEntry struct {
	frames   []parsedFrame
	expiries []uint64 // ExpiresAtMs and ExpiryAtLeaderMs of the requests that expire
	isSorted bool     // whether expiries is

	// The frames' requests and transactions lie side by side, in the order in which the book reads them.
	requests []protocol.Request
	txs      []ethtx.Tx
	group    [prefetchGroup]protocol.Request
}

type parsedFrame struct {
	requests []protocol.Request
	// isMalformed means that something unreadable follows the requests.
	isMalformed bool
}

// A Parsing is the parsing of one entry's requests on another goroutine.
type Parsing struct{ result atomic.Pointer[parsedEntry] }

// ParseAhead starts to parse the requests of an encoded entry. The result is for Entry.Parsing.
func (b *Book) ParseAhead(data []byte) *Parsing {
	parsing := new(Parsing)
	go func() {
		if e, err := DecodeEntry(data); err == nil {
			parsing.result.CompareAndSwap(nil, b.parse(e.Frames))
		}
	}()
	return parsing
}

// parsed returns the requests of an entry, and parses them unless that has been done.
func (b *Book) parsed(e *Entry) *parsedEntry {
	if e.Parsing != nil && len(e.Frames) > 0 { // Entry.DropsFrames may have taken the frames away.
		if p := e.Parsing.result.Load(); p != nil {
			return p
		}
		b.work.LateParsings++
	}
	p := b.parse(e.Frames)
	e.Parsing = new(Parsing)
	e.Parsing.result.Store(p)
	return p
}

// freeParsed gives the memory of what parsed has returned to later entries.
func (b *Book) freeParsed(e *Entry) {
	b.parseBuffers.Put(e.Parsing.result.Load())
	e.Parsing = nil
}

// parse may run on any goroutine.
func (b *Book) parse(frames [][]byte) *parsedEntry {
	p, _ := b.parseBuffers.Get().(*parsedEntry)
	if p == nil {
		p = new(parsedEntry)
	}
	p.frames, p.expiries, p.requests, p.txs = p.frames[:0], p.expiries[:0], p.requests[:0], p.txs[:0]
	for _, frame := range frames {
		in, first := wire.Reader{Rest: frame}, len(p.requests)
		for in.More() {
			group := protocol.ReadRequests(&in, p.group[:])
			for i := range group {
				p.add(&group[i])
			}
		}
		p.frames = append(p.frames, parsedFrame{p.requests[first:], in.Err != nil})
	}
	p.isSorted = false
	return p
}

// sortedExpiries returns expiries in ascending order. Only an entry whose commit is slow needs them.
func (p *parsedEntry) sortedExpiries() []uint64 {
	if !p.isSorted {
		slices.Sort(p.expiries)
		p.isSorted = true
	}
	return p.expiries
}

// add appends a copy of a request.
func (p *parsedEntry) add(r *protocol.Request) {
	p.requests, p.txs = append(p.requests, *r), append(p.txs, r.Txs...)
	p.requests[len(p.requests)-1].Txs = slices.Clip(p.txs[len(p.txs)-len(r.Txs):])
	if r.ExpiresAtMs != 0 {
		p.expiries = append(p.expiries, r.ExpiresAtMs, r.ExpiryAtLeaderMs())
	}
}
