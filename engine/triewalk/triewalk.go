// Package triewalk visits all of a stored state. It reads the tries' nodes in place, where the library's iterator would decode
// and keep each one.
package triewalk

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/ethereum/go-ethereum/triedb"
	"github.com/ethereum/go-ethereum/triedb/database"
)

// A Visitor is told of a state in the order of its hashed keys. An account's slots follow the account. Any function may be nil.
type Visitor struct {
	Node    func(hash common.Hash, encoded []byte)
	Account func(key common.Hash, account *types.StateAccount) error
	Slot    func(key common.Hash, encoded []byte) error
}

// State walks the state with a root, in a database of the hash scheme. A missing node is an error.
func State(ctx context.Context, db *triedb.Database, root common.Hash, v Visitor) error {
	nodes, err := db.NodeReader(root)
	if err != nil {
		return err
	}
	storage := &walker{ctx: ctx, nodes: nodes, onNode: v.Node, onLeaf: v.Slot}
	accounts := &walker{ctx: ctx, nodes: nodes, onNode: v.Node, onLeaf: func(key common.Hash, encoded []byte) error {
		var account types.StateAccount
		err := rlp.DecodeBytes(encoded, &account)
		if err == nil && v.Account != nil {
			err = v.Account(key, &account)
		}
		if err != nil {
			return err
		}
		return storage.stored(account.Root, 0)
	}}
	return accounts.stored(root, 0)
}

// A walker walks one trie at a time.
type walker struct {
	ctx    context.Context
	nodes  database.NodeReader
	onNode func(common.Hash, []byte)
	onLeaf func(common.Hash, []byte) error
	path   [2 * common.HashLength]byte // the nibbles that lead to the present node
}

var errMalformed = errors.New("a trie has a malformed node")

// stored visits the node with a hash, at a depth in nibbles.
func (w *walker) stored(hash common.Hash, depth int) error {
	if hash == types.EmptyRootHash {
		return nil
	}
	encoded, err := w.nodes.Node(common.Hash{}, nil, hash)
	if err := cmp.Or(w.ctx.Err(), err); err != nil {
		return err
	}
	if len(encoded) == 0 {
		return fmt.Errorf("the trie's node %s cannot be read", hash)
	}
	if w.onNode != nil {
		w.onNode(hash, encoded)
	}
	items, _, err := rlp.SplitList(encoded)
	if err != nil {
		return err
	}
	return w.node(items, depth)
}

// node visits a node, given the content of its list.
func (w *walker) node(items []byte, depth int) (err error) {
	const shortItems, branchItems = 2, 17
	count, _ := rlp.CountValues(items)
	if count == shortItems {
		return w.short(items, depth)
	}
	if count != branchItems || depth == len(w.path) {
		return errMalformed
	}
	for nibble := byte(0); nibble < 16 && err == nil; nibble++ { // All keys are equally long, so no branch has a value.
		w.path[depth] = nibble
		items, err = w.child(items, depth+1)
	}
	return err
}

// child visits the first item, which is empty, a hash or a small node, and returns the others.
func (w *walker) child(items []byte, depth int) (rest []byte, err error) {
	kind, content, rest, err := rlp.Split(items)
	switch {
	case err != nil:
		return nil, err
	case kind == rlp.List:
		return rest, w.node(content, depth)
	case len(content) == 0:
		return rest, nil
	}
	return rest, w.stored(common.BytesToHash(content), depth)
}

// short visits a leaf or an extension.
func (w *walker) short(items []byte, depth int) error {
	const oddFlag, leafFlag = 0x10, 0x20
	compact, rest, err := rlp.SplitString(items)
	if err != nil || len(compact) == 0 {
		return errMalformed
	}
	path := w.path[:depth]
	if compact[0]&oddFlag != 0 {
		path = append(path, compact[0]&15)
	}
	for _, b := range compact[1:] {
		path = append(path, b>>4, b&15)
	}
	if compact[0]&leafFlag == 0 && len(path) < len(w.path) {
		_, err := w.child(rest, len(path))
		return err
	}
	value, _, err := rlp.SplitString(rest)
	if err != nil || len(path) != len(w.path) {
		return errMalformed
	}
	if w.onLeaf == nil {
		return nil
	}
	var key common.Hash
	for i := range key {
		key[i] = path[2*i]<<4 | path[2*i+1]
	}
	return w.onLeaf(key, value)
}
