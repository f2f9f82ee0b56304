package rpc

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"iter"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/keelhaul/keelhaul/internal/chain/history"
	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
	"github.com/keelhaul/keelhaul/internal/platform/fasthex"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/promise"
)

// A jsonObject is one of Ethereum's JSON objects. Some of its fields have no meaning in Keelhaul, and are present only
// because clients' parsers demand them.
type jsonObject map[string]any

// renderBlock returns a block's JSON, with whole transactions if full is set and with their hashes otherwise. A list of
// hashes shows a void position as the zero hash. A list of transactions omits void positions, and each transaction
// states its own position.
func (a *api) renderBlock(ctx context.Context, b *history.Block, full bool) (jsonrpc.Encoded, error) {
	fields := a.headerFields(b)
	fields["size"], fields["uncles"] = hexutil.Uint64(b.Size()), []common.Hash{}
	text, err := json.Marshal(fields)
	if err != nil {
		return nil, err
	}
	text = append(bytes.TrimSuffix(text, []byte("}")), `,"transactions":[`...)
	if full {
		text, err = a.appendTransactions(ctx, text, b, a.renderTransaction)
	} else {
		text, err = a.appendHashes(text, b)
	}
	if err != nil {
		return nil, err
	}
	return append(bytes.TrimSuffix(text, []byte(",")), "]}"...), nil
}

// appendHashes appends a block's hashes, each followed by a comma.
func (a *api) appendHashes(text []byte, b *history.Block) ([]byte, error) {
	hashes, err := a.history.Hashes(b)
	text = slices.Grow(text, len(hashes)*(len(`"0x",`)+2*common.HashLength)+len("]}"))
	for i := range hashes {
		text = append(text, `"0x`...)
		text = fasthex.AppendEncode(text, hashes[i][:])
		text = append(text, `",`...)
	}
	return text, err
}

// appendTransactions appends the result of render for each of a block's transactions, and a comma after each. It yields
// to other RPC calls after each transaction.
func (a *api) appendTransactions(
	ctx context.Context, text []byte, b *history.Block, render func(*includedTx) any,
) ([]byte, error) {
	task := fairqueue.Of(ctx)
	list := bytes.NewBuffer(text)
	err := fairqueue.Long(ctx, func() error {
		for tx, err := range a.transactions(b, 0, history.WholeBlock) {
			if err := cmp.Or(err, ctx.Err(), jsonrpc.CheckResultSize(list.Len())); err != nil {
				return err
			}
			encoded, err := json.Marshal(render(tx))
			if err != nil {
				return err
			}
			list.Write(encoded)
			list.WriteByte(',')
			task.Yield()
		}
		return nil
	})
	return list.Bytes(), err
}

// renderReceipts returns the Ethereum receipts of a block's transactions.
func (a *api) renderReceipts(ctx context.Context, b *history.Block) (any, error) {
	text, err := a.appendTransactions(ctx, []byte("["), b, a.renderReceipt)
	return jsonrpc.Encoded(append(bytes.TrimSuffix(text, []byte(",")), ']')), err
}

func (a *api) renderHeader(_ context.Context, b *history.Block) (any, error) {
	return a.headerFields(b), nil
}

// countPositions returns the length of a block's list of hashes, so that every transaction's index is below it.
func countPositions(_ context.Context, b *history.Block) (any, error) {
	return hexutil.Uint64(b.Positions()), nil
}

// countUncles returns 0, because these chains have no forks.
func countUncles(context.Context, *history.Block) (any, error) { return hexutil.Uint64(0), nil }

// uncleAt answers a call for an uncle with null.
func uncleAt(_ context.Context, p jsonrpc.Params) (any, error) {
	return nil, p.Bind(new(blockTag), new(hexutil.Uint64))
}

func (a *api) renderTransaction(tx *includedTx) any { return tx.toRPC(a.rules) }

func (a *api) renderReceipt(tx *includedTx) any { return tx.ethReceipt(a.rules) }

// headerFields returns the fields of a block's header.
func (a *api) headerFields(b *history.Block) jsonObject {
	h := a.history.EthereumHeader(b)
	return jsonObject{
		"number":           (*hexutil.Big)(h.Number),
		"hash":             b.Hash,
		"parentHash":       h.ParentHash,
		"transactionsRoot": h.TxHash,
		"stateRoot":        h.Root,
		"gasLimit":         hexutil.Uint64(h.GasLimit),
		"gasUsed":          hexutil.Uint64(h.GasUsed),
		"baseFeePerGas":    (*hexutil.Big)(h.BaseFee),
		"timestamp":        hexutil.Uint64(h.Time),
		"mixHash":          h.MixDigest,

		// The remaining fields are the same in every block.
		"miner":        h.Coinbase,
		"nonce":        h.Nonce,
		"difficulty":   "0x0",
		"extraData":    "0x",
		"logsBloom":    h.Bloom,
		"receiptsRoot": h.ReceiptHash,
		"sha3Uncles":   h.UncleHash,
	}
}

