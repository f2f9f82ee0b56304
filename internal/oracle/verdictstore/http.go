package verdictstore

import (
	"bufio"
	"context"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
	"github.com/keelhaul/keelhaul/internal/platform/ratelimit"
)

const (
	feedPath  = "/record/v1"
	feedBytes = 16 << 20         // a reader holds a busy block in memory, and its address answers for that
	maxStall  = 30 * time.Second // of a reader, for one block
)

// PollWait is how long a request for the next block is held. An empty answer means that a block is overdue.
func PollWait(g *genesis.Genesis) time.Duration {
	return time.Duration(g.SettlementBlockMs) * time.Millisecond * 3 / 2
}

// ServeRecord offers the record to anyone, at GET /record/v1?from=N.
func (f *Store) ServeRecord(mux *http.ServeMux) {
	mux.HandleFunc("GET "+feedPath, func(w http.ResponseWriter, r *http.Request) {
		from, err := strconv.ParseUint(r.URL.Query().Get("from"), 10, 64)
		if err != nil {
			http.Error(w, "set from to the number of a settlement block, in decimal", http.StatusBadRequest)
			return
		}
		if head := f.Head(); head.Height < from {
			fairqueue.Wait(r.Context(), func() {
				select {
				case <-head.Superseded:
				case <-time.After(PollWait(f.genesis)):
				case <-r.Context().Done():
				}
			})
		}
		if !ratelimit.Of(r.Context()).Hold(fairqueue.Of(r.Context()), feedBytes) {
			http.Error(w, "too many readers; ask another member", http.StatusServiceUnavailable)
			return
		}
		w.Header().Set("Content-Type", "application/octet-stream")
		if f.WriteStream(impatient{w}, from) != nil {
			panic(http.ErrAbortHandler) // so that the reader sees a broken answer, not a short one
		}
	})
}

// impatient drops a reader who stops reading.
type impatient struct{ http.ResponseWriter }

func (w impatient) Write(p []byte) (int, error) {
	if err := http.NewResponseController(w.ResponseWriter).SetWriteDeadline(time.Now().Add(maxStall)); err != nil {
		return 0, err
	}
	return w.ResponseWriter.Write(p)
}

// HTTPSource returns the feed of the node at url.
func HTTPSource(url string) Source {
	return func(ctx context.Context, from uint64, read func(*bufio.Reader) error) error {
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, fmt.Sprintf("%s%s?from=%d", url, feedPath, from), nil)
		if err != nil {
			return err
		}
		ratelimit.AddNodeToken(request)
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if response.StatusCode != http.StatusOK {
			return fmt.Errorf("%s answers %s", url, response.Status)
		}
		return read(bufio.NewReader(response.Body))
	}
}
