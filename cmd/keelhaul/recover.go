package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/payments"
	"github.com/keelhaul/keelhaul/internal/ops/monitor"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/recovery"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
)

type recoverCmd struct {
	Inspect recoverInspectCmd `cmd:"" help:"List what has survived. This writes nothing."`
	Plan    recoverPlanCmd    `cmd:"" help:"Say how the network can come back, and what will be lost. This writes nothing."`
	Apply   recoverApplyCmd   `cmd:"" help:"Carry the plan out. This erases nothing, and can be interrupted and run again."`
}

// loadWithInheritance is load for a command that judges the record.
func (f configFlags) loadWithInheritance() (*config.Network, error) {
	network, err := f.load()
	if err != nil {
		return nil, err
	}
	return network, network.LoadInheritance()
}

// remainsFlags say where the remains of a network are.
type remainsFlags struct {
	configFlags
	anchorsFlag
	From    []string `arg:"" optional:"" type:"path" name:"dir" help:"Data directories, backups, archives and directories of anchors, or directories that hold such. With --dir, that network's data is included."`
	Without []string `type:"path" placeholder:"DIR" help:"Directories to leave out."`
}

func (f *remainsFlags) inspect() (*recovery.Survey, error) {
	if err := checkNoRecoveryIsPending(filepath.Dir(f.configDir())); err != nil {
		return nil, err
	}
	network, err := f.loadWithInheritance()
	if err != nil {
		return nil, err
	}
	dirs := f.From
	anchors, _ := f.anchorDir() // Without a home directory, this machine has no anchors.
	implied := []string{anchors}
	if f.Dir != "" {
		implied = append(implied, devnet.DataDir(f.Dir, ""))
	}
	for _, dir := range implied {
		if _, err := os.Stat(dir); !errors.Is(err, os.ErrNotExist) {
			dirs = append([]string{dir}, dirs...)
		}
	}
	return recovery.Inspect(recovery.Sources{FS: disk.OS, Network: network, Dirs: dirs, Without: f.Without})
}

type recoverInspectCmd struct{ remainsFlags }

func (c *recoverInspectCmd) Run(context.Context) error {
	survey, err := c.inspect()
	if err != nil {
		return err
	}
	defer survey.Close()
	return survey.Print(os.Stdout)
}

// planFlags are the operator's choices.
type planFlags struct {
	remainsFlags
	Successor       bool             `help:"Accept a successor network, or ask for one although the genesis could stay."`
	LoseChainBlocks bool             `help:"Accept that final transactions are undone, or may be, because no disk has their blocks."`
	TrustPages      []string         `placeholder:"ID" help:"Believe the cashbook that only one member has signed, or a revoked or removed member's certificate. The plan names the IDs."`
	IgnorePages     []string         `placeholder:"ID" help:"Go on without the cashbook that such a certificate has signed, since it may be stolen or forged."`
	End             uint64           `placeholder:"BLOCK" help:"If the anchors are lost, vouch that no later settlement block was ever final. If one was, the record forks and the bond can be slashed."`
	Fund            *etherAmount     `placeholder:"ETHER" help:"The most that a successor pays for claims of old receipts (default: no limit for the keys in use, and the escrow and the bond for all others)."`
	Stolen          []checkedAddress `placeholder:"ADDRESS" help:"Signing keys that were stolen. --fund then does not limit the other keys that were in use."`
	TrustReplaced   bool             `name:"trust-replaced-keys" help:"Vouch that no signing key was stolen that has been replaced and not retired."`
	Operator        *checkedAddress  `placeholder:"ADDRESS" help:"With --successor, its operator, if the last one's key is lost or a thief has replaced it."`
	ClaimFor        *time.Duration   `placeholder:"TIME" help:"For how long a successor takes such claims (default: 168h). No collateral can be withdrawn meanwhile."`
}

func (f *planFlags) choices(inPlace bool) (choices recovery.Choices, err error) {
	claimFor := *cmp.Or(f.ClaimFor, new(168*time.Hour))
	if claimFor <= 0 {
		return choices, errors.New("set --claim-for above zero")
	}
	if len(f.Stolen) > 0 && f.Fund == nil {
		return choices, errors.New("--stolen needs --fund, the most that the receipts of such keys may cost")
	}
	choices = recovery.Choices{
		Successor: f.Successor, LoseChainBlocks: f.LoseChainBlocks, TrustPages: f.TrustPages, IgnorePages: f.IgnorePages,
		End: f.End, ClaimFor: claimFor, IsClaimForDefault: f.ClaimFor == nil, InPlace: inPlace, Now: time.Now(), Random: rand.Reader,
		TrustReplacedKeys: f.TrustReplaced,
	}
	if f.Operator != nil {
		if choices.Operator = common.Address(*f.Operator); !f.Successor || payments.IsReserved(choices.Operator) {
			return choices, errors.New("--operator needs --successor, and an address that can have a key")
		}
	}
	if f.Fund != nil {
		choices.Fund = &f.Fund.wei
	}
	for _, key := range f.Stolen {
		choices.Stolen = append(choices.Stolen, common.Address(key))
	}
	return choices, nil
}

