package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"

	"github.com/keelhaul/keelhaul/engine/damage"
)

// The library cannot change its database while it runs. So to take another one, the process replaces itself.

// handoverVariable is the variable of the environment that has a handover, in JSON. No file could, on a disk that fails.
const handoverVariable = "KEELHAUL_ENGINE_HANDOVER"

// A handover is what a process tells the one that replaces it.
type handover struct {
	// Damage is the last failure of the disk since the engine was started from outside.
	Damage string
	// FailedStarts counts the attempts to open the database that have failed in a row.
	FailedStarts damage.Failure
	// IsDamaged is set if the database must be set aside, and IsEmpty if a restored one may simply take its place.
	IsDamaged, IsEmpty bool
}

// A process is one life of the engine.
type process struct {
	handover
	next chan handover
	// noted is the last failure of a read that has been repeated, or nil.
	noted atomic.Pointer[string]
}

// Only the first thread holds the signal that ends this process with its parent, so that one must replace the process.
func init() { runtime.LockOSThread() }

// supervise returns the result of run, unless it replaces the process first. Only main may call it.
func supervise(run func(*process) error) error {
	dir, err := os.Getwd()
	if err != nil {
		return err
	}
	p, ended := &process{next: make(chan handover)}, make(chan error)
	_ = json.Unmarshal([]byte(os.Getenv(handoverVariable)), &p.handover) // The first process has none.
	go func() { ended <- run(p) }()
	select {
	case err := <-ended:
		return err
	case next := <-p.next:
		if err := os.Chdir(dir); err != nil {
			return err
		}
		encoded, _ := json.Marshal(next) // No field can fail to encode.
		others := slices.DeleteFunc(os.Environ(), func(v string) bool { return strings.HasPrefix(v, handoverVariable+"=") })
		return syscall.Exec("/proc/self/exe", os.Args, append(others, handoverVariable+"="+string(encoded)))
	}
}

// restart does not return.
func (p *process) restart(next handover) {
	p.next <- next
	select {}
}

// damage returns the last failure of the disk since the engine was started from outside, or nothing.
func (p *process) damage() string { return *cmp.Or(p.noted.Load(), &p.Damage) }

// note is damage.Watcher.Note.
func (p *process) note(err error) {
	if p.noted.Swap(new(fmt.Sprintf("%.500v", err))) == nil {
		fmt.Fprintln(os.Stderr, "keelhaul-engine: a read of the database has failed:", err)
	}
}

// stopAt is damage.Watcher.Stop.
func (p *process) stopAt(err error) {
	if damage.IsOfHost(err) {
		fmt.Fprintln(os.Stderr, "keelhaul-engine: cannot read the database:", err)
		os.Exit(1)
	}
	fmt.Fprintln(os.Stderr, "keelhaul-engine: the database is damaged, and is set aside:", err)
	p.restart(handover{Damage: fmt.Sprintf("%.500v", err), IsDamaged: true})
}
