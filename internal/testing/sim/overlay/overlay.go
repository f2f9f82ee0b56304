// Package overlay builds a program on a Go runtime that is changed for simulation. The installed Go stays as it is:
// the go command's -overlay flag replaces a few files for one build.
//
// Package testing/synctest gives goroutines a virtual clock. The changes add what it lacks:
//   - A run replays, because nothing is preempted, and one seed decides math/rand, maps, select and the scheduler.
//   - Each goroutine and timer belongs to a simulated process, which can be stopped and has its own wall clock.
//   - Such a process's system calls go to package kernel, and never to the real one.
//
// Each edit names text that must occur exactly once. So if a new version of Go changes that text, the build fails, and
// says which edit needs attention. journal/whole-nodes.md compares this design with the alternatives.
package overlay

import (
	_ "embed"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
)

//go:embed simulation.go.txt
var addedToRuntime string

//go:embed ed25519.go.txt
var addedToEd25519 string

// An Edit replaces Old with New, in which $0 stands for Old. A relative File is one of the standard library.
type Edit struct{ File, Old, New string }

const redirectCall = `$0
	if runtime.SimIsInProcess() {
		result, errno := runtime.SimCall(trap, a1, a2, a3, %s)
		return result, 0, Errno(errno)
	}`

const orderOfContexts = `
var simCount int

func (c *cancelCtx) simOrder() int { return c.order }

func simSorted(children map[canceler]struct{}) []canceler {
	return slices.SortedFunc(maps.Keys(children), func(a, b canceler) int { return a.simOrder() - b.simOrder() })
}
`

const orderOfConnections = `
var simCount int

func simSorted(conns map[*conn]struct{}) []*conn {
	return slices.SortedFunc(maps.Keys(conns), func(a, b *conn) int { return a.order - b.order })
}
`

const orderOfPointers = `var simPointers = map[any]int{}

$0
	if abi.TypeFor[T]().Kind() == abi.Pointer {
		if simPointers[v] == 0 {
			simPointers[v] = len(simPointers) + 1
		}
		return comparableHash(simPointers[v], seed)
	}`

