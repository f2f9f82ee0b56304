package devnet

import (
	"os/exec"
	"syscall"
	"testing"
	"time"
)

func TestASignalSparesTheHeirOfAPid(t *testing.T) {
	cmd := exec.CommandContext(t.Context(), "sleep", "600")
	check(t, cmd.Start())
	heir, _ := inspect(cmd.Process.Pid)
	predecessor := process{pid: heir.pid, born: "1"}
	if predecessor.alive() || !heir.alive() {
		t.Fatalf("the predecessor is in state %s, and the heir in state %s", predecessor.state(), heir.state())
	}
	predecessor.signal(syscall.SIGKILL)
	heir.signal(syscall.SIGTERM)
	if !heir.await(time.Now().Add(time.Minute)) {
		t.Fatal("a process that is not yet reaped counts as alive")
	}
	_ = cmd.Wait()
	if got := cmd.ProcessState.Sys().(syscall.WaitStatus).Signal(); got != syscall.SIGTERM {
		t.Fatalf("the heir was ended by %v", got)
	}
}
