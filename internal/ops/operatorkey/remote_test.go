package operatorkey

import (
	"encoding/json"
	"fmt"
	"math/big"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/signer/core/apitypes"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/promise"
)

var secret = crypto.ToECDSAUnsafe(crypto.Keccak256([]byte("operator")))

// A remote plays a signer that has one method.
type remote struct {
	method string
	// status and lacking are its answer to any other method, and encode gives that to its own.
	status  int
	lacking string
	encode  func(signature []byte) string
	asked   []string
}

func (r *remote) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	var data apitypes.TypedData
	call := struct {
		Method string
		Params [2]any
	}{Params: [2]any{new(common.Address), &data}}
	err := json.NewDecoder(request.Body).Decode(&call)
	if r.asked = append(r.asked, call.Method); err != nil || call.Method != r.method {
		w.WriteHeader(r.status)
		fmt.Fprint(w, r.lacking)
		return
	}
	signature, _ := Sign(&data, secret)
	fmt.Fprint(w, r.encode(signature))
}

// sign checks that the signer's signature of a payout is the one that a key at hand makes.
func (r *remote) sign(t *testing.T, nonce uint64) error {
	server := httptest.NewServer(r)
	defer server.Close()
	network := &config.Network{Genesis: genesis.Default(time.Unix(1e9, 0))}
	key := &Key{Address: crypto.PubkeyToAddress(secret.PublicKey), network: network, place: server.URL}
	payout := &promise.Payout{Account: key.Address, Nonce: nonce}
	signature, err := key.SignPayout(t.Context(), payout)
	if _ = payout.Sign(network.Genesis.Domain(), secret); err == nil && signature != payout.Signature {
		t.Errorf("the signature is %x, and not %x", signature, payout.Signature)
	}
	return err
}

func plainly(signature []byte) string {
	return fmt.Sprintf(`{"jsonrpc":"2.0","id":1,"result":"%#x"}`, signature)
}

func TestASignerIsAskedByEachNameUntilAPersonDeclines(t *testing.T) {
	for _, c := range []struct {
		status     int
		lacking    string
		isDeclined bool
	}{
		{200, `{"id":1,"error":{"code":-32601,"message":"no such method"}}`, false},
		{504, `{"id":1,"error":{"code":-32000,"message":"the node behind this signer is away"}}`, false},
		{400, `{"id":null,"error":{"code":-32601,"message":"no such method","data":"see the manual"}}`, false},
		{200, `{"id":"1","error":{"code":-32004,"message":"not supported","data":[1]}}`, false},
		{200, `{"id":1,"error":{"code":4200,"message":"unsupported","data":null}}`, false},
		{200, `{"id":1,"result":null}`, false},
		{404, `Not Found`, false},
		{502, ``, false},
		{200, `{"id":1,"error":{"code":4001,"message":"no"}}`, true},
		{200, `{"id":1,"error":{"code":-32000,"message":"Request denied"}}`, true},
	} {
		for _, method := range remoteMethods[1:] {
			r := &remote{method: method, status: c.status, lacking: c.lacking, encode: plainly}
			if err := r.sign(t, 0); IsUnsigned(err) != c.isDeclined || (err == nil) == c.isDeclined || c.isDeclined && len(r.asked) > 1 {
				t.Errorf("after %d %s, it was asked %v: %v", c.status, c.lacking, r.asked, err)
			}
		}
	}
}

func TestEveryFormOfASignatureIsTaken(t *testing.T) {
	withV := func(base int64) func([]byte) string {
		return func(s []byte) string {
			v := big.NewInt(base + int64(s[64]) - recoveryIDOffset)
			return plainly(slices.Concat(s[:64], v.FillBytes(make([]byte, max(1, len(v.Bytes()))))))
		}
	}
	for name, encode := range map[string]func([]byte) string{
		"v from 0": withV(0), "v of EIP-155": withV(35 + 2*1), "a long v": withV(35 + 2*77_000),
		"EIP-2098": func(s []byte) string {
			s[32] |= (s[64] - recoveryIDOffset) << 7
			return plainly(s[:64])
		},
		"a high s": func(s []byte) string {
			new(big.Int).Sub(crypto.S256().Params().N, new(big.Int).SetBytes(s[32:64])).FillBytes(s[32:64])
			s[64] = 2*recoveryIDOffset + 1 - s[64]
			return plainly(s)
		},
		"bare digits, and more members": func(s []byte) string {
			return fmt.Sprintf(" {\"result\": \"%X\", \"error\": null, \"id\": \"1\"}\n", s)
		},
		"a member after the result": func(s []byte) string { return fmt.Sprintf(`{"jsonrpc":"2.0","id":1,"result":"%#x","more":{}}`, s) },
	} {
		for nonce := range uint64(8) { // Both values of v occur.
			if err := (&remote{method: remoteMethods[0], encode: encode}).sign(t, nonce); err != nil {
				t.Errorf("%s: %v", name, err)
			}
		}
	}
	spoiled := func(s []byte) string {
		s[5]++
		return plainly(s)
	}
	if err := (&remote{method: remoteMethods[0], encode: spoiled}).sign(t, 0); !IsUnsigned(err) {
		t.Errorf("a wrong signature gives %v", err)
	}
}
