package node

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/config"
)

// resolveTimeout bounds the wait for the addresses of the node's own host name.
const resolveTimeout = 5 * time.Second

// errNotOwn is wrapped by the error about a host that is not this machine, as far as the machine can tell.
var errNotOwn = errors.New("this machine has no such address")

// listen binds one of the node's addresses, and no other address of the machine.
func (n *Node) listen(address string) (net.Listener, error) {
	host, port, _ := net.SplitHostPort(address)
	switch {
	case host == "" || config.IsLoopback(host):
		return bind(host, port)
	case n.Net.ListenHost != "":
		return bind(n.Net.ListenHost, port)
	}
	listener, err := bindHost(host, port)
	switch {
	case !errors.Is(err, errNotOwn):
		return listener, err
	case n.Net.MayHaveOlderHosts():
		n.Logger.Warn("listening on every interface; name one with --listen or KEELHAUL_LISTEN", "port", port, "reason", err)
		return bind("", port)
	}
	return nil, fmt.Errorf("%w; correct %s, or if that address leads here, as behind NAT, name one to listen on with --listen or "+
		"KEELHAUL_LISTEN", err, config.TopologyFile)
}

// bindHost binds all addresses of a host that this machine has. Loopback ones do not count: many systems resolve their own
// name to one, where no other machine could reach the node.
func bindHost(host, port string) (net.Listener, error) {
	addresses, err := resolve(host)
	if err != nil {
		return nil, fmt.Errorf("listen on %s: %w (%v)", host, errNotOwn, err)
	}
	var listeners []net.Listener
	for _, address := range slices.DeleteFunc(slices.Clone(addresses), netip.Addr.IsLoopback) {
		switch listener, err := bind(address.String(), port); {
		case err == nil:
			listeners = append(listeners, listener)
		case !errors.Is(err, syscall.EADDRNOTAVAIL) && !errors.Is(err, syscall.EAFNOSUPPORT):
			return nil, errors.Join(err, closeAll(listeners))
		}
	}
	switch len(listeners) {
	case 0:
		return nil, fmt.Errorf("listen on %s, which is %v here: %w beyond loopback", host, addresses, errNotOwn)
	case 1:
		return listeners[0], nil
	}
	return joinListeners(listeners), nil
}

// resolve returns each address of a host once.
func resolve(host string) ([]netip.Addr, error) {
	if address, err := netip.ParseAddr(host); err == nil {
		return []netip.Addr{address}, nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), resolveTimeout)
	defer cancel()
	addresses, err := net.DefaultResolver.LookupNetIP(ctx, "ip", host)
	for i := range addresses {
		addresses[i] = addresses[i].Unmap()
	}
	slices.SortFunc(addresses, netip.Addr.Compare)
	return slices.Compact(addresses), err
}

func bind(host, port string) (net.Listener, error) {
	listener, err := net.Listen("tcp", net.JoinHostPort(host, port))
	if errors.Is(err, syscall.EADDRINUSE) {
		return nil, fmt.Errorf("port %s is in use; stop what holds it, or change this node's address in %s",
			port, config.TopologyFile)
	}
	return listener, err
}

func closeAll(listeners []net.Listener) (err error) {
	for _, listener := range listeners {
		err = errors.Join(err, listener.Close())
	}
	return err
}

// A jointListener accepts the connections of several listeners.
type jointListener struct {
	parts    []net.Listener
	accepted chan acceptance
	closed   chan struct{}
	closing  sync.Once
}

// An acceptance is the result of one Accept.
type acceptance struct {
	conn net.Conn
	err  error
}

func joinListeners(parts []net.Listener) *jointListener {
	j := &jointListener{parts: parts, accepted: make(chan acceptance), closed: make(chan struct{})}
	for _, part := range parts {
		go j.forward(part)
	}
	return j
}

func (j *jointListener) forward(part net.Listener) {
	for {
		conn, err := part.Accept()
		select {
		case j.accepted <- acceptance{conn, err}:
		case <-j.closed:
			if err == nil {
				conn.Close()
			}
			return
		}
	}
}

func (j *jointListener) Accept() (net.Conn, error) {
	select {
	case next := <-j.accepted:
		return next.conn, next.err
	case <-j.closed:
		return nil, net.ErrClosed
	}
}

func (j *jointListener) Close() error {
	j.closing.Do(func() { close(j.closed) })
	return closeAll(j.parts)
}

func (j *jointListener) Addr() net.Addr { return j.parts[0].Addr() }
