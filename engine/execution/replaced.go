package execution

import (
	"bytes"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/ethereum/go-ethereum/trie/trienode"
)

// A node of a trie is a branch, with an item for each nibble and one for a value, or else has two items: some nibbles of the path,
// and a value or a child. The first of those nibbles has flags, and the second is padding unless their number is odd.
const (
	branchItems       = 17
	oddFlag, leafFlag = 1, 2
)

// replacedLeaf looks a key up in the old forms of a trie's changed nodes, and returns its old value, or nil if it had none. isKnown is
// false if the key's path leaves those nodes, or ends in one that is so small that it lay inside its parent.
func replacedLeaf(changed *trienode.NodeSet, key []byte) (value []byte, isKnown bool) {
	var pathBuffer, partBuffer [2*common.HashLength + 2]byte
	path := appendNibbles(pathBuffer[:0], crypto.Keccak256(key))
	for depth := 0; changed != nil && depth < len(path); {
		items, _, _ := rlp.SplitList(changed.Origins[string(path[:depth])])
		count, _ := rlp.CountValues(items)
		if count == branchItems {
			if len(itemAt(items, int(path[depth]))) == 0 {
				return nil, true
			}
			depth++
			continue
		}
		part := appendNibbles(partBuffer[:0], itemAt(items, 0))
		if count != 2 || len(part) == 0 {
			break
		}
		flags := part[0]
		switch part = part[2-flags&oddFlag:]; {
		case !bytes.HasPrefix(path[depth:], part):
			return nil, true
		case flags&leafFlag != 0:
			return itemAt(items, 1), true
		}
		depth += max(len(part), 1)
	}
	return nil, false
}

// itemAt returns the content of one of a list's items.
func itemAt(items []byte, index int) (content []byte) {
	for range index + 1 {
		_, content, items, _ = rlp.Split(items)
	}
	return content
}

func appendNibbles(nibbles, of []byte) []byte {
	for _, b := range of {
		nibbles = append(nibbles, b>>4, b&0xf)
	}
	return nibbles
}
