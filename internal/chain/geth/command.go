package geth

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/evm"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
)

// geth's directory holds these files, beside its database.
const (
	jwtFile      = "jwt.hex"
	socketFile   = "geth.ipc"
	genesisFile  = "genesis.json"
	settingsFile = "geth.toml"
)

// ReadTimeout is how long a client's read may run the EVM.
const ReadTimeout = 2 * time.Second

// settings does what no flag can. It closes the peer port, and keeps the socket's path relative, and so short enough.
const settings = "[Node]\nIPCPath = \"./" + socketFile + "\"\n[Node.P2P]\nListenAddr = \"\"\nNoDial = true\n"

// ClientOf returns the client of the geth that Command starts with these arguments.
func ClientOf(dir string, listen netip.AddrPort) Client {
	return Client{URL: "http://" + listen.String(), JWTFile: filepath.Join(dir, jwtFile)}
}

// Find returns the geth that lies beside a program. One on the PATH may be of any version, and so is not taken.
func Find(program string) (string, error) {
	path := filepath.Join(filepath.Dir(program), "geth")
	if _, err := os.Stat(path); err != nil {
		return "", fmt.Errorf("an EVM chain needs %s; build it with `make evm`", path)
	}
	return path, nil
}

// Command prepares a directory, which may be missing, for a chain. It returns the command that runs geth there, with no
// peers and no discovery. Its only port is the Engine API's, at listen.
func Command(ctx context.Context, program, dir string, listen netip.AddrPort, g *genesis.Genesis, chain int) (*exec.Cmd, error) {
	if !listen.Addr().IsLoopback() {
		return nil, errors.New("geth runs on its chain's host, so give it a loopback address")
	}
	if strings.Contains(dir, "$") {
		return nil, fmt.Errorf("geth would take the $ in %s for a variable; choose a directory without one", dir)
	}
	command := func(ctx context.Context, args ...string) *exec.Cmd {
		// In any other mode, a geth that is killed loses its last 128 blocks or more.
		cmd := exec.CommandContext(ctx, program, append([]string{"--datadir", dir, "--state.scheme", "hash"}, args...)...)
		cmd.Dir, cmd.SysProcAttr = dir, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		// geth reads every flag from the environment too, where one could open a port.
		cmd.Env = slices.DeleteFunc(os.Environ(), func(v string) bool { return strings.HasPrefix(v, "GETH_") })
		return cmd
	}
	if err := writeFiles(dir, evm.GenesisFile(g, chain)); err != nil {
		return nil, err
	}
	// This changes nothing in a database that has the genesis. Without it, an empty one would get that of Ethereum.
	if output, err := command(ctx, "init", genesisFile).CombinedOutput(); err != nil {
		return nil, fmt.Errorf("geth init in %s: %w\n%s", dir, err, output)
	}
	if err := removeLeftovers(dir); err != nil { // init would have failed if another geth ran here.
		return nil, err
	}
	return command(context.WithoutCancel(ctx),
		"--gcmode", "archive", "--syncmode", "full", "--history.transactions", "0", "--cache", "1024",
		"--config", settingsFile, "--networkid", fmt.Sprint(g.Chains[chain].ChainID),
		"--nodiscover", "--maxpeers", "0", "--nat", "none", "--bootnodes", "", "--pcscdpath", "",
		"--authrpc.addr", listen.Addr().String(), "--authrpc.port", fmt.Sprint(listen.Port()),
		"--authrpc.jwtsecret", jwtFile,
		"--verbosity", "1", // With warnings, geth logs each call that reverts, with a reason of any length.
		"--miner.gaslimit", fmt.Sprint(uint64(evm.HeaderGasLimit)), "--engine.maxreorgdepth", "0",
		"--rpc.evmtimeout", ReadTimeout.String(),
	), nil
}

// RunsIn reports whether args, without the program's name, are those of a geth that Command has started in dir.
func RunsIn(args []string, dir string) bool {
	return len(args) > 1 && args[0] == "--datadir" && args[1] == dir && !slices.Contains(args, "init")
}

// writeFiles writes what geth reads as it starts. It leaves alone a directory that holds anything else.
func writeFiles(dir string, wantedGenesis []byte) error {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	files, err := disk.OS.ReadDir(dir)
	if err != nil {
		return err
	}
	found, err := os.ReadFile(filepath.Join(dir, genesisFile))
	if isOwn := err == nil && disk.IsRemnant(found, wantedGenesis); !isOwn && len(files) > 0 {
		return fmt.Errorf("%s is not the directory of this chain's geth; choose that one, or an empty one", dir)
	}
	if !bytes.Equal(found, wantedGenesis) { // It says whose the directory is, so it is durable before any other file.
		file, err := os.Create(filepath.Join(dir, genesisFile))
		if err != nil {
			return err
		}
		_, err = file.Write(wantedGenesis)
		if err := errors.Join(err, file.Sync(), file.Close(), disk.OS.SyncDir(dir)); err != nil {
			return err
		}
	}
	return os.WriteFile(filepath.Join(dir, settingsFile), []byte(settings), 0o644)
}

// removeLeftovers removes what geth writes without an fsync, and makes anew only if it is missing: a secret that is not
// whole, and its stores of peers and of blobs, which are never used.
func removeLeftovers(dir string) error {
	const secretBytes = 32
	path := filepath.Join(dir, jwtFile)
	if text, err := os.ReadFile(path); err == nil && len(common.FromHex(strings.TrimSpace(string(text)))) != secretBytes {
		if err := os.Remove(path); err != nil {
			return err
		}
	}
	return errors.Join(os.RemoveAll(filepath.Join(dir, "geth", "nodes")), os.RemoveAll(filepath.Join(dir, "geth", "blobpool")))
}
