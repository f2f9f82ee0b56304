// Package operatorkey signs for the operator, wherever its key is: in a file, at a remote signer, or offline. All three sign
// EIP-712 typed data, and every signature is checked before it is used.
package operatorkey

import (
	"context"
	"crypto/ecdsa"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"math/big"
	"os"
	"strconv"
	"strings"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/math"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/signer/core/apitypes"

	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/promise"
)

// A key's place is one of these, or the URL of a remote signer.
const InFile, Offline = "file", "offline"

// recoveryIDOffset is what typed data's signatures add to v.
const recoveryIDOffset = 27

// ErrNoSignature means that the input has ended before an offline signature came.
var ErrNoSignature = errors.New("no signature was given, so nothing was sent")

// An unsignedError is a failure to get a signature.
type unsignedError struct{ error }

func (e unsignedError) Unwrap() error { return e.error }

// IsUnsigned reports whether err is a failure to get a signature, after which nothing has been sent.
func IsUnsigned(err error) bool {
	_, isUnsigned := errors.AsType[unsignedError](err)
	return isUnsigned
}

// A Key signs as one address, for one network.
type Key struct {
	Address common.Address
	// File is nil unless the key is in the configuration directory.
	File *ecdsa.PrivateKey

	network *config.Network
	place   string
}

// Open returns the key of an address. Without a place, it takes the one that the directory has noted.
func Open(network *config.Network, address common.Address, place string) (k *Key, err error) {
	if place == "" {
		if place, err = network.OperatorSigner(address); err != nil {
			return nil, err
		}
	}
	k = &Key{Address: address, network: network, place: place}
	if place == "" || place == InFile {
		k.File, err = network.OperatorKey(address)
	} else if place != Offline && !strings.HasPrefix(place, "http://") && !strings.HasPrefix(place, "https://") {
		err = fmt.Errorf("a signer is %s, %s, or an HTTP URL", InFile, Offline)
	}
	return k, err
}

// NotePlace has the directory remember where the key is, for later calls of Open.
func (k *Key) NotePlace() error {
	if k.place == "" {
		return nil
	}
	return k.network.SetOperatorSigner(k.Address, k.place)
}

// SignOrder returns the signature of an order.
func (k *Key) SignOrder(ctx context.Context, o *promise.OperatorOrder) (promise.Signature, error) {
	return k.sign(ctx, "OperatorOrder", [][3]string{
		{"string", "action", o.Action}, {"uint64", "nonce", decimal(o.Nonce)}, {"uint64", "keyChange", decimal(o.KeyChange)},
		{"address", "account", o.Account.Hex()}, {"uint256", "amount", o.Amount.Dec()}, {"bytes32", "digest", o.Digest.Hex()},
	})
}

// SignPayout returns the signature of a payout.
func (k *Key) SignPayout(ctx context.Context, p *promise.Payout) (promise.Signature, error) {
	return k.sign(ctx, "Payout", [][3]string{
		{"address", "account", p.Account.Hex()}, {"uint64", "nonce", decimal(p.Nonce)}, {"uint64", "chainId", decimal(p.ChainID)},
		{"address", "to", p.To.Hex()}, {"uint256", "amount", p.Amount.Dec()},
	})
}

func decimal(n uint64) string { return strconv.FormatUint(n, 10) }

