package protocol

import (
	"math"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/core/wire"
	"github.com/keelhaul/keelhaul/internal/platform/batchcrypto/keccak"
	"github.com/keelhaul/keelhaul/promise"
)

// A RequestKind says what a Request asks for. Queries go through the log as requests for promises do, so that a deposed
// leader cannot answer them.
type RequestKind uint8

// These are the kinds of request, each with the fields of Request that it uses.
const (
	KindPromise RequestKind = iota // asks for a promise, with every field but Chain and Sender
	KindReceipt                    // asks for the receipt of an earlier request, with ID and AnySalt
	KindNonce                      // asks for the next nonce after all open promises, with Chain and Sender
	KindBalance                    // asks for the balance after all open promises, with Chain and Sender
	KindQuote                      // asks for a Quote, with Drafts and Penalty
)

// A Request is what a gateway submits. Its bytes go into the log as they are.
type Request struct {
	Kind           RequestKind
	Txs            []ethtx.Tx // checked and recovered
	Salt           common.Hash
	MaxBlocksAhead uint64 // 1 to genesis.MaxBlocksAhead, or 0; see ChooseBlocksAhead
	MinPenalty     uint256.Int
	ID             common.Hash // derived by ReadRequests for KindPromise
	Chain          uint8
	Sender         common.Address

	// LastBlock is the last acceptable block on the first transaction's chain, or 0 for no limit.
	LastBlock promise.BlockNumber
	// AnySalt is for a request whose ID is that of one transaction with the zero salt. The request then counts the
	// newest promise for that transaction alone as its own earlier promise, whatever salt that promise has.
	AnySalt bool
	Origin  Origin

	// ClosedUntilMs, unless it is 0, is the OpenSlot.ClosedUntilMs of the request's arrival at its gateway.
	// MaxBlocksAhead counts from the blocks that were open then.
	ClosedUntilMs uint64
	// NamesBlocksAhead means that the client has chosen MaxBlocksAhead. It stays in the gateway.
	NamesBlocksAhead bool
	// AwaitsDelivery means that the client wants its receipt only once the chains have the legs. It stays in the gateway.
	AwaitsDelivery bool
	// TakesAnyPenalty means that the request names a MinPenalty of zero.
	TakesAnyPenalty bool

	// Blocks has the acceptable blocks of some of the legs' chains.
	Blocks []BlockRange
	// ExpiresAtMs is the Unix time after which no copy of the request is admitted, or 0 for no limit.
	ExpiresAtMs uint64
	// GatewayLeadMs is by how much the gateway's clock was ahead of the leader's. It comes only with ExpiresAtMs.
	GatewayLeadMs uint64
	// TakesLess means that the request accepts a lower penalty than its fees buy, if no more is on sale.
	TakesLess bool
	// Renews is for a request with AnySalt. If its promise has broken, it asks for a new one, with the hash of the
	// broken promise as the salt.
	Renews bool

	// Penalty is the most cover that the request wants, or 0 for what its fees buy. The reader gives a request that has no
	// MinPenalty this one.
	Penalty uint256.Int
	// Beneficiary is who is to be paid, or zero for the first leg's sender.
	Beneficiary common.Address
	// Objection, unless it is None, says that the sender of ObjectingLeg has not consented to this request.
	// ReadRequests derives both.
	Objection    refusal.Reason
	ObjectingLeg uint8
	// Drafts stand for the transactions that are to be priced. Nobody has signed them.
	Drafts []ethtx.Tx

	// Demand says whether the legs must succeed. It stays in the gateway, which then sends a Trial.
	Demand Demand
	Trial  *Trial

	// MayWait lets the request wait in the book, for anything but a gap in its nonces. MayWaitForGap adds that.
	MayWait, MayWaitForGap bool
	// Client stands for the address or API key whose share of the book's waiting room the request uses. Connection tells
	// the gateway's WebSockets and HTTP requests apart. Both are sent only with MayWait.
	Client     uint32
	Connection uint64
	// ArrivedMs, unless it is 0, is the time on the leader's clock at which the request reached its gateway, plus any time that it
	// was held there for a chain's restart. The longest wait counts from then.
	ArrivedMs uint64
}

// A BlockRange names the acceptable blocks of one chain. Both ends are inclusive, and 0 means no limit.
type BlockRange struct {
	ChainID  uint64
	Min, Max promise.BlockNumber
}

