package transport

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/config"
)

// Links are one-way, so no message reaches the old process of a replica that has moved, while each of its dials ends a
// connection of its successor. So a replica that hears few of its peers asks the others where they dial it, and asks
// who listens there. A chain's node asks the sequencers. It gives way only to a process that runs at that moment, and has a certificate with its name.

const (
	// addressTransfer names the transfer that returns the address at which the asker is dialled.
	addressTransfer = "address"
	// processTransfer names the transfer that returns a random number, which tells this process from any other.
	processTransfer = "process"
	// displacedLimit is how long a displaced process waits before it stops. It may be the successor, whose peers have
	// yet to get the new network.toml.
	displacedLimit = 10 * time.Second
)

// AwaitDisplacement returns an error once a node's peers have dialled another process in its place for displacedLimit.
// Meanwhile its links dial nobody. It returns nil at Close, and at once on a gateway.
func (t *Transport) AwaitDisplacement() error {
	if !t.self.Role.HasPeerPort() {
		return nil
	}
	process := fmt.Sprint(rand.Uint64())
	t.offerText(processTransfer, func(config.Node) string { return process })
	t.offerText(addressTransfer, func(asker config.Node) string { return t.network.Locate(asker.Name).Peer })
	var since time.Time
	for {
		select {
		case <-time.After(moveCheckInterval):
		case <-t.ctx.Done():
			return nil
		}
		rival := t.findRival(process)
		switch wasDisplaced := t.isDisplaced.Swap(rival != ""); {
		case rival == "":
		case !wasDisplaced:
			since = time.Now()
			t.log.Warn("the peers dial another process under this node's name", "address", rival)
		case time.Since(since) >= displacedLimit:
			return fmt.Errorf("the peers dial another process under this node's name, at %s; if the node was moved, "+
				"disable it on its old machine, and ship %s to every host", rival, config.TopologyFile)
		}
	}
}

func (l *link) dialUnlessDisplaced() (*stripedConn, error) {
	if l.transport.isDisplaced.Load() {
		return nil, errors.New("another process has this node's name")
	}
	return l.transport.dial(l.transport.ctx, l.peer, hello{})
}

// findRival returns the address of another process with this node's name, if more peers dial such a process than have
// been heard since the last call. Otherwise it returns "".
func (t *Transport) findRival(process string) (rival string) {
	peers := slices.DeleteFunc(t.network.CurrentTopology().Names(diallersOf(t.self.Role)), func(name string) bool { return name == t.self.Name })
	var silent []string
	for _, peer := range peers {
		if l := t.linkTo(peer); l != nil && !l.wasHeard.Swap(false) {
			silent = append(silent, peer)
		}
	}
	needed := len(peers) - len(silent) + 1
	if t.self.Role == config.ChainRole { // Only the leader need send to it, so it asks only if it has heard none.
		if needed = len(peers)/2 + 1; len(silent) < len(peers) {
			return ""
		}
	}
	if len(silent) < needed {
		return ""
	}
	rivals := make(chan string, len(silent))
	for _, peer := range silent {
		go func() { rivals <- t.rivalDialledBy(peer, process) }()
	}
	for range silent {
		if rival = <-rivals; rival != "" {
			if needed--; needed == 0 {
				return rival
			}
		}
	}
	return ""
}

// diallersOf returns the role whose word counts on where a node is dialled.
func diallersOf(role config.Role) config.Role {
	if role == config.ChainRole {
		return config.Sequencer
	}
	return role
}

// rivalDialledBy returns the address at which a peer dials this node, if another process answers there, and otherwise "".
func (t *Transport) rivalDialledBy(peer, process string) string {
	dialled := t.self
	if dialled.Peer = t.fetchText(t.network.Locate(peer), addressTransfer); dialled.Peer == "" {
		return ""
	}
	if other := t.fetchText(dialled, processTransfer); other == "" || other == process {
		return ""
	}
	return dialled.Peer
}

// offerText offers a short text to the nodes of this node's role, and to those for which it speaks.
func (t *Transport) offerText(transfer string, text func(asker config.Node) string) {
	t.Offer(transfer, func(asker config.Node, _ []byte, w io.Writer) error {
		if asker.Role != t.self.Role && diallersOf(asker.Role) != t.self.Role {
			return ErrForbidden
		}
		_, err := io.WriteString(w, text(asker))
		return err
	})
}

// fetchText returns "" after any failure.
func (t *Transport) fetchText(from config.Node, transfer string) string {
	var text []byte
	err := t.fetch(t.ctx, from, transfer, nil, func(r *bufio.Reader) (err error) {
		const maxBytes = 1 << 10
		text, err = io.ReadAll(io.LimitReader(r, maxBytes))
		return err
	})
	if err != nil {
		return ""
	}
	return string(text)
}
