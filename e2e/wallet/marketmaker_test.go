package wallet

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/e2e/harness"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
)

// TestAMarketMakerIsPaidAndReconcilesThroughAFailover runs client/marketmaker, kills the leader, and halts Quay
// (G1, G48, G49).
// Guarantees: G49.
func TestAMarketMakerIsPaidAndReconcilesThroughAFailover(t *testing.T) {
	t.Parallel()
	binary := filepath.Join(t.TempDir(), "marketmaker")
	run(t, "go", "build", "-o", binary, "./client/marketmaker")
	network := harness.Start(t, devnet.Options{Genesis: shortGrace})
	log, err := os.Create(binary + ".log")
	must(t, err)
	defer log.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 4*harness.Timeout)
	defer cancel()
	maker := exec.CommandContext(ctx, binary, network.Gateway(0), network.Gateway(1))
	maker.Stdout, maker.Stderr = log, log
	must(t, maker.Start())

	// printed fails unless the output has that many different matches.
	printed := func(count int, pattern string) error {
		out, err := os.ReadFile(log.Name())
		matches := map[string]bool{}
		for _, match := range regexp.MustCompile(pattern).FindAll(out, -1) {
			matches[string(match)] = true
		}
		if len(matches) < count {
			return fmt.Errorf("the maker has not printed %q (%v):\n%s", pattern, err, out[max(0, len(out)-2000):])
		}
		return nil
	}
	const honored = `epoch \d+ is honored`
	harness.Eventually(t, "a swap is honored", func() error { return printed(1, honored) })
	_, restart, err := network.Inject(ctx, devnet.Fault{Do: "kill", Target: "leader"})
	must(t, err)
	harness.Eventually(t, "a swap of the next leader is honored", func() error { return printed(2, honored) })
	must(t, restart(ctx))
	harness.Eventually(t, "a halt breaks a swap", func() error {
		_, undo, err := network.Inject(ctx, devnet.Fault{Do: "pause", Target: "quay"})
		must(t, err)
		time.Sleep(16 * time.Second)
		must(t, undo(ctx))
		for range 50 { // Quay must open again before another halt can catch a swap.
			if printed(1, "is broken") != nil {
				time.Sleep(100 * time.Millisecond)
			}
		}
		return printed(1, "is broken")
	})

	must(t, maker.Process.Signal(os.Interrupt))
	ended := maker.Wait()
	must(t, printed(1, `collected [1-9]\d* wei of penalties, and spent them\n\d+ promises reconcile to the wei`))
	must(t, ended)
}
