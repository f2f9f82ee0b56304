package transport

import (
	"bufio"
	"context"
	"io"
	"os"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/config"
)

func TestATransferFromANodeEndsWhenThatIsRemoved(t *testing.T) {
	network, sequencer, _ := serveSequencer(t)
	sequencer.Offer("feed", func(_ config.Node, _ []byte, w io.Writer) (err error) {
		for ; err == nil; time.Sleep(50 * time.Millisecond) {
			_, err = w.Write(make([]byte, writeBytes))
		}
		return err
	})
	dir := t.TempDir()
	if err := os.CopyFS(dir, os.DirFS(network.Dir)); err != nil {
		t.Fatal(err)
	}
	own, err := config.Load(dir)
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	wasRemoved := false
	err = newTransport(t, own, "replica").Fetch(ctx, "sequencer", "feed", nil, func(in *bufio.Reader) error {
		if _, err := config.AddNode(dir, config.NewNode{Role: config.Sequencer, Name: "fourth", Host: "127.0.0.1"}); err != nil {
			return err
		}
		if err := config.RemoveNode(dir, "sequencer"); err != nil {
			return err
		}
		wasRemoved = true
		_, err := io.Copy(io.Discard, in)
		return err
	})
	if !wasRemoved || ctx.Err() != nil {
		t.Fatalf("the removal did not end the transfer: %v", err)
	}
}
