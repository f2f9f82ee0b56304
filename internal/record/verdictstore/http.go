package verdictstore

import (
	"bufio"
	"context"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
	"github.com/keelhaul/keelhaul/internal/platform/nodecall"
	"github.com/keelhaul/keelhaul/internal/platform/ratelimit"
)

const (
	recordPath = "/record/v1"
	// removedHeader names, once for each, the removed gateways that a member knows of. Nobody dials an oracle, so one
	// with an old network.toml could not learn them otherwise.
	removedHeader = "Keelhaul-Removed-Gateway"
	// bytesPerReader is charged to the memory allowance of a reader's IP address, since a reader keeps a busy block in
	// memory.
	bytesPerReader = 16 << 20
	// writeTimeout is how long a reader may take to receive one block.
	writeTimeout = 30 * time.Second
)

// PollWait returns how long a request for the next block waits: one and a half block times. A block is due in every
// block time, so an empty answer means that a block is overdue.
func PollWait(g *genesis.Genesis) time.Duration {
	return time.Duration(g.SettlementBlockMs) * time.Millisecond * 3 / 2
}

// ServeRecord offers the record stream to anyone, at GET /record/v1?from=N.
func (store *Store) ServeRecord(mux *http.ServeMux, network *config.Network) {
	mux.HandleFunc("GET "+recordPath, func(w http.ResponseWriter, r *http.Request) {
		from, err := strconv.ParseUint(r.URL.Query().Get("from"), 10, 64)
		if err != nil {
			http.Error(w, "set from to the number of a settlement block, in decimal", http.StatusBadRequest)
			return
		}
		if head := store.Head(); head.Height < from {
			fairqueue.Wait(r.Context(), func() {
				select {
				case <-head.Superseded:
				case <-time.After(PollWait(store.genesis)):
				case <-r.Context().Done():
				}
			})
		}
		if !ratelimit.Of(r.Context()).Hold(fairqueue.Of(r.Context()), bytesPerReader) {
			http.Error(w, "too many readers; ask another member", http.StatusServiceUnavailable)
			return
		}
		w.Header().Set("Content-Type", "application/octet-stream")
		for _, name := range network.Removed() {
			w.Header().Add(removedHeader, name)
		}
		if store.WriteStream(deadlineWriter{w}, from) != nil {
			panic(http.ErrAbortHandler) // so that the reader sees a broken answer, not a short one
		}
	})
}

// A deadlineWriter sets a deadline before each write, so that a reader who stops reading is dropped.
type deadlineWriter struct{ http.ResponseWriter }

func (w deadlineWriter) Write(p []byte) (int, error) {
	if err := http.NewResponseController(w.ResponseWriter).SetWriteDeadline(time.Now().Add(writeTimeout)); err != nil {
		return 0, err
	}
	return w.ResponseWriter.Write(p)
}

// HTTPSource returns the Source that reads the record endpoint of a member.
func HTTPSource(network *config.Network, member string) Source {
	url, addressee := network.Locate(member).URL(), network.AddresseeQuery(member)
	return func(ctx context.Context, from uint64, read func(*bufio.Reader) error) error {
		request, err := http.NewRequestWithContext(
			ctx,
			http.MethodGet,
			fmt.Sprintf("%s%s?from=%d&%s", url, recordPath, from, addressee),
			nil,
		)
		if err != nil {
			return err
		}
		response, err := nodecall.Do(request, http.DefaultClient)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if response.StatusCode != http.StatusOK {
			return fmt.Errorf("%s answers %s", url, response.Status)
		}
		network.LearnRemoved(response.Header.Values(removedHeader))
		return read(bufio.NewReader(response.Body))
	}
}
