package verdictstore

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/api"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
	"github.com/keelhaul/keelhaul/internal/platform/nodecall"
	"github.com/keelhaul/keelhaul/internal/platform/ratelimit"
	"github.com/keelhaul/keelhaul/internal/platform/store"
)

const (
	recordPath, storedPath = api.RecordPath, api.StoredRecordPath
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

// ServeRecord offers the record stream to anyone, at GET /record/v1?from=N. isReady gives StreamHeader.Ready.
func (s *Store) ServeRecord(mux *http.ServeMux, network *config.Network, isReady func() bool) {
	mux.HandleFunc("GET "+recordPath, func(w http.ResponseWriter, r *http.Request) {
		from, err := strconv.ParseUint(r.URL.Query().Get("from"), 10, 64)
		if err != nil {
			http.Error(w, "set from to the number of a settlement block, in decimal", http.StatusBadRequest)
			return
		}
		if from != withCheckpoint {
			s.awaitNextBlock(r.Context(), from, PollWait(s.genesis))
		}
		for _, name := range network.RemovedToTell() {
			w.Header().Add(removedHeader, name)
		}
		serveBlocks(w, r, func(w io.Writer) error { return s.WriteStream(w, from, isReady()) })
	})
	mux.HandleFunc("GET "+opinionPath, s.serveOpinions(isReady))
	mux.HandleFunc("GET "+storedPath, serveSpan(s.blocks.Send))
	mux.HandleFunc("GET "+api.RootsPath, serveSpan(s.sendRoots))
}

func serveSpan(send func(io.Writer, store.Span) error) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		first, firstErr := strconv.ParseUint(r.URL.Query().Get("first"), 10, 64)
		last, lastErr := strconv.ParseUint(r.URL.Query().Get("last"), 10, 64)
		if firstErr != nil || lastErr != nil {
			http.Error(w, "set first and last to the numbers of settlement blocks, in decimal", http.StatusBadRequest)
			return
		}
		serveBlocks(w, r, func(w io.Writer) error { return send(w, store.Span{First: first, Last: last}) })
	}
}

func serveBlocks(w http.ResponseWriter, r *http.Request, write func(io.Writer) error) {
	if !ratelimit.Of(r.Context()).Hold(fairqueue.Of(r.Context()), bytesPerReader) {
		http.Error(w, "too many readers; ask another member", http.StatusServiceUnavailable)
		return
	}
	w.Header().Set("Content-Type", "application/octet-stream")
	if write(deadlineWriter{w}) != nil {
		panic(http.ErrAbortHandler) // so that the reader sees a broken answer, not a short one
	}
}

// A deadlineWriter sets a deadline before each write, so that a reader who stops reading is dropped.
type deadlineWriter struct{ http.ResponseWriter }

func (w deadlineWriter) Write(p []byte) (int, error) {
	if err := http.NewResponseController(w.ResponseWriter).SetWriteDeadline(time.Now().Add(writeTimeout)); err != nil {
		return 0, err
	}
	return w.ResponseWriter.Write(p)
}

func (w deadlineWriter) Flush() error { return http.NewResponseController(w.ResponseWriter).Flush() }

// HTTPSource returns the Source that reads the record endpoint of a member.
func HTTPSource(network *config.Network, member string) Source {
	return func(ctx context.Context, from uint64, read func(*bufio.Reader) error) error {
		return get(ctx, network, member, fmt.Sprintf("%s?from=%d", recordPath, from), read)
	}
}

// HTTPPeer returns the store.Peer that reads the stored blocks of a member.
func HTTPPeer(network *config.Network, member string) store.Peer {
	return func(ctx context.Context, want store.Span, read func(*bufio.Reader) error) error {
		return get(ctx, network, member, fmt.Sprintf("%s?first=%d&last=%d", storedPath, want.First, want.Last), read)
	}
}

func get(ctx context.Context, network *config.Network, member, query string, read func(*bufio.Reader) error) error {
	url := network.Locate(member).URL()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url+query+"&"+network.AddresseeQuery(member), nil)
	if err != nil {
		return err
	}
	response, err := nodecall.Do(request, http.DefaultClient)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s answers %s", member, response.Status)
	}
	network.HearRemoved(member, response.Header.Values(removedHeader))
	return read(bufio.NewReader(response.Body))
}
