package chain

import (
	"bytes"
	"cmp"
	"context"
	"encoding/hex"
	"encoding/json"
	"iter"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/promise"
)

// An object is one of Ethereum's JSON objects. Fields that mean nothing here are there for the parsers that
// demand them.
type object map[string]any

// block renders a block. In the list of hashes a void position is the zero hash; a list of whole transactions
// leaves it out, and each has its position.
func (a *api) block(ctx context.Context, e *entry, full bool) (jsonrpc.Encoded, error) {
	text, err := json.Marshal(a.describe(e))
	if err != nil {
		return nil, err
	}
	text = append(bytes.TrimSuffix(text, []byte("}")), `,"transactions":[`...)
	if full {
		err = fairqueue.Long(ctx, func() (err error) {
			text, err = a.appendTransactions(ctx, text, e)
			return err
		})
	} else {
		text, err = a.appendHashes(text, e)
	}
	if err != nil {
		return nil, err
	}
	return append(bytes.TrimSuffix(text, []byte(",")), "]}"...), nil
}

// appendHashes appends a block's hashes, each followed by a comma.
func (a *api) appendHashes(text []byte, e *entry) ([]byte, error) {
	hashes, err := a.history.hashes(e)
	text = slices.Grow(text, len(hashes)*(len(`"0x",`)+2*common.HashLength)+len("]}"))
	for i := range hashes {
		text = append(text, `"0x`...)
		text = hex.AppendEncode(text, hashes[i][:])
		text = append(text, `",`...)
	}
	return text, err
}

// appendTransactions appends a block's transactions, each followed by a comma. It lets other calls in between them.
func (a *api) appendTransactions(ctx context.Context, text []byte, e *entry) ([]byte, error) {
	task, list := fairqueue.Of(ctx), bytes.NewBuffer(text)
	for tx, err := range a.transactions(e, 0, wholeBlock) {
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return nil, err
		}
		encoded, err := json.Marshal(tx.transaction(a.rules))
		if err != nil {
			return nil, err
		}
		list.Write(encoded)
		list.WriteByte(',')
		task.Yield()
	}
	return list.Bytes(), nil
}

// describe returns all of a block but its transactions.
func (a *api) describe(e *entry) object {
	h := &e.header
	block := object{
		"number": hexutil.Uint64(h.Number), "hash": e.hash, "parentHash": h.ParentHash,
		"transactionsRoot": transactionsRoot(h), "stateRoot": h.StateDigest, "size": hexutil.Uint64(e.size()),
		"gasLimit": hexutil.Uint64(a.rules.GasLimit), "gasUsed": hexutil.Uint64(h.GasUsed), "baseFeePerGas": hexutil.Uint64(a.rules.BaseFee),
		"timestamp": hexutil.Uint64(a.history.genesis.SealMs(a.history.chain, h.Number) / 1000),

		"miner": common.Address{}, "nonce": types.BlockNonce{}, "mixHash": common.Hash{}, "difficulty": "0x0", "totalDifficulty": "0x0",
		"extraData": "0x", "logsBloom": types.Bloom{}, "receiptsRoot": types.EmptyReceiptsHash,
		"sha3Uncles": types.EmptyUncleHash, "uncles": []common.Hash{},
	}
	return block
}

// transactionsRoot returns the root that Ethereum's clients are shown. They demand the empty trie's root of a block
// without transactions, which is one that used no gas: it has no positions, or only void ones.
func transactionsRoot(h *protocol.Header) common.Hash {
	if h.GasUsed == 0 {
		return types.EmptyTxsHash
	}
	return h.TxRoot
}

// landed is a transaction in its block.
type landed struct {
	ethtx.Tx
	decoded       types.Transaction
	block         *entry
	position      promise.Position
	cumulativeGas uint64
}

