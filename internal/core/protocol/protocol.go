// Package protocol defines every message that one node sends another. Any message may be lost, repeated or delayed, and
// the comments say how each exchange copes with that. The messages are plain data, so that the same state machines run
// over TLS and in the simulation. Nobody may change a message once it is sent.
//
// Each conversation has a file with its messages and their routes. request.go encodes the requests inside a frame, and
// header.go hashes rollup blocks. docs/concepts.md defines the terms.
package protocol

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/role"
)

// A Sender sends a pointer to one of this package's messages to the node with that name. Send never blocks. Nobody may
// change the message afterwards.
type Sender interface {
	Send(to string, message any)
}

// A Route says which roles may send a message and to whom.
type Route struct {
	Tag      uint8 // names the message on the wire; the tag of a removed message is never used again
	Message  any
	From, To []role.Role
}

// Allows reports whether one role may send the message to another. Raft messages stay within one role, because each
// replicated role has its own log.
func (r *Route) Allows(from, to role.Role) bool {
	_, raft := r.Message.(Raft)
	crossesLogs := raft && from != to
	return slices.Contains(r.From, from) && slices.Contains(r.To, to) && !crossesLogs
}

// Routes lists every message.
var Routes = slices.Concat(
	raftRoutes,
	witnessesRoutes,
	decidingRoutes,
	submissionRoutes,
	deliveryRoutes,
	finalityRoutes,
	membersRoutes,
)

var (
	gateway    = []role.Role{role.Gateway}
	sequencer  = []role.Role{role.Sequencer}
	chain      = []role.Role{role.Chain}
	settlement = []role.Role{role.Settlement}
	replicated = []role.Role{role.Sequencer, role.Settlement}
)

// Disconnected is never sent. The transport delivers it when a peer's connection ends, which usually means that the
// peer's process has died. It is a hint for acting sooner than a timeout would.
type Disconnected struct{}

// PayloadBytes returns the approximate size of a Raft, Submit, Statements or PostBlocks message, or of a Relay that
// carries one. It returns 0 for any other message.
func PayloadBytes(message any) (bytes int) {
	switch m := message.(type) {
	case *Raft:
		for _, entry := range m.Entries {
			bytes += len(entry.Data)
		}
	case *Submit:
		bytes = len(m.Requests)
	case *Statements:
		for _, run := range m.Runs {
			bytes += len(run)
		}
	case *PostBlocks:
		for _, block := range m.Blocks {
			bytes += len(block.Hashes) * common.HashLength
		}
	case *Relay:
		if m.Post != nil {
			bytes = PayloadBytes(m.Post)
		} else if m.Statements != nil {
			bytes = PayloadBytes(m.Statements)
		}
	}
	return bytes
}
