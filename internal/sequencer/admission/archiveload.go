package admission

import (
	"errors"
	"slices"

	"github.com/ethereum/go-ethereum/rlp"
	"golang.org/x/sync/errgroup"

	"github.com/keelhaul/keelhaul/internal/core/wire"
	"github.com/keelhaul/keelhaul/internal/platform/checkpoint"
	"github.com/keelhaul/keelhaul/promise"
)

// A restart indexes millions of promises, so parts of the stream are loaded side by side, each into tables of its own.
const (
	// partRecords is the number of log records in a part, which is about 10 s of full load.
	partRecords = 4096
	// slotsPerRecord sizes a part's first table, since every table costs each later look-up a probe.
	slotsPerRecord = 64
)

// An archivePart is what consecutive log records of the statements stream hold.
type archivePart struct {
	index   requestIndex
	stored  []storedRun
	batches []*Batch
	broken  []brokenRequest
}

// load indexes the stored promises. It returns the batches from a sequence number on, and the broken requests.
func (a *Archive) load(in checkpoint.Records, from promise.Sequence) ([]*Batch, []brokenRequest, error) {
	return a.loadInParts(in, from, partRecords)
}

func (a *Archive) loadInParts(in checkpoint.Records, from promise.Sequence, records uint64) (
	batches []*Batch, broken []brokenRequest, err error,
) {
	a.read = in.Read
	var parts []*archivePart
	var loading errgroup.Group
	for first := in.First; first < in.Next; first += records {
		part, span := new(archivePart), in
		span.First, span.Next = first, min(first+records, in.Next)
		part.index.firstSlots = int(span.Next-span.First) * slotsPerRecord
		parts = append(parts, part)
		loading.Go(func() error { return part.load(span, from) })
	}
	if err := loading.Wait(); err != nil {
		return nil, nil, err
	}
	for _, part := range parts {
		a.index.tables = append(a.index.tables, part.index.tables...)
		a.stored = append(a.stored, part.stored...)
		batches, broken = append(batches, part.batches...), append(broken, part.broken...)
	}
	return batches, broken, nil
}

func (part *archivePart) load(in checkpoint.Records, from promise.Sequence) (err error) {
	var record []byte
	var starts []uint32
	for number := in.First; number < in.Next; number++ {
		if record, err = in.Read(number, record); err != nil {
			return err
		}
		if len(record) > 0 && record[0] == brokenRecord {
			var list []brokenRequest
			if err := rlp.DecodeBytes(record[1:], &list); err != nil {
				return err
			}
			part.broken = append(part.broken, list...)
			continue
		}
		run := storedRun{record: number}
		fields := wire.Reader{Rest: record}
		for fields.UpTo(batchesRecord); fields.More(); {
			batch, count := readBatch(&fields)
			batch.starts = starts[:0]
			if err := errors.Join(fields.Err, batch.findStatements(count)); err != nil {
				return err
			}
			part.index.addBatch(&batch)
			starts = batch.starts
			run.next = batch.next()
			run.clockMs = batch.clockMs
			if batch.next() > from {
				kept := batch
				kept.statements = slices.Clone(batch.statements)
				kept.starts = slices.Clone(batch.starts)
				part.batches = append(part.batches, &kept)
			}
		}
		if fields.Err != nil {
			return fields.Err
		}
		part.stored = append(part.stored, run)
	}
	return nil
}
