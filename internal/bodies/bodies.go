// Package bodies takes transactions off the leader's network. A gateway sends each frame to every sequencer, and the
// leader's entries go to its followers with digests in place of those frames. See journal/bodies.md.
//
// It is a compression of the links between sequencers and no more. The log sees whole entries, and every replica
// fsyncs them whole. An entry that cannot be put together is a lost message, which raft sends again.
package bodies

import (
	"bytes"
	"crypto/sha256"
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/protocol"
	"github.com/keelhaul/keelhaul/internal/wire"
)

const (
	generationBytes = 64 << 20 // two are kept: a second of 200,000 requests
	frameOverhead   = 128
	// The leader joins frames, so it finds them in an entry by their first bytes, which hold a transaction's hash.
	prefixBytes = 48
	// fresh is how long after a frame has reached the leader its followers are taken to hold it.
	fresh = 100 * time.Millisecond
	// A copy that has not come within patience is not waited for, and that follower gets whole entries for a while.
	patience, wholeFor = 20 * time.Millisecond, 2 * time.Second
)

// A Spreader is a gateway's way to the sequencers.
type Spreader struct {
	protocol.Sender
	Sequencers []string
}

// Send sends the copies first, since they race the leader's entry.
func (s Spreader) Send(to string, message any) {
	if submit, ok := message.(*protocol.Submit); ok {
		for _, other := range s.Sequencers {
			if other != to {
				s.Sender.Send(other, &protocol.Copy{Requests: submit.Requests})
			}
		}
	}
	s.Sender.Send(to, message)
}

type digest = [sha256.Size]byte

type frame struct {
	body    []byte
	sum     digest
	arrived time.Time
}

// A Pool holds the frames that a sequencer has lately had from the gateways. It is safe on any goroutine.
type Pool struct {
	peers protocol.Sender

	mu           sync.Mutex
	newer, older map[digest]frame
	byPrefix     [2]map[[prefixBytes]byte]frame // newer and older
	newerBytes   int
	added        chan struct{}        // closed, and replaced, with each frame
	missedAt     map[string]time.Time // by follower
	gaveUpAt     time.Time

	// These say how well the trial works.
	WholeBytes, CutBytes, Misses atomic.Int64
}

// NewPool returns an empty pool.
func NewPool(peers protocol.Sender) *Pool {
	return &Pool{peers: peers, newer: map[digest]frame{}, byPrefix: [2]map[[prefixBytes]byte]frame{{}, {}}, added: make(chan struct{}), missedAt: map[string]time.Time{}}
}

// Incoming returns what the sequencer should see of a message: itself, the whole of an abridged one, or nil.
func (p *Pool) Incoming(from string, message any) any {
	switch m := message.(type) {
	case *protocol.Submit:
		p.add(m.Requests)
		return m
	case *protocol.Copy:
		p.add(m.Requests)
	case *protocol.Missed:
		p.mu.Lock()
		defer p.mu.Unlock()
		p.missedAt[from] = time.Now()
		p.Misses.Add(1)
	case *protocol.Abridged:
		if p.restore(m) {
			return &m.Raft
		}
		p.peers.Send(from, &protocol.Missed{})
	default:
		return m
	}
	return nil
}

func (p *Pool) add(body []byte) {
	sum := sha256.Sum256(body)
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.newerBytes += len(body) + frameOverhead; p.newerBytes > generationBytes {
		p.newer, p.older, p.newerBytes = map[digest]frame{}, p.newer, 0
		p.byPrefix = [2]map[[prefixBytes]byte]frame{{}, p.byPrefix[0]}
	}
	f := frame{body, sum, time.Now()}
	p.newer[sum] = f
	if len(body) >= prefixBytes {
		p.byPrefix[0][[prefixBytes]byte(body)] = f
	}
	close(p.added)
	p.added = make(chan struct{})
}

// get also returns a channel that is closed when it is worth asking again.
func (p *Pool) get(sum digest) (f frame, added <-chan struct{}) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if f = p.newer[sum]; f.body == nil {
		f = p.older[sum]
	}
	return f, p.added
}

// Outgoing cuts the fresh frames out of a message's entries.
func (p *Pool) Outgoing(to string, message any) any {
	m, ok := message.(*protocol.Raft)
	p.mu.Lock()
	whole := time.Since(p.missedAt[to]) < wholeFor
	p.mu.Unlock()
	if ok {
		p.WholeBytes.Add(int64(protocol.PayloadBytes(m)))
	}
	if !ok || len(m.Entries) == 0 || whole {
		return message
	}
	short := &protocol.Abridged{Raft: *m}
	short.Raft.Entries = nil
	for _, entry := range m.Entries {
		short.Entries = append(short.Entries, protocol.AbridgedEntry{Term: entry.Term, Pieces: p.cut(entry.Data)})
	}
	return short
}

// cut reads data as admission.Entry.Encode wrote it. If it is anything else, nothing is found to cut.
func (p *Pool) cut(data []byte) (pieces []protocol.Piece) {
	in, done := wire.Reader{Rest: data}, 0
	for in.Uint(); in.More(); {
		rest := in.Bytes()
		end := len(data) - len(in.Rest)
		for {
			f := p.frameAt(rest)
			if f.body == nil {
				break
			}
			pieces = append(pieces, protocol.Piece{Bytes: data[done : end-len(rest)], Then: f.sum[:]})
			p.CutBytes.Add(int64(len(f.body)))
			rest = rest[len(f.body):]
			done = end - len(rest)
		}
	}
	return append(pieces, protocol.Piece{Bytes: data[done:]})
}

// restore fills in m.Raft's entries, if it can.
func (p *Pool) restore(m *protocol.Abridged) bool {
	p.mu.Lock()
	deadline := time.Now().Add(patience)
	if time.Since(p.gaveUpAt) < wholeFor/2 { // Those that were already on their way would each hold up the heartbeats.
		deadline = time.Now()
	}
	p.mu.Unlock()
	total := 0
	for _, entry := range m.Entries {
		var parts [][]byte
		for _, piece := range entry.Pieces {
			if parts = append(parts, piece.Bytes); len(piece.Then) == sha256.Size {
				body := p.await(digest(piece.Then), deadline)
				if parts, total = append(parts, body), total+len(body); body == nil || total > generationBytes {
					return false
				}
			}
		}
		m.Raft.Entries = append(m.Raft.Entries, protocol.Entry{Term: entry.Term, Data: bytes.Join(parts, nil)})
	}
	return true
}

func (p *Pool) await(sum digest, deadline time.Time) []byte {
	for {
		f, added := p.get(sum)
		if f.body != nil {
			return f.body
		}
		select {
		case <-added:
		case <-time.After(time.Until(deadline)):
			p.mu.Lock()
			defer p.mu.Unlock()
			p.gaveUpAt = time.Now()
			return nil
		}
	}
}

// frameAt returns the fresh frame with which data begins, or an empty one.
func (p *Pool) frameAt(data []byte) frame {
	if len(data) < prefixBytes {
		return frame{}
	}
	p.mu.Lock()
	f, found := p.byPrefix[0][[prefixBytes]byte(data)]
	if !found {
		f = p.byPrefix[1][[prefixBytes]byte(data)]
	}
	p.mu.Unlock()
	if time.Since(f.arrived) >= fresh || !bytes.HasPrefix(data, f.body) {
		return frame{}
	}
	return f
}
