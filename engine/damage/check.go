package damage

import (
	"errors"
	"fmt"
	"path/filepath"

	"github.com/ethereum/go-ethereum/core/rawdb"
	"github.com/ethereum/go-ethereum/ethdb"
	"github.com/ethereum/go-ethereum/ethdb/pebble"
)

// CheckAll reads the whole of a database that no engine has open, and fails or panics if any part is damaged. It is for a database
// that goes to stock geth, which cannot rebuild one.
func CheckAll(path string) error {
	const cacheMiB, handles = 64, 256
	if err := CheckForHoles(path); err != nil {
		return err
	}
	tables, err := pebble.New(path, cacheMiB, handles, "", false)
	if err != nil {
		return err
	}
	db, err := rawdb.Open(tables, rawdb.OpenOptions{Ancient: filepath.Join(path, "ancient")})
	if err != nil {
		return errors.Join(err, tables.Close())
	}
	entries := db.NewIterator(nil, nil)
	for entries.Next() {
		entries.Value() // A table checks each part that is read.
	}
	err = entries.Error()
	entries.Release()
	return errors.Join(err, checkFrozen(db), db.Close())
}

// checkFrozen compares the blocks in the append-only files, which have no checksums, with their hashes.
func checkFrozen(db ethdb.Database) error {
	end, err := db.Ancients()
	first, errOfTail := db.Tail(rawdb.ChainFreezerBlockDataGroup)
	if err := errors.Join(err, errOfTail); err != nil {
		return err
	}
	for number := first; number < end; number++ {
		hash := rawdb.ReadCanonicalHash(db, number)
		header, body := rawdb.ReadHeader(db, hash, number), rawdb.ReadBody(db, hash, number)
		isWhole := header != nil && body != nil && header.Hash() == hash && isBodyOf(header, body)
		if !isWhole || !areReceiptsOf(header, body, rawdb.ReadReceiptsRLP(db, hash, number)) {
			return fmt.Errorf("block %d is damaged", number)
		}
	}
	return nil
}
