package record

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/wire"
	"github.com/keelhaul/keelhaul/internal/record/ledger"
	"github.com/keelhaul/keelhaul/internal/record/transit"
	"github.com/keelhaul/keelhaul/promise"
)

// inheritanceVersion is the first byte of an inheritance file.
const inheritanceVersion = 1

// An Inheritance is what a successor takes over from the record and the chains of its predecessors. Its genesis has the
// file's hash. internal/recovery/README.md gives the rules. The order of all fields is a file format.
type Inheritance struct {
	// Ledger has no reserves, and Accounts has its balances, in order.
	Ledger   ledger.Ledger
	Accounts []ledger.Account
	// Slashed identifies the conflicts that have counted, and Reporters has the reporter of each pending slash.
	Slashed   []common.Hash
	Reporters []common.Address
	// OperatorTxs has the operator transactions that took effect, so that a command which is repeated acts once.
	OperatorTxs []OperatorTx
	// Open has the promises that block 1 judges: those without a verdict, and those that were honored
	// in a chain's block that is lost.
	Open []promise.Promise
	// OpenIssuer is the predecessor that made them, counted from 1. It is the last, unless that one made no block.
	OpenIssuer uint
	// Verdicts has the verdicts of the paid and the tracked promises whose receipts could still be claimed.
	Verdicts []Verdict
	// Estates follows the order of genesis.Succession.Predecessors.
	Estates []Estate
	// Transit agrees with the inherited chains. It is nil only if a release before 6 has made the file.
	Transit *transit.Transit `rlp:"optional,nil"`
	// Unannounced has the deposits that OperatorTxs lacks, and that have taken effect all the same. No rule reads it.
	Unannounced []transit.Unannounced `rlp:"optional"`
	// Presumed has the promises that count as paid by an Estate's Unexplained.
	Presumed []PresumedPayment `rlp:"optional"`
}

// A PresumedPayment is the part of a claimed promise's penalty that counts as paid by a predecessor's lost block.
type PresumedPayment struct {
	Issuer      uint // counted from 1
	PromiseHash common.Hash
	Beneficiary common.Address
	Amount      uint256.Int
}

// An Estate is the evidence by which one predecessor's receipts are judged.
type Estate struct {
	// Height is the predecessor's last block whose payments are known. A receipt whose claim window had closed by then stays expired.
	Height uint64
	// Fund is the most that claims of these receipts may cost, apart from those that a Trusted key has signed.
	Fund uint256.Int
	// Statements has the promises of each settlement block within the look-back, and Honored says which were honored.
	// Both are in order. They leave out the numbers from FirstSequence, the predecessor's first, to before OldestSequence.
	Statements                    []HashRun
	Honored                       []HonoredSpan
	FirstSequence, OldestSequence promise.Sequence
	// DoubtfulUntil is 0 unless a recovery before release 6 lacked a block of the look-back. A recorded promise with a deadline up to this
	// one may then have been paid in that block, and OldestSequence lies beyond every recorded promise.
	DoubtfulUntil uint64
	// Chains follows the order of the genesis. It is empty if no receipt can be claimed any more.
	Chains []ChainEvidence
	// Trusted has the keys that were in use at the end. It is empty before release 5.
	Trusted []common.Address `rlp:"optional"`
	// Unstated has the sequence numbers without a statement, as far as Verdicts has all that were paid of them.
	Unstated []Span `rlp:"optional"`
	// IntactAt is a settlement block after which all undone blocks of the chains became final. Unexplained has what accounts
	// were awarded since then by blocks that have not survived, in order. Only a recovery by release 5 has set it.
	IntactAt    uint64           `rlp:"optional"`
	Unexplained []ledger.Account `rlp:"optional"`
	// Skipped has the promises that an override had lost, and that could still be claimed at the end.
	Skipped []SkippedSpan `rlp:"optional"`
	// Tree is that of the predecessor's surviving record, for late claims. It is nil unless release 7 has made the recovery.
	Tree *Tree `rlp:"optional,nil"`
}

// A SkippedSpan stands for the promises with those numbers, and with a deadline from FirstDeadline on.
type SkippedSpan struct {
	Numbers       Span
	FirstDeadline uint64
}

// An HonoredSpan is a range of recorded promises that one settlement block judged as honored.
type HonoredSpan struct {
	Span     Span
	JudgedAt uint64
}

// ChainEvidence says what a predecessor's chain had at each position.
type ChainEvidence struct {
	// Head is the predecessor's last block. Later blocks are a successor's.
	Head promise.BlockNumber
	// Known lists the ranges of blocks whose content survived, and Blocks has those that are not empty. Both are in order.
	Known  []BlockRange
	Blocks []HashRun
	// LastUndone, unless it is 0, ends the blocks after Head that were final in the surviving record. Only a recovery by
	// release 5 has set it.
	LastUndone promise.BlockNumber `rlp:"optional"`
	// LastCarried, unless it is 0, ends the blocks after Head for which an EVM chain had legs. Only its engine can seal those,
	// so the successor does, and its record says what they keep.
	LastCarried promise.BlockNumber `rlp:"optional"`
	// Waits says, in the order of the blocks, how long the surviving record went without them. It is empty before release 5.
	Waits []Wait `rlp:"optional"`
	// FirstUnproven is the first block that is not known to be the one that was final. It is 0 before release 6.
	FirstUnproven promise.BlockNumber `rlp:"optional"`
}

// A Wait says that neither a chain's Block nor a later one was final in the settlement block Until.
type Wait struct {
	Block promise.BlockNumber
	Until uint64
}

