package settlement

import (
	"bufio"
	"bytes"
	"context"
	"log/slog"
	"testing"

	"github.com/keelhaul/keelhaul/internal/record/rules/rulestest"
	"github.com/keelhaul/keelhaul/internal/record/verdictstore"
	"github.com/keelhaul/keelhaul/internal/record/verdictstore/storetest"
)

// The record lacks block 1. The log gives more blocks than the queue holds, and the peer lacks the newest of them.
func TestARecordThatLacksBlocksHoldsUpNoLogAndJoinsUpWithIt(t *testing.T) {
	g := rulestest.SmallGame(t)
	g.EndBlocksUntil(3 * verdictstore.MaxLag)
	peer := storetest.FilledStore(t, g, 99, 2*verdictstore.MaxLag)
	w := newBlockWriter(storetest.FilledStore(t, g, 99, 0), slog.New(slog.DiscardHandler))
	source := func(_ context.Context, from uint64, read func(*bufio.Reader) error) error {
		var stream bytes.Buffer
		_ = peer.WriteStream(&stream, from, true) // The reader finds out.
		return read(bufio.NewReader(&stream))
	}
	w.sources = func() []verdictstore.Source { return []verdictstore.Source{source} }
	w.SkipTo(1)
	for _, b := range g.Blocks[1:] {
		w.WriteBlock(&PendingBlock{Number: b.Number, TimeMs: b.TimeMs, Body: b.Body})
	}
	ctx, cancel := context.WithCancel(t.Context())
	go func() { _ = w.run(ctx) }() // Only the result counts.
	defer func() { cancel(); <-w.stopped }()
	if must(t, w.WaitDurable(g.Height)); w.store.Head().Hash != g.Hash {
		t.Error("the record ends with another block")
	}
}
