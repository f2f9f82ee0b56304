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

// An operator admits requests as Keelhaul would, reading them with go-ethereum alone.
type operator struct {
	genesis *genesis.Genesis
	key     *ecdsa.PrivateKey
	tamper  func(*promise.Promise) // before signing

	mu       sync.Mutex
	nonces   map[lane]uint64
	receipts map[common.Hash]*promise.Receipt
}

type lane struct {
	sender common.Address
	chain  uint64
}

func newOperator(g *genesis.Genesis) *operator {
	key, _ := crypto.GenerateKey()
	g.Signers = []common.Address{crypto.PubkeyToAddress(key.PublicKey)}
	return &operator{genesis: g, key: key, tamper: func(*promise.Promise) {}, nonces: map[lane]uint64{}, receipts: map[common.Hash]*promise.Receipt{}}
}

func (o *operator) admit(raws []hexutil.Bytes) (*promise.Receipt, *jsonrpc.Error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	p := promise.Promise{Sequence: promise.Sequence(len(o.receipts) + 1)}
	var hashes []common.Hash
	for _, raw := range raws {
		hashes = append(hashes, crypto.Keccak256Hash(raw))
	}
	if p.RequestID = promise.RequestID(hashes, common.Hash{}); o.receipts[p.RequestID] != nil {
		return o.receipts[p.RequestID], nil
	}
	for _, raw := range raws {
		if failure := o.addLeg(&p, raw); failure != nil {
			return nil, failure
		}
	}
	for _, leg := range p.Legs {
		o.nonces[lane{p.Beneficiary, leg.ChainID}]++
	}
	id := p.RequestID
	o.tamper(&p)
	r := &promise.Receipt{Promise: p, Batch: promise.Batch{Epoch: 1, FirstSequence: p.Sequence, Count: 1, Root: p.Hash()}}
	r.Signature, _ = o.genesis.Domain().Sign(r.Batch, o.key)
	o.receipts[id] = r
	return r, nil
}

func (o *operator) addLeg(p *promise.Promise, raw []byte) *jsonrpc.Error {
	var tx types.Transaction
	err := tx.UnmarshalBinary(raw)
	if err != nil {
		return refuse(refusal.Malformed)
	}
	if p.Beneficiary, err = types.Sender(types.LatestSignerForChainID(tx.ChainId()), &tx); err != nil {
		return refuse(refusal.BadSignature)
	}
	chain := tx.ChainId().Uint64()
	if expected := o.nonces[lane{p.Beneficiary, chain}]; tx.Nonce() != expected {
		failure := refuse(refusal.NonceTooHigh)
		if tx.Nonce() < expected {
			failure = refuse(refusal.NonceTooLow)
		}
		failure.Data.ChainID, failure.Data.ExpectedNonce = hexutil.Uint64(chain), hexutil.Uint64(expected)
		return failure
	}
	if tx.Cost().Cmp(o.genesis.InitialBalance.ToBig()) > 0 {
		return refuse(refusal.InsufficientFunds)
	}
	p.Penalty.AddUint64(&p.Penalty, o.genesis.PenaltyMultiple*tx.Gas()*tx.GasPrice().Uint64())
	p.Legs = append(p.Legs, promise.Leg{ChainID: chain, BlockNumber: 1000, TxHash: tx.Hash()})
	return nil
}

func refuse(reason refusal.Reason) *jsonrpc.Error {
	return &jsonrpc.Error{Code: reason.Code(), Data: jsonrpc.ErrorData{Reason: reason.String()}}
}

// A mishap is what a gateway does with a request that it has forwarded, in place of answering.
type mishap int

const (
	none mishap = iota
	hangUp
	fallSilent
	loseTrack
)

// gateway serves the operator, and has the mishap with the tenth request of each connection.
func (o *operator) gateway(t *testing.T, m mishap) string {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if conn, err := websocket.Accept(w, r, nil); err == nil {
			defer conn.CloseNow()
			o.serve(r.Context(), conn, m)
		}
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func (o *operator) serve(ctx context.Context, conn *websocket.Conn, m mishap) {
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
		case m == loseTrack:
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
