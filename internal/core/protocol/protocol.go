// Package protocol defines every message that one node sends another. Any message may be lost, repeated or delayed, and
// the comments say how each exchange copes with that. The messages are plain data, so that the same state machines run
// over TLS and in the simulation. Nobody may change a message once it is sent.
//
// Each conversation has a file with its messages and their routes. request.go encodes the requests inside a frame, and
// header.go hashes rollup blocks. docs/concepts.md defines the terms.
//
// # Changing a message
//
// Package protobuf encodes the messages, and a receiver skips the messages and fields that it does not know.
//
//   - To add a message, declare a struct whose fields have numbers, and give it a route with a new tag.
//   - To add a field, give it a new number. The release before will not send it, so its zero must mean what that release
//     meant.
//   - If a sender relies on its peer to act on a new message or field, raise NewestVersion, once for each release, and
//     have the sender ask transport.Transport.Version. Do the same before a route gains a role.
//   - Never change a tag, or a field's number, type or meaning. Add another, send both, and remove the old one in the
//     next release, which raises OldestVersion.
//   - A transfer that streams a disk's format changes with that format, or under a new name.
//
// What a disk stores has types of its own, except for a few small values, whose stored fields stored_test.go pins.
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

// A Version numbers what the nodes of a release say to each other. A release speaks its own version and that of the
// release before it, so a network is upgraded one node at a time.
type Version uint16

const (
	NewestVersion Version = 15
	OldestVersion Version = 14
)

// A Tag names a message on the wire. The tag of a removed message is never used again.
type Tag uint16

// A Route says which roles may send a message and to whom.
type Route struct {
	Tag      Tag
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
	releaseRoutes,
	submissionRoutes,
	deliveryRoutes,
	finalityRoutes,
	membersRoutes,
	copiesRoutes,
	registryRoutes,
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
	case *Legs:
		for _, tx := range m.Txs {
			bytes += len(tx)
		}
	case *Statements:
		for _, run := range m.Runs {
			bytes += len(run)
		}
	case *PostBlocks:
		for _, block := range m.Blocks {
			bytes += len(block.Hashes)*common.HashLength + len(block.Body)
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
