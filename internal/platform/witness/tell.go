package witness

import (
	"context"
	"encoding/base64"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protobuf"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
	"github.com/keelhaul/keelhaul/internal/platform/nodecall"
	"github.com/keelhaul/keelhaul/internal/platform/ratelimit"
)

// This file lets a node answer the members although they cannot send it a message: an oracle, or the node of a chain that
// waits to be listed. It calls protocol.SeenPath, and the response has the ticket that its next call must echo.

const (
	tellInterval = 250 * time.Millisecond
	tellTimeout  = time.Second
	ticketHeader = "Keelhaul-Ticket"
)

// KeepTelling tells every member what seen returns, until ctx ends.
func KeepTelling(ctx context.Context, network *config.Network, seen func() protocol.Seen) {
	var tellers sync.WaitGroup
	defer tellers.Wait()
	var isBeingTold sync.Map // A silent member must not hold up the others.
	for ; ctx.Err() == nil; rpcclient.Sleep(ctx, tellInterval) {
		for _, member := range listeners(network) {
			if _, isBusy := isBeingTold.LoadOrStore(member, true); isBusy {
				continue
			}
			tellers.Go(func() {
				defer isBeingTold.Delete(member)
				if ticket := tell(ctx, network, member, seen()); ticket != 0 {
					answer := seen()
					answer.Ticket = ticket
					tell(ctx, network, member, answer)
				}
			})
		}
	}
}

// TellOnce tells every member one last thing, and returns within a second.
func TellOnce(network *config.Network, seen protocol.Seen) {
	var tellers sync.WaitGroup
	for _, member := range listeners(network) {
		tellers.Go(func() { tell(context.Background(), network, member, seen) })
	}
	tellers.Wait()
}

// listeners returns the members. An outsider's oracle knows only a gateway, and no member would believe it.
func listeners(network *config.Network) []string {
	return slices.DeleteFunc(network.CurrentTopology().Names(config.Settlement), func(name string) bool { return name == config.AnyGateway })
}

// tell returns the member's ticket, or 0. It ignores a failure, because it is called again.
func tell(ctx context.Context, network *config.Network, member string, seen protocol.Seen) (ticket uint64) {
	ctx, cancel := context.WithTimeout(ctx, tellTimeout)
	defer cancel()
	url := fmt.Sprintf("%s%s?height=%d&seen=%s&%s", network.Locate(member).URL(), protocol.SeenPath, seen.Height,
		base64.RawURLEncoding.EncodeToString(protobuf.Encode(&seen)), network.AddresseeQuery(member))
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return 0
	}
	response, err := nodecall.Do(request, http.DefaultClient)
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	ticket, _ = strconv.ParseUint(response.Header.Get(ticketHeader), 10, 64)
	return ticket
}

// Listen returns a member's handler of protocol.SeenPath. Anyone may run an oracle, so only a node with a certificate is
// heard. hear returns the ticket that the node has yet to echo, or 0.
func Listen(hear func(ctx context.Context, from string, seen *protocol.Seen) (ticket uint64, err error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		caller := ratelimit.CallingWitness(r.Context())
		if caller.Role != config.Oracle && caller.Role != config.ChainRole {
			w.WriteHeader(http.StatusForbidden)
			return
		}
		seen, err := seenIn(r)
		if err != nil {
			w.WriteHeader(http.StatusBadRequest)
			return
		}
		ticket, err := hear(r.Context(), caller.Name, seen)
		if err != nil {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		w.Header().Set(ticketHeader, strconv.FormatUint(ticket, 10))
	}
}

func seenIn(r *http.Request) (seen *protocol.Seen, err error) {
	seen, query := new(protocol.Seen), r.URL.Query()
	encoded, err := base64.RawURLEncoding.DecodeString(query.Get("seen"))
	if err == nil {
		err = protobuf.Decode(encoded, seen)
	}
	if err == nil {
		seen.Height, err = strconv.ParseUint(query.Get("height"), 10, 64)
	}
	return seen, err
}
