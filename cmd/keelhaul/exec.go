package main

import (
	"runtime"
	"syscall"
	"unsafe"
)

// parentDeathSignal is the signal that the parent wants this process to get at its death, or 0. Linux keeps it only for
// the first thread, on which Go initializes variables.
var parentDeathSignal = func() (signal int32) {
	syscall.RawSyscall(syscall.SYS_PRCTL, syscall.PR_GET_PDEATHSIG, uintptr(unsafe.Pointer(&signal)), 0)
	return signal
}()

// replaceProcess is syscall.Exec, and keeps parentDeathSignal on whichever thread it runs.
func replaceProcess(path string, args, env []string) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	syscall.RawSyscall(syscall.SYS_PRCTL, syscall.PR_SET_PDEATHSIG, uintptr(parentDeathSignal), 0)
	return syscall.Exec(path, args, env)
}
