package prunedindex

import (
	"bufio"
	"context"
	"errors"
	"io"
	"math"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/rlp"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/wire"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/rollup/blockstore"
	"github.com/keelhaul/keelhaul/promise"
)

const (
	// A Fill that has left gaps is repeated after retryInterval, or after hopelessInterval if most peers lack them too.
	retryInterval, hopelessInterval = time.Second, 10 * time.Second
)

// Serve serves the transfer protocol.PrunedTables. Its argument lists spans. It sends the horizon, and then tables of what it
// knows of those spans: from the index, or else from the stored blocks, of which those in final can no longer change.
func (x *Index) Serve(blocks *blockstore.Store, final Span, argument []byte, w io.Writer) error {
	var wanted []Span
	if err := rlp.DecodeBytes(argument, &wanted); err != nil || len(wanted) > maxWantedSpans {
		return wire.ErrMalformed
	}
	v := x.view.Load()
	send := func(t *table) error { return rlp.Encode(w, t.encode()) }
	if err := errors.Join(rlp.Encode(w, v.horizon), x.readTables(v, wanted, send)); err != nil {
		return err
	}
	for _, s := range wanted {
		for _, gap := range v.gaps(s.within(final)) {
			if err := x.makeTables(blocks, gap, gap.End, send); err != nil {
				return err
			}
		}
	}
	return nil
}

// readTables passes take what the intact tables have of some spans.
func (x *Index) readTables(v *view, wanted []Span, take func(*table) error) error {
	for _, stored := range v.tables {
		if !slices.ContainsFunc(wanted, func(s Span) bool { return stored.isEmpty() || !s.within(stored.Span).isEmpty() }) {
			continue
		}
		encoded, err := x.log.Read(stored.record)
		if err != nil {
			if err := x.unlessDamage(stored, err); err != nil {
				return err
			}
			continue
		}
		t, err := decode(encoded, stored.First)
		for _, s := range wanted {
			if err == nil && !s.within(t.Span).isEmpty() {
				err = take(t.part(s))
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// A Fetch is transport.Transport.Fetch.
type Fetch = func(ctx context.Context, from, name string, argument []byte, read func(*bufio.Reader) error) error

// A failedFill describes the gaps that a Fill has left.
type failedFill struct {
	gaps       []Span
	retryAt    time.Time
	isHopeless bool
}

// IsHopeless reports whether most peers have said that they cannot fill these gaps.
func (x *Index) IsHopeless(gaps []Span) bool {
	last := x.unfilled.Load()
	isNew := func(gap Span) bool {
		return !slices.ContainsFunc(last.gaps, func(old Span) bool { return gap.within(old) == gap })
	}
	return last != nil && last.isHopeless && !slices.ContainsFunc(gaps, isNew)
}

// Fill asks the peers for the gaps before the block end, unless it has just done so in vain. It returns only the errors of
// this node's disk.
func (x *Index) Fill(ctx context.Context, fetch Fetch, peers []string, end promise.BlockNumber) (diskErr error) {
	gaps := x.Gaps(Span{0, end})
	if last := x.unfilled.Load(); last != nil && slices.Equal(last.gaps, gaps) && time.Now().Before(last.retryAt) {
		return nil
	}
	var horizon promise.BlockNumber
	receive := func(in *bufio.Reader) error {
		var peersHorizon promise.BlockNumber
		if err := wire.ReadRLP(in, &peersHorizon); err != nil {
			return err
		}
		for horizon = max(horizon, peersHorizon); diskErr == nil; {
			if _, err := in.Peek(1); errors.Is(err, io.EOF) {
				return nil
			}
			var encoded []byte
			if err := wire.ReadRLP(in, &encoded); err != nil {
				return err
			}
			t, err := decode(encoded, math.MaxUint64)
			if err != nil {
				return err
			}
			diskErr = x.addMissing(t, end)
		}
		return diskErr
	}
	answers := 0
	for i := 0; i < len(peers) && gaps != nil && diskErr == nil; i++ {
		argument, _ := rlp.EncodeToBytes(gaps[:min(len(gaps), maxWantedSpans)]) // No field can fail to encode.
		if fetch(ctx, peers[i], protocol.PrunedTables, argument, receive) == nil {
			answers++
		}
		gaps = x.Gaps(Span{0, end})
	}
	if gaps != nil && gaps[0].First < horizon && diskErr == nil { // A peer has dropped those tables, as this node would have.
		diskErr = x.giveUpBefore(min(horizon, gaps[len(gaps)-1].End))
		gaps = x.Gaps(Span{0, end})
	}
	switch {
	case gaps == nil:
	case 2*answers > len(peers) || x.IsHopeless(gaps):
		x.unfilled.Store(&failedFill{gaps, time.Now().Add(hopelessInterval), true})
	default:
		x.unfilled.Store(&failedFill{gaps, time.Now().Add(retryInterval), false})
	}
	return diskErr
}

// addMissing stores what a table has of the gaps before the block end.
func (x *Index) addMissing(t *table, end promise.BlockNumber) error {
	for _, gap := range x.Gaps(t.within(Span{0, end})) {
		if err := x.add(t.part(gap)); err != nil {
			return err
		}
	}
	return nil
}

// A StoppedDisk is the directory of a chain, or of a copy, that no node uses. Only its blocks up to Last count.
type StoppedDisk struct {
	FS   disk.FS
	Dir  string
	Last promise.BlockNumber
}

// FillFromDisks is Fill from stopped disks. It passes over an index that it cannot read.
func (x *Index) FillFromDisks(disks []StoppedDisk, end promise.BlockNumber) error {
	var horizon promise.BlockNumber
	for _, d := range disks {
		for _, logName := range []string{twinLogDir, logDir} {
			other, err := open(d.Dir, logName, Unbounded, disk.Options{FS: d.FS, ReadOnly: true})
			if err != nil {
				continue
			}
			horizon = max(horizon, other.view.Load().horizon)
			if err := x.take(other, min(end-1, d.Last)+1); err != nil {
				return err
			}
		}
	}
	if gaps := x.Gaps(Span{0, end}); gaps != nil {
		return x.giveUpBefore(min(horizon, gaps[len(gaps)-1].End))
	}
	return x.giveUpBefore(1)
}

// take stores what another index has of the gaps before the block end, and closes that index.
func (x *Index) take(other *Index, end promise.BlockNumber) (err error) {
	defer other.Close()
	_ = other.readTables(other.view.Load(), x.Gaps(Span{0, end}), func(t *table) error { // What it fails to read stays a gap.
		err = x.addMissing(t, end)
		return err
	})
	return err
}
