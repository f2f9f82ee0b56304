package main

import (
	"encoding/json"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strings"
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
	// IsSuspect is set if a read of the present database has failed.
	IsSuspect bool
	// IsDamaged is set if the database must be set aside, and IsEmpty if a restored one may simply take its place.
	IsDamaged, IsEmpty bool
}

// A process is one life of the engine.
type process struct {
	handover
	next chan handover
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

// stopAt is the damage.Stop of the engine. A volume may be away for a moment, and a new database lacks the old blocks. So the
// database is given up only at its second failure, unless its data is false.
func (p *process) stopAt(err error) {
	fmt.Fprintln(os.Stderr, "keelhaul-engine: a read of the database has failed:", err)
	if damage.IsOfHost(err) {
		os.Exit(1)
	}
	isDamaged := p.IsSuspect || damage.IsCorruption(err)
	p.restart(handover{Damage: fmt.Sprintf("%.500v", err), IsSuspect: !isDamaged, IsDamaged: isDamaged})
}
