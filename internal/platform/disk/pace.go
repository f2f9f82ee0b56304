package disk

import "time"

const (
	// Background writes go in pieces of paceBytes, which start at least paceRest apart. That is at most about 120 MB/s
	// for each writer, and no more than a millisecond of the device's time in front of an fsync.
	paceBytes = 256 << 10
	paceRest  = 2 * time.Millisecond

	// slowPiece is several times what a piece takes if nothing is queued in front of it.
	slowPiece = 4 * time.Millisecond
	// maxBackoff lets a writer find out soon that the device is quick again.
	maxBackoff = 250 * time.Millisecond
	// defaultPatience is the most that backing off adds to one file, or to one round of a log's writeback. A Sync waits for
	// three rounds at most. That is half of the 15 s for which a chain's blocks may stay away from settlement.
	defaultPatience = 2500 * time.Millisecond
	// maxBacklog is how much of a log may wait for a slow device. A log with more does not back off. Such a log is usually
	// being copied from another node, and the network is a node short until that ends.
	maxBacklog = 32 << 20
)

// A pacer sends the pieces of a background writer to the device, one at a time. A piece that takes long has stood in
// the same queue as the fsyncs that receipts wait for. So the pacer then backs off, and lets that queue drain.
type pacer struct {
	fsys       FS
	backoff    time.Duration
	due, ended time.Time // of the last piece
}

// writeBack writes the piece at offset to the device, and waits for it. The piece is due an interval after the last one was.
// If the device is slow, it also begins up to patience after the last one ended. It returns how long it backed off.
func (p *pacer) writeBack(f File, offset int64, interval, patience time.Duration) (backedOff time.Duration, err error) {
	now := time.Now()
	backedOff = max(0, p.ended.Add(min(p.backoff, patience)).Sub(now))
	rest := max(backedOff, min(interval, p.due.Add(interval).Sub(now)))
	p.due = now.Add(rest) // A rest that lasts too long shortens the next.
	p.fsys.Rest(rest)

	began := time.Now()
	err = f.WriteBack(offset, paceBytes)
	p.ended = time.Now()

	took := p.ended.Sub(began)
	if took > slowPiece {
		p.backoff = min(2*max(p.backoff, took), maxBackoff)
	} else {
		p.backoff -= p.backoff / 4
	}
	return backedOff, err
}
