package oracle

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
	"github.com/keelhaul/keelhaul/internal/platform/nodecall"
	"github.com/keelhaul/keelhaul/internal/record/verdictstore"
)

const (
	testimonyInterval = 250 * time.Millisecond
	testimonyTimeout  = time.Second
)

// testify tells every member how far this oracle has the record, until ctx ends. Members that have all
// restarted wait for that, since their disks may have gone back.
func testify(ctx context.Context, network *config.Network, store *verdictstore.Store) error {
	var tellers sync.WaitGroup
	defer tellers.Wait()
	var isBeingTold sync.Map // A silent member must not hold up the others.
	for ; ctx.Err() == nil; rpcclient.Sleep(ctx, testimonyInterval) {
		for _, member := range network.CurrentTopology().Names(config.Settlement) {
			if _, isBusy := isBeingTold.LoadOrStore(member, true); isBusy {
				continue
			}
			if member == config.AnyGateway { // No member would believe an outsider.
				continue
			}
			tellers.Go(func() {
				defer isBeingTold.Delete(member)
				_, last := store.Blocks().Range()
				tellHeight(ctx, network, member, max(last, store.Head().Height))
			})
		}
	}
	return nil
}

// tellHeight ignores a failure, because it is called again.
func tellHeight(ctx context.Context, network *config.Network, member string, height uint64) {
	ctx, cancel := context.WithTimeout(ctx, testimonyTimeout)
	defer cancel()
	url := fmt.Sprintf("%s%s?height=%d&%s", network.Locate(member).URL(), protocol.SeenPath, height, network.AddresseeQuery(member))
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return
	}
	if response, err := nodecall.Do(request, http.DefaultClient); err == nil {
		response.Body.Close()
	}
}
