// Package copies keeps copies of a chain's disk on other nodes, its keepers, and brings them back. A copy consists of
// one of the chain's last three checkpoints and the blocks that the chain retains. A keeper executes nothing, and reads no more of a
// checkpoint than the header at its start. Settlement's members are the keepers; see journal/copies.md.
//
// # Invariants
//
//   - A keeper reports a block as copied only once it has fsynced it, with all its transactions. The chain posts a
//     block only once a Quorum of its keepers has reported it.
//   - A keeper prunes only what its chain has pruned, and nothing from its own checkpoint's block on. So any majority
//     of the keepers has a checkpoint and every final block after it.
//   - A keeper takes no payout, and no checkpoint, for which its own node's pages of the cashbook do not account.
//   - A block that is missing, at a keeper or at the chain, is asked for by its hash, which the block after it gives.
//
// Every transfer is fetched by the node that wants the data, on a connection of its own. feed.go is the chain's side of
// the stream of new blocks, and follow.go the keeper's. repair.go copies older blocks and the checkpoint, either way.
// mend.go joins the damaged copies of a block. state.go keeps the state of an EVM chain's engine.
// turns.go says which keeper takes a checkpoint.
// keeper.go runs a keeper, holding.go says whether its copy is whole, and peers.go completes it while the chain is away.
package copies

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/wire"
)

// CheckpointFile is the name of a chain's checkpoint, at the chain and in a copy. It ends with the version of the
// disk's format.
const CheckpointFile = "accounts.v2"

// BlocksDir is the directory of the blocks that have been copied, at the chain and in a copy.
const BlocksDir = "copied"

// Quorum returns how many of that many keepers must have a block before it is posted. One would do for two disks, but
// it may share its machine with the chain. Settlement needs a majority of its members anyway.
func Quorum(keepers int) int { return keepers/2 + 1 }

// A Fetch is transport.Transport.Fetch.
type Fetch func(ctx context.Context, from, name string, argument []byte, read func(*bufio.Reader) error) error

// maxItemBytes is far more than a log record takes, which holds the legs of one message.
const maxItemBytes = 64 << 20

// writeItem writes one item of a transfer, after its length.
func writeItem(w io.Writer, item []byte) error {
	if _, err := w.Write(binary.AppendUvarint(nil, uint64(len(item)))); err != nil {
		return err
	}
	_, err := w.Write(item)
	return err
}

// readItem reads what writeItem wrote, into buffer if that has the capacity.
func readItem(in *bufio.Reader, buffer []byte) ([]byte, error) {
	length, err := binary.ReadUvarint(in)
	if err != nil {
		return nil, err
	}
	if length > maxItemBytes {
		return nil, wire.ErrMalformed
	}
	buffer = slices.Grow(buffer[:0], int(length))[:length]
	_, err = io.ReadFull(in, buffer)
	return buffer, err
}

// A DiskError is a failure of the node's own disk during a transfer. Unlike a peer's failure, it must stop the node.
type DiskError struct{ error }

func (e DiskError) Unwrap() error { return e.error }

// OwnDisk marks an error, if there is one, as a DiskError.
func OwnDisk(err error) error {
	if err == nil {
		return nil
	}
	return DiskError{err}
}

// Repeat calls step with pauses in between, until ctx ends or step fails.
func Repeat(ctx context.Context, pause time.Duration, step func(context.Context) error) error {
	for {
		if err := step(ctx); err != nil {
			return err
		}
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(pause):
		}
	}
}

// IsDiskError reports whether err wraps a DiskError.
func IsDiskError(err error) bool { return errors.As(err, new(DiskError)) }