func (f *planFlags) plan(ctx context.Context, survey *recovery.Survey, inPlace bool) (*recovery.Plan, error) {
	choices, err := f.choices(inPlace)
	if err != nil {
		return nil, err
	}
	plan, err := survey.Plan(ctx, choices)
	if err == nil {
		fmt.Print(plan)
	}
	return plan, err
}

type recoverPlanCmd struct{ planFlags }

func (c *recoverPlanCmd) Run(ctx context.Context) error {
	survey, err := c.inspect()
	if err != nil {
		return err
	}
	defer survey.Close()
	if err := checkStopped(ctx, survey); err != nil {
		return err
	}
	_, err = c.plan(ctx, survey, c.Dir != "")
	return err
}

type recoverApplyCmd struct {
	planFlags
	Out string `type:"path" placeholder:"DIR" help:"Where to write the configuration and the data directories. With --dir, the default is to put them in the place of the old ones, which are renamed."`
}

func (c *recoverApplyCmd) Run(ctx context.Context) error {
	root := cmp.Or(c.Out, c.Dir)
	if root == "" {
		return errors.New("name a directory for the result with --out")
	}
	if c.Out != "" {
		if err := os.MkdirAll(c.Out, 0o700); err != nil {
			return err
		}
	}
	lock, err := disk.TryLockDir(root)
	if err != nil {
		return fmt.Errorf("%s: %w", root, err)
	}
	defer lock.Close()
	wasPending, err := recovery.Resume(disk.OS, root)
	if err == nil && !wasPending {
		err = c.apply(ctx, root)
	} else if err == nil {
		err = c.checkResumed(root)
	}
	switch {
	case errors.Is(err, recovery.ErrHoldsNetwork):
		return fmt.Errorf("%w; if an earlier run wrote it, it is complete, and otherwise choose another --out", err)
	case err != nil:
		return err
	case c.Out == "":
		fmt.Printf("\nDone. What was replaced is kept as *.before-recovery-N. Start with: keelhaul up --dir %s\n", root)
	default:
		fmt.Printf("\nDone. Ship %s to every host. Move each old data directory aside that has a new one in %s,\n"+
			"and put that in its place. For a successor, move all others aside too, except the engines'. Then start the nodes.\n",
			devnet.ConfigDir(root), devnet.DataDir(root, ""))
	}
	return nil
}

// checkResumed fails if the interrupted recovery that has just been finished is not the one that this command asks for.
func (c *recoverApplyCmd) checkResumed(root string) error {
	fmt.Println("An earlier run had decided its plan, which has now been carried out.")
	choices, err := c.choices(root == c.Dir)
	if err != nil {
		return err
	}
	network, err := configFlags{Dir: root}.loadWithInheritance()
	if err != nil {
		return err
	}
	return recovery.CheckResult(network.Genesis, choices)
}

func (c *recoverApplyCmd) apply(ctx context.Context, root string) error {
	if c.Dir == "" && filepath.Clean(c.configDir()) == devnet.ConfigDir(root) {
		return fmt.Errorf("%s holds the configuration to recover, and may hold the data of an earlier recovery; choose another --out", root)
	}
	survey, err := c.inspect()
	if err != nil {
		return err
	}
	defer survey.Close()
	if err := checkStopped(ctx, survey); err != nil {
		return err
	}
	plan, err := c.plan(ctx, survey, root == c.Dir)
	if err != nil {
		return err
	}
	if err := checkUnlocked(plan.EngineLocks()); err != nil {
		return err
	}
	return plan.Apply(ctx, root)
}

// checkStopped fails if a node runs that could still add to the network's history.
func checkStopped(ctx context.Context, survey *recovery.Survey) error {
	if err := checkUnlocked(survey.DataDirs); err != nil {
		return err
	}
	for _, node := range monitor.New(survey.Network, 2*time.Second).Poll(ctx).Nodes {
		if node.State != monitor.Down && node.Role.HasPeerPort() {
			return fmt.Errorf("%s is running; stop all nodes, and only then collect their directories", node.Name)
		}
	}
	return nil
}

func checkUnlocked(paths []string) error {
	for _, path := range paths {
		lock, err := disk.TryLockDir(path)
		if errors.Is(err, disk.ErrLocked) {
			return fmt.Errorf("%s is in use; stop all nodes and engines first", path)
		} else if err == nil {
			lock.Close()
		}
	}
	return nil
}

// checkNoRecoveryIsPending fails if only some of the directories of the network in dir have been replaced.
func checkNoRecoveryIsPending(dir string) error {
	if _, err := os.Stat(filepath.Join(dir, recovery.PendingFile)); err == nil {
		return fmt.Errorf("a recovery was interrupted; finish it with keelhaul recover apply --dir %s", dir)
	}
	return nil
}
