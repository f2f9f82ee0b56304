package disk

import "time"

const (
	// pieceBytes is the size of the pieces in which background writes reach the device, and pieceInterval is the least
	// time between the starts of two pieces. Together they allow each writer about 120 MB/s, and put at most a
	// millisecond of the device's time in front of an fsync.
	pieceBytes    = 256 << 10
	pieceInterval = 2 * time.Millisecond

	// defaultSpread is how long a log takes for the pieces that no Sync waits for. It is about the time between two
	// batches of a chain's feed. See journal/the-disk-behind-the-receipt.md.
	defaultSpread = 80 * time.Millisecond

	// slowPiece is the duration above which a piece shows that the device is busy. It is several times what a piece
	// takes if nothing is queued in front of it.
	slowPiece = 4 * time.Millisecond
	// maxBackoff bounds the backoff, so that a writer soon notices when the device is fast again.
	maxBackoff = 250 * time.Millisecond
	// defaultMaxSyncDelay is the most that backing off adds to one file, or to one Sync of a log. A Sync may also
	// wait for an earlier one. Together that is well within the 15 s in which a chain's blocks must reach settlement.
	defaultMaxSyncDelay = 2500 * time.Millisecond
	// maxBacklog is how many bytes of a log may wait for the device. A log with a larger backlog does not pause between its
	// pieces, because such a log is usually being copied from another node, and the network lacks a node until the copy
	// is complete.
	maxBacklog = 32 << 20
)

// Hurried returns a file system whose background writers do not pause between their pieces. Each still has only one piece
// in front of an fsync. It is for a node that cannot serve until it has written.
func Hurried(fsys FS) FS { return hurriedFS{fsys} }

type hurriedFS struct{ FS }

func (hurriedFS) Sleep(time.Duration) {}

// A pacer sends the pieces of a background writer to the device, one at a time. A piece that takes long has waited in
// the same queue as the fsyncs that receipts wait for. So after a slow piece the pacer backs off, and lets that queue
// drain.
type pacer struct {
	fsys       FS
	backoff    time.Duration // backoff doubles after a slow piece, and falls by a quarter after a fast one.
	due, ended time.Time     // due and ended are when the last piece was due to start, and when it ended.
}

// writeBack writes the piece at offset to the device, and waits until the piece is there. The piece is due one interval
// after the previous piece was due. If the device is slow, the piece also waits for the backoff, but for at most
// maxDelay, after the previous piece ended. writeBack returns how long it backed off.
func (p *pacer) writeBack(f File, offset int64, interval, maxDelay time.Duration) (backedOff time.Duration, err error) {
	now := time.Now()
	backedOff = max(0, p.ended.Add(min(p.backoff, maxDelay)).Sub(now))
	wait := max(backedOff, min(interval, p.due.Add(interval).Sub(now)))
	p.due = now.Add(wait) // If the sleep lasts too long, the next sleep is that much shorter.
	p.fsys.Sleep(wait)

	began := time.Now()
	err = f.WriteBack(offset, pieceBytes)
	p.ended = time.Now()

	took := p.ended.Sub(began)
	if took > slowPiece {
		p.backoff = min(2*max(p.backoff, took), maxBackoff)
	} else {
		p.backoff -= p.backoff / 4
	}
	return backedOff, err
}
