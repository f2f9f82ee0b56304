package admission

import (
	"fmt"
	"math"
	"slices"

	"github.com/ethereum/go-ethereum/rlp"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/wire"
	"github.com/keelhaul/keelhaul/promise"
)

// rulesVersion opens every entry and checkpoint. Every replica decides for itself, so a change to any rule needs a
// new version: a replica that guessed could sign something else than its peers.
const rulesVersion = 4

// An Entry is one step of the sequencers' log: requests, and all that the leader knew of the world when it ordered
// them. Nothing else enters a decision.
type Entry struct {
	ElapsedMs uint64       // on the leader's monotonic clock since its last entry
	Stale     bool         // the view of settlement is too old to set deadlines by
	Windows   BlockWindows // by chain; empty in an entry that only says what is Decided

	// Decided is the index up to which earlier entries are decided as the log stands.
	Decided uint64
	// PlacesAnew says that the entries after Decided were committed too late for their own gates, and get this one's.
	PlacesAnew bool

	Settlement    *protocol.SettlementStatus `rlp:"nil"`
	Override      *Override                  `rlp:"nil"`
	AccountsChunk *AccountsChunk             `rlp:"nil"`
	Pauses        []Pause

	Frames [][]byte `rlp:"-"` // each a run of protocol.AppendRequest, and the source of one batch
}

// A BlockWindow is the leader's judgement of one chain.
type BlockWindow struct {
	First      promise.BlockNumber // the first block whose cut-off has not passed; 0 if the chain gets no promises
	SealHeight uint64              // the settlement height expected when First seals
	Healthy    bool                // nothing shows the chain to be in trouble, so it may sell large penalties

	// The blocks after Known, up to Due, have reached their seal. Held says how many of their legs the chain has
	// acknowledged; it leaves out the blocks with none.
	Known, Due promise.BlockNumber
	Held       []protocol.Cursor
}

// BlockWindows are most of an entry's header, so they are decoded without reflection.
type BlockWindows []BlockWindow

// DecodeRLP reads what RLP makes of a list of Gate.
func (g *BlockWindows) DecodeRLP(in *rlp.Stream) error {
	raw, err := in.Raw()
	if err != nil {
		return err
	}
	list, _, err := rlp.SplitList(raw)
	if err != nil {
		return err
	}
	count, err := rlp.CountValues(list)
	if err != nil || count > genesis.MaxChains {
		return wire.ErrMalformed
	}
	*g = make(BlockWindows, count)
	for i := range *g {
		var fields []byte
		fields, list, err = rlp.SplitList(list)
		if err != nil {
			return err
		}
		if err := (*g)[i].decode(fields); err != nil {
			return err
		}
	}
	return nil
}

func (g *BlockWindow) decode(fields []byte) (err error) {
	var first, healthy, known, due uint64
	for _, number := range [...]*uint64{&first, &g.SealHeight, &healthy, &known, &due} {
		*number, fields, err = rlp.SplitUint64(fields)
		if err != nil {
			return err
		}
	}
	if healthy > 1 {
		return wire.ErrMalformed
	}
	g.First = promise.BlockNumber(first)
	g.Known = promise.BlockNumber(known)
	g.Due = promise.BlockNumber(due)
	g.Healthy = healthy == 1
	held, fields, err := rlp.SplitList(fields)
	if err != nil || len(fields) > 0 {
		return wire.ErrMalformed
	}
	for len(held) > 0 && err == nil {
		var cursor protocol.Cursor
		cursor, held, err = splitCursor(held)
		g.Held = append(g.Held, cursor)
	}
	return err
}

// splitCursor reads the first cursor of a list.
func splitCursor(list []byte) (cursor protocol.Cursor, rest []byte, err error) {
	fields, rest, listErr := rlp.SplitList(list)
	block, fields, blockErr := rlp.SplitUint64(fields)
	count, fields, countErr := rlp.SplitUint64(fields)
	if listErr != nil || blockErr != nil || countErr != nil || count > math.MaxUint32 || len(fields) > 0 {
		return cursor, nil, wire.ErrMalformed
	}
	return protocol.Cursor{Block: promise.BlockNumber(block), Next: promise.Position(count)}, rest, nil
}

// An Override is an operator's decision to go on although promises may have been lost. It steps over every
// sequence number and block that they could have used.
type Override struct {
	NextSequence promise.Sequence
	Closed       []promise.BlockNumber // by chain, the last block to leave alone
}

// A Pause is an operator's order to make no new promises on a chain, or to make them again.
type Pause struct {
	Chain  uint8
	Paused bool
}

// An AccountsChunk is a piece of a chain's own accounts. Lost promises may have landed, so the book takes those in place
// of its own, once nothing is open there.
type AccountsChunk struct {
	Chain       uint8
	First, Last bool
	Accounts    []byte // one of accounts.Snapshot.Pieces
}

// Encode returns the entry's bytes for the log.
func (e *Entry) Encode() []byte { return e.Append(nil) }

// Append appends what Encode returns.
func (e *Entry) Append(b []byte) []byte {
	header, err := rlp.EncodeToBytes(e)
	if err != nil {
		panic(err) // a field of a type that RLP lacks
	}
	size := len(header) + 16
	for _, frame := range e.Frames {
		size += len(frame) + 4
	}
	b = wire.AppendBytes(append(slices.Grow(b, size), rulesVersion), header)
	for _, frame := range e.Frames {
		b = wire.AppendBytes(b, frame)
	}
	return b
}

// DecodeEntry reads what Encode wrote. The frames point into data.
func DecodeEntry(data []byte) (*Entry, error) {
	in, e := wire.Reader{Rest: data}, new(Entry)
	if version := in.Uint(); version != rulesVersion {
		return nil, fmt.Errorf("the log has an entry under rules %d, and this version knows %d; upgrade it", version, rulesVersion)
	}
	if err := rlp.DecodeBytes(in.Bytes(), e); err != nil {
		return nil, err
	}
	for in.More() {
		e.Frames = append(e.Frames, in.Bytes())
	}
	return e, in.Err
}
