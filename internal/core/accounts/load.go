package accounts

import (
	"errors"
	"fmt"
	"math"
	"sync"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/wire"
	"github.com/keelhaul/keelhaul/internal/platform/checkpoint"
)

// loadBuffers is how many log records may be read ahead of their decoding.
const loadBuffers = 64

// LoadSet rebuilds a Set from its stream of increments. One goroutine decodes each table, and another the addresses.
func LoadSet(in checkpoint.Records, initial genesis.Funding, tables int) (*Set, error) {
	s := NewSet(initial, tables)
	free := make(chan []byte, loadBuffers)
	for range loadBuffers {
		free <- nil
	}
	queues := make([]chan []byte, tables+1)
	errs := make([]error, tables+1)
	// The stream holds every address, so its length bounds the number of rows. That limits the memory which a damaged
	// log record can claim.
	maxRows := min((in.Next-in.First)*(recordBytes/common.AddressLength+1), math.MaxInt32)
	var decoders sync.WaitGroup
	for i := range queues {
		queues[i] = make(chan []byte, loadBuffers)
		decoders.Go(func() {
			for record := range queues[i] {
				if i < tables {
					errs[i] = errors.Join(errs[i], s.Tables[i].decode(record, maxRows))
				} else {
					errs[i] = errors.Join(errs[i], s.directory.decode(record, maxRows))
				}
				free <- record
			}
		})
	}
	err := s.distribute(in, free, queues)
	for _, queue := range queues {
		close(queue)
	}
	decoders.Wait()
	if err == nil && s.directory.rows != s.savedRows {
		err = fmt.Errorf("%d addresses are there, of %d", s.directory.rows, s.savedRows)
	}
	if err = errors.Join(append(errs, err)...); err != nil {
		return nil, fmt.Errorf("load accounts: %w", err)
	}
	s.directory.indexAll()
	return s, nil
}

// distribute passes each log record to the queue of its table, or to the last queue if it holds addresses. It reads the
// end of each increment itself.
func (s *Set) distribute(in checkpoint.Records, free chan []byte, queues []chan []byte) error {
	incrementStart := in.First
	for number := in.First; number < in.Next; number++ {
		record, err := in.Read(number, <-free)
		switch {
		case err != nil:
			return err
		case len(record) < 2:
			return wire.ErrMalformed
		case record[0] == addressesRecord:
			queues[len(s.Tables)] <- record
		case record[0] == endRecord:
			fields := wire.Reader{Rest: record[1:]}
			end := sliceCursor{fields.Uint(), uint32(fields.UpTo(math.MaxUint32))}
			s.savedRows = uint32(fields.UpTo(math.MaxUint32))
			if fields.Err != nil || end.row > s.savedRows {
				return wire.ErrMalformed
			}
			s.cursor = end.next(s.savedRows)
			s.add(savedIncrement{incrementStart, end})
			incrementStart = number + 1
			free <- record
		case record[0] < endRecord && int(record[1]) < len(s.Tables):
			queues[record[1]] <- record
		default:
			return wire.ErrMalformed
		}
	}
	return nil
}

// decode applies a log record of addresses.
func (d *directory) decode(record []byte, maxRows uint64) error {
	in := wire.Reader{Rest: record[1:]}
	row := uint32(in.UpTo(maxRows))
	d.extend(row + uint32(len(in.Rest)/common.AddressLength))
	for ; len(in.Rest) >= common.AddressLength; row++ {
		*d.address(row) = in.Address()
	}
	return in.Err
}

// decode applies a log record that clears the table, or that holds states as appendState writes them.
func (t *Table) decode(record []byte, maxRows uint64) error {
	if record[0] == clearRecord {
		t.pages = nil
		t.wide = nil
		t.touched = 0
		return nil
	}
	in := wire.Reader{Rest: record[2:]}
	var row uint32
	for in.More() {
		distance := in.UpTo(math.MaxUint32)
		row += uint32(distance >> 1)
		if uint64(row) >= maxRows {
			return wire.ErrMalformed
		}
		s := stateWithSmallGain(in.Uint(), in.Int())
		if distance&1 != 0 {
			s.gainHigh = uint64(in.Int())
		}
		t.set(row, s)
	}
	return in.Err
}
