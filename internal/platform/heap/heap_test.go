package heap

import (
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
)

// The settings hold for a whole process and are off under the race detector, so the test builds a program of its own.
func TestTheSettingsSpaceCollectionsAndTakeNoMemoryUntilItIsUsed(t *testing.T) {
	program := filepath.Join(t.TempDir(), "garbage")
	if output, err := exec.Command("go", "build", "-o", program, "./testdata/garbage").CombinedOutput(); err != nil {
		t.Fatalf("build: %v\n%s", err, output)
	}
	run := func(environment ...string) (idleMiB, collections int) {
		command := exec.Command(program)
		// What is allocated during a concurrent collection would make the counts depend on the machine's load.
		command.Env = append(os.Environ(), "GOGC=", "GOMEMLIMIT=", "GODEBUG=gcstoptheworld=1")
		command.Env = append(command.Env, environment...)
		output, err := command.Output()
		if err != nil {
			t.Fatal(err)
		}
		fields := strings.Fields(string(output))
		idleMiB, _ = strconv.Atoi(fields[0])
		collections, _ = strconv.Atoi(fields[1])
		return idleMiB, collections
	}

	idleMiB, collections := run()
	if idleMiB == 0 || idleMiB > 100 {
		t.Errorf("with 512 MiB of ballast and 1 GiB marked for huge pages, an idle process holds %d MiB", idleMiB)
	}
	if collections < 7 || collections > 14 {
		t.Errorf("1 GiB of garbage, of which 128 MiB may pile up, took %d collections", collections)
	}
	if _, collections := run("GOGC=100"); collections < 30 {
		t.Errorf("GOGC was ignored: 1 GiB of garbage took only %d collections", collections)
	}
}
