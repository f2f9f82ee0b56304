package verdictstore

import (
	"context"
	"errors"
	"sync"

	"github.com/keelhaul/keelhaul/internal/platform/node"
)

// RunWithNode runs the node's event loop with actor, while work keeps the Store up to date on another goroutine. When
// either of the two ends, RunWithNode ends the other, and then closes the Store. ProveWith must have been called.
func (store *Store) RunWithNode(
	ctx context.Context,
	n *node.Node,
	actor node.Actor,
	work func(context.Context) error,
) error {
	working, stop := context.WithCancel(context.WithoutCancel(ctx))
	var workers sync.WaitGroup
	workers.Go(func() { n.Fail(work(working)) })
	workers.Go(func() { store.keepProving(working) })
	workers.Go(func() { store.sortSalvageWhenCurrent(working) })
	err := n.Run(ctx, actor)
	stop()
	workers.Wait()
	return errors.Join(err, store.Close())
}