// BlocksOn returns the request's range for a chain, or one without limits.
func (r *Request) BlocksOn(chainID uint64) BlockRange {
	for _, blocks := range r.Blocks {
		if blocks.ChainID == chainID {
			return blocks
		}
	}
	return BlockRange{}
}

// DeriveID returns the ID of a request for a promise whose transactions have been recovered.
func (r *Request) DeriveID() common.Hash {
	hashes := make([]common.Hash, len(r.Txs))
	for i := range r.Txs {
		hashes[i] = r.Txs[i].Hash
	}
	return promise.RequestID(hashes, r.Salt)
}

// AwaitedChains returns the request's part of Submit.AwaitedChains.
func (r *Request) AwaitedChains() (chains ChainFilter) {
	for i := 0; i < len(r.Txs) && r.AwaitsDelivery; i++ {
		chains |= ChainFilterOf(r.Txs[i].ChainID)
	}
	return chains
}

// NamesFirstBlock reports whether the request has a lowest acceptable block on any chain.
func (r *Request) NamesFirstBlock() bool {
	return slices.ContainsFunc(r.Blocks, func(blocks BlockRange) bool { return blocks.Min > 0 })
}

// These are the bits of a request's flags. Logs keep requests, so the meaning of a bit never changes.
const (
	flagAnySalt = 1 << iota
	flagTakesLess
	flagRenews
	flagMayWait // Client and Connection follow
	flagMayWaitForGap
	flagLimits  // ExpiresAtMs and Blocks follow
	flagCover   // Penalty and Beneficiary follow
	flagArrival // ClosedUntilMs follows
	flagTakesAnyPenalty
	flagLead      // GatewayLeadMs follows
	flagTrial     // Trial follows
	flagArrivedAt // ArrivedMs follows
	allFlags      = 1<<iota - 1
)

func flagIf(isSet bool, flag uint64) uint64 {
	if isSet {
		return flag
	}
	return 0
}

// appendOptions appends the flags of a request for a promise, and the fields that they announce.
func appendOptions(b []byte, r *Request) []byte {
	hasLimits := r.ExpiresAtMs != 0 || len(r.Blocks) > 0
	b = wire.AppendUint(b, flagIf(r.AnySalt, flagAnySalt)|flagIf(r.TakesLess, flagTakesLess)|flagIf(r.Renews, flagRenews)|
		flagIf(r.MayWait, flagMayWait)|flagIf(r.MayWaitForGap, flagMayWaitForGap)|flagIf(hasLimits, flagLimits)|
		flagIf(r.NamesCover(), flagCover)|flagIf(r.ClosedUntilMs != 0, flagArrival)|flagIf(r.TakesAnyPenalty, flagTakesAnyPenalty)|
		flagIf(r.GatewayLeadMs != 0, flagLead)|flagIf(r.Trial != nil, flagTrial)|flagIf(r.ArrivedMs != 0, flagArrivedAt))
	if r.MayWait {
		b = wire.AppendUint(wire.AppendUint(b, uint64(r.Client)), r.Connection)
	}
	if hasLimits {
		b = wire.AppendUint(wire.AppendUint(b, r.ExpiresAtMs), uint64(len(r.Blocks)))
		for _, blocks := range r.Blocks {
			b = wire.AppendUint(wire.AppendUint(wire.AppendUint(b, blocks.ChainID), uint64(blocks.Min)), uint64(blocks.Max))
		}
	}
	if r.NamesCover() {
		b = append(wire.AppendAmount(b, &r.Penalty), r.Beneficiary[:]...)
	}
	if r.ClosedUntilMs != 0 {
		b = wire.AppendUint(b, r.ClosedUntilMs)
	}
	if r.GatewayLeadMs != 0 {
		b = wire.AppendUint(b, r.GatewayLeadMs)
	}
	if r.Trial != nil {
		b = appendTrial(b, r.Trial)
	}
	if r.ArrivedMs != 0 {
		b = wire.AppendUint(b, r.ArrivedMs)
	}
	return b
}

