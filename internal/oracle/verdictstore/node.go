package verdictstore

import (
	"context"
	"errors"

	"github.com/keelhaul/keelhaul/internal/platform/node"
)

// RunWithNode runs the node while work keeps the follower up to date. When either ends it ends the other, and closes
// the follower.
func (f *Store) RunWithNode(ctx context.Context, n *node.Node, actor node.Actor, work func(context.Context) error) error {
	working, stop := context.WithCancel(context.WithoutCancel(ctx))
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		n.Fail(work(working))
	}()
	err := n.Run(ctx, actor)
	stop()
	<-stopped
	return errors.Join(err, f.Close())
}
