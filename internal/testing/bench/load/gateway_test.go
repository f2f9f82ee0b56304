package load

import (
	"context"
	"crypto/ecdsa"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"

	"github.com/coder/websocket"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/promise"
)

// A fakeOperator admits requests as Keelhaul would. It decodes them with go-ethereum alone, and so checks the
// generator's own encoding.
type fakeOperator struct {
	genesis *genesis.Genesis
	key     *ecdsa.PrivateKey
	tamper  func(*promise.Promise)   // changes a promise before it is signed
	forge   func(*promise.Signature) // changes its signature, if it is set

	mu       sync.Mutex
	nonces   map[senderChain]uint64
	receipts map[common.Hash]*promise.Receipt
}

// senderChain identifies the nonces of one sender on one chain.
type senderChain struct {
	sender common.Address
	chain  uint64
}

// newFakeOperator returns an operator with a new key, and makes that key the only signer that the genesis lists.
func newFakeOperator(g *genesis.Genesis) *fakeOperator {
	key, _ := crypto.GenerateKey()
	g.Signers = []common.Address{crypto.PubkeyToAddress(key.PublicKey)}
	return &fakeOperator{
		genesis:  g,
		key:      key,
		tamper:   func(*promise.Promise) {},
		nonces:   map[senderChain]uint64{},
		receipts: map[common.Hash]*promise.Receipt{},
	}
}

// admit decides a request, and signs its promise as a batch of one. A repeated request gets its earlier receipt.
func (o *fakeOperator) admit(raws []hexutil.Bytes) (*promise.Receipt, *jsonrpc.Error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	p := promise.Promise{Sequence: promise.Sequence(len(o.receipts) + 1)}
	var hashes []common.Hash
	for _, raw := range raws {
		hashes = append(hashes, crypto.Keccak256Hash(raw))
	}
	p.RequestID = promise.RequestID(hashes, common.Hash{})
	if o.receipts[p.RequestID] != nil {
		return o.receipts[p.RequestID], nil
	}
	for _, raw := range raws {
		if failure := o.addLeg(&p, raw); failure != nil {
			return nil, failure
		}
	}
	for _, leg := range p.Legs {
		o.nonces[senderChain{p.Beneficiary, leg.ChainID}]++
	}
	id := p.RequestID
	o.tamper(&p)
	r := &promise.Receipt{Promise: p, Batch: promise.Batch{
		Epoch:         1,
		FirstSequence: p.Sequence,
		Count:         1,
		Root:          p.Hash(),
	}}
	r.Signature, _ = o.genesis.Domain().Sign(r.Batch, o.key)
	if o.forge != nil {
		o.forge(&r.Signature)
	}
	o.receipts[id] = r
	return r, nil
}

// addLeg checks a transaction's signature, nonce and cost, and adds the transaction to the promise.
func (o *fakeOperator) addLeg(p *promise.Promise, raw []byte) *jsonrpc.Error {
	var tx types.Transaction
	err := tx.UnmarshalBinary(raw)
	if err != nil {
		return refuse(refusal.Malformed)
	}
	if p.Beneficiary, err = types.Sender(types.LatestSignerForChainID(tx.ChainId()), &tx); err != nil {
		return refuse(refusal.BadSignature)
	}
	chain := tx.ChainId().Uint64()
	if expected := o.nonces[senderChain{p.Beneficiary, chain}]; tx.Nonce() != expected {
		failure := refuse(refusal.NonceTooHigh)
		if tx.Nonce() < expected {
			failure = refuse(refusal.NonceTooLow)
		}
		failure.Data.ChainID = hexutil.Uint64(chain)
		failure.Data.ExpectedNonce = hexutil.Uint64(expected)
		return failure
	}
	if tx.Cost().Cmp(o.genesis.InitialBalance.ToBig()) > 0 {
		return refuse(refusal.InsufficientFunds)
	}
	p.Penalty.AddUint64(&p.Penalty, o.genesis.PenaltyMultiple*tx.Gas()*tx.GasPrice().Uint64())
	p.Legs = append(p.Legs, promise.Leg{ChainID: chain, BlockNumber: 1000, TxHash: tx.Hash()})
	return nil
}

// refuse returns the JSON-RPC error for a reason.
func refuse(reason refusal.Reason) *jsonrpc.Error {
	return &jsonrpc.Error{Code: reason.Code(), Data: jsonrpc.ErrorData{Reason: reason.String()}}
}

// A gatewayFault is what a gateway does with a request that it has forwarded, instead of answering it.
type gatewayFault int

const (
	none gatewayFault = iota
	hangUp
	fallSilent
	answerUnknown
)

// gateway starts a gateway for the operator, and returns its URL. Fault m hits the tenth request of each connection.
func (o *fakeOperator) gateway(t *testing.T, m gatewayFault) string {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if conn, err := websocket.Accept(w, r, nil); err == nil {
			defer conn.CloseNow()
			o.serve(r.Context(), conn, m)
		}
	}))
	t.Cleanup(server.Close)
	return server.URL
}

// serve answers the requests on one WebSocket connection. The fault, if there is one, strikes at the tenth request.
func (o *fakeOperator) serve(ctx context.Context, conn *websocket.Conn, m gatewayFault) {
	for count := 1; ; count++ {
		var call struct {
			ID     uint64
			Params [1]struct{ Txs []hexutil.Bytes }
		}
		if _, text, err := conn.Read(ctx); err != nil || json.Unmarshal(text, &call) != nil {
			return
		}
		if m == fallSilent && count > 10 {
			continue
		}
		receipt, failure := o.admit(call.Params[0].Txs)
		switch {
		case count != 10 || m == none:
		case m == hangUp:
			return
		case m == fallSilent:
			continue
		case m == answerUnknown:
			failure = refuse(refusal.OutcomeUnknown)
		}
		answer := map[string]any{"id": call.ID, "result": receipt}
		if failure != nil {
			answer = map[string]any{"id": call.ID, "error": failure}
		}
		if text, _ := json.Marshal(answer); conn.Write(ctx, websocket.MessageText, text) != nil {
			return
		}
	}
}