// transactions reads a block's transactions from position first to last.
func (a *api) transactions(e *entry, first, last promise.Position) iter.Seq2[*landed, error] {
	return func(yield func(*landed, error) bool) {
		for _, p := range e.pieces {
			if p.hashes == 0 || p.start.Next+promise.Position(p.hashes) <= first || p.start.Next > last {
				continue
			}
			r, err := a.history.bodies(e, p)
			if err != nil {
				yield(nil, err)
				return
			}
			gas := r.gasBefore
			var parsed ethtx.Tx
			for i, leg := range r.legs {
				position := r.start.Next + promise.Position(i)
				if position > last {
					return
				}
				parsed = ethtx.Tx{}
				if parsed.Parse(leg.raw) != nil { // void
					continue
				}
				gas += parsed.Gas
				if position < first {
					continue
				}
				tx := &landed{Tx: parsed, block: e, position: position, cumulativeGas: gas}
				tx.Hash, tx.From = leg.hash, leg.from
				if !yield(tx, tx.decoded.UnmarshalBinary(leg.raw)) {
					return
				}
			}
		}
	}
}

// transaction is a struct and not an object, because a block may have 30,000.
type transaction struct {
	Hash        common.Hash       `json:"hash"`
	BlockHash   common.Hash       `json:"blockHash"`
	BlockNumber hexutil.Uint64    `json:"blockNumber"`
	Position    hexutil.Uint64    `json:"transactionIndex"`
	Type        hexutil.Uint64    `json:"type"`
	ChainID     hexutil.Uint64    `json:"chainId"`
	From        common.Address    `json:"from"`
	To          *common.Address   `json:"to"`
	Nonce       hexutil.Uint64    `json:"nonce"`
	Value       *hexutil.U256     `json:"value"`
	Input       hexutil.Bytes     `json:"input"`
	Gas         hexutil.Uint64    `json:"gas"`
	GasPrice    *hexutil.U256     `json:"gasPrice"`
	FeeCap      *hexutil.U256     `json:"maxFeePerGas,omitempty"`
	TipCap      *hexutil.U256     `json:"maxPriorityFeePerGas,omitempty"`
	AccessList  *types.AccessList `json:"accessList,omitempty"`
	Parity      *hexutil.Big      `json:"yParity,omitempty"`
	V           *hexutil.Big      `json:"v"`
	R           *hexutil.Big      `json:"r"`
	S           *hexutil.Big      `json:"s"`
}

func (tx *landed) transaction(rules *genesis.Chain) *transaction {
	v, r, s := tx.decoded.RawSignatureValues()
	price := tx.GasPrice(rules.BaseFee)
	t := &transaction{
		Hash: tx.Hash, BlockHash: tx.block.hash, BlockNumber: hexutil.Uint64(tx.block.header.Number), Position: hexutil.Uint64(tx.position),
		Type: hexutil.Uint64(tx.decoded.Type()), ChainID: hexutil.Uint64(tx.ChainID), From: tx.From, To: tx.decoded.To(),
		Nonce: hexutil.Uint64(tx.Nonce), Value: (*hexutil.U256)(&tx.Value), Input: tx.decoded.Data(),
		Gas: hexutil.Uint64(tx.Gas), GasPrice: (*hexutil.U256)(&price), V: (*hexutil.Big)(v), R: (*hexutil.Big)(r), S: (*hexutil.Big)(s),
	}
	if t.Type != types.LegacyTxType {
		t.AccessList, t.Parity = new(tx.decoded.AccessList()), t.V
	}
	if t.Type == types.DynamicFeeTxType {
		t.FeeCap, t.TipCap = (*hexutil.U256)(&tx.FeeCap), (*hexutil.U256)(&tx.TipCap)
	}
	return t
}

// receipt renders an Ethereum receipt. What lands has succeeded, and has paid for its whole gas limit.
func (tx *landed) receipt(rules *genesis.Chain) object {
	t := tx.transaction(rules)
	return object{
		"transactionHash": t.Hash, "transactionIndex": t.Position, "blockHash": t.BlockHash, "blockNumber": t.BlockNumber,
		"type": t.Type, "from": t.From, "to": t.To, "status": "0x1",
		"gasUsed": t.Gas, "cumulativeGasUsed": hexutil.Uint64(tx.cumulativeGas), "effectiveGasPrice": t.GasPrice,
		"contractAddress": nil, "logs": []types.Log{}, "logsBloom": types.Bloom{},
	}
}