// sign signs a struct, of whose fields each has a type, a name and a value.
func (k *Key) sign(ctx context.Context, name string, fields [][3]string) (signature promise.Signature, err error) {
	domain := k.network.Genesis.Domain()
	data := apitypes.TypedData{
		PrimaryType: name, Message: apitypes.TypedDataMessage{},
		Types: apitypes.Types{"EIP712Domain": {
			{Name: "name", Type: "string"}, {Name: "version", Type: "string"}, {Name: "chainId", Type: "uint256"}, {Name: "salt", Type: "bytes32"},
		}},
		Domain: apitypes.TypedDataDomain{
			Name: "Keelhaul", Version: "1", ChainId: (*math.HexOrDecimal256)(new(big.Int).SetUint64(domain.ChainID)), Salt: domain.Salt.Hex(),
		},
	}
	for _, f := range fields {
		data.Types[name], data.Message[f[1]] = append(data.Types[name], apitypes.Type{Type: f[0], Name: f[1]}), f[2]
	}
	// TypedData's own JSON has an empty verifyingContract, which some wallets refuse.
	request := map[string]any{"types": data.Types, "primaryType": name, "domain": data.Domain.Map(), "message": data.Message}
	var signed []byte
	switch {
	case k.File != nil:
		signed, err = Sign(&data, k.File)
	case k.place == Offline:
		signed, err = k.askPerson(ctx, request)
	default:
		signed, err = k.askRemote(ctx, request)
	}
	if err == nil {
		signature, err = k.checked(&data, signed)
	}
	if err != nil {
		return signature, unsignedError{err}
	}
	return signature, nil
}

// Sign signs typed data with a key at hand.
func Sign(data *apitypes.TypedData, key *ecdsa.PrivateKey) ([]byte, error) {
	digest, _, err := apitypes.TypedDataAndHash(*data)
	if err != nil {
		return nil, err
	}
	signature, err := crypto.Sign(digest, key)
	if err == nil {
		signature[crypto.RecoveryIDOffset] += recoveryIDOffset
	}
	return signature, err
}

// checked returns a signature in the form that the rules take, unless it is not the key's. Signers differ in how they write v, in
// whether they fold it into s as EIP-2098 does, and in whether s is low. So checked finds those out by itself.
func (k *Key) checked(data *apitypes.TypedData, signed []byte) (signature promise.Signature, err error) {
	const rsBytes, maxVBytes = crypto.RecoveryIDOffset, 32
	digest, _, err := apitypes.TypedDataAndHash(*data)
	if err != nil || len(signed) < rsBytes || len(signed) > rsBytes+maxVBytes {
		return signature, errors.Join(err, fmt.Errorf("a signature has %d bytes, and this has %d; nothing was sent", len(signature), len(signed)))
	}
	copy(signature[:], signed)
	s := new(big.Int).SetBytes(signature[rsBytes/2 : rsBytes])
	if len(signed) == rsBytes {
		s.SetBit(s, 255, 0)
	}
	if negated := new(big.Int).Sub(crypto.S256().Params().N, s); negated.Sign() > 0 && negated.Cmp(s) < 0 {
		s = negated
	}
	s.FillBytes(signature[rsBytes/2 : rsBytes])
	for id := range byte(2) {
		signature[rsBytes] = id
		if public, err := crypto.SigToPub(digest, signature[:]); err == nil && crypto.PubkeyToAddress(*public) == k.Address {
			signature[rsBytes] += recoveryIDOffset
			return signature, nil
		}
	}
	return promise.Signature{}, fmt.Errorf("that is not the signature of %s for this %s; nothing was sent", k.Address, data.PrimaryType)
}

// askPerson prints the typed data, and reads its signature from one line of the standard input.
func (k *Key) askPerson(ctx context.Context, request map[string]any) ([]byte, error) {
	text, _ := json.Marshal(request) // No value can fail to encode.
	fmt.Fprintf(os.Stderr, "Sign this typed data as %s, with keelhaul key sign or any wallet, and enter the signature:\n%s\n", k.Address, text)
	entered := make(chan string, 1)
	go func() {
		var word string
		_, _ = fmt.Fscanln(os.Stdin, &word) // It reads no further than the line, so the next signature stays.
		entered <- word
	}()
	select {
	case <-ctx.Done():
		return nil, ErrNoSignature
	case line := <-entered:
		if line == "" {
			return nil, ErrNoSignature
		}
		signature, err := decodeSignature(line)
		if err != nil {
			return nil, fmt.Errorf("a signature is 0x and 130 hex digits, so nothing was sent: %w", err)
		}
		return signature, nil
	}
}

// decodeSignature reads hex digits, with or without 0x.
func decodeSignature(text string) ([]byte, error) {
	return hex.DecodeString(strings.TrimPrefix(strings.ToLower(text), "0x"))
}
