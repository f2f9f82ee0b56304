package devnet

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"time"
)

// A request is the one message that a client sends on a connection to control.sock. It gets a reply. A fault then lasts
// until the client closes its side of the connection, so a client that is killed leaves no fault in force. A second
// reply follows the undo.
type request struct {
	Fault
	StartNode string `json:"startNode,omitempty"`
	StopNode  string `json:"stopNode,omitempty"`
}

type reply struct {
	Targets []string `json:"targets,omitempty"`
	Added   Node     `json:"added,omitzero"`
	Error   string   `json:"error,omitempty"`
}

// controlPath returns the path of control.sock through the open directory, because a socket's address holds only 107
// bytes.
func controlPath(dir *os.File) string { return fmt.Sprintf("/proc/self/fd/%d/control.sock", dir.Fd()) }

func (n *Network) listen() (net.Listener, error) {
	if err := os.RemoveAll(controlPath(n.lock)); err != nil {
		return nil, err
	}
	return net.Listen("unix", controlPath(n.lock))
}

func (n *Network) serveControl(ctx context.Context, l net.Listener) {
	n.background.Go(func() {
		<-ctx.Done()
		l.Close()
	})
	for {
		conn, err := l.Accept()
		if err != nil {
			return
		}
		n.background.Go(func() { n.serveRequest(ctx, conn) })
	}
}

func (n *Network) serveRequest(ctx context.Context, conn net.Conn) {
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	answer := func(r reply, err error) {
		if err != nil {
			r.Error = err.Error()
		}
		_ = json.NewEncoder(conn).Encode(r) // a client that is gone needs no reply
	}
	var asked request
	if json.NewDecoder(conn).Decode(&asked) != nil {
		return
	}
	switch {
	case asked.StartNode != "":
		added, err := n.StartNode(ctx, asked.StartNode)
		answer(reply{Added: added}, err)
	case asked.StopNode != "":
		answer(reply{}, n.StopNode(asked.StopNode))
	default:
		targets, undo, err := n.Inject(ctx, asked.Fault)
		answer(reply{Targets: targets}, err)
		if err == nil {
			_, _ = io.Copy(io.Discard, conn)
			answer(reply{Targets: targets}, undo(ctx))
		}
	}
}

// callOwner sends a request to the process that runs the network in dir, and returns its one reply.
func callOwner(ctx context.Context, dir string, asked request) (r reply, err error) {
	conn, err := dialControl(dir)
	if err != nil {
		return r, notRunning(dir)
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	if err := errors.Join(json.NewEncoder(conn).Encode(asked), json.NewDecoder(conn).Decode(&r)); err != nil {
		return r, fmt.Errorf("the network in %s did not answer (%w); keelhaul status shows what it has done", dir, err)
	}
	if r.Error != "" {
		return r, errors.New(r.Error)
	}
	return r, nil
}

func notRunning(dir string) error {
	return fmt.Errorf("no network is running in %s; start one with keelhaul up --dir %[1]s", dir)
}

// InjectAt applies a fault to the network that another process runs in dir, and calls applied with the nodes that the
// fault hit. The fault is undone after d, or as soon as ctx ends, and InjectAt then returns.
func InjectAt(ctx context.Context, dir string, f Fault, d time.Duration, applied func(targets []string)) error {
	conn, err := dialControl(dir)
	if err != nil {
		return notRunning(dir)
	}
	defer conn.Close()
	var r reply
	replies := json.NewDecoder(conn)
	receive := func() error {
		if err := replies.Decode(&r); err != nil {
			return fmt.Errorf("the network in %s stopped during the fault (%w)", dir, err)
		}
		if r.Error != "" {
			return errors.New(r.Error)
		}
		return nil
	}
	if err := errors.Join(json.NewEncoder(conn).Encode(f), receive()); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, d)
	defer cancel()
	// If the owner is gone, receive reports that.
	context.AfterFunc(ctx, func() { _ = conn.CloseWrite() })
	applied(r.Targets)
	return receive()
}

// Runs reports whether a process owns a network in dir, and so can be asked for faults.
func Runs(dir string) bool {
	conn, err := dialControl(dir)
	return err == nil && conn.Close() == nil
}

func dialControl(dir string) (*net.UnixConn, error) {
	handle, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	defer handle.Close()
	return net.DialUnix("unix", nil, &net.UnixAddr{Name: controlPath(handle), Net: "unix"})
}