// readOptions reads what appendOptions wrote.
func readOptions(in *wire.Reader, r *Request) {
	flags := in.UpTo(allFlags)
	r.AnySalt = flags&flagAnySalt != 0
	r.TakesLess = flags&flagTakesLess != 0
	r.Renews = flags&flagRenews != 0
	r.MayWait = flags&flagMayWait != 0
	r.MayWaitForGap = flags&flagMayWaitForGap != 0
	if r.MayWait {
		r.Client, r.Connection = uint32(in.UpTo(math.MaxUint32)), in.Uint()
	}
	if flags&flagLimits != 0 {
		r.ExpiresAtMs = in.Uint()
		for range in.UpTo(promise.MaxLegs) {
			r.Blocks = append(r.Blocks, BlockRange{in.Uint(), promise.BlockNumber(in.Uint()), promise.BlockNumber(in.Uint())})
		}
	}
	if flags&flagCover != 0 {
		r.Penalty, r.Beneficiary = in.Amount(), in.Address()
		if !r.NamesCover() { // A request has only one encoding.
			in.Fail()
		}
	}
	r.TakesAnyPenalty = flags&flagTakesAnyPenalty != 0
	if flags&flagArrival != 0 {
		if r.ClosedUntilMs = in.UpTo(math.MaxInt64); r.ClosedUntilMs == 0 {
			in.Fail()
		}
	}
	if flags&flagLead != 0 {
		if r.GatewayLeadMs = in.Uint(); r.GatewayLeadMs == 0 { // NeedsRelease6 would miss such a request.
			in.Fail()
		}
	}
	if flags&flagTrial != 0 {
		r.Trial = readTrial(in)
	}
	if flags&flagArrivedAt != 0 {
		if r.ArrivedMs = in.Uint(); r.ArrivedMs == 0 { // NeedsRelease7 would miss such a request.
			in.Fail()
		}
	}
}

// NeedsRelease6 reports whether a replica of release 5 cannot read the request.
func (r *Request) NeedsRelease6() bool { return r.GatewayLeadMs != 0 || r.Trial != nil }

// NeedsRelease7 reports whether a replica of release 6 cannot read the request.
func (r *Request) NeedsRelease7() bool { return r.ArrivedMs != 0 || r.Trial != nil && r.MayWait }

const (
	// GapWaitMs is how long a request waits for the nonces before its own to reach the book.
	GapWaitMs = 3000
	// MaxSlotsAwaited is for how many slots of Genesis.SlotMs a request may wait for its first acceptable block, on any
	// chain. Gateways and clients have one timeout for all chains.
	MaxSlotsAwaited = 4
)

// MaxWaitMs returns a request's longest wait in the book. It lets MaxSlotsAwaited slots pass, or a new promise become final.
func MaxWaitMs(g *genesis.Genesis) uint64 {
	return uint64(max(MaxSlotsAwaited*g.SlotMs+500, 2*g.SlotMs+4*g.SettlementBlockMs, GapWaitMs))
}

// An Origin is a request's place among all that one gateway process has forwarded.
type Origin struct {
	// Run is chosen at random when the gateway starts.
	Run uint64
	// Number rises with each request. A request that is sent again keeps its number.
	Number uint64
}

func readFlag(in *wire.Reader) bool { return in.UpTo(1) == 1 }

// AppendRequest appends the encoding of r. With each transaction's raw bytes it stores the hash and the sender, which
// are expensive to compute. The reader parses the other fields again.
func AppendRequest(b []byte, r *Request) []byte {
	b = append(b, byte(r.Kind))
	switch r.Kind {
	case KindReceipt:
		return wire.AppendUint(append(b, r.ID[:]...), flagIf(r.AnySalt, flagAnySalt))
	case KindNonce, KindBalance:
		return append(wire.AppendUint(b, uint64(r.Chain)), r.Sender[:]...)
	case KindQuote:
		return appendQuoteRequest(b, r)
	}
	b = wire.AppendUint(wire.AppendUint(b, r.Origin.Run), r.Origin.Number)
	b = appendOptions(wire.AppendUint(b, uint64(r.LastBlock)), r)
	b = wire.AppendAmount(b, new(uint256.Int).SetBytes32(r.Salt[:]))
	b = wire.AppendUint(wire.AppendUint(wire.AppendAmount(b, &r.MinPenalty), r.MaxBlocksAhead), uint64(len(r.Txs)))
	for i := range r.Txs {
		tx := &r.Txs[i]
		b = wire.AppendBytes(append(append(b, tx.Hash[:]...), tx.From[:]...), tx.Raw)
	}
	return b
}

