package node

import (
	"cmp"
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

// listen binds one of the node's addresses, and the one of --listen, and no other address of the machine.
func (n *Node) listen(address string) (net.Listener, error) {
	host, port, _ := net.SplitHostPort(address)
	extra := n.Net.ListenHost
	if host == "" || config.IsLoopback(host) {
		return bind(host, port)
	} else if net.ParseIP(extra).IsUnspecified() {
		return bind(extra, port)
	}
	addresses, unknown := resolve(host)
	if extra != "" {
		named, err := resolve(extra)
		if err != nil {
			return nil, fmt.Errorf("--listen: %w", err)
		}
		addresses = append(addresses, named...)
	}
	listener, err := bindOwn(addresses, port, config.IsLoopback(extra))
	if listener != nil || err != nil {
		return listener, err
	}
	err = cmp.Or(unknown, fmt.Errorf("this machine has none of the addresses %v beyond loopback", addresses))
	if n.Net.MayHaveOlderHosts() && extra == "" {
		n.Logger.Warn("listening on every interface; name one with --listen or KEELHAUL_LISTEN", "host", host, "port", port, "reason", err)
		return bind("", port)
	}
	return nil, fmt.Errorf("listen on %s: %w; correct %s, or if that host leads here, as behind NAT, name an address of this machine with "+
		"--listen or KEELHAUL_LISTEN", host, err, config.TopologyFile)
}

// bindOwn binds those of the addresses that this machine has, and returns nil if there is none. Many systems resolve their own name
// to a loopback address. Their nodes dial each other there, but no other machine can, so unless mayBeLocal is set that is not enough.
// Nor is a link-local one.
func bindOwn(addresses []netip.Addr, port string, mayBeLocal bool) (net.Listener, error) {
	var listeners []net.Listener
	isReachable := false
	for i, address := range addresses {
		if slices.Contains(addresses[:i], address) {
			continue
		}
		switch listener, err := bind(address.String(), port); {
		case err == nil:
			isLocal := address.IsLoopback() || (address.IsLinkLocalUnicast() && len(addresses) > 1)
			listeners, isReachable = append(listeners, listener), isReachable || mayBeLocal || !isLocal
		case !slices.ContainsFunc(notOwn, func(cause error) bool { return errors.Is(err, cause) }):
			return nil, errors.Join(err, closeAll(listeners))
		}
	}
	switch {
	case !isReachable:
		return nil, closeAll(listeners)
	case len(listeners) == 1:
		return listeners[0], nil
	}
	return joinListeners(listeners), nil
}

// notOwn has the errors of binding an address that the machine lacks, of a family that it lacks, or on an unknown link.
var notOwn = []error{syscall.EADDRNOTAVAIL, syscall.EAFNOSUPPORT, syscall.EINVAL, syscall.ENODEV}

// resolve returns the addresses of a host, with their zones.
func resolve(host string) (addresses []netip.Addr, err error) {
	if address, err := netip.ParseAddr(host); err == nil {
		return []netip.Addr{address}, nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), resolveTimeout)
	defer cancel()
	found, err := net.DefaultResolver.LookupIPAddr(ctx, host)
	for _, a := range found {
		if address, isValid := netip.AddrFromSlice(a.IP); isValid {
			addresses = append(addresses, address.Unmap().WithZone(a.Zone))
		}
	}
	return addresses, err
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