var edits = []Edit{
	// Nothing may depend on real time: no preemption, no returning of memory, and no finalizers.
	{"runtime/proc.go", "newm(sysmon, nil, -1)", ""},
	{"runtime/mgc.go", "go bgscavenge(c)", "scavenger.init(); c <- 1"},
	{"runtime/mfinal.go", "go runFinalizers()", ""},
	{"runtime/sema.go", "func internal_sync_nanotime() int64 {", "$0\n if true { return simNanotime() }"},
	{"runtime/proc.go", "func Gosched() {", "$0\n if true { goyield(); return }"},

	// One thread runs everything. Racing threads would allocate differently, and some maps have addresses as keys.
	{"runtime/proc.go", "func dolockOSThread() {", "$0\n if true { return }"},

	// The seed makes every random choice.
	{"runtime/rand.go", "globalRand.state.Init(*seed)", "clear(seed[:]); $0"},
	{"runtime/rand.go", "func rand() uint64 {", "$0\n if simIsSeeded() { return simRandom() }"},
	{"runtime/select.go", "cheaprandn(uint32(norder + 1))", "randn(uint32(norder + 1))"},
	{"runtime/time.go", "t.rand = cheaprand()", "t.rand = uint32(simRandom())"},
	{
		"runtime/proc.go",
		"randomizeScheduler && next && randn(2) == 0",
		"next && gp.bubble != nil && simRandom()%2 == 0",
	},
	{"runtime/vgetrandom_linux.go", "(ret int, supported bool) {", "$0\n if true { return -1, false }"},

	// A node's status has its process ID, whose length would change the timing of packets.
	{"os/exec.go", "return syscall.Getpid()", "return 1"},

	// A client's ID is the hash of a pointer, and its length would do so too. Libraries size pools by the cores.
	{"hash/maphash/maphash.go", "func Comparable[T comparable](seed Seed, v T) uint64 {", orderOfPointers},
	{"runtime/os_linux.go", "numCPUStartup = getCPUCount()", "numCPUStartup = 1"},

	// So would the figures about the real process among a node's metrics.
	{"runtime/metrics/sample.go", "func Read(m []Sample) {", "$0\n defer func() { for i := range m { m[i].Value.scalar = 0 } }()"},
	{"runtime/debug/garbage.go", "func ReadGCStats(stats *GCStats) {", "$0\n if true { return }"},
	{"runtime/mprof.go", "func ThreadCreateProfile(p []StackRecord) (n int, ok bool) {", "$0\n if true { return 1, false }"},

	// Contexts are cancelled in the order of their making, and not of their addresses, which any change of code moves.
	{"context/context.go", `"sync"`, `$0; "maps"; "slices"`},
	{"context/context.go", "type canceler interface {", "$0\n simOrder() int"},
	{"context/context.go", "type cancelCtx struct {", orderOfContexts + "$0\n order int"},
	{"context/context.go", "propagateCancel(parent Context, child canceler) {", "$0\n simCount++; c.order = simCount"},
	{"context/context.go", "for child := range c.children {", "for _, child := range simSorted(c.children) {"},

	// Likewise, an HTTP server closes its connections in the order of their arrival.
	{"net/http/server.go", "type conn struct {", orderOfConnections + "$0\n order int"},
	{"net/http/server.go", "s.activeConn[c] = struct{}{}", "$0; simCount++; c.order = simCount"},
	{"net/http/server.go", "c := range s.activeConn {\n\t\tc.rwc", "_, c := range simSorted(s.activeConn) {\n c.rwc"},
	{"net/http/server.go", "c := range s.activeConn {\n\t\tst,", "_, c := range simSorted(s.activeConn) {\n st,"},

	// The virtual clock also rules sockets' deadlines, and advances while goroutines wait for locks and sockets.
	{"runtime/time.go", "time_runtimeNow() (sec int64, nsec int32, mono int64) {", "$0\n if true { return simNow() }"},
	{"runtime/time.go", "func time_runtimeNano() int64 {", "$0\n if true { return simNanotime() }"},
	{"runtime/netpoll.go", "d += nanotime()", "d += simNanotime()"},
	{"runtime/runtime2.go", "return isIdleInSynctest[w]", "$0 || simWaitsForGoroutine(w)"},

	// Goroutines and timers inherit their process.
	{"runtime/runtime2.go", "\tbubble  *synctestBubble", "$0\n process *SimProcess"},
	{"runtime/proc.go", "newg.bubble = callergp.bubble", "$0; newg.process = callergp.process"},
	{"runtime/proc.go", "\tgp.bubble = nil", "$0; gp.process = nil"},
	{"runtime/time.go", "type timer struct {", "$0\n process *SimProcess"},
	{"runtime/time.go", "\t\tt.isFake = true\n\t}\n\tt.modify(", "t.process = getg().process\n$0"},
	{"runtime/time.go", "\t\tgp.bubble = bubble", "$0; gp.process = t.process"},
	{"runtime/time.go", "\t\tgp.bubble = nil", "$0; gp.process = nil"},
	{"runtime/proc.go", "\texecute(gp, inheritTime)\n}", "if simParkIfStopped(gp) { goto top }\n$0"},

	// These only save processor time: stacks start at the size to which most grow, and TLS repeats less arithmetic.
	{"runtime/stack.go", "var startingStackSize uint32 = fixedStack", "$0 * 4"},
	{"runtime/stack.go", "func gcComputeStartingStackSize() {", "$0\n if true { return }"},
	{"crypto/ed25519/ed25519.go", "func newKeyFromSeed(", "func deriveKey("},
	{"crypto/ed25519/ed25519.go", "func VerifyWithOptions(", "func verifyAnew("},
	{"crypto/ed25519/ed25519.go", "return ed25519.Sign(k, message)", "return noteSigned(priv, message, ed25519.Sign(k, message))"},

	// A process's system calls and sockets belong to the simulated kernel.
	{"runtime/netpoll.go", "errno := netpollopen(fd, pd)", "errno := simPollOpen(fd, pd)"},
	{"runtime/netpoll.go", "\tnetpollclose(pd.fd)", "if !SimIsInProcess() { $0 }"},
	{
		"syscall/syscall_linux.go",
		"func RawSyscall6(trap, a1, a2, a3, a4, a5, a6 uintptr) (r1, r2 uintptr, err Errno) {",
		fmt.Sprintf(redirectCall, "a4, a5, a6"),
	},
	{
		"syscall/syscall_linux.go",
		"func Syscall6(trap, a1, a2, a3, a4, a5, a6 uintptr) (r1, r2 uintptr, err Errno) {",
		fmt.Sprintf(redirectCall, "a4, a5, a6"),
	},
	{
		"syscall/syscall_linux.go",
		"func Syscall(trap, a1, a2, a3 uintptr) (r1, r2 uintptr, err Errno) {",
		fmt.Sprintf(redirectCall, "0, 0, 0"),
	},
}

