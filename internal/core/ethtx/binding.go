package ethtx

import (
	"bytes"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/promise"
)

// Binding returns the hash of the promise.Bundle to which the transaction is bound, if it is. The first entry of its
// access list with promise.BindingAddress counts. If that has not exactly one key, the hash is zero, which no bundle has.
func (tx *Tx) Binding() (bundle common.Hash, isBound bool) {
	key, _, isBound := tx.findBinding()
	return common.BytesToHash(key), isBound
}

// IsBound reports whether the transaction is bound to a bundle.
func (tx *Tx) IsBound() (isBound bool) {
	if len(tx.accessList) > 0 {
		_, _, isBound = tx.findBinding()
	}
	return isBound
}

// findBinding returns the key of Binding, or nil, and how many bytes of the access list follow that key.
func (tx *Tx) findBinding() (key []byte, after int, isBound bool) {
	for list := (fields{rest: tx.accessList}); len(list.rest) > 0; {
		tuple := fields{rest: list.list()}
		if !bytes.Equal(tuple.bytes(), promise.BindingAddress[:]) {
			continue
		}
		keys := fields{rest: tuple.list()}
		if key = keys.bytes(); len(key) != common.HashLength || !keys.done() || !tuple.done() {
			key = nil
		}
		return key, len(list.rest), true
	}
	return nil, 0, false
}

// AppendLeg appends the bytes whose hash is the transaction's promise.BundleLeg.Digest.
func (tx *Tx) AppendLeg(b []byte) []byte {
	b = tx.appendSigned(b)
	key, after, _ := tx.findBinding() // The access list is the last of the signed fields.
	clear(b[len(b)-after-len(key):][:len(key)])
	return b
}
