package copies

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"io"

	"github.com/ethereum/go-ethereum/rlp"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/wire"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/rollup/blockstore"
	"github.com/keelhaul/keelhaul/promise"
)

// A remnantHead precedes each log record in the transfer protocol.BlockRemains. The other fields are those of disk.Remains.
type remnantHead struct {
	IsIntact          bool
	Length, Sum, Seed uint32
	ToPage            uint16
}

// ServeRemains serves the transfer protocol.BlockRemains.
func ServeRemains(store *blockstore.Store, argument []byte, w io.Writer) (err error) {
	var number promise.BlockNumber
	if err := rlp.DecodeBytes(argument, &number); err != nil {
		return err
	}
	write := func(head remnantHead, record []byte) {
		if err == nil {
			err = errors.Join(binary.Write(w, binary.BigEndian, head), writeItem(w, record))
		}
	}
	remains := store.RemainsOf(number)
	for _, record := range remains.Intact {
		write(remnantHead{IsIntact: true}, record)
	}
	for _, r := range remains.Damaged {
		write(remnantHead{Length: uint32(r.Length), Sum: r.Sum, Seed: r.Seed, ToPage: r.ToPage}, r.Bytes)
	}
	return err
}

// ServeRemains serves the transfer protocol.BlockRemains.
func (k *Keeper) ServeRemains(argument []byte, w io.Writer) error {
	if !k.isLoaded.Load() {
		return errLoading
	}
	return ServeRemains(k.store, argument, w)
}

// readRemains reads what ServeRemains has written.
func readRemains(in *bufio.Reader, remains *blockstore.Remains) error {
	for count, bytes := 0, 0; count <= blockstore.MaxRemainsRecords && bytes <= blockstore.MaxRemainsBytes; count++ {
		var head remnantHead
		if err := binary.Read(in, binary.BigEndian, &head); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		record, err := readItem(in, nil)
		if err != nil {
			return err
		}
		bytes += len(record)
		if head.IsIntact {
			remains.Intact = append(remains.Intact, record)
		} else {
			remains.Damaged = append(remains.Damaged, disk.Remains{Bytes: record, Length: int(head.Length), Sum: head.Sum, Seed: head.Seed, ToPage: head.ToPage})
		}
	}
	return wire.ErrMalformed
}

var errNotMended = errors.New("too little is left of the block")

// mend durably adds a block to the Store, from what is left of it there and at some peers.
func (r *Repairer) mend(ctx context.Context, id blockstore.ID, peers []string) error {
	argument, _ := rlp.EncodeToBytes(id.Number) // A number cannot fail.
	disks := []blockstore.Remains{r.store.RemainsOf(id.Number)}
	for _, peer := range peers {
		var theirs blockstore.Remains
		read := func(in *bufio.Reader) error { return readRemains(in, &theirs) }
		_ = r.fetch(ctx, peer, protocol.BlockRemains, argument, read) // The others may be enough, and a hole is asked for again.
		disks = append(disks, theirs)
	}
	records := r.store.Mend(id, disks)
	if records == nil {
		return errNotMended
	}
	return errors.Join(r.add(id, records), OwnDisk(r.store.Sync()))
}
