package verdictstore

import (
	"context"
	"errors"

	"github.com/keelhaul/keelhaul/internal/platform/node"
)

// RunWithNode runs the node's event loop with actor, while work keeps the Store up to date on another goroutine. When
// either of the two ends, RunWithNode ends the other, and then closes the Store.
func (store *Store) RunWithNode(
	ctx context.Context,
	n *node.Node,
	actor node.Actor,
	work func(context.Context) error,
) error {
	working, stop := context.WithCancel(context.WithoutCancel(ctx))
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		n.Fail(work(working))
	}()
	err := n.Run(ctx, actor)
	stop()
	<-stopped
	return errors.Join(err, store.Close())
}
