package statecopy

import (
	"cmp"
	"encoding/json"
	"errors"
	"os"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/rawdb"
	"github.com/ethereum/go-ethereum/ethdb"
	"github.com/ethereum/go-ethereum/triedb"

	"github.com/keelhaul/keelhaul/engine/pruning"
	"github.com/keelhaul/keelhaul/internal/core/evm/engineapi"
)

// A Genesis is what evm.GenesisFile writes.
type Genesis struct {
	core.Genesis
	// broughtRoot is zero unless the chain has joined with a state. Only a copy has that, and the library must not look for it here.
	broughtRoot common.Hash
}

// UnmarshalJSON implements json.Unmarshaler.
func (g *Genesis) UnmarshalJSON(text []byte) error {
	root := struct{ StateRoot *common.Hash }{&g.broughtRoot}
	return cmp.Or(json.Unmarshal(text, &g.Genesis), json.Unmarshal(text, &root))
}

// Prepare returns the genesis with which the library is to open the database at path, which may be missing.
func (g *Genesis) Prepare(path string) (*core.Genesis, error) {
	if g.broughtRoot == (common.Hash{}) {
		return &g.Genesis, nil
	}
	if _, err := os.Stat(path); !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	return nil, create(path, func(db ethdb.Database) error {
		pruning.WriteKept(db, engineapi.Kept{States: 1}) // So the node knows that it must send a copy.
		return g.write(db)
	})
}

// write makes block 0 the head of an empty database.
func (g *Genesis) write(db ethdb.Database) error {
	if g.broughtRoot == (common.Hash{}) {
		_, err := g.Commit(db, triedb.NewDatabase(db, triedb.HashDefaults), nil)
		return err
	}
	first := g.ToBlock()
	header := first.Header()
	header.Root = g.broughtRoot
	first = first.WithSeal(header)
	writeHead(db, first, nil)
	rawdb.WriteGenesisStateSpec(db, first.Hash(), []byte("{}")) // Stock geth's --dev needs one, and uses none of it.
	rawdb.WriteChainConfig(db, first.Hash(), g.Config)
	return g.MarkScheme(db)
}

// MarkScheme gives a database the key of the root of block 0's state, if a joined chain's lacks that. Stock geth would otherwise take
// the database for one of another scheme, find no state, and delete every block. An empty value reads as a missing node.
func (g *Genesis) MarkScheme(db ethdb.KeyValueStore) error {
	if g.broughtRoot == (common.Hash{}) {
		return nil
	}
	if hasRoot, err := db.Has(g.broughtRoot[:]); hasRoot || err != nil {
		return err
	}
	return db.Put(g.broughtRoot[:], []byte{})
}
