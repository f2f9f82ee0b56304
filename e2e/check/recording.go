package main

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"math/big"
	"os"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/signer/core/apitypes"
)

// A number is an integer that JSON-RPC writes in hexadecimal.
type number = hexutil.Uint64

// A Recording is all that the checker's clients sent and received, and all that the nodes showed of the outcome. The
// names of its fields, and of the fields of the types below, are the JSON names in its file and in the nodes' answers.
type Recording struct {
	Network    Network
	Start, End time.Time // bound the time in which the clients sent new requests
	Requests   []Request
	Calls      []Call

	Settlement map[string][]SettlementBlock // is keyed by the settlement member's URL
	Verdicts   map[string][]BlockVerdicts   // is keyed by the oracle's URL
	Collateral []Collateral
	Blocks     []Block
	Accounts   []Account // were read after the last verdict
	Payments   []Payment // were read after the last verdict
	Unfinished []string  // describes the evidence that could not be collected

	// Only an extended run has the remaining fields.
	Payouts      []Payout
	PayoutCalls  []Call // have an index into Payouts as their Request
	Spends       []Spend
	Ledger       []LedgerAccount
	Supplies     []Supply
	Statements   []Statement // were read after the last verdict
	Stream       Stream
	Replacements []Replacement
}

// Network is the answer of keelhaul_network. In a recording, Signers and Chains have all that were listed at any time.
type Network struct {
	Domain                         apitypes.TypedDataDomain
	Signers                        []common.Address
	PenaltyMultiple, MaxPenalty    *hexutil.Big
	Chains, RemovedChains          []Chain
	RetiredSigners                 []RetiredSigner
	GenesisTimeMs                  number
	GraceBlocks, SettlementBlockMs number
}

// A RetiredSigner is a key that binds only for deadlines up to LastDeadline.
type RetiredSigner struct {
	Address      common.Address
	LastDeadline number
}

// A Chain is one of the rollups.
type Chain struct {
	Name, Engine               string
	ChainID, GasLimit, BaseFee number
	OffsetMs, SlotMs           number
}

func (c Chain) isEVM() bool { return c.Engine == "evm" }

// A Request is the parameter of keelhaul_promise.
type Request struct {
	Txs            []hexutil.Bytes `json:"txs"`
	MaxBlocksAhead number          `json:"maxBlocksAhead,omitzero"`
	Salt           common.Hash     `json:"salt"`
	Penalty        number          `json:"penalty,omitzero"`
	Beneficiary    common.Address  `json:"beneficiary,omitzero"`
	WaitFor        string          `json:"waitFor,omitzero"`
	Blocks         []BlockRange    `json:"blocks,omitzero"`
}

// The methods that a Call can have.
const (
	methodPromise = "keelhaul_promise"
	methodReceipt = "keelhaul_getReceipt"
	methodVerdict = "keelhaul_getVerdict"
	methodLookup  = "keelhaul_getTransactionStatus"
	methodOpen    = "keelhaul_getOpenPromises" // asks about the request's sender
	methodNonce   = "eth_getTransactionCount"  // asks for the pending nonce of the account of the request's first leg
)

// A Call is one JSON-RPC call about a request. A call with neither a Result nor a Refusal got no answer.
type Call struct {
	Request        int // is an index into Recording.Requests
	Method, URL    string
	Sent, Answered time.Time
	Result         json.RawMessage `json:",omitempty"`
	Refusal        *Refusal        `json:",omitempty"`
	// BundleHash is set if a request went out as eth_sendBundle. Result then holds only the answer's receipt.
	BundleHash *common.Hash `json:",omitempty"`
}

// outcomeReceipt is the outcome of a call that has a result other than null.
const outcomeReceipt = "receipt"

// outcome names the answer to a call that asks for a receipt: a refusal's reason, "silence", "null" or outcomeReceipt.
func (c *Call) outcome() string {
	switch {
	case c.Refusal != nil:
		return c.Refusal.Data.Reason
	case c.Result == nil:
		return "silence"
	case isNull(c.Result):
		return "null"
	}
	return outcomeReceipt
}

