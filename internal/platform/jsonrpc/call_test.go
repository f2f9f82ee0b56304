package jsonrpc_test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
	"github.com/keelhaul/keelhaul/internal/platform/ratelimit"
)

// The server's accept queue holds one connection and is never read, so the kernel ignores further attempts to connect.
func TestAnAbandonedCallStopsDialling(t *testing.T) {
	server, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer syscall.Close(server)
	syscall.Bind(server, &syscall.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}})
	syscall.Listen(server, 0)
	address, err := syscall.Getsockname(server)
	if err != nil {
		t.Fatal(err)
	}
	port := address.(*syscall.SockaddrInet4).Port
	for range 5 {
		ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
		jsonrpc.Call(ctx, fmt.Sprintf("http://127.0.0.1:%d", port), nil, "any")
		cancel()
	}
	const synSent = "02"
	dialling := fmt.Appendf(nil, "0100007F:%04X %s ", port, synSent)
	for deadline := time.Now().Add(20 * time.Second); ; time.Sleep(10 * time.Millisecond) {
		sockets, err := os.ReadFile("/proc/net/tcp")
		if err != nil {
			t.Fatal(err)
		}
		if !bytes.Contains(sockets, dialling) {
			return
		}
		if time.Now().After(deadline) {
			t.Fatal("the dials outlive their calls")
		}
	}
}

func TestARelayedParameterKeepsItsSize(t *testing.T) {
	param := json.RawMessage(`"` + strings.Repeat("<", 1000) + `"`)
	if body, err := rpcclient.EncodeCall("any", []any{param}); err != nil || len(body) > 2*len(param) {
		t.Errorf("%d bytes became %d: %v", len(param), len(body), err)
	}
}

func TestWithFewDescriptorsReadsWaitInTheirQueues(t *testing.T) {
	var files syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files); err != nil {
		t.Fatal(err)
	}
	fewer := syscall.Rlimit{Cur: min(4096, files.Cur), Max: files.Max}
	if err := syscall.Setrlimit(syscall.RLIMIT_NOFILE, &fewer); err != nil {
		t.Fatal(err)
	}
	defer syscall.Setrlimit(syscall.RLIMIT_NOFILE, &files)
	synctest.Test(t, func(t *testing.T) {
		var underWay atomic.Int64
		for range 8 {
			queue := jsonrpc.NewReadQueue()
			for range jsonrpc.MaxReads {
				go queue.Do(t.Context(), func() error {
					underWay.Add(1)
					<-t.Context().Done()
					return nil
				})
			}
		}
		synctest.Wait()
		if underWay.Load() > ratelimit.MaxRelays() {
			t.Errorf("%d reads are under way, and those beyond %d evict", underWay.Load(), ratelimit.MaxRelays())
		}
	})
}