// An includedTx is a transaction together with its location in a sealed block.
type includedTx struct {
	ethtx.Tx
	block         *history.Block
	position      promise.Position
	cumulativeGas uint64
	// Only api.transactions sets these two.
	decoded   types.Transaction
	timestamp uint64
}

// transactions is legs, with each transaction decoded as well.
func (a *api) transactions(b *history.Block, first, last promise.Position) iter.Seq2[*includedTx, error] {
	return func(yield func(*includedTx, error) bool) {
		timestamp := a.history.EthereumHeader(b).Time
		for tx, err := range a.legs(b, first, last) {
			if err == nil {
				tx.timestamp = timestamp
				err = tx.decoded.UnmarshalBinary(tx.Raw)
			}
			if !yield(tx, err) {
				return
			}
		}
	}
}

// legs iterates over a block's transactions from position first to position last, inclusive. It skips void positions.
func (a *api) legs(b *history.Block, first, last promise.Position) iter.Seq2[*includedTx, error] {
	return func(yield func(*includedTx, error) bool) {
		for _, p := range b.Parts {
			end := p.Start.Next + promise.Position(p.Hashes)
			if p.Hashes == 0 || end <= first || p.Start.Next > last {
				continue
			}
			r, err := a.history.ReadRun(b, p)
			if err != nil {
				yield(nil, err)
				return
			}
			gas := r.GasBefore
			var parsed ethtx.Tx
			for i, leg := range r.Legs {
				position := r.Start.Next + promise.Position(i)
				if position > last {
					return
				}
				parsed = ethtx.Tx{}
				if err := parsed.Parse(leg.Raw); err != nil {
					continue // The position is void.
				}
				gas += parsed.Gas
				if position < first {
					continue
				}
				tx := &includedTx{Tx: parsed, block: b, position: position, cumulativeGas: gas}
				tx.Hash = leg.Hash
				tx.From = leg.From
				if !yield(tx, nil) {
					return
				}
			}
		}
	}
}

// An rpcTransaction is a transaction in Ethereum's JSON form. It is a struct, which encodes faster than a jsonObject,
// because a block may have 30,000 transactions.
type rpcTransaction struct {
	Hash        common.Hash       `json:"hash"`
	BlockHash   common.Hash       `json:"blockHash"`
	BlockNumber hexutil.Uint64    `json:"blockNumber"`
	Timestamp   hexutil.Uint64    `json:"blockTimestamp"`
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

// toRPC returns the transaction in Ethereum's JSON form.
func (tx *includedTx) toRPC(rules *genesis.Chain) *rpcTransaction {
	v, r, s := tx.decoded.RawSignatureValues()
	price := tx.GasPrice(rules.BaseFee)
	t := &rpcTransaction{
		Hash:        tx.Hash,
		BlockHash:   tx.block.Hash,
		BlockNumber: hexutil.Uint64(tx.block.Header.Number),
		Timestamp:   hexutil.Uint64(tx.timestamp),
		Position:    hexutil.Uint64(tx.position),
		Type:        hexutil.Uint64(tx.decoded.Type()),
		ChainID:     hexutil.Uint64(tx.ChainID),
		From:        tx.From,
		To:          tx.decoded.To(),
		Nonce:       hexutil.Uint64(tx.Nonce),
		Value:       (*hexutil.U256)(&tx.Value),
		Input:       tx.decoded.Data(),
		Gas:         hexutil.Uint64(tx.Gas),
		GasPrice:    (*hexutil.U256)(&price),
		V:           (*hexutil.Big)(v),
		R:           (*hexutil.Big)(r),
		S:           (*hexutil.Big)(s),
	}
	if t.Type != types.LegacyTxType {
		t.AccessList = new(tx.decoded.AccessList())
		t.Parity = t.V
	}
	if t.Type == types.DynamicFeeTxType {
		t.FeeCap = (*hexutil.U256)(&tx.FeeCap)
		t.TipCap = (*hexutil.U256)(&tx.TipCap)
	}
	return t
}

// ethReceipt returns Ethereum's transaction receipt, which is not a Keelhaul receipt. Every included transaction has
// succeeded, and has paid for its whole gas limit.
func (tx *includedTx) ethReceipt(rules *genesis.Chain) jsonObject {
	t := tx.toRPC(rules)
	return jsonObject{
		"transactionHash":   t.Hash,
		"transactionIndex":  t.Position,
		"blockHash":         t.BlockHash,
		"blockNumber":       t.BlockNumber,
		"type":              t.Type,
		"from":              t.From,
		"to":                t.To,
		"status":            "0x1",
		"gasUsed":           t.Gas,
		"cumulativeGasUsed": hexutil.Uint64(tx.cumulativeGas),
		"effectiveGasPrice": t.GasPrice,
		"contractAddress":   nil,
		"logs":              []types.Log{},
		"logsBloom":         types.Bloom{},
	}
}