func byAnswerTime(a, b Call) int { return a.Answered.Compare(b.Answered) }

func (c *Call) asksForReceipt() bool { return c.Method == methodPromise || c.Method == methodReceipt }

// isDecided reports whether the call got a result, or a refusal that is not temporary.
func (c *Call) isDecided() bool {
	hasLastingRefusal := c.Refusal != nil && !c.Refusal.isTemporary()
	return c.Result != nil || hasLastingRefusal
}

// A Receipt is a promise with its batch, its Merkle proof and the batch's signature.
type Receipt struct {
	Promise struct {
		Sequence, Deadline number
		RequestID          common.Hash
		Beneficiary        common.Address
		Penalty            *hexutil.Big
		Legs               []Leg
	}
	Batch struct {
		Epoch, FirstSequence, Count number
		Root                        common.Hash
	}
	Proof     []common.Hash
	Signature hexutil.Bytes
}

// A Location is a position in one block of one chain.
type Location struct{ ChainID, BlockNumber, Position number }

// A Leg is a transaction at a location.
type Leg struct {
	Location
	TxHash common.Hash
}

// A SettlementBlock is the answer of keelhaul_getSettlementBlock.
type SettlementBlock struct {
	Number, TimeMs, FirstSequence, StatementCount number
	Hash, ParentHash                              common.Hash
	RollupBlocks                                  []Header
}

// A Header describes a chain's block as settlement shows it.
type Header struct {
	ChainID, Number, GasUsed number
	Hash, ParentHash, TxRoot common.Hash
	Payments                 hexutil.Bytes `json:",omitempty"`
}

// A Block is a final block as its chain shows it. The recording does not keep the whole list of transaction hashes.
// TxRoot is the Keccak hash of that list, and Own holds the transactions that the checker's clients sent.
type Block struct {
	ChainID, Number number
	Hash, TxRoot    common.Hash
	Own             []Leg
}

// BlockVerdicts is the answer of keelhaul_getVerdicts: the verdicts that one settlement block brought.
type BlockVerdicts struct {
	SettlementBlock number
	Digest          common.Hash
	Honored         [][2]number // lists ranges, each as a first sequence number and a count
	Broken          []BrokenPromise
}

// A BrokenPromise is the verdict on one broken promise, with its payment.
type BrokenPromise struct {
	Sequence    number
	PromiseHash common.Hash
	Beneficiary common.Address
	Paid        *hexutil.Big
	MissedLegs  []number
}

// A Verdict is the answer of keelhaul_getVerdict.
type Verdict struct {
	Status     string
	Paid       *hexutil.Big
	MissedLegs []number
}

// isFinal reports whether the promise has been judged.
func (v *Verdict) isFinal() bool { return v.Status == "honored" || v.Status == "broken" }

// Collateral is the answer of keelhaul_collateral.
type Collateral struct {
	SettlementBlock                                number
	Escrow, Reserved, Bond, Burned, Debt, Unbacked *hexutil.Big
}

// An Account is a sender's state on one chain.
type Account struct {
	Address        common.Address
	ChainID, Nonce number
	Spent          *big.Int // is what the account had at first minus what it has
}

// A Payment is the sum of the penalties that a sender has been paid, less its payouts, as one oracle reports it.
type Payment struct {
	Address common.Address
	Oracle  string
	Paid    *hexutil.Big
}

// save writes the recording as gzipped JSON.
func (r *Recording) save(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	packed, _ := gzip.NewWriterLevel(file, gzip.BestSpeed) // NewWriterLevel fails only for an unknown level.
	return errors.Join(json.NewEncoder(packed).Encode(r), packed.Close(), file.Close())
}

// loadRecording reads a file that save wrote.
func loadRecording(path string) (r *Recording, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	packed, err := gzip.NewReader(file)
	if err == nil {
		err = json.NewDecoder(packed).Decode(&r)
	}
	return r, err
}
