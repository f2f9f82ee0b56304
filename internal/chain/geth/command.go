package geth

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"

	"github.com/keelhaul/keelhaul/internal/core/evm"
	"github.com/keelhaul/keelhaul/internal/core/evm/engineapi"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
)

// ProgramName is that of the engine's file.
const ProgramName = "keelhaul-engine"

// DirSuffix follows a node's name in the name of its engine, and of that engine's directory.
const DirSuffix = ".engine"

// ClientOf returns the client of the engine that Command starts with these arguments.
func ClientOf(dir string, listen netip.AddrPort) Client {
	return Client{URL: "http://" + listen.String(), JWTFile: filepath.Join(dir, engineapi.JWTFile)}
}

// Find returns the engine that lies beside a program. One on the PATH may be of any version, and so is not taken.
func Find(program string) (string, error) {
	path := filepath.Join(filepath.Dir(program), ProgramName)
	if _, err := os.Stat(path); err != nil {
		return "", fmt.Errorf("an EVM chain needs %s; build it with `make evm`", path)
	}
	return path, nil
}

// Command prepares a directory, which may be missing, for a chain. It returns the command that runs the engine there. Its
// only port is the Engine API's, at listen.
func Command(program, dir string, listen netip.AddrPort, g *genesis.Genesis, chain int) (*exec.Cmd, error) {
	if !listen.Addr().IsLoopback() {
		return nil, errors.New("the engine runs on its chain's host, so give it a loopback address")
	}
	if err := Prepare(dir, evm.GenesisFile(g, chain)); err != nil {
		return nil, err
	}
	cmd := exec.Command(program, "--datadir", dir, "--listen", listen.String())
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return cmd, nil
}

// RunsIn reports whether args, without the program's name, are those of an engine that Command has started in dir.
func RunsIn(args []string, dir string) bool {
	return len(args) > 1 && args[0] == "--datadir" && args[1] == dir
}