// WasLate reports whether the surviving record proves that a block was not final by a deadline.
func (c *ChainEvidence) WasLate(block promise.BlockNumber, deadline uint64) bool {
	wait := lastAtOrBefore(c.Waits, uint64(block), func(w Wait) uint64 { return uint64(w.Block) })
	return wait != nil && deadline <= wait.Until
}

// Has reports whether a sequence number lies in the span.
func (s Span) Has(sequence promise.Sequence) bool { return uint64(sequence-s.First) < s.Count }

// A BlockRange is a range of a chain's blocks, with both its ends.
type BlockRange struct{ First, Last promise.BlockNumber }

// shortHashBytes is how much of each hash an inheritance keeps. Whole hashes would take over a gigabyte at full load.
const shortHashBytes = 8

// A HashRun is a numbered list of hashes, of each of which it keeps the start: the positions of the chain's block
// Number, or the promises from the sequence number Number on.
type HashRun struct {
	Number uint64
	starts []byte // The file has these after the RLP, so that decoding need not copy them.
}

// NewHashRun returns the run of some hashes.
func NewHashRun(number uint64, hashes []common.Hash) HashRun {
	starts := make([]byte, 0, len(hashes)*shortHashBytes)
	for i := range hashes {
		starts = append(starts, hashes[i][:shortHashBytes]...)
	}
	return HashRun{number, starts}
}

// Has reports whether the run has a hash at an index.
func (r *HashRun) Has(index uint64, hash common.Hash) bool {
	return index < uint64(len(r.starts)/shortHashBytes) &&
		bytes.HasPrefix(r.starts[index*shortHashBytes:], hash[:shortHashBytes])
}

// lastAtOrBefore returns the last item of a sorted list whose key is at most n, or nil.
func lastAtOrBefore[T any](list []T, n uint64, key func(T) uint64) *T {
	i, found := slices.BinarySearchFunc(list, n, func(item T, n uint64) int { return cmp.Compare(key(item), n) })
	if found {
		return &list[i]
	}
	if i == 0 {
		return nil
	}
	return &list[i-1]
}

func numberOfRun(r HashRun) uint64 { return r.Number }

// HonoredAt returns the predecessor's block that judged a recorded promise as honored, or 0.
func (e *Estate) HonoredAt(sequence promise.Sequence, hash common.Hash) uint64 {
	run := lastAtOrBefore(e.Statements, uint64(sequence), numberOfRun)
	span := lastAtOrBefore(e.Honored, uint64(sequence), func(s HonoredSpan) uint64 { return uint64(s.Span.First) })
	isRecorded := run != nil && run.Has(uint64(sequence)-run.Number, hash)
	if !isRecorded || span == nil || !span.Span.Has(sequence) {
		return 0
	}
	return span.JudgedAt
}

// Add appends a block, whose number is above that of all earlier ones.
func (c *ChainEvidence) Add(block HashRun) {
	number := promise.BlockNumber(block.Number)
	if last := len(c.Known) - 1; last >= 0 && c.Known[last].Last+1 == number {
		c.Known[last].Last = number
	} else {
		c.Known = append(c.Known, BlockRange{number, number})
	}
	if len(block.starts) > 0 {
		c.Blocks = append(c.Blocks, block)
	}
}

// Keeps reports whether a leg is at its position. If isKnown is false, nothing of the leg's block has survived.
func (c *ChainEvidence) Keeps(leg *promise.Leg) (isKept, isKnown bool) {
	if leg.BlockNumber == 0 || leg.BlockNumber > c.Head || leg.TxHash == (common.Hash{}) {
		return false, true
	}
	number := uint64(leg.BlockNumber)
	known := lastAtOrBefore(c.Known, number, func(r BlockRange) uint64 { return uint64(r.First) })
	if known == nil || leg.BlockNumber > known.Last {
		return false, false
	}
	block := lastAtOrBefore(c.Blocks, number, numberOfRun)
	return block != nil && block.Number == number && block.Has(uint64(leg.Position), leg.TxHash), true
}

// runs returns every HashRun, in the order of the file.
func (in *Inheritance) runs() (runs []*HashRun) {
	add := func(list []HashRun) {
		for i := range list {
			runs = append(runs, &list[i])
		}
	}
	for _, estate := range in.Estates {
		add(estate.Statements)
		for _, chain := range estate.Chains {
			add(chain.Blocks)
		}
	}
	return runs
}

// Encode returns the inheritance file: the version, the RLP, and then the bytes of each HashRun.
func (in *Inheritance) Encode() []byte {
	file := wire.AppendBytes([]byte{inheritanceVersion}, Encode(in))
	for _, run := range in.runs() {
		file = wire.AppendBytes(file, run.starts)
	}
	return file
}

// DecodeInheritance reads what Encode wrote. The result keeps pointing into file.
func DecodeInheritance(file []byte) (*Inheritance, error) {
	if len(file) == 0 || file[0] != inheritanceVersion {
		return nil, fmt.Errorf("%w: not an inheritance of version %d", ErrForeign, inheritanceVersion)
	}
	in, reader := new(Inheritance), wire.Reader{Rest: file[1:]}
	if err := rlp.DecodeBytes(reader.Bytes(), in); err != nil {
		return nil, fmt.Errorf("%w: inheritance: %w", ErrDamaged, err)
	}
	for _, run := range in.runs() {
		run.starts = reader.Bytes()
	}
	if reader.Err != nil || reader.More() {
		return nil, fmt.Errorf("%w: the inheritance is malformed", ErrDamaged)
	}
	return in, nil
}
