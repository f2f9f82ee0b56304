// Package damage notices when an engine's disk fails a read.
//
// go-ethereum's accessors drop every error of the database, so an unreadable account counts as an empty one. No caller can be
// trusted with such an error. So a read that this package watches is repeated while its failure may pass, and otherwise never returns.
package damage

import (
	pebblev1 "github.com/cockroachdb/pebble"
	"github.com/cockroachdb/pebble/v2"
	"github.com/ethereum/go-ethereum/ethdb"
)

// Database returns a database whose reads are true, or do not return.
func (w *Watcher) Database(db ethdb.Database) ethdb.Database { return &database{db, w} }

type database struct {
	ethdb.Database
	watcher *Watcher
}

// unlessAbsent returns nil for the error of a key which does not exist, or of a database that has been closed.
func unlessAbsent(err error) error {
	switch err {
	case pebble.ErrNotFound, pebblev1.ErrNotFound, pebble.ErrClosed, pebblev1.ErrClosed:
		return nil
	}
	return err
}

func (db *database) Get(key []byte) (value []byte, err error) {
	db.watcher.insist(func() error {
		value, err = db.Database.Get(key)
		return unlessAbsent(err)
	})
	return value, err
}

func (db *database) Has(key []byte) (has bool, err error) {
	db.watcher.insist(func() error {
		has, err = db.Database.Has(key)
		return unlessAbsent(err)
	})
	return has, err
}

func (db *database) NewIterator(prefix, start []byte) ethdb.Iterator {
	defer db.watcher.Catch()
	return iterator{db.Database.NewIterator(prefix, start), db.watcher}
}

// An iterator cannot repeat a step, but its files have repeated their reads.
type iterator struct {
	ethdb.Iterator
	watcher *Watcher
}

func (i iterator) check() {
	if err := unlessAbsent(i.Error()); err != nil {
		i.watcher.Stop(err)
	}
}

func (i iterator) Next() bool {
	defer i.watcher.Catch()
	hasNext := i.Iterator.Next()
	if !hasNext {
		i.check()
	}
	return hasNext
}

func (i iterator) Value() []byte {
	defer i.watcher.Catch()
	value := i.Iterator.Value()
	i.check()
	return value
}
