package devnet

import (
	"errors"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/config"
)

func TestASignalDoesNotReachANewProcessWithTheSamePid(t *testing.T) {
	cmd := exec.CommandContext(t.Context(), "sleep", "600")
	check(t, cmd.Start())
	successor, _ := inspect(cmd.Process.Pid)
	predecessor := process{pid: successor.pid, startTime: "1"}
	if predecessor.alive() || !successor.alive() {
		t.Fatalf("the predecessor is in state %s, and the successor in state %s",
			predecessor.state(), successor.state())
	}
	predecessor.signal(syscall.SIGKILL)
	successor.signal(syscall.SIGTERM)
	if !successor.await(time.Now().Add(time.Minute)) {
		t.Fatal("a process that is not yet reaped counts as alive")
	}
	_ = cmd.Wait()
	if got := cmd.ProcessState.Sys().(syscall.WaitStatus).Signal(); got != syscall.SIGTERM {
		t.Fatalf("the successor was ended by %v", got)
	}
}

func TestALeftoverGatewayIsNotKilledWhileItDrains(t *testing.T) {
	t.Parallel()
	n := &Network{dir: t.TempDir(), log: slog.New(slog.DiscardHandler)}
	gateway := config.Node{Role: config.Gateway, Name: "gateway-1"}
	// The shell takes the role for the name of its script.
	check(t, os.WriteFile(filepath.Join(n.dir, string(gateway.Role)), []byte(`trap "" TERM; echo; sleep 7; :`), 0o644))
	cmd := exec.CommandContext(t.Context(), "sh", NodeArgs(gateway, ConfigDir(n.dir), DataDir(n.dir, gateway.Name))...)
	cmd.Dir = n.dir
	out, err := cmd.StdoutPipe()
	check(t, errors.Join(err, cmd.Start()))
	_, err = out.Read(make([]byte, 1)) // The signal is ignored from here on.
	check(t, err)
	n.terminateLeftovers()
	check(t, cmd.Wait())
}

func TestAGatewayIsNotKilledWhileItDrains(t *testing.T) {
	t.Parallel()
	cmd := exec.CommandContext(t.Context(), "sh", "-c", `trap "" TERM; echo; sleep 7`)
	out, err := cmd.StdoutPipe()
	check(t, errors.Join(err, cmd.Start()))
	_, err = out.Read(make([]byte, 1)) // The signal is ignored from here on.
	check(t, err)
	gateway, _ := inspect(cmd.Process.Pid)
	(&Network{log: slog.New(slog.DiscardHandler)}).terminateGateways([]process{gateway})
	check(t, cmd.Wait())
}
