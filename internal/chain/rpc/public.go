package rpc

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strconv"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/keelhaul/keelhaul/internal/chain/history"
	"github.com/keelhaul/keelhaul/internal/chain/machine"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
	"github.com/keelhaul/keelhaul/internal/platform/ratelimit"
	"github.com/keelhaul/keelhaul/internal/rollup/blockstore"
	"github.com/keelhaul/keelhaul/internal/rollup/copies"
	"github.com/keelhaul/keelhaul/promise"
)

const (
	// An answer with blocks ends once it has either that many blocks, or that many transactions.
	maxPublicBlocks, maxPublicTxs = 1024, 20_000
	// publicReaderBytes is charged to a reader's memory allowance, since it keeps a part of a block in memory.
	publicReaderBytes = 4 << 20
	// publicWriteTimeout is how long a reader may hold up one write.
	publicWriteTimeout = 30 * time.Second
)

// publicData serves a chain's final blocks and its checkpoint to anyone.
type publicData struct {
	history        *history.History
	checkpointPath string
	published      func() *machine.Progress
	readers        stateReaders
}

// admitting returns a handler that calls serve if the chain and the reader's allowance permit.
func (d *publicData) admitting(serve func(http.ResponseWriter, *http.Request) error) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		switch {
		case !d.published().CaughtUp || !d.history.IsRepaired():
			http.Error(w, "this node is catching up", http.StatusServiceUnavailable)
		case !ratelimit.Of(r.Context()).Hold(fairqueue.Of(r.Context()), publicReaderBytes):
			http.Error(w, "too many readers", http.StatusServiceUnavailable)
		case serve(w, r) != nil:
			panic(http.ErrAbortHandler) // so that the reader sees a broken answer, not a short one
		}
	}
}

func (d *publicData) serveBlocks(w http.ResponseWriter, r *http.Request) error {
	from, err := strconv.ParseUint(r.URL.Query().Get("from"), 10, 63)
	if err != nil {
		http.Error(w, "set from to the number of a block, in decimal", http.StatusBadRequest)
		return nil
	}
	first := promise.BlockNumber(from)
	oldest, err := d.history.Oldest()
	if err == nil && first < oldest {
		http.Error(w, fmt.Sprintf("the blocks before %d are pruned or lost; begin with the state", oldest), http.StatusGone)
		return nil
	}
	w.Header().Set("Content-Type", "application/x-ndjson")
	last := min(d.published().Final, first+maxPublicBlocks-1)
	for number, txs := first, uint64(0); err == nil && number <= last && txs < maxPublicTxs; number++ {
		var b *history.Block
		if b, err = d.history.Block(number); err == nil {
			txs += b.Positions()
			err = d.writeBlock(timedWriter{w, context.Background()}, b)
		}
	}
	return err
}

// writeBlock writes a PublicBlock. It holds only one run of the transactions in memory at a time.
func (d *publicData) writeBlock(w io.Writer, b *history.Block) error {
	rest, text, separator := machine.PublicBlock{Hash: b.Hash, Header: genesis.Head(b.Header)}, []byte(`{"txs":[`), ""
	for _, part := range b.Parts {
		encoded, err := d.history.Blocks.Read(part, nil)
		if err != nil {
			return err
		}
		record, err := blockstore.Decode(encoded)
		run := cmp.Or(record.Run, new(blockstore.Run))
		if err != nil || run.IsLost() {
			return history.ErrLost(b.Header.Number)
		}
		rest.FillerNonce, rest.Credits = record.Outcome.FillerNonce, hexutil.Bytes(record.Outcome.Credits)
		for _, leg := range run.Legs {
			text, separator = fmt.Appendf(text, `%s"0x%x"`, separator, leg.Raw), ","
		}
		if _, err := w.Write(text); err != nil {
			return err
		}
		text = text[:0]
	}
	others, _ := json.Marshal(&rest) // No field can fail to encode.
	_, err := fmt.Fprintf(w, "%s],%s\n", text, others[len("{"):])
	return err
}

// serveState sends the checkpoint. That shows what the legs of open blocks did, so it waits until those have sealed.
func (d *publicData) serveState(w http.ResponseWriter, r *http.Request) error {
	w.Header().Set("Content-Type", "application/octet-stream")
	if err := http.NewResponseController(w).Flush(); err != nil {
		return err
	}
	path := d.checkpointPath
	file, err := os.Stat(path)
	if err != nil {
		return err
	}
	wanted, leave := d.readers.join(file)
	defer leave()
	ctx, cancel := context.WithCancel(r.Context())
	defer cancel()
	defer context.AfterFunc(wanted, func() {
		cancel()
		http.NewResponseController(w).SetWriteDeadline(time.Now())
	})()
	// The first write comes after the file has been opened, so the file has no leg beyond the cursor of that moment.
	return copies.ServeCheckpoint(path, &gatedWriter{w: timedWriter{w, wanted}, open: func() error {
		return d.awaitShown(ctx, d.published().Cursor.Block)
	}})
}

// awaitShown waits until clients may see a block.
func (d *publicData) awaitShown(ctx context.Context, block promise.BlockNumber) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	for d.published().Shown < block {
		if fairqueue.Wait(ctx, func() { rpcclient.Sleep(ctx, 100*time.Millisecond) }); ctx.Err() != nil {
			return errors.New("the open blocks have not sealed")
		}
	}
	return nil
}

// A gatedWriter calls open before its first write.
type gatedWriter struct {
	w    io.Writer
	open func() error
}

func (g *gatedWriter) Write(p []byte) (int, error) {
	if g.open != nil {
		if err := g.open(); err != nil {
			return 0, err
		}
		g.open = nil
	}
	return g.w.Write(p)
}

// A timedWriter sets a deadline before each write, so that a reader who stops reading is dropped.
type timedWriter struct {
	http.ResponseWriter
	ctx context.Context // No write begins after ctx has ended.
}

func (w timedWriter) Write(p []byte) (int, error) {
	http.NewResponseController(w.ResponseWriter).SetWriteDeadline(time.Now().Add(publicWriteTimeout))
	if err := w.ctx.Err(); err != nil {
		return 0, err
	}
	return w.ResponseWriter.Write(p)
}
