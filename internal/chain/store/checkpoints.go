package store

import (
	"context"
	"errors"
	"io"
	"math"
	"time"

	"github.com/keelhaul/keelhaul/internal/chain/machine"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
)

// checkpointIfDue starts a checkpoint if the log has grown enough or the last checkpoint is old. Checkpoints bound the
// replay at a restart. They also let pruning advance, since pruning never passes the last checkpoint. For that reason,
// a checkpoint is due at the latest after a quarter of RetainMiB or half of RetainFor.
func (d *Store) checkpointIfDue(now time.Time, s *machine.State) {
	tuning, saved := &d.node.Net.Tuning, d.saved.Load()
	limit := min(checkpointRatio*max(minCheckpointBytes, saved.bytes), tuning.RetainMiB<<20/4)
	age := now.Sub(time.UnixMilli(s.SealMs(saved.block)))
	isMissing := saved.bytes == 0 && s.LastFinal() > s.Rules().BroughtNumber
	isStale := s.LastFinal() != saved.block && (d.grownBytes >= limit || age >= tuning.RetainFor/2)
	if d.checkpointing || d.failed || !(isMissing || isStale) {
		return
	}
	rate := float64(checkpointRate)
	if isMissing { // The keepers may have no checkpoint either.
		rate = math.Inf(1)
	}
	d.startCheckpoint(s, rate)
}

// CheckpointBeforeStop starts a checkpoint at full speed, if that spares a restart much of the replay.
func (d *Store) CheckpointBeforeStop(s *machine.State) {
	if !d.checkpointing && !d.failed && d.grownBytes > max(minCheckpointBytes, d.saved.Load().bytes) {
		d.startCheckpoint(s, math.Inf(1))
	}
}

// IsCheckpointing reports whether a checkpoint is being written.
func (d *Store) IsCheckpointing() bool { return d.checkpointing }

// startCheckpoint writes a checkpoint in the background, at that many bytes a second, unless the cashbook lags. No other may
// be under way.
func (d *Store) startCheckpoint(s *machine.State, rate float64) {
	if !d.isBooked(s.LastFinal()) {
		return
	}
	checkpoint := s.Checkpoint(d.log.Next())
	d.checkpointing = true
	d.grownBytes = 0
	d.jobs <- func(ctx context.Context) error {
		if err := d.writeCheckpoint(ctx, checkpoint, rate); err != nil {
			return err
		}
		d.node.Post(func(time.Time) { d.checkpointing = false })
		return nil
	}
}

// writeCheckpoint writes c at a limited rate. It fsyncs the log before the new file replaces the old one, so the log
// records that the checkpoint reflects are never less durable than the checkpoint.
func (d *Store) writeCheckpoint(ctx context.Context, c *machine.Checkpoint, bytesPerSecond float64) error {
	fsys := disk.OS
	if math.IsInf(bytesPerSecond, 1) {
		fsys = disk.Hurried(fsys)
	}
	err := disk.WriteFileOn(fsys, d.CheckpointPath(), func(w io.Writer) error {
		writeErr := c.Write(d.log.RateLimitedWriter(ctx, w, bytesPerSecond))
		return errors.Join(writeErr, d.log.Sync(), d.voucher.save())
	})
	if err != nil {
		return err
	}
	d.saved.Store(&savedCheckpoint{c.Final.Number, d.checkpointBytes(), d.saved.Load().serial + 1})
	return removeVersion1(d.node.DataDir)
}