// Build builds a main package with the tag "simulation", in the empty directory dir, and returns the program's path.
// The planted edits are made too, and the flags are passed on to go build.
func Build(dir, mainPackage string, planted []Edit, flags ...string) (program string, err error) {
	installed, err := exec.Command("go", "env", "GOROOT").Output()
	if err != nil {
		return "", fmt.Errorf("find Go's sources: %w", err)
	}
	root := strings.TrimSpace(string(installed))
	// The go command refuses an overlay in the module cache, where a downloaded toolchain lies.
	if strings.Contains(root, "toolchain@") {
		link := filepath.Join(dir, "go")
		if err := os.Symlink(root, link); err != nil {
			return "", err
		}
		root = link
	}
	index, err := write(dir, filepath.Join(root, "src"), slices.Concat(edits, planted))
	if err != nil {
		return "", err
	}
	program = filepath.Join(dir, "simulation")
	// Paths in the program would move its heap, and so reorder the maps that have addresses as keys.
	arguments := []string{"build", "-trimpath", "-overlay", index, "-tags", "simulation", "-buildvcs=false", "-o", program}
	build := exec.Command(filepath.Join(root, "bin", "go"), slices.Concat(arguments, flags, []string{mainPackage})...)
	build.Env = append(os.Environ(), "GOROOT="+root)
	if output, err := build.CombinedOutput(); err != nil {
		return "", fmt.Errorf("build the simulation: %w\n%s", err, output)
	}
	return program, nil
}

// write puts edited copies of the files under sources into dir, and returns the path of the overlay's index.
func write(dir, sources string, edits []Edit) (index string, err error) {
	texts := map[string]string{
		filepath.Join(sources, "runtime/simulation.go"):        addedToRuntime,
		filepath.Join(sources, "crypto/ed25519/simulation.go"): addedToEd25519,
	}
	for _, e := range edits {
		file := e.File
		if !filepath.IsAbs(file) {
			file = filepath.Join(sources, file)
		}
		if texts[file] == "" {
			text, err := os.ReadFile(file)
			if err != nil {
				return "", err
			}
			texts[file] = string(text)
		}
		if count := strings.Count(texts[file], e.Old); count != 1 {
			return "", fmt.Errorf("%s has %q %d times, and not once; adapt that edit", file, e.Old, count)
		}
		texts[file] = strings.Replace(texts[file], e.Old, strings.ReplaceAll(e.New, "$0", e.Old), 1)
	}
	replacements := map[string]string{}
	for file, text := range texts {
		replacements[file] = filepath.Join(dir, fmt.Sprintf("%d-%s", len(replacements), filepath.Base(file)))
		if err := os.WriteFile(replacements[file], []byte(text), 0o644); err != nil {
			return "", err
		}
	}
	encoded, _ := json.Marshal(map[string]any{"Replace": replacements}) // A map of strings always encodes.
	index = filepath.Join(dir, "overlay.json")
	return index, os.WriteFile(index, encoded, 0o644)
}
