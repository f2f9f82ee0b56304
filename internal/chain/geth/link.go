package geth

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/rpc"
	"sync"
	"sync/atomic"

	"github.com/keelhaul/keelhaul/internal/core/evm/engineapi"
)

// A link calls the methods of package engineapi. It connects anew once its connection has broken.
type link struct {
	mu      sync.Mutex
	current *rpc.Client
	// open counts the calls that have no answer yet, also those whose caller has left.
	open atomic.Int64
}

// maxOpenCalls bounds link.open, which grows while the engine is paused.
const maxOpenCalls = 4096

var errTooManyCalls = errors.New("the engine has too many calls to answer")

// connect returns the link's connection, which always leads to the same process.
func (l *link) connect(ctx context.Context, c Client) (*rpc.Client, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.current == nil {
		conn, err := c.dial(ctx, engineapi.LegsSocket)
		if errors.Is(err, fs.ErrNotExist) {
			err = fmt.Errorf("%w; start this release's `keelhaul engine` there", err)
		}
		if err != nil {
			return nil, err
		}
		l.current = rpc.NewClient(conn)
	}
	return l.current, nil
}

// drop closes a connection, which ends the calls on it.
func (l *link) drop(connection *rpc.Client) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.current == connection {
		l.current = nil
	}
	_ = connection.Close() // It may be closed already.
}

// call calls a method. After an error, the caller must not look at result.
func (l *link) call(ctx context.Context, c Client, method string, args, result any) error {
	connection, err := l.connect(ctx, c)
	if err != nil {
		return err
	}
	if err = l.callOn(ctx, connection, method, args, result); !errors.Is(err, rpc.ErrShutdown) {
		return err
	}
	// The connection had broken before the call.
	if connection, err = l.connect(ctx, c); err != nil {
		return err
	}
	return l.callOn(ctx, connection, method, args, result)
}

func (l *link) callOn(ctx context.Context, connection *rpc.Client, method string, args, result any) error {
	if l.open.Add(1) > maxOpenCalls {
		l.open.Add(-1)
		return errTooManyCalls
	}
	done := make(chan error, 1)
	go func() { // Even the sending waits while the engine is paused.
		defer l.open.Add(-1)
		done <- connection.Call(method, args, result)
	}()
	select {
	case <-ctx.Done():
		return ctx.Err()
	case err := <-done:
		if _, isAnswer := errors.AsType[rpc.ServerError](err); err != nil && !isAnswer {
			l.drop(connection)
		}
		return err
	}
}

// close ends the link's connection, if it has one.
func (l *link) close() {
	l.mu.Lock()
	connection := l.current
	l.mu.Unlock()
	if connection != nil {
		l.drop(connection)
	}
}
