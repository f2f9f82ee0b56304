package harness

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/keelhaul/keelhaul/internal/chain/geth"
	"github.com/keelhaul/keelhaul/internal/testing/gethtest"
)

const (
	// ReleaseBefore is the commit of the release before this one.
	ReleaseBefore = "f030f396"
	// FirstFormats is the commit whose disks every later release must open: book 5, record 3, settlement log 3 and chain disk 1.
	FirstFormats = "818bb0a"
)

// Command prepares a program that gets SIGTERM when its test ends, and SIGKILL if the test process dies.
func Command(t *testing.T, argv ...string) *exec.Cmd {
	ctx, cancel := context.WithTimeout(t.Context(), 5*Timeout)
	cmd := exec.CommandContext(ctx, argv[0], argv[1:]...)
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	cmd.WaitDelay = Timeout
	// Linux shares busy cores between sessions. In the test's session, all nodes that are started by hand would together
	// get as much as one node of devnet, and share that with every test and compiler of the run.
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true, Pdeathsig: syscall.SIGKILL}
	t.Cleanup(func() {
		cancel()
		_ = cmd.Wait() // The test may have waited already.
	})
	return cmd
}

// Succeeds runs a program, checks that it succeeds, and returns its standard output.
func Succeeds(t *testing.T, program string, args ...string) string {
	t.Helper()
	cmd := Command(t, append([]string{program}, args...)...)
	cmd.Stderr = t.Output()
	output, err := cmd.Output()
	if err != nil {
		t.Fatalf("%s %v: %v\n%s", filepath.Base(program), args, err, output)
	}
	return string(output)
}

// BuildCommit builds the keelhaul command as it was at a commit of this repository.
func BuildCommit(t *testing.T, commit string) string {
	t.Helper()
	return buildCommit(t, commit, "go build -trimpath -o bin/ ./cmd/keelhaul")
}

// BuildCommitWithEngine is BuildCommit, and puts that commit's engine beside the command.
func BuildCommitWithEngine(t *testing.T, commit string) string {
	t.Helper()
	return buildCommit(t, commit, "go build -trimpath -o bin/ ./cmd/keelhaul && go -C engine build -trimpath -o ../bin/ ./cmd/"+geth.ProgramName)
}

func buildCommit(t *testing.T, commit, build string) string {
	t.Helper()
	dir := t.TempDir()
	script := `git -C "$(git rev-parse --show-toplevel)" archive "$0" | tar -xC "$1" && cd "$1" && ` + build
	if output, err := Command(t, "bash", "-o", "pipefail", "-c", script, commit, dir).CombinedOutput(); err != nil {
		t.Fatalf("building %s, which needs a clone with its history: %v\n%s", commit, err, output)
	}
	return filepath.Join(dir, "bin", "keelhaul")
}

// LinkGeth puts the engine beside this release's keelhaul command.
func LinkGeth(t *testing.T, binary string) {
	t.Helper()
	const name = geth.ProgramName
	if err := os.Symlink(gethtest.Program(t, name), filepath.Join(filepath.Dir(binary), name)); !os.IsExist(err) { // Tests share it.
		Must(t, err)
	}
}

// Must fails the test at once if err is not nil.
func Must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
