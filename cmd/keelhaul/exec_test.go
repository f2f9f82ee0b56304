package main

import (
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"testing"
)

func TestAReplacedProcessStillEndsWithItsParent(t *testing.T) {
	const stage = "KEELHAUL_TEST_STAGE"
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	switch os.Getenv(stage) {
	case "":
		t.Setenv(stage, "before")
		child := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		child.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		if output, err := child.CombinedOutput(); err != nil {
			t.Errorf("%v: %s", err, output)
		}
	case "before":
		t.Setenv(stage, "after")
		failed := make(chan error, 1)
		replace := func() { failed <- replaceProcess(os.Args[0], os.Args, os.Environ()) }
		if isFirstThread := syscall.Gettid() == os.Getpid(); isFirstThread {
			go replace()
		} else {
			replace()
		}
		t.Fatal(<-failed)
	default:
		if syscall.Signal(parentDeathSignal) != syscall.SIGKILL {
			t.Errorf("the signal at the parent's death is %d", parentDeathSignal)
		}
	}
}
