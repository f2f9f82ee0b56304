package whole

import (
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/disk/memfs"
)

// operatorPatience is how long the operator waits for the nodes before each step of the runbook.
const operatorPatience = 12 * time.Second

// followRunbook does what docs/recovery.md says. The operator runs a command only if a node has named it.
func (w *world) followRunbook() {
	const steps = 6
	for range steps {
		unready := w.nodes.awaitReady(operatorPatience)
		if len(w.judge.violations) > 0 || (len(unready) == 0 && w.users.awaitService(operatorPatience) == nil) {
			return
		}
		foreign := unready.where(func(n *node) bool { return n.says("empty directory") })
		switch {
		case len(foreign) > 0:
			w.heal(w.inject(replacement("new disk", func(*node) *memfs.FS { return memfs.New() }), foreign))
		case slices.ContainsFunc(unready, func(n *node) bool { return n.says("keelhaul recover") }):
			w.recover(false)
		case slices.ContainsFunc(unready, func(n *node) bool { return n.says("admin override") }):
			w.override()
		default:
			w.restartDamaged(unready)
		}
	}
}

// restartDamaged restarts the nodes that have found damage (G24), and reports whether there were any.
func (w *world) restartDamaged(suspects nodes) bool {
	damaged := suspects.where(func(n *node) bool { return n.hasLostData() && n.status().DiskDamaged })
	if len(damaged) > 0 {
		w.heal(w.inject(kill, damaged))
	}
	return len(damaged) > 0
}

// says reports whether the node's latest process has logged some advice, or an earlier one has ended with it.
func (n *node) says(advice string) bool {
	return strings.Contains(fmt.Sprint(n.failure, n.output.printed.String()), advice)
}

// runWithInterruption sometimes kills a command part of the way, and then runs it again.
func (w *world) runWithInterruption(arguments ...string) (string, error) {
	if w.random.IntN(3) == 0 {
		process, out := w.startCommand(arguments...)
		changes := 1 + w.random.IntN(oneOf(w.random, 30, 300))
		w.desk.Disk.BeforeChange = func() {
			if changes--; changes == 0 {
				process.Kill()
			}
		}
		time.AfterFunc(between(w.random, time.Millisecond, 10*time.Second), process.Kill)
		if process.Wait() == nil {
			return out.printed.String(), nil
		}
	}
	return w.run(arguments...)
}

func (w *world) override() {
	w.heal(w.inject(fault{"override", ordered, func(w *world, _ *incident) {
		// The override may take effect even after the command has failed, so it lasts until the network has settled.
		w.users.overriddenAt = never
		_, _ = w.runWithInterruption("admin", "override", "--accept-lost-promises", "--config", w.Dir)
	}}, w.of(config.Sequencer)))
}

func (w *world) backUp() {
	dir := fmt.Sprintf("/desk/backup-%d", len(w.backups))
	w.order("backup", "--out", dir)
	w.backups = append(w.backups, dir)
}

// recover stops all nodes, recovers from all that is left, and starts the result.
func (w *world) recover(wantsSuccessor bool) {
	i := w.inject(fault{"recovery", ordered, (*world).cutPower}, w.nodes)
	defer w.heal(i)
	out := fmt.Sprintf("/desk/recovered-%d", len(w.incidents))
	arguments := append([]string{"--config", w.Dir}, w.backups...)
	for _, n := range w.nodes.without(w.of(config.Gateway)).without(w.of(config.Sequencer)) {
		for _, dir := range []string{n.dataDir(), "/" + n.Name + "-home/.local/state/keelhaul/anchors"} {
			if exists(dir) {
				arguments = append(arguments, dir)
			}
		}
	}
	if wantsSuccessor {
		arguments = append(arguments, "--successor")
	}
	plan, err := w.run(append([]string{"recover", "plan"}, arguments...)...)
	if alone := loneSigner.FindAllStringSubmatch(fmt.Sprint(plan, err), -1); alone != nil { // No member's key is stolen here.
		w.judge.counts[trustedOneMember]++
		for _, match := range alone {
			arguments = append(arguments, "--trust-pages", match[1])
		}
		plan, err = w.run(append([]string{"recover", "plan"}, arguments...)...)
	}
	_, advice, _ := strings.Cut(plan, "To accept this")
	if strings.Contains(advice, "--lose-chain-blocks") {
		w.undidBlocksAt = w.now()
	}
	for _, flag := range []string{"--successor", "--lose-chain-blocks"} {
		if strings.Contains(advice, flag) {
			arguments = append(arguments, flag)
		}
	}
	if err == nil {
		_, err = w.runWithInterruption(append([]string{"recover", "apply", "--out", out}, arguments...)...)
	}
	if !exists(out + "/config") {
		w.judge.violate(commandsWork, "keelhaul recover: %v", err)
		return
	}
	w.install(out)
}

// trustedOneMember counts the recoveries that needed --trust-pages. A chain gathers a second signature, so they must be rare.
const trustedOneMember = "recoveries that trusted one member's page"

// loneSigner matches the ID of a certificate that has signed the newest page alone.
var loneSigner = regexp.MustCompile(`([0-9a-f]{24}), up to block \d+: it is of \S+, and no other member`)

// install gives the nodes what keelhaul recover has written.
func (w *world) install(out string) {
	recovered := must(config.Load(out + "/config"))
	check(recovered.LoadInheritance())
	isSuccessor := recovered.Genesis.Hash() != w.Genesis.Hash()
	for _, n := range w.nodes {
		n.failure = nil
		data := out + "/data/" + n.Name
		if isSuccessor || exists(data) {
			n.machine.Disk.FS = memfs.New()
		}
		if exists(data) {
			check(os.CopyFS(n.dataDir(), os.DirFS(data)))
			n.machine.CutPower(1) // This stands for a sync.
		}
	}
	if isSuccessor {
		w.judge.counts["successors"]++
		w.succeededAt = w.now()
		w.predecessors = append(w.predecessors, w.Genesis)
		w.readers.beginSuccessor()
	}
	if isSuccessor || w.mostMembersHaveLostData() {
		w.users.overriddenAt = never
	}
	if !isSuccessor {
		recovered.Genesis = w.Genesis // It has the chains that were added.
	}
	w.Network = recovered
	w.nodes.where((*node).keepsPages).each(w.noteRecoveredPayouts)
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}
