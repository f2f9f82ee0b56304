package admission

import (
	"math"
	"slices"

	"github.com/ethereum/go-ethereum/rlp"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/wire"
	"github.com/keelhaul/keelhaul/promise"
)

// A BlockWindow says which blocks of one chain an entry's requests may get, and what the leader knows of that chain.
type BlockWindow struct {
	// First is the first block whose cut-off has not passed, or 0 if the chain gets no promises.
	First promise.BlockNumber
	// SealHeight is the settlement height that is expected when First seals.
	SealHeight uint64
	// Healthy means that the chain shows no sign of trouble, so it may sell large penalties.
	Healthy bool

	// The blocks after HeldAfter, up to Due, are due. Held says how many of their legs the chain has acknowledged, or is
	// sure to wait for; it leaves out the blocks with none.
	HeldAfter, Due promise.BlockNumber
	Held           []protocol.Cursor

	// Skip is how many chains a list of windows leaves out before this one.
	Skip uint8 `rlp:"optional"`
	// Executed is zero unless the chain has an EVM, and Rules11 are in force.
	Executed protocol.Executed `rlp:"optional"`
	// Credited is zero unless, moreover, Rules12 are in force, and requests wait for it.
	Credited protocol.Credited `rlp:"optional"`
}

// Equal reports whether two windows of one chain say the same.
func (w *BlockWindow) Equal(other *BlockWindow) bool {
	return w.terms() == other.terms() && w.HeldAfter == other.HeldAfter && slices.Equal(w.Held, other.Held)
}

// FirstOpen returns the first block that an entry with this window does not close for good.
func (w *BlockWindow) FirstOpen() promise.BlockNumber { return max(w.First, w.Due+1) }

// windowTerms are the part of a block window that later entries still need.
type windowTerms struct {
	First, Due promise.BlockNumber
	SealHeight uint64
	Healthy    bool
	Executed   protocol.Executed `rlp:"optional"`
	Credited   protocol.Credited `rlp:"optional"`
}

func (w *BlockWindow) terms() windowTerms {
	return windowTerms{w.First, w.Due, w.SealHeight, w.Healthy, w.Executed, w.Credited}
}

// BlockWindows are in the order of their chains. They can make up most of an entry's header, so they are decoded without
// reflection.
type BlockWindows []BlockWindow

// All yields each window with the index of its chain.
func (w BlockWindows) All(yield func(chain int, window *BlockWindow) bool) {
	chain := -1
	for i := range w {
		chain += 1 + int(w[i].Skip)
		if !yield(chain, &w[i]) {
			return
		}
	}
}

// ChangesSince returns the windows that differ from earlier ones. Neither list may leave out a chain.
func (w BlockWindows) ChangesSince(earlier BlockWindows) (changes BlockWindows) {
	next := 0
	for chain, window := range w {
		if chain >= len(earlier) || !window.Equal(&earlier[chain]) {
			window.Skip, next = uint8(chain-next), chain+1
			changes = append(changes, window)
		}
	}
	return changes
}

// DecodeRLP reads the standard RLP encoding of a []BlockWindow.
func (w *BlockWindows) DecodeRLP(in *rlp.Stream) error {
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
	*w = make(BlockWindows, count)
	for i := range *w {
		var fields []byte
		fields, list, err = rlp.SplitList(list)
		if err != nil {
			return err
		}
		if err := (*w)[i].decode(fields); err != nil {
			return err
		}
	}
	return nil
}

func (w *BlockWindow) decode(fields []byte) (err error) {
	var first, healthy, heldAfter, due uint64
	for _, number := range [...]*uint64{&first, &w.SealHeight, &healthy, &heldAfter, &due} {
		*number, fields, err = rlp.SplitUint64(fields)
		if err != nil {
			return err
		}
	}
	if healthy > 1 {
		return wire.ErrMalformed
	}
	w.First = promise.BlockNumber(first)
	w.HeldAfter = promise.BlockNumber(heldAfter)
	w.Due = promise.BlockNumber(due)
	w.Healthy = healthy == 1
	held, fields, err := rlp.SplitList(fields)
	var skip uint64
	if err == nil && len(fields) > 0 {
		skip, fields, err = rlp.SplitUint64(fields)
	}
	if err == nil && len(fields) > 0 {
		fields, err = splitValue(fields, &w.Executed)
	}
	if err == nil && len(fields) > 0 {
		fields, err = splitValue(fields, &w.Credited)
	}
	if err != nil || skip > math.MaxUint8 || len(fields) > 0 {
		return wire.ErrMalformed
	}
	w.Skip = uint8(skip)
	for len(held) > 0 && err == nil {
		var cursor protocol.Cursor
		cursor, held, err = splitCursor(held)
		w.Held = append(w.Held, cursor)
	}
	return err
}

// splitValue decodes the first value of a list.
func splitValue(list []byte, value any) (rest []byte, err error) {
	if _, _, rest, err = rlp.Split(list); err != nil {
		return nil, err
	}
	return rest, rlp.DecodeBytes(list[:len(list)-len(rest)], value)
}

// splitCursor reads the first cursor of a list.
func splitCursor(list []byte) (cursor protocol.Cursor, rest []byte, err error) {
	fields, rest, listErr := rlp.SplitList(list)
	block, fields, blockErr := rlp.SplitUint64(fields)
	count, fields, countErr := rlp.SplitUint64(fields)
	unreadable := listErr != nil || blockErr != nil || countErr != nil
	if unreadable || count > math.MaxUint32 || len(fields) > 0 {
		return cursor, nil, wire.ErrMalformed
	}
	return protocol.Cursor{Block: promise.BlockNumber(block), Next: promise.Position(count)}, rest, nil
}
