package main

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"os"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/signer/core/apitypes"
)

type number = hexutil.Uint64

// A Record is all that the clients sent and got back, and all that the nodes showed of the outcome.
type Record struct {
	Network    Network
	Start, End time.Time // of the clients' play
	Requests   []Request
	Calls      []Call

	Settlement map[string][]SettlementBlock // by member
	Verdicts   map[string][]Verdicts        // by oracle
	Collateral []Collateral
	Blocks     []Block
	Accounts   []Account // when all was judged
	Payments   []Payment // likewise
	Unfinished []string  // what could not be collected
}

// Network is the answer of keelhaul_network.
type Network struct {
	Domain                      apitypes.TypedDataDomain
	Signers                     []common.Address
	PenaltyMultiple, MaxPenalty *hexutil.Big
	Chains                      []Chain
}

// A Chain is one of the rollups.
type Chain struct {
	Name                       string
	ChainID, GasLimit, BaseFee number
}

// A Request is the parameter of keelhaul_promise.
type Request struct {
	Txs            []hexutil.Bytes `json:"txs"`
	MaxBlocksAhead number          `json:"maxBlocksAhead"`
	Salt           common.Hash     `json:"salt"`
}

// The methods that a Call can have.
const (
	askPromise = "keelhaul_promise"
	askReceipt = "keelhaul_getReceipt"
	askVerdict = "keelhaul_getVerdict"
	askNonce   = "eth_getTransactionCount" // pending, for the sender and chain of the request's first leg
)

// A Call is one question about a request. With neither Result nor Refusal, it got no answer.
type Call struct {
	Request        int
	Method, URL    string
	Sent, Answered time.Time
	Result         json.RawMessage `json:",omitempty"`
	Refusal        *Refusal        `json:",omitempty"`
}

// A Receipt is a promise with its proof.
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

// A Place is a position in a chain's block.
type Place struct{ ChainID, BlockNumber, Position number }

// A Leg is a transaction at a place.
type Leg struct {
	Place
	TxHash common.Hash
}

// A SettlementBlock is the answer of keelhaul_getSettlementBlock.
type SettlementBlock struct {
	Number, FirstSequence, StatementCount number
	Hash, ParentHash                      common.Hash
	RollupBlocks                          []Header
}

// A Header is settlement's word on a rollup block.
type Header struct {
	ChainID, Number, GasUsed number
	Hash, ParentHash, TxRoot common.Hash
}

// A Block is a chain's word on a final block. Of its list of hashes, only the Keccak and the clients' own are kept.
type Block struct {
	ChainID, Number number
	Hash, TxRoot    common.Hash
	Own             []Leg
}

// Verdicts is the answer of keelhaul_getVerdicts.
type Verdicts struct {
	SettlementBlock number
	Digest          common.Hash
	Honored         [][2]number
	Broken          []Breach
}

// A Breach is a broken promise in Verdicts.
type Breach struct {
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

// Collateral is the answer of keelhaul_collateral.
type Collateral struct {
	SettlementBlock                                number
	Escrow, Reserved, Bond, Burned, Debt, Unbacked *hexutil.Big
}

// An Account is a sender's state on one chain.
type Account struct {
	Address        common.Address
	ChainID, Nonce number
	Spent          *hexutil.Big // below the balance of an unused address
}

// A Payment is what one oracle says that a sender has been paid.
type Payment struct {
	Address common.Address
	Oracle  string
	Paid    *hexutil.Big
}

func (r *Record) save(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	packed, _ := gzip.NewWriterLevel(file, gzip.BestSpeed) // fails only for an unknown level
	return errors.Join(json.NewEncoder(packed).Encode(r), packed.Close(), file.Close())
}

func load(path string) (r *Record, err error) {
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
