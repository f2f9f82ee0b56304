package client

import (
	"context"
	"net/http"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
)

// A request may wait in the sequencers' book for seconds, and over HTTP it keeps a connection meanwhile. If all turns are
// taken, such a request gives up its own. It still has its connection, so until it ends, urgent calls share a WebSocket.

const (
	// yieldAfter is how long a batch of requests keeps its turn while there is no free one.
	yieldAfter = 100 * time.Millisecond
	// maxSharedBytes is the size of the largest batch that shares a WebSocket. On a slow link it delays the others.
	maxSharedBytes = 16 << 10
	// openTimeout is how long a WebSocket may take to open, before its calls use HTTP instead.
	openTimeout = time.Second
	// redialAfter is how long after its dial a WebSocket that has failed is tried again.
	redialAfter = 5 * time.Second
)

// An overflow has the WebSockets that calls share while some HTTP connection has no turn. Its zero value is ready.
type overflow struct {
	mu sync.Mutex
	// current is nil unless a connection has no turn. Once the WebSockets are open, that ends within one attempt.
	current *socketSet
}

// A socketSet has a WebSocket for each URL.
type socketSet struct {
	// waiting counts the HTTP attempts that give up their turn. overflow.mu guards it.
	waiting int
	// users has those attempts and the ones on the sockets, which are closed when the last has ended.
	users   sync.WaitGroup
	sockets sync.Map // by URL, a *sharedSocket
}

type sharedSocket struct {
	since  time.Time
	dialed chan struct{}
	// socket is nil if it could not be opened, as behind some proxies.
	socket *rpcclient.Socket
}

// send makes an attempt of an urgent method. t is its turn if it may wait in the book, and otherwise nil.
func (o *overflow) send(request *http.Request, overHTTP rpcclient.Transport, t *turn) ([]byte, string, error) {
	if request.ContentLength > maxSharedBytes {
		return overHTTP(request)
	}
	url := request.URL.String()
	if set := o.join(); set != nil {
		defer set.users.Done()
		if socket := set.open(request.Context(), url); socket != nil {
			ctx, cancel := context.WithCancelCause(request.Context())
			defer cancel(nil)
			silence := time.AfterFunc(attemptTimeout, func() { cancel(errSilent) })
			defer silence.Stop()
			defer deferWhileWaiting(ctx, silence)()
			defer t.whenWanted(func(context.Context) { t.leave() })()
			return socket.Send(request.WithContext(ctx))
		}
	}
	defer t.whenWanted(func(attempt context.Context) {
		set := o.beginWaiting()
		defer o.endWaiting(set)
		if set.open(attempt, url) != nil {
			t.leave()
		}
		<-attempt.Done()
	})()
	return overHTTP(request)
}

func (o *overflow) beginWaiting() *socketSet {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.current == nil {
		o.current = new(socketSet)
	}
	o.current.waiting++
	o.current.users.Add(1)
	return o.current
}

func (o *overflow) endWaiting(set *socketSet) {
	o.mu.Lock()
	defer o.mu.Unlock()
	set.waiting--
	if set.waiting == 0 {
		o.current = nil
	}
	set.users.Done()
}

// join makes the caller a user of the current set, if there is one.
func (o *overflow) join() *socketSet {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.current != nil {
		o.current.users.Add(1)
	}
	return o.current
}

// open returns the socket for a URL to one of the set's users. It returns nil if that is not open before ctx ends.
func (set *socketSet) open(ctx context.Context, url string) *rpcclient.Socket {
	stored, exists := set.sockets.LoadOrStore(url, &sharedSocket{since: time.Now(), dialed: make(chan struct{})})
	shared := stored.(*sharedSocket)
	if !exists {
		go set.keepOpen(shared, url)
	}
	select {
	case <-shared.dialed:
		if shared.socket != nil && shared.socket.IsOpen() {
			return shared.socket
		}
		if time.Since(shared.since) >= redialAfter {
			set.sockets.CompareAndDelete(url, shared)
		}
	case <-ctx.Done():
	}
	return nil
}

func (set *socketSet) keepOpen(shared *sharedSocket, url string) {
	ctx, cancel := context.WithTimeout(context.Background(), openTimeout)
	defer cancel()
	shared.socket, _ = rpcclient.OpenSocket(ctx, url)
	close(shared.dialed)
	if shared.socket != nil {
		set.users.Wait()
		shared.socket.Close()
	}
}