// ReadRequests reads what AppendRequest wrote into buffer, until buffer is full or the input ends or fails. It returns
// the requests that were complete. It reuses their Txs slices, whose transactions then point into the input.
func ReadRequests(in *wire.Reader, buffer []Request) (requests []Request) {
	for len(requests) < len(buffer) && in.More() {
		ReadRequest(in, &buffer[len(requests)])
		if in.Err == nil {
			requests = buffer[:len(requests)+1]
		}
	}
	// The constant capacity keeps ids on the stack, unless there are more requests than that.
	ids := slices.Grow(make([]common.Hash, 0, 32), len(requests))[:len(requests)]
	// This computes promise.RequestID for eight requests at a time. TestARequestIsReadBackOnlyWhole checks that the two
	// agree.
	keccak.SumAll(ids, func(i int, b []byte) []byte {
		for j := range requests[i].Txs {
			b = append(b, requests[i].Txs[j].Hash[:]...)
		}
		return append(b, requests[i].Salt[:]...)
	})
	for i := range requests {
		if requests[i].Kind == KindPromise {
			requests[i].ID = ids[i]
		}
	}
	checkConsent(requests)
	return requests
}

// ReadRequest reads one request. Unlike ReadRequests, it does not derive the ID of a request for a promise.
func ReadRequest(in *wire.Reader, r *Request) {
	*r = Request{Kind: RequestKind(in.UpTo(uint64(KindQuote))), Txs: r.Txs[:0]}
	switch r.Kind {
	case KindReceipt:
		r.ID = in.Hash()
		r.AnySalt = readFlag(in)
		return
	case KindNonce, KindBalance:
		r.Chain = uint8(in.UpTo(genesis.MaxChains - 1))
		r.Sender = in.Address()
		return
	case KindQuote:
		r.Penalty, r.Drafts = readQuoteRequest(in)
		return
	}
	r.Origin = Origin{Run: in.Uint(), Number: in.Uint()}
	r.LastBlock = promise.BlockNumber(in.Uint())
	readOptions(in, r)
	salt := in.Amount()
	r.Salt = salt.Bytes32()
	if r.MinPenalty = in.Amount(); r.MinPenalty.IsZero() && !r.TakesAnyPenalty {
		r.MinPenalty = r.Penalty
	}
	r.MaxBlocksAhead = in.UpTo(genesis.MaxBlocksAhead)
	for i := range in.UpTo(promise.MaxLegs) {
		r.Txs = slices.Grow(r.Txs, 1)[:i+1]
		tx := &r.Txs[i]
		hash := in.Hash()
		from := in.Address()
		if tx.Parse(in.Bytes()) != nil {
			in.Fail()
		}
		tx.Hash, tx.From = hash, from
	}
	if len(r.Txs) == 0 {
		in.Fail()
	}
}

// MaxFrameRequests is the most requests that one frame carries, also after the leader has joined frames. A frame's
// promises are signed as one batch, so this limit keeps a Merkle proof within eight hashes.
const MaxFrameRequests = 256

// CountRequests returns how many requests a frame holds, without parsing their transactions. It stops at a request
// that is cut short or has no transaction.
func CountRequests(frame []byte) (count int) {
	in := wire.Reader{Rest: frame}
	for in.More() {
		skipRequest(&in)
		if in.Err == nil {
			count++
		}
	}
	return count
}

// skipRequest passes over the bytes that ReadRequest would read.
func skipRequest(in *wire.Reader) {
	switch RequestKind(in.UpTo(uint64(KindQuote))) {
	case KindReceipt:
		in.Take(common.HashLength)
		readFlag(in)
	case KindNonce, KindBalance:
		in.Uint() // the chain
		in.Take(common.AddressLength)
	case KindQuote:
		readQuoteRequest(in)
	case KindPromise:
		in.Uint() // the origin's run
		in.Uint() // the origin's number
		in.Uint() // LastBlock
		var options Request
		readOptions(in, &options)
		in.Amount() // the salt
		in.Amount() // the minimum penalty
		in.Uint()   // MaxBlocksAhead
		legs := in.UpTo(promise.MaxLegs)
		if legs == 0 {
			in.Fail()
		}
		for range legs {
			in.Take(common.HashLength + common.AddressLength)
			in.Bytes()
		}
	}
}
