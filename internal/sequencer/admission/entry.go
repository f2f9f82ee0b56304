package admission

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/rlp"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/wire"
	"github.com/keelhaul/keelhaul/promise"
)

// An Entry is one entry of the sequencers' log: requests, and all the outside facts that the leader knew when it
// ordered them. Nothing else affects a decision.
type Entry struct {
	// Rules is the version under which the entry is written. Zero is encoded as LatestRules.
	Rules Rules `rlp:"-"`
	// ElapsedMs is the time since the leader's last entry, on its monotonic clock.
	ElapsedMs uint64
	// Stale means that the leader's settlement status is too old to set deadlines by, or shows that statements are not
	// being recorded, so no request is admitted.
	Stale bool
	// AccountsFull means that the account tables have reached the leader's limit, so no request may add an account.
	AccountsFull bool
	// Windows has the block windows that have changed. A chain's window holds until an entry replaces it. An entry that
	// places others anew has the window of every chain, and so has every entry with requests before Rules7.
	Windows BlockWindows

	// Decided is the index up to which earlier entries are decided as they stand in the log.
	Decided uint64
	// PlacesAnew means that the entries after Decided are late entries, and get this entry's block windows.
	PlacesAnew bool

	Settlement    *SettlementStatus `rlp:"nil"`
	Override      *Override         `rlp:"nil"`
	AccountsChunk *AccountsChunk    `rlp:"nil"`
	Pauses        []Pause

	// TimeMs is the Unix time on the leader's clock at which it chose the windows.
	TimeMs uint64 `rlp:"optional"`
	// ReviewsWaiting has the book look whether the waits of its waiting requests are over.
	ReviewsWaiting bool `rlp:"optional"`
	// Registry is the record's list of chains, if it has changed. It is at least as new as Settlement.
	Registry *genesis.Registry `rlp:"optional,nil"`
	// DropsFrames, with PlacesAnew, means that the entries after Decided lose their frames, because one is false.
	DropsFrames bool `rlp:"optional"`
	// Restarting has the indexes of the chains that should soon be back. Requests that wait go on waiting for them.
	Restarting []uint8 `rlp:"optional"`
	// AdmitsCalls, with AccountsFull, means that the tables still have room for the addresses that contracts pay.
	AdmitsCalls bool `rlp:"optional"`
	// AccountPrice, with AccountsFull, is the gas price that still adds an account, in base fees. If it is 0, none does.
	AccountPrice uint32 `rlp:"optional"`
	// ClockLeads names the chains whose clocks are ahead of TimeMs by more than protocol.ClockToleranceMs.
	ClockLeads []ClockLead `rlp:"optional"`

	// Frames are runs of protocol.AppendRequest. The promises of each frame form one batch.
	Frames [][]byte `rlp:"-"`
	// Parsing is optional. It comes from Book.ParseAhead, and saves the book the parsing of Frames.
	Parsing *Parsing `rlp:"-"`
}

// A ClockLead says that a chain's clock is ahead of the leader's by at least Ms.
type ClockLead struct {
	Chain uint8
	Ms    uint64
}

// LimitAccounts sets the fields for account tables with that many accounts. Nobody knows whom a contract will pay,
// so calls have a margin beyond the limit. It outlasts the new accounts that are promised, and not final yet.
//
// Twice that margin is for sale, at a price that doubles 15 times on the way. So whoever has filled the tables at the base
// fee cannot afford to shut everybody else out.
func (e *Entry) LimitAccounts(count, limit int64) {
	const leastMargin, firstPrice, pricesPerMargin = 200_000, 100, 8
	e.AccountsFull = count >= limit
	excess, margin := count-limit, max(limit/8, leastMargin)
	if e.AccountsFull && e.Rules >= Rules10 && excess < 2*margin {
		e.AdmitsCalls = excess < margin
		e.AccountPrice = firstPrice << (excess * pricesPerMargin / margin)
	}
}

// DecidesRequests reports whether the entry may give promises or refusals, to its own requests or to waiting ones.
func (e *Entry) DecidesRequests() bool { return len(e.Frames) > 0 || e.ReviewsWaiting }

// An Override is an operator's decision to resume service although promises may have been lost. It skips every sequence
// number and block that the lost promises could have used.
type Override struct {
	NextSequence promise.Sequence
	Closed       []promise.BlockNumber // by chain, the last block to leave alone
}

// A Pause is an operator's request to stop giving promises on a chain, or to resume.
type Pause struct {
	Chain  uint8 `pb:"1"`
	Paused bool  `pb:"2"`
}

// An AccountsChunk is a part of a chain's own accounts. The legs of lost promises may have been included, so the book
// replaces its accounts with the chain's, once no leg is open on that chain.
type AccountsChunk struct {
	Chain       uint8
	First, Last bool
	Accounts    []byte // from accounts.Table.Chunk

	// These fields are those of protocol.WantAccounts and protocol.Accounts. Rules5 has none of them.
	Block   promise.BlockNumber `rlp:"optional"`
	Row     uint32              `rlp:"optional"`
	NextRow uint32              `rlp:"optional"`
	Total   uint64              `rlp:"optional"`
}

// Encode returns the entry's bytes for the log.
func (e *Entry) Encode() []byte { return e.Append(nil) }

// Append appends what Encode returns.
func (e *Entry) Append(b []byte) []byte {
	header, err := rlp.EncodeToBytes(e)
	if err != nil {
		panic(err) // Only a field of a type that RLP cannot encode causes this error.
	}
	// The 16 and the 4 leave space for the version and the length prefixes. The size is only a hint.
	size := len(header) + 16
	for _, frame := range e.Frames {
		size += len(frame) + 4
	}
	b = wire.AppendBytes(append(slices.Grow(b, size), byte(cmp.Or(e.Rules, LatestRules))), header)
	for _, frame := range e.Frames {
		b = AppendFrame(b, frame)
	}
	return b
}

// AppendFrame adds a frame, which is the concatenation of pieces, to an encoded entry.
func AppendFrame(entry []byte, pieces ...[]byte) []byte {
	length := 0
	for _, piece := range pieces {
		length += len(piece)
	}
	entry = wire.AppendUint(entry, uint64(length))
	for _, piece := range pieces {
		entry = append(entry, piece...)
	}
	return entry
}

// DecodeEntry reads what Encode wrote. The frames point into data.
func DecodeEntry(data []byte) (*Entry, error) {
	in := wire.Reader{Rest: data}
	rules, err := knownRules(in.Uint())
	if err != nil {
		return nil, fmt.Errorf("read an entry of the log: %w", err)
	}
	e := &Entry{Rules: rules}
	if err := rlp.DecodeBytes(in.Bytes(), e); err != nil {
		return nil, err
	}
	for in.More() {
		e.Frames = append(e.Frames, in.Bytes())
	}
	return e, in.Err
}
