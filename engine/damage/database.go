// Package damage notices when an engine's disk fails a read.
//
// go-ethereum's accessors drop every error of the database, so an unreadable account counts as an empty one. No caller can be
// trusted with such an error. So whatever this package watches gives its errors to a Stop, which does not return.
package damage

import (
	"errors"
	"fmt"

	pebblev1 "github.com/cockroachdb/pebble"
	"github.com/cockroachdb/pebble/v2"
	"github.com/ethereum/go-ethereum/ethdb"
)

// A Stop ends the engine, because of a read that has failed. It must not return.
type Stop func(error)

// ErrCorrupt is wrapped by the error of a read that has succeeded with false data, and so would fail again.
var ErrCorrupt = errors.New("the stored data is corrupt")

// check stops at any error, other than that of a key which does not exist, or of a database that has been closed.
func (stop Stop) check(err error) {
	switch err {
	case nil, pebble.ErrNotFound, pebblev1.ErrNotFound, pebble.ErrClosed, pebblev1.ErrClosed:
	default:
		stop(err)
	}
}

// Catch must be deferred. Pebble panics at a bad checksum, and the library's servers would recover from that.
func (stop Stop) Catch() {
	switch cause := recover(); cause {
	case nil:
	case pebble.ErrClosed, pebblev1.ErrClosed:
		panic(cause)
	default:
		stop(fmt.Errorf("%w: %.300v", ErrCorrupt, cause))
	}
}

// Watch returns a database whose reads are true, or do not return.
func Watch(db ethdb.Database, stop Stop) ethdb.Database { return &database{db, stop} }

type database struct {
	ethdb.Database
	stop Stop
}

func (db *database) Get(key []byte) ([]byte, error) {
	defer db.stop.Catch()
	value, err := db.Database.Get(key)
	db.stop.check(err)
	return value, err
}

func (db *database) Has(key []byte) (bool, error) {
	defer db.stop.Catch()
	has, err := db.Database.Has(key)
	db.stop.check(err)
	return has, err
}

func (db *database) NewIterator(prefix, start []byte) ethdb.Iterator {
	defer db.stop.Catch()
	return iterator{db.Database.NewIterator(prefix, start), db.stop}
}

type iterator struct {
	ethdb.Iterator
	stop Stop
}

func (i iterator) Next() bool {
	defer i.stop.Catch()
	hasNext := i.Iterator.Next()
	if !hasNext {
		i.stop.check(i.Error())
	}
	return hasNext
}

func (i iterator) Value() []byte {
	defer i.stop.Catch()
	value := i.Iterator.Value()
	i.stop.check(i.Error())
	return value
}
